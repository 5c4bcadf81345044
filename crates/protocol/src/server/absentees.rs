//! Sessions that are beyond a cut, and their place ahead of newcomers.
//!
//! A session that starves beyond a cut cannot say so. After the heal its client needs a dial to be heard, and a nearby
//! newcomer can have a token sooner than that. So while many of a peer's clients are silent, a newcomer is on *probation*
//! for as long as a dial may take, and is sent away if one of them turns up meanwhile.

use rustc_hash::FxHashSet;

use super::allowance::Allowance;
use crate::limits::{STARVING_LEASE, SYN_PERIOD};
use crate::{NodeId, ReplicaId, Time};

/// Clients vanish all the time. It is taken for a cut if this many are silent, and they have this share of the replicas.
const CLIENTS_OF_A_CUT: usize = 3;
const SHARE_OF_A_CUT: f32 = 0.1;
/// A cut can be played, so belief in returns is rationed. It comes back soon enough for a link that flaps.
const BELIEF_RETURNS: u32 = 4;

#[derive(Default)]
pub(super) struct Absentees {
    is_cut: bool,
    /// Until when those that are back keep newcomers out. By then each has either resumed or said that it starves.
    go_first_until: Time,
    belief: Allowance<BELIEF_RETURNS>,
    /// Each newcomer's replica, and when it may start.
    on_probation: Vec<(ReplicaId, Time)>,
}

impl Absentees {
    /// Takes the client of each replica that has gone silent, and the number of all replicas.
    pub fn recount(&mut self, silent: impl Iterator<Item = NodeId>, replicas: usize) {
        let mut clients = FxHashSet::default();
        let count = silent.map(|client| clients.insert(client)).count();
        self.is_cut = clients.len() >= CLIENTS_OF_A_CUT && count as f32 >= SHARE_OF_A_CUT * replicas as f32;
    }

    /// Whether so many clients are silent that they are probably beyond a cut.
    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    pub fn go_first(&self, now: Time) -> bool {
        now < self.go_first_until
    }

    /// Notes that a newcomer has been admitted. True if it must not start yet.
    pub fn on_newcomer(&mut self, now: Time, id: ReplicaId) -> bool {
        self.on_probation.extend(self.is_cut.then_some((id, now + SYN_PERIOD)));
        self.is_cut
    }

    /// Notes that a silent client is back, and returns the newcomers that must give way.
    pub fn on_return(&mut self, now: Time) -> Vec<ReplicaId> {
        if !self.is_cut || !self.belief.draw(now) {
            return Vec::new();
        }
        self.go_first_until = now + STARVING_LEASE;
        self.on_probation.drain(..).map(|(id, _)| id).collect()
    }

    /// The newcomers that may start now.
    pub fn take_passed(&mut self, now: Time) -> impl Iterator<Item = ReplicaId> {
        self.on_probation.extract_if(.., move |(_, until)| *until <= now).map(|(id, _)| id)
    }
}
