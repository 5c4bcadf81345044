//! `/v1/models`. OpenAI's clients and Anthropic's ask at the same path, so the answer has the fields of both.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use relay_model::Sampling;
use serde_json::{Value, json};

use super::order;
use crate::app::App;
use crate::error::ApiError;

pub async fn list(State(app): State<Arc<App>>) -> Json<Value> {
    let data = Vec::from_iter(app.swarms().map(describe));
    let (first, last) = (&data[0]["id"], &data[data.len() - 1]["id"]);
    Json(json!({"object": "list", "data": data, "has_more": false, "first_id": first, "last_id": last}))
}

pub async fn retrieve(
    State(app): State<Arc<App>>,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let app = app.other(&name).map_or(&app, |other| &other.app);
    app.served.check_name(&name)?;
    Ok(Json(describe(app)))
}

fn describe(app: &App) -> Value {
    let model = &app.served.model;
    let Sampling {
        temperature,
        top_k,
        top_p,
        min_p,
        repetition_penalty,
        repetition_penalty_range,
        temperature_last,
        ..
    } = order::default_sampling(model);
    let model = model.info();
    json!({
        "id": model.name,
        "object": "model", "created": 0, "owned_by": "relay",
        "type": "model", "created_at": "1970-01-01T00:00:00Z", "display_name": model.name, "lifecycle": "active",
        "context_length": model.context, "max_model_len": app.usable_context(),
        "blocks": model.blocks, "width": model.width, "vocabulary": model.vocabulary,
        "default_sampling": {
            "temperature": temperature, "top_k": top_k, "top_p": top_p, "min_p": min_p, "repetition_penalty": repetition_penalty,
            "repetition_penalty_range": repetition_penalty_range, "temperature_last": temperature_last,
        },
    })
}
