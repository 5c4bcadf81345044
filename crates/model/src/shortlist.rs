//! Top-k and top-p, in time that is linear in the vocabulary: nothing is sorted.

use std::cmp::Reverse;

/// A token that may be drawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    pub token: u32,
    /// They rank by this, as a high temperature rounds different logits to one weight. Never a NaN.
    pub logit: f32,
    /// Its probability, as a share of the likeliest token's.
    pub weight: f32,
}

/// The `k` likeliest tokens, in any order and without their weights. Those that are banned are left out.
pub fn top_k(logits: &[f32], k: usize) -> Vec<Candidate> {
    let (mut kept, mut floor) = (Vec::new(), f32::NEG_INFINITY);
    for (token, &logit) in (0..).zip(logits) {
        if logit > floor {
            kept.push(Candidate { token, logit, weight: 0.0 });
            if kept.len() / 2 > k {
                floor = put_first(&mut kept, k).logit;
                kept.truncate(k);
            }
        }
    }
    if kept.len() > k {
        put_first(&mut kept, k);
        kept.truncate(k);
    }
    kept
}

/// The fewest of the likeliest candidates that hold `share` of their weight, in any order. The likeliest always stays.
pub fn top_p(candidates: impl ExactSizeIterator<Item = Candidate> + Clone, share: f32) -> Vec<Candidate> {
    let total: u64 = candidates.clone().map(mass).sum();
    let mut lacking = ((total as f64 * f64::from(share)).ceil() as u64).clamp(1, total);
    // Even together, those with less than this cannot make up the share that is dropped.
    let least = (total - lacking) / candidates.len() as u64;
    let mut kept = Vec::from_iter(candidates.filter(|&candidate| mass(candidate) >= least));
    // All before `sure` stay, and the last that stays is among the rest. Each round halves those.
    let mut sure = 0;
    while kept.len() - sure > 1 {
        let half = (kept.len() - sure) / 2;
        put_first(&mut kept[sure..], half);
        let held: u64 = kept[sure..sure + half].iter().copied().map(mass).sum();
        if held >= lacking {
            kept.truncate(sure + half);
        } else {
            (sure, lacking) = (sure + half, lacking - held);
        }
    }
    kept
}

/// A weight as an integer, so that sums do not depend on the order in which the library's selection leaves candidates.
/// Any vocabulary that a float can count has room in 64 bits.
#[inline]
fn mass(candidate: Candidate) -> u64 {
    (candidate.weight * (1u64 << 38) as f32) as i64 as u64
}

/// Moves the `count` likeliest to the front, and returns the last of them. The lower id wins a tie, and both zeros are alike.
fn put_first(candidates: &mut [Candidate], count: usize) -> Candidate {
    let rank = |candidate: &Candidate| {
        let bits = (candidate.logit + 0.0).to_bits() as i32;
        (Reverse(bits ^ ((bits >> 31) & i32::MAX)), candidate.token)
    };
    *candidates.select_nth_unstable_by_key(count - 1, rank).1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random;

    fn tokens(candidates: &[Candidate]) -> Vec<u32> {
        let mut tokens = Vec::from_iter(candidates.iter().map(|candidate| candidate.token));
        tokens.sort();
        tokens
    }

    #[test]
    fn both_keep_what_a_sort_would() {
        // Few levels make many ties.
        for (seed, levels, range) in [(0, 7.0, 3.0), (1, 1e6, 20.0), (2, 300.0, 1e-3), (3, 1.0, 1.0)] {
            let logit = |token| ((random::unit(seed, token) * levels).floor() / levels - 0.5) as f32 * range;
            let logits = Vec::from_iter((0..1000).map(logit));
            let weight = |logit: f32| (logit - range / 2.0).exp();
            let all =
                (0..).zip(&logits).map(|(token, &logit)| Candidate { token, logit, weight: weight(logit) });
            let all = Vec::from_iter(all);
            let mut sorted = all.clone();
            sorted.sort_by(|a, b| b.logit.total_cmp(&a.logit));
            for k in [1, 2, 40, 499, 500, 999, 1000, 5000] {
                assert_eq!(tokens(&top_k(&logits, k)), tokens(&sorted[..k.min(1000)]), "top {k}");
            }
            for share in [-1.0, 0.0, 0.013, 0.47, 0.9, 0.9993] {
                let held = |count: usize| sorted[..count].iter().map(|it| f64::from(it.weight)).sum::<f64>();
                let count = (1..).find(|&count| held(count) >= f64::from(share) * held(1000)).unwrap();
                assert_eq!(
                    tokens(&top_p(all.iter().copied(), share)),
                    tokens(&sorted[..count]),
                    "top {share}"
                );
            }
        }
    }
}
