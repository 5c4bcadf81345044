//! One write to a stream, with what its receiver needs to know to delay it.

use super::hold::Cargo;
use super::{Network, Place, now};
use relay_lab::link::{Nanos, Passage};
use relay_lab::world::Node;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub from: Place,
    /// When it leaves the sender's uplink.
    pub sent: Passage,
    /// How many bytes it counts for.
    pub charged: u32,
    /// How many follow. None means that the stream is closed.
    pub length: u32,
    pub cargo: Cargo,
}

impl Header {
    pub const BYTES: usize = 30;

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.from.node.0.to_le_bytes());
        out.push(self.from.region);
        out.extend(self.sent.first.to_le_bytes());
        out.extend(self.sent.last.to_le_bytes());
        out.extend(self.charged.to_le_bytes());
        out.extend(self.length.to_le_bytes());
        out.push(self.cargo as u8);
    }

    pub fn read(bytes: &[u8; Header::BYTES]) -> Header {
        let u32_at = |at: usize| u32::from_le_bytes(std::array::from_fn(|i| bytes[at + i]));
        let u64_at = |at: usize| u64::from_le_bytes(std::array::from_fn(|i| bytes[at + i]));
        Header {
            from: Place { node: Node(u32_at(0)), region: bytes[4] },
            sent: Passage { first: u64_at(5), last: u64_at(13) },
            charged: u32_at(21),
            length: u32_at(25),
            cargo: Cargo::read(bytes[29]),
        }
    }
}

/// How packets are put on the real socket.
#[derive(Clone, Copy)]
pub struct Framing {
    shared_clock: bool,
    padded: bool,
}

impl Framing {
    pub fn on(network: &Network) -> Framing {
        Framing { shared_clock: network.hosts.is_empty(), padded: network.real_links }
    }

    pub fn write(self, mut header: Header, body: &[u8]) -> Vec<u8> {
        let (origin, Passage { first, last }) = (self.origin(), header.sent);
        header.sent = Passage { first: first.saturating_sub(origin), last: last.saturating_sub(origin) };
        let mut packet = Vec::with_capacity(Header::BYTES + self.body_bytes(&header));
        header.write(&mut packet);
        packet.extend_from_slice(body);
        packet.resize(Header::BYTES + self.body_bytes(&header), 0);
        packet
    }

    /// How many follow the header on the socket.
    pub fn body_bytes(self, header: &Header) -> usize {
        (if self.padded { header.length.max(header.charged) } else { header.length }) as usize
    }

    /// Undoes [`Framing::write`], for a packet whose last byte has just been read.
    pub fn finish(self, mut packet: Packet) -> Packet {
        let (origin, Passage { first, last }) = (self.origin(), packet.header.sent);
        packet.header.sent = Passage { first: origin + first, last: origin + last };
        packet.body.truncate(packet.header.length as usize);
        packet
    }

    fn origin(self) -> Nanos {
        if self.shared_clock { 0 } else { now() }
    }
}

pub struct Packet {
    pub header: Header,
    pub body: Vec<u8>,
}
