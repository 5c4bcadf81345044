//! Whether the holders of a block could take over each other's sessions whole.
//!
//! The [reserve](super::reserve) counts positions as one pool, but a session's blocks must fit on one peer. So before a holder takes the last
//! session that its reserve allows, it counts *places*: how many more sessions each holder has room for.
//!
//! Adverts are seconds old, and all holders may be asked at once. Each therefore assumes that those with a lower id have taken their
//! last session, and that the others have taken all before theirs. False adverts can cost a holder two sessions at most.

use super::reserve::{ENOUGH_PROVEN, LEAST_RESERVE, MOST_ON_HEARSAY};
use super::second_chain;
use crate::{Advert, Span};

/// However long its other sessions are, a holder keeps no more than this part of its KV cache from a shorter one, beside its reserve.
const LARGEST_SCRAP: u64 = 6;

#[derive(Default)]
pub(super) struct Places {
    others: Vec<Holder>,
    /// What this peer had in use at the last two reviews.
    used: [u64; 2],
    /// Its shortest session and its longest.
    lengths: Option<(u64, u64)>,
}

struct Holder {
    span: Span,
    cache: u64,
    used: u64,
    goes_first: bool,
    is_proven: bool,
}

/// A peer's KV cache in one block, were it to admit a newcomer.
#[derive(Clone, Copy)]
pub(super) struct Prospect {
    pub block: u16,
    pub cache: u64,
    pub used: u64,
    /// The share that every holder keeps from newcomers.
    pub reserve_share: f32,
    /// The newcomer's.
    pub length: u64,
}

impl Places {
    /// Takes note of the `holders` of this peer's blocks, of those that are `proven`, and of the `lengths` of its own sessions.
    pub fn review(
        &mut self,
        own: &Advert,
        holders: &[&Advert],
        proven: &[&Advert],
        lengths: impl Iterator<Item = u64> + Clone,
    ) {
        let others = holders.iter().filter(|it| it.contact.id != own.contact.id).map(|it| Holder {
            span: it.span,
            cache: it.cache_positions.into(),
            used: it.used_positions().into(),
            goes_first: it.contact.id < own.contact.id,
            is_proven: proven.iter().any(|other| std::ptr::eq(*other, *it)),
        });
        self.others = others.collect();
        self.used = [self.used[1], own.used_positions().into()];
        self.lengths = lengths.clone().min().zip(lengths.max());
    }

    /// The most that this peer has lately had in use. A session that has left since may be on a holder whose advert does not show it yet.
    pub fn lately_used(&self) -> u64 {
        self.used[0].max(self.used[1])
    }

    /// Whether the other holders of a block could take any one's sessions, if this one had `used` so much of its `cache`. All may be asked
    /// at once, so each is taken to have filled as much since its advert as this one. A few can fill up unseen in any case, so the three
    /// that have most room do not count.
    pub fn are_ample(&self, block: u16, cache: u64, used: u64) -> bool {
        let others = self.others.iter().filter(|it| it.span.contains(block));
        let largest = others.clone().map(|it| it.cache).fold(cache, u64::max);
        let surge = used.saturating_sub(self.lately_used()).min(cache);
        let spare = |it: &Holder| (it.cache - it.used).saturating_sub(surge * it.cache / cache.max(1));
        let mut spare = Vec::from_iter(others.map(spare));
        spare.sort_unstable();
        spare.iter().rev().skip(3).sum::<u64>() > largest
    }

    /// Whether its scraps and this `reserve_share` may come to more than unproven holders can make it keep.
    pub fn wants_proofs(&self, cache: u32, reserve_share: f32) -> bool {
        let scrap = self.lengths.map_or(0.0, |(_, longest)| longest as f32 / cache as f32);
        reserve_share + scrap > MOST_ON_HEARSAY
            && self.others.len() > 1
            && self.others.iter().filter(|it| it.is_proven).count() < ENOUGH_PROVEN
    }

    /// How much of its `cache` verified sessions may fill with a newcomer of this `length`, if the reserve alone would let in too many.
    pub fn room_for_verified(&self, block: u16, cache: u64, length: u64) -> Option<u64> {
        let room = |needs_proof: bool| {
            let others =
                self.others.iter().filter(|it| it.span.contains(block) && (it.is_proven || !needs_proof));
            second_chain::room(cache, others.map(|it| it.cache), length.max(1))
        };
        Some(room(false)?.max(room(true)?))
    }

    pub fn is_one_of_two(&self, block: u16) -> bool {
        self.others.iter().filter(|it| it.span.contains(block)).count() == 1
    }

    /// The KV cache of a block's third largest holder, if this peer's is `own`.
    pub fn third_cache(&self, block: u16, own: u64) -> Option<u64> {
        let others = self.others.iter().filter(|it| it.span.contains(block));
        let mut caches = Vec::from_iter(others.map(|it| it.cache).chain([own]));
        caches.sort_unstable();
        caches.into_iter().nth_back(2)
    }

    /// Whether each session of any one holder would still find a place.
    pub fn suffice(&self, own: Prospect) -> bool {
        let others = || self.others.iter().filter(|it| it.span.contains(own.block));
        let limit = |cache: u64| ((1.0 - own.reserve_share) * cache as f32) as u64;
        let (shortest, longest) = self.lengths.unwrap_or((own.length, own.length));
        let (shortest, longest) = (shortest.min(own.length), longest.max(own.length));
        // Repairs may have filled another holder's reserve.
        let excess = others().map(|it| it.used.saturating_sub(limit(it.cache))).sum::<u64>().min(own.length);
        let next = longest.min(own.cache / LARGEST_SCRAP).max(own.length);
        // A session counts in full, though a forecast has less of one that is held up.
        let used = own.used.next_multiple_of(shortest.max(1));
        let (is_first, is_last) = (used < 2 * own.length, used + excess + next > limit(own.cache));
        let needs_proof = own.used as f32 <= (1.0 - MOST_ON_HEARSAY) * own.cache as f32;
        // The room of one other holder is in one piece.
        if is_first || !is_last || others().filter(|it| it.is_proven || !needs_proof).count() < 2 {
            return true;
        }
        let length = own.length.max(shortest.midpoint(longest)).max(1);
        // The longest session may come last. The more its own few differ, the longer the others' longest probably is.
        let unusable = (2 * longest - shortest).saturating_sub(length);
        let taken = |it: &Holder| {
            let allowed = (limit(it.cache) / length).saturating_sub(u64::from(!it.goes_first));
            it.used.div_ceil(length).max(allowed)
        };
        let taken = others().map(taken).sum::<u64>() + own.used.div_ceil(length);
        let caches = others().map(|it| it.cache).chain([own.cache]);
        let places = caches.map(|cache| cache.saturating_sub(unusable) / length);
        let (all, lost) = (places.clone().sum::<u64>(), places.max().unwrap_or(0));
        // Hedges pass no reserve, so now and then the count is wrong.
        taken + lost + (LEAST_RESERVE * all as f32) as u64 <= all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many holders of 16,384 positions would take a session of this `length` beside some `others`, if all are asked at once.
    fn takers(count: u8, others: &[u64], length: u64) -> usize {
        let holder = |name| {
            let mut advert = Advert::idle(name, Span::new(0, 2), 1.0);
            (advert.cache_positions, advert.load.spare_positions) = (16_384, 16_384);
            advert
        };
        let (holders, reserve_share) = (Vec::from_iter((0..count).map(holder)), 1.0 / f32::from(count));
        let used = others.iter().sum::<u64>() + length;
        let takes = |own: &&Advert| {
            let mut places = Places::default();
            let all = Vec::from_iter(&holders);
            places.review(own, &all, &all, others.iter().copied());
            places.suffice(Prospect { block: 0, cache: 16_384, used, reserve_share, length })
        };
        holders.iter().filter(takes).count()
    }

    #[test]
    fn holders_take_as_many_sessions_as_a_loss_leaves_places_but_for_one_in_twenty_five() {
        assert_eq!([takers(5, &[2500; 3], 2500), takers(5, &[2500; 4], 2500)], [5, 3]);
    }

    #[test]
    fn room_is_ample_only_among_many_holders_that_say_they_have_it() {
        let is_ample = |(count, used)| {
            let holder =
                |_| Holder { span: Span::new(0, 2), cache: 1000, used, goes_first: false, is_proven: true };
            Places { others: (0..count).map(holder).collect(), ..Places::default() }.are_ample(0, 1000, 0)
        };
        assert_eq!([(4, 0), (13, 500), (13, 920)].map(is_ample), [false, true, false]);
    }

    #[test]
    fn nobody_is_refused_where_the_room_that_is_kept_has_no_scraps() {
        assert_eq!([takers(4, &[4000; 2], 4000), takers(2, &[2500; 2], 2500)], [4, 2]);
    }

    #[test]
    fn a_short_session_leaves_the_room_that_a_long_one_would_need() {
        assert_eq!([takers(5, &[1000; 11], 1000), takers(5, &[3500, 3500, 4000], 1000)], [5, 0]);
    }

    #[test]
    fn a_long_session_is_taken_beside_a_few_short_ones_and_they_beside_it() {
        assert_eq!([takers(5, &[500; 3], 9000), takers(5, &[9000], 500)], [5, 5]);
    }
}
