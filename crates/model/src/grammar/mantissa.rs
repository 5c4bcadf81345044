//! Keeps a grammar from making up the rest of a number: a fraction's digits, or an exponent.
//!
//! `2.5e6` is an integer, so the rules let an integer begin with `2.5`. A model that meant 2.5 would then be made to add an exponent,
//! and the answer would be valid and far from its meaning. Only the logits tell the two apart.

use super::Grammar;
use crate::{Logprobs, Model};

/// How a token begins by which a model ends a number: in JSON, in tags, or as in a version or a date.
const ENDINGS: &[u8] = b".:/-,}]<\"% \t\r\n";
/// How a token begins that a grammar allows after a value. An end token has no bytes. Where any other may follow, digits are in a string.
const AFTER_VALUE: &[u8] = b",}]< \t\r\n\0";
/// A string may have any number of digits, and they are read again at each token.
const LONGEST_NUMBER: usize = 100;
/// A model that is denied 20 as a multiple of 15 would add zeros for ever.
const MOST_FORCED_DIGITS: usize = 20;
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

/// What has been seen of the number that is being written.
#[derive(Clone, Default)]
pub(super) struct Intent {
    /// The model has had a number in mind at some token of it.
    is_meant: bool,
    /// The number as it was when the model was first kept from ending it.
    thwarted: Option<String>,
}

impl Grammar {
    /// Where a valid number may not go on as the model wants, the next best token could add decimals that it never meant. So such a number
    /// ends there, or fails if the model wants a second point. An integer may still get digits, as when it is denied the commas of 1,234,567.
    pub(crate) fn keep_fraction(
        &self,
        model: &Model,
        allowed: &mut [bool],
        logits: &[f32],
        wanted: impl FnOnce() -> u32,
    ) -> Result<(), ForbiddenNumber> {
        let number = self.last_number(model);
        let may_end_or_go_on = number.ends_with(|last: char| last.is_ascii_digit())
            && starts(model, allowed).all(|byte| goes_on(byte) || AFTER_VALUE.contains(&byte))
            && starts(model, allowed).any(goes_on)
            && !starts(model, allowed).all(goes_on);
        let wanted = may_end_or_go_on.then(wanted).filter(|&token| !allowed[token as usize]);
        let Some(wanted) = wanted.filter(|_| self.intent.is_meant || has_number_in_mind(model, logits))
        else {
            return Ok(());
        };
        let (wanted, has_point) = (first_byte(model, wanted), number.contains('.'));
        if has_point && wanted == b'.' {
            return Err(ForbiddenNumber { field: self.compiled.field, number: number + "." });
        }
        for (token, is_allowed) in (0..).zip(allowed).filter(|(_, is_allowed)| **is_allowed) {
            let byte = first_byte(model, token);
            *is_allowed = !goes_on(byte) || byte == wanted || byte.is_ascii_digit() && !has_point;
        }
        Ok(())
    }

    /// Fails if the next `token` gives an exponent to a number that the model was not let to end, or if that finds no end. `wanted` is its
    /// choice with no grammar. A number that a few more digits make valid is no failure: grammars are for that.
    pub(crate) fn check_mantissa(
        &mut self,
        model: &Model,
        allowed: &[bool],
        token: u32,
        logits: &[f32],
        wanted: impl FnOnce() -> u32,
    ) -> Result<(), ForbiddenNumber> {
        let (number, spelling) = (self.last_number(model), model.token_spelling(token));
        // A string has digits too, as in an escape.
        let before = self.backwards(model).nth(number.len());
        let is_open = !number.is_empty()
            && !before.is_some_and(|byte| byte == b'"' || byte.is_ascii_alphabetic())
            && starts(model, allowed).all(goes_on);
        let intent = &mut self.intent;
        if number.is_empty() {
            *intent = Intent::default();
        }
        if !intent.is_meant && (is_open || spelling.last().is_some_and(u8::is_ascii_digit)) {
            intent.is_meant = has_number_in_mind(model, logits);
        }
        if !is_open || !number.ends_with(|last: char| last.is_ascii_digit()) {
            return Ok(());
        }
        if intent.thwarted.is_none() && !allowed[wanted() as usize] {
            intent.thwarted = Some(number.clone());
        }
        let is_exponent =
            spelling.iter().find(|byte| !byte.is_ascii_digit()).is_some_and(|byte| b"eE".contains(byte))
                && starts(model, allowed).any(|byte| byte == b'E');
        match intent
            .thwarted
            .take_if(|it| intent.is_meant && (is_exponent || number.len() > it.len() + MOST_FORCED_DIGITS))
        {
            Some(number) => Err(ForbiddenNumber { field: self.compiled.field, number }),
            None => Ok(()),
        }
    }

    /// The digits, points and signs with which the answer ends.
    fn last_number(&self, model: &Model) -> String {
        let bytes = self.backwards(model).take_while(|byte| byte.is_ascii_digit() || b".-".contains(byte));
        Vec::from_iter(bytes.take(LONGEST_NUMBER)).into_iter().rev().map(char::from).collect()
    }

    fn backwards(&self, model: &Model) -> impl Iterator<Item = u8> {
        self.tokens.iter().rev().flat_map(|&token| model.token_spelling(token).into_iter().rev())
    }
}

/// A model that is lost, and would write anything, has none.
fn has_number_in_mind(model: &Model, logits: &[f32]) -> bool {
    let is_numeric =
        |token| matches!(first_byte(model, token), byte if byte.is_ascii_digit() || ENDINGS.contains(&byte));
    let numeric = Logprobs::of(0, logits, LIKELIEST).top.into_iter().filter(|&(token, _)| is_numeric(token));
    numeric.map(|(_, logprob)| libm::expf(logprob)).sum::<f32>() > 0.5
}

/// The first byte of each token that is `allowed`.
fn starts(model: &Model, allowed: &[bool]) -> impl Iterator<Item = u8> {
    (0..).zip(allowed).filter(|(_, is_allowed)| **is_allowed).map(|(token, _)| first_byte(model, token))
}

fn goes_on(byte: u8) -> bool {
    byte.is_ascii_digit() || b".eE".contains(&byte)
}

fn first_byte(model: &Model, token: u32) -> u8 {
    model.token_spelling(token).first().copied().unwrap_or_default()
}
