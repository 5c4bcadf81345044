//! From logits to a token.

use crate::gumbel::Noise;
use crate::shortlist::{self, Candidate};
use crate::{InputError, Kernels};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// How to pick tokens. The randomness is a function of the seed, the position and the token, so whoever holds an
/// activation and the session's [`History`] picks the same token from it. The default is greedy.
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
    ///
    /// Tokens of `history` beyond `position` do not count, so one history serves a step and all its drafts.
    pub fn pick(&self, logits: &[f32], position: u32, history: &History) -> u32 {
        self.draw(&self.adjust(logits, position, history), position)
    }

    /// Applies the bias and the penalties.
    pub(crate) fn adjust<'a>(&self, logits: &'a [f32], position: u32, history: &History) -> Cow<'a, [f32]> {
        let mut logits = Cow::Borrowed(logits);
        for &(token, bias) in &self.logit_bias {
            if let Some(logit) = logits.to_mut().get_mut(token as usize) {
                *logit += bias;
            }
        }
        if !self.needs_history() {
            return logits;
        }
        let mut times_generated = vec![None::<u32>; logits.len()];
        let tokens = (0..=position).zip(&history.tokens);
        for (position, &token) in tokens.clone() {
            if let Some(times) = times_generated.get_mut(token as usize) {
                *times.get_or_insert(0) += u32::from(position >= history.prompt_len);
            }
        }
        for (_, &token) in tokens {
            let Some(times) = times_generated.get_mut(token as usize).and_then(Option::take) else {
                continue;
            };
            let logit = &mut logits.to_mut()[token as usize];
            *logit = self.penalise(*logit, times);
        }
        logits
    }

    /// The same for the logit of one token, which is in `history`.
    pub(crate) fn adjust_one(&self, token: u32, logit: f32, history: &History) -> f32 {
        let biases = self.logit_bias.iter().filter(|&&(biased, _)| biased == token);
        let logit = biases.fold(logit, |logit, (_, bias)| logit + bias);
        if !self.needs_history() {
            return logit;
        }
        let generated = &history.tokens[history.prompt_len as usize..];
        self.penalise(logit, generated.iter().filter(|&&other| other == token).count() as u32)
    }

    /// For a token of the session, which has been generated so many `times`.
    fn penalise(&self, logit: f32, times: u32) -> f32 {
        let logit =
            if logit > 0.0 { logit / self.repetition_penalty } else { logit * self.repetition_penalty };
        if times > 0 {
            logit - (self.presence_penalty + self.frequency_penalty * times as f32)
        } else {
            logit
        }
    }

    /// Applies the other rules to logits that have been [adjusted](Self::adjust).
    pub(crate) fn draw(&self, logits: &[f32], position: u32) -> u32 {
        let (likeliest, peak) = greatest(logits);
        if self.is_greedy() || !peak.is_finite() {
            return likeliest;
        }
        let noise = Noise::new(self.seed, position);
        // The likeliest token's weight is 1.
        let is_likely = |&(_, weight): &(u32, f32)| weight >= self.min_p || self.min_p.is_nan();
        let drawn = match self.shortlist(logits, peak) {
            Some(kept) => noise.race(kept.iter().map(|it| (it.token, it.weight)).filter(is_likely)),
            None => noise.race((0..).zip(self.weights(logits.iter().copied(), peak)).filter(is_likely)),
        };
        drawn.unwrap_or(likeliest)
    }

    /// The tokens within the top k, and then within the top p. `None` if neither is asked for.
    fn shortlist(&self, logits: &[f32], peak: f32) -> Option<Vec<Candidate>> {
        if self.top_k > 0 {
            let mut kept = shortlist::top_k(logits, self.top_k as usize);
            let weights = self.weights(kept.iter().map(|it| it.logit), peak);
            kept.iter_mut().zip(weights).for_each(|(it, weight)| it.weight = weight);
            return Some(if self.top_p < 1.0 {
                shortlist::top_p(kept.into_iter(), self.top_p)
            } else {
                kept
            });
        }
        (self.top_p < 1.0).then(|| {
            let weights = self.weights(logits.iter().copied(), peak);
            let all = logits.iter().zip(&weights).enumerate().map(|(token, (logit, &weight))| Candidate {
                token: token as u32,
                logit: logit.max(f32::NEG_INFINITY),
                weight,
            });
            shortlist::top_p(all, self.top_p)
        })
    }

    fn weights(&self, logits: impl Iterator<Item = f32>, peak: f32) -> Vec<f32> {
        let mut weights =
            Vec::from_iter(logits.map(|logit| ((logit - peak) / self.temperature).max(f32::MIN)));
        Kernels::best().exp(&mut weights);
        weights
    }

    pub(crate) fn is_greedy(&self) -> bool {
        self.temperature <= 0.0 || self.temperature.is_nan()
    }
}

/// The first token with the greatest logit, and that logit.
fn greatest(logits: &[f32]) -> (u32, f32) {
    /// A run is first searched without a branch, which compiles to SIMD.
    const RUN: usize = 64;
    let mut best = (0, f32::NEG_INFINITY);
    for (first, run) in (0..).step_by(RUN).zip(logits.chunks(RUN)) {
        if run.iter().fold(false, |any, &logit| any | (logit > best.1)) {
            best = (first..)
                .zip(run.iter().copied())
                .fold(best, |best, it| if it.1 > best.1 { it } else { best });
        }
    }
    best
}
