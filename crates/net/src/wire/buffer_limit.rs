//! The limit on what all of a node's connections buffer together. Without it, remote nodes could use up its memory by
//! not reading, or by never finishing a frame.

use std::io;

use libp2p::swarm::ConnectionId;
use relay_protocol::{NodeId, SourceIp};
use rustc_hash::FxHashMap;

use super::Wire;

/// Above this, the source address with the most buffered bytes loses its fullest connection, until the total fits.
const MOST_BUFFERED_BYTES: usize = 128 << 20;
/// The total is recounted at each sweep, and whenever this much more has been buffered since the last count.
const COUNT_EVERY_BYTES: usize = 8 << 20;

/// All dials count as one address.
enum Holder {
    Channel(ConnectionId),
    Dial(NodeId),
}

impl Wire {
    pub(super) fn on_buffered(&mut self, bytes: usize) {
        self.buffered_since_count += bytes;
        if self.buffered_since_count > COUNT_EVERY_BYTES {
            self.enforce_buffer_limit();
        }
    }

    /// Drops what others have caused to wait for it, if that is much. Says how much it still holds.
    fn shed(&mut self, holder: &Holder) -> Option<usize> {
        match holder {
            Holder::Channel(id) => {
                self.channels.get_mut(id).and_then(|it| it.shed().then(|| it.buffered_bytes()))
            }
            Holder::Dial(node) => {
                self.dialing.get_mut(node).and_then(|it| it.shed().then(|| it.buffered_bytes()))
            }
        }
    }

    pub(super) fn enforce_buffer_limit(&mut self) {
        self.buffered_since_count = 0;
        let channels = self
            .channels
            .iter()
            .map(|(&id, it)| (Some(it.source_ip), it.buffered_bytes(), Holder::Channel(id)));
        let dials =
            self.dialing.iter().map(|(&node, dial)| (None, dial.buffered_bytes(), Holder::Dial(node)));
        let mut holders: Vec<_> = channels.chain(dials).filter(|&(_, bytes, _)| bytes > 0).collect();
        let mut total: usize = holders.iter().map(|(_, bytes, _)| bytes).sum();
        while total > MOST_BUFFERED_BYTES {
            let mut by_source = FxHashMap::<Option<SourceIp>, usize>::default();
            holders.iter().for_each(|&(source, bytes, _)| *by_source.entry(source).or_default() += bytes);
            let largest = (0..holders.len()).max_by_key(|&at| (by_source[&holders[at].0], holders[at].1));
            let (source, bytes, holder) = holders.swap_remove(largest.expect("some hold the bytes"));
            total -= bytes;
            if let Some(left) = self.shed(&holder) {
                total += left;
                holders.push((source, left, holder));
                continue;
            }
            match holder {
                Holder::Channel(id) => self.fail(id, &io::Error::other("too much waits for it")),
                Holder::Dial(node) => self.drop_dial(node),
            }
        }
    }
}
