//! A model that wants to end its turn within its thoughts, where a call or a format is demanded.
//!
//! No rule binds thoughts, since a call in them may be a draft that the model goes on to reject. Models do leave out the closing tag,
//! though. So the turn may end there if it ends with valid calls. Otherwise the thoughts are closed for it, and the answer follows.

use super::{Grammar, GrammarError};
use crate::chat::{ThoughtFormat, atem, harmony, inkling};
use crate::{AnswerFormat, AnswerReader, Model};

/// Follows an answer until its thoughts are over.
#[derive(Clone)]
pub struct OpenThoughts {
    reader: AnswerReader,
    closing: &'static str,
    /// What is left to write of that, once it has been begun.
    due: Vec<u32>,
}

impl OpenThoughts {
    /// `None` if the answer has no thoughts, or may end anywhere.
    pub fn of(format: &AnswerFormat) -> Option<OpenThoughts> {
        let closing = match format.thoughts {
            ThoughtFormat::None => return None,
            ThoughtFormat::Tags(tags) => tags.close(),
            ThoughtFormat::Harmony => harmony::NEXT_MESSAGE,
            ThoughtFormat::Atem => atem::NEXT_MESSAGE,
            ThoughtFormat::Inkling => inkling::END,
        };
        let reader = AnswerReader::new(format.clone());
        (format.may_think() && !format.has_free_text).then(|| OpenThoughts {
            reader,
            closing,
            due: Vec::new(),
        })
    }

    /// The same after the answer's next token. `None` once no more thoughts can come.
    pub fn after(mut self, model: &Model, token: u32) -> Option<OpenThoughts> {
        self.due = self.due.strip_prefix(&[token]).unwrap_or_default().into();
        let parts = self.reader.push(model, token);
        (parts.text.is_empty() && parts.calls.is_empty()).then_some(self)
    }
}

impl Grammar {
    /// The only token that may come, if the model has `wanted` to end within its thoughts, now or just before.
    pub(super) fn way_out_of_thoughts(&mut self, wanted: u32) -> Result<Option<u32>, GrammarError> {
        let (Some(thoughts), model) = (&self.thoughts, &self.compiled.model) else { return Ok(None) };
        if !thoughts.due.is_empty() || !thoughts.reader.is_thinking() || !self.is_end(wanted) {
            return Ok(thoughts.due.first().copied());
        }
        if !thoughts.reader.clone().read_whole(model, &[wanted]).calls.is_empty() {
            return Ok(Some(wanted));
        }
        let closing = self.spell(model.markers().flagged(thoughts.closing).as_bytes())?;
        let first = closing.first().copied();
        self.thoughts.iter_mut().for_each(|thoughts| thoughts.due = closing.clone());
        Ok(first)
    }
}
