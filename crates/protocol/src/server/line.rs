//! Who is next on a peer. Old sessions go first, so a newcomer waits while any starves for its blocks, or may be about to say so.
//!
//! A repair that has room gives way to older ones too, but not for long. Those ask again every second or two, so they soon take the
//! room that is kept for them. One that has not is too large for that room, or does not exist. It loses little by being passed: no
//! newcomer gets in while it starves, so the repairs come to an end.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::limits::STARVING_LEASE;
use crate::{Demand, NodeId, SessionId, Span, Starving, Time};

/// When the line is full, the lowest in rank is forgotten.
const MOST_STARVING: usize = 256;
/// Further repairs give way to nobody.
const MOST_REPAIRS: usize = 4096;
/// A repair leaves room that it could take to older sessions for this long, and still resumes within the 10 s that are promised.
const GIVING_WAY: Duration = Duration::from_secs(3);
/// It has to wait anew if it has not asked for this long.
const GIVING_WAY_MEMORY: Duration = Duration::from_secs(15);

pub(super) type Repair = (NodeId, SessionId);

#[derive(Default)]
pub(super) struct Line {
    /// Each client's oldest starving session, and when its place lapses. The highest rank is first.
    starving: Vec<(NodeId, Starving, Time)>,
    /// Since when each repair would have had room, and when it last asked.
    giving_way: FxHashMap<Repair, (Time, Time)>,
    /// Until when sessions that have yet to be heard are expected.
    pub expects_until: Time,
}

impl Line {
    /// When a newcomer to `span` may start, unless those who starve say so again.
    pub fn newcomer_s_turn(&self, span: Span) -> Time {
        self.starving.iter().filter(|it| it.1.span.overlaps(span)).map(|it| it.2).max().unwrap_or_default()
    }

    /// When a repair may take room that its elders need.
    pub fn repair_s_turn(&mut self, now: Time, repair: Repair) -> Time {
        if self.giving_way.len() >= MOST_REPAIRS && !self.giving_way.contains_key(&repair) {
            return now;
        }
        let (since, asked) = self.giving_way.entry(repair).or_insert((now, now));
        *asked = now;
        *since + GIVING_WAY
    }

    /// Notes that a repair has no room anyway. The next room goes to the oldest again.
    pub fn on_no_room(&mut self, repair: Repair) {
        self.giving_way.remove(&repair);
    }

    /// What the sessions above this `rank` starve for in `span`.
    pub fn elders(&self, span: Span, rank: u64) -> impl Iterator<Item = Demand> {
        let older = self.starving.iter().map(|it| it.1).take_while(move |it| it.demand.rank > rank);
        older.filter(move |it| it.span.overlaps(span)).map(|it| it.demand)
    }

    pub fn has_starving(&self) -> bool {
        !self.starving.is_empty()
    }

    /// Puts a client's oldest starving session in line, or renews its place.
    pub fn on_starving(&mut self, now: Time, client: NodeId, starving: Starving) {
        self.forget(client);
        let place = self.starving.partition_point(|it| it.1.demand.rank > starving.demand.rank);
        self.starving.insert(place, (client, starving, now + STARVING_LEASE));
        self.starving.truncate(MOST_STARVING);
    }

    /// Takes away a client's place.
    pub fn forget(&mut self, client: NodeId) {
        self.starving.retain(|it| it.0 != client);
    }

    pub fn expire(&mut self, now: Time) {
        self.starving.retain(|it| it.2 > now);
        self.giving_way.retain(|_, (_, asked)| now - *asked < GIVING_WAY_MEMORY);
    }

    /// Lengthens the places by a time in which they could not be renewed.
    pub fn excuse(&mut self, asleep: Duration) {
        self.starving.iter_mut().for_each(|it| it.2 += asleep);
    }
}
