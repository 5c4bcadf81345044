//! From logits to a token.

use crate::gumbel::Noise;
use crate::packed_sampling::Packed;
use crate::shortlist::{self, Candidate};
use crate::{InputError, Kernels};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// How to pick tokens. The randomness is a function of the seed, the position and the token, so whoever holds an
/// activation and the session's [`History`] picks the same token from it. The default is greedy.
///
/// The rules apply in the order of the fields, which is also the order of Hugging Face's transformers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Sampling {
    /// Picks the random stream.
    pub seed: u64,
    /// Tokens, each with a number that is added to its logit.
    pub logit_bias: Vec<(u32, f32)>,
    /// Divides the positive logits, and multiplies the negative ones, of all tokens so far, the prompt's too.
    /// 1 changes nothing.
    pub repetition_penalty: f32,
    /// That penalty counts only this many of the last tokens; 0 counts all.
    pub repetition_penalty_range: u32,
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
    /// The temperature applies after top-p and min-p instead, as in llama.cpp.
    pub temperature_last: bool,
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
            repetition_penalty_range: 0,
            presence_penalty: 0.0,
            frequency_penalty: 0.0,
            temperature,
            top_k: 0,
            top_p: 1.0,
            min_p: 0.0,
            temperature_last: false,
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
    pub fn adjust<'a>(&self, logits: &'a [f32], position: u32, history: &History) -> Cow<'a, [f32]> {
        let mut logits = Cow::Borrowed(logits);
        for &(token, bias) in &self.logit_bias {
            if let Some(logit) = logits.to_mut().get_mut(token as usize) {
                *logit += bias;
            }
        }
        if !self.needs_history() {
            return logits;
        }
        // How often each token has been generated, and how many tokens have followed it since it last came.
        let mut uses = vec![None::<(u32, u32)>; logits.len()];
        let tokens = &history.tokens[..history.tokens.len().min((position as usize).saturating_add(1))];
        for (at, &token) in tokens.iter().enumerate() {
            if let Some((times, age)) = uses.get_mut(token as usize).map(Option::get_or_insert_default) {
                *times += u32::from(at >= history.prompt_len as usize);
                *age = (tokens.len() - 1 - at) as u32;
            }
        }
        for &token in tokens {
            let Some((times, age)) = uses.get_mut(token as usize).and_then(Option::take) else {
                continue;
            };
            let logit = &mut logits.to_mut()[token as usize];
            *logit = self.penalise(*logit, times, age);
        }
        logits
    }

    /// The same for the logit of one token, which is in `history`.
    pub fn adjust_one(&self, token: u32, logit: f32, history: &History) -> f32 {
        let biases = self.logit_bias.iter().filter(|&&(biased, _)| biased == token);
        let logit = biases.fold(logit, |logit, (_, bias)| logit + bias);
        if !self.needs_history() {
            return logit;
        }
        let generated = &history.tokens[history.prompt_len as usize..];
        let age = history.tokens.iter().rev().take_while(|&&other| other != token).count() as u32;
        self.penalise(logit, generated.iter().filter(|&&other| other == token).count() as u32, age)
    }

    /// For a token of the session, which has been generated so many `times`, and last came `age` tokens before the latest.
    fn penalise(&self, logit: f32, times: u32, age: u32) -> f32 {
        let penalty =
            if (1..=age).contains(&self.repetition_penalty_range) { 1.0 } else { self.repetition_penalty };
        let logit = if logit > 0.0 { logit / penalty } else { logit * penalty };
        if times > 0 {
            logit - (self.presence_penalty + self.frequency_penalty * times as f32)
        } else {
            logit
        }
    }

    /// Applies the other rules to logits that have been [adjusted](Self::adjust).
    pub fn draw(&self, logits: &[f32], position: u32) -> u32 {
        let (likeliest, peak) = greatest(logits);
        if self.is_greedy() || !peak.is_finite() {
            return likeliest;
        }
        let noise = Noise::new(self.seed, position);
        let drawn = if self.temperature_last {
            let kept = Vec::from_iter(self.candidates(logits, peak, 1.0).map(|(token, _)| token));
            let weights = weights(kept.iter().map(|&token| logits[token as usize]), peak, self.temperature);
            noise.race(kept.into_iter().zip(weights))
        } else {
            noise.race(self.candidates(logits, peak, self.temperature))
        };
        drawn.unwrap_or(likeliest)
    }

    /// The tokens that top-k, top-p and min-p keep at this `temperature`, with their weights. The likeliest token's is 1.
    fn candidates(&self, logits: &[f32], peak: f32, temperature: f32) -> impl Iterator<Item = (u32, f32)> {
        let (few, all) = match self.shortlist(logits, peak, temperature) {
            Some(few) => (few, Vec::new()),
            None => (Vec::new(), weights(logits.iter().copied(), peak, temperature)),
        };
        let kept = few.into_iter().map(|it| (it.token, it.weight)).chain((0..).zip(all));
        kept.filter(|&(_, weight)| weight >= self.min_p || self.min_p.is_nan())
    }

    /// The tokens within the top k, and then within the top p. `None` if neither is asked for.
    fn shortlist(&self, logits: &[f32], peak: f32, temperature: f32) -> Option<Vec<Candidate>> {
        if self.top_k > 0 {
            let mut kept = shortlist::top_k(logits, self.top_k as usize);
            let weights = weights(kept.iter().map(|it| it.logit), peak, temperature);
            kept.iter_mut().zip(weights).for_each(|(it, weight)| it.weight = weight);
            return Some(if self.top_p < 1.0 {
                shortlist::top_p(kept.into_iter(), self.top_p)
            } else {
                kept
            });
        }
        (self.top_p < 1.0).then(|| {
            let weights = weights(logits.iter().copied(), peak, temperature);
            let all = logits.iter().zip(&weights).enumerate().map(|(token, (logit, &weight))| Candidate {
                token: token as u32,
                logit: logit.max(f32::NEG_INFINITY),
                weight,
            });
            shortlist::top_p(all, self.top_p)
        })
    }

    /// Whether chance has no part in a pick.
    pub fn is_greedy(&self) -> bool {
        self.temperature <= 0.0 || self.temperature.is_nan()
    }
}

fn weights(logits: impl Iterator<Item = f32>, peak: f32, temperature: f32) -> Vec<f32> {
    let mut weights = Vec::from_iter(logits.map(|logit| ((logit - peak) / temperature).max(f32::MIN)));
    Kernels::best().exp(&mut weights);
    weights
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
