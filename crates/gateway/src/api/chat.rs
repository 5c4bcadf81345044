//! OpenAI's `/v1/chat/completions`.

use axum::response::sse::Event;
use relay_chat::{CallPiece, Chat, ResponseFormat, ToolCall, ToolChoice};
use serde_json::{Value, json};

use super::completions::Frame;
use super::reply::{Reply, add_caveats, data};
use super::{Fields, order};
use crate::error::ApiError;
use crate::generation::{Order, Piece, Token};
use crate::served::Served;

const CHUNK: &str = "chat.completion.chunk";

pub struct ChatCompletion {
    frame: Frame,
    id: u64,
    /// For each choice, how many calls have been streamed.
    calls_made: Vec<usize>,
}

/// The conversation in a chat request.
pub fn read_chat(fields: &mut Fields) -> Result<Chat, ApiError> {
    let mut chat = Chat {
        messages: fields.require("messages")?,
        tools: fields.take("tools")?.unwrap_or_default(),
        tool_choice: fields.take("tool_choice")?.unwrap_or(ToolChoice::Auto),
        response_format: fields.take("response_format")?.unwrap_or(ResponseFormat::Text),
        ..order::chat_settings(fields)?
    };
    // vLLM wants it turned off as well.
    if chat.continue_final_message && fields.flag("add_generation_prompt")? {
        return Err(ApiError::bad_field(
            "add_generation_prompt",
            "a turn that is continued cannot also be begun",
        ));
    }
    order::set_effort(&mut chat, fields.take("reasoning_effort")?);
    Ok(chat)
}

impl Reply for ChatCompletion {
    type Event = Event;

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, ChatCompletion), ApiError> {
        let chat = read_chat(fields)?;
        let limit = match (fields.take("max_completion_tokens")?, fields.take("max_tokens")?) {
            (Some(count), other) if other.is_none_or(|other| count <= other) => {
                (Some(count), "max_completion_tokens")
            }
            (_, count) => (count, "max_tokens"),
        };
        let logprobs =
            match (fields.flag("logprobs")?, fields.within("top_logprobs", 0..=order::MOST_LOGPROBS)?) {
                (true, top) => Some(top.unwrap_or(0)),
                (false, None | Some(0)) => None,
                (false, Some(_)) => {
                    return Err(ApiError::bad_field("top_logprobs", "this needs `logprobs` to be true"));
                }
            };
        let (n, stops) = (order::choices(fields, 1)?, order::stops(fields, "stop")?);
        let order =
            Order { n, stops, logprobs, ..order::for_chat(fields, served, (&chat, "messages"), limit)? };
        let frame = Frame::read(fields, served, format!("chatcmpl-{id:016x}"), chat.created, &order)?;
        Ok((order, ChatCompletion { frame, id, calls_made: vec![0; n] }))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        let whole_choice = |(index, piece): (usize, &Piece)| {
            let calls = piece.parts.whole_calls(|call| self.call_id(index, call));
            let content = (calls.is_empty() || !piece.parts.text.is_empty()).then_some(&piece.parts.text);
            let mut choice = self.choice(index, piece);
            choice["message"] = json!({"role": "assistant", "content": content});
            add_thoughts(&mut choice["message"], &piece.parts.thoughts);
            if !calls.is_empty() {
                choice["message"]["tool_calls"] = calls.into_iter().map(call_json).collect();
            }
            choice
        };
        let choices = choices.iter().enumerate().map(whole_choice).collect();
        self.frame.whole("chat.completion", choices)
    }

    /// OpenAI's library needs the choices to begin in order.
    fn begin(&mut self) -> Vec<Event> {
        let choices = 0..self.calls_made.len();
        let first_chunk = |index| {
            let mut choice = self.choice(index, &Piece::default());
            choice["delta"] = json!({"role": "assistant", "content": ""});
            data(&self.frame.around(CHUNK, vec![choice]))
        };
        choices.map(first_chunk).collect()
    }

    fn piece(&mut self, index: usize, piece: Piece) -> Vec<Event> {
        let (mut choice, mut calls_made) = (self.choice(index, &piece), self.calls_made[index]);
        let delta = &mut choice["delta"];
        // OpenAI's library puts a stream together from its deltas alone.
        add_caveats(delta, &piece);
        delta["content"] = piece.parts.text.into();
        add_thoughts(delta, &piece.parts.thoughts);
        let mut calls: Vec<Value> = Vec::new();
        for call in piece.parts.calls {
            match call {
                CallPiece::Begin(name) => {
                    let mut call = call_json(ToolCall {
                        id: self.call_id(index, calls_made),
                        name,
                        arguments: String::new(),
                    });
                    call["index"] = calls_made.into();
                    calls.push(call);
                    calls_made += 1;
                }
                // A piece has arguments for a call only once, and a chunk must name the call only once.
                CallPiece::Arguments(more) => match calls.last_mut() {
                    Some(begun) => begun["function"]["arguments"] = more.into(),
                    None => calls.push(json!({"index": calls_made - 1, "function": {"arguments": more}})),
                },
            }
        }
        if !calls.is_empty() {
            delta["tool_calls"] = calls.into();
        }
        self.calls_made[index] = calls_made;
        vec![data(&self.frame.around(CHUNK, vec![choice]))]
    }

    fn end(&mut self) -> Vec<Event> {
        self.frame.end(CHUNK)
    }

    fn failure(&mut self, error: &ApiError) -> Event {
        data(&error.envelope())
    }
}

impl ChatCompletion {
    fn choice(&mut self, index: usize, piece: &Piece) -> Value {
        let mut choice = self.frame.choice(index, piece);
        if self.frame.has_logprobs {
            let content: Value = piece.tokens.iter().map(|token| self.logprobs(token)).collect();
            choice["logprobs"] = json!({"content": content});
        }
        choice
    }

    fn logprobs(&self, token: &Token) -> Value {
        let entry = |id, logprob: f32| json!({"token": self.frame.token_name(id), "logprob": logprob, "bytes": self.frame.model.token_bytes(id)});
        let Some(scores) = &token.logprobs else { return Value::Null };
        let mut chosen = entry(token.id, scores.logprob);
        chosen["top_logprobs"] = scores.top.iter().map(|&(id, logprob)| entry(id, logprob)).collect();
        chosen
    }

    fn call_id(&self, choice: usize, call: usize) -> String {
        format!("call_{:016x}_{choice}_{call}", self.id)
    }
}

fn add_thoughts(message: &mut Value, thoughts: &str) {
    if !thoughts.is_empty() {
        message["reasoning_content"] = thoughts.into();
    }
}

fn call_json(ToolCall { id, name, arguments }: ToolCall) -> Value {
    json!({"id": id, "type": "function", "function": {"name": name, "arguments": arguments}})
}
