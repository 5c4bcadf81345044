//! Anthropic's `/v1/messages`.

mod input;
mod tools;

use axum::Json;
use axum::response::Response;
use axum::response::sse::Event;
use relay_chat::{ResponseFormat, ThoughtBudget};
use serde_json::{Value, json};

use self::input::read_chat;
use super::output::{Change, Item, Output};
use super::reply::{Reply, add_caveats, add_proof, typed};
use super::{Fields, order};
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece, Usage};
use crate::served::Served;
use crate::session::Caller;

/// Clients send back as thoughts only what has a signature. Ours proves nothing, since those are taken as they come.
const SIGNATURE: &str = "unsigned";

pub async fn count_tokens(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    let ((prompt, _), ignored) = super::read(&caller, fields, |fields, served| {
        let chat = read_chat(fields, &served.model)?;
        order::chat_prompt(fields, &served.model, (&chat, "messages"))
    })
    .await?;
    Ok(ignored.tell(Json(json!({"input_tokens": prompt.len()}))))
}

pub struct Message {
    id: String,
    model: String,
    created: u64,
    prompt_tokens: u32,
    /// Whether a sign of life that comes before any block opens one of thoughts, and not of text.
    waits_in_thoughts: bool,
    output: Output,
}

impl Reply for Message {
    type Event = Event;
    const KEEPS_ANSWER: bool = true;
    const ARGUMENTS: Option<&str> = Some("input");
    const ENVELOPE: fn(&ApiError) -> Value = ApiError::anthropic_envelope;

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, Message), ApiError> {
        let (chat, limit) = (read_chat(fields, &served.model)?, (fields.take("max_tokens")?, "max_tokens"));
        let stops = order::stops(fields, "stop_sequences")?;
        let mut order = Order { stops, ..order::for_chat(fields, served, (&chat, "messages"), limit)? };
        // A budget that cannot be overspent leaves the picking to the last peer, which is faster. A negative one is none.
        let budget =
            fields.take::<i64>("thinking.budget_tokens")?.and_then(|tokens| u32::try_from(tokens).ok());
        if let Some(tokens) = budget.filter(|&tokens| tokens < order.max_tokens) {
            order.thought_budget = ThoughtBudget::new(&served.model, &order.format, tokens)
                .map_err(|error| ApiError::of_text("thinking", error))?;
        }
        let message = Message {
            id: format!("msg_{id:016x}"),
            model: served.model.info().name.clone(),
            created: chat.created,
            prompt_tokens: order.prompts[0].len() as u32,
            // Anthropic's library parses each block of text by the format, and a call may come in its place.
            waits_in_thoughts: order.format.may_think()
                || !matches!(chat.response_format, ResponseFormat::Text) && !chat.tools.is_empty(),
            output: Output::new(format!("toolu_{id:016x}")),
        };
        Ok((order, message))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        choices.into_iter().for_each(|piece| drop(self.output.push(piece)));
        self.so_far()
    }

    fn begin(&mut self) -> Vec<Event> {
        vec![typed("message_start", json!({"message": self.so_far()}))]
    }

    fn piece(&mut self, _: usize, piece: Piece) -> Vec<Event> {
        self.output.push(piece).into_iter().flat_map(events).collect()
    }

    /// Anthropic's libraries swallow a `ping`, so Claude Code hangs up after ten minutes of those.
    fn sign_of_life(&mut self, _: usize) -> Vec<Event> {
        self.output.add_nothing(self.waits_in_thoughts).into_iter().flat_map(events).collect()
    }

    fn end(&mut self) -> Vec<Event> {
        let message = self.so_far();
        let delta = json!({"stop_reason": message["stop_reason"], "stop_sequence": message["stop_sequence"]});
        let mut last = json!({"delta": delta, "usage": message["usage"]});
        add_proof(&mut last, &self.output.whole);
        // Of this event, Anthropic's library keeps only the fields that it knows. This one is an object, and is kept whole.
        let mut details = Value::Null;
        add_caveats(&mut details, &self.output.whole);
        if let Some(end) = self.output.whole.end.as_ref().filter(|_| !details.is_null()) {
            details["thinking_tokens"] = end.usage.thought.into();
            last["usage"]["output_tokens_details"] = details;
        }
        vec![typed("message_delta", last), typed("message_stop", json!({}))]
    }

    fn failure(&mut self, error: &ApiError) -> Event {
        typed("error", error.anthropic_envelope())
    }
}

impl Message {
    fn so_far(&self) -> Value {
        let end = self.output.whole.end.as_ref();
        let (stop_reason, stop_sequence) = match end.map(|end| &end.finish) {
            None => (None, None),
            Some(Finish::Complete) => (Some("end_turn"), None),
            Some(Finish::Called) => (Some("tool_use"), None),
            Some(Finish::Stopped(stop)) => (Some("stop_sequence"), Some(stop)),
            Some(Finish::Length) => (Some("max_tokens"), None),
        };
        let Usage { cached, generated, .. } = end.map(|end| end.usage).unwrap_or_default();
        let mut message = json!({
            "id": self.id, "type": "message", "role": "assistant", "model": self.model, "created": self.created,
            "content": self.output.items.iter().map(block).collect::<Value>(),
            "stop_reason": stop_reason,
            "stop_sequence": stop_sequence,
            // Anthropic leaves the cached tokens out of `input_tokens`.
            "usage": {
                "input_tokens": self.prompt_tokens - cached, "cache_read_input_tokens": cached, "output_tokens": generated,
            },
        });
        if end.is_some() {
            add_proof(&mut message, &self.output.whole);
        }
        message
    }
}

fn events(change: Change) -> impl Iterator<Item = Event> {
    let signature = match change {
        Change::Closed(index, Item::Thoughts(_)) => {
            let delta = json!({"type": "signature_delta", "signature": SIGNATURE});
            Some(typed("content_block_delta", json!({"index": index, "delta": delta})))
        }
        _ => None,
    };
    signature.into_iter().chain([event(change)])
}

fn event(change: Change) -> Event {
    match change {
        Change::Opened(index, item) => {
            let mut block = block(&item);
            if let Some(input) = block.get_mut("input") {
                *input = json!({});
            }
            if let Some(signature) = block.get_mut("signature") {
                *signature = "".into();
            }
            typed("content_block_start", json!({"index": index, "content_block": block}))
        }
        Change::MoreThoughts(index, more) => {
            let delta = json!({"type": "thinking_delta", "thinking": more});
            typed("content_block_delta", json!({"index": index, "delta": delta}))
        }
        Change::MoreText(index, text) => typed(
            "content_block_delta",
            json!({"index": index, "delta": {"type": "text_delta", "text": text}}),
        ),
        Change::MoreArguments(index, more) => {
            let delta = json!({"type": "input_json_delta", "partial_json": more});
            typed("content_block_delta", json!({"index": index, "delta": delta}))
        }
        Change::Closed(index, _) => typed("content_block_stop", json!({"index": index})),
    }
}

fn block(item: &Item) -> Value {
    match item {
        Item::Thoughts(thoughts) => json!({"type": "thinking", "thinking": thoughts, "signature": SIGNATURE}),
        Item::Text(text) => json!({"type": "text", "text": text}),
        Item::Call(call) => {
            json!({"type": "tool_use", "id": call.id, "name": call.name, "input": call.whole_arguments().unwrap_or("{}")})
        }
    }
}
