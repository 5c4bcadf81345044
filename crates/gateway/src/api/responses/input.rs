//! From a request for a response to a conversation.

use relay_model::{Chat, ChatMessage, ResponseFormat, ToolCall, ToolChoice};
use serde::Deserialize;
use serde_json::{Value, json};

use super::tools::{self, Namespaces};
use crate::api::{Fields, order};
use crate::error::ApiError;

pub fn read_chat(fields: &mut Fields) -> Result<(Chat, Namespaces), ApiError> {
    let instructions = fields.take::<String>("instructions")?;
    let mut messages = Vec::from_iter(instructions.map(|text| ChatMessage::new("system", text)));
    for item in fields.require::<Vec<Value>>("input")? {
        add_item(&mut messages, item).map_err(|problem| ApiError::bad_field("input", problem))?;
    }
    // An object names a prompt that OpenAI has stored.
    if fields.peek("prompt").is_some_and(Value::is_object) {
        return Err(ApiError::unsupported("prompt"));
    }
    let included = fields.peek("include").and_then(Value::as_array);
    if included.is_some_and(|names| names.contains(&"message.output_text.logprobs".into())) {
        return Err(ApiError::bad_field("include", "only completions and chats have log probabilities"));
    }
    let (tools, namespaces) = tools::read(fields.take("tools")?.unwrap_or_default())?;
    let mut chat = Chat {
        messages,
        tools,
        tool_choice: fields.take("tool_choice")?.unwrap_or(ToolChoice::Auto),
        response_format: fields.take_nested("text", "format")?.unwrap_or(ResponseFormat::Text),
        ..order::chat_settings(fields)?
    };
    if let Some(effort) = fields.take_nested::<String>("reasoning", "effort")? {
        chat.chat_template_kwargs.insert("reasoning_effort".into(), effort.into());
    }
    Ok((chat, namespaces))
}

fn add_item(messages: &mut Vec<ChatMessage>, item: Value) -> Result<(), serde_json::Error> {
    match item["type"].as_str().unwrap_or("message") {
        "message" => {
            let message = ChatMessage::deserialize(item)?;
            match messages.last_mut().filter(|last| message.role == "assistant" && is_only_thoughts(last)) {
                Some(turn) if message.thoughts.is_empty() => {
                    *turn = ChatMessage { thoughts: std::mem::take(&mut turn.thoughts), ..message }
                }
                _ => messages.push(message),
            }
        }
        "function_call" => {
            let mut call = ToolCall::deserialize(json!({"id": item["call_id"], "function": item}))?;
            call.name = tools::full_name(item["namespace"].as_str(), &call.name);
            match messages.last_mut().filter(|last| last.role == "assistant") {
                Some(turn) => turn.tool_calls.push(call),
                None => {
                    messages.push(ChatMessage { tool_calls: vec![call], ..ChatMessage::new("assistant", "") })
                }
            }
        }
        "function_call_output" => {
            let result = json!({"role": "tool", "tool_call_id": item["call_id"], "content": item["output"]});
            messages.push(ChatMessage::deserialize(result)?);
        }
        "reasoning" => {
            let mut lists = ["content", "summary"].into_iter().filter_map(|field| item[field].as_array());
            let parts = lists.find(|parts| !parts.is_empty()).into_iter().flatten();
            let thoughts = parts.filter_map(|part| part["text"].as_str()).collect::<Vec<_>>().join("\n\n");
            match messages.last_mut().filter(|last| last.role == "assistant") {
                _ if thoughts.is_empty() => {}
                Some(turn) if turn.thoughts.is_empty() => turn.thoughts = thoughts,
                Some(turn) => turn.thoughts += &format!("\n\n{thoughts}"),
                None => messages.push(ChatMessage { thoughts, ..ChatMessage::new("assistant", "") }),
            }
        }
        other => {
            return Err(serde::de::Error::custom(format_args!("items of type `{other}` are not supported")));
        }
    }
    Ok(())
}

fn is_only_thoughts(message: &ChatMessage) -> bool {
    !message.thoughts.is_empty() && message.content.is_empty() && message.tool_calls.is_empty()
}
