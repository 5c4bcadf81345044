//! From pieces of an answer to OpenAI's objects. `seed`, `digest` and `token_ids` are our additions: with
//! them, any answer can be checked against `relay reference`.

use std::sync::Arc;

use relay_model::Model;
use serde_json::{Map, Value, json};

use super::request::Endpoint;
use super::unix_seconds;
use crate::generation::{End, Order, Piece, Token};

pub struct Reply {
    endpoint: Endpoint,
    model: Arc<Model>,
    id: String,
    created: u64,
    seed: u64,
    prompt_tokens: usize,
    has_logprobs: bool,
    has_begun: bool,
}

impl Reply {
    pub fn new(endpoint: Endpoint, model: Arc<Model>, id: u64, order: &Order) -> Reply {
        let prefix = if endpoint == Endpoint::Chat { "chatcmpl" } else { "cmpl" };
        Reply {
            endpoint,
            model,
            id: format!("{prefix}-{id:016x}"),
            created: unix_seconds(),
            seed: order.sampling.seed,
            prompt_tokens: order.prompt.len(),
            has_logprobs: order.logprobs.is_some(),
            has_begun: false,
        }
    }

    /// The answer that is all in `piece`.
    pub fn whole(mut self, piece: &Piece) -> Value {
        let mut answer = self.with_choice("chat.completion", "message", piece);
        answer["usage"] = piece.end.as_ref().map(|end| self.usage(end)).into();
        answer
    }

    pub fn chunk(&mut self, piece: &Piece) -> Value {
        self.with_choice("chat.completion.chunk", "delta", piece)
    }

    pub fn usage_chunk(&self, end: &End) -> Value {
        let mut chunk = self.frame("chat.completion.chunk", Vec::new());
        chunk["usage"] = self.usage(end);
        chunk
    }

    fn with_choice(&mut self, chat_object: &str, chat_field: &str, piece: &Piece) -> Value {
        let mut choice = json!({
            "index": 0,
            "token_ids": piece.tokens.iter().map(|token| token.id).collect::<Value>(),
            "logprobs": self.has_logprobs.then(|| self.logprobs(&piece.tokens)),
            "finish_reason": piece.end.as_ref().map(|end| end.reason),
        });
        match (self.endpoint, std::mem::replace(&mut self.has_begun, true)) {
            (Endpoint::Completions, _) => choice["text"] = json!(piece.text),
            (Endpoint::Chat, false) => {
                choice[chat_field] = json!({"role": "assistant", "content": piece.text})
            }
            (Endpoint::Chat, true) => choice[chat_field] = json!({"content": piece.text}),
        }
        let mut answer = self.frame(chat_object, vec![choice]);
        if let Some(end) = &piece.end {
            answer["seed"] = self.seed.into();
            answer["digest"] = end.digest.map(|digest| digest.to_string()).into();
        }
        answer
    }

    fn frame(&self, chat_object: &str, choices: Vec<Value>) -> Value {
        let object = if self.endpoint == Endpoint::Chat { chat_object } else { "text_completion" };
        let name = &self.model.info().name;
        let mut frame = json!({"id": self.id, "object": object, "created": self.created, "model": name});
        frame["choices"] = choices.into();
        frame
    }

    fn usage(&self, end: &End) -> Value {
        let total = self.prompt_tokens + end.tokens as usize;
        json!({"prompt_tokens": self.prompt_tokens, "completion_tokens": end.tokens, "total_tokens": total})
    }

    fn logprobs(&self, tokens: &[Token]) -> Value {
        let column = |cell: &dyn Fn(&Token) -> Value| tokens.iter().map(cell).collect::<Value>();
        match self.endpoint {
            Endpoint::Chat => json!({"content": column(&|token| self.chat_odds(token))}),
            Endpoint::Completions => json!({
                "tokens": column(&|token| self.name(token.id).into()),
                "text_offset": column(&|token| token.offset.into()),
                "token_logprobs": column(&|token| token.odds.as_ref().map(|odds| odds.logprob).into()),
                "top_logprobs": column(&|token| self.rivals(token).into()),
            }),
        }
    }

    /// The likeliest tokens and the chosen one, by name. The first of a prompt has none.
    fn rivals(&self, token: &Token) -> Option<Map<String, Value>> {
        let odds = token.odds.as_ref()?;
        let all = odds.top.iter().copied().chain([(token.id, odds.logprob)]);
        Some(all.map(|(id, logprob)| (self.name(id), logprob.into())).collect())
    }

    fn chat_odds(&self, token: &Token) -> Value {
        let entry = |id, logprob: f32| json!({"token": self.name(id), "logprob": logprob, "bytes": self.model.token_bytes(id)});
        let Some(odds) = &token.odds else { return Value::Null };
        let mut chosen = entry(token.id, odds.logprob);
        chosen["top_logprobs"] = odds.top.iter().map(|&(id, logprob)| entry(id, logprob)).collect();
        chosen
    }

    /// Names serve as keys, so tokens that are no text by themselves must still differ.
    fn name(&self, id: u32) -> String {
        match String::from_utf8(self.model.token_bytes(id)) {
            Ok(text) if text.is_empty() => format!("token_id:{id}"),
            Ok(text) => text,
            Err(error) => format!("bytes:{}", error.as_bytes().escape_ascii()),
        }
    }
}
