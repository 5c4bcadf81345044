//! From logits to a token.

use crate::{InputError, Kernels, random};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap};

/// How to pick tokens. The randomness is a function of the seed and the position, so whoever holds an activation
/// and the session's [`History`] picks the same token from it. The default is greedy.
///
/// The rules apply in the order of the fields, which is also the order of Hugging Face's transformers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// Picks the random stream.
    pub seed: u64,
    /// Tokens, each with a number that is added to its logit.
    pub logit_bias: Vec<(u32, f32)>,
    /// Divides the positive logits, and multiplies the negative ones, of all tokens so far, the prompt's too.
    /// 1 changes nothing.
    pub repetition_penalty: f32,
    /// Taken from the logit of each token that has been generated.
    pub presence_penalty: f32,
    /// Taken from a token's logit once for each time that it has been generated.
    pub frequency_penalty: f32,
    /// 0 is greedy, the lowest id winning a tie.
    pub temperature: f32,
    /// Keeps only this many of the likeliest tokens; 0 keeps all.
    pub top_k: u32,
    /// Of those, keeps the fewest that hold this share of the probability; 1 keeps all.
    pub top_p: f32,
    /// Of those, keeps the ones with at least this share of the likeliest token's probability; 0 keeps all.
    pub min_p: f32,
}

/// A session's tokens so far, which the penalties depend on. It may be left empty unless
/// [`Sampling::needs_history`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The prompt, and then the generated tokens.
    pub tokens: Vec<u32>,
    /// How many of them are the prompt's.
    pub prompt_len: u32,
}

impl History {
    /// The history of a session that has generated nothing yet.
    pub fn of_prompt(prompt: &[u32]) -> History {
        History { tokens: prompt.to_vec(), prompt_len: prompt.len() as u32 }
    }
}

impl Default for Sampling {
    fn default() -> Self {
        Self::new(0, 0.0)
    }
}

impl Sampling {
    /// The most entries of `logit_bias`. The list travels to the last peer of the chain, which keeps it.
    pub const MOST_BIASES: usize = 1024;

    /// Samples from the whole vocabulary, with no bias and no penalty.
    pub fn new(seed: u64, temperature: f32) -> Self {
        Self {
            seed,
            logit_bias: Vec::new(),
            repetition_penalty: 1.0,
            presence_penalty: 0.0,
            frequency_penalty: 0.0,
            temperature,
            top_k: 0,
            top_p: 1.0,
            min_p: 0.0,
        }
    }

    /// Whether a pick depends on the session's earlier tokens.
    pub fn needs_history(&self) -> bool {
        self.repetition_penalty != 1.0 || self.presence_penalty != 0.0 || self.frequency_penalty != 0.0
    }

    /// Checks that it is small enough to send, and names only tokens of the model. The floats need no check:
    /// [`pick`](Self::pick) returns a token of the vocabulary whatever they are.
    pub fn check(&self, vocabulary: u32) -> Result<(), InputError> {
        if self.logit_bias.len() > Self::MOST_BIASES {
            return Err(InputError::TooManyBiases { most: Self::MOST_BIASES });
        }
        match self.logit_bias.iter().find(|&&(token, _)| token >= vocabulary) {
            Some(&(token, _)) => Err(InputError::UnknownToken { token, vocabulary }),
            None => Ok(()),
        }
    }

    /// Picks the token that follows `position`. A token whose logit is NaN or minus infinity is never preferred.
    pub fn pick(&self, logits: &[f32], position: u32, history: &History) -> u32 {
        let logits = &*self.adjust(logits, history);
        let (likeliest, peak) = greatest(logits);
        if self.is_greedy() || !peak.is_finite() {
            return likeliest;
        }
        let exponent = |logit: &f32| ((logit - peak) / self.temperature).max(f32::MIN);
        let mut weights: Vec<f32> = logits.iter().map(exponent).collect();
        Kernels::best().exp(&mut weights);
        if self.top_k > 0 || self.top_p < 1.0 {
            self.drop_unlikely(logits, &mut weights);
        }
        if self.min_p > 0.0 {
            // The likeliest token's weight is 1.
            weights.iter_mut().filter(|weight| **weight < self.min_p).for_each(|weight| *weight = 0.0);
        }

        let mut left = random::unit(self.seed, position.into()) * sum(weights.iter().copied());
        let drawn = weights.iter().position(|&weight| {
            left -= f64::from(weight);
            left < 0.0
        });
        drawn.map_or(likeliest, |token| token as u32)
    }

    /// Applies the bias and the penalties.
    fn adjust<'a>(&self, logits: &'a [f32], history: &History) -> Cow<'a, [f32]> {
        let mut logits = Cow::Borrowed(logits);
        for &(token, bias) in &self.logit_bias {
            if let Some(logit) = logits.to_mut().get_mut(token as usize) {
                *logit += bias;
            }
        }
        if !self.needs_history() {
            return logits;
        }
        let mut times_generated = BTreeMap::<u32, u32>::new();
        for (position, &token) in (0..).zip(&history.tokens) {
            *times_generated.entry(token).or_default() += u32::from(position >= history.prompt_len);
        }
        for (token, times) in times_generated {
            let Some(logit) = logits.to_mut().get_mut(token as usize) else { continue };
            *logit = if *logit > 0.0 {
                *logit / self.repetition_penalty
            } else {
                *logit * self.repetition_penalty
            };
            if times > 0 {
                *logit -= self.presence_penalty + self.frequency_penalty * times as f32;
            }
        }
        logits
    }

    /// Zeroes the weights outside the top k, then outside the top p. The likeliest token always stays.
    fn drop_unlikely(&self, logits: &[f32], weights: &mut [f32]) {
        let mut ranking: Vec<usize> = (0..weights.len()).collect();
        // By logits, as a high temperature rounds different ones to one weight. A NaN ranks last, and both zeros alike.
        let merit = |token: usize| logits[token].max(f32::NEG_INFINITY) + 0.0;
        // Stable, so the lower id wins a tie.
        ranking.sort_by(|&a, &b| merit(b).total_cmp(&merit(a)));
        let top_k = if self.top_k == 0 { ranking.len() } else { ranking.len().min(self.top_k as usize) };
        let candidates = ranking[..top_k].iter().map(|&token| weights[token]);

        let mut left = f64::from(self.top_p) * sum(candidates.clone());
        let last_kept = candidates.into_iter().position(|weight| {
            left -= f64::from(weight);
            left <= 0.0
        });
        for &token in &ranking[last_kept.map_or(top_k, |rank| rank + 1)..] {
            weights[token] = 0.0;
        }
    }

    pub(crate) fn is_greedy(&self) -> bool {
        self.temperature <= 0.0 || self.temperature.is_nan()
    }
}

/// The first token with the greatest logit, and that logit.
fn greatest(logits: &[f32]) -> (u32, f32) {
    (0..).zip(logits).fold(
        (0, f32::NEG_INFINITY),
        |best, (token, &logit)| if logit > best.1 { (token, logit) } else { best },
    )
}

fn sum(weights: impl Iterator<Item = f32>) -> f64 {
    weights.map(f64::from).sum()
}
