//! Refusals and failures, in OpenAI's envelope, Anthropic's or Ollama's.

use std::fmt::Display;
use std::time::Duration;

use axum::http::header::{CONTENT_LENGTH, RETRY_AFTER};
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use relay_chat::{GrammarError, PickError};
use relay_model::{InputError, NotFinite};
use relay_protocol::GenerateError;
use serde_json::{Value, json};

/// When to ask again, if the swarm has not said. A peer takes about this long to fill a hole.
const RETRY_LATER: Duration = Duration::from_secs(10);
/// An error may quote its request. It is charged to no budget, and stays in memory until its caller reads it.
const MOST_MESSAGE_BYTES: usize = 1000;

#[derive(Clone, Debug)]
pub struct ApiError {
    status: StatusCode,
    pub code: &'static str,
    pub message: String,
    /// The request's field that is at fault.
    param: Option<String>,
    retry_after: Option<Duration>,
    /// What the swarm's KV caches can hold of a session, if that is why it was refused.
    pub most_positions: Option<u32>,
    /// The tokens that a request needs and the most that fit, if it is too long and those are known.
    excess: Option<[u32; 2]>,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> ApiError {
        let retry_after = matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
            .then_some(RETRY_LATER);
        let message = shortened(message);
        ApiError { status, code, message, param: None, retry_after, most_positions: None, excess: None }
    }

    pub fn bad_field(field: impl Display, problem: impl Display) -> ApiError {
        ApiError::new(StatusCode::BAD_REQUEST, "bad_input", format_args!("`{field}`: {problem}")).of(field)
    }

    pub fn schema_not_followed(field: &str, message: impl Display) -> ApiError {
        ApiError::new(StatusCode::BAD_REQUEST, "schema_not_followed", message).of(field)
    }

    pub fn unsupported(field: impl Display) -> ApiError {
        ApiError::bad_field(field, "this is not supported here; leave it out")
    }

    pub fn unavailable(code: &'static str, message: impl Display) -> ApiError {
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, code, message)
    }

    pub fn stopping() -> ApiError {
        ApiError::unavailable("stopping", "the gateway is stopping")
    }

    pub async fn no_such_path(uri: Uri) -> ApiError {
        let advice = "try /v1/models, /v1/chat/completions, /v1/completions, /v1/responses or /v1/messages";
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
    pub fn of(self, field: impl Display) -> ApiError {
        ApiError { param: Some(shortened(field)), ..self }
    }

    pub fn with_code(self, code: &'static str) -> ApiError {
        ApiError { code, ..self }
    }

    /// It needs so many `tokens`, and only the `most` fit.
    pub fn beyond(self, tokens: usize, most: u32) -> ApiError {
        ApiError { excess: Some([tokens as u32, most]), ..self }
    }

    pub fn envelope(&self) -> Value {
        let kind = if self.status.is_client_error() { "invalid_request_error" } else { "server_error" };
        json!({"error": {"message": self.message, "type": kind, "param": self.param, "code": self.code}})
    }

    pub fn ollama_envelope(&self) -> Value {
        json!({"error": self.message, "code": self.code})
    }

    pub fn anthropic_envelope(&self) -> Value {
        let kind = match self.status {
            StatusCode::UNAUTHORIZED => "authentication_error",
            StatusCode::FORBIDDEN => "permission_error",
            StatusCode::NOT_FOUND => "not_found_error",
            StatusCode::PAYLOAD_TOO_LARGE => "request_too_large",
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            StatusCode::SERVICE_UNAVAILABLE => "overloaded_error",
            status if status.is_client_error() => "invalid_request_error",
            _ => "api_error",
        };
        let mut envelope = self.envelope();
        (envelope["type"], envelope["error"]["type"]) = ("error".into(), kind.into());
        // Claude Code shortens its conversation only on these words.
        if self.code == "context_length_exceeded" {
            let sizes = self.excess.map(|[tokens, most]| format!(" {tokens} tokens > {most} maximum;"));
            envelope["error"]["message"] =
                format!("prompt is too long:{} {}", sizes.unwrap_or_default(), self.message).into();
        }
        envelope
    }
}

/// A long text loses its middle, since what was expected is said after the quotation.
fn shortened(text: impl Display) -> String {
    let (text, half) = (text.to_string(), MOST_MESSAGE_BYTES / 2);
    if text.len() <= MOST_MESSAGE_BYTES {
        return text;
    }
    format!(
        "{}…{}",
        &text[..text.floor_char_boundary(half)],
        &text[text.ceil_char_boundary(text.len() - half)..]
    )
}

impl From<GenerateError> for ApiError {
    fn from(error: GenerateError) -> ApiError {
        match error {
            GenerateError::Input(_) => ApiError::new(StatusCode::BAD_REQUEST, "bad_input", error),
            GenerateError::TooLarge { positions, most_positions, .. } => ApiError {
                most_positions: Some(most_positions),
                excess: Some([positions, most_positions]),
                ..ApiError::new(StatusCode::BAD_REQUEST, "context_length_exceeded", error)
            },
            GenerateError::Busy { retry_after, .. } | GenerateError::Overwhelmed { retry_after } => {
                ApiError { retry_after: Some(retry_after), ..ApiError::unavailable("busy", error) }
            }
            GenerateError::NoHolder { .. }
            | GenerateError::NoWitness { .. }
            | GenerateError::Faulty { .. } => ApiError::unavailable("no_holder", error),
            GenerateError::Unreachable => ApiError::unavailable("unreachable", error),
            _ => ApiError::new(StatusCode::BAD_GATEWAY, "failed", error),
        }
    }
}

impl ApiError {
    /// The text or the conversation in `field` cannot be made a prompt.
    pub fn of_text(field: &'static str, error: InputError) -> ApiError {
        match error {
            InputError::NoProcess { .. } => ApiError::unavailable("busy", error),
            // Agents look for this code, and shorten their conversation when they see it.
            InputError::TooMuchText { .. } => {
                ApiError::bad_field(field, error).with_code("context_length_exceeded")
            }
            _ => ApiError::bad_field(field, error),
        }
    }
}

impl From<GrammarError> for ApiError {
    fn from(error: GrammarError) -> ApiError {
        ApiError::bad_field(error.field, error.problem)
    }
}

impl From<NotFinite> for ApiError {
    fn from(error: NotFinite) -> ApiError {
        ApiError::new(StatusCode::BAD_GATEWAY, "failed", error)
    }
}

impl From<PickError> for ApiError {
    fn from(error: PickError) -> ApiError {
        match error {
            PickError::Grammar(error) => error.into(),
            PickError::Number(error) => ApiError::schema_not_followed(error.field, error),
            PickError::NotFinite(error) => error.into(),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        // The message and the field's name are left out, since they can quote a prompt or an answer.
        tracing::debug!(status = self.status.as_u16(), code = self.code, "refused");
        let retry_after = self.retry_after.map(|wait| [(RETRY_AFTER, wait.as_secs_f32().ceil().to_string())]);
        (self.status, retry_after, Extension(self.clone()), Json(self.envelope())).into_response()
    }
}

/// A middleware that puts whatever goes wrong under Anthropic's path or Ollama's into their envelope.
pub async fn rewrap(uri: Uri, mut response: Response) -> Response {
    let envelope = match uri.path() {
        path if path.starts_with("/v1/messages") => ApiError::anthropic_envelope,
        path if path.starts_with("/api/") => ApiError::ollama_envelope,
        _ => return response,
    };
    if let Some(error) = response.extensions_mut().remove::<ApiError>() {
        response.headers_mut().remove(CONTENT_LENGTH);
        *response.body_mut() = envelope(&error).to_string().into();
    }
    response
}
