//! Whether a client is in touch with the swarm, without which the silence of holders proves nothing.

use std::time::Duration;

use crate::Time;

/// A waiting session asks something of every hop more often than this, with time to spare for the answer.
pub(crate) const LATELY: Duration = Duration::from_millis(2500);
/// However long it was cut off, all its connections have recovered or been made anew after this.
const LONGEST_RECOVERY: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(crate) struct Touch {
    answered: Option<Time>,
    /// When it was noticed that nobody answers.
    lost: Option<Time>,
    /// When somebody answered again, and when all will.
    regained: Option<Time>,
    recovered: Time,
}

impl Touch {
    pub fn on_answer(&mut self, now: Time) {
        self.answered = Some(now);
        // TCP backs off while a cut lasts, so a connection may stay silent for as long again.
        // The cut began before it was noticed, and it may take as long to see that a connection has recovered.
        if let Some(lost) = self.lost.take() {
            self.regained = Some(now);
            self.recovered = now + (now - lost + 2 * LATELY).min(LONGEST_RECOVERY);
        }
    }

    /// For a session that has been asking for [`LATELY`] at least.
    pub fn check(&mut self, now: Time) {
        if self.is_quiet_for(now, LATELY) {
            self.lost.get_or_insert(now);
        }
    }

    pub fn is_quiet_for(&self, now: Time, time: Duration) -> bool {
        self.answered.is_none_or(|at| now - at >= time)
    }

    /// Whether it has been cut off within the last `time`.
    pub fn was_lost_within(&self, now: Time, time: Duration) -> bool {
        self.lost.is_some() || self.regained.is_some_and(|at| now - at < time)
    }

    /// Whether some nodes answer again, while others may still be silent through no fault of theirs.
    pub fn is_recovering(&self, now: Time) -> bool {
        self.lost.is_none() && now < self.recovered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_cut_silence_proves_nothing_for_as_long_again() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let mut touch = Touch::default();
        touch.on_answer(at(10));
        touch.check(at(12));
        touch.on_answer(at(12));
        assert!(!touch.is_recovering(at(12)));
        touch.check(at(15));
        touch.on_answer(at(20));
        assert!(touch.is_recovering(at(28)) && !touch.is_recovering(at(32)));
    }
}
