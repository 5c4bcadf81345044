//! OpenAI's `/v1/responses`.

mod input;
mod tools;

use axum::Json;
use axum::extract::{Path, RawQuery};
use axum::response::sse::Event;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

use self::tools::{Kind, Origins};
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
    let previous = fields.take::<String>("previous_response_id")?.filter(|id| !id.is_empty());
    let store = fields.take("store")?;
    let (Caller { app, owner, charge, .. }, earlier) = (caller.clone(), previous.clone());
    // `fields` holds the request's turn to be read, so it lasts until the work is done.
    let expand = move |_: &_| {
        let items =
            Value::Array(app.responses.expand(owner, earlier.as_deref(), fields.require("input")?)?);
        let text = items.to_string();
        charge.add(2 * text.len() + intake::count_values(&items) * VALUE_BYTES)?;
        fields.put("input", items);
        // They are kept, and a stream's first two events repeat them.
        let echoed = ECHOED.into_iter().filter_map(|name| fields.peek(name));
        charge.add(3 * echoed.map(|value| value.to_string().len()).sum::<usize>())?;
        Ok::<_, ApiError>((fields, text))
    };
    let (fields, input) = caller.compute(expand).await??;
    let keeping = (store != Some(false)).then(|| Keeping {
        caller: caller.clone(),
        input,
        is_demanded: store.is_some(),
    });
    reply::generate_with(caller, fields, |reply: &mut ResponseObject| {
        (reply.fixed["store"], reply.fixed["previous_response_id"]) =
            (keeping.is_some().into(), previous.into());
        reply.keeping = keeping;
    })
    .await
}

pub async fn retrieve(
    caller: Caller,
    Path(id): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Response, ApiError> {
    if query.unwrap_or_default().split('&').any(|pair| pair.eq_ignore_ascii_case("stream=true")) {
        return Err(ApiError::bad_field(
            "stream",
            "a stored response has no events; ask for it without this",
        ));
    }
    let Caller { app, owner, charge, .. } = caller.clone();
    let body = caller.compute(move |_| app.responses.body(owner, &id, &charge)).await??;
    Ok(Answer::of_kind(Answer::JSON, body, caller.charge).into_response())
}

pub async fn delete(caller: Caller, Path(id): Path<String>) -> Result<Json<Value>, ApiError> {
    let (Caller { app, owner, .. }, answer) =
        (caller.clone(), json!({"id": id, "object": "response", "deleted": true}));
    caller.compute(move |_| app.responses.remove(owner, &id)).await??;
    Ok(Json(answer))
}

/// What it takes to store a response once it is finished.
struct Keeping {
    caller: Caller,
    /// The list of items that it answers, as JSON.
    input: String,
    /// The request says `"store": true`, and so fails if that cannot be done. Many that say nothing never come back for their response.
    is_demanded: bool,
}

pub struct ResponseObject {
    id: u64,
    /// The fields that do not change.
    fixed: Value,
    output: Output,
    origins: Origins,
    keeping: Option<Keeping>,
    events_sent: u64,
}

impl Reply for ResponseObject {
    type Event = Event;
    const KEEPS_ANSWER: bool = true;

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, ResponseObject), ApiError> {
        let mut fixed = json!({
            "id": format!("resp_{id:016x}"), "object": "response", "model": served.model.info().name,
            "parallel_tool_calls": true, "tool_choice": "auto", "tools": [],
        });
        for (name, value) in ECHOED.into_iter().filter_map(|name| Some((name, fields.peek(name)?))) {
            fixed[name] = value.clone();
        }
        relay_chat::drop_kept_text(&mut fixed);
        let (chat, mut origins) = input::read_chat(fields, &served.model)?;
        let limit = (fields.take("max_output_tokens")?, "max_output_tokens");
        fixed["created_at"] = chat.created.into();
        let mut order = order::for_chat(fields, served, (&chat, "input"), limit)?;
        served.schemas.admit_inputs(&origins.inputs)?;
        order.schemas.inputs = std::mem::take(&mut origins.inputs);
        Ok((
            order,
            ResponseObject {
                id,
                fixed,
                output: Output::new(format!("call_{id:016x}")),
                origins,
                keeping: None,
                events_sent: 0,
            },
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

    fn sign_of_life(&mut self, _: usize) -> Vec<Event> {
        vec![self.event("response.in_progress", json!({"response": self.so_far()}))]
    }

    async fn store(&mut self, choices: &mut Vec<Piece>) -> Result<(), ApiError> {
        choices.drain(..).for_each(|piece| drop(self.output.push(piece)));
        let Some(Keeping { caller, input, is_demanded }) = self.keeping.take() else { return Ok(()) };
        let (Caller { app, owner, id, .. }, response) = (caller.clone(), self.so_far());
        match caller.compute(move |_| app.responses.insert(owner, id, &input, &response)).await? {
            Err(error) if !is_demanded => {
                (self.fixed["store"], self.fixed["store_error"]) = (false.into(), error.message.into());
                Ok(())
            }
            stored => stored,
        }
    }

    fn end(&mut self) -> Vec<Event> {
        let body = json!({"response": self.so_far()});
        vec![self.event(&format!("response.{}", self.status()), body)]
    }

    /// OpenAI's libraries raise an error for an event that has the field `error`, and others look at the response.
    fn failure(&mut self, error: &ApiError) -> Event {
        let mut body = error.envelope();
        self.fixed["store"] = false.into();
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
            // The others are no JSON text, and are sent whole.
            Change::MoreArguments(index, more) => match &self.output.items[index] {
                Item::Call(call) if self.origins.kind(call) != Kind::Function => (index, Vec::new()),
                _ => (index, vec![("function_call_arguments.delta", json!({"delta": more}))]),
            },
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
                    Item::Call(call) => match self.origins.kind(&call) {
                        Kind::Function => vec![(
                            "function_call_arguments.done",
                            json!({"name": done["name"], "arguments": call.arguments}),
                        )],
                        Kind::Custom => vec![
                            ("custom_tool_call_input.delta", json!({"delta": done["input"]})),
                            ("custom_tool_call_input.done", json!({"input": done["input"]})),
                        ],
                        Kind::Search => Vec::new(),
                    },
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
                "input_tokens": prompt, "input_tokens_details": {"cached_tokens": cached, "cache_write_tokens": 0},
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
            Item::Call(call) => {
                let mut call = self.origins.item(call);
                (call["id"], call["status"]) = (id.into(), status.into());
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
