//! One request's session, as pieces of text that are never taken back.

mod odds;
mod source;
mod stop;

use std::sync::Arc;

use relay_model::{Digest, Model, Sampling, Utf8Stream};
use relay_net::peer_name;
use relay_protocol::{NodeId, Request, SessionEvent, Span, Stall};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

pub use self::odds::Odds;
use self::source::Source;
use self::stop::StopFilter;
use crate::App;
use crate::activity::Record;
use crate::error::ApiError;

/// What a caller wants, checked against the model.
pub struct Order {
    pub prompt: Vec<u32>,
    pub max_tokens: u32,
    pub sampling: Sampling,
    pub stops: Vec<String>,
    /// If set, each token comes with its odds, and with so many of its rivals.
    pub logprobs: Option<usize>,
    /// Whether the prompt comes back first.
    pub echo: bool,
    /// Whether a second chain is to confirm each token.
    pub verify: bool,
}

/// Dropping it frees the chain.
pub struct Generation {
    source: Source,
    model: Arc<Model>,
    record: Record,
    stopping: CancellationToken,
    utf8: Utf8Stream,
    stop: StopFilter,
    /// Echoed prompt that is to precede the next piece.
    echo: Piece,
    /// How many of the session's next tokens are really the prompt's.
    forced: usize,
    /// The characters that the tokens so far have made.
    offset: usize,
    /// Tokens generated so far.
    count: u32,
    has_end_token: bool,
    /// Whether the session's digest is the reference's for this prompt: forced tokens would be in it.
    has_digest: bool,
}

pub enum Step {
    Piece(Piece),
    /// A route, a liar, a stall or its end, as `relay generate --json` tells them.
    Notice(Value),
    /// How far a long prefill has come, as `relay generate --json` tells it.
    Progress(Value),
}

/// Some of the answer. The text may lag behind the tokens.
#[derive(Default)]
pub struct Piece {
    pub text: String,
    pub tokens: Vec<Token>,
    /// Set on the last.
    pub end: Option<End>,
}

pub struct Token {
    pub id: u32,
    /// Where it starts in the text, in characters.
    pub offset: usize,
    pub odds: Option<Odds>,
}

pub struct End {
    /// `stop` or `length`.
    pub reason: &'static str,
    pub tokens: u32,
    pub digest: Option<Digest>,
}

impl Generation {
    pub fn start(app: &App, id: u64, order: Order) -> Result<Generation, ApiError> {
        let Order { mut prompt, max_tokens, sampling, stops, logprobs, echo, verify } = order;
        let record = app.activity.open(id)?;
        // The swarm returns no outputs for a prompt. To score one, all but its first token are "generated".
        let forced = if echo && logprobs.is_some() { prompt.split_off(1) } else { Vec::new() };
        let (echoed, forced_count) = (if echo { prompt.clone() } else { Vec::new() }, forced.len());
        let request = Request {
            verified: verify,
            stall_timeout: app.options.stall_timeout,
            ..Request::new(prompt, max_tokens + forced_count as u32, sampling)
        };
        let mut generation = Generation {
            source: match logprobs {
                None => Source::Plain(app.client.generate(request)),
                Some(top) => Source::scored(&app.client, request, top, forced),
            },
            model: app.client.model().clone(),
            record,
            stopping: app.stopping.clone(),
            utf8: Utf8Stream::default(),
            stop: StopFilter::new(stops),
            echo: Piece::default(),
            forced: forced_count,
            offset: 0,
            count: 0,
            has_end_token: false,
            has_digest: forced_count == 0,
        };
        for id in echoed {
            let piece = generation.spell(id, None);
            generation.echo.append(piece);
        }
        Ok(generation)
    }

    /// Not to be called again after an error, or a piece with an end.
    pub async fn next(&mut self) -> Result<Step, ApiError> {
        let step = self.advance().await;
        step.inspect_err(|error| self.record.outcome = error.code)
    }

    async fn advance(&mut self) -> Result<Step, ApiError> {
        let next = self.stopping.run_until_cancelled(self.source.next()).await.flatten();
        let (event, odds) = next.ok_or_else(ApiError::stopping)?;
        self.record.note(&event);
        Ok(match event {
            SessionEvent::Token { id, digest, .. } => Step::Piece(self.on_token(id, odds, digest)),
            SessionEvent::Done(digest) => {
                let text = self.stop.push(&self.utf8.finish()) + &self.stop.finish();
                Step::Piece(Piece { text, tokens: Vec::new(), end: Some(self.end(digest)) })
            }
            SessionEvent::Failed(error) => return Err(error.into()),
            SessionEvent::Route(chain) => chain_notice("route", &chain),
            SessionEvent::Witness(chain) => chain_notice("witness", &chain),
            SessionEvent::Liar(peer) => Step::Notice(json!({"event": "liar", "peer": peer_name(peer)})),
            SessionEvent::Stalled(stall) => {
                let mut notice = json!({"event": "stalled", "reason": reason(stall)});
                if let Stall::NoHolder(span) | Stall::Capacity(span) = stall {
                    notice["blocks"] = json!([span.start, span.end]);
                }
                Step::Notice(notice)
            }
            SessionEvent::Progress { done, total } => {
                Step::Progress(json!({"event": "progress", "done": done, "total": total}))
            }
            SessionEvent::Cached { positions } => {
                Step::Notice(json!({"event": "cached", "positions": positions}))
            }
            SessionEvent::Activations { .. } => unreachable!("a generation has no tap"),
            SessionEvent::Resumed => Step::Notice(json!({"event": "resumed"})),
        })
    }

    fn on_token(&mut self, id: u32, odds: Option<Odds>, digest: Digest) -> Piece {
        let mut piece = self.spell(id, odds);
        if self.forced > 0 {
            self.forced -= 1;
        } else {
            self.count += 1;
            self.has_end_token = self.model.info().end_tokens.contains(&id);
            piece.text = self.stop.push(&piece.text);
            piece.end = self.stop.has_stopped().then(|| self.end(digest));
        }
        let mut whole = std::mem::take(&mut self.echo);
        whole.append(piece);
        whole
    }

    fn spell(&mut self, id: u32, odds: Option<Odds>) -> Piece {
        let text = self.utf8.push(&self.model.token_bytes(id));
        let token = Token { id, offset: self.offset, odds };
        self.offset += text.chars().count();
        Piece { text, tokens: vec![token], end: None }
    }

    fn end(&mut self, digest: Digest) -> End {
        self.record.outcome = "done";
        let reason = if self.stop.has_stopped() || self.has_end_token { "stop" } else { "length" };
        End { reason, tokens: self.count, digest: self.has_digest.then_some(digest) }
    }
}

impl Piece {
    pub fn append(&mut self, next: Piece) {
        self.text += &next.text;
        self.tokens.extend(next.tokens);
        self.end = next.end;
    }
}

fn chain_notice(event: &str, chain: &[(NodeId, Span)]) -> Step {
    let hops = chain.iter().map(|&(peer, span)| (peer_name(peer), span.start, span.end));
    Step::Notice(json!({"event": event, "chain": hops.collect::<Vec<_>>()}))
}

/// A stall's name in events and metrics.
pub fn reason(stall: Stall) -> &'static str {
    match stall {
        Stall::Repairing => "repairing",
        Stall::NoHolder(_) => "no_holder",
        Stall::Capacity(_) => "capacity",
    }
}
