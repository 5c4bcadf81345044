//! Who may feed a hop, and whom a hop may feed.
//!
//! A peer sends another no row before it has knocked and been let in. So a client can aim a peer's traffic only at
//! hops of its own, and a hop takes rows only from the peers that its client gave a pass.

use std::time::Duration;

use smallvec::SmallVec;

use super::Own;
use super::hop::Hop;
use super::server::Server;
use crate::*;

/// A further feeder displaces the oldest, which can knock again.
const MOST_FEEDERS: usize = 8;
/// Time to dial and knock across the world.
const ANSWER_TIME: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct Doors {
    /// The peers that it has let in, oldest first.
    feeders: SmallVec<[NodeId; 2]>,
    /// Those of the hops that its order names.
    ahead: SmallVec<[Door; 2]>,
}

#[derive(Clone, Copy)]
struct Door {
    to: (NodeId, HopKey),
    shut_since: Option<Time>,
}

impl Doors {
    fn of(&self, to: &Target) -> Option<Door> {
        self.ahead.iter().find(|door| door.to == (to.contact.id, to.key)).copied()
    }
}

impl Hop {
    pub fn takes_rows_from(&self, from: NodeId) -> bool {
        from == self.client || self.doors.feeders.contains(&from)
    }

    /// Whether rows may go to `to`, or without one to the client.
    pub fn may_feed(&self, to: Option<&Target>) -> bool {
        to.is_none_or(|to| self.doors.of(to).is_some_and(|door| door.shut_since.is_none()))
    }

    /// Whether `to` should have let it in by now.
    pub fn is_shut_out(&self, now: Time, to: &Target) -> bool {
        self.doors.of(to).and_then(|door| door.shut_since).is_some_and(|since| now - since >= ANSWER_TIME)
    }
}

impl Server {
    /// Knocks at each door of a hop that is still shut. Only an order makes it try again, and that is the longer.
    pub(super) fn knock(&mut self, now: Time, own: &mut Own, key: HopKey) {
        let (hop, me) = (self.hops.get_mut(&key).expect("only open hops knock"), own.advert.contact.id);
        let shut = |to: &Target| Door { to: (to.contact.id, to.key), shut_since: Some(now) };
        hop.doors.ahead = hop.order.duty.targets().map(|to| hop.doors.of(to).unwrap_or(shut(to))).collect();
        for to in hop.order.duty.targets().filter(|to| !hop.may_feed(Some(to))).cloned().collect::<Vec<_>>() {
            if to.contact.id == me {
                let is_open = self.let_in(me, to.key, to.pass);
                self.on_door(now, own, me, to.key, is_open);
            } else {
                own.outbox.send(now, &to.contact, Message::Knock { key: to.key, pass: to.pass });
            }
        }
    }

    pub fn on_knock(&mut self, now: Time, own: &mut Own, from: NodeId, key: HopKey, pass: u64) {
        let is_open = self.let_in(from, key, pass);
        own.outbox.reply(now, from, Message::Door { key, is_open });
    }

    pub fn on_door(&mut self, now: Time, own: &mut Own, from: NodeId, key: HopKey, is_open: bool) {
        for (_, hop) in self.hops.iter_mut().filter(|(mine, _)| mine.session == key.session) {
            if let Some(door) = hop.doors.ahead.iter_mut().find(|door| door.to == (from, key)) {
                door.shut_since = door.shut_since.or(Some(now)).filter(|_| !is_open);
                self.outflow.send_steps(now, own, hop, None);
            }
        }
    }

    /// Knocks once more where a connection broke. Otherwise each row would dial whatever address the client named.
    pub(super) fn knock_again(&mut self, now: Time, own: &mut Own, lost: NodeId) {
        for hop in self.hops.values_mut() {
            for to in hop.order.duty.targets().filter(|to| to.contact.id == lost && hop.may_feed(Some(to))) {
                own.outbox.send(now, &to.contact, Message::Knock { key: to.key, pass: to.pass });
            }
            for door in hop.doors.ahead.iter_mut().filter(|door| door.to.0 == lost) {
                door.shut_since.get_or_insert(now);
            }
        }
    }

    fn let_in(&mut self, feeder: NodeId, key: HopKey, pass: u64) -> bool {
        let Some(hop) = self.hops.get_mut(&key).filter(|hop| hop.order.seal.pass(feeder) == pass) else {
            return false;
        };
        let feeders = &mut hop.doors.feeders;
        feeders.retain(|other| *other != feeder);
        if feeders.len() == MOST_FEEDERS {
            feeders.remove(0);
        }
        feeders.push(feeder);
        true
    }
}
