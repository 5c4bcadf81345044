//! Runs an order, and sends its answer whole or as a stream.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Response, Sse};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde_json::Value;

use super::{Answer, Fields};
use crate::budget::VALUE_BYTES;
use crate::error::ApiError;
use crate::generation::{self, Order, Piece};
use crate::served::Served;
use crate::session::{Caller, Step, batch};

/// A stall may last minutes, and proxies and libraries give up on a silent stream well before that.
const KEEP_ALIVE: Duration = Duration::from_secs(3);
/// In a chat, each alternative to a token is an object with a list of bytes. Only completions echo, and there it is a key
/// and a number.
const ALTERNATIVE_BYTES: usize = 10 * VALUE_BYTES;
const ECHOED_ALTERNATIVE_BYTES: usize = 2 * VALUE_BYTES;

/// One API's way to ask for generated text, and to answer.
pub trait Reply: Sized + Send + 'static {
    /// What its streams are made of.
    type Event: Streamed;

    /// Reads the request that has this `id`.
    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, Self), ApiError>;

    /// The body for these choices, each of which is all in one piece.
    fn whole(self, choices: Vec<Piece>) -> Value;

    /// The events that a stream starts with.
    fn begin(&mut self) -> Vec<Self::Event> {
        Vec::new()
    }

    /// The events for the next piece of a choice.
    fn piece(&mut self, choice: usize, piece: Piece) -> Vec<Self::Event>;

    /// The events after every choice has ended.
    fn end(&mut self) -> Vec<Self::Event> {
        Vec::new()
    }

    /// The event that ends a stream which has failed.
    fn failure(&mut self, error: &ApiError) -> Self::Event;
}

/// One way to frame a stream.
pub trait Streamed: Sized + Send + 'static {
    /// Tells of a route, progress or a stall, if there is a way that clients will skip.
    fn notice(json: &Value) -> Option<Self>;

    fn respond(events: impl Stream<Item = Self> + Send + 'static) -> Response;
}

impl Streamed for Event {
    /// Every library skips comments, so they can tell what the formats have no place for.
    fn notice(json: &Value) -> Option<Event> {
        Some(Event::default().comment(json.to_string()))
    }

    fn respond(events: impl Stream<Item = Event> + Send + 'static) -> Response {
        let keep_alive = KeepAlive::new().interval(KEEP_ALIVE).text(r#"{"event":"waiting"}"#);
        Sse::new(events.map(Ok::<_, Infallible>)).keep_alive(keep_alive).into_response()
    }
}

pub async fn generate<R: Reply>(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    generate_with::<R>(caller, fields, |_| ()).await
}

/// The same, and `prepare` gets the reply before it begins.
pub async fn generate_with<R: Reply>(
    caller: Caller,
    mut fields: Fields,
    prepare: impl FnOnce(&mut R),
) -> Result<Response, ApiError> {
    let (id, is_streamed) = (caller.id, fields.flag("stream")?);
    let ((order, mut reply), ignored) = super::read(&caller, fields, move |fields, served| {
        let read = R::read(fields, served, id)?;
        fields.refuse_unread_settings().map(|()| read)
    })
    .await?;
    prepare(&mut reply);
    let charge = caller.charge.clone();
    charge.add(echo_bytes(&order, is_streamed))?;
    // Each running choice has a copy of the order's grammar.
    charge.add(order.schemas.grammar_bytes * (1 + order.choices().min(batch::MOST_AT_ONCE)))?;
    let token_bytes = token_bytes(&order, ALTERNATIVE_BYTES);
    let (count, order) = (order.choices(), Arc::new(order));
    let start = move |choice| {
        let pieces = generation::start(caller.clone(), order.clone(), choice);
        generation::checked(caller.clone(), order.clone(), pieces)
    };
    if !is_streamed {
        let mut choices: Vec<Piece> = std::iter::repeat_with(Piece::default).take(count).collect();
        let keep = |choice: usize, piece| {
            choices[choice].append(piece);
            // A piece has one generated token at most.
            charge.add(token_bytes)
        };
        batch::collect(count, start, keep).await?;
        return Ok(ignored.tell(Answer::new(&reply.whole(choices), charge)));
    }

    let mut steps = batch::run(count, start);
    let first_steps = opening(&mut steps).await?;
    let events = events(reply, count, stream::iter(first_steps).map(Ok).chain(steps));
    Ok(ignored.tell(R::Event::respond(events)))
}

/// The steps that a stream's status waits for. That is the first token, since a session may be refused up to then. But a long prefill
/// must not pass in silence, so progress on a chain starts the stream too. A refusal after that is an error event in the stream.
async fn opening<T>(
    steps: &mut (impl Stream<Item = Result<(usize, Step<T>), ApiError>> + Unpin),
) -> Result<Vec<(usize, Step<T>)>, ApiError> {
    let (mut held, mut has_chain) = (Vec::new(), false);
    while let Some(step) = steps.try_next().await? {
        let starts_stream = match &step.1 {
            Step::Output(_) => true,
            // It would be told late, when it is no longer true. One that lasts is told again.
            Step::Notice(notice) if notice["event"] == "stalled" => continue,
            Step::Notice(notice) => {
                has_chain |= notice["event"] == "route";
                has_chain && notice["event"] == "progress"
            }
        };
        held.push(step);
        if starts_stream {
            break;
        }
    }
    Ok(held)
}

/// The memory that a token takes in an answer that is being built.
fn token_bytes(order: &Order, alternative_bytes: usize) -> usize {
    2 * VALUE_BYTES + order.logprobs.map_or(0, |alternatives| (alternatives + 2) * alternative_bytes)
}

/// The memory that the repeated prompts take. A stream holds only those of the choices that are running.
fn echo_bytes(order: &Order, is_streamed: bool) -> usize {
    let lengths = order.prompts.iter().map(Vec::len);
    let tokens = match (order.echo, is_streamed) {
        (false, _) => 0,
        (true, false) => lengths.sum::<usize>() * order.n,
        (true, true) => lengths.max().unwrap_or(0) * order.choices().min(batch::MOST_AT_ONCE),
    };
    tokens.saturating_mul(token_bytes(order, ECHOED_ALTERNATIVE_BYTES))
}

/// Only a stream whose choices have all ended gets its reply's end.
fn events<R: Reply>(
    mut reply: R,
    choices: usize,
    steps: impl Stream<Item = Result<(usize, Step<Piece>), ApiError>>,
) -> impl Stream<Item = R::Event> {
    let (first, mut unfinished) = (reply.begin(), choices);
    let rest = steps.map(move |step| match step {
        Ok((choice, Step::Output(piece))) => {
            unfinished -= usize::from(piece.end.is_some());
            let mut events = reply.piece(choice, piece);
            events.extend(if unfinished == 0 { reply.end() } else { Vec::new() });
            events
        }
        Ok((choice, Step::Notice(mut json))) => {
            if choices > 1 {
                json["choice"] = choice.into();
            }
            Vec::from_iter(R::Event::notice(&json))
        }
        Err(error) => vec![reply.failure(&error)],
    });
    stream::iter([first]).chain(rest).flat_map(stream::iter)
}

/// An event with no name.
pub fn data(value: &Value) -> Event {
    Event::default().data(value.to_string())
}

/// An event that has `kind` both for its name and for the `type` of its data.
pub fn typed(kind: &str, mut value: Value) -> Event {
    value["type"] = kind.into();
    Event::default().event(kind).data(value.to_string())
}

/// Adds what it takes to check a whole choice against `relay reference`. These fields are our own.
pub fn add_proof(object: &mut Value, piece: &Piece) {
    object["token_ids"] = piece.tokens.iter().map(|token| token.id).collect();
    if let Some(end) = &piece.end {
        (object["seed"], object["digest"]) = (end.seed.into(), end.digest.to_string().into());
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn a_stream_does_not_begin_with_stalls_that_are_over_but_tells_later_ones() {
        let notice = |event| Ok((0, Step::<()>::Notice(json!({"event": event}))));
        let mut steps = stream::iter(["stalled", "route", "stalled", "progress", "stalled"].map(notice));
        let name = |(_, step)| match step {
            Step::Notice(notice) => notice["event"].clone(),
            Step::Output(()) => unreachable!(),
        };
        let held: Vec<_> = opening(&mut steps).await.unwrap().into_iter().map(name).collect();
        assert_eq!(held, ["route", "progress"]);
        assert_eq!(name(steps.try_next().await.unwrap().unwrap()), "stalled");
    }
}
