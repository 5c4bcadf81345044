//! From OpenAI's two kinds of request to an order.

use axum::http::StatusCode;
use relay_model::{ChatMessage, InputError, Model, Sampling};
use serde::Deserialize;
use serde_json::json;

use super::fields::Fields;
use crate::error::ApiError;
use crate::generation::Order;

/// OpenAI's default.
const COMPLETION_TOKENS: u32 = 16;
/// OpenAI's default is the rest of the context, but peers reserve cache for all that a session asks.
const CHAT_TOKENS: u32 = 1024;
/// OpenAI's limit.
const MOST_LOGPROBS: usize = 20;
/// These bound the search that each token costs.
const MOST_STOPS: usize = 64;
const LONGEST_STOP: usize = 256;

#[derive(Clone, Copy, PartialEq)]
pub enum Endpoint {
    Completions,
    Chat,
}

/// How the answer is to come.
#[derive(Clone, Copy)]
pub enum Delivery {
    Whole,
    Streamed { with_usage: bool },
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "give one text, or one list of token ids")]
enum Prompt {
    Text(String),
    Ids(Vec<u32>),
    /// Libraries send a batch even of one.
    Batch([Box<Prompt>; 1]),
}

#[derive(Deserialize)]
struct Message {
    role: String,
    content: Content,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a message's content must be text")]
enum Content {
    Text(String),
    Parts(Vec<Part>),
}

#[derive(Deserialize)]
struct Part {
    text: String,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "give a string, or a list of strings")]
enum Stop {
    One(String),
    Many(Vec<String>),
}

#[derive(Deserialize)]
struct StreamOptions {
    include_usage: Option<bool>,
}

pub fn read(endpoint: Endpoint, mut fields: Fields, model: &Model) -> Result<(Order, Delivery), ApiError> {
    if let Some(name) = fields.take::<String>("model")? {
        check_model(&name, model)?;
    }
    for (name, harmless) in [
        ("n", json!(1)),
        ("best_of", json!(1)),
        ("frequency_penalty", json!(0)),
        ("presence_penalty", json!(0)),
        ("logit_bias", json!({})),
        ("suffix", json!("")),
        ("tools", json!([])),
        ("functions", json!([])),
        ("response_format", json!({"type": "text"})),
    ] {
        fields.refuse(name, harmless)?;
    }
    let order = match endpoint {
        Endpoint::Completions => completion(&mut fields, model),
        Endpoint::Chat => chat(&mut fields, model),
    }?;
    let options = fields.take::<StreamOptions>("stream_options")?;
    let with_usage = options.is_some_and(|options| options.include_usage == Some(true));
    let is_streamed = fields.take("stream")? == Some(true);
    Ok((order, if is_streamed { Delivery::Streamed { with_usage } } else { Delivery::Whole }))
}

pub fn check_model(name: &str, model: &Model) -> Result<(), ApiError> {
    let ours = &model.info().name;
    if name == ours {
        return Ok(());
    }
    let message = format!("this swarm runs `{ours}`, not `{name}`");
    Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message).of("model"))
}

fn completion(fields: &mut Fields, model: &Model) -> Result<Order, ApiError> {
    let prompt = fields.require::<Prompt>("prompt")?.encode(model);
    let max_tokens = fields.take("max_tokens")?.unwrap_or(COMPLETION_TOKENS);
    let logprobs = fields.within("logprobs", 0..=MOST_LOGPROBS)?;
    let echo = fields.take("echo")? == Some(true);

    let scores_prompt = echo && logprobs.is_some() && prompt.len() > 1;
    // Scoring a prompt is work enough, with no token to follow.
    check(model, (&prompt, "prompt"), (max_tokens.max(scores_prompt.into()), "max_tokens"))?;
    if scores_prompt && prompt[1..].iter().any(|token| model.info().end_tokens.contains(token)) {
        return Err(ApiError::bad_field("echo", "a prompt that holds an end token cannot be given logprobs"));
    }
    Ok(Order {
        prompt,
        max_tokens,
        sampling: sampling(fields)?,
        stops: stops(fields)?,
        logprobs,
        echo,
        verify: verify(fields)?,
    })
}

fn chat(fields: &mut Fields, model: &Model) -> Result<Order, ApiError> {
    fields.refuse("echo", json!(false))?;
    let messages: Vec<_> =
        fields.require::<Vec<Message>>("messages")?.into_iter().map(Message::flatten).collect();
    let prompt = model.chat_prompt(&messages).map_err(|error| ApiError::bad_field("messages", error))?;

    let room = model.info().context.saturating_sub(prompt.len() as u32);
    let limit = match (fields.take("max_completion_tokens")?, fields.take("max_tokens")?) {
        (Some(count), _) => (count, "max_completion_tokens"),
        (None, count) => (count.unwrap_or(room.clamp(1, CHAT_TOKENS)), "max_tokens"),
    };
    check(model, (&prompt, "messages"), limit)?;

    let logprobs = match (fields.take("logprobs")?, fields.within("top_logprobs", 0..=MOST_LOGPROBS)?) {
        (Some(true), top) => Some(top.unwrap_or(0)),
        (_, None | Some(0)) => None,
        (_, Some(_)) => return Err(ApiError::bad_field("top_logprobs", "this needs `logprobs` to be true")),
    };
    Ok(Order {
        prompt,
        max_tokens: limit.0,
        sampling: sampling(fields)?,
        stops: stops(fields)?,
        logprobs,
        echo: false,
        verify: verify(fields)?,
    })
}

fn verify(fields: &mut Fields) -> Result<bool, ApiError> {
    Ok(fields.take("verify")? == Some(true))
}

/// Checks a prompt and a number of tokens, each with the name of its field.
fn check(model: &Model, prompt: (&[u32], &'static str), limit: (u32, &'static str)) -> Result<(), ApiError> {
    model.info().check_prompt(prompt.0, limit.0).map_err(|error| match error {
        InputError::NoTokensAsked => ApiError::bad_field(limit.1, error),
        InputError::TooLong { prompt, context, .. } if prompt < context as usize => {
            ApiError::bad_field(limit.1, error)
        }
        _ => ApiError::bad_field(prompt.1, error),
    })
}

fn sampling(fields: &mut Fields) -> Result<Sampling, ApiError> {
    let seed = fields.within("seed", i64::MIN.into()..=i128::from(u64::MAX))?;
    Ok(Sampling {
        // The answer tells it, so it is kept small enough for JavaScript to read exactly.
        seed: seed.map_or_else(|| rand::random::<u32>().into(), |seed| seed as u64),
        temperature: fields.within("temperature", 0.0..=2.0)?.unwrap_or(1.0),
        top_k: fields.take("top_k")?.unwrap_or(0),
        top_p: fields.within("top_p", 0.0..=1.0)?.unwrap_or(1.0),
        ..Sampling::default()
    })
}

fn stops(fields: &mut Fields) -> Result<Vec<String>, ApiError> {
    let stops = match fields.take("stop")? {
        None => Vec::new(),
        Some(Stop::One(stop)) => vec![stop],
        Some(Stop::Many(stops)) => stops,
    };
    if stops.len() > MOST_STOPS || stops.iter().any(|stop| !(1..=LONGEST_STOP).contains(&stop.len())) {
        let advice = format!("give up to {MOST_STOPS} strings of 1 to {LONGEST_STOP} bytes");
        return Err(ApiError::bad_field("stop", advice));
    }
    Ok(stops)
}

impl Prompt {
    fn encode(self, model: &Model) -> Vec<u32> {
        match self {
            Prompt::Text(text) => model.encode(&text),
            Prompt::Ids(ids) => ids,
            Prompt::Batch([prompt]) => prompt.encode(model),
        }
    }
}

impl Message {
    fn flatten(self) -> ChatMessage {
        let content = match self.content {
            Content::Text(text) => text,
            Content::Parts(parts) => parts.into_iter().map(|part| part.text).collect::<Vec<_>>().join("\n"),
        };
        // OpenAI's newer name for the same thing, which no chat template knows.
        let role = if self.role == "developer" { "system".to_owned() } else { self.role };
        ChatMessage { role, content }
    }
}
