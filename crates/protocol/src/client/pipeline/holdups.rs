//! For how long each peer has held a session up. Unlike a replica's blame, that outlasts the replica, and tokens that came another way.

use std::time::Duration;

use crate::{NodeId, Time};

/// A peer that was only slow for a while is worth another try after some of these.
const HALF_LIFE: Duration = Duration::from_secs(20);
/// Beyond this many peers, the one that was blamed longest ago is forgotten.
const MOST_PEERS: usize = 64;

#[derive(Default)]
pub(super) struct Holdups {
    /// Each with its ms, as they stood at that time.
    peers: Vec<(NodeId, f32, Time)>,
}

impl Holdups {
    pub fn add(&mut self, now: Time, peer: NodeId, ms: f32) {
        let ms = ms + self.ms(now, peer);
        self.forgive(peer);
        self.peers.drain(..self.peers.len().saturating_sub(MOST_PEERS - 1));
        self.peers.push((peer, ms, now));
    }

    /// Notes that a token has come through `peer`.
    pub fn forgive(&mut self, peer: NodeId) {
        self.peers.retain(|it| it.0 != peer);
    }

    pub fn ms(&self, now: Time, peer: NodeId) -> f32 {
        let faded = |&(_, ms, at): &(_, f32, Time)| ms / (now - at).div_duration_f32(HALF_LIFE).exp2();
        self.peers.iter().find(|it| it.0 == peer).map_or(0.0, faded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holdups_add_up_and_fade() {
        let (mut holdups, peer) = (Holdups::default(), NodeId([1; 32]));
        let [first, second, third] = [0, 1, 2].map(|lives| Time::ZERO + lives * HALF_LIFE);
        [first, second].into_iter().for_each(|now| holdups.add(now, peer, 1000.0));
        assert_eq!([second, third].map(|now| holdups.ms(now, peer)), [1500.0, 750.0]);
    }
}
