//! How a large swarm divides itself, so that no node has to know it all.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The nodes whose ids begin with the same bits. They gossip with each other, place their blocks together and serve
/// each other's sessions. Ids are random, so each cell is a fair sample of the swarm, and can be a whole one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell {
    depth: u8,
    /// Its bits lead, and the rest are zero.
    prefix: u16,
}

impl Cell {
    /// The one cell of a small swarm.
    pub const ALL: Cell = Cell { depth: 0, prefix: 0 };
    /// Enough for 60 million peers.
    const DEEPEST: u8 = 16;

    /// The cell of `id` in a swarm that has been halved `depth` times.
    pub fn of(id: NodeId, depth: u8) -> Cell {
        let depth = depth.min(Self::DEEPEST);
        let mask = !(u32::from(u16::MAX) >> depth) as u16;
        Cell { depth, prefix: u16::from_be_bytes([id.0[0], id.0[1]]) & mask }
    }

    /// How often the swarm was halved to make it.
    pub fn depth(self) -> u8 {
        self.depth
    }

    /// Whether this node belongs to it.
    pub fn contains(self, id: NodeId) -> bool {
        Cell::of(id, self.depth) == self
    }
}

/// Its bits, as in `010*`.
impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.depth$}*", format!("{:016b}", self.prefix), depth = self.depth.into())
    }
}

/// One of the DHT keys that cards are filed under, by their cell and their first block. A key for each block would
/// cost many times more to read and to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shelf {
    /// Whose cards it has. A shelf thus has as many writers and readers in a large swarm as in a small one.
    pub cell: Cell,
    /// Counts from the first block.
    pub number: u16,
}

impl Shelf {
    const MOST: u16 = 12;
    const LEAST_BLOCKS: u16 = 8;

    /// The shelf for spans that start at `block`, in a model of `blocks`.
    pub fn of(cell: Cell, block: u16, blocks: u16) -> Shelf {
        Shelf { cell, number: block / blocks.div_ceil(Self::MOST).max(Self::LEAST_BLOCKS) }
    }

    /// Every shelf of one cell, in a model of `blocks`.
    pub fn all(cell: Cell, blocks: u16) -> impl Iterator<Item = Shelf> {
        (0..=Shelf::of(cell, blocks.saturating_sub(1), blocks).number)
            .map(move |number| Shelf { cell, number })
    }

    /// Every shelf on which this peer may file its card.
    pub fn open_to(id: NodeId, blocks: u16) -> impl Iterator<Item = Shelf> {
        (0..=Cell::DEEPEST).flat_map(move |depth| Shelf::all(Cell::of(id, depth), blocks))
    }
}

impl fmt::Display for Shelf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.cell, self.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_a_prefix_of_its_members() {
        let (id, other) = (NodeId([0b0101_1111; 32]), NodeId([0b0100_0000; 32]));
        let cells = [0, 3, 4, 200].map(|depth| Cell::of(id, depth));
        assert_eq!(cells.map(|cell| cell.to_string()), ["*", "010*", "0101*", "0101111101011111*"]);
        assert_eq!(cells.map(|cell| cell.contains(other)), [true, true, false, false]);
    }
}
