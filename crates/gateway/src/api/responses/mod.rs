//! OpenAI's `/v1/responses`.

mod input;
mod tools;

use axum::Json;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::response::sse::Event;
use axum::response::{IntoResponse, Response};
use relay_model::ToolCall;
use serde_json::{Value, json};

use self::tools::Namespaces;
use super::output::{Change, Item, Output};
use super::reply::{self, Reply, add_proof, typed};
use super::{Answer, Fields, intake, order};
use crate::budget::VALUE_BYTES;
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece, Usage};
use crate::served::Served;
use crate::session::Caller;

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

pub async fn create(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    let previous = fields.take::<String>("previous_response_id")?;
    let items =
        caller.app.responses.expand(caller.cache_scope, previous.as_deref(), fields.require("input")?)?;
    let items = Value::Array(items);
    let text = items.to_string();
    caller.charge.add(2 * text.len() + intake::count_values(&items) * VALUE_BYTES)?;
    fields.put("input", items);

    let is_stored = fields.take("store")?.unwrap_or(true);
    let keeping = is_stored.then(|| Keeping { caller: caller.clone(), input: text });
    reply::generate_with(caller, fields, |reply: &mut ResponseObject| {
        (reply.fixed["store"], reply.fixed["previous_response_id"]) = (is_stored.into(), previous.into());
        reply.keeping = keeping;
    })
    .await
}

pub async fn retrieve(caller: Caller, Path(id): Path<String>) -> Result<Response, ApiError> {
    let body = caller.app.responses.body(caller.cache_scope, &id).ok_or_else(not_stored)?;
    caller.charge.add(intake::count_values(&body) * VALUE_BYTES)?;
    Ok(Answer::new(&body, caller.charge).into_response())
}

pub async fn delete(caller: Caller, Path(id): Path<String>) -> Result<Json<Value>, ApiError> {
    caller.app.responses.remove(caller.cache_scope, &id).ok_or_else(not_stored)?;
    Ok(Json(json!({"id": id, "object": "response", "deleted": true})))
}

fn not_stored() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "not_found", "no response with that id is stored for this API key")
}

/// What it takes to store a response once it is finished.
struct Keeping {
    caller: Caller,
    /// The list of items that it answers, as JSON.
    input: String,
}

pub struct ResponseObject {
    id: u64,
    /// The fields that do not change.
    fixed: Value,
    output: Output,
    namespaces: Namespaces,
    keeping: Option<Keeping>,
    events_sent: u64,
}

impl Reply for ResponseObject {
    type Event = Event;

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, ResponseObject), ApiError> {
        let mut fixed = json!({
            "id": format!("resp_{id:016x}"), "object": "response", "model": served.model.info().name,
            "parallel_tool_calls": true, "tool_choice": "auto", "tools": [],
        });
        for (name, value) in ECHOED.into_iter().filter_map(|name| Some((name, fields.peek(name)?))) {
            fixed[name] = value.clone();
        }
        let (chat, namespaces) = input::read_chat(fields)?;
        let limit = (fields.take("max_output_tokens")?, "max_output_tokens");
        fixed["created_at"] = chat.created.into();
        let order = order::for_chat(fields, served, (&chat, "input"), limit)?;
        Ok((
            order,
            ResponseObject {
                id,
                fixed,
                output: Output::new(format!("call_{id:016x}")),
                namespaces,
                keeping: None,
                events_sent: 0,
            },
        ))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        choices.into_iter().for_each(|piece| drop(self.output.push(piece)));
        self.finish()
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
        let body = json!({"response": self.finish()});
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
                    Item::Call(ToolCall { arguments, .. }) => {
                        vec![(
                            "function_call_arguments.done",
                            json!({"name": done["name"], "arguments": arguments}),
                        )]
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

    /// The whole response. It is stored before the caller has it, so that their next request finds it.
    fn finish(&mut self) -> Value {
        let response = self.so_far();
        if let Some(Keeping { caller, input }) = self.keeping.take() {
            caller.app.responses.insert(caller.cache_scope, self.id, input, response.clone());
        }
        response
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
            Item::Call(ToolCall { id: call_id, name, arguments }) => {
                let mut call = json!({
                    "type": "function_call", "id": id, "status": status, "call_id": call_id, "name": name, "arguments": arguments,
                });
                if let Some((namespace, name)) = self.namespaces.get(name).cloned() {
                    (call["namespace"], call["name"]) = (namespace.into(), name.into());
                }
                call
            }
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
