//! The limit on what all of a node's connections buffer together. Without it, remote nodes could use up its memory by
//! not reading, or by never finishing a frame.

use std::io;

use libp2p::swarm::ConnectionId;
use relay_protocol::{NodeId, SourceIp};
use rustc_hash::FxHashMap;

use super::Wire;
use super::dial_limit::Cause;

/// Above this, the source address with the most buffered bytes loses its fullest connection, until the total fits.
const MOST_BUFFERED_BYTES: usize = 128 << 20;
/// The total is recounted at each sweep, and whenever this much more has been buffered since the last count.
const COUNT_EVERY_BYTES: usize = 8 << 20;

/// All dials count as one address. Among them, those of the cause that has the most wait go first, and the node's own last.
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
        if total <= MOST_BUFFERED_BYTES {
            return;
        }
        let mut causes: FxHashMap<_, _> =
            self.dialing.iter().map(|(&node, it)| (node, it.main_cause())).collect();
        while total > MOST_BUFFERED_BYTES {
            let (source, bytes, holder) = holders.swap_remove(first_to_go(&holders, &causes));
            total -= bytes;
            if let Some(left) = self.shed(&holder) {
                if let Holder::Dial(node) = holder {
                    causes.insert(node, self.dialing[&node].main_cause());
                }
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

/// Each holder comes with its address and its bytes. `causes` has each dial's main cause.
fn first_to_go(holders: &[(Option<SourceIp>, usize, Holder)], causes: &FxHashMap<NodeId, Cause>) -> usize {
    let cause_of = |holder: &Holder| match holder {
        Holder::Dial(node) => Some(causes[node]).filter(|&cause| cause != Cause::Own),
        Holder::Channel(_) => None,
    };
    let mut by_source = FxHashMap::<Option<SourceIp>, usize>::default();
    let mut by_cause = FxHashMap::<Cause, usize>::default();
    for (source, bytes, holder) in holders {
        *by_source.entry(*source).or_default() += bytes;
        if let Some(cause) = cause_of(holder) {
            *by_cause.entry(cause).or_default() += bytes;
        }
    }
    let rank = |&at: &usize| {
        let (source, bytes, holder) = &holders[at];
        (by_source[source], cause_of(holder).map(|cause| by_cause[&cause]), *bytes)
    };
    (0..holders.len()).max_by_key(rank).expect("some hold the bytes")
}
