//! What a grammar leaves to a model whose own choice it forbids. That is its whole mask, except within a number.
//!
//! `2.5e6` is an integer, so the rules let an integer begin with `2.5`. If the model then wants to stop, the mask has only ways to an
//! exponent. So a number in which the model is overruled ends there if it is valid, and else goes on under the rules for numbers with no
//! exponent. If none of those begins so, or the model wants no further digit, the number ends too, and its text is [amended](Amendment).

use super::{Grammar, GrammarError};
use crate::PickError;

/// What a number with no exponent is made of.
const PLAIN: &[u8] = b"0123456789.-";

/// A change to the number with which an answer ends. Its tokens stay as they are, so only a [reader](crate::AnswerReader::amend) shows it.
#[derive(Clone, Debug, PartialEq)]
pub struct Amendment {
    /// How many bytes it loses.
    pub dropped: usize,
    /// What comes in their place.
    pub added: String,
    /// The matcher's tokens from this index on are replaced by these.
    replacement: (usize, Vec<u32>),
}

/// The caller has begun the answer with a number that only an exponent could make valid, and the model adds none.
#[derive(Debug, thiserror::Error)]
#[error("the assistant's last message has begun the number {number}, which the schema forbids")]
pub struct ForbiddenNumber {
    /// The field of the [`Chat`](crate::Chat) that has the schema.
    pub field: &'static str,
    number: String,
}

/// The number with which an answer ends.
struct Number {
    text: String,
    /// The index of the token in which it begins, and what that has before it.
    first: usize,
    head: String,
}

impl Grammar {
    /// Changes what is `allowed` next, since the model has `wanted` another token. That holds once the amendment, if any, is [made](Self::amend).
    pub(crate) fn overrule(
        &mut self,
        wanted: u32,
        allowed: &mut Vec<bool>,
    ) -> Result<Option<Amendment>, PickError> {
        let Some(number) = self.last_number() else { return Ok(None) };
        let written = self.tokens[number.first..].to_vec();
        let generated = self.tokens[self.begun.max(number.first)..].iter();
        let generated: usize = generated.map(|&token| self.compiled.model.token_spelling(token).len()).sum();
        let mut amendment = None;
        if self.begin_plainly(&number)? && !self.keep_endings(allowed) {
            let rest = self.follow(number.text.as_bytes())?;
            // A model that is made to go on with a number that it has finished may never end it.
            let is_finished =
                !self.compiled.model.token_spelling(wanted).first().is_some_and(u8::is_ascii_digit);
            let letter = rest.first().copied().or(is_finished.then_some(b'0'));
            amendment = letter.map(|letter| self.complete(letter)).transpose()?.map(|added| {
                let replacement = (number.first, self.tokens[number.first..].into());
                Amendment { dropped: rest.len(), added, replacement }
            });
            *allowed = self.allowed(allowed.len() as u32)?;
            self.keep_endings(allowed);
        }
        self.rewind(number.first)?;
        self.consume(&written)?;
        if amendment.as_ref().is_some_and(|it| it.dropped > generated) {
            return Err(ForbiddenNumber { field: self.compiled.field, number: number.text }.into());
        }
        Ok(amendment)
    }

    pub(crate) fn amend(
        &mut self,
        Amendment { replacement: (first, tokens), .. }: &Amendment,
    ) -> Result<(), GrammarError> {
        self.rewind(*first)?;
        self.consume(tokens)
    }

    /// It may turn out to be part of a string.
    fn last_number(&self) -> Option<Number> {
        let (mut run, mut start) = (Vec::new(), None);
        for (index, &token) in self.tokens.iter().enumerate().rev() {
            let spelling = self.compiled.model.token_spelling(token);
            run.splice(..0, spelling.iter().copied());
            if number_start(&run) < spelling.len() {
                start = Some((index, run.len()));
            }
            if !spelling.iter().all(is_in_number) {
                break;
            }
        }
        let (first, length) = start?;
        let mut head = String::from_utf8(run.split_off(run.len() - length)).ok()?;
        Some(Number { text: head.split_off(number_start(head.as_bytes())), first, head })
    }

    /// Goes back to the start of `number`, and into the rules for one with no exponent. False if no number begins there.
    fn begin_plainly(&mut self, number: &Number) -> Result<bool, GrammarError> {
        // The matcher's own token, which follows the one for the end.
        let flag = self.compiled.model.info().vocabulary + 1;
        self.rewind(number.first)?;
        self.consume(&self.spell(&self.compiled.model.markers().flagged(&number.head))?)?;
        if !self.mask()?(flag) {
            return Ok(false);
        }
        self.consume(&[flag])?;
        // Free text takes any number of flags, and markup takes no digit after one.
        Ok(!self.mask()?(flag) && !self.allowed_letters(PLAIN)?.is_empty())
    }

    /// Takes as much of `number` as the rules allow, and gives the rest.
    fn follow<'n>(&mut self, mut number: &'n [u8]) -> Result<&'n [u8], GrammarError> {
        while let Some(&(_, token)) = self.allowed_letters(&number[..number.len().min(1)])?.first() {
            self.consume(&[token])?;
            number = &number[1..];
        }
        Ok(number)
    }

    /// Adds to a number until it may end, and gives what that took. Of letters that do as well, it takes the nearest to `wanted`, and later to 0.
    fn complete(&mut self, mut wanted: u8) -> Result<String, GrammarError> {
        let mut added = String::new();
        while !self.may_end_number()? {
            let mut ways = Vec::new();
            for (letter, token) in self.allowed_letters(PLAIN)? {
                self.consume(&[token])?;
                ways.push((
                    !self.may_end_number()?,
                    !letter.is_ascii_digit(),
                    letter.abs_diff(wanted),
                    letter,
                    token,
                ));
                self.rewind(self.tokens.len() - 1)?;
            }
            let (.., letter, token) =
                ways.into_iter().min().ok_or_else(|| self.stuck("a number has no end"))?;
            self.consume(&[token])?;
            added.push(letter.into());
            wanted = b'0';
        }
        Ok(added)
    }

    /// Those of `letters` that may come next, each with its token.
    fn allowed_letters(&self, letters: &[u8]) -> Result<Vec<(u8, u32)>, GrammarError> {
        let (allows, mut allowed) = (self.mask()?, Vec::new());
        for &letter in letters {
            let tokens = self.spell(&char::from(letter).to_string())?;
            allowed.extend(tokens.first().filter(|&&token| allows(token)).map(|&token| (letter, token)));
        }
        Ok(allowed)
    }

    fn may_end_number(&self) -> Result<bool, GrammarError> {
        let (allows, end) = (self.mask()?, self.compiled.model.info().vocabulary);
        Ok(allows(end) || (0..end).any(|token| allows(token) && self.is_ending(token)))
    }

    /// Forbids the tokens that add to a number, and says true, unless no others are `allowed`.
    fn keep_endings(&self, allowed: &mut Vec<bool>) -> bool {
        let endings = Vec::from_iter((0..).zip(&*allowed).map(|(token, &it)| it && self.is_ending(token)));
        endings.contains(&true).then(|| *allowed = endings).is_some()
    }

    pub(super) fn is_ending(&self, token: u32) -> bool {
        !self.compiled.model.token_spelling(token).first().is_some_and(is_in_number)
    }

    /// Whether a number may be under way after `token`.
    pub(super) fn leaves_number_open(&self, token: u32) -> bool {
        self.compiled.model.token_spelling(token).last().is_some_and(is_in_number)
    }
}

/// Where the bytes begin with which `text` ends, and which may be a number or the start of one.
pub(crate) fn number_start(text: &[u8]) -> usize {
    let run = text.len() - text.iter().rev().take_while(|byte| is_in_number(byte)).count();
    let start = text[run..].iter().position(|byte| byte.is_ascii_digit() || *byte == b'-');
    start.map_or(text.len(), |at| run + at)
}

fn is_in_number(byte: &u8) -> bool {
    PLAIN.contains(byte) || b"eE+".contains(byte)
}
