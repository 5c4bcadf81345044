//! A number that is valid only if an exponent follows.
//!
//! `2.5e6` is an integer, so the rules let an integer begin with `2.5`. A model that meant 2.5 would then be made to add an exponent,
//! and the answer would be valid and far from its meaning. Only the logits tell the two apart.

use super::Grammar;
use crate::{Logprobs, Model};

/// How a token begins by which a model ends a number, in JSON or in tags.
const ENDINGS: &[u8] = b",}]<\"% \t\r\n";
/// So many of the likeliest tokens show what a model wants.
const LIKELIEST: usize = 20;

/// The model has written a number that its schema forbids.
#[derive(Debug, thiserror::Error)]
#[error("the model wrote the number {number}, which the schema forbids")]
pub struct ForbiddenNumber {
    /// The field of the [`Chat`](crate::Chat) that has the schema.
    pub field: &'static str,
    number: String,
}

impl Grammar {
    /// Fails if the answer ends in a mantissa that needs an exponent, and the model more likely than not has none in mind.
    pub(crate) fn check_mantissa(
        &self,
        model: &Model,
        allowed: &[bool],
        logits: &[f32],
    ) -> Result<(), ForbiddenNumber> {
        let backwards =
            self.tokens.iter().rev().flat_map(|&token| model.token_spelling(token).into_iter().rev());
        let start = |token: u32| model.token_spelling(token).first().copied().unwrap_or_default();
        let mut starts =
            (0..).zip(allowed).filter(|(_, is_allowed)| **is_allowed).map(|(token, _)| start(token));
        let needs_exponent = backwards.clone().next().is_some_and(|byte| byte.is_ascii_digit())
            && starts.clone().all(|byte| byte.is_ascii_digit() || b".eE".contains(&byte))
            && starts.any(|byte| byte == b'E');
        if !needs_exponent {
            return Ok(());
        }
        let is_thwarted = |token: u32| {
            !allowed[token as usize] && (start(token).is_ascii_digit() || ENDINGS.contains(&start(token)))
        };
        let thwarted =
            Logprobs::of(0, logits, LIKELIEST).top.into_iter().filter(|&(token, _)| is_thwarted(token));
        if thwarted.map(|(_, logprob)| libm::expf(logprob)).sum::<f32>() <= 0.5 {
            return Ok(());
        }
        let number =
            Vec::from_iter(backwards.take_while(|byte| byte.is_ascii_digit() || b".-".contains(byte)));
        Err(ForbiddenNumber {
            field: self.compiled.field,
            number: number.into_iter().rev().map(char::from).collect(),
        })
    }
}
