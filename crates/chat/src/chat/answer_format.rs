//! The markup of one answer. A grammar holds the model to it, and a reader takes it apart.

use super::parameter::Parameters;
use super::{CallFormat, Chat, ResponseFormat, Start, ThoughtFormat, atem, harmony, inkling};
use crate::{ChatModel, Model, Tool, ToolChoice};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::sync::Arc;

/// How many brackets of a begun answer are tried as the start of its JSON. Each try may read to the end.
const MOST_STARTS: usize = 16;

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
    pub(super) may_call_again: bool,
    /// What `calls` would have been, if no tool may be called.
    pub(crate) forbidden_calls: Option<CallFormat>,
    /// The start of a JSON answer, if the caller has written it.
    #[serde(skip)]
    pub begun_json: String,
    /// Neither a schema nor a forced call binds what follows the thoughts.
    pub(crate) has_free_text: bool,
    /// Those that may be called.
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
        let (calls, forbidden_calls) = if may_call { (calls, None) } else { (None, calls) };
        let continues_json =
            chat.continue_final_message && chat.response_format != ResponseFormat::Text && !chat.must_call();
        let begun = chat.messages.last().filter(|_| continues_json).and_then(|last| thoughts.split(last).1);
        AnswerFormat {
            prompt_lacks_names: false,
            thoughts,
            start,
            calls,
            may_call,
            may_call_again: chat.parallel_tool_calls && !matches!(chat.tool_choice, ToolChoice::Named(_)),
            forbidden_calls,
            begun_json: begun.map_or("", json_at_end).into(),
            has_free_text: chat.response_format == ResponseFormat::Text && !chat.must_call(),
            tools: chat.callable_tools().cloned().collect(),
        }
    }

    /// Gives `prompt` back the blank space that its template has trimmed off a begun JSON string. There it is part of the value.
    pub(super) fn restore_trimmed(&self, prompt: &mut String, wedge: &str) {
        let (kept, blank) = self.begun_json.split_at(self.begun_json.trim_end().len());
        let is_in_string = kept.replace(r"\\", "").replace(r#"\""#, "").matches('"').count() % 2 == 1;
        if is_in_string && prompt.replace(wedge, "").ends_with(kept.trim_start()) {
            *prompt += blank;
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
            ThoughtFormat::Tags(tags) => self.may_think() && tags.controls().contains(&spelling),
            ThoughtFormat::Harmony => harmony::CONTROLS.contains(&spelling),
            ThoughtFormat::Atem => atem::CONTROLS.contains(&spelling),
            ThoughtFormat::Inkling => inkling::CONTROLS.contains(&spelling),
        };
        marks_thoughts || self.calls.as_ref().is_some_and(|calls| calls.mentions(spelling))
    }

    /// With what a call may begin although the thoughts are still open.
    pub(crate) fn openings_in_thoughts(&self) -> Vec<String> {
        self.calls.iter().filter(|calls| calls.marker().is_some()).flat_map(CallFormat::openings).collect()
    }

    pub(super) fn tool_names(&self) -> impl Iterator<Item = &str> {
        self.tools.iter().map(|tool| tool.name.as_str())
    }

    pub(super) fn parameters(&self, tool: &str) -> Parameters<'_> {
        Parameters(self.tools.iter().find(|it| it.name == tool).map_or(&Value::Null, |tool| &tool.parameters))
    }
}

/// The JSON, whole or not, with which a `begun` answer ends. Words or a fence may come before an object or a list.
fn json_at_end(begun: &str) -> &str {
    let starts = [0].into_iter().chain(begun.match_indices(['{', '[']).map(|(at, _)| at).take(MOST_STARTS));
    let may_go_on = |json: &str| serde_json::from_str::<IgnoredAny>(json).err().is_none_or(|it| it.is_eof());
    // A number that is cut after its sign or its point counts as malformed.
    starts
        .map(|at| &begun[at..])
        .find(|json| may_go_on(json) || may_go_on(&format!("{json}0")))
        .unwrap_or_default()
}
