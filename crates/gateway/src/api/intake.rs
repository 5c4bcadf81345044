//! Receives a request's body, and gives it a turn to be read.
//!
//! Parsing, the chat template and tokenizing take up to several hundred times a body's size for a moment, so only a few
//! requests are read at once. They wait in lanes, so that the costly kinds hold up only their own.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::StreamExt;
use relay_model::Model;
use serde_json::Value;
use tokio::sync::Semaphore;

use super::Fields;
use super::attachments::OtherBytes;
use crate::app::App;
use crate::budget::{Charge, VALUE_BYTES};
use crate::error::ApiError;
use crate::lanes::{Lanes, MOST_BODY_BYTES, MOST_BYTES_WITH_ATTACHMENTS};

/// For all of a body: the largest needs 140 kbit/s.
const BODY_TIMEOUT: Duration = Duration::from_secs(120);
/// A longer body takes the lane for large ones.
const SMALL_BODY_BYTES: usize = 128 << 10;
/// The fields that can hold a JSON schema, which may take seconds to compile.
const SCHEMA_FIELDS: [&str; 6] =
    ["tools", "response_format", "text", "output_format", "output_config", "format"];

/// Texts are counted in pieces of this size.
const PIECE_BYTES: usize = 32 << 10;

/// Whatever the content type: `curl -d` calls JSON a form.
impl FromRequest<Arc<App>> for Fields {
    type Rejection = ApiError;

    async fn from_request(mut request: Request, app: &Arc<App>) -> Result<Fields, ApiError> {
        let charge = request.extensions_mut().get_or_insert_with(|| app.budget.open()).clone();
        let body = receive_in_time(request.into_body(), &charge).await?;

        let Lanes { small, with_schemas, large, .. } = &*app.lanes;
        let parse_in = async |lane: &Arc<Semaphore>| {
            let turn = lane.clone().acquire_owned().await.expect("a lane is never closed");
            Fields::parse(&body).map(|fields| fields.holding(turn))
        };
        let is_small = body.len() <= SMALL_BODY_BYTES;
        let mut fields = parse_in(if is_small { small } else { large }).await?;
        if is_small && SCHEMA_FIELDS.iter().any(|name| fields.peek(name).is_some()) {
            // It waits as bytes, which are far smaller.
            drop(fields);
            fields = parse_in(with_schemas).await?;
        }
        if body.len() > MOST_BODY_BYTES {
            charge.settle(
                Some(fields.to_body().len()).filter(|&it| it <= MOST_BODY_BYTES).ok_or_else(too_long)?,
            );
        }
        // Some of it is kept, as a prompt's ids or a schema.
        charge.add(fields.iter().map(|(_, value)| count_values(value)).sum::<usize>() * VALUE_BYTES)?;
        Ok(fields)
    }
}

pub async fn receive_in_time(body: Body, charge: &Charge) -> Result<Vec<u8>, ApiError> {
    let late = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "bad_input", "the body took too long to come");
    tokio::time::timeout(BODY_TIMEOUT, receive(body, charge)).await.map_err(late)?
}

async fn receive(body: Body, charge: &Charge) -> Result<Vec<u8>, ApiError> {
    let (mut pieces, mut bytes, mut other_bytes) =
        (body.into_data_stream(), Vec::new(), OtherBytes::default());
    while let Some(piece) = pieces.next().await {
        let piece = piece.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, "bad_input", error))?;
        if other_bytes.add(&piece) > MOST_BODY_BYTES
            || bytes.len() + piece.len() > MOST_BYTES_WITH_ATTACHMENTS
        {
            return Err(too_long());
        }
        charge.add(piece.len())?;
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes)
}

fn too_long() -> ApiError {
    let advice = format!(
        "a body may have up to {MOST_BODY_BYTES} bytes, or {MOST_BYTES_WITH_ATTACHMENTS} with its attachments"
    );
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "bad_input", advice)
}

pub fn count_values(json: &Value) -> usize {
    1 + match json {
        Value::Array(items) => items.iter().map(count_values).sum(),
        Value::Object(fields) => fields.values().map(count_values).sum(),
        _ => 0,
    }
}

/// Refuses a request that is too much to tokenize at once, by counting it in pieces.
pub fn check_tokens(fields: &Fields, model: &Model) -> Result<(), ApiError> {
    let most = model.most_tokens();
    let field_over = |count: &dyn Fn(&[u8]) -> usize| {
        // Each count is a round trip to the tokenizer's process, so short texts are counted together. Less than
        // a piece is left uncounted, and the prompt is measured again once it is made.
        let (mut total, mut texts) = (0, Vec::new());
        fields.iter().find(|(_, value)| {
            total += gather_texts(value, 0, &mut texts);
            let whole_pieces = texts.len() - texts.len() % PIECE_BYTES;
            total += texts[..whole_pieces].chunks(PIECE_BYTES).map(count).sum::<usize>();
            texts.drain(..whole_pieces);
            total > most
        })
    };
    // Once the tokenizer has failed, each piece counts by its bytes, so that it fails only once.
    let has_failed = Cell::new(false);
    let count_piece = |piece: &[u8]| {
        let tokens =
            (!has_failed.get()).then(|| model.try_encode(&String::from_utf8_lossy(piece), false).ok());
        has_failed.set(tokens.as_ref().is_none_or(Option::is_none));
        tokens.flatten().map_or(piece.len(), |tokens| tokens.len())
    };
    // A token has at least one byte, which spares nearly every request the counting.
    let Some((name, _)) = field_over(&<[u8]>::len).and_then(|_| field_over(&count_piece)) else {
        return Ok(());
    };
    let problem = format!("the request's texts have over {most} tokens together");
    Err(ApiError::bad_field(name, problem).with_code("context_length_exceeded"))
}

/// Appends all texts and keys in `json` to `texts`, and returns the tokens of its indentation: a chat template may write a
/// tool's schema with each value indented by its depth. Lists of token ids are not that deep.
fn gather_texts(json: &Value, depth: usize, texts: &mut Vec<u8>) -> usize {
    let mut indentation = if depth > 2 { depth } else { 0 };
    match json {
        Value::String(text) => texts.extend(text.as_bytes()),
        Value::Array(items) => {
            indentation += items.iter().map(|item| gather_texts(item, depth + 1, texts)).sum::<usize>();
        }
        Value::Object(fields) => {
            for (key, value) in fields {
                texts.extend(key.as_bytes());
                indentation += gather_texts(value, depth + 1, texts);
            }
        }
        _ => {}
    }
    indentation
}
