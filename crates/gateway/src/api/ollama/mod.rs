//! Ollama's API, which many desktop programs speak and no other. Its streams are lines of JSON.

mod answer;
mod models;

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use relay_model::{AnswerFormat, Chat, ChatMessage, ResponseFormat};
use serde::Deserialize;
use serde_json::{Map, Value, json};

pub use self::answer::Answering;
use super::{Fields, order, reply};
use crate::app::App;
use crate::error::ApiError;
use crate::generation::Order;
use crate::served::Served;
use crate::session::Caller;

/// Options that say how Ollama should load a model, and do not change the answer.
const LOADING_OPTIONS: &str =
    "num_ctx num_batch num_gpu main_gpu num_thread num_keep low_vram f16_kv use_mmap use_mlock numa";

pub fn routes() -> Router<Arc<App>> {
    Router::new()
        .route("/api/chat", post(create::<true>))
        .route("/api/generate", post(create::<false>))
        .route("/api/tags", get(models::list))
        .route("/api/ps", get(models::list))
        .route("/api/show", post(models::show))
        .route("/api/version", get(models::version))
}

async fn create<const IS_CHAT: bool>(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    // Programs ask for nothing to have the model loaded.
    if fields.peek(if IS_CHAT { "messages" } else { "prompt" }).is_none_or(is_empty) {
        let served = &caller.app.served;
        served.check_name(&fields.take::<String>("model")?.unwrap_or_default())?;
        return Ok(Json(Answering::<IS_CHAT>::new(served, 0).loaded()).into_response());
    }
    let is_streamed = fields.take("stream")?.unwrap_or(true);
    fields.put("stream", is_streamed.into());
    reply::generate::<Answering<IS_CHAT>>(caller, fields).await
}

fn is_empty(value: &Value) -> bool {
    value.is_null() || value == "" || value.as_array().is_some_and(Vec::is_empty)
}

fn read_order(fields: &mut Fields, served: &Served, is_chat: bool) -> Result<Order, ApiError> {
    for (name, value) in fields.take::<Map<String, Value>>("options")?.unwrap_or_default() {
        if !LOADING_OPTIONS.split(' ').any(|known| known == name) {
            fields.put(if name == "repeat_penalty" { "repetition_penalty" } else { &name }, value);
        }
    }
    fields.take::<Value>("keep_alive")?;
    if let Some(name) =
        ["images", "template", "context"].into_iter().find(|name| !fields.peek(name).is_none_or(is_empty))
    {
        return Err(ApiError::bad_field(name, "this is not supported here; leave it out"));
    }
    let (stops, limit) = (order::stops(fields, "stop")?, (None, "num_predict"));
    let mut chat = settings(fields)?;
    let order = if is_chat {
        chat.messages =
            fields.require::<Vec<Value>>("messages")?.into_iter().map(message).collect::<Result<_, _>>()?;
        chat.tools = fields.take("tools")?.unwrap_or_default();
        order::for_chat(fields, served, (&chat, "messages"), limit)?
    } else if fields.flag("raw")? {
        let prompt = served.model.encode(&fields.require::<String>("prompt")?);
        order::for_prompt(fields, served, (&chat, "prompt"), (prompt, AnswerFormat::default()), limit)?
    } else {
        let system = fields.take::<String>("system")?.filter(|text| !text.is_empty());
        chat.messages.extend(system.map(|text| ChatMessage::new("system", text)));
        chat.messages.push(ChatMessage::new("user", fields.require::<String>("prompt")?));
        order::for_chat(fields, served, (&chat, "prompt"), limit)?
    };
    Ok(Order { stops, ..order })
}

fn settings(fields: &mut Fields) -> Result<Chat, ApiError> {
    let mut chat = order::chat_settings(fields)?;
    chat.response_format = match fields.take("format")?.unwrap_or_default() {
        schema @ Value::Object(_) => ResponseFormat::Json(schema),
        word if word == "json" => ResponseFormat::Json(json!({"type": "object"})),
        word if is_empty(&word) => ResponseFormat::Text,
        _ => return Err(ApiError::bad_field("format", "give `json`, or a JSON schema")),
    };
    chat.chat_template_kwargs.extend(match fields.take("think")? {
        None => None,
        Some(wanted @ Value::Bool(_)) => Some(("enable_thinking".into(), wanted)),
        Some(effort @ Value::String(_)) => Some(("reasoning_effort".into(), effort)),
        Some(_) => return Err(ApiError::bad_field("think", "give true, false, or an effort such as `low`")),
    });
    Ok(chat)
}

fn message(json: Value) -> Result<ChatMessage, ApiError> {
    if !is_empty(&json["images"]) {
        return Err(ApiError::bad_field("messages", "images are not supported"));
    }
    let message = ChatMessage::deserialize(&json).map_err(|error| ApiError::bad_field("messages", error))?;
    Ok(ChatMessage { name: json["tool_name"].as_str().map(str::to_owned), ..message })
}
