//! The answers of `/api/chat` and `/api/generate`, which differ only in where their text goes.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt};
use relay_chat::{Parts, unquote_arguments};
use relay_model::Model;
use serde_json::{Value, json};

use crate::api::Fields;
use crate::api::reply::{Reply, Streamed, add_proof};
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece};
use crate::served::Served;

const ARGUMENTS: &str = "arguments";

pub struct Answering<const IS_CHAT: bool> {
    model: String,
    id: u64,
    started: Instant,
    /// Only a stream knows it.
    first_token: Option<Instant>,
    so_far: Piece,
    /// Kept only if the answer has a `context`.
    prompt: Option<(Vec<u32>, Arc<Model>)>,
}

pub struct Line(Value);

impl Streamed for Line {
    fn respond(lines: impl Stream<Item = Line> + Send + 'static) -> Response {
        let lines = lines.map(|Line(json)| {
            Ok::<_, Infallible>(crate::on_one_line(unquote_arguments(&json, ARGUMENTS)) + "\n")
        });
        ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
    }
}

impl<const IS_CHAT: bool> Reply for Answering<IS_CHAT> {
    type Event = Line;
    const KEEPS_ANSWER: bool = true;
    const ARGUMENTS: Option<&str> = Some(ARGUMENTS);
    const ENVELOPE: fn(&ApiError) -> Value = ApiError::ollama_envelope;

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, Self), ApiError> {
        let has_context = super::has_context(fields, IS_CHAT);
        let order = super::read_order(fields, served, IS_CHAT)?;
        let prompt = has_context.then(|| (order.prompts[0].clone(), served.model.clone()));
        Ok((order, Answering { prompt, ..Answering::new(served, id) }))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        choices.into_iter().for_each(|piece| self.so_far.append(piece));
        self.last(self.part(&self.so_far.parts))
    }

    /// Calls are never sent in pieces, so they wait for the end.
    fn piece(&mut self, _: usize, piece: Piece) -> Vec<Line> {
        self.first_token.get_or_insert_with(Instant::now);
        let has_words = !piece.parts.text.is_empty() || !piece.parts.thoughts.is_empty();
        let line = has_words.then(|| Line(self.part(&piece.parts)));
        self.so_far.append(piece);
        Vec::from_iter(line)
    }

    /// Clients take every line for a piece of the answer, so a notice comes in an empty piece. Routes are left out, and a stream
    /// that never waits has no such lines.
    fn notice(&self, json: &Value) -> Option<Line> {
        (json["chain"].is_null()).then(|| {
            let mut line = self.part(&Parts::default());
            line["notice"] = json.clone();
            Line(line)
        })
    }

    /// Each notice is one.
    fn sign_of_life(&mut self, _: usize) -> Vec<Line> {
        Vec::new()
    }

    fn end(&mut self) -> Vec<Line> {
        vec![Line(self.last(self.part(&Parts::default())))]
    }

    fn failure(&mut self, error: &ApiError) -> Line {
        Line(error.ollama_envelope())
    }
}

impl<const IS_CHAT: bool> Answering<IS_CHAT> {
    pub(super) fn new(served: &Served, id: u64) -> Self {
        let model = served.model.info().name.clone();
        Answering {
            model,
            id,
            started: Instant::now(),
            first_token: None,
            so_far: Piece::default(),
            prompt: None,
        }
    }

    /// The answer to a request that asks for nothing.
    pub(super) fn loaded(&self) -> Value {
        let mut json = self.part(&Parts::default());
        (json["done"], json["done_reason"]) = (true.into(), "load".into());
        json
    }

    fn part(&self, Parts { text, thoughts, .. }: &Parts) -> Value {
        let now = humantime::format_rfc3339_millis(relay_clock::date()).to_string();
        let mut json = json!({"model": self.model, "created_at": now, "done": false});
        let words = if IS_CHAT {
            json["message"] = json!({"role": "assistant", "content": text});
            &mut json["message"]
        } else {
            json["response"] = text.as_str().into();
            &mut json
        };
        if !thoughts.is_empty() {
            words["thinking"] = thoughts.as_str().into();
        }
        json
    }

    /// Adds the calls and the counts to the last part.
    fn last(&self, mut json: Value) -> Value {
        let end = self.so_far.end.as_ref().expect("the answer has ended");
        let mut calls = self.so_far.parts.whole_calls(|call| format!("call_{:016x}_{call}", self.id));
        // Arguments are objects here, so those of a call that was cut short would pass for none.
        calls.retain(|call| call.whole_arguments().is_some());
        if !calls.is_empty() {
            let calls = calls.iter().enumerate().map(|(index, call)| {
                json!({"id": call.id, "function": {"index": index, "name": call.name, "arguments": call.whole_arguments()}})
            });
            json["message"]["tool_calls"] = calls.collect();
        }
        let (total, generating) =
            (self.started.elapsed(), self.first_token.unwrap_or(self.started).elapsed());
        let counts = json!({
            "done": true, "done_reason": if end.finish == Finish::Length { "length" } else { "stop" },
            "total_duration": total.as_nanos() as u64, "load_duration": 0,
            "prompt_eval_count": end.usage.prompt, "prompt_eval_duration": total.saturating_sub(generating).as_nanos() as u64,
            "eval_count": end.usage.generated, "eval_duration": generating.as_nanos() as u64,
        });
        counts.as_object().into_iter().flatten().for_each(|(name, value)| json[name] = value.clone());
        if let Some((prompt, model)) = &self.prompt {
            let mut answer = Vec::from_iter(self.so_far.tokens.iter().map(|token| token.id));
            if let Finish::Stopped(stop) = &end.finish {
                cut_before(stop, &mut answer, model);
            }
            json["context"] = prompt.iter().copied().chain(answer).collect();
        }
        add_proof(&mut json, &self.so_far);
        json
    }
}

/// Drops the tokens from the last `stop` on. One that also has some of the answer stays.
fn cut_before(stop: &str, answer: &mut Vec<u32>, model: &Model) {
    let mut end = Vec::new();
    for index in (0..answer.len()).rev().take(stop.len()) {
        end.splice(..0, model.token_spelling(answer[index]));
        if let Some(at) = end.windows(stop.len()).position(|it| it == stop.as_bytes()) {
            return answer.truncate(index + usize::from(!end[..at].trim_ascii().is_empty()));
        }
    }
}
