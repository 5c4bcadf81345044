//! What waits in all of a node's connections together, for those who do not read or never finish a frame.

use std::io;

use relay_protocol::{NodeId, SourceIp};
use rustc_hash::FxHashMap;

use super::Wire;

/// Beyond this, the address with the most loses its fullest connection, and so on.
const MOST_PILED_BYTES: usize = 128 << 20;
/// The sum is taken afresh once so much has been left waiting, and at each sweep.
pub(super) const COUNT_EVERY_BYTES: usize = 8 << 20;

impl Wire {
    /// Where the connection to `node` comes from.
    pub fn source(&self, node: NodeId) -> SourceIp {
        let connection = self.open.get(&node).and_then(|open| open.first());
        connection.map_or(SourceIp::default(), |connection| self.channels[connection].source_ip)
    }

    pub(super) fn shed_pile(&mut self) {
        self.piled_since_count = 0;
        let mut total: usize = self.channels.values().map(|channel| channel.piled_bytes()).sum();
        while total > MOST_PILED_BYTES {
            let mut by_source = FxHashMap::<SourceIp, usize>::default();
            self.channels
                .values()
                .for_each(|it| *by_source.entry(it.source_ip).or_default() += it.piled_bytes());
            let ranked =
                self.channels.iter().map(|(&id, it)| (by_source[&it.source_ip], it.piled_bytes(), id));
            let (_, bytes, connection) = ranked.max().expect("some channel holds the bytes");
            total -= bytes;
            self.fail(connection, &io::Error::other("too much waits for it"));
        }
    }
}
