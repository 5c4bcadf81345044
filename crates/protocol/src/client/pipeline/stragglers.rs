//! Tells which peers have slowed down too much to be a session's witness or standby.
//!
//! Hops leave such a peer for the sake of their pace. Other replicas would stay, since it may just keep up with them. It would then
//! look idle and have no time left, and take seconds over the first steps of a herd that turns to it.

use super::copies::SPEEDS_DIFFER;
use crate::client::shared::Shared;
use crate::{Advert, Span};

/// Whether a `peer` is far slower than that of the `hop` beside it, and than most holders of `span`, in a session of this `length`.
pub(super) fn is_slowed(shared: &Shared, peer: &Advert, hop: &Advert, span: Span, length: u32) -> bool {
    let block_ms = |advert: &Advert, rows| shared.cost_model.load(advert).cost.block_ms(rows);
    // One that has had only bulk since it slowed down knows little of its steps, and the other way round.
    let is_far_faster = |other: &Advert| {
        let mut batches = [1.0, length as f32].into_iter();
        batches.any(|rows| SPEEDS_DIFFER * block_ms(other, rows) < block_ms(peer, rows))
    };
    let holders = || shared.discovery.membership().holders(span);
    is_far_faster(hop) && 2 * holders().filter(|it| is_far_faster(it)).count() > holders().count()
}
