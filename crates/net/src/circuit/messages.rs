//! The fields that we use of libp2p's `HopMessage`, `StopMessage` and `HolePunch`.

use std::io;

use libp2p::PeerId;
use prost::Message;

pub const OK: u32 = 100;
pub const NO_ROOM: u32 = 201;
pub const CONNECTION_FAILED: u32 = 203;
pub const NO_RESERVATION: u32 = 204;
pub const MALFORMED: u32 = 400;

#[derive(Message)]
pub struct Hop {
    #[prost(uint32, required, tag = "1")]
    pub kind: u32,
    #[prost(message, optional, tag = "2")]
    pub peer: Option<Peer>,
    #[prost(message, optional, tag = "3")]
    pub reservation: Option<Reservation>,
    #[prost(uint32, optional, tag = "5")]
    pub status: Option<u32>,
    /// Our own field: the place is wanted only while no other peer needs it.
    #[prost(bool, optional, tag = "100")]
    pub gives_way: Option<bool>,
}

impl Hop {
    pub const RESERVE: u32 = 0;
    pub const CONNECT: u32 = 1;

    pub fn reserve(gives_way: bool) -> Hop {
        Hop { kind: Hop::RESERVE, gives_way: gives_way.then_some(true), ..Hop::default() }
    }

    pub fn connect(to: PeerId) -> Hop {
        Hop { kind: Hop::CONNECT, peer: Some(Peer { id: to.to_bytes() }), ..Hop::default() }
    }

    pub fn answer(status: u32) -> Hop {
        Hop { kind: 2, status: Some(status), ..Hop::default() }
    }
}

#[derive(Message)]
pub struct Stop {
    #[prost(uint32, required, tag = "1")]
    pub kind: u32,
    #[prost(message, optional, tag = "2")]
    pub peer: Option<Peer>,
    #[prost(uint32, optional, tag = "4")]
    pub status: Option<u32>,
}

impl Stop {
    pub fn connect(from: PeerId) -> Stop {
        Stop { kind: 0, peer: Some(Peer { id: from.to_bytes() }), status: None }
    }

    pub fn answer(status: u32) -> Stop {
        Stop { kind: 1, peer: None, status: Some(status) }
    }
}

#[derive(Message)]
pub struct Peer {
    #[prost(bytes = "vec", required, tag = "1")]
    pub id: Vec<u8>,
}

/// We write this for libp2p's clients, and never believe it: the two clocks may differ, and the relay may lie.
#[derive(Message)]
pub struct Reservation {
    #[prost(uint64, required, tag = "1")]
    pub expires_unix_s: u64,
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub addresses: Vec<Vec<u8>>,
}

#[derive(Clone, Message)]
pub struct Punch {
    #[prost(uint32, required, tag = "1")]
    pub kind: u32,
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub addresses: Vec<Vec<u8>>,
}

impl Punch {
    pub const CONNECT: u32 = 100;
    pub const SYNC: u32 = 300;
}

/// An error unless the other side has agreed.
pub fn agreed(status: Option<u32>) -> io::Result<()> {
    match status {
        Some(OK) => Ok(()),
        _ => Err(io::Error::other(format!("refused with status {}", status.unwrap_or_default()))),
    }
}
