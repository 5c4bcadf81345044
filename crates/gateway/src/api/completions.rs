//! OpenAI's `/v1/completions`, and the frame that chat completions share with it.

use std::sync::Arc;

use axum::response::sse::Event;
use relay_chat::{AnswerFormat, Chat, ResponseFormat};
use relay_model::Model;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::reply::{Reply, add_proof, data};
use super::{Fields, order};
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece, Token, Usage};
use crate::served::Served;
use crate::unverified;

/// OpenAI's default.
const COMPLETION_TOKENS: u32 = 16;

pub struct Completion(Frame);

impl Reply for Completion {
    type Event = Event;

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, Completion), ApiError> {
        let (echo, text) = (fields.flag("echo")?, |prompt: &Value| prompt.as_str().map(str::to_owned));
        let texts = match fields.peek("prompt").filter(|_| echo) {
            Some(Value::Array(prompts)) if prompts.iter().any(Value::is_string) => {
                prompts.iter().map(text).collect()
            }
            prompt => Vec::from_iter(prompt.map(text)),
        };
        let prompts = order::prompts(fields, "prompt", &served.model)?;
        let own_limit = (fields.take("max_tokens")?, "max_tokens");
        let is_lifted = order::lifts_limit(fields);
        let (max_tokens, limit_field) = order::limit(fields, own_limit)?;
        let is_cut_to_fit = is_lifted && max_tokens.is_none();
        let longest = order::longest(&prompts) as u32;
        let room = served.model.info().context.saturating_sub(longest);
        let max_tokens = max_tokens.unwrap_or(if is_cut_to_fit { room } else { COMPLETION_TOKENS });
        // A chat's way to ask for none.
        if fields.peek("logprobs") == Some(&false.into()) {
            fields.take::<bool>("logprobs")?;
        }
        let logprobs = fields.within("logprobs", 0..=order::MOST_LOGPROBS)?;
        // Scoring a prompt is work enough, with no token to follow.
        let check = if echo && logprobs.is_some() { order::check_room } else { order::check_length };
        for prompt in &prompts {
            check(&served.model, (prompt, "prompt"), (max_tokens, limit_field))?;
        }
        let response_format = fields.take("response_format")?.unwrap_or(ResponseFormat::Text);
        let form = Chat { response_format, ..Chat::default() };
        let (n, stops) = (order::choices(fields, prompts.len())?, order::stops(fields, "stop")?);
        let order = Order {
            prompts,
            n,
            max_tokens,
            is_cut_to_fit,
            stops,
            logprobs,
            echo,
            texts,
            ..order::common(fields, served, &form, AnswerFormat::of_raw_prompt(&form, &served.model))?
        };
        let frame = Frame::read(fields, served, format!("cmpl-{id:016x}"), form.created, &order)?;
        Ok((order, Completion(frame)))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        let choices = choices.iter().enumerate().map(|(index, piece)| self.choice(index, piece)).collect();
        self.0.whole("text_completion", choices)
    }

    fn piece(&mut self, choice: usize, piece: Piece) -> Vec<Event> {
        let choice = self.choice(choice, &piece);
        vec![data(&self.0.around("text_completion", vec![choice]))]
    }

    fn end(&mut self) -> Vec<Event> {
        self.0.end("text_completion")
    }

    fn failure(&mut self, error: &ApiError) -> Event {
        data(&error.envelope())
    }
}

impl Completion {
    fn choice(&mut self, index: usize, piece: &Piece) -> Value {
        let mut choice = self.0.choice(index, piece);
        choice["text"] = piece.parts.text.as_str().into();
        if self.0.has_logprobs {
            let column = |cell: &dyn Fn(&Token) -> Value| piece.tokens.iter().map(cell).collect::<Value>();
            choice["logprobs"] = json!({
                "tokens": column(&|token| self.0.token_name(token.id).into()),
                "text_offset": column(&|token| token.offset.into()),
                "token_logprobs": column(&|token| token.logprobs.as_ref().map(|scores| scores.logprob).into()),
                "top_logprobs": column(&|token| self.alternatives(token).into()),
            });
        }
        choice
    }

    /// The likeliest tokens and the chosen one, by name. The first of a prompt has none.
    fn alternatives(&self, token: &Token) -> Option<Map<String, Value>> {
        let scores = token.logprobs.as_ref()?;
        let all = scores.top.iter().copied().chain([(token.id, scores.logprob)]);
        Some(all.map(|(id, logprob)| (self.0.token_name(id), logprob.into())).collect())
    }
}

/// What stands around the choices of a completion or a chat completion.
pub struct Frame {
    pub model: Arc<Model>,
    pub has_logprobs: bool,
    id: String,
    created: u64,
    streams_usage: bool,
    /// Of the choices that have ended.
    usage: Usage,
}

#[derive(Deserialize)]
struct StreamOptions {
    include_usage: Option<bool>,
}

impl Frame {
    pub fn read(
        fields: &mut Fields,
        served: &Served,
        id: String,
        created: u64,
        order: &Order,
    ) -> Result<Frame, ApiError> {
        let options = fields.take::<StreamOptions>("stream_options")?;
        Ok(Frame {
            model: served.model.clone(),
            has_logprobs: order.logprobs.is_some(),
            id,
            created,
            streams_usage: options.is_some_and(|options| options.include_usage == Some(true)),
            usage: Usage::default(),
        })
    }

    /// A choice without its text and log probabilities. Call it once for each piece.
    pub fn choice(&mut self, index: usize, piece: &Piece) -> Value {
        let finish_reason = piece.end.as_ref().map(|end| {
            self.usage += end.usage;
            match end.finish {
                Finish::Complete | Finish::Stopped(_) => "stop",
                Finish::Called => "tool_calls",
                Finish::Length => "length",
            }
        });
        let mut choice = json!({"index": index, "logprobs": null, "finish_reason": finish_reason});
        add_proof(&mut choice, piece);
        choice
    }

    /// A chunk, or most of a whole answer. If its first choice has ended, it repeats that choice's seed, digest and unverified blocks.
    pub fn around(&self, object: &str, choices: Vec<Value>) -> Value {
        let mut frame = json!({"id": self.id, "object": object, "created": self.created, "model": self.model.info().name});
        for field in ["seed", "digest", unverified::FIELD] {
            if let Some(value) = choices.first().and_then(|choice| choice.get(field)) {
                frame[field] = value.clone();
            }
        }
        frame["choices"] = choices.into();
        frame
    }

    pub fn whole(&self, object: &str, choices: Vec<Value>) -> Value {
        let (mut answer, Usage { prompt, cached, generated, thought }) =
            (self.around(object, choices), self.usage);
        answer["usage"] = json!({
            "prompt_tokens": prompt,
            "completion_tokens": generated,
            "total_tokens": prompt + generated,
            "prompt_tokens_details": {"cached_tokens": cached},
        });
        if thought > 0 {
            answer["usage"]["completion_tokens_details"] = json!({"reasoning_tokens": thought});
        }
        answer
    }

    pub fn end(&self, object: &str) -> Vec<Event> {
        let usage = self.streams_usage.then(|| data(&self.whole(object, Vec::new())));
        usage.into_iter().chain([Event::default().data("[DONE]")]).collect()
    }

    /// Names serve as keys, so tokens that are no text by themselves must still differ.
    pub fn token_name(&self, id: u32) -> String {
        match String::from_utf8(self.model.token_spelling(id)) {
            Ok(text) if text.is_empty() => format!("token_id:{id}"),
            Ok(text) => text,
            Err(error) => format!("bytes:{}", error.as_bytes().escape_ascii()),
        }
    }
}
