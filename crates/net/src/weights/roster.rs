//! The nodes that a fetch is calling, and which of them make way for others when none gives anything.
//!
//! Sources that trickle cannot be told from a very slow link of our own, on which every call needs minutes for a chunk. So most
//! calls are left alone, and only the last few places are for trying one node after another.

use std::time::Instant;

use relay_protocol::NodeId;
use tokio::sync::oneshot;

use super::wanted::OVERDUE;

/// While no chunk comes, ever more nodes are asked, up to so many at once.
pub const MOST_SOURCES: usize = 64;

/// So many of those places are held only on trial.
const ON_TRIAL: usize = 16;

/// A trial lasts [`OVERDUE`], and twice as long after each survey, in case the only honest source is slow too. After so
/// many surveys it is short again, in case that source has yet to be tried.
const TRIAL_LENGTHS: u32 = 5;

/// Ends when a call is to end.
pub type HangUp = oneshot::Receiver<()>;

#[derive(Default)]
pub struct Roster {
    /// Those that gave a chunk last come first, and then the others in the order of their calling.
    calls: Vec<Called>,
    surveys: u32,
}

struct Called {
    id: NodeId,
    /// Its calling, or its latest chunk.
    since: Instant,
    /// Dropping it hangs up.
    line: Option<oneshot::Sender<()>>,
    /// It is one too many, and is asked for no further chunks.
    is_surplus: bool,
}

impl Roster {
    /// `None` if that node is being called already.
    pub fn call(&mut self, id: NodeId, now: Instant) -> Option<HangUp> {
        self.calls.iter().all(|called| called.id != id).then(|| {
            let (line, hang_up) = oneshot::channel();
            self.calls.push(Called { id, since: now, line: Some(line), is_surplus: false });
            hang_up
        })
    }

    pub fn on_chunk(&mut self, id: NodeId, now: Instant) {
        if let Some(index) = self.calls.iter().position(|called| called.id == id) {
            self.calls[index].since = now;
            self.calls[..=index].rotate_right(1);
        }
    }

    /// Hangs up on all but `kept` calls. Of those, all but `width` end once they have given what they were asked for.
    pub fn narrow(&mut self, kept: usize, width: usize) {
        self.calls.iter_mut().skip(kept).for_each(|called| called.line = None);
        self.calls.iter_mut().skip(width).for_each(|called| called.is_surplus = true);
    }

    pub fn is_surplus(&self, id: NodeId) -> bool {
        self.calls.iter().any(|called| called.id == id && called.is_surplus)
    }

    pub fn on_ended(&mut self, id: NodeId) {
        self.calls.retain(|called| called.id != id);
    }

    pub fn on_survey(&mut self) {
        self.surveys += 1;
    }

    /// Ends trials that have had their time, as far as `untried` nodes need their places.
    pub fn make_way_for(&mut self, untried: usize, now: Instant) {
        let length = OVERDUE * (1 << (self.surveys.saturating_sub(1) % TRIAL_LENGTHS));
        let lacking = (self.calls.len() + untried).saturating_sub(MOST_SOURCES);
        // Calls begin a moment after the look that made way for them, and are not to get one period more for that.
        let is_over = |called: &&mut Called| now + OVERDUE / 8 >= called.since + length;
        let trials = self.calls.iter_mut().skip(MOST_SOURCES - ON_TRIAL);
        trials.filter(is_over).take(lacking).for_each(|called| called.line = None);
    }
}

#[cfg(test)]
mod tests {
    use oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn only_the_last_calls_make_way_and_a_source_that_gave_a_chunk_is_not_among_them() {
        let (mut roster, start, id) =
            (Roster::default(), Instant::now(), |nth: usize| NodeId([nth as u8; 32]));
        let mut calls: Vec<_> = (0..MOST_SOURCES).map(|nth| roster.call(id(nth), start).unwrap()).collect();
        let mut ended = || -> Vec<usize> {
            (0..MOST_SOURCES).filter(|&nth| calls[nth].try_recv() == Err(TryRecvError::Closed)).collect()
        };
        roster.on_chunk(id(MOST_SOURCES - 1), start);
        roster.make_way_for(0, start + 100 * OVERDUE);
        assert!(ended().is_empty(), "nobody needs a place");

        (0..2).for_each(|_| roster.on_survey());
        roster.make_way_for(100, start + OVERDUE);
        assert!(ended().is_empty(), "a second trial is longer");
        roster.make_way_for(100, start + 2 * OVERDUE);
        assert_eq!(ended(), Vec::from_iter(MOST_SOURCES - ON_TRIAL - 1..MOST_SOURCES - 1));
    }
}
