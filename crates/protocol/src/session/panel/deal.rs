//! Sharing out few holders, so that each strand has a whole chain of its own.
//!
//! Strands take what peers they like, and a peer stays with the strand that first used it. Where holders are few,
//! one strand may so come to have all those of some block. Then all start again, each with a chain set aside for it.
//!
//! A peer that has been in a chain is dealt only to the same side. It changes sides as a last resort, when that has
//! for a while been the only way to go on. No token rests on that rule, as nothing that was computed outlasts a deal.

use std::time::Duration;

use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use super::Panel;
use super::strand::Record;
use crate::client::Shared;
use crate::route::holes;
use crate::*;

const DEAL_EVERY: Duration = Duration::from_millis(250);
/// How long an ordinary session waits for somebody to settle a contradiction. The view may lack a holder.
const LOOK_FOR_A_THIRD: Duration = Duration::from_secs(8);
/// A verified session that cannot go on without a liar lets it sit the exam again after this long.
const DISGRACE: Duration = Duration::from_secs(5);
/// Time for holders that come back together to be heard of, which leaves most of the 10 s for the replay.
const LOYALTY: Duration = Duration::from_secs(4);

impl Panel {
    pub(super) fn deal_if_starved(&mut self, now: Time, shared: &mut Shared) {
        if self.exam.is_none() || now < self.next_deal {
            return;
        }
        self.next_deal = now + DEAL_EVERY;
        let cornered = self.cornered.take().unwrap_or(now);
        let Some(starved) = (0..self.strands.len()).find_map(|index| self.starved(shared, index)) else {
            return;
        };
        if self.is_undecided() {
            if now - self.lead().delivery.waiting_since >= LOOK_FOR_A_THIRD {
                self.fail(now, shared, GenerateError::Contradiction { boundary: starved.end });
            }
            return;
        }
        if !self.suspects.is_empty() {
            return self.suspects.clear();
        }
        let mut holders: Vec<_> =
            self.holders(shared).filter(|(peer, _)| !self.liars.contains_key(peer)).collect();
        holders.shuffle(&mut shared.rng);
        let deal = |count, sides: &_| deal(holders.clone(), sides, self.lead().blocks, count);
        let deal = |count| deal(count, &self.sides).or_else(|| deal(count, &FxHashMap::default()));
        // With too few for a third strand, two new ones may still do without the liar, or find it reformed.
        let Some(hands) = deal(self.strands.len()).or_else(|| deal(self.quorum)) else {
            return self.pardon(now);
        };
        let changes_side = |side, peer| self.sides.get(peer).is_some_and(|&old| old != side);
        if hands.iter().enumerate().any(|(side, hand)| hand.iter().any(|peer| changes_side(side, peer))) {
            if now - cornered < LOYALTY {
                self.cornered = Some(cornered);
                return;
            }
            self.sides.clear();
        }
        self.strands.drain(hands.len()..).for_each(|mut strand| strand.session.close(now, shared));
        for (index, hand) in hands.into_iter().enumerate() {
            self.replace(now, shared, index);
            self.strands[index].own.extend(hand);
        }
    }

    /// Whether this is an ordinary session whose delivered tokens are in question.
    pub(super) fn is_undecided(&self) -> bool {
        self.quorum == 1 && self.strands[0].record != Record::Reproduced
    }

    /// That is safe, as the other strand still has to agree with all that a liar does.
    fn pardon(&mut self, now: Time) {
        if let Some(exam) = self.exam.as_mut().filter(|_| self.quorum > 1)
            && self.liars.extract_if(|_, &mut at| now - at >= DISGRACE).count() > 0
        {
            exam.repeat(now);
        }
    }

    /// A strand takes holders that it may not use for full ones. Its user should know better.
    pub(super) fn explain(&self, shared: &Shared, index: usize, error: GenerateError) -> GenerateError {
        match (error, self.starved(shared, index)) {
            (GenerateError::Busy { .. }, Some(blocks)) => GenerateError::NoWitness { blocks },
            (error, _) => error,
        }
    }

    /// Blocks that a strand lacks and that have holders, but none that it may use.
    fn starved(&self, shared: &Shared, index: usize) -> Option<Span> {
        let gaps = self.strands[index].session.gaps();
        if gaps.is_empty() {
            return None;
        }
        let shunned = self.shunned_by(index);
        let (barred, usable): (Vec<_>, Vec<_>) =
            self.holders(shared).partition(|(peer, _)| shunned.contains(peer));
        let mut lacking = gaps.into_iter().flat_map(|gap| holes(gap, usable.iter().map(|&(_, span)| span)));
        lacking.find(|&hole| barred.iter().any(|(_, span)| span.overlaps(hole)))
    }

    fn holders(&self, shared: &Shared) -> impl Iterator<Item = (NodeId, Span)> {
        let adverts =
            shared.membership.entries().filter(|entry| entry.is_serving()).map(|entry| &entry.advert);
        let large_enough = adverts.filter(|advert| advert.cache_positions >= self.lead().request.positions());
        large_enough.map(|advert| (advert.contact.id, advert.span))
    }
}

/// `count` sets of peers that each hold all blocks, and share no peer. Always extending the set that has come least
/// far, by the holder that goes furthest, finds them whenever every block has so many holders and none has a side.
/// A peer that has one joins only that set, and before any other, since it is of no use to the rest.
fn deal(
    mut holders: Vec<(NodeId, Span)>,
    sides: &FxHashMap<NodeId, usize>,
    blocks: u16,
    count: usize,
) -> Option<Vec<Vec<NodeId>>> {
    let mut hands = vec![(0, Vec::new()); count];
    while let Some((side, (reach, hand))) =
        hands.iter_mut().enumerate().filter(|(_, hand)| hand.0 < blocks).min_by_key(|(_, hand)| hand.0)
    {
        let fits = |(peer, span): &(NodeId, Span)| {
            span.contains(*reach) && sides.get(peer).is_none_or(|&its| its == side)
        };
        let fitting = holders.iter().enumerate().filter(|(_, holder)| fits(holder));
        let (best, _) = fitting.max_by_key(|(_, (peer, span))| (sides.contains_key(peer), span.end))?;
        let (peer, span) = holders.swap_remove(best);
        *reach = span.end;
        hand.push(peer);
    }
    Some(hands.into_iter().map(|(_, hand)| hand).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_dealt_only_to_its_own_side() {
        let [old, older, new] = [1, 2, 3].map(|byte| NodeId([byte; 32]));
        let sides = FxHashMap::from_iter([(old, 1), (older, 1)]);
        let holders = vec![(old, Span::new(0, 8)), (older, Span::new(0, 4)), (new, Span::new(0, 8))];
        assert_eq!(deal(holders.clone(), &sides, 8, 2), Some(vec![vec![new], vec![old]]));
        assert_eq!(deal(holders[..2].to_vec(), &sides, 4, 2), None);
    }
}
