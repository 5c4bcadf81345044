//! The number with which an answer ends, and how to ask the matcher about other spellings of it.

use super::matchers::Next;
use super::numbers::Way;
use super::{Grammar, GrammarError};

/// It may turn out to be part of a string.
pub struct OpenNumber {
    pub text: Vec<u8>,
    /// The index of the token in which it begins, and what that has before it.
    pub first: usize,
    pub head: Vec<u8>,
}

impl Grammar {
    /// Tokens on trial count.
    pub(super) fn open_number(&self) -> Option<OpenNumber> {
        let earliest = if self.settled > self.begun { self.settled } else { 0 };
        let tokens = Vec::from_iter(self.tokens[earliest..].iter().chain(&self.on_trial).rev().map_while({
            let mut is_in_run = true;
            move |&token| {
                let bytes = is_in_run.then(|| self.bytes_of(&[token]))?;
                is_in_run = bytes.iter().all(is_in_number);
                Some(bytes)
            }
        }));
        let mut head = Vec::from_iter(tokens.iter().rev().flatten().copied());
        let length = numbers_in(&head).last().filter(|it| it.end == head.len())?.len();
        let (mut first, mut spelt) = (self.tokens.len() + self.on_trial.len(), 0);
        for bytes in &tokens {
            if spelt < length {
                (first, spelt) = (first - 1, spelt + bytes.len());
            }
        }
        head.drain(..head.len() - spelt);
        Some(OpenNumber { text: head.split_off(spelt - length), first, head })
    }

    /// Whether the rules have a number after `head`. Free text takes any number of flags, and all else takes at most one.
    pub(super) fn has_number_after(&self, head: &[u8]) -> Result<bool, GrammarError> {
        let takes = |flags: Vec<u8>| self.probe(&[head, &flags].concat()).map(|next| next.is_some());
        Ok(takes(Way::Plain.flags())? && !takes([Way::Library.flags(), Way::Plain.flags()].concat())?)
    }

    /// What may follow `head` and then `number`, if that is written in this `way`.
    pub(super) fn probe_number(
        &self,
        head: &[u8],
        way: Way,
        number: &[u8],
    ) -> Result<Option<Next>, GrammarError> {
        self.probe(&[head, &way.flags(), number].concat())
    }

    pub(super) fn may_end_number(&self, head: &[u8], way: Way, number: &[u8]) -> Result<bool, GrammarError> {
        let may_end = |next: Next| next.is_end || !next.letters.iter().all(is_in_number);
        Ok(!number.is_empty() && self.probe_number(head, way, number)?.is_some_and(may_end))
    }

    /// Forbids the tokens that add to a number, and says true, unless no others are `allowed`.
    pub(super) fn keep_endings(&self, allowed: &mut Vec<bool>) -> bool {
        let is_ending = |token| !self.bytes_of(&[token]).first().is_some_and(is_in_number);
        let endings = Vec::from_iter((0..).zip(&*allowed).map(|(token, &it)| it && is_ending(token)));
        endings.contains(&true).then(|| *allowed = endings).is_some()
    }
}

/// The parts of `text` that may be numbers, or their starts.
pub fn numbers_in(text: &[u8]) -> impl Iterator<Item = std::ops::Range<usize>> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + text[end..].iter().position(|byte| byte.is_ascii_digit() || *byte == b'-')?;
        end = start + text[start..].iter().take_while(|byte| is_in_number(byte)).count();
        Some(start..end)
    })
}

pub fn is_in_number(byte: &u8) -> bool {
    b"0123456789.-+eE".contains(byte)
}
