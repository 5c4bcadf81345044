//! `/api/embed`, and the older `/api/embeddings`. They give the numbers of `/v1/embeddings`.

use axum::response::Response;
use relay_model::Model;
use serde_json::{Value, json};

use super::asks_for_nothing;
use crate::api::embeddings::{self, Encoding};
use crate::api::{Fields, order};
use crate::error::ApiError;
use crate::session::Caller;

pub async fn embed(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    let (asked, read) = (caller.asked, |fields: &mut Fields, model: &Model| prompts(fields, "input", model));
    embeddings::answer(
        caller,
        fields,
        Encoding::Float,
        ApiError::ollama_envelope,
        read,
        move |embeddings, tokens| {
            let took = asked.elapsed().as_nanos() as u64;
            let mut answer = json!({"total_duration": took, "load_duration": 0, "prompt_eval_count": tokens});
            answer["embeddings"] = embeddings.into();
            answer
        },
    )
    .await
}

pub async fn embed_one(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    if fields.peek("prompt").is_some_and(|prompt| !prompt.is_string()) {
        return Err(ApiError::bad_field("prompt", "give one text, or use /api/embed"));
    }
    let read = |fields: &mut Fields, model: &Model| prompts(fields, "prompt", model);
    let write = |mut embeddings: Vec<Value>, _| json!({"embedding": embeddings.pop().unwrap_or(json!([]))});
    embeddings::answer(caller, fields, Encoding::Float, ApiError::ollama_envelope, read, write).await
}

fn prompts(fields: &mut Fields, field: &'static str, model: &Model) -> Result<Vec<Vec<u32>>, ApiError> {
    // The options are about loading and sampling, and change no embedding.
    for name in ["options", "keep_alive"] {
        fields.take::<Value>(name)?;
    }
    let is_cut_to_fit = fields.take("truncate")?.unwrap_or(true);
    if asks_for_nothing(fields, field)? {
        return fields.take::<Value>(field).map(|_| Vec::new());
    }
    order::prompts_cut_to(fields, field, model, if is_cut_to_fit { model.info().context } else { u32::MAX })
}
