//! The HTTP APIs. Each endpoint has a file, which reads its request and writes its reply.
//!
//! Those that generate text read their request into one [`Order`](crate::generation::Order), with the help of
//! `order.rs`, and `reply.rs` runs it.

mod attachments;
mod chat;
mod completions;
pub mod custom_tool;
mod embeddings;
mod fields;
mod hidden_states;
mod inner_keys;
mod intake;
mod loaded_tools;
mod messages;
mod models;
mod ollama;
mod order;
pub mod other_swarms;
mod output;
mod reply;
mod responses;
mod slow_answer;
mod stream_share;
mod surrogates;
mod tokens;

use std::io;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::http::HeaderValue;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures::stream;
use relay_model::Model;
use serde_json::Value;

pub use self::chat::ChatCompletion;
pub use self::completions::Completion;
pub use self::fields::Fields;
pub use self::messages::Message;
pub use self::order::LIMIT_NAMES;
#[cfg(feature = "fuzz")]
pub use self::reply::Reply;
#[cfg(feature = "fuzz")]
pub use self::{ollama::Answering, responses::ResponseObject};
use crate::app::App;
use crate::budget::Charge;
use crate::error::ApiError;
use crate::growth::Share;
use crate::served::Served;
use crate::session::Caller;

pub fn routes() -> Router<Arc<App>> {
    Router::new()
        .route("/v1/models", get(models::list))
        .route("/v1/models/{*name}", get(models::retrieve))
        .route("/v1/completions", post(reply::generate::<Completion>))
        .route("/v1/chat/completions", post(reply::generate::<ChatCompletion>))
        .route("/v1/responses", post(responses::create))
        .route("/v1/responses/{id}", get(responses::retrieve).delete(responses::delete))
        .route("/v1/messages", post(reply::generate::<Message>))
        .route("/v1/messages/count_tokens", post(messages::count_tokens))
        .route("/v1/embeddings", post(embeddings::create))
        .route("/v1/hidden_states", post(hidden_states::fetch))
        .route("/tokenize", post(tokens::tokenize))
        .route("/detokenize", post(tokens::detokenize))
        .route("/tokenizer_info", get(tokens::info))
        .merge(ollama::routes())
}

/// Names the fields of a request that the gateway does not know, in a header of the response.
struct Ignored(Vec<String>);

impl Ignored {
    /// Clients refuse a response whose headers are long.
    const MOST_BYTES: usize = 1000;

    fn tell(&self, response: impl IntoResponse) -> Response {
        let mut response = response.into_response();
        let names: String = self.0.join(", ").escape_default().take(Ignored::MOST_BYTES).collect();
        if let Some(names) = HeaderValue::try_from(names).ok().filter(|names| !names.is_empty()) {
            response.headers_mut().insert("ignored-fields", names);
        }
        response
    }
}

/// A whole answer, which stays charged until the caller has read it.
pub struct Answer {
    bytes: Vec<u8>,
    kind: &'static str,
    _charge: Box<dyn Send>,
}

impl Answer {
    const JSON: &str = "application/json";
    const PIECE_BYTES: usize = 16 << 10;

    pub fn new(json: &Value, charge: Arc<Charge>) -> Answer {
        Answer::of_kind(Answer::JSON, json.to_string().into(), charge)
    }

    fn of_kind(kind: &'static str, mut bytes: Vec<u8>, charge: Arc<Charge>) -> Answer {
        bytes.shrink_to_fit();
        charge.settle(bytes.len());
        Answer { bytes, kind, _charge: Box::new(charge) }
    }

    /// One that was generated stays in the `share` in which it grew. What came from its request stays in the request's `charge`.
    /// It goes out in pieces, so that it can be broken off if it is [in the way](Share::is_in_the_way).
    fn grown(text: String, charge: Arc<Charge>, mut share: Share) -> Response {
        let (mut bytes, grown) = (text.into_bytes(), share.bytes());
        let length = bytes.len();
        bytes.shrink_to_fit();
        share.settle(length.min(grown));
        charge.settle(length.saturating_sub(grown));
        let share = Arc::new(share);
        let answer = Answer { bytes, kind: Answer::JSON, _charge: Box::new((charge, share.clone())) };
        let bytes = Bytes::from_owner(answer);
        let pieces = (0..length).step_by(Answer::PIECE_BYTES).map(move |start| match share.is_in_the_way() {
            true => Err(io::Error::from(io::ErrorKind::TimedOut)),
            false => Ok(bytes.slice(start..length.min(start + Answer::PIECE_BYTES))),
        });
        let headers =
            [(CONTENT_TYPE, HeaderValue::from_static(Answer::JSON)), (CONTENT_LENGTH, length.into())];
        (headers, Body::from_stream(stream::iter(pieces))).into_response()
    }
}

impl AsRef<[u8]> for Answer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl IntoResponse for Answer {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, self.kind)], Bytes::from_owner(self)).into_response()
    }
}

/// The code of an error that no caller sees: the request is to be read again, in the lane for slow ones.
const TAKES_LONG: &str = "takes_long";

/// Reads a request with `read`, off the runtime's thread, and deals with `model` and with the fields that are left.
async fn read<T: Send + 'static>(
    caller: &Caller,
    mut fields: Fields,
    read: impl FnOnce(&mut Fields, &Served) -> Result<T, ApiError> + Clone + Send + 'static,
) -> Result<(T, Ignored), ApiError> {
    let app = caller.app.clone();
    app.served.check_name(&fields.take::<String>("model")?.unwrap_or_default())?;
    let read_all = move |mut fields: Fields, model: &Model| {
        intake::check_tokens(&fields, model)?;
        // The reader's own refusal says more.
        let (inner, read) = (inner_keys::unknown(&fields), read(&mut fields, &app.served)?);
        let (mut names, inner) = (fields.finish()?, inner?);
        names.retain(|name| !inner.contains(name));
        Ok::<_, ApiError>((read, Ignored(names.into_iter().chain(inner).collect())))
    };
    let read_again = read_all.clone();
    fields.is_hurried = true;
    match caller.compute(move |model| (fields.to_body(), read_all(fields, model))).await? {
        (body, Err(error)) if error.code == TAKES_LONG => {
            let turn = caller.app.lanes.slow.clone().acquire_owned().await.expect("a lane is never closed");
            caller.compute(move |model| read_again(Fields::reread(&body)?.holding(turn), model)).await?
        }
        (_, outcome) => outcome,
    }
}
