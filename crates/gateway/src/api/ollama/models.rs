//! What Ollama's clients ask before they chat.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use relay_chat::ChatModel;
use relay_model::{Model, Sampling};
use serde_json::{Value, json};

use crate::api::{Fields, order};
use crate::app::App;
use crate::error::ApiError;

/// Programs turn features off for an old Ollama, or refuse it. This one had `/v1/responses` and `/v1/messages`.
const IMITATED_VERSION: &str = "0.14.0";
const NO_DATE: &str = "1970-01-01T00:00:00Z";

pub async fn version() -> Json<Value> {
    Json(json!({"version": IMITATED_VERSION}))
}

pub async fn list(State(app): State<Arc<App>>) -> Json<Value> {
    Json(json!({"models": Vec::from_iter(app.models().map(describe))}))
}

fn describe(model: &Model) -> Value {
    let (model, footprint) = (model.info(), model.footprint());
    let digest = model.manifest.map_or_else(|| blake3::hash(model.name.as_bytes()), blake3::Hash::from);
    json!({
        "name": model.name, "model": model.name, "modified_at": NO_DATE, "digest": digest.to_string(),
        "size": footprint.ends + footprint.block * u64::from(model.blocks), "context_length": model.context, "details": details(),
    })
}

pub async fn show(State(app): State<Arc<App>>, mut fields: Fields) -> Result<Json<Value>, ApiError> {
    app.served.check_name(&fields.take::<String>("model")?.or(fields.take("name")?).unwrap_or_default())?;
    let Sampling { temperature, top_k, top_p, min_p, repetition_penalty, .. } =
        order::default_sampling(&app.served.model);
    let parameters = format!(
        "temperature {temperature}\ntop_k {top_k}\ntop_p {top_p}\nmin_p {min_p}\nrepeat_penalty {repetition_penalty}\nnum_ctx {}",
        app.usable_context()
    );
    let thinks = app.served.model.chat_template().has_thoughts();
    let capabilities =
        Vec::from_iter(["completion", "tools"].into_iter().chain(thinks.then_some("thinking")));
    let model = app.served.model.info();
    Ok(Json(json!({
        "modelfile": "", "template": "", "parameters": parameters, "modified_at": NO_DATE, "details": details(),
        "capabilities": capabilities,
        "model_info": {
            "general.architecture": "relay", "general.basename": model.name,
            "relay.context_length": model.context, "relay.block_count": model.blocks, "relay.embedding_length": model.width,
        },
    })))
}

fn details() -> Value {
    json!({
        "parent_model": "", "format": "relay", "family": "relay", "families": ["relay"], "parameter_size": "", "quantization_level": "",
    })
}
