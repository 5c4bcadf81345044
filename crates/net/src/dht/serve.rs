//! Takes other nodes' requests to the DHT, and sends the answers.
//!
//! Kademlia would do that itself, but it reads requests as large as its largest answer, and keeps both for as long as
//! the asker likes, in buffers that nobody counts.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll};

use libp2p::PeerId;
use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::swarm::{ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, THandlerOutEvent, ToSwarm};
use prost::Message as _;
use relay_protocol::SourceIp;
use rustc_hash::FxHashMap;

use super::DHT_PROTOCOL;
use crate::address::source_of;
use crate::budget::Budget;
use crate::requests::{Command, Handler, Lent, conclude};

/// The limit on the answers that wait for their askers to read them. That is well over a hundred of the largest.
const MOST_WAITING_BYTES: usize = 32 << 20;

/// The fields that we use of Kademlia's message, which is both request and answer.
#[derive(prost::Message)]
pub struct Message {
    #[prost(uint32, tag = "1")]
    pub kind: u32,
    #[prost(bytes = "vec", tag = "2")]
    pub key: Vec<u8>,
    #[prost(message, optional, tag = "3")]
    pub record: Option<Record>,
    #[prost(message, repeated, tag = "8")]
    pub closer: Vec<Closer>,
}

impl Message {
    pub const PUT_VALUE: u32 = 0;
    pub const GET_VALUE: u32 = 1;
    pub const FIND_NODE: u32 = 4;
}

#[derive(prost::Message)]
pub struct Record {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub value: Vec<u8>,
}

#[derive(prost::Message)]
pub struct Closer {
    #[prost(bytes = "vec", tag = "1")]
    pub id: Vec<u8>,
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub addresses: Vec<Vec<u8>>,
}

#[derive(Debug)]
pub struct Request {
    pub from: PeerId,
    pub source: SourceIp,
    pub message: Message,
    pub asker: Lent,
}

impl Request {
    pub fn is_write(&self) -> bool {
        self.message.kind == Message::PUT_VALUE
    }
}

pub struct Server {
    /// Only a node that can be dialed answers, so that no other gets into anybody's table.
    pub is_on: bool,
    sources: FxHashMap<ConnectionId, SourceIp>,
    requests: VecDeque<Request>,
    waiting: Budget,
}

impl Server {
    pub fn new(is_on: bool) -> Server {
        let waiting = Budget::new(MOST_WAITING_BYTES);
        Server { is_on, sources: FxHashMap::default(), requests: VecDeque::new(), waiting }
    }

    pub fn send(&self, asker: Lent, source: SourceIp, answer: Message) {
        let mut share = self.waiting.share(source);
        share.set(answer.encoded_len());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = poll_fn(|cx| share.poll_evicted(cx)) => {}
                _ = conclude(asker, answer) => {}
            }
        });
    }

    fn handler(&self) -> Result<Handler<Message>, ConnectionDenied> {
        Ok(Handler::new(self.is_on.then_some(DHT_PROTOCOL)))
    }
}

impl NetworkBehaviour for Server {
    type ConnectionHandler = Handler<Message>;
    type ToSwarm = Request;

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler<Message>, ConnectionDenied> {
        self.handler()
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler<Message>, ConnectionDenied> {
        self.handler()
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        match event {
            FromSwarm::ConnectionEstablished(new) => {
                self.sources.insert(new.connection_id, source_of(new.endpoint.get_remote_address()));
            }
            FromSwarm::ConnectionClosed(closed) => drop(self.sources.remove(&closed.connection_id)),
            _ => {}
        }
    }

    fn on_connection_handler_event(
        &mut self,
        from: PeerId,
        connection: ConnectionId,
        request: THandlerOutEvent<Self>,
    ) {
        if let Some(&source) = self.sources.get(&connection).filter(|_| self.is_on) {
            let (message, asker) = *request;
            self.requests.push_back(Request { from, source, message, asker });
        }
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Request, Command>> {
        self.requests
            .pop_front()
            .map_or(Poll::Pending, |request| Poll::Ready(ToSwarm::GenerateEvent(request)))
    }
}
