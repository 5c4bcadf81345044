//! Runs an order, and sends its answer whole or as a stream.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::response::sse::Event;
use axum::response::{IntoResponse, Response, Sse};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use relay_chat::unquote_arguments;
use relay_model::Model;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::stream_share::StreamShare;
use super::{Answer, Fields, slow_answer};
use crate::app::App;
use crate::budget::{FREE_BYTES, VALUE_BYTES};
use crate::error::ApiError;
use crate::generation::{self, Order, Piece};
use crate::served::Served;
use crate::session::{Caller, Step, batch};

/// A stall may last minutes, and proxies and libraries give up on a silent stream well before that.
pub const KEEP_ALIVE: Duration = Duration::from_secs(3);
/// Agents count only the events that their API defines. A stream that has had none for this long gets one that says nothing.
const SIGN_OF_LIFE: Duration = Duration::from_secs(8);
/// Without these, nginx and proxies that compress hold a body back until they have some kilobytes of it.
pub const UNBUFFERED: [(&str, &str); 2] =
    [("x-accel-buffering", "no"), ("cache-control", "no-cache, no-transform")];
/// A stream begins within 30 s, even with no chain. A session that is refused is told so before this, and that is then a status.
const LATEST_START: Duration = Duration::from_millis(29_500);
/// What a token, or one of its alternatives, takes while its answer grows, and again as text.
const KEPT_BYTES: usize = 128;
/// Of a stream that keeps no text, the session, the sampler and the grammar each still keep a token's id, with room to grow.
const KEPT_ID_BYTES: usize = 24;
/// In a chat, each alternative to a token is an object with a list of bytes. Only completions echo, and there it is a key
/// and a number.
const ALTERNATIVE_BYTES: usize = 10 * VALUE_BYTES;
const ECHOED_ALTERNATIVE_BYTES: usize = 2 * VALUE_BYTES;
/// Those estimates hold for tokens up to this long. Each further byte is kept, built into JSON, and written with escapes.
const USUAL_TOKEN_BYTES: usize = 32;
const ESCAPED_COPIES: usize = 16;

/// One API's way to ask for generated text, and to answer.
pub trait Reply: Sized + Send + 'static {
    /// What its streams are made of.
    type Event: Streamed;
    /// The key under which its answers have a call's arguments as an object. They are text until the answer is
    /// written, since a `Value` would round their numbers.
    const ARGUMENTS: Option<&str> = None;
    /// Whether its streams keep all of their answer, for their last events.
    const KEEPS_ANSWER: bool = false;
    /// How it writes an error.
    const ENVELOPE: fn(&ApiError) -> Value = ApiError::envelope;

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

    /// The event that tells of a route, progress or a stall, in a way that clients will skip. `waiting` must get one.
    fn notice(&self, json: &Value) -> Option<Self::Event> {
        Self::Event::comment(json)
    }

    /// Events that its clients take for part of the answer, and that add nothing to it. `choice` has not ended.
    fn sign_of_life(&mut self, choice: usize) -> Vec<Self::Event> {
        self.piece(choice, Piece::default())
    }

    /// Stores the finished answer, in an API that does, before `whole` or `end`. It may take the `choices` that `whole` would get.
    fn store(&mut self, _choices: &mut Vec<Piece>) -> impl Future<Output = Result<(), ApiError>> + Send {
        async { Ok(()) }
    }

    /// The events after every choice has ended.
    fn end(&mut self) -> Vec<Self::Event> {
        Vec::new()
    }

    /// The event that ends a stream which has failed.
    fn failure(&mut self, error: &ApiError) -> Self::Event;
}

/// One way to frame a stream.
pub trait Streamed: Sized + Send + 'static {
    /// `None` if the framing has no comments.
    fn comment(_json: &Value) -> Option<Self> {
        None
    }

    fn respond(events: impl Stream<Item = Self> + Send + 'static) -> Response;
}

impl Streamed for Event {
    /// Every library skips comments, so they can tell what the formats have no place for.
    fn comment(json: &Value) -> Option<Event> {
        Some(Event::default().comment(json.to_string()))
    }

    fn respond(events: impl Stream<Item = Event> + Send + 'static) -> Response {
        Sse::new(events.map(Ok::<_, Infallible>)).into_response()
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
        let (mut order, reply) = R::read(fields, served, id)?;
        order.interventions =
            super::order::interventions(fields, &served.model, &order.prompts, order.max_tokens)?;
        fields.refuse_unread_settings().map(|()| (order, reply))
    })
    .await?;
    prepare(&mut reply);
    let charge = caller.charge.clone();
    charge.add(echo_bytes(caller.model(), &order, is_streamed))?;
    let count = order.choices();
    let at_once = match order.scores_prompt() {
        true => caller.charge_taps(super::order::longest(&order.prompts), count, order.verify)?,
        false => count.min(batch::MOST_AT_ONCE),
    };
    // Each running choice has a copy of the order's grammar.
    charge.add(order.schemas.grammar_bytes * (1 + at_once))?;
    charge.add(prompt_bytes(&order, at_once))?;
    let attempt = caller.app.retries.begin(caller.cache_scope, &order.prompts).await;
    let order = Arc::new(order);
    let steps = batch::run(count, at_once, caller.app.options.stall_timeout, {
        let (caller, order) = (caller.clone(), order.clone());
        let stems = generation::Stems::of(&order.prompts, order.n);
        move |choice| {
            let pieces = generation::start(caller.clone(), order.clone(), &stems, choice);
            let (pieces, caller, order) =
                (generation::checked(caller.clone(), order.clone(), pieces), caller.clone(), order.clone());
            // An echoed prompt is one piece, with all its alternatives.
            let fitting = move |step| {
                if let Step::Output(piece) = &step {
                    caller.charge.check_size(long_token_bytes(
                        caller.model(),
                        &order,
                        Piece::spelt_tokens(piece),
                    ))?;
                }
                Ok(step)
            };
            pieces.and_then(move |step| std::future::ready(fitting(step))).boxed()
        }
    });
    // A stream drops its source before this closure. Once it has had a token, its twins do not wait.
    let mut attempt = Some(attempt);
    let steps = steps.inspect_ok(move |(_, step)| drop(attempt.take_if(|_| matches!(step, Step::Output(_)))));
    if !is_streamed {
        let asked = caller.asked;
        let answer = async move { gather(&caller, &order, reply, steps).await };
        let response = slow_answer::keep_alive(answer, asked, R::ENVELOPE);
        return Ok(ignored.tell(response.await?));
    }
    let (share, mut steps) = charged::<R>(&caller, &order, at_once, caller.evictable(steps.boxed()))?;
    let first_steps = opening(&mut steps, caller.asked + LATEST_START).await?;
    let unverified = caller.unverified.clone();
    let steps = steps.map_err(move |error| unverified.name_in(error));
    let events = events(reply, count, stream::iter(first_steps).map(Ok).chain(steps));
    // The reply holds parts of the request, also after its sessions have failed.
    let events = events.inspect(move |_| _ = &charge);
    Ok(ignored.tell((UNBUFFERED, R::Event::respond(events).map(|body| share.hold_during(body)))))
}

/// A step, and the number of its choice.
type Numbered = Result<(usize, Step<Piece>), ApiError>;

/// A stream's share of memory, and the same `steps`, each of which waits until the share has room for it.
fn charged<R: Reply>(
    caller: &Caller,
    order: &Arc<Order>,
    at_once: usize,
    steps: impl Stream<Item = Numbered> + Send + 'static,
) -> Result<(StreamShare, BoxStream<'static, Numbered>), ApiError> {
    let keeps_text = R::KEEPS_ANSWER || order.is_checked();
    let each = if keeps_text { KEPT_BYTES } else { KEPT_ID_BYTES };
    let share =
        caller.app.growth_of_streams.admit((at_once * each).saturating_mul(order.max_tokens as usize + 1))?;
    let share = StreamShare::new(share, order.choices());
    let all = (share.clone(), caller.clone(), order.clone());
    let charge = move |(choice, step): (usize, Step<Piece>)| {
        let (share, caller, order) = all.clone();
        async move {
            match &step {
                Step::Output(Piece { end: Some(_), .. }) if !R::KEEPS_ANSWER => share.release(choice).await,
                Step::Output(piece) => {
                    let more =
                        each + if keeps_text { long_text_bytes(caller.model(), &order, piece) } else { 0 };
                    caller.charge.check_size(share.bytes().await + more)?;
                    let grown = caller.app.stopping.run_until_cancelled(share.grow(choice, more)).await;
                    grown.ok_or_else(ApiError::stopping)?;
                }
                Step::Notice(_) => {}
            }
            Ok((choice, step))
        }
    };
    // Nothing follows an error, and the sessions end with it.
    let next =
        async |mut steps: BoxStream<'static, Numbered>| Ok(steps.try_next().await?.map(|step| (step, steps)));
    Ok((share, stream::try_unfold(steps.and_then(charge).boxed(), next).boxed()))
}

/// The answer to a request that is not streamed. Once it has begun, no other request can have it refused.
async fn gather<R: Reply>(
    caller: &Caller,
    order: &Order,
    mut reply: R,
    mut steps: impl Stream<Item = Result<(usize, Step<Piece>), ApiError>> + Unpin,
) -> Result<Response, ApiError> {
    let App { growth, lanes, stopping, .. } = &*caller.app;
    let kept_bytes = KEPT_BYTES * (1 + order.logprobs.map_or(0, |alternatives| alternatives + 1));
    let mut share =
        growth.admit((order.choices() * kept_bytes).saturating_mul(order.max_tokens as usize + 1))?;
    let mut choices: Vec<Piece> = std::iter::repeat_with(Piece::default).take(order.choices()).collect();
    let mut built_bytes = 0;
    while let Some((choice, step)) = steps.try_next().await? {
        let Step::Output(piece) = step else { continue };
        built_bytes += long_token_bytes(caller.model(), order, piece.spelt_tokens());
        let more = kept_bytes + long_text_bytes(caller.model(), order, &piece);
        choices[choice].append(piece);
        // A piece has one generated token at most.
        built_bytes += token_bytes(order, ALTERNATIVE_BYTES);
        caller.charge.check_size(built_bytes)?;
        stopping.run_until_cancelled(share.grow(more)).await.ok_or_else(ApiError::stopping)?;
    }
    reply.store(&mut choices).await?;
    let _turn = if built_bytes > FREE_BYTES { lanes.long_answers.acquire().await.ok() } else { None };
    let whole = reply.whole(choices);
    let text = R::ARGUMENTS.map_or_else(|| whole.to_string(), |key| unquote_arguments(&whole, key));
    Ok(Answer::grown(text, caller.charge.clone(), share))
}

/// The steps that a stream's status waits for. That is the first token, since a session may be refused up to then. But a long prefill
/// must not pass in silence, so progress on a chain starts the stream too, and so does the `deadline`. A refusal after that is an error
/// event in the stream.
async fn opening<T>(
    steps: &mut (impl Stream<Item = Result<(usize, Step<T>), ApiError>> + Unpin),
    deadline: Instant,
) -> Result<Vec<(usize, Step<T>)>, ApiError> {
    let (mut held, mut has_chain) = (Vec::new(), false);
    // Each choice's stall that is in force. One that is over would be told late, when it is no longer true.
    let mut stalls = BTreeMap::new();
    while let Some((choice, step)) = timeout_at(deadline, steps.try_next()).await.unwrap_or(Ok(None))? {
        let event = match &step {
            Step::Output(_) => "token",
            Step::Notice(notice) => notice["event"].as_str().unwrap_or_default(),
        };
        if event == "stalled" {
            stalls.insert(choice, step);
            continue;
        }
        if ["token", "progress", "resumed"].contains(&event) {
            stalls.remove(&choice);
        }
        has_chain |= event == "route";
        let starts_stream = event == "token" || has_chain && event == "progress";
        held.push((choice, step));
        if starts_stream {
            break;
        }
    }
    held.extend(stalls);
    Ok(held)
}

/// The memory that a token takes in an answer that is being built.
fn token_bytes(order: &Order, alternative_bytes: usize) -> usize {
    2 * VALUE_BYTES + order.logprobs.map_or(0, |alternatives| (alternatives + 2) * alternative_bytes)
}

/// The memory that the prompts' ids take. Each running session has two copies of its own.
fn prompt_bytes(order: &Order, at_once: usize) -> usize {
    let lengths = order.prompts.iter().map(Vec::len);
    (lengths.clone().sum::<usize>() + 2 * at_once * lengths.max().unwrap_or(0)) * size_of::<u32>()
}

/// The memory that the repeated prompts take. A stream holds only those of the choices that are running.
fn echo_bytes(model: &Model, order: &Order, is_streamed: bool) -> usize {
    let sizes = order.prompts.iter().map(|prompt| {
        prompt.len() * token_bytes(order, ECHOED_ALTERNATIVE_BYTES)
            + long_token_bytes(model, order, prompt.iter().copied())
    });
    match (order.echo, is_streamed) {
        (false, _) => 0,
        (true, false) => sizes.sum::<usize>().saturating_mul(order.n),
        (true, true) => sizes.max().unwrap_or(0) * order.choices().min(batch::MOST_AT_ONCE),
    }
}

/// What the other estimates leave out where `tokens` are far longer than usual, as a checkpoint may make them.
fn long_token_bytes(model: &Model, order: &Order, tokens: impl Iterator<Item = u32>) -> usize {
    let excess: usize =
        tokens.map(|token| model.token_spelling(token).len().saturating_sub(USUAL_TOKEN_BYTES)).sum();
    // A chat's log probabilities have a number for each byte.
    excess * if order.logprobs.is_some() && !order.echo { VALUE_BYTES } else { ESCAPED_COPIES }
}

/// The same for the token that a piece has generated.
fn long_text_bytes(model: &Model, order: &Order, piece: &Piece) -> usize {
    long_token_bytes(model, order, piece.tokens.last().map(|token| token.id).into_iter())
}

/// Only a stream whose choices have all ended gets its reply's end.
fn events<R: Reply>(
    mut reply: R,
    choices: usize,
    steps: impl Stream<Item = Result<(usize, Step<Piece>), ApiError>> + Unpin,
) -> impl Stream<Item = R::Event> {
    let first = reply.begin();
    let state = (reply, steps, BTreeSet::from_iter(0..choices), Instant::now());
    let rest = stream::unfold(state, move |(mut reply, mut steps, mut unfinished, mut alive)| async move {
        let (mut events, silent_until) = (Vec::new(), Instant::now() + KEEP_ALIVE);
        while events.is_empty() {
            let step = timeout_at(silent_until, steps.next()).await;
            let notice = match step.map_or(Some(None), |step| step.map(Some))? {
                None => json!({"event": "waiting"}),
                Some(Ok((choice, Step::Notice(mut json)))) => {
                    if choices > 1 {
                        json["choice"] = choice.into();
                    }
                    json
                }
                Some(Ok((choice, Step::Output(piece)))) => {
                    if piece.end.is_some() {
                        unfinished.remove(&choice);
                    }
                    events = reply.piece(choice, piece);
                    if unfinished.is_empty() {
                        match reply.store(&mut Vec::new()).await {
                            Ok(()) => events.extend(reply.end()),
                            Err(error) => events.push(reply.failure(&error)),
                        }
                    }
                    alive = if events.is_empty() { alive } else { Instant::now() };
                    continue;
                }
                Some(Err(error)) => {
                    events.push(reply.failure(&error));
                    continue;
                }
            };
            events.extend(reply.notice(&notice));
            if let Some(&choice) = unfinished.first().filter(|_| alive.elapsed() >= SIGN_OF_LIFE) {
                events.extend(reply.sign_of_life(choice));
                alive = Instant::now();
            }
        }
        Some((events, (reply, steps, unfinished, alive)))
    });
    stream::iter([first]).chain(rest).flat_map(stream::iter)
}

/// An event with no name.
pub fn data(value: &Value) -> Event {
    Event::default().data(crate::on_one_line(value.to_string()))
}

/// An event that has `kind` both for its name and for the `type` of its data.
pub fn typed(kind: &str, mut value: Value) -> Event {
    value["type"] = kind.into();
    Event::default().event(kind).data(crate::on_one_line(value.to_string()))
}

/// Adds what it takes to check a whole choice against `relay reference`. These fields are our own.
pub fn add_proof(object: &mut Value, piece: &Piece) {
    object["token_ids"] = piece.tokens.iter().map(|token| token.id).collect();
    if let Some(end) = &piece.end {
        (object["seed"], object["digest"]) = (end.seed.into(), end.digest.to_string().into());
    }
    add_caveats(object, piece);
}

/// Adds what a caller must know before it trusts a choice that has ended, if there is anything.
pub fn add_caveats(object: &mut Value, piece: &Piece) {
    let Some(end) = &piece.end else { return };
    end.unverified.add_to(object);
    if !end.overruled.is_empty() {
        object["overruled_tokens"] = json!(end.overruled);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_stream_does_not_begin_with_stalls_that_are_over_but_tells_later_ones() {
        let notice = |event| Ok((0, Step::<()>::Notice(json!({"event": event}))));
        let mut steps = stream::iter(["stalled", "route", "stalled", "progress", "stalled"].map(notice));
        let name = |(_, step)| match step {
            Step::Notice(notice) => notice["event"].clone(),
            Step::Output(()) => unreachable!(),
        };
        let held: Vec<_> =
            opening(&mut steps, Instant::now() + LATEST_START).await.unwrap().into_iter().map(name).collect();
        assert_eq!(held, ["route", "progress"]);
        assert_eq!(name(steps.try_next().await.unwrap().unwrap()), "stalled");
    }

    /// The body of `R`'s stream, for a session that reports its progress for a minute and is then silent for another.
    async fn body_of_a_wait<R: Reply>() -> String {
        let model = Arc::new(Model::open(&"seeded:1".parse().unwrap()).unwrap());
        let request = br#"{"prompt": "a", "input": [{"role": "user", "content": "a"}], "messages": [{"role": "user", "content": "a"}]}"#;
        let served = Served::new(model, &crate::Options::default());
        let (_, reply) = R::read(&mut Fields::parse(request).unwrap(), &served, 0).unwrap();
        let progress = async |_| {
            tokio::time::sleep(Duration::from_secs(2)).await;
            Ok((0, Step::Notice(json!({"event": "progress"}))))
        };
        let steps = stream::iter(0..30).then(progress).chain(stream::pending()).boxed();
        let events = events(reply, 1, steps).take_until(tokio::time::sleep(Duration::from_secs(120)));
        let body = axum::body::to_bytes(R::Event::respond(events).into_body(), usize::MAX);
        String::from_utf8(body.await.unwrap().into()).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_waits_has_an_event_of_its_api_about_every_ten_seconds() {
        use crate::api::{ChatCompletion, Completion, Message, responses::ResponseObject};
        for (body, event) in [
            (body_of_a_wait::<Completion>().await, r#""text":"""#),
            (body_of_a_wait::<ChatCompletion>().await, r#""delta":{"content":""}"#),
            (body_of_a_wait::<ResponseObject>().await, "event: response.in_progress"),
            (body_of_a_wait::<Message>().await, "event: content_block_delta"),
        ] {
            assert!((12..=16).contains(&body.matches(event).count()), "{body}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_has_no_chain_begins_within_30_s_and_with_the_stall_that_is_in_force() {
        let stall = |reason| Ok((0, Step::<()>::Notice(json!({"event": "stalled", "reason": reason}))));
        let mut steps = stream::iter(["no_holder", "capacity"].map(stall)).chain(stream::pending());
        let opened = timeout(Duration::from_secs(30), opening(&mut steps, Instant::now() + LATEST_START));
        let held = opened.await.expect("it has not begun").unwrap();
        assert!(matches!(&held[..], [(0, Step::Notice(notice))] if notice["reason"] == "capacity"));
    }
}
