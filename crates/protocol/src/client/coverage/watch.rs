//! For how long the swarm has not been seen whole, and whether that amounts to a hole.

use std::time::Duration;

use crate::limits::{HOLE_NOTICE, NOTICE_PERIOD, ROLL_CALL_PERIOD, WHOLE_FOR};
use crate::{Span, Time};

#[derive(Default)]
pub(super) struct Watch {
    /// The latest instant at which the blocks are known to have been whole.
    whole_at: Time,
    /// Since when sessions have been asking without a break, and when one last did. Nothing could be proved while none
    /// asked, or while the client was frozen.
    asked: (Time, Time),
    /// When the longest wait began of the sessions that are asking, and when that one last asked.
    oldest: (Time, Time),
    last_round: Time,
    /// The blocks for which nobody was last seen to answer.
    lacking: Option<Span>,
    /// Whether nobody answered for some blocks in the latest round.
    has_gaps: bool,
    /// The last round in which the holders of some block had all had their chance.
    silent_at: Option<Time>,
    /// The first of the rounds in a row in which they had.
    silent_since: Option<Time>,
    /// The last round of the row before that one.
    silent_before: Option<Time>,
    /// The blocks that were doubtful in the latest round, and since when they have been so in every round.
    doubted: Vec<(Span, Time)>,
    /// The latest round, if a holder of such blocks had then missed a question. Another holder's answer disposes of that doubt.
    missed_at: Option<Time>,
}

impl Watch {
    pub fn on_asked(&mut self, now: Time, rest: Duration) {
        let (began, last) = self.asked;
        self.asked =
            (if now - last > 2 * WHOLE_FOR { now.saturating_sub(WHOLE_FOR + rest) } else { began }, now);
    }

    /// Notes a wait that has lasted `since` then. One that has missed its turn to ask has ended.
    pub fn on_wait(&mut self, now: Time, since: Time) {
        if since <= self.oldest.0 || now - self.oldest.1 > NOTICE_PERIOD + ROLL_CALL_PERIOD {
            self.oldest = (since, now);
        }
    }

    pub fn on_whole(&mut self, at: Time) {
        self.whole_at = self.whole_at.max(at);
    }

    /// For how long a session that has waited `since` then has seen no sign of a whole swarm.
    pub fn unproven_for(&self, now: Time, since: Time) -> Duration {
        now - since.max(self.whole_at).max(self.asked.0)
    }

    /// The same for the session that has waited longest.
    pub fn longest_unproven(&self, now: Time) -> Duration {
        self.unproven_for(now, self.oldest.0)
    }

    pub fn is_round_due(&self, now: Time, since: Time) -> bool {
        now - self.last_round >= ROLL_CALL_PERIOD && now - since.max(self.whole_at) >= WHOLE_FOR
    }

    /// Whether the verdict is so near that an answer which has only just come must not wait for the next round.
    pub fn is_close(&self, now: Time, since: Time) -> bool {
        (HOLE_NOTICE - WHOLE_FOR..HOLE_NOTICE + WHOLE_FOR).contains(&self.unproven_for(now, since))
    }

    /// Takes a round that found the swarm to have been whole a moment ago.
    pub fn on_idle_round(&mut self, now: Time) {
        (self.last_round, self.lacking, self.silent_at, self.has_gaps) = (now, None, None, false);
        (self.silent_since, self.doubted, self.missed_at) = (None, Vec::new(), None);
    }

    /// Takes the `gaps` for which nobody answers, and the parts of them that are `silent`. Holders of other blocks may be late for a
    /// moment, so the blocks that have been lacking all along are named. A hole that `is_told` is renamed only for a silent one.
    pub fn on_round(&mut self, now: Time, gaps: &[Span], silent: &[Span], is_told: bool) {
        // Holders that fail together are missed one by one, so a hole may grow until it is told.
        let grown =
            self.lacking.filter(|_| !is_told).and_then(|old| silent.iter().find(|it| it.overlaps(old)));
        self.lacking = (grown.copied().or(self.still_lacking(silent)).or(silent.first().copied()))
            .or(self.still_lacking(gaps))
            .or(self.lacking.filter(|_| is_told || gaps.is_empty()))
            .or(gaps.first().copied());
        if self.silent_since.is_none() {
            self.silent_before = self.silent_at;
        }
        self.silent_at = if silent.is_empty() { self.silent_at } else { Some(now) };
        self.silent_since = self.silent_since.or(Some(now)).filter(|_| !silent.is_empty());
        (self.last_round, self.has_gaps, self.missed_at) = (now, !gaps.is_empty(), None);
    }

    /// Takes the blocks that are `doubtful` now, and says for how long some of them have been.
    pub fn on_doubtful(&mut self, now: Time, doubtful: &[Span]) -> Option<Duration> {
        let since =
            |blocks: Span| self.doubted.iter().filter(|it| it.0.overlaps(blocks)).map(|it| it.1).min();
        self.doubted = doubtful.iter().map(|&blocks| (blocks, since(blocks).unwrap_or(now))).collect();
        self.doubted.iter().map(|&(_, since)| now - since).max()
    }

    pub fn on_missed(&mut self, now: Time) {
        self.missed_at = Some(now);
    }

    /// Whether anything but a lack of proof has spoken for a hole since the swarm was last whole. A newcomer that is refused by one
    /// holder after another has no proof either.
    pub fn has_doubt(&self, since: Time) -> bool {
        self.missed_at.max(self.silent_at).is_some_and(|at| at >= since.max(self.whole_at))
    }

    /// Whether another silence has come before the present one, since the swarm was last whole.
    pub fn was_silent_before(&self, since: Time) -> bool {
        self.silent_before.is_some_and(|at| at >= since.max(self.whole_at))
    }

    pub fn silent_since(&self) -> Option<Time> {
        self.silent_since
    }

    pub fn has_gaps(&self) -> bool {
        self.has_gaps
    }

    pub fn lacking(&self) -> Option<Span> {
        self.lacking
    }

    /// The part of the blocks that were lacking that lies in one of `gaps`.
    pub fn still_lacking(&self, gaps: &[Span]) -> Option<Span> {
        let old = self.lacking?;
        Some(gaps.iter().find(|gap| gap.overlaps(old))?.intersect(old))
    }

    /// Whether some block's holders had all had their chance, in the latest round or less than `before` it.
    pub fn was_silent(&self, before: Duration) -> bool {
        self.silent_at.is_some_and(|at| self.last_round - at <= before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn a_rest_before_the_first_question_does_not_put_the_notice_off() {
        let mut watch = Watch::default();
        watch.on_asked(at(9600), Duration::from_millis(600));
        assert_eq!(watch.unproven_for(at(9600), at(8000)), Duration::from_millis(1600));
    }

    #[test]
    fn time_in_which_nobody_asked_does_not_count() {
        let mut watch = Watch::default();
        (1000..=3000).step_by(250).for_each(|ms| watch.on_asked(at(ms), Duration::ZERO));
        watch.on_whole(at(500));
        assert_eq!(watch.unproven_for(at(3000), at(0)), Duration::from_millis(2500));
        watch.on_asked(at(9000), Duration::ZERO);
        assert_eq!(watch.unproven_for(at(9000), at(0)), WHOLE_FOR);
    }

    #[test]
    fn the_longest_wait_counts_only_while_its_session_asks() {
        let mut watch = Watch::default();
        let longest_ms = [(1000, 0), (1200, 200), (1250, 0), (1450, 200), (1700, 200)].map(|(ms, since)| {
            watch.on_asked(at(ms), Duration::ZERO);
            watch.on_wait(at(ms), at(since));
            watch.longest_unproven(at(ms)).as_millis()
        });
        assert_eq!(longest_ms, [1000, 1200, 1250, 1450, 1500]);
    }

    #[test]
    fn questions_that_are_all_still_under_way_cast_no_doubt() {
        let mut watch = Watch::default();
        watch.on_round(at(1000), &[Span::new(0, 2)], &[], false);
        assert!(!watch.has_doubt(at(0)));
        watch.on_missed(at(2000));
        assert!(watch.has_doubt(at(0)));
        watch.on_whole(at(2500));
        assert!(!watch.has_doubt(at(0)));
    }

    #[test]
    fn a_hole_keeps_its_name_while_other_holders_are_only_late() {
        let (mut watch, front, back) = (Watch::default(), Span::new(0, 2), Span::new(4, 8));
        watch.on_round(at(0), &[front, back], &[back], false);
        watch.on_round(at(100), &[front], &[], true);
        assert_eq!(watch.lacking(), Some(back));
        assert!(watch.was_silent(WHOLE_FOR) && !watch.was_silent(Duration::ZERO));
        watch.on_round(at(200), &[front], &[front], true);
        assert_eq!(watch.lacking(), Some(front));
    }
}
