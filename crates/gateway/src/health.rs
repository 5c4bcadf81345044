//! `/health`, for load balancers and for scripts that wait for a swarm. It needs no key.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

use crate::app::App;
use crate::error::ApiError;
use crate::surveyor::holders;

pub fn routes() -> Router<Arc<App>> {
    Router::new().route("/health", get(health)).route("/v1/health", get(health))
}

/// Healthy if every block has a holder, by a current survey.
async fn health(State(app): State<Arc<App>>) -> Result<Json<Value>, ApiError> {
    let holders = holders(&app.surveyor.current_peers().await, app.client.model().info().blocks);
    match holders.iter().filter(|&&count| count == 0).count() {
        0 => Ok(Json(json!({"status": "ok"}))),
        unheld => {
            Err(ApiError::unavailable("no_holder", format_args!("nobody holds {unheld} of the blocks")))
        }
    }
}
