//! Answers AutoNAT's probes: dials the prober, and tells it whether that worked.
//!
//! libp2p would dial the address of any connection with the prober, which after a move may be a dead one's.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll};

use libp2p::PeerId;
use libp2p::autonat::DEFAULT_PROTOCOL_NAME;
use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{
    ConnectionDenied, ConnectionId, DialError, FromSwarm, NetworkBehaviour, THandlerOutEvent, ToSwarm,
};
use rustc_hash::FxHashMap;

use crate::address::{multiaddr, socket_of, source_of};
use crate::open_files;
use crate::requests::{Command, Handler, Lent, conclude};

/// Beyond so many calls at once, or an eighth of the process's files, up to as many again are made, but only [`FEW`]
/// to one address. It is sized for a bootstrap node.
const MOST_CALLS: usize = 1024;
const FEW: usize = 4;

const REACHED: u32 = 0;
const UNREACHED: u32 = 100;
/// The prober asks again.
const REFUSED: u32 = 101;

/// The fields that we use of AutoNAT's message.
#[derive(prost::Message)]
pub struct Message {
    #[prost(uint32, required, tag = "1")]
    kind: u32,
    #[prost(message, optional, tag = "2")]
    probe: Option<Probe>,
    #[prost(message, optional, tag = "3")]
    answer: Option<Answer>,
}

#[derive(prost::Message)]
struct Probe {
    #[prost(message, required, tag = "1")]
    prober: Prober,
}

#[derive(prost::Message)]
struct Prober {
    #[prost(bytes = "vec", repeated, tag = "2")]
    addresses: Vec<Vec<u8>>,
}

#[derive(prost::Message)]
struct Answer {
    #[prost(uint32, required, tag = "1")]
    status: u32,
    #[prost(bytes = "vec", optional, tag = "3")]
    address: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct CallBack {
    /// Where each connection comes from, until it has had its one call.
    callers: FxHashMap<ConnectionId, IpAddr>,
    calls: FxHashMap<ConnectionId, (Multiaddr, Lent)>,
    dials: VecDeque<DialOpts>,
}

impl CallBack {
    /// Of the address that the prober names, only the port is used.
    fn admit(&mut self, connection: ConnectionId, request: Message) -> Option<Multiaddr> {
        let mut named = request.probe?.prober.addresses.into_iter();
        let port = named.find_map(|bytes| socket_of(&bytes.try_into().ok()?))?.port();
        let address = multiaddr(SocketAddr::new(*self.callers.get(&connection)?, port));
        let (most, count) = ((open_files::limit() / 8).min(MOST_CALLS), self.calls.len());
        let its = || self.calls.values().filter(|(to, _)| source_of(to) == source_of(&address)).count();
        let has_room = count < most || count < 2 * most && its() < FEW;
        has_room.then(|| self.callers.remove(&connection)).map(|_| address)
    }

    fn on_dialed(&mut self, dial: ConnectionId, status: u32) {
        if let Some((address, prober)) = self.calls.remove(&dial) {
            answer(prober, status, Some(address).filter(|_| status == REACHED));
        }
    }
}

fn answer(prober: Lent, status: u32, address: Option<Multiaddr>) {
    let answer = Some(Answer { status, address: address.map(|address| address.to_vec()) });
    tokio::spawn(conclude(prober, Message { kind: 1, probe: None, answer }));
}

impl NetworkBehaviour for CallBack {
    type ConnectionHandler = Handler<Message>;
    type ToSwarm = Infallible;

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler<Message>, ConnectionDenied> {
        Ok(Handler::new(Some(DEFAULT_PROTOCOL_NAME)))
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler<Message>, ConnectionDenied> {
        Ok(Handler::new(None))
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        match event {
            FromSwarm::ConnectionEstablished(new) if new.endpoint.is_listener() => {
                let socket = socket_of(new.endpoint.get_remote_address());
                self.callers.extend(socket.map(|socket| (new.connection_id, socket.ip())));
            }
            FromSwarm::ConnectionEstablished(new) => self.on_dialed(new.connection_id, REACHED),
            // This node's own limit says nothing about the prober.
            FromSwarm::DialFailure(failure) if matches!(failure.error, DialError::Denied { .. }) => {
                self.on_dialed(failure.connection_id, REFUSED);
            }
            FromSwarm::DialFailure(failure) => self.on_dialed(failure.connection_id, UNREACHED),
            FromSwarm::ConnectionClosed(closed) => drop(self.callers.remove(&closed.connection_id)),
            _ => {}
        }
    }

    fn on_connection_handler_event(
        &mut self,
        peer: PeerId,
        connection: ConnectionId,
        request: THandlerOutEvent<Self>,
    ) {
        let (request, prober) = *request;
        let Some(address) = self.admit(connection, request) else { return answer(prober, REFUSED, None) };
        let dial =
            DialOpts::peer_id(peer).condition(PeerCondition::Always).addresses(vec![address.clone()]).build();
        self.calls.insert(dial.connection_id(), (address, prober));
        self.dials.push_back(dial);
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Infallible, Command>> {
        self.dials.pop_front().map_or(Poll::Pending, |opts| Poll::Ready(ToSwarm::Dial { opts }))
    }
}
