//! Which experts a row goes to, and how much each of them counts.
//!
//! The choice depends on the row alone. Experts have no capacity, so no row is ever dropped because of others
//! in its batch, and of two experts with equal scores the one with the lower index is chosen.

use super::check_sizes;
use crate::finite::are_within;
use crate::row::integer_below;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RouterConfig {
    pub experts: usize,
    /// How many of them a row goes to.
    pub chosen: usize,
    pub scoring: Scoring,
    /// Whether each expert has a correction, which is added to its score for the choice but not for its weight.
    pub corrected: bool,
    /// The experts form this many equal groups, and only those in the best `chosen_groups` may be chosen.
    /// A group is as good as the sum of its two best scores.
    pub groups: usize,
    pub chosen_groups: usize,
    /// Whether the weights of the chosen are divided by their sum.
    pub normalised: bool,
    /// What they are then multiplied by.
    pub scale: f32,
}

/// From the router's logits to scores.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scoring {
    Softmax,
    Sigmoid,
    RootOfSoftplus,
    /// The same for the weights, but a table names the experts for each token.
    RootOfSoftplusByToken,
}

impl RouterConfig {
    /// The usual router: a softmax over the logits of the `chosen` best.
    pub fn top(experts: usize, chosen: usize) -> RouterConfig {
        let (scoring, groups, chosen_groups) = (Scoring::Softmax, 1, 1);
        RouterConfig {
            experts,
            chosen,
            scoring,
            corrected: false,
            groups,
            chosen_groups,
            normalised: true,
            scale: 1.0,
        }
    }

    pub fn check(&self) -> Result<(), String> {
        /// Keeps the size of a stack of experts far from overflow. The most in any real model is 512.
        const MOST_EXPERTS: usize = 4096;
        let Self { experts, chosen, groups, chosen_groups, .. } = *self;
        check_sizes(&[("number of expert groups", groups, 1), ("number of experts", experts, groups)])?;
        if experts > MOST_EXPERTS
            || chosen_groups > groups
            || !(1..=experts / groups * chosen_groups).contains(&chosen)
        {
            return Err(format!(
                "it cannot choose {chosen} of {experts} experts in {chosen_groups} of {groups} groups"
            ));
        }
        Ok(())
    }

    /// The experts for a row with these logits, the best first, each with its weight. `corrections` may be empty.
    ///
    /// If a logit or a correction is not finite there is no right choice, and every weight is NaN.
    pub fn route(&self, logits: &[f32], corrections: &[f32]) -> Vec<(usize, f32)> {
        let scores = self.scoring.scores(logits);
        let mut merits = scores.clone();
        super::add(&mut merits, corrections);

        let group_size = self.experts / self.groups;
        let group_merit = |group: &[f32]| best(group, 0..group_size, 2).into_iter().map(|at| group[at]).sum();
        let group_merits: Vec<f32> = merits.chunks_exact(group_size).map(group_merit).collect();
        let groups = best(&group_merits, 0..self.groups, self.chosen_groups);
        let eligible = groups.into_iter().flat_map(|group| group * group_size..(group + 1) * group_size);
        let is_sound = are_within(logits, f32::MAX) && are_within(corrections, f32::MAX);
        self.weigh(&scores, best(&merits, eligible, self.chosen), is_sound)
    }

    /// The same for a row whose token's experts are `named`. If one of those does not exist, every weight is NaN.
    pub fn route_to(&self, logits: &[f32], named: &[f32]) -> Vec<(usize, f32)> {
        let named: Option<Vec<_>> = named.iter().map(|&expert| integer_below(expert, self.experts)).collect();
        let is_sound = are_within(logits, f32::MAX) && named.is_some();
        self.weigh(&self.scoring.scores(logits), named.unwrap_or(vec![0]), is_sound)
    }

    fn weigh(&self, scores: &[f32], chosen: Vec<usize>, is_sound: bool) -> Vec<(usize, f32)> {
        let sum = chosen.iter().map(|&expert| scores[expert]).sum::<f32>();
        // Sigmoids can all be zero.
        let divisor = if self.normalised { sum.max(f32::MIN_POSITIVE) } else { 1.0 };
        let scale = if is_sound { self.scale } else { f32::NAN };
        chosen.into_iter().map(|expert| (expert, scores[expert] / divisor * scale)).collect()
    }
}

impl Scoring {
    fn scores(self, logits: &[f32]) -> Vec<f32> {
        match self {
            Scoring::Sigmoid => logits.iter().copied().map(super::sigmoid).collect(),
            Scoring::RootOfSoftplus | Scoring::RootOfSoftplusByToken => {
                logits.iter().map(|&logit| super::softplus(logit).sqrt()).collect()
            }
            Scoring::Softmax => {
                let peak = logits.iter().copied().fold(f32::NEG_INFINITY, f32::max);
                let powers: Vec<f32> = logits.iter().map(|logit| libm::expf(logit - peak)).collect();
                let sum: f32 = powers.iter().sum();
                powers.into_iter().map(|power| power / sum).collect()
            }
        }
    }
}

/// The `count` candidates with the greatest merits, the best first. Ties go to the lower index.
fn best(merits: &[f32], candidates: impl Iterator<Item = usize>, count: usize) -> Vec<usize> {
    // CPUs differ in the sign of the NaNs that they make, which `total_cmp` would heed.
    let merit = |index: usize| if merits[index].is_nan() { f32::NEG_INFINITY } else { merits[index] };
    let mut ranked: Vec<usize> = candidates.collect();
    ranked.sort_unstable_by(|&a, &b| merit(b).total_cmp(&merit(a)).then(a.cmp(&b)));
    ranked.truncate(count);
    ranked
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(router: RouterConfig, logits: &[f32], corrections: &[f32]) -> Vec<usize> {
        router.route(logits, corrections).into_iter().map(|(expert, _)| expert).collect()
    }

    #[test]
    fn ties_go_to_the_lower_index() {
        assert_eq!(RouterConfig::top(4, 2).route(&[0.0, 1.0, 1.0, 1.0], &[]), [(1, 0.5), (2, 0.5)]);
        let grouped = RouterConfig { groups: 3, chosen_groups: 2, ..RouterConfig::top(6, 3) };
        assert_eq!(chosen(grouped, &[0.0; 6], &[]), [0, 1, 2]);
    }

    #[test]
    fn the_sign_of_a_nan_changes_no_choice() {
        let router = RouterConfig { scoring: Scoring::Sigmoid, ..RouterConfig::top(3, 2) };
        for nan in [f32::NAN, -f32::NAN] {
            assert_eq!(chosen(router, &[0.0; 3], &[nan, 0.0, 1.0]), [2, 1]);
        }
    }
}
