//! Keeps the connection of an answer that is not streamed from looking dead, by the spaces that may stand before any JSON, or in an array's header.

use std::io;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Answer;
use super::reply::{KEEP_ALIVE, UNBUFFERED};
use crate::error::ApiError;

/// Proxies give up after 60 s without a byte. By now a new session has been refused, if it is going to be.
const LONGEST_SILENCE: Duration = Duration::from_secs(45);

/// The `answer` to a request that was `asked` then. One that is long in coming gets its status first.
pub async fn keep_alive(
    answer: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
    asked: Instant,
    envelope: fn(&ApiError) -> Value,
) -> Result<Response, ApiError> {
    let mut answer = answer.boxed();
    if let Some(outcome) = if_soon(&mut answer, asked).await {
        return outcome;
    }
    let padding = Padding { kind: Answer::JSON, opening: " ".into(), spaces: None };
    Ok(padded(answer, padding, envelope))
}

/// The outcome, if it comes before the request has been silent for too long.
pub async fn if_soon<T>(answer: impl Future<Output = T>, asked: Instant) -> Option<T> {
    timeout_at(asked + LONGEST_SILENCE, answer).await.ok()
}

/// What goes before a body that is long in coming.
pub struct Padding {
    /// The content's type.
    pub kind: &'static str,
    pub opening: Bytes,
    /// How many spaces must follow that, if not just any number may.
    pub spaces: Option<usize>,
}

/// A response that begins at once, and goes on with the body of `answer` when that comes.
pub fn padded(
    answer: BoxFuture<'static, Result<Response, ApiError>>,
    Padding { kind, opening, spaces }: Padding,
    envelope: fn(&ApiError) -> Value,
) -> Response {
    let once = |bytes: Bytes| stream::iter([Ok::<_, io::Error>(bytes)]);
    let rest = stream::unfold(Some((answer, spaces)), move |state| async move {
        let (mut answer, spaces) = state?;
        let patience = if spaces == Some(0) { Duration::MAX } else { KEEP_ALIVE };
        Some(match timeout(patience, &mut answer).await {
            Err(_) => (once(" ".into()).boxed(), Some((answer, spaces.map(|left| left.saturating_sub(1))))),
            Ok(Ok(whole)) => {
                let body = whole.into_body().into_data_stream().map_err(io::Error::other);
                (once(" ".repeat(spaces.unwrap_or(0)).into()).chain(body).boxed(), None)
            }
            // The status says that all is well, so the body must not be whole. The pause lets the error out first.
            Ok(Err(error)) => {
                let break_off = sleep(Duration::from_millis(100)).map(|()| Err(io::ErrorKind::Other.into()));
                (once(envelope(&error).to_string().into()).chain(break_off.into_stream()).boxed(), None)
            }
        })
    });
    let body = Body::from_stream(once(opening).chain(rest.flatten()));
    ([(CONTENT_TYPE, kind)], UNBUFFERED, body).into_response()
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;

    use super::*;

    /// The status, the body's pieces, and the longest silence, for an answer that takes so long.
    async fn asked(seconds: u64, fails: bool) -> (StatusCode, Vec<Option<Bytes>>, u64) {
        let answer = sleep(Duration::from_secs(seconds))
            .map(move |()| if fails { Err(ApiError::stopping()) } else { Ok("{}".into_response()) });
        let mut times = vec![Instant::now()];
        let response = keep_alive(answer, times[0], ApiError::envelope).await.into_response();
        let (status, body) = (response.status(), response.into_body().into_data_stream());
        let pieces = body.inspect(|_| times.push(Instant::now())).map(Result::ok).collect().await;
        (status, pieces, times.windows(2).map(|pair| (pair[1] - pair[0]).as_secs()).max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_never_silent_for_a_minute_and_is_the_same_json() {
        let (status, pieces, silence) = asked(1000, false).await;
        let body = pieces.into_iter().map(Option::unwrap).collect::<Vec<_>>().concat();
        assert_eq!((status, body.trim_ascii_start(), silence), (StatusCode::OK, &b"{}"[..], 45));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_is_a_status_if_it_is_early_and_else_breaks_the_body_off() {
        assert_eq!(asked(30, true).await.0, StatusCode::SERVICE_UNAVAILABLE);
        let (_, pieces, _) = asked(300, true).await;
        assert!(matches!(&pieces[..], [.., Some(error), None] if error.starts_with(br#"{"error""#)));
    }
}
