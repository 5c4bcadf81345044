//! One write to a stream, with what its receiver needs to know to delay it.

use super::Place;
use crate::link::Passage;
use crate::world::Node;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub from: Place,
    /// When it leaves the sender's uplink.
    pub sent: Passage,
    /// How many bytes it counts for.
    pub charged: u32,
    /// How many follow. None means that the stream is closed.
    pub length: u32,
}

impl Header {
    pub const BYTES: usize = 29;

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.from.node.0.to_le_bytes());
        out.push(self.from.region);
        out.extend(self.sent.first.to_le_bytes());
        out.extend(self.sent.last.to_le_bytes());
        out.extend(self.charged.to_le_bytes());
        out.extend(self.length.to_le_bytes());
    }

    pub fn read(bytes: &[u8; Header::BYTES]) -> Header {
        let u32_at = |at: usize| u32::from_le_bytes(std::array::from_fn(|i| bytes[at + i]));
        let u64_at = |at: usize| u64::from_le_bytes(std::array::from_fn(|i| bytes[at + i]));
        Header {
            from: Place { node: Node(u32_at(0)), region: bytes[4] },
            sent: Passage { first: u64_at(5), last: u64_at(13) },
            charged: u32_at(21),
            length: u32_at(25),
        }
    }
}

pub struct Packet {
    pub header: Header,
    pub body: Vec<u8>,
}
