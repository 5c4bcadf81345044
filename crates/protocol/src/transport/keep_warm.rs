//! Keeps TCP from forgetting a connection's congestion window between two decode steps.
//!
//! After one retransmission timeout of silence (200 ms more than the round trip), TCP halves its window, down to
//! 14 KB. A decode step of a large model is bigger than that and comes less often, so each would take a second round
//! trip, at every hop. No socket option turns this off. A few bytes sent in each pause prevent it.

use std::hash::Hash;
use std::time::Duration;

use crate::{Kind, Time};
use rustc_hash::FxHashMap;

/// What TCP sends at once on an idle connection: ten segments of an Ethernet's size.
const INITIAL_WINDOW_BYTES: usize = 14_480;
/// Just under the shortest retransmission timeout.
const LONGEST_SILENCE: Duration = Duration::from_millis(190);
/// How long after a step the next is expected. Where tokens take longer, a round trip a hop matters little.
const WARM_FOR: Duration = Duration::from_secs(2);

/// Says which connections need a filler frame, and when. `K` names a connection. The lab's simulator runs it too.
pub struct KeepWarm<K> {
    connections: FxHashMap<K, Warm>,
    deadline: Option<Time>,
}

struct Warm {
    last_write: Time,
    until: Time,
}

impl<K> Default for KeepWarm<K> {
    fn default() -> Self {
        KeepWarm { connections: FxHashMap::default(), deadline: None }
    }
}

impl<K: Copy + Eq + Hash> KeepWarm<K> {
    /// A message of this kind, which takes so many bytes on the wire, has been written to `connection`.
    pub fn on_sent(&mut self, now: Time, connection: K, kind: Kind, bytes: usize) {
        if kind == Kind::Step && bytes > INITIAL_WINDOW_BYTES {
            self.connections.insert(connection, Warm { last_write: now, until: now + WARM_FOR });
            self.deadline.get_or_insert(now + LONGEST_SILENCE);
        } else if let Some(warm) = self.connections.get_mut(&connection) {
            warm.last_write = now;
        }
    }

    /// When [`KeepWarm::take_due`] is next to be called. It never moves earlier.
    pub fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    /// The connections to which a filler frame is to be written now.
    pub fn take_due(&mut self, now: Time) -> Vec<K> {
        self.connections.retain(|_, warm| now < warm.until);
        let mut due = Vec::new();
        for (&connection, warm) in &mut self.connections {
            if warm.last_write + LONGEST_SILENCE <= now {
                warm.last_write = now;
                due.push(connection);
            }
        }
        self.deadline = self.connections.values().map(|warm| warm.last_write + LONGEST_SILENCE).min();
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When fillers are written, in ms, if messages are sent at these times.
    fn fillers(messages: &[(u64, Kind, usize)]) -> Vec<u64> {
        let (mut keep_warm, mut fillers) = (KeepWarm::default(), Vec::new());
        for ms in 0..5000 {
            let now = Time::ZERO + Duration::from_millis(ms);
            for &(_, kind, bytes) in messages.iter().filter(|message| message.0 == ms) {
                keep_warm.on_sent(now, (), kind, bytes);
            }
            if keep_warm.deadline() == Some(now) {
                fillers.extend(keep_warm.take_due(now).iter().map(|()| ms));
            }
        }
        assert_eq!(keep_warm.deadline(), None);
        fillers
    }

    #[test]
    fn only_the_pauses_after_a_large_step_are_filled_and_only_for_a_while() {
        assert_eq!(fillers(&[(0, Kind::Step, 8_000), (100, Kind::Replay, 500_000)]), [0; 0]);
        let filled = fillers(&[(0, Kind::Step, 16_500), (300, Kind::Step, 16_500), (400, Kind::Control, 40)]);
        assert_eq!(filled[..3], [190, 590, 780]);
        assert_eq!(filled.last(), Some(&2110));
    }
}
