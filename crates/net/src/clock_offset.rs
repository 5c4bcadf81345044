//! The swarm's wall-clock time, for a node whose own clock may be wrong.
//!
//! DHT entries are dated, so that old ones cannot be replayed. But a volunteer's clock may be off by a time zone, or
//! by years. So a node reports its date to whoever dials it, and each node goes by the date that most reports agree
//! on.

use std::collections::VecDeque;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::Instant;

use relay_protocol::SourceIp;

use crate::address::is_loopback;

/// Two dates further apart than this disagree.
const MOST_SKEW_S: u64 = 600;

/// A node's two clocks may drift apart by this much before the reports that it has are doubted.
const MOST_DRIFT_S: u64 = 60;

/// When there are more reports than this, the oldest is dropped.
const MOST_REPORTS: usize = 15;

/// A process has one wall clock, however many nodes it runs.
static CLOCK_OFFSET: LazyLock<Mutex<ClockOffset>> = LazyLock::new(Mutex::default);

pub fn clock_offset() -> MutexGuard<'static, ClockOffset> {
    CLOCK_OFFSET.lock().expect("nothing panics with the calendar")
}

/// By this machine's own clock.
pub fn unix_s() -> u64 {
    relay_clock::unix_time().as_secs()
}

/// The date that each address reported. Only nodes that this one chose to dial are listened to.
#[derive(Default)]
pub struct ClockOffset(VecDeque<Report>);

struct Report {
    source: SourceIp,
    date_s: u64,
    /// When it came, by this node's monotonic clock and by its wall clock.
    at: Instant,
    own_s: u64,
}

impl ClockOffset {
    pub fn hear(&mut self, source: SourceIp, date_s: u64) {
        self.hear_at(unix_s(), source, date_s);
    }

    /// A report is advanced by the monotonic clock, which stands still while the machine sleeps. If the two clocks
    /// have drifted apart since it came, then either that has happened or the wall clock was set, and nothing tells
    /// which. So such a report stands only until the next one comes.
    fn hear_at(&mut self, own_s: u64, source: SourceIp, date_s: u64) {
        let has_kept_time =
            |it: &Report| (it.own_s + it.at.elapsed().as_secs()).abs_diff(own_s) <= MOST_DRIFT_S;
        self.0.retain(|report| report.source != source && has_kept_time(report));
        // A node on this machine, such as a peer's own watcher, reads the same clock, and so cannot vouch for it.
        if is_loopback(source) && agree(date_s, own_s) {
            return;
        }
        self.0.push_front(Report { source, date_s, at: Instant::now(), own_s });
        self.0.truncate(MOST_REPORTS);
    }

    /// The date to sign with: this node's own if the majority agrees with it, and otherwise the majority's oldest
    /// report.
    pub fn date_s(&self, own_s: u64) -> u64 {
        let leading = self.leading();
        if leading.iter().any(|&date_s| agree(date_s, own_s)) {
            own_s
        } else {
            *leading.last().unwrap_or(&own_s)
        }
    }

    /// Whether an entry with this date is recent. The node's own clock always counts, so that false reports cannot
    /// make a node with a correct clock reject every entry.
    pub fn is_current(&self, date_s: u64, own_s: u64) -> bool {
        agree(date_s, own_s) || self.leading().into_iter().any(|other_s| agree(date_s, other_s))
    }

    /// The reported dates that the most reports agree with. The median is not used, since it could be a wrong
    /// clock's.
    fn leading(&self) -> Vec<u64> {
        let told = self.0.iter().map(|it| it.date_s.saturating_add(it.at.elapsed().as_secs()));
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

    fn told(voices: &[(u64, u64)]) -> ClockOffset {
        let mut clock_offset = ClockOffset::default();
        voices.iter().for_each(|&(source, date_s)| clock_offset.hear(SourceIp(source), date_s));
        clock_offset
    }

    #[test]
    fn a_node_whose_clock_is_off_writes_and_reads_by_the_swarm_s() {
        let clock_offset = told(&[(1, NOW), (2, NOW + 7 * DAY), (3, NOW)]);
        for own_s in [0, NOW - DAY, NOW + 3600] {
            assert!(agree(clock_offset.date_s(own_s), NOW) && clock_offset.is_current(NOW, own_s));
            assert!(!clock_offset.is_current(NOW - 3600, own_s));
        }
    }

    #[test]
    fn what_it_heard_before_a_sleep_does_not_outvote_what_it_hears_after() {
        let mut clock_offset = ClockOffset::default();
        (1..8).for_each(|source| clock_offset.hear_at(NOW - DAY, SourceIp(source), NOW - DAY));
        assert!(agree(clock_offset.date_s(NOW), NOW - DAY), "so far its own clock may merely have been set");
        clock_offset.hear_at(NOW, SourceIp(9), NOW);
        assert_eq!(clock_offset.date_s(NOW), NOW);
        assert!(!clock_offset.is_current(NOW - DAY, NOW));
    }

    #[test]
    fn its_own_machine_does_not_vouch_for_a_wrong_clock() {
        for own in ["/ip4/127.0.0.1/tcp/1", "/ip6/::1/tcp/1"] {
            let mut clock_offset = ClockOffset::default();
            clock_offset.hear_at(NOW - DAY, SourceIp(1), NOW);
            clock_offset.hear_at(NOW - DAY, crate::address::source_of(&own.parse().unwrap()), NOW - DAY);
            assert!(agree(clock_offset.date_s(NOW - DAY), NOW));
        }
    }

    #[test]
    fn a_tie_goes_to_the_node_that_was_joined_by() {
        let clock_offset = told(&[(1, NOW), (2, NOW + 3600)]);
        assert!(agree(clock_offset.date_s(NOW - DAY), NOW) && clock_offset.is_current(NOW, NOW + 3600));
    }

    #[test]
    fn one_address_has_one_voice_and_no_majority_blinds_a_node() {
        assert_eq!(told(&[(1, NOW), (2, u64::MAX), (2, u64::MAX), (2, u64::MAX)]).date_s(NOW), NOW);
        assert!(told(&[(1, 0), (2, 0), (3, 0)]).is_current(NOW, NOW));
    }
}
