//! OpenAI's `/v1/responses`. The gateway stores nothing, so each request brings its whole conversation.

use axum::response::sse::Event;
use relay_model::{Chat, ChatMessage, ToolCall, ToolChoice};
use serde::Deserialize;
use serde_json::{Value, json};

use super::output::{Change, Item, Output};
use super::reply::{Reply, add_proof, typed};
use super::{Fields, Served, order};
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece, Usage};

/// Fields of a request that its response repeats.
const ECHOED: [&str; 9] = [
    "instructions",
    "max_output_tokens",
    "metadata",
    "parallel_tool_calls",
    "temperature",
    "text",
    "tool_choice",
    "tools",
    "top_p",
];

fn read_chat(fields: &mut Fields) -> Result<Chat, ApiError> {
    let instructions = fields.take::<String>("instructions")?;
    let mut messages = Vec::from_iter(instructions.map(|text| ChatMessage::new("system", text)));
    match fields.require("input")? {
        Value::String(text) => messages.push(ChatMessage::new("user", text)),
        Value::Array(items) => {
            for item in items {
                add_item(&mut messages, item).map_err(|problem| ApiError::bad_field("input", problem))?;
            }
        }
        _ => return Err(ApiError::bad_field("input", "give a text, or a list of items")),
    }
    let text: Value = fields.take("text")?.unwrap_or_default();
    let mut chat = Chat {
        messages,
        tools: fields.take("tools")?.unwrap_or_default(),
        tool_choice: fields.take("tool_choice")?.unwrap_or(ToolChoice::Auto),
        response_format: order::nested_format(&text["format"], "text")?,
        ..order::chat_settings(fields)?
    };
    if let Some(effort) = fields.take::<Value>("reasoning")?.unwrap_or_default()["effort"].as_str() {
        chat.chat_template_kwargs.insert("reasoning_effort".into(), effort.into());
    }
    Ok(chat)
}

fn add_item(messages: &mut Vec<ChatMessage>, item: Value) -> Result<(), serde_json::Error> {
    match item["type"].as_str().unwrap_or("message") {
        "message" => {
            let message = ChatMessage::deserialize(item)?;
            match messages.last_mut().filter(|last| message.role == "assistant" && is_only_thoughts(last)) {
                Some(turn) => turn.content = message.content,
                None => messages.push(message),
            }
        }
        "function_call" => {
            let call = ToolCall::deserialize(json!({"id": item["call_id"], "function": item}))?;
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

pub struct ResponseObject {
    id: u64,
    /// The fields that do not change.
    fixed: Value,
    output: Output,
    events_sent: u64,
}

impl Reply for ResponseObject {
    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, ResponseObject), ApiError> {
        let mut fixed = json!({
            "id": format!("resp_{id:016x}"), "object": "response", "model": served.model.info().name, "store": false,
            "parallel_tool_calls": true, "tool_choice": "auto", "tools": [],
        });
        for (name, value) in ECHOED.into_iter().filter_map(|name| Some((name, fields.peek(name)?))) {
            fixed[name] = value.clone();
        }
        let (chat, limit) = (read_chat(fields)?, (fields.take("max_output_tokens")?, "max_output_tokens"));
        fixed["created_at"] = chat.created.into();
        let order = order::for_chat(fields, served, (&chat, "input"), limit)?;
        Ok((
            order,
            ResponseObject { id, fixed, output: Output::new(format!("call_{id:016x}")), events_sent: 0 },
        ))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        choices.into_iter().for_each(|piece| drop(self.output.push(piece)));
        self.so_far()
    }

    fn begin(&mut self) -> Vec<Event> {
        let body = json!({"response": self.so_far()});
        vec![self.event("response.created", body.clone()), self.event("response.in_progress", body)]
    }

    fn piece(&mut self, _: usize, piece: Piece) -> Vec<Event> {
        let mut events = Vec::new();
        for change in self.output.push(piece) {
            let (index, bodies) = self.describe(change);
            for (kind, mut body) in bodies {
                (body["output_index"], body["item_id"]) = (index.into(), self.item_id(index).into());
                events.push(self.event(&format!("response.{kind}"), body));
            }
        }
        events
    }

    fn end(&mut self) -> Vec<Event> {
        let body = json!({"response": self.so_far()});
        vec![self.event(&format!("response.{}", self.status()), body)]
    }

    /// OpenAI's libraries raise an error for an event that has the field `error`, and others look at the response.
    fn failure(&mut self, error: &ApiError) -> Event {
        let mut body = error.envelope();
        body["response"] = self.so_far();
        (body["response"]["status"], body["response"]["error"]) = ("failed".into(), body["error"].clone());
        self.event("response.failed", body)
    }
}

impl ResponseObject {
    /// The index of the item that changed, and the kinds and bodies of the events that tell of it.
    fn describe(&self, change: Change) -> (usize, Vec<(&'static str, Value)>) {
        match change {
            Change::Opened(index, item) => {
                let mut added = self.item(index, &item, "in_progress");
                let part = added.get_mut("content").and_then(|parts| parts.as_array_mut()?.pop());
                let part = part.map(|part| ("content_part.added", json!({"content_index": 0, "part": part})));
                (index, [("output_item.added", json!({"item": added}))].into_iter().chain(part).collect())
            }
            Change::MoreThoughts(index, more) => {
                (index, vec![("reasoning_text.delta", json!({"content_index": 0, "delta": more}))])
            }
            Change::MoreText(index, text) => (
                index,
                vec![("output_text.delta", json!({"content_index": 0, "delta": text, "logprobs": []}))],
            ),
            Change::MoreArguments(index, more) => {
                (index, vec![("function_call_arguments.delta", json!({"delta": more}))])
            }
            Change::Closed(index, item) => {
                let done = self.item(index, &item, self.status_of(index));
                let mut events = match item {
                    Item::Thoughts(text) => vec![
                        ("reasoning_text.done", json!({"content_index": 0, "text": text})),
                        ("content_part.done", json!({"content_index": 0, "part": done["content"][0]})),
                    ],
                    Item::Text(text) => vec![
                        ("output_text.done", json!({"content_index": 0, "text": text, "logprobs": []})),
                        ("content_part.done", json!({"content_index": 0, "part": done["content"][0]})),
                    ],
                    Item::Call(ToolCall { name, arguments, .. }) => {
                        vec![("function_call_arguments.done", json!({"name": name, "arguments": arguments}))]
                    }
                };
                events.push(("output_item.done", json!({"item": done})));
                (index, events)
            }
        }
    }

    fn event(&mut self, kind: &str, mut body: Value) -> Event {
        body["sequence_number"] = self.events_sent.into();
        self.events_sent += 1;
        typed(kind, body)
    }

    fn so_far(&self) -> Value {
        let (mut response, status) = (self.fixed.clone(), self.status());
        let items = self.output.items.iter().enumerate();
        response["output"] =
            items.map(|(index, item)| self.item(index, item, self.status_of(index))).collect();
        (response["status"], response["error"]) = (status.into(), Value::Null);
        response["incomplete_details"] =
            (status == "incomplete").then(|| json!({"reason": "max_output_tokens"})).into();
        if let Some(end) = &self.output.whole.end {
            let Usage { prompt, cached, generated, thought } = end.usage;
            response["usage"] = json!({
                "input_tokens": prompt, "input_tokens_details": {"cached_tokens": cached},
                "output_tokens": generated, "output_tokens_details": {"reasoning_tokens": thought},
                "total_tokens": prompt + generated,
            });
            add_proof(&mut response, &self.output.whole);
        }
        response
    }

    fn item(&self, index: usize, item: &Item, status: &str) -> Value {
        let id = self.item_id(index);
        match item {
            Item::Thoughts(text) => {
                let part = json!({"type": "reasoning_text", "text": text});
                json!({"type": "reasoning", "id": id, "status": status, "summary": [], "content": [part]})
            }
            Item::Text(text) => {
                let part = json!({"type": "output_text", "text": text, "annotations": []});
                json!({"type": "message", "id": id, "status": status, "role": "assistant", "content": [part]})
            }
            Item::Call(ToolCall { id: call_id, name, arguments }) => json!({
                "type": "function_call", "id": id, "status": status, "call_id": call_id, "name": name, "arguments": arguments,
            }),
        }
    }

    fn item_id(&self, index: usize) -> String {
        let prefix = match self.output.items[index] {
            Item::Thoughts(_) => "rs",
            Item::Text(_) => "msg",
            Item::Call(_) => "fc",
        };
        format!("{prefix}_{:016x}_{index}", self.id)
    }

    fn status(&self) -> &'static str {
        match &self.output.whole.end {
            None => "in_progress",
            Some(end) if end.finish == Finish::Length => "incomplete",
            Some(_) => "completed",
        }
    }

    fn status_of(&self, item: usize) -> &'static str {
        if item + 1 < self.output.items.len() { "completed" } else { self.status() }
    }
}
