//! A verified hop's second spares, which leave it two replicas after the loss of any two peers.
//!
//! A hop gets them if such a loss would otherwise mean a long pause: it has a long context, or two of its replicas are on a
//! [pair](crate::client::pipeline::pairs) that shares many sessions. They take only room that is plentiful, and give it back at the
//! next review once it is not, so that first spares and newcomers come before them. `journal/two-of-three.md` has the figures.

use super::Cover;
use crate::client::pipeline::pairs::Pairs;
use crate::client::pipeline::replicas::Chosen;
use crate::client::replica::Replica;

/// What second spares take for granted.
struct Limits {
    /// No session has them for a pair whose pause is predicted to be shorter, and all do if it is twice as long.
    pause_ms: f32,
    /// The share of their source's uplink that steady streams claim, and the time that it owes other copies.
    steady_share: f32,
    owed_ms: f32,
    /// The share of their peer's memory for rows that is claimed, and of its KV cache if they must be warm.
    rows_share: f32,
    cache_share: f32,
}

/// Each share is well below that at which a peer refuses newcomers or first spares.
const TO_BEGIN: Limits =
    Limits { pause_ms: 1500.0, steady_share: 0.25, owed_ms: 4000.0, rows_share: 0.7, cache_share: 0.5 };
/// Filling one costs a history, so they are not given up as readily.
const TO_KEEP: Limits = Limits {
    pause_ms: 750.0,
    steady_share: 0.35,
    owed_ms: f32::INFINITY,
    rows_share: 0.85,
    cache_share: 0.7,
};

impl Cover<'_> {
    /// Further spares on other peers than the `first`, if the hop should have any.
    pub(super) fn second(&self, first: &[Chosen]) -> Option<Vec<Chosen>> {
        let (replicas, span, length) = (self.context.replicas, self.hop.span, self.progress.length());
        if !replicas.is_witnessed || self.shared.lag.is_busy() {
            return None;
        }
        let first = Vec::from_iter(first.iter().filter(|it| it.span.overlaps(span)));
        let taken = Vec::from_iter(first.iter().map(|it| it.advert.contact.id));
        let cover = Cover { taken: &taken, ..*self };
        let kept = cover.kept();
        let limits = if kept.is_some() { &TO_KEEP } else { &TO_BEGIN };
        let can_feed = |source: &Replica| {
            let load = self.shared.cost_model.load(&source.advert);
            load.uplink_steady_share < limits.steady_share && load.uplink_owed_ms < limits.owed_ms
        };
        let mut sources =
            replicas.hop_with_rows_at(span.start).into_iter().chain(replicas.witness_before(self.hop));
        let is_filled = |it: &&Chosen| self.replica(it).is_some_and(|it| 2 * it.progress(length).0 > length);
        if span.start > 0 && !sources.any(can_feed) || kept.is_none() && !first.iter().all(is_filled) {
            return None;
        }
        let draw = (self.context.salt >> 40) as f32 / (1 << 24) as f32;
        if !self.must_be_ready && self.worst_pause_ms(&first) < (1.0 + draw) * limits.pause_ms {
            return None;
        }
        let second = kept.or_else(|| cover.search().0)?;
        let parts = || second.iter().filter(|it| it.span.overlaps(span));
        let is_fed = parts().count() == 1 || can_feed(self.hop);
        (is_fed && parts().all(|it| self.has_plenty(it, limits))).then_some(second)
    }

    /// The longest pause after the loss of two peers among those of the hop, its witnesses and its `spares`.
    fn worst_pause_ms(&self, spares: &[&Chosen]) -> f32 {
        let (span, length) = (self.hop.span, self.progress.length());
        let witnesses = self.context.replicas.witnessing().flatten().filter(|it| it.span.overlaps(span));
        let mut peers =
            Vec::from_iter([self.hop].into_iter().chain(witnesses).map(|it| (&it.advert, it.span)));
        let active = peers.len();
        peers.extend(spares.iter().map(|it| (&it.advert, it.span)));
        let with_later = |nth: usize| {
            let (peer, part) = peers[nth];
            let pairs = Pairs::of(self.shared, peer, part.intersect(span), length);
            peers[nth + 1..].iter().map(|&(partner, part)| pairs.pause_ms(partner, part)).fold(0.0, f32::max)
        };
        (0..active).map(with_later).fold(0.0, f32::max)
    }

    /// Whether a `spare` leaves its peer plenty of memory.
    fn has_plenty(&self, spare: &Chosen, limits: &Limits) -> bool {
        let load = self.shared.cost_model.load(&spare.advert);
        let more = if spare.epoch.is_some() { 0 } else { self.progress.length() };
        let cache_share = load.cache_share + more as f32 / spare.advert.cache_positions.max(1) as f32;
        load.rows_share < limits.rows_share && (!self.must_be_ready || cache_share < limits.cache_share)
    }
}

#[cfg(test)]
mod tests {
    use super::super::wanted;
    use crate::client::pipeline::testing::*;
    use crate::{Advert, Time};

    /// How many sets of spares a long hop wants beside three other holders, whose first spare has so many `rows`.
    fn sets(is_witnessed: bool, rows: u32, change: impl Fn(&mut Advert)) -> usize {
        let slow = |name| {
            let mut advert = holder(name, ALL);
            advert.load.cost.position_ms = 0.5;
            if name > 2 {
                change(&mut advert);
            }
            advert
        };
        let mut rig = Rig::new((1..=4).map(slow), &[1]);
        rig.cover(&[2]);
        rig.send_specs();
        rig.answer(2, 1, rows, 0);
        rig.pipeline.replicas.is_witnessed = is_witnessed;
        wanted(Time::ZERO, &mut rig.shared, &progress(), rig.pipeline.context()).0.len()
    }

    #[test]
    fn only_a_verified_hop_whose_first_spare_has_filled_gets_a_second() {
        let cases = [(true, LENGTH - 1), (false, LENGTH - 1), (true, 10)];
        assert_eq!(cases.map(|(is_witnessed, rows)| sets(is_witnessed, rows, |_| ())), [2, 1, 1]);
    }

    #[test]
    fn a_second_spare_leaves_the_last_of_a_peer_s_memory_to_first_ones() {
        assert_eq!(sets(true, LENGTH - 1, |it| it.load.cache_share = 0.6), 1);
        assert_eq!(sets(true, LENGTH - 1, |it| it.load.rows_share = 0.75), 1);
    }
}
