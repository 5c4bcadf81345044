//! How long the swarm would take to repair the loss of two peers at once. It is a pure function of the holders' loads.
//!
//! A verified session needs two replicas of each block for a token. If it had two of its three on the lost pair, it waits until
//! another holder has been sent its history and has computed it, and so do all the other sessions that the pair shared. No choice
//! after the loss shortens that much, so sessions act before it: see `journal/two-of-three.md`.

use crate::client::shared::Shared;
use crate::{Advert, Coordinates, Span};

/// In a thinly spread swarm, holders count as near if they are no more than this many times as far away as the nearest.
const AS_NEAR: f32 = 2.0;

/// The pairs that one peer forms with the other holders of some of its blocks.
pub(super) struct Pairs<'a> {
    shared: &'a Shared,
    peer: &'a Advert,
    span: Span,
    length: u32,
    near_ms: f32,
    /// For each block, the sum over the other holders that are near. Sessions and their repairs keep to those.
    others: Vec<Share>,
}

/// The positions that holders carry, and how fast they could compute a replay and pass it on.
#[derive(Clone, Copy, Default)]
struct Share {
    positions: f32,
    rows_per_ms: f32,
}

impl<'a> Pairs<'a> {
    /// For a replica of `span` on `peer`, in a session of this `length`.
    pub fn of(shared: &'a Shared, peer: &'a Advert, span: Span, length: u32) -> Pairs<'a> {
        let holders = shared.discovery.membership().holders(span);
        let holders = Vec::from_iter(holders.filter(|it| it.contact.id != peer.contact.id));
        let distances = holders.iter().map(|it| Coordinates::round_trip_ms(peer.coordinates, it.coordinates));
        let near_ms = AS_NEAR * distances.fold(f32::INFINITY, f32::min);
        let mut pairs = Pairs { shared, peer, span, length, near_ms, others: Vec::new() };
        let mut others = vec![Share::default(); span.len().into()];
        for holder in holders.into_iter().filter(|it| pairs.is_near(it)) {
            let share = pairs.share_of(holder);
            for block in holder.span.intersect(span).blocks() {
                let sum = &mut others[usize::from(block - span.start)];
                sum.positions += share.positions;
                sum.rows_per_ms += share.rows_per_ms;
            }
        }
        pairs.others = others;
        pairs
    }

    /// The pause if the peer were lost together with a `partner`, in a `part` of its blocks. Sessions are taken to choose their peers
    /// independently, and their replays to spread evenly. Neither is so, and real pauses are several times as long.
    pub fn pause_ms(&self, partner: &Advert, part: Span) -> f32 {
        if !self.is_near(partner) {
            return 0.0;
        }
        let (own, lost) = (self.share_of(self.peer), self.share_of(partner));
        let in_block = |block: u16| {
            let others = self.others[usize::from(block - self.span.start)];
            let common = own.positions * lost.positions / others.positions.max(lost.positions).max(1.0);
            common / (others.rows_per_ms - lost.rows_per_ms).max(f32::EPSILON)
        };
        part.intersect(self.span).blocks().map(in_block).fold(0.0, f32::max)
    }

    fn is_near(&self, holder: &Advert) -> bool {
        let (here, there) = (self.peer.coordinates, holder.coordinates);
        Coordinates::far_ms(here, there) <= self.near_ms
    }

    fn share_of(&self, holder: &Advert) -> Share {
        let model = &self.shared.cost_model;
        let prediction = model.predict(holder, self.length, 0.0);
        let compute_ms = prediction.row_per_block * f32::from(holder.span.intersect(self.span).len());
        Share {
            positions: holder.cache_positions.saturating_sub(model.load(holder).spare_positions) as f32,
            rows_per_ms: 1.0 / prediction.row_send.max(compute_ms).max(f32::EPSILON),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::pipeline::testing::*;

    fn carrying(name: u8, positions: u32) -> Advert {
        let mut advert = holder(name, ALL);
        (advert.cache_positions, advert.load.spare_positions) = (100_000, 100_000 - positions);
        advert
    }

    /// The pause after the loss of the first two of some holders.
    fn pause_ms(holders: &[Advert]) -> f32 {
        let shared = Shared::knowing(holders.iter().cloned());
        Pairs::of(&shared, &holders[0], ALL, LENGTH).pause_ms(&holders[1], ALL)
    }

    #[test]
    fn the_pause_grows_with_what_two_peers_share_and_falls_with_the_holders_that_are_left() {
        let pause = |positions: &[u32]| {
            pause_ms(&Vec::from_iter((1..).zip(positions).map(|(n, &it)| carrying(n, it))))
        };
        let usual = pause(&[40_000, 20_000, 20_000]);
        let others = [&[80_000, 20_000, 20_000][..], &[40_000, 10_000, 30_000], &[40_000, 20_000, 20_000, 0]];
        assert_eq!(others.map(|it| (10.0 * pause(it) / usual).round()), [20.0, 5.0, 5.0]);
    }

    #[test]
    fn holders_abroad_count_only_if_none_is_nearer() {
        let at = |name: u8, x: f32| Advert {
            coordinates: Some(Coordinates { point: [x, 0.0, 0.0], height: 5.0 }),
            ..carrying(name, 20_000)
        };
        let [home, with_abroad, scattered] =
            [&[0.0, 1.0, 2.0][..], &[0.0, 1.0, 2.0, 200.0], &[0.0, 200.0, -200.0]]
                .map(|places| pause_ms(&Vec::from_iter((1..).zip(places).map(|(name, &x)| at(name, x)))));
        assert!(home > 0.0 && home == with_abroad && home == scattered, "{home}, {with_abroad}, {scattered}");
    }
}
