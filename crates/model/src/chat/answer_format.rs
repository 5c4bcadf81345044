//! The markup of one answer. A grammar holds the model to it, and a reader takes it apart.

use super::parameter::{Parameter, ValueKind};
use super::{CallFormat, Chat, ResponseFormat, Start, ThoughtFormat, harmony};
use crate::{Model, Tool};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How the answer to one prompt is written. The default is plain text, as after a prompt that is no conversation.
///
/// Serialised, it keeps what a grammar needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnswerFormat {
    /// The template has left out the `name` of some speaker.
    #[serde(skip)]
    pub prompt_lacks_names: bool,
    pub(crate) thoughts: ThoughtFormat,
    pub(crate) start: Start,
    /// `None` if the answer calls nothing, or if its calls are harmony's messages.
    pub(crate) calls: Option<CallFormat>,
    pub(super) may_call: bool,
    /// Neither a schema nor a forced call binds what follows the thoughts.
    pub(crate) has_free_text: bool,
    /// Only if arguments are written in tags, whose values take their types from these schemas.
    #[serde(skip)]
    tools: Arc<[Tool]>,
}

impl AnswerFormat {
    /// For a prompt that the caller has written itself. Only tools make it an assistant's turn.
    pub fn of_raw_prompt(chat: &Chat, model: &Model) -> AnswerFormat {
        if chat.tools.is_empty() {
            return AnswerFormat::default();
        }
        let template = &model.chat_template();
        let thoughts = ThoughtFormat::of_template(template);
        AnswerFormat::new(chat, thoughts, thoughts.start_after(""), chat.call_format(template, thoughts))
    }

    pub(super) fn new(
        chat: &Chat,
        thoughts: ThoughtFormat,
        start: Start,
        calls: Option<CallFormat>,
    ) -> AnswerFormat {
        let may_call = chat.callable_tools().next().is_some();
        let calls = calls.filter(|_| may_call);
        let has_tags = calls.as_ref().is_some_and(|calls| calls.tags.is_some());
        AnswerFormat {
            prompt_lacks_names: false,
            thoughts,
            start,
            calls,
            may_call,
            has_free_text: chat.response_format == ResponseFormat::Text && !chat.must_call(),
            tools: if has_tags {
                chat.tools.iter().chain(&chat.loaded_tools).cloned().collect()
            } else {
                Arc::default()
            },
        }
    }

    /// Whether the answer may begin with thoughts.
    pub fn may_think(&self) -> bool {
        self.thoughts != ThoughtFormat::None
            && matches!(self.start, Start::BeforeThoughts | Start::InThoughts)
    }

    /// Whether a control token with this spelling is part of the markup.
    pub(crate) fn mentions(&self, spelling: &str) -> bool {
        let marks_thoughts = match self.thoughts {
            ThoughtFormat::None => false,
            ThoughtFormat::Tags(tags) => self.may_think() && [tags.open(), tags.close()].contains(&spelling),
            ThoughtFormat::Harmony => harmony::CONTROLS.contains(&spelling),
        };
        marks_thoughts || self.calls.as_ref().is_some_and(|calls| calls.mentions(spelling))
    }

    pub(super) fn value_kind(&self, tool: &str, parameter: &str) -> ValueKind {
        let tool = self.tools.iter().find(|it| it.name == tool);
        tool.and_then(|tool| Parameter::named(parameter, &tool.parameters))
            .map_or(ValueKind::Any, |it| it.kind())
    }
}
