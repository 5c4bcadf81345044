//! From a conversation to a prompt, and from an answer to the tool calls in it.

mod call_format;
mod call_parser;
mod message;
mod template;

use crate::{InputError, Model};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::time::SystemTime;

pub(crate) use call_format::CallFormat;
pub use call_parser::{CallParser, CallPiece};
pub use message::{ChatMessage, ResponseFormat, Tool, ToolCall, ToolChoice};
pub use template::ChatTemplate;

/// A conversation, and what its next turn must look like. In JSON it has the fields of OpenAI's chat request.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Chat {
    /// The turns so far.
    pub messages: Vec<ChatMessage>,
    /// What the assistant may call.
    pub tools: Vec<Tool>,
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
            tool_choice: ToolChoice::Auto,
            parallel_tool_calls: true,
            response_format: ResponseFormat::Text,
            continue_final_message: false,
            chat_template_kwargs: Map::new(),
            created: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        }
    }
}

impl Chat {
    /// The tokens after which `model` gives the assistant's next turn.
    pub fn prompt(&self, model: &Model) -> Result<Vec<u32>, InputError> {
        let template = model.chat_template();
        let text = self.prompt_text(&template).map_err(|reason| InputError::Chat { reason })?;
        // A checkpoint's template writes the first token itself.
        Ok(if template.is_plain() { model.encode(&text) } else { model.encode_bare(&text) })
    }

    fn prompt_text(&self, template: &ChatTemplate) -> Result<String, String> {
        let (earlier, begun) = match self.messages.split_last() {
            None => return Err("there are no messages".into()),
            Some((last, earlier)) if self.continue_final_message => (earlier, last.content.as_str()),
            Some(_) => (&self.messages[..], ""),
        };
        let (mut messages, mut tools) = (number_calls(earlier), &self.tools[..]);
        let mut has_string_arguments = false;
        if !tools.is_empty() || messages.iter().any(|message| !message.tool_calls.is_empty()) {
            match CallFormat::of_template(template) {
                Some(format) => has_string_arguments = format.has_string_arguments,
                None => messages = CallFormat::generic().spell_out(messages, std::mem::take(&mut tools)),
            }
        }
        let render = |messages: &[ChatMessage]| {
            let mut variables = self.chat_template_kwargs.clone();
            variables.extend(template_variables(messages, tools, has_string_arguments));
            variables.insert("add_generation_prompt".into(), true.into());
            template.render(variables, self.created)
        };
        // Some templates refuse a system message, and nearly every client sends one.
        let text = render(&messages).or_else(|reason| match &messages[..] {
            [system, first, rest @ ..] if system.role == "system" => {
                let content = format!("{}\n\n{}", system.content, first.content);
                render(&[&[ChatMessage { content, ..first.clone() }], rest].concat()).map_err(|_| reason)
            }
            _ => Err(reason),
        })?;
        Ok(text + begun)
    }
}

/// Gives the calls the ids `call00001`, `call00002` and so on, and each result the name of its tool. The prompt then
/// does not depend on the random ids that a server gave out, and Mistral's templates demand ids of nine letters.
fn number_calls(messages: &[ChatMessage]) -> Vec<ChatMessage> {
    let mut messages = messages.to_vec();
    let (mut count, mut calls_by_old_id) = (0, std::collections::HashMap::new());
    for message in &mut messages {
        for call in &mut message.tool_calls {
            count += 1;
            let old_id = std::mem::replace(&mut call.id, format!("call{count:05}"));
            calls_by_old_id.insert(old_id, (call.id.clone(), call.name.clone()));
        }
        if let Some((id, name)) = message.tool_call_id.as_ref().and_then(|id| calls_by_old_id.get(id)) {
            (message.tool_call_id, message.name) = (Some(id.clone()), Some(name.clone()));
        }
    }
    messages
}

/// `messages` and `tools`, in the shapes that transformers gives a template.
fn template_variables(
    messages: &[ChatMessage],
    tools: &[Tool],
    has_string_arguments: bool,
) -> Map<String, Value> {
    let messages: Value = messages.iter().map(|message| message.to_json(has_string_arguments)).collect();
    let mut variables = Map::from_iter([("messages".to_owned(), messages)]);
    if !tools.is_empty() {
        variables.insert("tools".into(), tools.iter().map(Tool::to_json).collect());
    }
    variables
}
