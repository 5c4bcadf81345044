//! Refusals and failures, in OpenAI's envelope.

use std::fmt::Display;
use std::time::Duration;

use axum::Json;
use axum::http::header::RETRY_AFTER;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use relay_protocol::GenerateError;
use serde_json::{Value, json};

/// When to ask again, if the swarm has not said. A peer takes about this long to fill a hole.
const RETRY_LATER: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct ApiError {
    status: StatusCode,
    pub code: &'static str,
    pub message: String,
    /// The request's field that is at fault.
    param: Option<&'static str>,
    retry_after: Option<Duration>,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> ApiError {
        let retry_after = (status == StatusCode::SERVICE_UNAVAILABLE).then_some(RETRY_LATER);
        ApiError { status, code, message: message.to_string(), param: None, retry_after }
    }

    pub fn bad_field(field: &'static str, problem: impl Display) -> ApiError {
        ApiError::new(StatusCode::BAD_REQUEST, "bad_input", format_args!("`{field}`: {problem}")).of(field)
    }

    pub fn unavailable(code: &'static str, message: impl Display) -> ApiError {
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, code, message)
    }

    pub fn stopping() -> ApiError {
        ApiError::unavailable("stopping", "the gateway is stopping")
    }

    pub async fn no_such_path(uri: Uri) -> ApiError {
        let advice = "try /v1/models, /v1/completions or /v1/chat/completions";
        ApiError::new(
            StatusCode::NOT_FOUND,
            "not_found",
            format_args!("nothing is at {}; {advice}", uri.path()),
        )
    }

    pub async fn wrong_method(method: Method, uri: Uri) -> ApiError {
        let message = format!("{} does not take {method}", uri.path());
        ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", message)
    }

    /// Lays the blame on one field.
    pub fn of(self, field: &'static str) -> ApiError {
        ApiError { param: Some(field), ..self }
    }

    pub fn envelope(&self) -> Value {
        let kind = if self.status.is_client_error() { "invalid_request_error" } else { "server_error" };
        json!({"error": {"message": self.message, "type": kind, "param": self.param, "code": self.code}})
    }
}

impl From<GenerateError> for ApiError {
    fn from(error: GenerateError) -> ApiError {
        match error {
            GenerateError::Input(_) => ApiError::new(StatusCode::BAD_REQUEST, "bad_input", error),
            GenerateError::TooLarge { .. } => {
                ApiError::new(StatusCode::BAD_REQUEST, "context_length_exceeded", error)
            }
            GenerateError::Busy { retry_after, .. } | GenerateError::Overwhelmed { retry_after } => {
                ApiError { retry_after: Some(retry_after), ..ApiError::unavailable("busy", error) }
            }
            GenerateError::NoHolder { .. } | GenerateError::NoWitness { .. } => {
                ApiError::unavailable("no_holder", error)
            }
            GenerateError::Unreachable => ApiError::unavailable("unreachable", error),
            _ => ApiError::new(StatusCode::BAD_GATEWAY, "failed", error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        tracing::debug!(status = self.status.as_u16(), code = self.code, reason = self.message, "refused");
        let retry_after = self.retry_after.map(|wait| [(RETRY_AFTER, wait.as_secs_f32().ceil().to_string())]);
        (self.status, retry_after, Json(self.envelope())).into_response()
    }
}
