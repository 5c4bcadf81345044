//! A swarm session that runs for an HTTP caller.
//!
//! It holds one of the gateway's places, is counted in the metrics, and ends when the gateway stops.

pub mod batch;
mod eviction;
mod head_start;
pub mod reliance;
pub mod retries;

use std::sync::{Arc, Mutex};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use relay_chat::Grammar;
use relay_model::{Digest, Model};
use relay_net::{Choice, Client, Steered, SteeredEvent, peer_name};
use relay_protocol::{Floats, GenerateError, NodeId, Request, SessionEvent, Span, Stall};
use serde_json::{Value, json};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use self::batch::Step;
use self::reliance::{Reliance, Tracker};
use crate::access;
use crate::activity::Record;
use crate::app::App;
use crate::budget::Charge;
use crate::error::ApiError;
use crate::keys::Account;
use crate::metrics::stall_reason;
use crate::response_store::Owner;
use crate::turns::{Size, Turn};
use crate::unverified::{self, Unverified};

/// A request runs fewer taps at once rather than have them take more than this.
const TAPS_BYTES: usize = 64 << 20;

/// How soon a session that is to go on asks a busy swarm again.
const PAUSE_IF_BUSY: std::time::Duration = std::time::Duration::from_millis(250);

const PRIORITY: &str = "relay-priority";

/// One HTTP request's way to the swarm.
#[derive(Clone)]
pub struct Caller {
    pub app: Arc<App>,
    /// Names the request in its answer and in the log. Its sessions count up from here.
    pub id: u64,
    /// The memory that it holds.
    pub charge: Arc<Charge>,
    /// Follows from its API key.
    pub cache_scope: u64,
    /// So does this, and it lasts through a restart.
    pub owner: Owner,
    /// Whose key that is.
    account: Arc<Account>,
    /// Whether it asks only for room that others leave.
    is_spare: bool,
    /// Cancelled if it keeps room that it must give up.
    evicted: CancellationToken,
    /// When its head came.
    pub asked: Instant,
    pub unverified: Unverified,
    /// That of its sessions which have ended.
    reliance: Arc<Mutex<Reliance>>,
}

impl FromRequestParts<Arc<App>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Caller, ApiError> {
        let key = app.access.key_of(access::keys_given(&parts.headers));
        let account = app.access.keys.account(key).ok_or_else(access::no_key)?;
        let cache_scope = app.access.cache_scope(std::iter::once(key));
        let charge = parts.extensions.get_or_insert_with(|| app.budget.open()).clone();
        let owner = Owner::of(key);
        let is_spare = match parts.headers.get(PRIORITY).map(|value| value.as_bytes()) {
            None | Some(b"normal") => false,
            Some(b"spare") => true,
            Some(_) => return Err(ApiError::bad_field(PRIORITY, "this header is `normal` or `spare`")),
        };
        let unverified = parts.extensions.get().cloned().unwrap_or_default();
        Ok(Caller {
            app: app.clone(),
            id: rand::random(),
            charge,
            cache_scope,
            owner,
            account,
            is_spare,
            evicted: CancellationToken::new(),
            asked: Instant::now(),
            unverified,
            reliance: Arc::default(),
        })
    }
}

impl Caller {
    pub fn model(&self) -> &Arc<Model> {
        self.app.client.model()
    }

    /// The client for a request whose `verify` field is this. That goes before the gateway's own setting.
    fn client(&self, verify: Option<bool>) -> Client {
        self.app.client.clone().verifying(verify.or(self.app.options.verify))
    }

    /// Whether such a request's sessions have witnesses.
    pub fn verifies(&self, verify: Option<bool>) -> bool {
        self.client(verify).verifies()
    }

    /// The request's session number `index`, which starts when it is its key's turn. Its drafts keep to `grammar`.
    pub fn open(
        &self,
        index: usize,
        request: Request,
        grammar: Option<Grammar>,
        verify: Option<bool>,
    ) -> Result<Session, ApiError> {
        let App { options, turns, surveyor, .. } = &*self.app;
        let turn = turns.join(
            self.account.clone(),
            self.is_spare,
            Size {
                prompt_tokens: request.prompt.len(),
                positions: request.prompt.len() + request.max_tokens as usize,
                is_cut_to_fit: request.is_cut_to_fit,
            },
            surveyor.capacity(self.is_spare),
        );
        if self.is_spare {
            let evicted = self.evicted.clone();
            tokio::spawn(turn.overstays().map(move |overstays| overstays.then(|| evicted.cancel())));
        }
        let request = Request {
            cache_scope: self.cache_scope,
            is_spare: self.is_spare,
            ..request.waiting_up_to(options.stall_timeout)
        };
        Ok(Session {
            started: None,
            terms: Request { prompt: Vec::new(), ..request.clone() },
            sequel: None,
            unanswered: Some((request, grammar)),
            turn,
            id: self.id.wrapping_add(index as u64),
            app: self.app.clone(),
            client: self.client(verify),
            unverified: self.unverified.clone(),
            tracker: Tracker::new(),
            reliance_of_request: self.reliance.clone(),
        })
    }

    /// The `steps` of a stream, whose sessions then give way even while it is not read.
    pub fn evictable<T: Send + 'static>(
        &self,
        steps: BoxStream<'static, Result<T, ApiError>>,
    ) -> BoxStream<'static, Result<T, ApiError>> {
        if self.is_spare { eviction::evictable(steps, self.evicted.clone()) } else { steps }
    }

    /// Runs `work` on another thread. Tokenizing, or a real model's head, takes milliseconds that other streams must
    /// not wait for.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Model) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let model = self.model().clone();
        tokio::task::spawn_blocking(move || work(&model)).await.map_err(|_| ApiError::stopping())
    }

    /// Charges for `count` taps of up to so many `rows`, each of which gathers all its activations in the gateway. Says how many may run at once.
    pub fn charge_taps(&self, rows: usize, count: usize, verify: Option<bool>) -> Result<usize, ApiError> {
        let verified = self.verifies(verify);
        let each = rows * self.model().info().longest_row() * size_of::<f32>() * (1 + usize::from(verified));
        let at_once = (TAPS_BYTES / each.max(1)).min(count).clamp(1, batch::MOST_AT_ONCE);
        self.charge.add(each * at_once).map(|()| at_once)
    }

    /// The activations that a [tap](Request::tap) asks for, in order.
    pub fn tap(&self, index: usize, request: Request, verify: Option<bool>) -> batch::Task<Floats> {
        let session = self.open(index, request, None, verify);
        batch::task(session, async |mut session: Session| {
            loop {
                match session.next().await? {
                    Event::Activations(values) => return Ok(Some((Step::Output(values), session))),
                    Event::Notice(notice) => return Ok(Some((Step::Notice(notice), session))),
                    Event::Done(_) => return Ok(None),
                    Event::Cached(_) | Event::Counted | Event::Choose(_) | Event::Token(..) => {}
                }
            }
        })
    }
}

/// Dropping it frees the chain.
pub struct Session {
    started: Option<(Steered, Record)>,
    /// What it is started from, for as long as it could be started again.
    unanswered: Option<(Request, Option<Grammar>)>,
    /// Its request, less the prompt.
    terms: Request,
    /// Set from when it is to [go on](Self::go_on) from other tokens, until the swarm has answered.
    sequel: Option<(Request, Option<Grammar>, Instant)>,
    turn: Turn,
    id: u64,
    app: Arc<App>,
    client: Client,
    unverified: Unverified,
    pub tracker: Tracker,
    reliance_of_request: Arc<Mutex<Reliance>>,
}

/// What a session yields.
pub enum Event {
    /// A route, a liar, progress, a stall or its end, as `relay generate --json` tells it.
    Notice(Value),
    /// The KV cache of this many of the prompt's positions was reused.
    Cached(u32),
    /// Something that only the metrics tell of.
    Counted,
    Activations(Floats),
    Choose(Choice),
    /// With the digest up to it.
    Token(u32, Digest),
    Done(Digest),
}

impl Session {
    /// Not to be called again after an error or `Done`.
    pub async fn next(&mut self) -> Result<Event, ApiError> {
        let outcome = self.app.stopping.clone().run_until_cancelled(self.next_in_turn()).await;
        let event = outcome.unwrap_or_else(|| Err(ApiError::stopping()));
        match &event {
            Ok(Event::Done(_)) => self.count_as("done"),
            Ok(Event::Token(..)) => _ = self.turn.account.tokens.inc(),
            Ok(Event::Choose(_)) => self.sequel = None,
            Ok(Event::Cached(_)) if self.sequel.is_some() => {}
            Ok(Event::Cached(positions)) => _ = self.turn.account.cached_tokens.inc_by((*positions).into()),
            Ok(_) => {}
            Err(error) => {
                self.turn.account.refusals.inc_by((error.code == "busy").into());
                self.count_as(error.code);
            }
        }
        if !matches!(event, Err(_) | Ok(Event::Notice(_) | Event::Cached(_)))
            && let Some((request, _)) = self.unanswered.take()
        {
            self.turn.on_output();
            self.turn.account.sessions.inc();
            self.turn.account.prompt_tokens.inc_by(request.prompt.len() as u64);
        }
        event
    }

    /// Ends the swarm's session, and has another go on from `text` for up to `max_tokens`. It keeps its turn, so that no newer
    /// request is called into its room.
    pub async fn go_on(
        &mut self,
        text: Vec<u32>,
        max_tokens: u32,
        grammar: Option<Grammar>,
    ) -> Result<(), ApiError> {
        self.finish().await?;
        self.count_as("done");
        self.started = None;
        self.sequel =
            Some((Request { prompt: text, max_tokens, ..self.terms.clone() }, grammar, Instant::now()));
        Ok(())
    }

    fn may_ask_again(&self) -> bool {
        let patience = self.app.options.stall_timeout;
        !self.terms.is_spare && self.sequel.as_ref().is_some_and(|(.., since)| since.elapsed() < patience)
    }

    async fn next_in_turn(&mut self) -> Result<Event, ApiError> {
        loop {
            let error = match self.next_of_swarm().await {
                Err(error) if error.code == "busy" && self.unanswered.is_some() => error,
                // An answer that has begun is not refused for having gone back.
                Err(error) if error.code == "busy" && self.may_ask_again() => {
                    self.count_as(error.code);
                    self.started = None;
                    tokio::time::sleep(PAUSE_IF_BUSY).await;
                    continue;
                }
                // Its prompt was read long ago.
                Ok(Event::Notice(notice)) if self.sequel.is_some() && notice["event"] == "progress" => {
                    continue;
                }
                outcome => return outcome,
            };
            self.count_as(error.code);
            self.started = None;
            if !self.turn.outlasts_refusal(self.app.options.stall_timeout).await {
                return Err(error);
            }
        }
    }

    async fn start(&mut self) -> Result<(), ApiError> {
        self.turn.wait().await.inspect_err(|_| self.app.activity.metrics.count_end("busy"))?;
        let first = self.unanswered.clone().map(|(request, grammar)| (request, grammar, self.turn.joined));
        let (request, grammar, since) =
            first.or_else(|| self.sequel.clone()).expect("any other stays started");
        let record = self.app.activity.open(self.id, since.into_std())?;
        let events = match request.caller_chooses {
            true => self.client.steer_within(request, grammar),
            false => self.client.generate(request).into(),
        };
        (self.started, self.tracker) = (Some((events, record)), Tracker::new());
        Ok(())
    }

    async fn next_of_swarm(&mut self) -> Result<Event, ApiError> {
        if self.started.is_none() {
            self.start().await?;
        }
        let (events, record) = self.started.as_mut().expect("it has been started");
        let mut event = match self.turn.allow(events.next()).await?.ok_or_else(ApiError::stopping)? {
            SteeredEvent::Choose(choice) => return Ok(Event::Choose(choice)),
            SteeredEvent::Session(event) => event,
        };
        record.note(&event);
        self.tracker.note(&event, &self.app.liars);
        match &mut event {
            SessionEvent::Route(_) => self.turn.on_chain(),
            // A notice names all that the answer's end will.
            SessionEvent::Unverified(spans) => {
                self.unverified.extend(spans);
                *spans = self.unverified.spans();
            }
            SessionEvent::Done(_) => self.join_results()?,
            SessionEvent::Liar(_) | SessionEvent::Stalled(_) | SessionEvent::Failed(_) => {
                self.check_results()?
            }
            _ => {}
        }
        translate(event, self.client.verifies())
    }

    /// For an answer that the gateway ends before the session does. Fails if its tokens are not to be trusted.
    pub async fn finish(&mut self) -> Result<(), ApiError> {
        let (events, _) = self.started.as_mut().expect("it has given a token");
        events.finish();
        // The session may be ahead of its reader. Any other error concerns tokens that are not wanted.
        while let Some(event) = events.next().await {
            match event {
                SteeredEvent::Session(SessionEvent::Liar(peer)) => self.app.liars.name(peer),
                SteeredEvent::Session(SessionEvent::Failed(
                    error @ (GenerateError::Disproved | GenerateError::Contradicted { .. }),
                )) => return Err(error.into()),
                _ => {}
            }
        }
        self.app.liars.check(&self.tracker.reliance)?;
        self.join_results()
    }

    /// Fails if the results that its request has had are no longer to be trusted. Nothing is then worth waiting for.
    fn check_results(&self) -> Result<(), ApiError> {
        Ok(self.app.liars.check(&self.reliance_of_request.lock().expect("nothing panics with the lock"))?)
    }

    /// Adds its own to those, if they stand.
    fn join_results(&self) -> Result<(), ApiError> {
        self.check_results()?;
        self.reliance_of_request.lock().expect("nothing panics with the lock").extend(&self.tracker.reliance);
        Ok(())
    }

    /// Sets the outcome under which the metrics will count it, for when the gateway ends it early.
    pub fn count_as(&mut self, outcome: &'static str) {
        self.started.iter_mut().for_each(|(_, record)| record.outcome = outcome);
    }
}

fn translate(event: SessionEvent, is_verified: bool) -> Result<Event, ApiError> {
    let json = match event {
        SessionEvent::Token { id, digest, .. } => return Ok(Event::Token(id, digest)),
        SessionEvent::Activations { values, .. } => return Ok(Event::Activations(values)),
        SessionEvent::Cached { positions } => return Ok(Event::Cached(positions)),
        SessionEvent::Done(digest) => return Ok(Event::Done(digest)),
        SessionEvent::Failed(error @ (GenerateError::NoWitness { .. } | GenerateError::TooLarge { .. }))
            if is_verified =>
        {
            let mut error = ApiError::from(error);
            error.message += r#" (`"verify": false`, or the gateway's --no-verify, turns verifying off)"#;
            return Err(error);
        }
        SessionEvent::Failed(error) => return Err(error.into()),
        SessionEvent::Route(chain) => chain_notice("route", &chain),
        SessionEvent::Witness(chain) => chain_notice("witness", &chain),
        SessionEvent::Unverified(spans) => unverified::notice(&spans),
        SessionEvent::Trip { .. } => return Ok(Event::Counted),
        SessionEvent::Liar(peer) => json!({"event": "liar", "peer": peer_name(peer)}),
        SessionEvent::Progress { done, total } => json!({"event": "progress", "done": done, "total": total}),
        SessionEvent::Stalled(stall) => {
            let mut notice = json!({"event": "stalled", "reason": stall_reason(stall)});
            if let Some(span) = stall.blocks() {
                notice["blocks"] = json!([span.start, span.end]);
            }
            if matches!(stall, Stall::NoWitness(_)) {
                notice["lacks"] = json!("holder");
            }
            notice
        }
        SessionEvent::Replaying { done, total, left } => {
            json!({"event": "replaying", "done": done, "total": total, "left_s": left.as_secs()})
        }
        SessionEvent::Resumed => json!({"event": "resumed"}),
    };
    Ok(Event::Notice(json))
}

fn chain_notice(event: &str, chain: &[(NodeId, Span)]) -> Value {
    let hops = chain.iter().map(|&(peer, span)| (peer_name(peer), span.start, span.end));
    json!({"event": event, "chain": hops.collect::<Vec<_>>()})
}
