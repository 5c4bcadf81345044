//! Rows that contradict each other, and what a witnessed pipeline does with its receipts.

use smallvec::SmallVec;

use super::{Pipeline, Point};
use crate::client::progress::Progress;
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::{NodeId, RunningHash, Span, Time};

/// The verifier decides what becomes of a pipeline that has one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) enum Dispute {
    /// The rows at this boundary differ from those that came before.
    Mismatch(u16),
    /// The outputs at this boundary, the last, came again as NaN, which disproves nothing.
    ReplayedNan(u16),
}

impl Dispute {
    pub fn boundary(self) -> u16 {
        let (Dispute::Mismatch(boundary) | Dispute::ReplayedNan(boundary)) = self;
        boundary
    }
}

impl Pipeline {
    /// Enters what a replica says of its work, from the position `start` on. The hashes of its `recorded` boundaries are the last position's.
    pub(super) fn on_receipts(
        &mut self,
        progress: &Progress<'_>,
        epoch: u32,
        start: u32,
        hashes: &[[RunningHash; 2]],
        recorded: &[RunningHash],
    ) {
        let replica = self.replicas.get_mut(epoch).expect("the message is a replica's");
        let (peer, span) = (replica.peer(), replica.span);
        if recorded.len() != progress.request.recorded(span).count() {
            return;
        }
        let end = start.saturating_add(hashes.len() as u32).min(self.ledger.end());
        let inner =
            progress.request.recorded(span).zip(recorded.iter().copied()).filter(|it| it.0 < span.end);
        let inner = Vec::from_iter(inner);
        for (position, &[input, output]) in (start..end).zip(hashes) {
            let points =
                [(span.start, input)].into_iter().chain(inner.iter().copied()).chain([(span.end, output)]);
            self.ledger.add(position, peer, epoch, &SmallVec::<[_; 2]>::from_iter(points));
        }
        if start <= replica.receipted.max(progress.released.position) && end > replica.receipted {
            replica.receipted = end;
        }
    }

    /// The client's own hashes of the rows that it has for a `position`: those that the route has recorded, and the last block's.
    pub fn points(&self, position: u32) -> SmallVec<[Point; 1]> {
        let recorded = self.replicas.hops().flatten().flat_map(Replica::recorded_points);
        recorded.chain([(self.blocks.end, self.outputs().hash_at(position))]).collect()
    }

    /// Closes the replicas that `are_spoilt`, and strikes out their receipts. Unless the ledger vouches for one, all that it has ever sent
    /// is in doubt, and so its readers go too, but for those whose inputs are known from elsewhere.
    pub fn close_spoilt(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        are_spoilt: impl Fn(NodeId, Span) -> bool,
    ) {
        self.ledger.strike(&are_spoilt);
        let tokens = progress.tokens.hash_at(self.ledger.first());
        let mut in_order = Vec::from_iter(self.replicas.iter().map(|it| (it.span, it.id.epoch)));
        in_order.sort_unstable();
        let mut doubted = Vec::new();
        for (span, epoch) in in_order {
            let replica = self.replicas.get(epoch).expect("just seen");
            let peer = replica.peer();
            let has_read_one =
                span.start > 0 && replica.last_source().is_some_and(|it| doubted.contains(&it));
            if are_spoilt(peer, span) || has_read_one && !self.ledger.links(peer, span, tokens) {
                doubted.extend((!self.ledger.vouches_for(peer, span)).then_some(epoch));
                self.ledger.strike(|other, blocks| other == peer && span.covers(blocks));
                self.replicas.remove(epoch).close(now, shared, false);
            }
        }
        self.reconsider_by(now);
        self.reconsider_witnesses(now);
        self.reconsider_standbys(now);
    }

    /// Opens the ring for good, since it may have picked a wrong token. False if it was open.
    pub fn forbid_ring(&mut self) -> bool {
        self.flow.ring().is_closed() && self.flow.forbid_ring()
    }
}
