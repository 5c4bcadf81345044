//! Rows that contradict each other, and what a witnessed pipeline does with its receipts.

use smallvec::SmallVec;

use super::{Hop, Pipeline, Point};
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
    /// is in doubt, and so its readers go too, but for those whose inputs are known from elsewhere. Other readers go back to the last
    /// confirmed position. True if the route may have had false rows, and so the whole pipeline must be cut back.
    pub fn close_spoilt(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        are_spoilt: impl Fn(NodeId, Span) -> bool,
    ) -> bool {
        let unproven = self.replicas.iter().filter(|it| !self.ledger.vouches_for(it.peer(), it.span));
        let unproven = Vec::from_iter(unproven.map(|it| it.id.epoch));
        self.ledger.strike(&are_spoilt);
        let [first, next] =
            [self.ledger.first(), progress.released.position].map(|it| progress.tokens.hash_at(it));
        let mut in_order = Vec::from_iter(self.replicas.iter().map(|it| (it.span, it.id.epoch)));
        in_order.sort_unstable();
        let (mut closed, mut misled) = (Vec::new(), Vec::new());
        for (span, epoch) in in_order {
            let replica = self.replicas.get(epoch).expect("just seen");
            let (peer, source) = (replica.peer(), replica.last_source().filter(|_| span.start > 0));
            let is_in_doubt = source.is_some_and(|it| closed.contains(&it) && unproven.contains(&it));
            if are_spoilt(peer, span) || is_in_doubt && !self.ledger.links(peer, span, first) {
                self.ledger.strike(|other, blocks| other == peer && span.covers(blocks));
                self.replicas.remove(epoch).close(now, shared, false);
                closed.push(epoch);
            } else if source.is_some_and(|it| closed.contains(&it) || misled.contains(&it))
                && replica.has_rows()
            {
                misled.push(epoch);
            }
        }
        self.reconsider_by(now);
        self.reconsider_witnesses(now);
        self.reconsider_standbys(now);
        let loose = self.ledger.loose_ends(next);
        let is_spoilt = |it: &Hop| {
            closed.contains(&it.epoch) || misled.contains(&it.epoch) || loose.contains(&(it.peer, it.span))
        };
        if self.route().iter().any(is_spoilt) {
            return true;
        }
        for epoch in misled {
            let (peer, span) =
                self.replicas.get(epoch).map(|it| (it.peer(), it.span)).expect("it is not closed");
            self.ledger.strike(|other, blocks| other == peer && span.covers(blocks));
            self.replicas.reopen_one(now, shared, epoch, progress.released.position);
        }
        false
    }

    /// Opens the ring for good, since it may have picked a wrong token. False if it was open.
    pub fn forbid_ring(&mut self) -> bool {
        self.flow.ring().is_closed() && self.flow.forbid_ring()
    }
}
