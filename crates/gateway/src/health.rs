//! `/health`, for load balancers and for scripts that wait for a swarm. It needs no key.

use std::sync::Arc;

use axum::extract::{RawQuery, State};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

use crate::app::App;
use crate::error::ApiError;
use crate::surveyor::holders;

pub fn routes() -> Router<Arc<App>> {
    Router::new().route("/health", get(health)).route("/v1/health", get(health))
}

/// Healthy if every block has a holder, by a current survey. Given a request's `verify`, or `default` for a request
/// that has none, it asks for as many holders as that request needs.
async fn health(State(app): State<Arc<App>>, RawQuery(query): RawQuery) -> Result<Json<Value>, ApiError> {
    let needs_two = query
        .unwrap_or_default()
        .split('&')
        .any(|pair| pair == "verify=true" || pair == "verify=default" && app.options.verify == Some(true));
    let holders = holders(&app.surveyor.current_peers().await, app.client.model().info().blocks);
    match holders.iter().filter(|&&count| count == 0).count() {
        0 if needs_two && holders.contains(&1) => {
            let sole = holders.iter().filter(|&&count| count == 1).count();
            Err(ApiError::unavailable(
                "no_holder",
                format_args!("verifying needs one more holder of {sole} of the blocks"),
            ))
        }
        0 => Ok(Json(json!({"status": "ok"}))),
        unheld => {
            Err(ApiError::unavailable("no_holder", format_args!("nobody holds {unheld} of the blocks")))
        }
    }
}
