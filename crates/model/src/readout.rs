//! What can be read off the last block's outputs, besides tokens: log probabilities and embeddings.

use crate::{Kernels, Model, NotFinite};
use serde::Deserialize;

/// How many positions pass the head together. That reads its weights once for all of them, and their logits still
/// take only a few MB.
const SCORED_TOGETHER: usize = 32;

/// How likely a token was by the model itself, before any bias, penalty, grammar or temperature.
#[derive(Clone, Debug, PartialEq)]
pub struct Logprobs {
    /// The token's own log probability.
    pub logprob: f32,
    /// The likeliest tokens at that position with theirs, likeliest first.
    pub top: Vec<(u32, f32)>,
}

impl Logprobs {
    /// Of `token`, and of the `top` likeliest tokens. The bits are the same on every machine.
    pub fn of(token: u32, logits: &[f32], top: usize) -> Logprobs {
        let peak = logits.iter().copied().fold(f32::NEG_INFINITY, f32::max);
        let mut weights: Vec<f32> = logits.iter().map(|logit| (logit - peak).max(f32::MIN)).collect();
        Kernels::best().exp(&mut weights);
        let log_sum = libm::log(weights.into_iter().map(f64::from).sum()) as f32;
        let logprob = |logit: f32| logit - peak - log_sum;

        let mut best: Vec<(u32, f32)> = Vec::with_capacity(top + 1);
        for (id, &logit) in (0..).zip(logits) {
            if best.len() < top || best.last().is_some_and(|&(_, least)| logit > least) {
                best.insert(best.partition_point(|&(_, other)| other >= logit), (id, logit));
                best.truncate(top);
            }
        }
        let top = best.into_iter().map(|(id, logit)| (id, logprob(logit))).collect();
        Logprobs { logprob: logprob(logits[token as usize]), top }
    }

    /// Scores known text: `activations` are the last block's outputs, and `next` the token that follows each.
    /// An activation beyond the end of `next` is left out.
    pub fn of_text(
        model: &Model,
        activations: &[f32],
        next: &[u32],
        top: usize,
    ) -> Result<Vec<Logprobs>, NotFinite> {
        let (width, vocabulary) = (model.info().width, model.info().vocabulary as usize);
        let mut scores = Vec::new();
        for (activations, next) in
            activations.chunks(SCORED_TOGETHER * width).zip(next.chunks(SCORED_TOGETHER))
        {
            let logits = model.logits(activations);
            NotFinite::check(&logits)?;
            let pairs = next.iter().zip(logits.chunks(vocabulary));
            scores.extend(pairs.map(|(&token, logits)| Logprobs::of(token, logits, top)));
        }
        Ok(scores)
    }
}

/// Which positions of a text make its embedding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pooling {
    /// The mean of all.
    #[default]
    Mean,
    /// The last, which is what decoders that were trained for embeddings expect.
    Last,
}

/// Makes one text's embedding from the last block's outputs, which may come in chunks of any size.
pub struct Pooler {
    pooling: Pooling,
    sum: Vec<f64>,
}

impl Pooler {
    /// Has seen no position yet.
    pub fn new(model: &Model, pooling: Pooling) -> Pooler {
        Pooler { pooling, sum: vec![0.0; model.info().width] }
    }

    /// Takes the next positions.
    pub fn push(&mut self, model: &Model, activations: &[f32]) {
        for state in model.final_norm(activations).chunks(self.sum.len()) {
            if self.pooling == Pooling::Last {
                self.sum.fill(0.0);
            }
            self.sum.iter_mut().zip(state).for_each(|(sum, &value)| *sum += f64::from(value));
        }
    }

    /// The embedding, scaled to length 1.
    pub fn finish(&self) -> Result<Vec<f32>, NotFinite> {
        let length = self.sum.iter().map(|value| value * value).sum::<f64>().sqrt().max(f64::MIN_POSITIVE);
        let embedding = Vec::from_iter(self.sum.iter().map(|value| (value / length) as f32));
        NotFinite::check(&embedding).map(|()| embedding)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logprobs_are_the_softmax_however_large_the_logits() {
        let logits = [1.0_f32, 4.0, 1.0, 2.0].map(|weight| weight.ln() + 500.0);
        let logprobs = Logprobs::of(2, &logits, 3);
        let eighths = |logprob: f32| (logprob.exp() * 8e3).round() / 1e3;
        assert_eq!(eighths(logprobs.logprob), 1.0);
        let top: Vec<_> = logprobs.top.iter().map(|&(id, logprob)| (id, eighths(logprob))).collect();
        assert_eq!(top, [(1, 4.0), (3, 2.0), (0, 1.0)]);
    }
}
