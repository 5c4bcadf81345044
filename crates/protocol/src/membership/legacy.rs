//! What only the old sessions and the old server still keep in the membership table. It goes when they go.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::table::MAX_ENTRIES;
use super::{Discovery, Entry, Member, Membership};
use crate::strain::Strain;
use crate::{NodeId, PeerState, Time};

/// A peer that answered this recently is taken to be connected still.
const CONNECTED: Duration = Duration::from_secs(40);
/// Beyond the round trips, for queues at either end.
const ANSWER_SLACK: Duration = Duration::from_millis(300);

/// The old sessions have no use for these.
const _: () = _ = (Discovery::last_answer, Discovery::observe_round_trip, Membership::round_trip_between);

#[derive(Default)]
pub(crate) struct Legacy {
    pub strain: Strain,
    pub record: Record,
    now: Time,
}

impl Deref for Membership {
    type Target = Legacy;

    fn deref(&self) -> &Legacy {
        &self.legacy
    }
}

impl DerefMut for Membership {
    fn deref_mut(&mut self) -> &mut Legacy {
        &mut self.legacy
    }
}

impl Deref for Discovery {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        &self.table
    }
}

impl DerefMut for Discovery {
    fn deref_mut(&mut self) -> &mut Membership {
        &mut self.table
    }
}

impl Deref for Member {
    type Target = Membership;

    fn deref(&self) -> &Membership {
        self.membership()
    }
}

impl DerefMut for Member {
    fn deref_mut(&mut self) -> &mut Membership {
        &mut self.local.table
    }
}

impl Entry {
    /// When it last answered, if it has its blocks still, even as it is about to go.
    pub fn answered_as_holder(&self) -> Option<Time> {
        self.heard.filter(|_| self.advert.state != PeerState::Loading)
    }

    /// Whether a message to it would go without a dial.
    pub fn is_connected(&self, now: Time) -> bool {
        self.heard.is_some_and(|at| now - at <= CONNECTED)
    }
}

impl Membership {
    pub fn set_now(&mut self, now: Time) {
        self.legacy.now = now;
    }

    /// Notes a sign of life, and when the question was put that it answers.
    pub fn answered(&mut self, now: Time, id: NodeId, asked: Option<Time>) {
        let was_connected = self.get(id).is_some_and(|entry| entry.heard.is_some_and(|at| at < now));
        self.mark_heard(now, id);
        match asked {
            Some(asked) if was_connected => self.record_round_trip(id, now - asked),
            Some(asked) => self.smooth_round_trip(id, now - asked),
            None => {}
        }
    }

    /// Notes that a peer did not answer. True if that is news.
    pub fn silence(&mut self, id: NodeId) -> bool {
        self.mark_down(self.legacy.now, id)
    }

    /// Notes that the connection to a peer broke, which may have been its end.
    pub fn disconnected(&mut self, id: NodeId) {
        self.entries.entry(id).and_modify(|entry| entry.heard = None);
    }

    /// How long to wait for a peer's answer. It may have to be dialled first.
    pub fn patience(&self, id: NodeId) -> Duration {
        self.dial_and_answer_time(id) + ANSWER_SLACK + 2 * self.strain.slack()
    }
}

/// Long enough that a liar is seldom tried, and short enough that a peer lives down a bad spell.
const MEMORY: Duration = Duration::from_secs(300);

/// When it is full, no more peers are marked until some are forgotten.
#[derive(Default)]
pub(crate) struct Record(FxHashMap<NodeId, Mark>);

#[derive(Default)]
struct Mark {
    drag_ms: f32,
    made: Time,
    /// When it was last found to be of no use at all.
    failed: Option<Time>,
}

impl Record {
    /// What to add to a peer's price.
    pub fn drag_ms(&self, peer: NodeId) -> f32 {
        self.0.get(&peer).map_or(0.0, |mark| mark.drag_ms)
    }

    pub fn has_failed_since(&self, peer: NodeId, time: Time) -> bool {
        self.0.get(&peer).is_some_and(|mark| mark.failed.is_some_and(|at| at > time))
    }

    /// Sets a peer's drag. If it `has_failed`, the hops that it has now are to be left at once.
    pub fn mark(&mut self, now: Time, peer: NodeId, drag_ms: f32, has_failed: bool) {
        if self.0.len() < MAX_ENTRIES || self.0.contains_key(&peer) {
            let mark = self.0.entry(peer).or_default();
            *mark = Mark { drag_ms, made: now, failed: has_failed.then_some(now).or(mark.failed) };
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, mark| now - mark.made < MEMORY);
    }
}
