//! Tells a caller which blocks of its answer had no second holder to confirm them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::http::HeaderName;
use axum::middleware::Next;
use axum::response::Response;
use relay_protocol::Span;
use serde_json::{Value, json};

use crate::error::ApiError;

/// Every answer can have a header, even a binary one. A stream's names only the blocks that are known at its start.
pub const HEADER: HeaderName = HeaderName::from_static("unverified-blocks");
/// In a JSON answer, and at the end of a stream.
pub const FIELD: &str = "unverified_blocks";

/// The blocks that have been served unverified to any session of one request. Clones share them.
#[derive(Clone, Default)]
pub struct Unverified(Arc<Mutex<BTreeSet<u16>>>);

impl Unverified {
    pub fn extend(&self, spans: &[Span]) {
        self.0.lock().expect("no holder panics").extend(spans.iter().flat_map(|span| span.start..span.end));
    }

    /// Gives `object` the [`FIELD`], if there are any.
    pub fn add_to(&self, object: &mut Value) {
        let spans = self.spans();
        if !spans.is_empty() {
            object[FIELD] = as_json(&spans);
        }
    }

    /// Names them in the `error` that ends a stream, which then has no [`FIELD`] although its caller has had tokens.
    pub fn name_in(&self, mut error: ApiError) -> ApiError {
        let spans = self.spans();
        if !spans.is_empty() {
            error.message += &format!(" (blocks {} were not verified)", listed(&spans));
        }
        error
    }

    pub fn spans(&self) -> Vec<Span> {
        let blocks = Vec::from_iter(self.0.lock().expect("no holder panics").iter().copied());
        let runs = blocks.chunk_by(|block, next| block + 1 == *next);
        runs.map(|run| Span::new(run[0], run[run.len() - 1] + 1)).collect()
    }
}

pub fn listed(spans: &[Span]) -> String {
    Vec::from_iter(spans.iter().map(Span::to_string)).join(", ")
}

/// What a stream is told before any token that these blocks concern.
pub fn notice(spans: &[Span]) -> Value {
    json!({"event": "unverified", "blocks": as_json(spans)})
}

fn as_json(spans: &[Span]) -> Value {
    spans.iter().map(|span| json!([span.start, span.end])).collect()
}

/// Gives a request its [`Unverified`], and its response the [`HEADER`].
pub async fn tell(mut request: Request, next: Next) -> Response {
    let unverified = Unverified::default();
    request.extensions_mut().insert(unverified.clone());
    let mut response = next.run(request).await;
    let spans = unverified.spans();
    if !spans.is_empty() {
        response.headers_mut().insert(HEADER, listed(&spans).try_into().expect("spans are ASCII"));
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_names_every_block_that_was_ever_unverified() {
        let (unverified, mut answer) = (Unverified::default(), json!({}));
        unverified.add_to(&mut answer);
        assert_eq!(answer, json!({}));
        for spans in [&[Span::new(2, 4), Span::new(8, 9)][..], &[Span::new(0, 3)], &[]] {
            unverified.clone().extend(spans);
        }
        unverified.add_to(&mut answer);
        assert_eq!(answer[FIELD], json!([[0, 4], [8, 9]]));
    }
}
