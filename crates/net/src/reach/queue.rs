//! Makes circuits wait their turn at a relay.
//!
//! libp2p's relay asks a relayed peer about ten circuits at a time, and drops any more without a word, so that their
//! dialers wait out a timeout. After a failure all of a relayed peer's clients come at once.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::swarm::derive_prelude::Either;
use libp2p::swarm::{
    ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, NotifyHandler, THandler, THandlerInEvent,
    THandlerOutEvent, ToSwarm,
};
use libp2p::{PeerId, relay};
use rustc_hash::FxHashMap;

/// How many requests for a circuit libp2p can have open on one connection, at either end of it.
pub const MOST_ASKED: usize = 10;

type Action = ToSwarm<relay::Event, THandlerInEvent<relay::Behaviour>>;

// libp2p does not export what the relay and its connections say to each other, except as halves of these.
type Command = <THandlerInEvent<relay::Behaviour> as Halves>::Left;
type Report = <THandlerOutEvent<relay::Behaviour> as Halves>::Left;

trait Halves {
    type Left;
}

impl<L, R> Halves for Either<L, R> {
    type Left = L;
}

pub struct Queued {
    relay: relay::Behaviour,
    /// For each relayed peer's connection. The relay's own limit on circuits bounds them.
    lines: FxHashMap<ConnectionId, Line>,
    released: VecDeque<Action>,
}

#[derive(Default)]
struct Line {
    asked: usize,
    waiting: VecDeque<Action>,
}

impl Queued {
    pub fn new(relay: relay::Behaviour) -> Queued {
        Queued { relay, lines: FxHashMap::default(), released: VecDeque::new() }
    }
}

impl NetworkBehaviour for Queued {
    type ConnectionHandler = THandler<relay::Behaviour>;
    type ToSwarm = relay::Event;

    fn handle_established_inbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        local: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<THandler<Self>, ConnectionDenied> {
        self.relay.handle_established_inbound_connection(connection, peer, local, remote)
    }

    fn handle_established_outbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        address: &Multiaddr,
        role: Endpoint,
        port: PortUse,
    ) -> Result<THandler<Self>, ConnectionDenied> {
        self.relay.handle_established_outbound_connection(connection, peer, address, role, port)
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        if let FromSwarm::ConnectionClosed(closed) = event {
            self.lines.remove(&closed.connection_id);
        }
        self.relay.on_swarm_event(event);
    }

    fn on_connection_handler_event(
        &mut self,
        peer: PeerId,
        connection: ConnectionId,
        event: THandlerOutEvent<Self>,
    ) {
        if let Either::Left(
            Report::OutboundConnectNegotiated { .. } | Report::OutboundConnectNegotiationFailed { .. },
        ) = event
            && let Some(line) = self.lines.get_mut(&connection)
        {
            match line.waiting.pop_front() {
                Some(next) => self.released.push_back(next),
                None => line.asked = line.asked.saturating_sub(1),
            }
        }
        self.relay.on_connection_handler_event(peer, connection, event);
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Action> {
        if let Some(action) = self.released.pop_front() {
            return Poll::Ready(action);
        }
        loop {
            let action = ready!(self.relay.poll(cx));
            let ToSwarm::NotifyHandler {
                handler: NotifyHandler::One(relayed_peer),
                event: Either::Left(Command::NegotiateOutboundConnect { .. }),
                ..
            } = action
            else {
                return Poll::Ready(action);
            };
            let line = self.lines.entry(relayed_peer).or_default();
            if line.asked < MOST_ASKED {
                line.asked += 1;
                return Poll::Ready(action);
            }
            line.waiting.push_back(action);
        }
    }
}
