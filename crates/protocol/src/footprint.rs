//! What a node keeps in memory, counted from its tables.

use std::iter::Sum;
use std::ops::Add;

/// What a node keeps beside its blocks and their caches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// Saved activations, which are as large as the model makes them.
    pub activations: u64,
    /// All that grows with the swarm or with sessions: adverts, hops, the hashes of rows.
    pub table_bytes: u64,
}

impl Footprint {
    /// Of a table with so many entries.
    pub fn of<Entry>(entries: usize) -> Footprint {
        Footprint { activations: 0, table_bytes: (entries * size_of::<Entry>()) as u64 }
    }
}

impl Add for Footprint {
    type Output = Footprint;

    fn add(self, other: Footprint) -> Footprint {
        Footprint {
            activations: self.activations + other.activations,
            table_bytes: self.table_bytes + other.table_bytes,
        }
    }
}

impl Sum for Footprint {
    fn sum<I: Iterator<Item = Footprint>>(parts: I) -> Footprint {
        parts.fold(Footprint::default(), Add::add)
    }
}
