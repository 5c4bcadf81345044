//! From a request for a message to a conversation.

use relay_chat::{Chat, ChatMessage, ChatModel, ResponseFormat, ToolCall, ToolChoice};
use relay_model::Model;
use serde::Deserialize;
use serde_json::{Map, Value};

use super::tools::{Change, Tools};
use crate::api::fields::{is_empty, says_nothing};
use crate::api::{Fields, order};
use crate::error::ApiError;

#[derive(Deserialize)]
struct Turn {
    role: String,
    content: Content,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

/// What the other APIs' messages have beside their content.
const FOREIGN_KEYS: &str =
    "tool_calls tool_call_id function_call reasoning_content reasoning thinking images";

/// How Claude Code begins its own notes beside a tool's result, and what it says there of a tool that a search has found.
const REMINDER: &str = "<system-reminder>";
const TOOL_LOADED: &str = "Tool loaded.";

/// The other APIs read these too, but nothing is missing here without them.
const UNREAD_KEYS: [(&str, &str); 3] =
    [("messages", "name"), ("messages", "tool_name"), ("tools", "function")];

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "content must be text, or blocks of text, thinking, tool_use, tool_result and changes of tools"
)]
enum Content {
    Text(String),
    Blocks(Vec<Block>),
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Block {
    Text { text: String },
    ToolUse { id: String, name: String, input: Value },
    ToolResult { tool_use_id: String, content: Option<Content>, is_error: Option<bool> },
    Thinking { thinking: String },
    RedactedThinking {},
    ToolReference { tool_name: String },
    ToolAddition { tool: Change },
    ToolRemoval { tool: Change },
}

#[derive(Deserialize)]
struct ChoiceSpec {
    #[serde(flatten)]
    kind: ChoiceKind,
    disable_parallel_tool_use: Option<bool>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ChoiceKind {
    None,
    Auto,
    Any,
    Tool { name: String },
}

impl Content {
    /// Its tool results as messages of their own, and then the rest as one message of `role`.
    fn into_messages(self, role: &str, tools: &mut Tools) -> Result<Vec<ChatMessage>, ApiError> {
        let blocks = match self {
            Content::Text(text) => return Ok(vec![ChatMessage::new(role, text)]),
            Content::Blocks(blocks) => blocks,
        };
        let (mut messages, mut texts, mut tool_calls) = (Vec::new(), Vec::new(), Vec::new());
        let mut thoughts = Vec::new();
        for block in blocks {
            match block {
                // These are the agent's words. As a turn of the user's, they would make many templates drop all earlier thoughts.
                Block::Text { text }
                    if let Some(ChatMessage { content, .. }) = messages.last_mut()
                        && texts.is_empty()
                        && (text.trim_start().starts_with(REMINDER) || text == TOOL_LOADED) =>
                {
                    content.extend(["\n\n", &text])
                }
                Block::Text { text } => texts.push(text),
                Block::ToolUse { id, name, input } => {
                    // An object has been quoted, so that none of its numbers is rounded.
                    let arguments = input.as_str().map_or_else(|| input.to_string(), Into::into);
                    tool_calls.push(ToolCall { id, name, arguments })
                }
                Block::ToolResult { tool_use_id, content, is_error } => {
                    let result = content.map(|content| content.into_messages("tool", tools)).transpose()?;
                    let mut result =
                        result.and_then(|mut it| it.pop()).unwrap_or_else(|| ChatMessage::new("tool", ""));
                    // No template has a place for it.
                    if is_error == Some(true) {
                        result.content.insert_str(0, "Error: ");
                    }
                    messages.push(ChatMessage { tool_call_id: Some(tool_use_id), ..result });
                }
                Block::Thinking { thinking } => thoughts.push(thinking),
                Block::RedactedThinking {} => {}
                Block::ToolReference { tool_name } => {
                    texts.push(tools.add(Change::ToolReference { name: tool_name })?)
                }
                Block::ToolAddition { tool } => texts.push(tools.add(tool)?),
                Block::ToolRemoval { tool } => texts.push(tools.remove(tool)),
            }
        }
        if messages.is_empty() || !texts.is_empty() || !tool_calls.is_empty() {
            let thoughts = thoughts.join("\n\n");
            messages.push(ChatMessage { thoughts, tool_calls, ..ChatMessage::new(role, texts.join("\n")) });
        }
        Ok(messages)
    }
}

pub fn read_chat(fields: &mut Fields, model: &Model) -> Result<Chat, ApiError> {
    let mut chat = order::chat_settings(fields)?;
    for (field, key) in UNREAD_KEYS {
        let mut objects = fields.peek(field).and_then(Value::as_array).into_iter().flatten();
        if objects.any(|object| !says_nothing(&object[key])) {
            // Nobody takes it, so it is named as ignored.
            fields.put(&format!("{field}.{key}"), true.into());
        }
    }
    let mut tools = Tools::read(fields.take("tools")?.unwrap_or_default())?;
    if let Some(system) = fields.take::<Content>("system")? {
        chat.messages = system.into_messages("system", &mut tools)?;
    }
    let turns = fields.require::<Vec<Turn>>("messages")?.into_iter();
    let is_given =
        |key: &&str| turns.as_slice().iter().any(|turn| !turn.rest.get(*key).is_none_or(says_nothing));
    if let Some(key) = FOREIGN_KEYS.split(' ').find(is_given) {
        return Err(ApiError::unsupported(format!("messages.{key}")));
    }
    let last_effort = fields.take_nested("output_config", "effort")?;
    let mut effort = None;
    for Turn { role, content, rest } in turns {
        let messages = content.into_messages(&role, &mut tools)?.into_iter();
        chat.messages.extend(messages.filter(|it| role != "system" || !it.content.is_empty()));
        let Some(wanted) = rest.get("output_config").and_then(|it| it["effort"].as_str()) else { continue };
        match effort.replace(wanted.to_owned()) {
            None if chat.messages.iter().all(|it| it.role != "assistant") => {
                order::set_effort(&mut chat, effort.clone())
            }
            earlier if earlier != effort => {
                chat.messages.push(model.chat_template().change_of_effort(wanted))
            }
            _ => {}
        }
    }
    if !chat.chat_template_kwargs.contains_key("reasoning_effort") || effort.is_none() {
        order::set_effort(&mut chat, last_effort);
    }
    // An empty turn begins nothing. Continued, it would have many templates close the thoughts.
    chat.messages.pop_if(|last| !chat.continue_final_message && *last == ChatMessage::new("assistant", ""));
    chat.continue_final_message |=
        chat.messages.last().is_some_and(|last| last.role == "assistant" && last.tool_calls.is_empty());

    if let Some(ChoiceSpec { kind, disable_parallel_tool_use }) = fields.take("tool_choice")? {
        chat.parallel_tool_calls &= disable_parallel_tool_use != Some(true);
        chat.tool_choice = match kind {
            ChoiceKind::None => ToolChoice::None,
            ChoiceKind::Auto => ToolChoice::Auto,
            ChoiceKind::Any => ToolChoice::Required,
            ChoiceKind::Tool { name } => ToolChoice::Named(name),
        };
    }
    tools.give_to(&mut chat);
    chat.response_format =
        match (fields.take("output_format")?, fields.take_nested("output_config", "format")?) {
            (Some(format), Some(other)) if format != other => {
                return Err(ApiError::bad_field("output_format", "`output_config` names another format"));
            }
            (format, other) => format.or(other).unwrap_or(ResponseFormat::Text),
        };
    if !fields.peek("thinking").is_none_or(is_empty) {
        let is_wanted = match fields.take_nested::<String>("thinking", "type")?.as_deref() {
            Some("enabled" | "adaptive") => true,
            Some("disabled") => false,
            _ => {
                return Err(ApiError::bad_field(
                    "thinking",
                    "give the type `enabled`, `adaptive` or `disabled`",
                ));
            }
        };
        order::set_thinking(&mut chat, is_wanted);
    }
    Ok(chat)
}
