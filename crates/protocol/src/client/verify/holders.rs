//! The holders that a dispute could turn to, and how long it waits for them.

use std::sync::Arc;
use std::time::Duration;

use crate::client::pipeline::Pipeline;
use crate::client::shared::Shared;
use crate::{Advert, NodeId, Span, Time};

/// When more peers than this say that they are full, so is the swarm.
const MOST_DOUBTED_REFUSERS: usize = 2;
/// Time for a known-answer test across the world, and a second opinion. Nothing is repaired meanwhile.
const LONGEST_TEST: Duration = Duration::from_millis(1500);
/// One to test the session's peers, and the rest to dial a stranger for a second opinion.
const TEST_ROUND_TRIPS: u32 = 5;
/// Time to hear of the holders that there are. With the repair before it, the user has waited less than 10 s.
pub(super) const SEARCH_FOR_A_JUDGE: Duration = Duration::from_secs(5);

/// The peers that are believed to serve, and whose KV cache could hold `positions`.
pub(super) fn holders(shared: &Shared, positions: u32) -> impl Iterator<Item = (NodeId, Span)> {
    let usable = move |advert: &&Arc<Advert>| {
        advert.cache_positions >= positions && !shared.detector.is_suspect(advert.contact.id)
    };
    shared.discovery.membership().serving().filter(usable).map(|advert| (advert.contact.id, advert.span))
}

/// The same for `blocks`, with those that are silent, loading or leaving.
pub(super) fn known_holders(
    shared: &Shared,
    blocks: Span,
    positions: u32,
) -> impl Iterator<Item = (NodeId, Span)> {
    let known = shared.discovery.membership().possible_holders(blocks);
    known
        .filter(move |advert| advert.cache_positions >= positions)
        .map(|advert| (advert.contact.id, advert.span))
}

/// The known holders that have not told a `pipeline` that they are full. None if more than a few have.
pub(super) fn untried_holders(
    now: Time,
    shared: &Shared,
    pipeline: &Pipeline,
    positions: u32,
) -> Option<impl Iterator<Item = (NodeId, Span)>> {
    let mut refusers = Vec::from_iter(pipeline.full_peers(now));
    refusers.sort_unstable();
    refusers.dedup();
    let blocks = pipeline.blocks();
    (refusers.len() <= MOST_DOUBTED_REFUSERS)
        .then(|| known_holders(shared, blocks, positions).filter(move |it| !refusers.contains(&it.0)))
}

/// How long a dispute waits for the known-answer test.
pub(super) fn test_patience(shared: &Shared, pipeline: &Pipeline) -> Duration {
    let round_trip = pipeline.replicas().map(|it| shared.round_trip(&it.advert)).max();
    LONGEST_TEST.max(TEST_ROUND_TRIPS * round_trip.unwrap_or_default())
}
