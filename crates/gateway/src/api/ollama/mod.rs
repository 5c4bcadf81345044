//! Ollama's API, which many desktop programs speak and no other. Its streams are lines of JSON.

mod answer;
mod embeddings;
mod models;

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use relay_chat::{AnswerFormat, Chat, ChatMessage, ResponseFormat};
use serde::Deserialize;
use serde_json::{Map, Value, json};

pub use self::answer::Answering;
use super::fields::is_empty;
use super::order::Prompt;
use super::{Fields, order, reply};
use crate::app::App;
use crate::error::ApiError;
use crate::generation::Order;
use crate::served::Served;
use crate::session::Caller;

/// Options that do not change the answer. They say how Ollama should load a model, or tune `mirostat`, which must be off.
const IDLE_OPTIONS: &str = "num_ctx num_batch num_gpu main_gpu num_thread num_keep low_vram f16_kv use_mmap use_mlock numa \
                            num_gqa logits_all vocab_only embedding_only mirostat_tau mirostat_eta";

pub fn routes() -> Router<Arc<App>> {
    Router::new()
        .route("/api/chat", post(create::<true>))
        .route("/api/generate", post(create::<false>))
        .route("/api/embed", post(embeddings::embed))
        .route("/api/embeddings", post(embeddings::embed_one))
        .route("/api/tags", get(models::list))
        .route("/api/ps", get(models::list))
        .route("/api/show", post(models::show))
        .route("/api/version", get(models::version))
}

async fn create<const IS_CHAT: bool>(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    if asks_for_nothing(&fields, if IS_CHAT { "messages" } else { "prompt" })? {
        let served = &caller.app.served;
        served.check_name(&fields.take::<String>("model")?.unwrap_or_default())?;
        return Ok(Json(Answering::<IS_CHAT>::new(served, 0).loaded()).into_response());
    }
    let is_streamed = fields.take("stream")?.unwrap_or(true);
    fields.put("stream", is_streamed.into());
    reply::generate::<Answering<IS_CHAT>>(caller, fields).await
}

/// Programs ask for nothing to have the model loaded. One that has its text in another path's field, and not in `own`, does not mean that.
fn asks_for_nothing(fields: &Fields, own: &str) -> Result<bool, ApiError> {
    match [own, "messages", "prompt", "input"]
        .into_iter()
        .find(|name| !fields.peek(name).is_none_or(is_empty))
    {
        Some(name) if name != own => {
            Err(ApiError::bad_field(name, format_args!("this path takes its text in `{own}`")))
        }
        found => Ok(found.is_none()),
    }
}

/// Whether the answer returns its conversation's tokens as `context`, and the request may go on from such tokens.
fn has_context(fields: &Fields, is_chat: bool) -> bool {
    !is_chat && fields.peek("raw") != Some(&true.into())
}

fn read_order(fields: &mut Fields, served: &Served, is_chat: bool) -> Result<Order, ApiError> {
    let options = unfold_options(fields)?;
    fields.take::<Value>("keep_alive")?;
    let context: Vec<u32> =
        if has_context(fields, is_chat) { fields.take("context")?.unwrap_or_default() } else { Vec::new() };
    if let Some(name) =
        ["images", "template", "context"].into_iter().find(|name| !fields.peek(name).is_none_or(is_empty))
    {
        return Err(ApiError::unsupported(name));
    }
    let (stops, limit) = (order::stops(fields, "stop")?, (None, "num_predict"));
    let mut chat = settings(fields)?;
    let mut order = if is_chat {
        chat.messages =
            fields.require::<Vec<Value>>("messages")?.into_iter().map(message).collect::<Result<_, _>>()?;
        // As in Ollama, a last message from the assistant is continued.
        chat.continue_final_message |= chat.messages.last().is_some_and(|last| {
            last.role == "assistant" && last.tool_calls.is_empty() && !last.content.is_empty()
        });
        chat.tools = fields.take("tools")?.unwrap_or_default();
        order::for_chat(fields, served, (&chat, "messages"), limit)?
    } else if fields.flag("raw")? {
        let add_start = fields.take("add_special_tokens")?.unwrap_or(true);
        let prompt = Prompt::Text(fields.require("prompt")?).encode(&served.model, "prompt", add_start)?;
        order::for_prompt(
            fields,
            served,
            (&chat, "prompt"),
            (prompt, AnswerFormat::of_raw_prompt(&chat, &served.model)),
            limit,
        )?
    } else {
        let system = fields.take::<String>("system")?.filter(|text| !text.trim().is_empty());
        chat.messages.extend(system.map(|text| ChatMessage::new("system", text)));
        chat.messages.push(ChatMessage::new("user", fields.require::<String>("prompt")?));
        let prompt = if context.is_empty() {
            order::chat_prompt(fields, &served.model, (&chat, "prompt"))?
        } else {
            order::check_length(&served.model, (&context, "context"), (1, "context"))?;
            chat.prompt_after(&served.model, &context).map_err(|error| ApiError::of_text("prompt", error))?
        };
        order::for_prompt(fields, served, (&chat, "prompt"), prompt, limit)?
    };
    limit_penalties(fields, &mut order)?;
    options.iter().try_for_each(|name| fields.refuse_unknown(name))?;
    Ok(Order { stops, ..order })
}

/// Makes each of the `options` a field of its own, and returns their names.
fn unfold_options(fields: &mut Fields) -> Result<Vec<String>, ApiError> {
    let mut names = Vec::new();
    for (name, value) in fields.take::<Map<String, Value>>("options")?.unwrap_or_default() {
        if value.is_null() || IDLE_OPTIONS.split(' ').any(|known| known == name) {
            continue;
        }
        let name = if name == "repeat_penalty" { "repetition_penalty".into() } else { name };
        if fields.peek(&name).is_some_and(|other| *other != value) {
            return Err(ApiError::bad_field(name, "this is given twice, with different values"));
        }
        fields.put(&name, value);
        names.push(name);
    }
    Ok(names)
}

/// Ollama's penalties can be turned off, or kept to the last few tokens. Of ours, only that for repetition has such a range.
fn limit_penalties(fields: &mut Fields, order: &mut Order) -> Result<(), ApiError> {
    let sampling = &mut order.sampling;
    let range = i64::from(sampling.repetition_penalty_range);
    let other = fields.take::<i64>("repeat_last_n")?.filter(|&window| window == 0 || window != range);
    if let Some(window) = other {
        sampling.repetition_penalty_range = window.clamp(0, i32::MAX.into()) as u32;
    }
    let window = other.unwrap_or(-1);
    let penalties =
        (&mut sampling.repetition_penalty, &mut sampling.presence_penalty, &mut sampling.frequency_penalty);
    if window == 0 {
        (*penalties.0, *penalties.1, *penalties.2) = (1.0, 0.0, 0.0);
    }
    let has_penalty = (*penalties.0, *penalties.1, *penalties.2) != (1.0, 0.0, 0.0);
    let counts_all = (*penalties.1, *penalties.2) != (0.0, 0.0);
    if counts_all && (1..order.prompts[0].len() as i64 + i64::from(order.max_tokens)).contains(&window) {
        return Err(ApiError::bad_field(
            "repeat_last_n",
            "`presence_penalty` and `frequency_penalty` count the whole answer here; give -1, or 0 for no penalty",
        ));
    }
    if fields.take("penalize_newline")? == Some(false) && has_penalty {
        return Err(ApiError::unsupported("penalize_newline"));
    }
    Ok(())
}

fn settings(fields: &mut Fields) -> Result<Chat, ApiError> {
    let mut chat = order::chat_settings(fields)?;
    chat.response_format = match fields.take("format")?.unwrap_or_default() {
        schema @ Value::Object(_) => ResponseFormat::Json(schema),
        word if word == "json" => ResponseFormat::Json(json!({"type": "object"})),
        word if is_empty(&word) => ResponseFormat::Text,
        _ => return Err(ApiError::bad_field("format", "give `json`, or a JSON schema")),
    };
    match fields.take("think")? {
        None => {}
        Some(Value::Bool(is_wanted)) => order::set_thinking(&mut chat, is_wanted),
        Some(Value::String(effort)) => order::set_effort(&mut chat, Some(effort)),
        Some(_) => return Err(ApiError::bad_field("think", "give true, false, or an effort such as `low`")),
    }
    Ok(chat)
}

fn message(json: Value) -> Result<ChatMessage, ApiError> {
    ChatMessage::deserialize(&json).map_err(|error| ApiError::bad_field("messages", error))
}
