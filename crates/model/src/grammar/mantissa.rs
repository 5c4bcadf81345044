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
    /// Where a valid number may not go on as the model wants, the next best token could add digits that it never meant. So such a number
    /// ends there, or fails if the model wants a second point, or a fraction where only zeros are `allowed`.
    /// An integer may still get more digits, as when the model is denied the commas of 1,234,567.
    pub(crate) fn keep_fraction(
        &mut self,
        model: &Model,
        allowed: &mut [bool],
        logits: &[f32],
        wanted: impl FnOnce() -> u32,
    ) -> Result<(), ForbiddenNumber> {
        let number = self.last_number(model);
        let may_end = number.ends_with(|last: char| last.is_ascii_digit())
            && starts(model, allowed).all(|byte| goes_on(byte) || AFTER_VALUE.contains(&byte))
            && starts(model, allowed).any(goes_on)
            && !starts(model, allowed).all(goes_on);
        let is_at_point = std::mem::replace(&mut self.may_end_number, may_end) && number.ends_with('.');
        let wanted = (may_end || is_at_point).then(wanted);
        let Some(wanted) = wanted.filter(|&it| !allowed[it as usize] && has_number_in_mind(model, logits))
        else {
            return Ok(());
        };
        let (spelling, has_point) = (model.token_spelling(wanted), number.contains('.'));
        let more = spelling.into_iter().take_while(|&byte| byte.is_ascii_digit() || byte == b'.');
        let more = String::from_iter(more.map(char::from));
        let is_significant = |byte| matches!(byte, b'1'..=b'9');
        let loses_fraction = more.bytes().any(is_significant)
            && !starts(model, allowed).any(is_significant)
            && number.trim_end_matches('0').ends_with('.');
        if loses_fraction || has_point && more.starts_with('.') {
            return Err(ForbiddenNumber { field: self.compiled.field, number: number + &more });
        }
        for (token, is_allowed) in (0..).zip(allowed).filter(|(_, is_allowed)| may_end && **is_allowed) {
            *is_allowed = match first_byte(model, token) {
                b'0'..=b'9' => !has_point || !more.is_empty(),
                b'.' => more.starts_with('.'),
                byte => !goes_on(byte),
            };
        }
        Ok(())
    }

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
        if has_number_in_mind(model, logits) && !allowed[wanted() as usize] {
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
        let number = self.last_number(model);
        let is_open = number.ends_with(|last: char| last.is_ascii_digit())
            && starts(model, allowed).all(goes_on)
            && starts(model, allowed).any(|byte| byte == b'E');
        // A string's escape has digits too.
        (is_open && self.backwards(model).nth(number.len()) != Some(b'u')).then_some(number)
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
