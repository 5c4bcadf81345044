//! Takes an answer apart as it streams: into thoughts, text and tool calls.
//!
//! An answer that may have calls was sampled under a [`Grammar`](crate::Grammar), so a call that has begun is well
//! formed, and only calls follow it. Any other answer may be anything. Nothing that was given out is ever taken back.

mod arguments;
mod calls;
mod elements;
mod harmony;
mod inline;
mod json;
mod parts;
mod pythonic;
mod quotations;
mod quoted;
mod unbound;
mod unread;

use super::AnswerFormat;
use crate::{Model, Utf8Stream};
use harmony::HarmonyReader;
use inline::InlineReader;
pub(crate) use json::PYTHON_WORDS;
pub use parts::{CallPiece, Parts};
use quotations::Quotations;
use unread::Unread;

/// Reads one answer.
#[derive(Clone)]
pub struct AnswerReader {
    format: AnswerFormat,
    utf8: Utf8Stream,
    quotations: Quotations,
    unread: Unread,
    markup: Markup,
    /// The thoughts and the text so far, if the answer may have calls.
    given: Parts,
    /// The latest token ends a turn.
    has_ended: bool,
}

#[derive(Clone)]
enum Markup {
    Inline(InlineReader),
    Harmony(HarmonyReader),
}

impl AnswerReader {
    /// For an answer that has not begun.
    pub fn new(format: AnswerFormat) -> AnswerReader {
        let markup = match format.thoughts {
            thoughts if thoughts.has_messages() => Markup::Harmony(HarmonyReader::new(&format)),
            _ => Markup::Inline(InlineReader::new(&format)),
        };
        AnswerReader {
            format,
            utf8: Utf8Stream::default(),
            quotations: Quotations::default(),
            unread: Unread::default(),
            markup,
            given: Parts::default(),
            has_ended: false,
        }
    }

    /// Takes the answer's next token, and gives what is now sure.
    pub fn push(&mut self, model: &Model, token: u32) -> Parts {
        self.has_ended = model.info().end_tokens.contains(&token);
        let spell = if self.is_markup(model, token) { Model::token_spelling } else { Model::token_bytes };
        let text = self.utf8.push(&spell(model, token));
        let text = self.quotations.part(text, model.markers(), |spelling| self.format.mentions(spelling));
        let parts = self.read(&text);
        self.quotations.join(parts)
    }

    /// Whether this next `token` is a control token that is neither text nor markup.
    pub fn passes_over(&self, model: &Model, token: u32) -> bool {
        model.token_bytes(token).is_empty() && !self.is_markup(model, token)
    }

    fn is_markup(&self, model: &Model, token: u32) -> bool {
        self.expects_markup()
            && !model.info().end_tokens.contains(&token)
            && str::from_utf8(&model.token_spelling(token))
                .is_ok_and(|spelling| self.format.mentions(spelling))
    }

    /// Whether the tokens so far end within thoughts.
    pub fn is_thinking(&self) -> bool {
        match &self.markup {
            Markup::Inline(reader) => reader.is_thinking(),
            Markup::Harmony(reader) => reader.is_thinking(),
        }
    }

    /// What was still held back when the answer ended.
    pub fn finish(&mut self) -> Parts {
        let rest = self.utf8.finish();
        let (mut parts, rest) = (self.read(&rest), self.unread.take_all());
        match &self.markup {
            Markup::Inline(reader) => {
                parts.append(reader.finish(&self.format, &self.given, rest, self.has_ended))
            }
            Markup::Harmony(reader) => reader.finish(&rest, &mut parts),
        }
        self.quotations.join(parts)
    }

    /// Reads all the tokens of an answer at once.
    pub fn read_whole(mut self, model: &Model, tokens: &[u32]) -> Parts {
        let mut whole = Parts::default();
        tokens.iter().for_each(|&token| whole.append(self.push(model, token)));
        whole.append(self.finish());
        whole
    }

    /// As if each token of an answer had `size` letters.
    #[cfg(test)]
    pub(crate) fn read_in_chunks(mut self, text: &str, size: usize) -> Parts {
        let (mut whole, letters) = (Parts::default(), Vec::from_iter(text.chars()));
        letters.chunks(size).for_each(|chunk| whole.append(self.read(&String::from_iter(chunk))));
        self.has_ended = true;
        whole.append(self.finish());
        whole
    }

    /// A grammar takes a control token for its spelling, and so must we. Without one, markup ends with the thoughts.
    fn expects_markup(&self) -> bool {
        let is_in_text =
            matches!(self.markup, Markup::Inline(InlineReader::BeforeText | InlineReader::OnlyText));
        !is_in_text || self.format.may_call || !self.format.has_free_text
    }

    fn read(&mut self, text: &str) -> Parts {
        let (AnswerReader { format, unread, markup, given, .. }, mut parts) = (self, Parts::default());
        unread.push(text);
        while match markup {
            Markup::Inline(reader) => reader.step(format, unread, &mut parts).is_some(),
            Markup::Harmony(reader) => reader.step(format, unread, &mut parts).is_some(),
        } {}
        if format.may_call {
            given.thoughts += &parts.thoughts;
            given.text += &parts.text;
        }
        parts
    }
}
