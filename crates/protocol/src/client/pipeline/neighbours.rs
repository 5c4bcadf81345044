//! Holders at the address of a peer that a pipeline must not use, such as one of a verified session's other chain.
//!
//! Keys are free and addresses are not, so two peers at one address are likely to have one owner. They are only avoided, since friends
//! behind one router may be a swarm's only holders.

use rustc_hash::FxHashSet;

use super::replicas::Hop;
use super::tries::own_address;
use crate::client::planner::Choice;
use crate::membership::Membership;
use crate::routing::holes;
use crate::{NodeId, Span};

/// Marks those `holders` of `blocks` that share an address with one of the `barred`, unless none of their blocks has a holder elsewhere.
pub(super) fn mark(
    holders: &mut [Choice<'_>],
    barred: &FxHashSet<NodeId>,
    membership: &Membership,
    blocks: Span,
) {
    if barred.is_empty() {
        return;
    }
    // An advert can name any address, but an answer comes from a true one.
    let source = |peer| own_address(membership.heard_at(peer));
    let sources = FxHashSet::from_iter(barred.iter().filter_map(|&peer| source(peer)));
    let adverts = barred.iter().filter_map(|&peer| membership.advert(peer));
    let machines = FxHashSet::from_iter(adverts.map(|it| it.contact.address.machine()));
    for holder in holders.iter_mut() {
        let contact = &holder.advert.contact;
        holder.is_neighbour = machines.contains(&contact.address.machine())
            || source(contact.id).is_some_and(|it| sources.contains(&it));
    }
    let only_here = holes(blocks, holders.iter().filter(|it| !it.is_neighbour).map(|it| it.span));
    for holder in holders {
        holder.is_neighbour &= !only_here.iter().any(|gap| gap.covers(holder.span));
    }
}

/// The same for the `holders` that could be witnesses, each within one of the `hops`, beside that hop's peer.
pub(super) fn mark_beside_hops(holders: &mut [Choice<'_>], hops: &[Hop], membership: &Membership) {
    holders.sort_by_key(|it| it.span.start);
    for hop in hops {
        let [first, end] =
            [hop.span.start, hop.span.end].map(|at| holders.partition_point(|it| it.span.start < at));
        mark(&mut holders[first..end], &FxHashSet::from_iter([hop.peer]), membership, hop.span);
    }
}
