//! Keys that a schema does not name, before one that it requires.
//!
//! The rules allow only a few, or a weak model that is not let out of the object would write keys of its own for ever. But a model that
//! has never been overruled may be writing a valid answer. For it, a token that no model has is slipped in before each further key.

use super::{Grammar, GrammarError, Pardon};

/// That token, in the rules.
pub const LEAVE: &str = "<leave>";
/// How far back the key's start is sought. A key is taken for a named one for as long as it begins alike.
const MOST_TOKENS_OF_KEY: usize = 64;

/// The same in a text for the matcher.
pub fn leave() -> Vec<u8> {
    [&[llguidance::toktrie::TokTrie::SPECIAL_TOKEN_MARKER], LEAVE.as_bytes()].concat()
}

impl Grammar {
    /// What lets a token stand that the matcher does not take, if it is only part of one key too many.
    pub(super) fn try_early_key(&mut self, wanted: u32) -> Result<Option<Pardon>, GrammarError> {
        if self.was_overruled
            || !self.on_trial.is_empty()
            || self.is_end(wanted)
            || !self.compiled.lark.contains(LEAVE)
        {
            return Ok(None);
        }
        let first = self.tokens.len().saturating_sub(MOST_TOKENS_OF_KEY);
        let text = self.bytes_of(&[&self.tokens[first..], &[wanted]].concat());
        self.from(first, |this| {
            // A key follows a sign or blank space.
            for start in (0..text.len()).rev().filter(|&at| at == 0 || !text[at - 1].is_ascii_alphanumeric())
            {
                let text = [&text[..start], &leave(), &text[start..]].concat();
                if this.probe(&text)?.is_some() {
                    return Ok(Some(Pardon::Respelt { first, text }));
                }
            }
            Ok(None)
        })
    }
}
