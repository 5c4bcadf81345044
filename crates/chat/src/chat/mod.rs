//! From a conversation to a prompt, and from an answer to the thoughts, the text and the tool calls in it.

mod answer_format;
pub(crate) mod atem;
mod call_format;
mod effort;
pub(crate) mod harmony;
pub(crate) mod inkling;
mod jinja;
mod json;
mod layout;
mod lists;
mod message;
mod methods;
pub(crate) mod parameter;
mod parting;
mod plainer;
mod prefix;
mod probe;
mod python;
mod reader;
mod results;
mod template;
mod thought_budget;
mod thoughts;
mod turn;
mod typescript;

use crate::{ChatModel, InputError, Model};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::collections::BTreeSet;

pub use answer_format::AnswerFormat;
pub(crate) use call_format::{ArgumentTags, CallFormat, Nesting};
pub(crate) use jinja::Jinja;
pub(crate) use json::{Json, take_written};
pub use json::{drop_kept_text, keep_numbers, unquote_arguments};
use layout::Renderer;
use message::{CallShape, LONGEST_NAME};
pub use message::{ChatMessage, ResponseFormat, Tool, ToolCall, ToolChoice};
use parting::Parting;
pub(crate) use reader::PYTHON_WORDS;
pub use reader::{AnswerReader, CallPiece, Parts};
use results::number_calls;
pub use template::ChatTemplate;
pub use thought_budget::ThoughtBudget;
pub(crate) use thoughts::{Start, ThoughtFormat};

/// A conversation, and what its next turn must look like. In JSON it has the fields of OpenAI's chat request.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Chat {
    /// The turns so far.
    pub messages: Vec<ChatMessage>,
    /// What the assistant may call.
    pub tools: Vec<Tool>,
    /// It may call these too, but the template does not list them. A message shows their [definitions](Tool::definition), so that
    /// adding one changes nothing before that message.
    pub loaded_tools: Vec<Tool>,
    /// The names of those among `tools` that it may call no more. The template still lists them, so the prompt's start stays the same.
    pub removed_tools: BTreeSet<String>,
    /// Whether it must call one.
    pub tool_choice: ToolChoice,
    /// Whether one turn may hold several calls.
    pub parallel_tool_calls: bool,
    /// The form of an answer that calls no tool.
    pub response_format: ResponseFormat,
    /// The last message is the start of the assistant's turn, which the model goes on with.
    pub continue_final_message: bool,
    /// More variables for the template, such as `enable_thinking`.
    pub chat_template_kwargs: Map<String, Value>,
    /// When it was asked, in seconds since 1970. Some templates write the date into the prompt.
    pub created: u64,
}

impl Default for Chat {
    fn default() -> Chat {
        Chat {
            messages: Vec::new(),
            tools: Vec::new(),
            loaded_tools: Vec::new(),
            removed_tools: BTreeSet::new(),
            tool_choice: ToolChoice::Auto,
            parallel_tool_calls: true,
            response_format: ResponseFormat::Text,
            continue_final_message: false,
            chat_template_kwargs: Map::new(),
            created: relay_clock::unix_time().as_secs(),
        }
    }
}

impl Chat {
    /// The tokens after which `model` gives the assistant's next turn, and how that turn is written.
    pub fn prompt(&self, model: &Model) -> Result<(Vec<u32>, AnswerFormat), InputError> {
        self.prompt_by(model, &model.chat_template())
    }

    /// The same, or `None` if that takes more than a few seconds. A long conversation may take minutes.
    pub fn prompt_in_a_hurry(&self, model: &Model) -> Option<Result<(Vec<u32>, AnswerFormat), InputError>> {
        let mut template = model.chat_template();
        template.is_hurried = true;
        Some(self.prompt_by(model, &template)).filter(|_| !template.was_cut_short.get())
    }

    /// The same as [`prompt`](Self::prompt), for messages that follow the tokens of an `earlier` prompt and its answer.
    pub fn prompt_after(
        &self,
        model: &Model,
        earlier: &[u32],
    ) -> Result<(Vec<u32>, AnswerFormat), InputError> {
        // What the template writes after a made-up answer closes the real one, and repeats no opening.
        let (mut chat, parting) = (self.clone(), Parting::new(self, model));
        let mark = String::from_iter(parting.wedge.chars().rev());
        chat.messages.splice(..0, [ChatMessage::new("user", "?"), ChatMessage::new("assistant", &mark)]);
        let after_mark = |chat: &Chat| {
            let (text, format) = chat.prompt_text(&model.chat_template(), &parting)?;
            let (_, rest) = text.rsplit_once(&mark).ok_or_else(|| InputError::Chat {
                reason: "its template leaves out the earlier answer".into(),
            })?;
            Ok::<_, InputError>((rest.to_owned(), format))
        };
        let (mut rest, mut format) = after_mark(&chat)?;
        // Some templates move every system message to the start.
        if let [_, _, system, question] = &mut chat.messages[..]
            && !rest.replace(&parting.wedge, "").contains(system.content.trim())
        {
            question.content = format!("{}\n\n{}", system.content, question.content);
            chat.messages.remove(2);
            (rest, format) = after_mark(&chat)?;
        }
        let has_ended = earlier.last().is_some_and(|last| model.info().end_tokens.contains(last));
        let answered = &earlier[..earlier.len() - usize::from(has_ended)];
        let rest = model.text().parted_tokens(&rest, &parting.wedge, model.most_tokens())?;
        Ok(([answered, &rest].concat(), format))
    }

    fn prompt_by(
        &self,
        model: &Model,
        template: &ChatTemplate,
    ) -> Result<(Vec<u32>, AnswerFormat), InputError> {
        let parting = Parting::new(self, model);
        let (text, format) = self.prompt_text(template, &parting)?;
        Ok((model.text().encode_chat(&text, &parting.wedge, model.most_tokens())?, format))
    }

    /// The tools that `tool_choice` leaves.
    pub fn callable_tools(&self) -> impl Iterator<Item = &Tool> + Clone {
        let listed = self.tools.iter().filter(|tool| !self.removed_tools.contains(&tool.name));
        listed.chain(&self.loaded_tools).filter(|tool| match &self.tool_choice {
            ToolChoice::None => false,
            ToolChoice::Auto | ToolChoice::Required => true,
            ToolChoice::Named(name) => *name == tool.name,
        })
    }

    /// Whether the answer must be a tool call.
    pub fn must_call(&self) -> bool {
        matches!(self.tool_choice, ToolChoice::Required | ToolChoice::Named(_))
    }

    /// Whether the model is shown tools, and may call none of them.
    pub(crate) fn must_not_call(&self) -> bool {
        self.callable_tools().next().is_none() && self.tools.len() + self.loaded_tools.len() > 0
    }

    fn prompt_text(
        &self,
        template: &ChatTemplate,
        parting: &Parting<'_>,
    ) -> Result<(String, AnswerFormat), InputError> {
        let refusal = |reason: &str| Err(InputError::Chat { reason: reason.into() });
        // Each result gets a copy of its call's name.
        if self.messages.iter().flat_map(|it| &it.tool_calls).any(|call| call.name.len() > LONGEST_NAME) {
            return refusal(&format!("a call's name may have up to {LONGEST_NAME} bytes"));
        }
        let shown = &parting.apply(self);
        let (earlier, begun) = match shown.messages.split_last() {
            None => return refusal("there are no messages"),
            Some((last, earlier)) if self.continue_final_message => {
                if last.role != "assistant" || !last.tool_calls.is_empty() {
                    return refusal(
                        "`continue_final_message` needs a last message that is the assistant's, with no calls",
                    );
                }
                (earlier, Some(last))
            }
            Some(_) => (&shown.messages[..], None),
        };
        let thoughts = ThoughtFormat::of_template(template);
        let calls = self.call_format(template, thoughts);
        let begun_text = begun
            .and(self.messages.last())
            .and_then(|it| thoughts.split(it).1)
            .filter(|_| self.callable_tools().next().is_some());
        let names =
            Vec::from_iter(self.tools.iter().chain(&self.loaded_tools).map(|tool| tool.name.as_str()));
        if calls.as_ref().zip(begun_text).is_some_and(|(calls, text)| calls.begins_in(text, &names)) {
            return refusal(
                "a call cannot be continued from the assistant's last message; ask for one by `tool_choice`",
            );
        }
        let of_harmony = (thoughts == ThoughtFormat::Harmony).then(harmony::call_format);
        let renderer = Renderer {
            chat: shown,
            template,
            variables: effort::fitted_variables(shown, template)?,
            thoughts,
            calls: calls.as_ref().or(of_harmony.as_ref()),
            stem: layout::stem_of_marks(shown),
            lacks_names: false.into(),
        };
        let mut earlier = number_calls(earlier);
        prefix::drop_billing_lines(&mut earlier);
        if self.must_not_call() {
            earlier.extend(calls.as_ref().and_then(CallFormat::plea_for_words));
        }
        let rendered = match begun {
            Some(begun) => renderer.resume(&earlier, begun),
            None => renderer.open_turn(&earlier),
        };
        let (mut text, start) = template.check().and(rendered)?;
        let lacks_names = renderer.lacks_names.get();
        let mut format = AnswerFormat::new(self, thoughts, start, calls);
        format.prompt_lacks_names = lacks_names;
        format.restore_trimmed(&mut text, &parting.wedge);
        Ok((text, format))
    }

    /// `None` if the conversation has no tools, or if its calls are harmony's messages.
    fn call_format(&self, template: &ChatTemplate, thoughts: ThoughtFormat) -> Option<CallFormat> {
        let has_tools = !self.tools.is_empty()
            || !self.loaded_tools.is_empty()
            || self.messages.iter().any(|it| !it.tool_calls.is_empty());
        match thoughts {
            _ if !has_tools => None,
            ThoughtFormat::Harmony => None,
            ThoughtFormat::Atem => Some(atem::call_format()),
            ThoughtFormat::Inkling => Some(inkling::call_format()),
            _ => Some(probe::call_format(template).unwrap_or_else(|| probe::taught_format(template))),
        }
    }
}

/// `messages` and `tools`, in the shapes that transformers gives a template.
fn template_variables(messages: &[ChatMessage], tools: &[Tool], shape: CallShape) -> Map<String, Value> {
    let messages: Value = messages.iter().map(|message| message.to_json(shape)).collect();
    let tools = (!tools.is_empty()).then(|| Value::from_iter(tools.iter().map(Tool::to_json)));
    Map::from_iter([("messages".into(), messages), ("tools".into(), tools.into())])
}
