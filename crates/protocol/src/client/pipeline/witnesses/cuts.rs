//! How two chains through the same blocks lie to each other. These are pure functions.

use crate::Span;
use crate::client::pipeline::Hop;
use crate::client::sole_holders::SoleHolders;

/// The parts of both between each two boundaries at which both are cut. A way may change chains only there.
fn stretches<'a>(mut one: &'a [Hop], mut other: &'a [Hop]) -> impl Iterator<Item = [&'a [Hop]; 2]> {
    std::iter::from_fn(move || {
        let common = |(index, hop): (usize, &Hop)| {
            Some((index, other.iter().position(|it| it.span.end == hop.span.end)?))
        };
        let (last, other_last) = one.iter().enumerate().find_map(common)?;
        Some([one.split_off(..=last)?, other.split_off(..=other_last)?])
    })
}

/// A witness whose peer would lie on every way, since that is a hop in the same stretch. A `sole` holder may, in its own blocks.
pub(super) fn vouching_for_itself(hops: &[Hop], witnesses: &[Hop], sole: &SoleHolders) -> Option<Hop> {
    stretches(hops, witnesses).find_map(|[hops, witnesses]| {
        let mut checked = witnesses.iter().filter(|it| !sole.trusts(it.peer, it.span));
        checked.find(|it| hops.iter().any(|hop| hop.peer == it.peer)).copied()
    })
}

/// Whether a witness of `span` lies within one of the `hops`, so that a dispute with it is about that hop alone.
pub(super) fn is_within_a_hop(hops: &[Hop], span: Span) -> bool {
    hops.iter().any(|hop| hop.span.covers(span))
}

/// The `present` chain with each stretch of the `next` in which every one `is_ready`.
pub(super) fn spliced(present: &[Hop], next: &[Hop], is_ready: impl Fn(&Hop) -> bool) -> Vec<Hop> {
    let better = |[old, new]: [&[Hop]; 2]| {
        if new.iter().all(|it| old.contains(it) || is_ready(it)) { new.to_vec() } else { old.to_vec() }
    };
    stretches(present, next).flat_map(better).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::testing::id;

    /// From each hop's peer and the end of its blocks.
    fn chain(hops: &[(u8, u16)]) -> Vec<Hop> {
        let starts = [0].into_iter().chain(hops.iter().map(|it| it.1));
        let hop = |(&(name, end), start): (&(u8, u16), u16)| Hop {
            epoch: name.into(),
            peer: id(name),
            span: Span::new(start, end),
        };
        hops.iter().zip(starts).map(hop).collect()
    }

    #[test]
    fn a_peer_may_be_a_hop_and_a_witness_only_with_a_common_boundary_in_between() {
        let hops = chain(&[(1, 4), (2, 8)]);
        let peers = [&[(2, 4), (1, 8)][..], &[(3, 5), (1, 8)], &[(3, 2), (1, 4), (4, 8)]].map(|witnesses| {
            vouching_for_itself(&hops, &chain(witnesses), &SoleHolders::default()).map(|it| it.peer)
        });
        assert_eq!(peers, [None, Some(id(1)), Some(id(1))]);
    }

    #[test]
    fn each_stretch_is_replaced_as_soon_as_all_its_new_witnesses_are_ready() {
        let (present, next) = (chain(&[(1, 4), (2, 8)]), chain(&[(3, 2), (4, 4), (5, 6), (6, 8)]));
        let chain_now = spliced(&present, &next, |it| it.peer != id(6));
        assert_eq!(chain_now, chain(&[(3, 2), (4, 4), (2, 8)]));
    }
}
