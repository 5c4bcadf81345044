//! Ends a model's thoughts when they have had their tokens, by writing their end for it.

use super::{AnswerFormat, AnswerReader, ThoughtFormat, atem, harmony, inkling};
use crate::{InputError, Model};

/// Follows one answer. A [`Sampler`](crate::Sampler) obeys it.
#[derive(Clone)]
pub struct ThoughtBudget {
    reader: AnswerReader,
    thoughts: ThoughtFormat,
    /// Tags count, as they do in an answer's usage.
    tokens_left: usize,
    closing: Vec<u32>,
    /// How much of `closing` has been written.
    closed: usize,
    /// The name of one of harmony's channels comes next.
    is_at_channel: bool,
    /// In ATEM, the names of the tools, and what has been written of a header after the turn's first.
    tools: Vec<String>,
    header: Option<Vec<u8>>,
}

impl ThoughtBudget {
    /// `None` if the model does not think aloud.
    pub fn new(model: &Model, format: &AnswerFormat, tokens: u32) -> Result<Option<Self>, InputError> {
        let closing = match format.thoughts {
            ThoughtFormat::None => return Ok(None),
            ThoughtFormat::Tags(tags) => tags.close().into(),
            // The next header says whether a call follows, and that is the model's choice.
            ThoughtFormat::Harmony if format.may_call => harmony::NEXT_MESSAGE.into(),
            ThoughtFormat::Harmony => [harmony::NEXT_MESSAGE, harmony::ANSWERS[0]].concat(),
            ThoughtFormat::Atem if format.may_call => atem::NEXT_MESSAGE.into(),
            ThoughtFormat::Atem => [atem::NEXT_MESSAGE, atem::ANSWERS[0]].concat(),
            ThoughtFormat::Inkling if format.may_call => inkling::END.into(),
            ThoughtFormat::Inkling => [inkling::END, inkling::ANSWER].concat(),
        };
        let closing = model.try_encode(&closing, false)?;
        let reader = AnswerReader::new(format.clone());
        Ok(Some(ThoughtBudget {
            reader,
            thoughts: format.thoughts,
            tokens_left: tokens as usize,
            closing,
            closed: 0,
            is_at_channel: false,
            tools: format.tool_names().map(Into::into).collect(),
            header: None,
        }))
    }

    /// The token that must come next, if any.
    pub(crate) fn due(&self) -> Option<u32> {
        let is_spent = self.reader.is_thinking() && self.tokens_left <= self.closing.len();
        self.closing.get(self.closed).copied().filter(|_| is_spent || self.closed > 0)
    }

    /// Keeps harmony's thoughts from beginning again once they are spent. An answer and a call both have another channel.
    pub(crate) fn forbid_more(&self, model: &Model, allowed: &mut [bool]) {
        if self.is_at_channel && self.tokens_left <= self.closing.len() {
            let channel = &harmony::THOUGHTS.as_bytes()[harmony::CHANNEL.len()..];
            for (token, is_allowed) in (0..).zip(&mut *allowed).filter(|(_, is_allowed)| **is_allowed) {
                *is_allowed = model.token_bytes(token).first() != channel.first();
            }
        }
        if self.thoughts == ThoughtFormat::Inkling && self.tokens_left <= self.closing.len() {
            let tokens = model.try_encode(inkling::THINKING, false).unwrap_or_default();
            if let [token] = tokens[..] {
                allowed[token as usize] = false;
            }
        }
        // In ATEM, no recipient may then begin as `self` does, unless a tool does.
        if let Some(header) = self.header.as_ref().filter(|_| self.tokens_left <= self.closing.len()) {
            for (token, is_allowed) in (0..).zip(allowed).filter(|(_, is_allowed)| **is_allowed) {
                let header = [&header[..], &model.token_bytes(token)].concat();
                let begun = header.strip_prefix(b"assistant to=").filter(|begun| begun.starts_with(b"s"));
                *is_allowed =
                    begun.is_none_or(|begun| self.tools.iter().any(|it| it.as_bytes().starts_with(begun)));
            }
        }
    }

    /// Takes the answer's next token. That may be another than the one that was due, as a grammar lets no letter be cut in two.
    pub(crate) fn push(&mut self, model: &Model, token: u32) {
        self.closed = if self.due() == Some(token) { (self.closed + 1) % self.closing.len() } else { 0 };
        self.is_at_channel = model.token_spelling(token) == harmony::CHANNEL.as_bytes();
        let spelling = model.token_spelling(token);
        self.header = match self.header.take() {
            _ if spelling == harmony::START.as_bytes() && self.thoughts == ThoughtFormat::Atem => {
                Some(Vec::new())
            }
            header => {
                header.filter(|_| spelling != harmony::MESSAGE.as_bytes()).map(|it| [it, spelling].concat())
            }
        };
        let was_thinking = self.reader.is_thinking();
        self.reader.push(model, token);
        let is_thought = was_thinking || self.reader.is_thinking();
        self.tokens_left = self.tokens_left.saturating_sub(is_thought.into());
    }
}
