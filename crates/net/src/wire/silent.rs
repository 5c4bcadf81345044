//! Connections that have fallen silent, in a cut or because a router has a new address. Nothing resets them.
//!
//! Such a connection stays in use, since the way may open again or be the only one. But its node is dialed beside it, and the
//! new connection takes over if the old one is still silent, or is so long that it would be slow for seconds. For a client it is
//! silent until both ways work: each side's TCP backs off by itself, and may hold a question or its answer back for another second.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use libp2p::Swarm;
use libp2p::swarm::{ConnectionId, NetworkBehaviour};
use relay_protocol::{Address, Message, NodeId, Time};

use super::dial_limit::{Cause, Way};
use super::{Frame, Wire, WireEvent};
use crate::address::{circuit_relay, home_of};
use crate::settings::{DIAL_TIMEOUT, FAR, SILENCE};
use crate::transport::{Acknowledged, Descriptor};
use crate::{Repeats, is_repeated};

/// A node that is awake anyway looks for silent connections this often. It wakes for that only after twice as long.
const LOOK_EVERY: Duration = Duration::from_millis(150);
/// Where the system does not tell what is acknowledged, a connection is silent once a ping has been followed by nothing for this long.
const PING_SILENCE: Duration = Duration::from_secs(2);
/// A circuit may be sought over a connection to the relay that is dead too, and then fails with that.
const CIRCUIT_RETRY: Duration = Duration::from_millis(500);

/// The signs of one channel's silence.
#[derive(Default)]
pub(super) struct Silence {
    pub socket: Descriptor,
    /// Where its node was last said to be, and who caused that message.
    address: Option<(Address, Cause)>,
    /// Since when nothing has come in, if something that was sent may be unacknowledged.
    since: Option<Time>,
    has_heard: bool,
    /// When the first ping was sent after which nothing has come in.
    pinged: Option<Time>,
    repeats: Repeats<Message>,
    beside: Option<Beside>,
}

/// The latest dial beside a channel.
#[derive(Clone, Copy)]
struct Beside {
    began: Time,
    /// Whether it takes over even if the old connection has come back.
    is_faster: bool,
    /// Whether it was begun because that had come back. The dial before it may not repeat its SYN for a second.
    is_second: bool,
    /// Whether a ping has been answered on the old connection since. After other messages the answer can still take most of a second.
    has_pong: bool,
}

impl Silence {
    /// Whether only a new message can give cause to look at the channel.
    pub fn is_settled(&self) -> bool {
        self.since.is_none() && self.beside.is_none()
    }

    pub fn on_sent(&mut self, now: Time, message: &Message, address: Option<&Address>, cause: Cause) {
        self.has_heard &= !self.is_settled();
        self.since.get_or_insert(now);
        if let Message::Ping { .. } = message {
            self.pinged.get_or_insert(now);
        }
        if is_repeated(message) {
            self.repeats.on_sent(now, message.clone());
        }
        if let Some(address) = address.filter(|&new| self.address.as_ref().is_none_or(|(old, _)| old != new))
        {
            self.address = Some((address.clone(), cause));
        }
    }

    pub fn on_heard(&mut self, frame: &Frame) {
        (self.has_heard, self.pinged) = (true, None);
        let is_pong = matches!(frame, Frame::Message(Message::Pong { .. }));
        self.beside.iter_mut().for_each(|beside| beside.has_pong |= is_pong);
    }

    /// Whether a second dial is to begin as soon as something comes in.
    pub fn awaits_return(&self) -> bool {
        self.beside.is_some_and(|beside| beside.is_faster && !beside.is_second)
    }

    /// If the channel is silent, says whether it is known to be long.
    fn look(&mut self, now: Time) -> Option<bool> {
        if std::mem::take(&mut self.has_heard) {
            self.since = self.since.and(Some(now));
        }
        self.since.filter(|&since| now - since >= SILENCE / 2)?;
        match (self.socket.acknowledged(), self.pinged) {
            (Some(Acknowledged::Nothing { round_trip }), _) => return Some(round_trip >= FAR),
            (Some(Acknowledged::NotYet), _) => {}
            (None, Some(pinged)) => return (now - pinged >= PING_SILENCE).then_some(false),
            (Some(Acknowledged::All), _) | (None, None) => self.since = None,
        }
        None
    }

    /// Where its node is to be dialed now, if that is due.
    fn take_dial(&mut self, now: Time) -> Option<(Address, Cause)> {
        self.beside.take_if(|beside| now - beside.began > 2 * DIAL_TIMEOUT);
        let is_far = self.look(now);
        if is_far.is_none() && self.beside.is_none() {
            return None;
        }
        let is_relayed = self.address.as_ref()?.0.0.parse::<SocketAddr>().is_err();
        let retry = if is_relayed { CIRCUIT_RETRY } else { DIAL_TIMEOUT };
        self.beside = Some(match (is_far, self.beside) {
            (Some(_), Some(beside)) if now - beside.began < retry => return None,
            // A hole could not be punched anew while the old connection has its ports.
            (Some(is_far), _) => {
                Beside { began: now, is_faster: is_far && !is_relayed, is_second: false, has_pong: false }
            }
            (None, Some(beside)) if beside.is_faster && !beside.is_second => {
                Beside { began: now, is_second: true, ..beside }
            }
            (None, _) => return None,
        });
        self.repeats.on_dial(now);
        self.address.clone()
    }
}

impl Wire {
    /// When the node must be awake for [`Wire::dial_beside_silent`].
    pub fn next_look(&self) -> Option<Time> {
        self.last_look.map(|last| last + 2 * LOOK_EVERY)
    }

    /// Says whether it began a dial, after which the swarm needs polling.
    pub fn dial_beside_silent<B: NetworkBehaviour>(&mut self, swarm: &mut Swarm<B>, now: Time) -> bool {
        if self.last_look.is_none_or(|last| now - last < LOOK_EVERY) {
            return false;
        }
        self.last_look = None;
        let mut due = Vec::new();
        self.unsettled.retain(|node| {
            let Some(first) = self.open.get(node).and_then(|open| open.first()) else { return false };
            let channel = self.channels.get_mut(first).expect("open channels exist");
            // Heartbeats end those sooner.
            if channel.is_circuit() || channel.has_heartbeat() {
                return false;
            }
            if let Some((named, cause)) = channel.silence.take_dial(now) {
                // Anybody can have named a false address last, so the node's own word is tried too.
                let own = channel.listens.map(|socket| Address(socket.to_string().into()));
                let own = own.filter(|own| *own != named).map(|own| (own, Cause::Asked(channel.source_ip)));
                due.extend([(named, cause)].into_iter().chain(own).map(|dial| (channel.node, dial)));
            }
            self.last_look = self.last_look.or(channel.silence.since.and(Some(now)));
            !channel.silence.is_settled()
        });
        let mut has_dialed = false;
        for (node, (address, cause)) in due {
            has_dialed |= address.0.parse().is_ok_and(|socket| self.dial_beside(swarm, node, socket, cause));
            if let Some(relay) = circuit_relay(&address)
                && self.dial_limit.admit(Way::Circuit(node), cause, Instant::now())
            {
                self.events.push_back(WireEvent::Wanted(node, relay.0, home_of(&address)));
            }
        }
        has_dialed
    }

    /// Behaves as on a system that does not tell what is acknowledged.
    #[cfg(test)]
    pub fn forget_sockets(&mut self) {
        self.channels.values_mut().for_each(|channel| channel.silence.socket = Descriptor::default());
    }

    /// Whether `node` is being dialed beside a silent connection, or has been.
    pub(super) fn is_sought_beside(&self, node: NodeId) -> bool {
        let first = self.open.get(&node).and_then(|open| open.first());
        first.is_some_and(|first| self.channels[first].silence.beside.is_some())
    }

    /// To be called after [`Wire::on_connected`]. If the new connection takes over from a silent one, the latest questions are
    /// repeated on it, and the other side gives up the old one at the first of them.
    pub fn replace_silent(
        &mut self,
        now: Time,
        connection: ConnectionId,
        socket: Descriptor,
        is_client: bool,
    ) {
        let Some(channel) = self.channels.get_mut(&connection) else { return };
        channel.silence.socket = socket;
        let node = channel.node;
        let older: Vec<_> = self.open[&node].iter().copied().filter(|&other| other != connection).collect();
        let Some(first) = older.first().filter(|_| channel.is_dialed()) else { return };
        let silence = &mut self.channels.get_mut(first).expect("open channels exist").silence;
        let Some(beside) = silence.beside.take().filter(|it| now - it.began <= 2 * DIAL_TIMEOUT) else {
            return;
        };
        let is_back = silence.look(now).is_none();
        let is_back_both_ways =
            beside.has_pong && silence.socket.acknowledged() != Some(Acknowledged::NotYet);
        if is_back && !beside.is_faster && (is_back_both_ways || !is_client) {
            return;
        }
        let repeats = silence.repeats.take(now);
        // Those from before the silence have been through the same. One that the other side has just dialed must stay, or each
        // side would end the other's.
        let is_old =
            |old: &ConnectionId| old == first || self.channels[old].connected_at.elapsed() >= SILENCE;
        for old in Vec::from_iter(older.iter().copied().filter(is_old)) {
            // A client would take a peer that it has just gone back to for failed again. A peer has to renew its subscriptions.
            self.channels.entry(old).and_modify(|old| old.is_replaced = is_back && is_client);
            self.fail(old, &io::ErrorKind::TimedOut.into());
        }
        let connection = self.open[&node][0];
        for message in repeats {
            let weight = self.edge.as_ref().map(|edge| edge.weigh(&message));
            let channel = self.channels.get_mut(&connection).expect("open channels exist");
            if let Err(error) =
                channel.send(Cause::Own, &Frame::Message(message), weight, self.edge.as_deref())
            {
                return self.fail(connection, &error);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use relay_protocol::SourceIp;

    use super::*;
    use crate::wire::Hello;

    #[test]
    fn two_peers_that_dial_beside_at_once_do_not_end_each_other_s_new_connection() {
        let (mut wire, node) = (
            Wire::new(Hello { model: None, listens: None, caller_port: None, reads_coded: false }, None),
            NodeId([1; 32]),
        );
        let [old, theirs, ours] = [1, 2, 3].map(ConnectionId::new_unchecked);
        for (connection, is_dialed) in [(old, true), (theirs, false), (ours, true)] {
            wire.on_connected(node, SourceIp(1), connection, is_dialed, "127.0.0.1:1".parse().ok());
        }
        let beside = Beside { began: Time::ZERO, is_faster: true, is_second: false, has_pong: false };
        wire.channels.get_mut(&old).unwrap().silence.beside = Some(beside);
        wire.replace_silent(Time::ZERO, ours, Descriptor::default(), false);
        assert_eq!(wire.open[&node], [theirs, ours]);
    }
}
