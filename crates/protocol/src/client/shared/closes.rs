//! Closing replicas, and closing them again if the first word may have been lost.
//!
//! A peer keeps an answer's room for a client that is cut off. Without a second word it would refuse others until the lease has ended.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Shared;
use crate::limits::{LEASE, RENEWAL_PERIOD};
use crate::{Advert, Message, NodeId, ReplicaId, Time};

/// Beyond so many in a list, the oldest is left to its lease.
const MOST_CLOSES: usize = 4096;

/// Both lists have the oldest first.
#[derive(Default)]
pub(super) struct Closes {
    /// Those whose connections may yet turn out to be broken.
    recent: VecDeque<Close>,
    lost: VecDeque<Close>,
}

#[derive(Clone)]
struct Close {
    peer: Arc<Advert>,
    id: ReplicaId,
    retain: bool,
    /// When it joined its list.
    since: Time,
}

impl Close {
    fn is_for(&self, peer: NodeId) -> bool {
        self.peer.contact.id == peer
    }
}

impl Closes {
    pub fn expire(&mut self, now: Time) {
        // A connection that cannot deliver ends sooner than this.
        self.recent.retain(|it| now - it.since < RENEWAL_PERIOD);
        self.lost.retain(|it| now - it.since < LEASE);
    }
}

impl Shared {
    /// Tells a peer that a replica is no longer needed. Only one that `reserves_room` is worth a second word.
    pub fn close(&mut self, now: Time, peer: &Arc<Advert>, id: ReplicaId, retain: bool, reserves_room: bool) {
        self.outbox.reply(now, peer.contact.id, Message::Close { id, retain });
        if reserves_room {
            let is_connected = self.detector.is_connected(now, peer.contact.id);
            let list = if is_connected { &mut self.closes.recent } else { &mut self.closes.lost };
            push(list, Close { peer: peer.clone(), id, retain, since: now });
        }
    }

    /// Notes that what was lately sent to `peer` may not have arrived.
    pub fn doubt_closes(&mut self, now: Time, peer: NodeId) {
        for close in take(&mut self.closes.recent, peer) {
            push(&mut self.closes.lost, Close { since: now, ..close });
        }
    }

    pub fn has_lost_closes(&self) -> bool {
        !self.closes.lost.is_empty()
    }

    /// Pings the peers that may have missed a close, as no session may be left to do so.
    pub(super) fn probe_for_closes(&mut self, now: Time) {
        if !self.lag.is_busy() {
            let peers = Vec::from_iter(self.closes.lost.iter().map(|it| it.peer.clone()));
            peers.iter().for_each(|peer| self.explore_silent(now, peer, false));
        }
    }

    /// Sends `peer` the closes that it may have missed, ahead of a question about room.
    pub(super) fn repeat_closes(&mut self, now: Time, peer: &Advert) {
        for &Close { id, retain, .. } in self.closes.lost.iter().filter(|it| it.is_for(peer.contact.id)) {
            self.outbox.send(now, &peer.contact, Message::Close { id, retain });
        }
    }

    /// The same for a peer that has just answered, and so will get them unless this connection breaks too.
    pub(super) fn settle_closes(&mut self, now: Time, peer: NodeId) {
        for close in take(&mut self.closes.lost, peer) {
            self.outbox.reply(now, peer, Message::Close { id: close.id, retain: close.retain });
            push(&mut self.closes.recent, Close { since: now, ..close });
        }
    }
}

fn push(list: &mut VecDeque<Close>, close: Close) {
    list.drain(..list.len().saturating_sub(MOST_CLOSES - 1));
    list.push_back(close);
}

fn take(list: &mut VecDeque<Close>, peer: NodeId) -> Vec<Close> {
    let taken = Vec::from_iter(list.iter().filter(|it| it.is_for(peer)).cloned());
    if !taken.is_empty() {
        list.retain(|it| !it.is_for(peer));
    }
    taken
}
