//! *Seams*: the block boundaries at which the spans of a peer's neighbours begin and end.
//!
//! A chain uses its hops' whole spans only if as much capacity begins at each boundary as ends there. So a peer prefers
//! to begin where more ends than begins, and to end where more begins. It also prefers boundaries that many use, since
//! a lost hop then has holders that replace it one for one. Any other hop needs a tap and two copies, and so twice the memory
//! for rows. A copy may be on a peer of any speed or region, so the whole swarm should come to use the same boundaries.

use crate::Span;

/// Carrying on from one peer's loose end is worth as much as blocks that have this many holders fewer.
const LOOSE_END_WORTH: f32 = 0.75;
/// One peer carries on from few others, so more loose ends than this make a boundary no better.
const MOST_LOOSE_ENDS: f32 = 2.0;

/// All figures but the last two count each peer by its weight.
pub(super) struct Seams {
    /// For each boundary, the peers that begin there and those that end there.
    starts: Vec<f32>,
    ends: Vec<f32>,
    /// The holders of the mean block.
    holders: f32,
    /// The starts and ends at the mean boundary.
    usual: f32,
    /// The starts and ends of all peers, near or far: at each boundary, and at the mean one.
    anywhere: Vec<f32>,
    usual_anywhere: f32,
}

impl Seams {
    pub fn new(blocks: u16, peers: &[(Span, f32)]) -> Seams {
        let none = vec![0.0; usize::from(blocks) + 1];
        let mut seams = Seams {
            starts: none.clone(),
            ends: none.clone(),
            holders: 0.0,
            usual: 0.0,
            anywhere: none,
            usual_anywhere: 0.0,
        };
        for &(span, weight) in peers.iter().filter(|(span, _)| !span.is_empty()) {
            seams.starts[usize::from(span.start)] += weight;
            seams.ends[usize::from(span.end)] += weight;
            seams.holders += weight * f32::from(span.len()) / f32::from(blocks);
            seams.usual += weight * 2.0 / f32::from(blocks);
            seams.anywhere[usize::from(span.start)] += 1.0;
            seams.anywhere[usize::from(span.end)] += 1.0;
            seams.usual_anywhere += 2.0 / f32::from(blocks);
        }
        seams
    }

    /// A factor on the worth of `span`: more if it meets its neighbours or has common seams, and less if it adds to loose ends.
    pub fn fit(&self, span: Span) -> f32 {
        let [start, end] = [span.start, span.end].map(usize::from);
        let met = self.loose_ends(start) - self.loose_ends(end);
        let nearby = |at: usize| popularity(self.starts[at] + self.ends[at], self.usual);
        let holders_fewer = LOOSE_END_WORTH * met + nearby(start) + nearby(end);
        // A block's worth falls with the square of its holders.
        let ratio = 1.0 + holders_fewer.abs() / (self.holders + MOST_LOOSE_ENDS / 2.0);
        // That ratio fades as the swarm grows, and the cost of a tap does not.
        let common = |at: usize| 0.5 + popularity(self.anywhere[at], self.usual_anywhere);
        common(start) * common(end) * ratio.powi(if holders_fewer < 0.0 { -2 } else { 2 })
    }

    /// How many more peers end at `boundary` than begin there. Chains begin and end at the model's own ends, where there
    /// should be enough peers for the next chains too: few spans can include those blocks.
    fn loose_ends(&self, boundary: usize) -> f32 {
        let chains = self.holders + self.holders.min(MOST_LOOSE_ENDS);
        let ends = if boundary == 0 { chains } else { self.ends[boundary] };
        let starts = if boundary + 1 == self.starts.len() { chains } else { self.starts[boundary] };
        (ends - starts).clamp(-MOST_LOOSE_ENDS, MOST_LOOSE_ENDS)
    }
}

/// From 0 for a boundary that has no `users`, by way of a half for the `usual` number, towards 1.
fn popularity(users: f32, usual: f32) -> f32 {
    users / (users + usual + 0.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_fits_best_between_two_loose_ends_and_next_best_where_others_meet() {
        let peers = [0..10, 10..20, 20..30, 30..40, 0..13, 23..40].map(|blocks| (Span::from(blocks), 1.0));
        let fits = [13..23, 10..20, 3..13, 16..26].map(|blocks| Seams::new(40, &peers).fit(blocks.into()));
        assert!(fits.is_sorted_by(|a, b| a > b), "{fits:?}");
    }
}
