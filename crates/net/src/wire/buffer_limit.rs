//! The limit on what all of a node's connections buffer together. Without it, remote nodes could use up its memory by
//! not reading, or by never finishing a frame.

use std::io;

use relay_protocol::{NodeId, SourceIp};
use rustc_hash::FxHashMap;

use super::Wire;

/// Above this, the source address with the most buffered bytes loses its fullest connection, until the total fits.
const MOST_BUFFERED_BYTES: usize = 128 << 20;
/// The total is recounted at each sweep, and whenever this much more has been buffered since the last count.
pub(super) const COUNT_EVERY_BYTES: usize = 8 << 20;

impl Wire {
    /// Where the connection to `node` comes from.
    pub fn source(&self, node: NodeId) -> SourceIp {
        let connection = self.open.get(&node).and_then(|open| open.first());
        connection.map_or(SourceIp::default(), |connection| self.channels[connection].source_ip)
    }

    pub(super) fn enforce_buffer_limit(&mut self) {
        self.buffered_since_count = 0;
        let mut total: usize = self.channels.values().map(|channel| channel.buffered_bytes()).sum();
        while total > MOST_BUFFERED_BYTES {
            let mut by_source = FxHashMap::<SourceIp, usize>::default();
            self.channels
                .values()
                .for_each(|it| *by_source.entry(it.source_ip).or_default() += it.buffered_bytes());
            let ranked =
                self.channels.iter().map(|(&id, it)| (by_source[&it.source_ip], it.buffered_bytes(), id));
            let (_, bytes, connection) = ranked.max().expect("some channel holds the bytes");
            total -= bytes;
            self.fail(connection, &io::Error::other("too much waits for it"));
        }
    }
}
