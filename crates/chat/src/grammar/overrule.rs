//! What comes of the token that a model wants.
//!
//! The matcher's rules lack some valid answers, since no mask can tell them from invalid ones in time. A token of such an answer is
//! *pardoned*. After any other that is forbidden, the model draws again, from those that change its answer least.

use super::matchers::Next;
use super::redraw::keep_only;
use super::{Grammar, GrammarError};
use crate::PickError;

/// How a token stands that the matcher does not take.
#[derive(Clone)]
pub enum Pardon {
    /// It is part of a number [on trial](super::trial).
    OnTrial,
    /// The matcher takes `text` in place of this token, and of those from the index `first` on.
    Respelt { first: usize, text: Vec<u8> },
    /// It completes the answer, and only has blank space after that.
    Last,
}

impl Grammar {
    /// Changes what is `allowed` next, now that the model has `wanted` a token. That stands if it is allowed afterwards.
    ///
    /// It says how many of the answer's tokens it has taken back. If any, the next is drawn in the place of the first of them.
    pub(crate) fn rule(&mut self, wanted: u32, allowed: &mut Vec<bool>) -> Result<usize, PickError> {
        self.pardon = None;
        if let Some(only) =
            self.way_out_of_thoughts(wanted)?.filter(|&it| allowed[it as usize] || self.is_end(it))
        {
            allowed.fill(false);
            allowed[only as usize] = true;
        } else if let Some(redraw) = self.redraw.take() {
            self.lead(redraw, wanted, allowed)?;
        } else if allowed[wanted as usize] && self.on_trial.is_empty() {
            self.pardon = self.try_spelling(wanted, false)?.map(|pardon| (wanted, pardon));
        } else {
            let Some(pardon) = self.find_pardon(wanted)? else { return self.overrule(wanted, allowed) };
            self.pardon = Some((wanted, pardon));
            allowed[wanted as usize] = true;
        }
        Ok(0)
    }

    fn find_pardon(&mut self, wanted: u32) -> Result<Option<Pardon>, GrammarError> {
        if self.compiled.banned.contains(&wanted) {
            return Ok(None);
        }
        if self.on_trial.is_empty() && self.is_whole_but_for_blank(&self.bytes_of(&[wanted]))? {
            return Ok(Some(Pardon::Last));
        }
        if let Some(pardon) = self.try_inner_tag(wanted)? {
            return Ok(Some(pardon));
        }
        self.try_spelling(wanted, true)?.map_or_else(|| self.try_early_key(wanted), |pardon| Ok(Some(pardon)))
    }

    /// Whether `text` completes the answer before its last blank space. Many vocabularies join a line break to the signs before it.
    ///
    /// The rules do not have that space, since each answer would then take another token to end.
    pub(super) fn is_whole_but_for_blank(&self, text: &[u8]) -> Result<bool, GrammarError> {
        let rest = without_last_blank(text);
        let is_after_number = rest.last().map_or_else(|| self.open_number().is_some(), u8::is_ascii_digit);
        let is_whole = |next: Next| next.is_end && (next.letters.is_empty() || is_after_number);
        Ok(rest.len() < text.len() && self.probe(rest)?.is_some_and(is_whole))
    }

    fn overrule(&mut self, wanted: u32, allowed: &mut Vec<bool>) -> Result<usize, PickError> {
        self.was_overruled = true;
        let count = self.overrule_number(wanted, allowed)?;
        let text = self.bytes_of(&[wanted]);
        let rest = without_last_blank(&text);
        // No words may follow a call, and their second choice might be another call.
        if self.compiled.may_call && self.is_word_after_call(wanted)? {
            keep_only(allowed, self.compiled.end_tokens.iter().copied());
        }
        // The second choice for `",` and three line breaks might go on with the string.
        if count == 0 && (1..text.len()).contains(&rest.len()) && self.probe(rest)?.is_some() {
            keep_only(allowed, self.spell(rest)?.into_iter().take(1));
        }
        Ok(count)
    }

    fn is_word_after_call(&self, token: u32) -> Result<bool, GrammarError> {
        let text = String::from_utf8(self.compiled.model.token_bytes(token).to_vec()).unwrap_or_default();
        let is_word =
            text.trim_start().starts_with(|first: char| !first.is_control() && !"<[{,;".contains(first));
        // Free text may end too, but it also takes digits.
        Ok(is_word && self.probe(&[])?.is_some_and(|next| next.is_end && !next.letters.contains(&b'0')))
    }

    /// A number that is valid ends where the model is overruled, so that it gains no exponent. Any other is drawn again.
    fn overrule_number(&mut self, wanted: u32, allowed: &mut Vec<bool>) -> Result<usize, PickError> {
        let Some(number) = self.open_number() else { return Ok(0) };
        let (first, head, vocabulary) = (number.first, &number.head, allowed.len() as u32);
        if !self.from(first, |this| this.has_number_after(head))?
            || self.on_trial.is_empty() && self.keep_endings(allowed)
        {
            return Ok(0);
        }
        if let Some(usual) = self.from(first, |this| this.respell(head, &number.text))? {
            self.replace(first, &[&head[..], &usual].concat())?;
            *allowed = self.allowed(vocabulary)?;
            self.keep_endings(allowed);
            return Ok(0);
        }
        match self.take_back(number, wanted)? {
            0 => self.rule(wanted, allowed),
            count => Ok(count),
        }
    }
}

fn without_last_blank(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|byte| !b" \t\r\n".contains(byte)).map_or(0, |last| last + 1)]
}
