//! Passes a request on to the swarm whose model it names.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde::Deserialize;

use super::intake;
use crate::app::App;
use crate::error::ApiError;

/// A swarm that a gateway serves beside its first.
pub struct OtherSwarm {
    pub app: Arc<App>,
    /// Its API, for callers who have been let in.
    pub api: Router,
}

#[derive(Deserialize)]
struct Named {
    model: Option<String>,
    /// Ollama's older word.
    name: Option<String>,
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
    let name = serde_json::from_slice::<Named>(&body).ok().and_then(|it| it.model.or(it.name));
    let request = Request::from_parts(head, body.into());
    match name.and_then(|name| app.other(&name)) {
        Some(other) => {
            TowerToHyperService::new(other.api.clone()).call(request).await.map_err(|never| match never {})
        }
        None => Ok(next.run(request).await),
    }
}
