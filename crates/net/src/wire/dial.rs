//! Messages that wait for a dial.

use std::io;
use std::net::SocketAddr;
use std::time::Instant;

use libp2p::Swarm;
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionId, DialError, NetworkBehaviour};
use relay_protocol::{Address, NodeId, SourceIp};
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::dial_limit::{Cause, Way};
use super::{Frame, Outbox, Wire, WireEvent};
use crate::address::{circuit_relay, dialable, home_of, multiaddr, peer_id};
use crate::settings::{DIAL_TIMEOUT, LATE_IN_A_DIAL};
use crate::transport::turns::{Urgency, with_place};

/// The messages for one node, in order.
pub(super) struct Dial {
    began: Instant,
    cause: Cause,
    urgency: Urgency,
    early: Outbox,
    /// Those that came after the dial may have sent its last SYN, and where to dial again for them. Without this, a
    /// message sent just after a cut has healed could fail with a dial that was made during the cut.
    late: Option<(Address, Outbox)>,
    /// Whether that address has had its new dial while others are still under way.
    is_late_dialed: bool,
    /// Where it was last sought through a relay.
    through: Option<Address>,
    /// Where it is being dialed straight. Anybody can name a false address for a node, so each that is named is tried.
    straight: Vec<Attempt>,
}

struct Attempt {
    address: Address,
    /// `None` if it rests on a dial that Kademlia had begun.
    dial: Option<ConnectionId>,
    urgency: watch::Sender<Urgency>,
}

impl Dial {
    fn new(early: Outbox, cause: Cause) -> Dial {
        Dial {
            began: Instant::now(),
            cause,
            urgency: Urgency::Search,
            early,
            late: None,
            is_late_dialed: false,
            through: None,
            straight: Vec::new(),
        }
    }

    /// Whether `address` is being dialed, or is next when the only dial, which is about to end, has failed.
    fn tries(&self, address: &Address) -> bool {
        let is_ending = self.straight.len() == 1 && self.began.elapsed() >= LATE_IN_A_DIAL;
        is_ending && self.late.as_ref().is_none_or(|(next, _)| next == address)
            || self.straight.iter().any(|attempt| attempt.address == *address)
    }

    fn hasten(&mut self, urgency: Urgency) {
        self.urgency = self.urgency.max(urgency);
        self.straight.iter().for_each(|attempt| _ = attempt.urgency.send_replace(self.urgency));
    }

    /// Ever new addresses must not keep it from ending.
    fn has_hope(&self) -> bool {
        self.straight.iter().any(|attempt| attempt.dial.is_some()) && self.began.elapsed() < 2 * DIAL_TIMEOUT
    }

    fn push(
        &mut self,
        direct: Option<&Address>,
        cause: Cause,
        frame: &Frame,
        weight: Option<u32>,
    ) -> io::Result<()> {
        if let Some(address) = direct.filter(|_| self.began.elapsed() >= LATE_IN_A_DIAL) {
            self.late.get_or_insert_with(|| (address.clone(), Outbox::default()));
        }
        self.late.as_mut().map_or(&mut self.early, |(_, late)| late).push_for(cause, frame, weight).map(drop)
    }

    /// See [`Outbox::shed`].
    pub fn shed(&mut self) -> bool {
        let late = self.late.as_mut().map(|(_, late)| late).filter(|late| late.bytes > self.early.bytes);
        late.unwrap_or(&mut self.early).shed()
    }

    /// Who has caused the most of what waits.
    pub fn main_cause(&self) -> Cause {
        let mut by_cause = FxHashMap::<Cause, usize>::default();
        for (cause, bytes) in self.early.causes().chain(self.late.iter().flat_map(|(_, late)| late.causes()))
        {
            *by_cause.entry(cause).or_default() += bytes;
        }
        by_cause.into_iter().max_by_key(|&(_, bytes)| bytes).map_or(self.cause, |(cause, _)| cause)
    }

    pub fn buffered_bytes(&self) -> usize {
        self.early.bytes + self.late.as_ref().map_or(0, |(_, late)| late.bytes)
    }

    pub fn into_outbox(mut self) -> Outbox {
        if let Some((_, late)) = self.late {
            self.early.append(late);
        }
        self.early
    }
}

impl Wire {
    /// Queues a frame for a node that has no connection. Says whether that began a dial.
    pub(super) fn send_after_dial<B: NetworkBehaviour>(
        &mut self,
        swarm: &mut Swarm<B>,
        to: NodeId,
        address: Option<&Address>,
        (frame, weight): (&Frame, Option<u32>),
        cause: Cause,
    ) -> bool {
        let (is_new, mut relay) = (!self.dialing.contains_key(&to), address.and_then(circuit_relay));
        let direct = address.filter(|_| relay.is_none());
        let is_other_relay =
            relay.is_some() && self.dialing.get(&to).is_some_and(|it| it.through.as_ref() != address);
        if (is_new && relay.is_some() || is_other_relay)
            && !self.dial_limit.admit(Way::Circuit(to), cause, Instant::now())
        {
            if is_new {
                self.drop_dial(to);
                return false;
            }
            // Others' messages are waiting, and this one shares their fate.
            relay = None;
        }
        let through = address.filter(|_| relay.is_some()).cloned();
        let untried = direct.filter(|address| !self.dialing.get(&to).is_some_and(|it| it.tries(address)));
        let attempt = untried.and_then(|address| self.dial(swarm, to, address, cause));
        if let Some(relay) = relay {
            self.events.push_back(WireEvent::Wanted(to, relay.0, address.and_then(home_of)));
        } else if is_new && attempt.is_none() {
            return false;
        }
        let has_begun = is_new || attempt.is_some();
        let dial = self.dialing.entry(to).or_insert_with(|| Dial::new(Outbox::default(), cause));
        dial.straight.extend(attempt);
        dial.through = through.or(dial.through.take());
        let before = dial.buffered_bytes();
        match dial.push(direct, cause, frame, weight).map(|()| dial.buffered_bytes().saturating_sub(before)) {
            Ok(bytes) => self.on_buffered(bytes),
            Err(_) => self.drop_dial(to),
        }
        has_begun
    }

    /// Raises the urgency of a client's dials to `node`, if it has any. Each begins as a search.
    pub fn hasten(&mut self, node: NodeId, urgency: impl FnOnce() -> Urgency) {
        if let Some(dial) = self.dialing.get_mut(&node) {
            dial.hasten(urgency());
        }
    }

    pub fn waits_for(&self, node: NodeId) -> bool {
        self.dialing.contains_key(&node) || self.is_sought_beside(node)
    }

    /// Gives up the messages that wait for `node`.
    pub(super) fn drop_dial(&mut self, node: NodeId) {
        self.dialing.remove(&node);
        self.events.push_back(WireEvent::Lost(node));
    }

    /// Says whether it has dialed again, after which the swarm needs polling.
    pub fn on_dial_failed<B: NetworkBehaviour>(&mut self, swarm: &mut Swarm<B>, node: NodeId) -> bool {
        if self.dialing.get(&node).is_some_and(Dial::has_hope) {
            return self.dial_late_address(swarm, node);
        }
        let Some(Dial { late, cause, urgency, .. }) = self.dialing.remove(&node) else { return false };
        self.events.push_back(WireEvent::Lost(node));
        let Some((address, late)) = late else { return false };
        let Some(attempt) = self.dial(swarm, node, &address, cause) else { return false };
        self.dialing.insert(node, Dial { straight: vec![attempt], ..Dial::new(late, cause) });
        self.hasten(node, || urgency);
        true
    }

    /// An address that was put off for one dial must not wait for those that began after it, which may be lies.
    pub fn dial_late_address<B: NetworkBehaviour>(&mut self, swarm: &mut Swarm<B>, node: NodeId) -> bool {
        let Some(Dial { late: Some((address, _)), is_late_dialed, straight, cause, .. }) =
            self.dialing.get_mut(&node)
        else {
            return false;
        };
        if straight.iter().any(|attempt| attempt.address == *address)
            || std::mem::replace(is_late_dialed, true)
        {
            return false;
        }
        let (address, cause) = (address.clone(), *cause);
        let Some(attempt) = self.dial(swarm, node, &address, cause) else { return false };
        self.dialing.entry(node).and_modify(|dial| dial.straight.push(attempt));
        self.hasten(node, || Urgency::Search);
        true
    }

    /// This very dial has failed, whatever becomes of others to the same node. It may have been Kademlia's.
    pub fn on_dial_ended(&mut self, node: Option<NodeId>, dial: ConnectionId) {
        self.dial_limit.on_failed(Way::Straight(dial));
        if let Some(waiting) = node.and_then(|node| self.dialing.get_mut(&node)) {
            waiting.straight.retain(|attempt| attempt.dial.is_some_and(|other| other != dial));
        }
    }

    /// A relayed peer has learnt, through a circuit, that the other side listens. All who come by circuit count as
    /// one address.
    pub fn dial_back<B: NetworkBehaviour>(
        &mut self,
        swarm: &mut Swarm<B>,
        node: NodeId,
        listens: SocketAddr,
    ) {
        self.dial_beside(swarm, node, listens, Cause::Asked(SourceIp::default()));
    }

    /// Dials a node that has a connection already. Says whether that has begun.
    pub(super) fn dial_beside<B: NetworkBehaviour>(
        &mut self,
        swarm: &mut Swarm<B>,
        node: NodeId,
        socket: SocketAddr,
        cause: Cause,
    ) -> bool {
        let dial = DialOpts::peer_id(peer_id(node)).addresses(vec![multiaddr(socket)]);
        let (dial, (_, urgency)) =
            (dial.condition(PeerCondition::Always).build(), watch::channel(Urgency::Search));
        self.dial_within_limit(swarm, dial, cause, urgency).is_ok()
    }

    /// `None` if `address` cannot be dialed. If Kademlia is dialing the node, its connection will do.
    fn dial<B: NetworkBehaviour>(
        &mut self,
        swarm: &mut Swarm<B>,
        to: NodeId,
        address: &Address,
        cause: Cause,
    ) -> Option<Attempt> {
        let is_first = !self.dialing.contains_key(&to);
        let dial = DialOpts::peer_id(peer_id(to)).addresses(dialable(address).into_iter().collect());
        let dial =
            dial.condition(if is_first { PeerCondition::NotDialing } else { PeerCondition::Always }).build();
        let id = dial.connection_id();
        let urgency = watch::Sender::new(Urgency::Search);
        let dial = match self.dial_within_limit(swarm, dial, cause, urgency.subscribe()) {
            Ok(()) => Some(id),
            Err(DialError::DialPeerConditionFalse(_)) => None,
            Err(_) => {
                self.events.extend(is_first.then_some(WireEvent::Lost(to)));
                return None;
            }
        };
        Some(Attempt { address: address.clone(), dial, urgency })
    }

    fn dial_within_limit<B: NetworkBehaviour>(
        &mut self,
        swarm: &mut Swarm<B>,
        dial: DialOpts,
        cause: Cause,
        urgency: watch::Receiver<Urgency>,
    ) -> Result<(), DialError> {
        let way = Way::Straight(dial.connection_id());
        if !self.dial_limit.admit(way, cause, Instant::now()) {
            return Err(DialError::Aborted);
        }
        let outcome =
            if self.is_client { with_place(urgency, || swarm.dial(dial)) } else { swarm.dial(dial) };
        outcome.inspect_err(|_| self.dial_limit.on_ended(way))
    }
}

#[cfg(test)]
mod tests {
    use relay_protocol::{Message, Time};

    use super::*;
    use crate::transport::Descriptor;
    use crate::wire::Hello;

    // Known issue: journal/bugs/net-a-cut-before-the-first-answer.md
    #[test]
    #[should_panic(expected = "nothing watches")]
    fn a_question_that_waited_for_its_dial_is_watched_for_silence() {
        let mut wire =
            Wire::new(Hello { model: None, listens: None, caller_port: None, reads_coded: false }, None);
        let (node, connection) = (NodeId([1; 32]), ConnectionId::new_unchecked(1));
        let mut dial = Dial::new(Outbox::default(), Cause::Own);
        dial.push(None, Cause::Own, &Frame::Message(Message::Ping { stamp: 0, advert: None }), None).unwrap();
        wire.dialing.insert(node, dial);
        wire.on_connected(node, SourceIp(1), connection, true, "127.0.0.1:1".parse().ok());
        wire.replace_silent(Time::ZERO, connection, Descriptor::default(), true);
        assert!(wire.next_look().is_some(), "nothing watches the new connection");
    }
}
