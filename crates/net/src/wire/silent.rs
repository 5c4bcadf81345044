//! Connections that have fallen silent, in a cut or because a router has a new address. Nothing resets them.
//!
//! Such a connection stays in use, since the way may open again or be the only one. But its node is dialed beside it, and the
//! new connection takes over if the old one is still silent, or is so long that it would be slow for seconds.

use std::io;
use std::time::Duration;

use libp2p::Swarm;
use libp2p::swarm::{ConnectionId, NetworkBehaviour};
use relay_protocol::{Address, Message, NodeId, Time};

use super::dial_limit::{Cause, Way};
use super::{Frame, Wire, WireEvent};
use crate::address::circuit_relay;
use crate::settings::{DIAL_TIMEOUT, FAR, SILENCE};
use crate::transport::{Acknowledged, Descriptor};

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
    /// If nothing has come in after them: when the first ping was sent, and the latest.
    pings: Option<(Time, Message)>,
    beside: Option<Beside>,
}

/// The latest dial beside a channel.
#[derive(Clone, Copy)]
struct Beside {
    began: Time,
    /// Whether it takes over even if the old connection has come back.
    is_faster: bool,
}

impl Silence {
    pub fn on_sent(&mut self, now: Time, frame: &Frame, address: Option<&Address>, cause: Cause) {
        self.since.get_or_insert(now);
        if let Frame::Message(ping @ Message::Ping { .. }) = frame {
            self.pings = Some((self.pings.as_ref().map_or(now, |&(first, _)| first), ping.clone()));
        }
        if let Some(address) = address.filter(|&new| self.address.as_ref().is_none_or(|(old, _)| old != new))
        {
            self.address = Some((address.clone(), cause));
        }
    }

    pub fn on_heard(&mut self) {
        (self.has_heard, self.pings) = (true, None);
    }

    /// If the channel is silent, says whether it is known to be long.
    fn look(&mut self, now: Time) -> Option<bool> {
        if std::mem::take(&mut self.has_heard) {
            self.since = self.since.and(Some(now));
        }
        self.since.filter(|&since| now - since >= SILENCE / 2)?;
        match (self.socket.acknowledged(), &self.pings) {
            (Some(Acknowledged::Nothing { round_trip }), _) => return Some(round_trip >= FAR),
            (Some(Acknowledged::NotYet), _) => {}
            (None, Some((first, _))) => return (now - *first >= PING_SILENCE).then_some(false),
            (Some(Acknowledged::All), _) | (None, None) => self.since = None,
        }
        None
    }

    fn gives_way(&mut self, now: Time) -> bool {
        let beside = self.beside.take().filter(|beside| now - beside.began <= 2 * DIAL_TIMEOUT);
        beside.is_some_and(|beside| beside.is_faster || self.look(now).is_some())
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
        for first in self.open.values().filter_map(|open| open.first()) {
            let channel = self.channels.get_mut(first).expect("open channels exist");
            // Heartbeats end those sooner.
            if channel.is_circuit() || channel.has_heartbeat() {
                continue;
            }
            let silence = &mut channel.silence;
            let Some((address, cause)) = &silence.address.clone() else { continue };
            let is_far = silence.look(now);
            self.last_look = self.last_look.or(silence.since.and(Some(now)));
            let Some(is_far) = is_far else { continue };
            let relay = circuit_relay(address).map(|relay| relay.0);
            let retry = if relay.is_some() { CIRCUIT_RETRY } else { DIAL_TIMEOUT };
            if silence.beside.is_none_or(|beside| now - beside.began >= retry) {
                silence.beside = Some(Beside { began: now, is_faster: is_far && relay.is_none() });
                due.push((channel.node, address.0.parse().ok(), relay, *cause));
            }
        }
        let mut has_dialed = false;
        for (node, socket, relay, cause) in due {
            has_dialed |= socket.is_some_and(|socket| self.dial_beside(swarm, node, socket, cause));
            let relay =
                relay.filter(|_| self.dial_limit.admit(Way::Circuit(node), cause, std::time::Instant::now()));
            self.events.extend(relay.map(|relay| WireEvent::Wanted(node, relay)));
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

    /// To be called after [`Wire::on_connected`]. If the new connection takes over from a silent one, the latest ping is repeated on
    /// it. The other side gives up the old connection at that message, and the state machine need not wait for its next probe.
    pub fn replace_silent(&mut self, now: Time, connection: ConnectionId, socket: Descriptor) {
        let Some(channel) = self.channels.get_mut(&connection) else { return };
        channel.silence.socket = socket;
        let node = channel.node;
        let older: Vec<_> = self.open[&node].iter().copied().filter(|&other| other != connection).collect();
        let Some(first) = older.first().filter(|_| channel.is_dialed()) else { return };
        let silence = &mut self.channels.get_mut(first).expect("open channels exist").silence;
        if !silence.gives_way(now) {
            return;
        }
        let ping = silence.pings.take();
        // Any others that are older have been through the same.
        older.into_iter().for_each(|old| self.fail(old, &io::ErrorKind::TimedOut.into()));
        let Some((_, ping)) = ping else { return };
        let weight = self.edge.as_ref().map(|edge| edge.weigh(&ping));
        let channel = self.channels.get_mut(&connection).expect("it is not among the older");
        if let Err(error) = channel.send(Cause::Own, &Frame::Message(ping), weight, self.edge.as_deref()) {
            self.fail(connection, &error);
        }
    }
}
