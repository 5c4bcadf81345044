//! Sharing out few holders, so that each side of a verified session has a whole chain of its own.

use rustc_hash::FxHashMap;

use crate::{NodeId, Span};

/// `count` sets of peers that each hold all blocks, and share no peer.
///
/// Always extending the set that has come least far, by the holder that goes furthest, finds them whenever every block has so
/// many holders and none has a side yet. A peer in `sides` joins only its own set, and before any other peer, since it is of
/// no use to the rest. No set needs a holder of its own for `shared_blocks`.
pub(super) fn partition(
    mut holders: Vec<(NodeId, Span)>,
    sides: &FxHashMap<NodeId, usize>,
    blocks: u16,
    shared_blocks: &[Span],
    count: usize,
) -> Option<Vec<Vec<NodeId>>> {
    let skip_shared =
        |from| shared_blocks.iter().fold(from, |at, span| if span.contains(at) { span.end } else { at });
    let mut sets = vec![(skip_shared(0), Vec::new()); count];
    while let Some((side, (reach, set))) =
        sets.iter_mut().enumerate().filter(|(_, set)| set.0 < blocks).min_by_key(|(_, set)| set.0)
    {
        let fits = |(peer, span): &(NodeId, Span)| {
            span.contains(*reach) && sides.get(peer).is_none_or(|&its| its == side)
        };
        let fitting = holders.iter().enumerate().filter(|(_, holder)| fits(holder));
        let (best, _) = fitting.max_by_key(|(_, (peer, span))| (sides.contains_key(peer), span.end))?;
        let (peer, span) = holders.swap_remove(best);
        *reach = skip_shared(span.end);
        set.push(peer);
    }
    Some(sets.into_iter().map(|(_, set)| set).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_joins_only_its_own_side() {
        let [old, older, new] = [1, 2, 3].map(|byte| NodeId([byte; 32]));
        let sides = FxHashMap::from_iter([(old, 1), (older, 1)]);
        let holders = vec![(old, Span::new(0, 8)), (older, Span::new(0, 4)), (new, Span::new(0, 8))];
        assert_eq!(partition(holders.clone(), &sides, 8, &[], 2), Some(vec![vec![new], vec![old]]));
        assert_eq!(partition(holders[..2].to_vec(), &sides, 4, &[], 2), None);
    }
}
