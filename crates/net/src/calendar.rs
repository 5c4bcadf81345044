//! What time the swarm thinks it is.
//!
//! The DHT's entries are dated, so that old ones cannot be replayed. But a volunteer's clock may be a time zone
//! off, or years. So nodes tell their callers the date, and each goes by what most have told it.

use std::collections::VecDeque;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::{Instant, SystemTime};

use relay_protocol::SourceIp;

/// Two dates further apart than this disagree.
const MOST_SKEW_S: u64 = 600;

/// The oldest voice makes way for a new one.
const MOST_VOICES: usize = 15;

/// A process has one wall clock, however many nodes it runs.
static CALENDAR: LazyLock<Mutex<Calendar>> = LazyLock::new(Mutex::default);

pub fn calendar() -> MutexGuard<'static, Calendar> {
    CALENDAR.lock().expect("nothing panics with the calendar")
}

/// By this machine's own clock.
pub fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// What each address said, and when. Only those that this node chose to dial have a voice.
#[derive(Default)]
pub struct Calendar(VecDeque<(SourceIp, u64, Instant)>);

impl Calendar {
    pub fn hear(&mut self, source: SourceIp, date_s: u64) {
        self.0.retain(|&(other, ..)| other != source);
        self.0.push_front((source, date_s, Instant::now()));
        self.0.truncate(MOST_VOICES);
    }

    /// The date to sign with: its own if that leads, and else the leading one that it was told first.
    pub fn date_s(&self, own_s: u64) -> u64 {
        let leading = self.leading();
        if leading.iter().any(|&date_s| agree(date_s, own_s)) {
            own_s
        } else {
            *leading.last().unwrap_or(&own_s)
        }
    }

    /// Its own clock always counts, so that liars cannot blind a node whose clock is right.
    pub fn is_current(&self, date_s: u64, own_s: u64) -> bool {
        agree(date_s, own_s) || self.leading().into_iter().any(|other_s| agree(date_s, other_s))
    }

    /// The dates that most voices agree with. Wrong clocks are wrong in different ways, so a median could be one.
    fn leading(&self) -> Vec<u64> {
        let told = self.0.iter().map(|(_, date_s, at)| date_s.saturating_add(at.elapsed().as_secs()));
        let dates: Vec<u64> = told.collect();
        let support = |date_s: u64| dates.iter().filter(|&&other_s| agree(date_s, other_s)).count();
        let most = dates.iter().copied().map(support).max();
        dates.iter().copied().filter(|&date_s| Some(support(date_s)) == most).collect()
    }
}

fn agree(date_s: u64, other_s: u64) -> bool {
    date_s.abs_diff(other_s) <= MOST_SKEW_S
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000;
    const DAY: u64 = 86_400;

    fn told(voices: &[(u64, u64)]) -> Calendar {
        let mut calendar = Calendar::default();
        voices.iter().for_each(|&(source, date_s)| calendar.hear(SourceIp(source), date_s));
        calendar
    }

    #[test]
    fn a_node_whose_clock_is_off_writes_and_reads_by_the_swarm_s() {
        let calendar = told(&[(1, NOW), (2, NOW + 7 * DAY), (3, NOW)]);
        for own_s in [0, NOW - DAY, NOW + 3600] {
            assert!(agree(calendar.date_s(own_s), NOW) && calendar.is_current(NOW, own_s));
            assert!(!calendar.is_current(NOW - 3600, own_s));
        }
    }

    #[test]
    fn a_tie_goes_to_the_node_that_was_joined_by() {
        let calendar = told(&[(1, NOW), (2, NOW + 3600)]);
        assert!(agree(calendar.date_s(NOW - DAY), NOW) && calendar.is_current(NOW, NOW + 3600));
    }

    #[test]
    fn one_address_has_one_voice_and_no_majority_blinds_a_node() {
        assert_eq!(told(&[(1, NOW), (2, u64::MAX), (2, u64::MAX), (2, u64::MAX)]).date_s(NOW), NOW);
        assert!(told(&[(1, 0), (2, 0), (3, 0)]).is_current(NOW, NOW));
    }
}
