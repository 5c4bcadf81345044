//! Passes a request on to the swarm whose model it names.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde_json::value::RawValue;

use super::{intake, surrogates};
use crate::app::App;
use crate::error::ApiError;

/// A swarm that a gateway serves beside its first.
pub struct OtherSwarm {
    pub app: Arc<App>,
    /// Its API, for callers who have been let in.
    pub api: Router,
}

/// The model that a body names, as its endpoint will read it. `name` is Ollama's older word.
fn model_in(body: &[u8]) -> Option<String> {
    let body = surrogates::mend(body);
    let fields: HashMap<String, &RawValue> = serde_json::from_slice(&body).ok()?;
    let text = |key| serde_json::from_str::<String>(fields.get(key)?.get()).ok().filter(|it| !it.is_empty());
    text("model").or_else(|| text("name"))
}

/// A middleware. What names no other swarm's model, or cannot be read, stays with the first.
pub async fn pass_on(
    State(app): State<Arc<App>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if app.others.is_empty() || request.method() != Method::POST {
        return Ok(next.run(request).await);
    }
    let (head, body) = request.into_parts();
    let body = intake::receive_in_time(body, &app.budget.open()).await?;
    let name = model_in(&body);
    let request = Request::from_parts(head, body.into());
    match name.and_then(|name| app.other(&name)) {
        Some(other) => {
            TowerToHyperService::new(other.api.clone()).call(request).await.map_err(|never| match never {})
        }
        None => Ok(next.run(request).await),
    }
}
