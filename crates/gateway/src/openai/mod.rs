//! OpenAI's API: `/v1/models`, `/v1/completions` and `/v1/chat/completions`.

mod fields;
#[cfg(feature = "fuzz")]
pub mod fuzz;
mod reply;
mod request;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Path, State};
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Response, Sse};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::{StreamExt, stream};
use relay_model::ModelInfo;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use self::fields::Fields;
use self::reply::Reply;
use self::request::{Delivery, Endpoint};
use crate::App;
use crate::error::ApiError;
use crate::generation::{Generation, Piece, Step};

/// A stall may last minutes, and proxies and libraries give up on a silent stream well before that.
const KEEP_ALIVE: Duration = Duration::from_secs(3);

pub fn routes() -> Router<Arc<App>> {
    Router::new()
        .route("/v1/models", get(models))
        .route("/v1/models/{*name}", get(model))
        .route("/v1/completions", post(|State(app), fields| answer(app, Endpoint::Completions, fields)))
        .route("/v1/chat/completions", post(|State(app), fields| answer(app, Endpoint::Chat, fields)))
}

async fn models(State(app): State<Arc<App>>) -> Json<Value> {
    Json(json!({"object": "list", "data": [describe(app.client.model().info())]}))
}

async fn model(State(app): State<Arc<App>>, Path(name): Path<String>) -> Result<Json<Value>, ApiError> {
    request::check_model(&name, app.client.model())?;
    Ok(Json(describe(app.client.model().info())))
}

fn describe(model: &ModelInfo) -> Value {
    json!({"id": model.name, "object": "model", "created": 0, "owned_by": "relay", "context_length": model.context})
}

async fn answer(app: Arc<App>, endpoint: Endpoint, fields: Fields) -> Result<Response, ApiError> {
    let model = app.client.model().clone();
    // Tokenizing a long prompt must not hold up other streams.
    let read = spawn_blocking(move || request::read(endpoint, fields, &model));
    let (order, delivery) = read.await.map_err(|_| ApiError::stopping())??;

    let id = rand::random();
    let reply = Reply::new(endpoint, app.client.model().clone(), id, &order);
    let generation = Generation::start(&app, id, order)?;
    match delivery {
        Delivery::Whole => Ok(Json(reply.whole(&collect(generation).await?)).into_response()),
        Delivery::Streamed { with_usage } => Streamer { generation, reply, with_usage }.respond().await,
    }
}

async fn collect(mut generation: Generation) -> Result<Piece, ApiError> {
    let mut whole = Piece::default();
    while whole.end.is_none() {
        if let Step::Piece(piece) = generation.next().await? {
            whole.append(piece);
        }
    }
    Ok(whole)
}

/// Turns a generation into server-sent events.
struct Streamer {
    generation: Generation,
    reply: Reply,
    with_usage: bool,
}

impl Streamer {
    /// The status waits for the first token, since a session may be refused up to then, or for the first progress of a
    /// long prefill, which must not pass in silence. A refusal after that is an error event in the stream.
    async fn respond(mut self) -> Result<Response, ApiError> {
        let mut notices = Vec::new();
        let first = loop {
            match self.generation.next().await? {
                Step::Notice(notice) => notices.push(comment(&notice)),
                step => break step,
            }
        };
        let (first, streamer) = self.render(Ok(first));
        let rest = stream::unfold(streamer, async |streamer| {
            let mut streamer = streamer?;
            let step = streamer.generation.next().await;
            Some(streamer.render(step))
        });
        let events = stream::iter([notices, first]).chain(rest).flat_map(stream::iter);
        let keep_alive = KeepAlive::new().interval(KEEP_ALIVE).text(r#"{"event":"waiting"}"#);
        Ok(Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(keep_alive).into_response())
    }

    /// A step's events, and this streamer again if more is to come. Only a success ends in `[DONE]`.
    fn render(mut self, step: Result<Step, ApiError>) -> (Vec<Event>, Option<Streamer>) {
        let piece = match step {
            Ok(Step::Piece(piece)) => piece,
            Ok(Step::Notice(notice) | Step::Progress(notice)) => return (vec![comment(&notice)], Some(self)),
            Err(error) => return (vec![data(&error.envelope())], None),
        };
        let mut events = vec![data(&self.reply.chunk(&piece))];
        let Some(end) = &piece.end else { return (events, Some(self)) };
        events.extend(self.with_usage.then(|| data(&self.reply.usage_chunk(end))));
        events.push(Event::default().data("[DONE]"));
        (events, None)
    }
}

fn data(value: &Value) -> Event {
    Event::default().data(value.to_string())
}

/// OpenAI's libraries skip comments, so they can tell what its format has no place for.
fn comment(notice: &Value) -> Event {
    Event::default().comment(notice.to_string())
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
