//! A value's closing tag in the middle of a line, in a format that gives the tag a line of its own.
//!
//! Models sometimes leave out the line break before it, so the rules end the value there. But if the model goes on with more than a
//! line break or another tag, it was part of the string. The matcher is then given a misspelt tag, since its lexer never looks ahead.

use super::numbers::Way;
use super::{Grammar, GrammarError, Pardon};

impl Grammar {
    /// What lets a token stand that the matcher does not take, if it only goes on with a string after such a tag.
    pub(super) fn try_inner_tag(&mut self, wanted: u32) -> Result<Option<Pardon>, GrammarError> {
        let Some(tag) = self.compiled.lone_tag.clone().filter(|_| self.on_trial.is_empty()) else {
            return Ok(None);
        };
        let first = self.tokens.len().saturating_sub(tag.len() + 1);
        let mut text = self.bytes_of(&[&self.tokens[first..], &[wanted]].concat());
        let is_inner = |around: &[u8]| match around {
            [before, middle @ .., after] => {
                middle == tag.as_bytes() && *before != b'\n' && !b"\n<\x7F".contains(after)
            }
            _ => false,
        };
        let Some(at) = text.windows(tag.len() + 2).rposition(is_inner) else { return Ok(None) };
        text[at + tag.len()] = b'?';
        // Only a string that nothing binds takes so many flags, and only in such a one is the misspelling harmless.
        let flagged = [text.clone(), Way::Library.flags(), Way::Plain.flags()].concat();
        Ok(self.from(first, |this| this.probe(&flagged))?.map(|_| Pardon::Respelt { first, text }))
    }
}
