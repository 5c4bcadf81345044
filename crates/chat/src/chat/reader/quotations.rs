//! Markup that has a token of its own, and that the model spells in other tokens, is a quotation. A wedge keeps it from being read
//! as markup, and is taken out of what is given out.

use super::{CallPiece, Parts};
use crate::controls::Controls;

/// Unicode keeps it for a program's own use.
const WEDGE: char = '\u{FDD1}';

#[derive(Clone, Default)]
pub struct Quotations {
    /// The end of the text so far, from where a spelling may have begun.
    tail: String,
    /// How many wedges have yet to come out.
    wedges: usize,
}

impl Quotations {
    /// The `text` of the next token, with a wedge before it if it would finish one of the `markers` that `is_markup`.
    pub fn part(&mut self, text: String, markers: &Controls, is_markup: impl Fn(&str) -> bool) -> String {
        let seam = self.tail.len();
        self.tail += &text;
        let is_quoted = markers
            .find_in(&self.tail)
            .any(|(at, spelling)| at < seam && seam < at + spelling.len() && is_markup(spelling));
        self.tail.drain(..markers.first_unfinished(&self.tail));
        self.wedges += usize::from(is_quoted);
        if is_quoted { format!("{WEDGE}{text}") } else { text }
    }

    pub fn join(&mut self, mut parts: Parts) -> Parts {
        let calls = parts.calls.iter_mut().map(|(CallPiece::Begin(text) | CallPiece::Arguments(text))| text);
        for text in [&mut parts.thoughts, &mut parts.text].into_iter().chain(calls) {
            text.retain(|letter| {
                let is_wedge = letter == WEDGE && self.wedges > 0;
                self.wedges -= usize::from(is_wedge);
                !is_wedge
            });
        }
        parts
    }
}
