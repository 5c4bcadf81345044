//! A number that is valid only if an exponent follows.
//!
//! `2.5e6` is an integer, so the rules let an integer begin with `2.5`. A model that meant 2.5 would then be made to add an exponent,
//! and the answer would be valid and far from its meaning. Only the logits tell the two apart.

use super::Grammar;
use crate::{Logprobs, Model};

/// How a token begins by which a model ends a number: in JSON, in tags, or as in a version or a date.
const ENDINGS: &[u8] = b".:/-,}]<\"% \t\r\n";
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
    /// Fails if the next `token` gives an exponent to a number that the model was not let to end. `wanted` is its choice with no grammar.
    /// A number that more digits make valid is no failure: grammars are for that.
    pub(crate) fn check_mantissa(
        &mut self,
        model: &Model,
        allowed: &[bool],
        token: u32,
        logits: &[f32],
        wanted: impl FnOnce() -> u32,
    ) -> Result<(), ForbiddenNumber> {
        let Some(number) = self.open_mantissa(model, allowed) else {
            self.thwarted = None;
            return Ok(());
        };
        // A model that is lost, and would write anything, has no number in mind.
        let is_numeric = |token| matches!(first_byte(model, token), byte if byte.is_ascii_digit() || ENDINGS.contains(&byte));
        let numeric =
            Logprobs::of(token, logits, LIKELIEST).top.into_iter().filter(|&(token, _)| is_numeric(token));
        if numeric.map(|(_, logprob)| libm::expf(logprob)).sum::<f32>() > 0.5 && !allowed[wanted() as usize] {
            self.thwarted.get_or_insert(number);
        }
        match self.thwarted.take_if(|_| {
            model
                .token_spelling(token)
                .iter()
                .find(|byte| !byte.is_ascii_digit())
                .is_some_and(|byte| b"eE".contains(byte))
        }) {
            Some(number) => Err(ForbiddenNumber { field: self.compiled.field, number }),
            None => Ok(()),
        }
    }

    /// The number with which the answer ends, if it may get an exponent and may not end.
    fn open_mantissa(&self, model: &Model, allowed: &[bool]) -> Option<String> {
        let is_of_number = |byte: &u8| byte.is_ascii_digit() || b".-".contains(byte);
        let mut backwards =
            self.tokens.iter().rev().flat_map(|&token| model.token_spelling(token).into_iter().rev());
        let mut starts = (0..)
            .zip(allowed)
            .filter(|(_, is_allowed)| **is_allowed)
            .map(|(token, _)| first_byte(model, token));
        let is_open = backwards.clone().next()?.is_ascii_digit()
            && starts.clone().all(|byte| byte.is_ascii_digit() || b".eE".contains(&byte))
            && starts.any(|byte| byte == b'E');
        let number = Vec::from_iter(is_open.then(|| backwards.clone())?.take_while(is_of_number));
        // A string's escape has digits too.
        (backwards.nth(number.len()) != Some(b'u'))
            .then(|| number.into_iter().rev().map(char::from).collect())
    }
}

fn first_byte(model: &Model, token: u32) -> u8 {
    model.token_spelling(token).first().copied().unwrap_or_default()
}
