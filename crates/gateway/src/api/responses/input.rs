//! From a request for a response to a conversation.

use relay_chat::{Chat, ChatMessage, ChatModel, ResponseFormat, ToolCall, ToolChoice};
use relay_model::Model;
use serde::Deserialize;
use serde_json::{Value, json};

use super::tools::{self, Origins, Tools};
use crate::api::fields::is_empty;
use crate::api::{Fields, custom_tool, order};
use crate::error::ApiError;

pub fn read_chat(fields: &mut Fields, model: &Model) -> Result<(Chat, Origins), ApiError> {
    let instructions = fields.take::<String>("instructions")?;
    let mut messages = Vec::from_iter(instructions.map(|text| ChatMessage::new("system", text)));
    let mut tools = Tools::default();
    tools.list(fields.take("tools")?.unwrap_or_default())?;
    let mut is_opening = true;
    for mut item in fields.require::<Vec<Value>>("input")? {
        is_opening &= item["role"] == "system" || item["role"] == "developer";
        let kind = item["type"].as_str().unwrap_or_default().to_owned();
        let mut given = || {
            serde_json::from_value(item["tools"].take()).map_err(|error| ApiError::bad_field("input", error))
        };
        match kind.as_str() {
            "additional_tools" if is_opening => tools.list(given()?)?,
            "additional_tools" => messages.push(ChatMessage::new("system", tools.load(given()?)?)),
            "tool_search_output" => {
                let found = Some(tools.load(given()?)?).filter(|text| !text.is_empty());
                let result = ChatMessage::new("tool", found.unwrap_or_else(|| "No tool was found.".into()));
                messages
                    .push(ChatMessage { tool_call_id: item["call_id"].as_str().map(Into::into), ..result });
            }
            "configuration_update" => {
                let effort = item["reasoning"]["effort"].as_str();
                messages.extend(effort.map(|effort| model.chat_template().change_of_effort(effort)));
            }
            _ => add_item(&mut messages, item).map_err(|problem| ApiError::bad_field("input", problem))?,
        }
    }
    // An object names a prompt that OpenAI has stored.
    if fields.peek("prompt").is_some_and(|prompt| prompt.is_object() && !is_empty(prompt)) {
        return Err(ApiError::unsupported("prompt"));
    }
    let included = fields.peek("include").and_then(Value::as_array);
    if included.is_some_and(|names| names.contains(&"message.output_text.logprobs".into())) {
        return Err(ApiError::bad_field("include", "only completions and chats have log probabilities"));
    }
    let mut chat = Chat {
        messages,
        tool_choice: fields.take("tool_choice")?.unwrap_or(ToolChoice::Auto),
        response_format: fields.take_nested("text", "format")?.unwrap_or(ResponseFormat::Text),
        ..order::chat_settings(fields)?
    };
    order::set_effort(&mut chat, fields.take_nested("reasoning", "effort")?);
    if let Some(rule) = verbosity(fields)? {
        match chat.messages.first_mut().filter(|it| it.role == "system" || it.role == "developer") {
            Some(first) => first.content.extend(["\n\n", rule]),
            None => chat.messages.insert(0, ChatMessage::new("system", rule)),
        }
    }
    let origins = tools.give_to(&mut chat);
    Ok((chat, origins))
}

/// Open models have no such setting, so they are asked in words.
fn verbosity(fields: &mut Fields) -> Result<Option<&'static str>, ApiError> {
    match fields.take::<String>("text.verbosity")?.as_deref() {
        None | Some("" | "medium") => Ok(None),
        Some("low") => Ok(Some("Keep your answers short.")),
        Some("high") => Ok(Some("Answer in detail.")),
        Some(_) => Err(ApiError::bad_field("text.verbosity", "give `low`, `medium` or `high`")),
    }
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
        kind @ ("function_call" | "custom_tool_call" | "tool_search_call") => {
            let function = match kind {
                "custom_tool_call" => {
                    json!({"name": item["name"], "arguments": custom_tool::arguments(&item["input"])})
                }
                "tool_search_call" => json!({"name": tools::SEARCH, "arguments": item["arguments"]}),
                _ => item.clone(),
            };
            let mut call = ToolCall::deserialize(json!({"id": item["call_id"], "function": function}))?;
            call.name = tools::full_name(item["namespace"].as_str(), &call.name);
            match messages.last_mut().filter(|last| last.role == "assistant") {
                Some(turn) => turn.tool_calls.push(call),
                None => {
                    messages.push(ChatMessage { tool_calls: vec![call], ..ChatMessage::new("assistant", "") })
                }
            }
        }
        // What one of Codex's agents tells another.
        "agent_message" => {
            let mut message = ChatMessage::deserialize(json!({"role": "user", "content": item["content"]}))?;
            message
                .content
                .insert_str(0, &format!("From {}:\n", item["author"].as_str().unwrap_or("an agent")));
            messages.push(message);
        }
        "function_call_output" | "custom_tool_call_output" => {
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
