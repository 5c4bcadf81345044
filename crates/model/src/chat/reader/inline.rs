//! Reads an answer that is thoughts in tags, then text, then calls. Any of them may be missing.

use super::calls::CallReader;
use super::{Parts, Unread};
use crate::chat::{AnswerFormat, Start, ThoughtFormat};

#[derive(Clone, Debug)]
pub enum InlineReader {
    BeforeThoughts,
    /// In the line breaks that follow the opening tag.
    OpeningThoughts,
    Thoughts,
    /// In those that follow the closing tag.
    BeforeText,
    /// A call may yet begin.
    Text,
    /// No call can begin any more.
    OnlyText,
    Calls(CallReader),
}

impl InlineReader {
    pub fn new(start: Start) -> InlineReader {
        match start {
            Start::BeforeThoughts => InlineReader::BeforeThoughts,
            Start::InThoughts => InlineReader::OpeningThoughts,
            Start::AfterThoughts => InlineReader::BeforeText,
            Start::InAnswer => InlineReader::Text,
        }
    }

    pub fn is_thinking(&self) -> bool {
        matches!(self, InlineReader::OpeningThoughts | InlineReader::Thoughts)
    }

    /// Reads up to the end of its state. `None` if that takes more text.
    pub fn step(&mut self, format: &AnswerFormat, unread: &mut Unread, parts: &mut Parts) -> Option<()> {
        *self = match (&mut *self, format.thoughts) {
            (Self::BeforeThoughts, ThoughtFormat::Tags(tags)) => {
                let openings = tags.openings();
                unread.is_at(&openings)?;
                unread.skip(&openings).map_or(Self::BeforeText, |_| Self::OpeningThoughts)
            }
            (Self::OpeningThoughts, _) => unread.skip_line_breaks().map(|()| Self::Thoughts)?,
            (Self::Thoughts, ThoughtFormat::Tags(tags)) => {
                unread.move_until_blank_and(&[tags.close()], &mut parts.thoughts)?;
                unread.skip(&[tags.close()]).map(|_| Self::BeforeText)?
            }
            (Self::BeforeText, _) => unread.skip_line_breaks().map(|()| Self::Text)?,
            (Self::Text, _) => Self::after_text(format, unread, &mut parts.text)?,
            (Self::Calls(calls), _) => return calls.step(format, unread, parts),
            _ => {
                parts.text += &unread.take_all();
                return None;
            }
        };
        Some(())
    }

    /// Gives out what was still held back when the answer ended.
    pub fn finish(&self, rest: &str, parts: &mut Parts) {
        match self {
            Self::Thoughts => parts.thoughts += rest,
            Self::Calls(_) => {}
            _ => parts.text += rest,
        }
    }

    fn after_text(format: &AnswerFormat, unread: &mut Unread, text: &mut String) -> Option<InlineReader> {
        let Some(calls) = &format.calls else { return Some(Self::OnlyText) };
        let is_call = match calls.marker() {
            Some(_) if format.has_free_text => {
                unread.move_until_blank_and(&calls.markers(), text).map(|()| true)?
            }
            Some(_) => unread.is_at(&calls.markers())?,
            None => unread.is_at(&calls.openings())?,
        };
        Some(if is_call { Self::Calls(CallReader::default()) } else { Self::OnlyText })
    }
}
