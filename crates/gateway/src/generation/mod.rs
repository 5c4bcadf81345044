//! One choice of an answer, as pieces that are never taken back.

mod checked;
mod echo;
mod order;
mod scores;
mod stems;
mod stop;
mod writer;

use std::collections::VecDeque;
use std::sync::Arc;

use relay_chat::{Draw, Pick, Sampler};
use relay_model::{Digest, Logprobs};
use relay_protocol::{Floats, Request};
use serde_json::Value;

pub use self::checked::checked;
pub use self::order::Order;
pub use self::scores::ScoreCache;
use self::scores::{Scores, Terms};
pub use self::stems::Stems;
use self::stems::{Duty, Stem};
use self::writer::Writer;
pub use self::writer::{Finish, Piece, Token, Usage};
use crate::error::ApiError;
use crate::session::batch::{self, Task};
use crate::session::{Caller, Event, Session, Step};
use crate::unverified;

/// Starts one of the order's choices. Its last piece has an end.
pub fn start(caller: Caller, order: Arc<Order>, stems: &Stems, choice: usize) -> Task<Piece> {
    batch::task(Ok(Generation::new(caller, order, stems, choice)), async |mut generation: Generation| {
        Ok(generation.next().await?.map(|step| (step, generation)))
    })
}

struct Generation {
    caller: Caller,
    order: Arc<Order>,
    choice: usize,
    /// The prefixes that it shares with other choices and has yet to wait for, longest first.
    stems: Vec<Stem>,
    /// Set while the session is a tap that prefills one of them.
    duty: Option<Duty>,
    /// Whether one of them has been prefilled.
    has_stem: bool,
    session: Option<Session>,
    has_ended: bool,
    /// Whether the prompt has yet to be scored.
    is_unscored: bool,
    /// Unset once cached scores have proved unfit.
    may_recall: bool,
    /// Set while the session is a tap that scores the prompt, or a stem of it.
    scoring: Option<Scoring>,
    /// Set if the gateway has to see each token's logits. Otherwise the last peer samples, and the ring runs ahead.
    sampler: Option<Sampler>,
    /// The sampler's latest pick, until the session delivers that token.
    pick: Option<Pick>,
    /// The picks that have been delivered and not yet written. The sampler may take back the last `unsettled` of them.
    held: VecDeque<Pick>,
    unsettled: usize,
    /// The digest of a session that is done, while picks are still held.
    done: Option<Digest>,
    writer: Writer,
}

struct Scoring {
    scores: Scores,
    /// Empty until the session's first rows have come.
    last_activation: Vec<f32>,
}

impl Generation {
    fn new(caller: Caller, order: Arc<Order>, stems: &Stems, choice: usize) -> Generation {
        let (prompt, sampling) = (order.prompt_of(choice), order.sampling_of(choice));
        let mut writer =
            Writer::new(caller.model().clone(), &order, sampling.seed, caller.unverified.clone());
        // As with OpenAI, a prompt counts once however many choices it has.
        writer.count_prompt(if choice.is_multiple_of(order.n) { prompt.len() as u32 } else { 0 });
        if order.echo {
            writer.begin_with(echo::Echo::new(caller.model(), prompt, order.text_of(choice)));
            // Nothing comes before the first token, so it has no score.
            let unscored = if order.scores_prompt() { &prompt[..1] } else { prompt };
            unscored.iter().for_each(|&token| writer.echo(token, None));
        }
        let sampler = (order.grammar.is_some() || order.logprobs.is_some() || order.thought_budget.is_some())
            .then(|| {
                Sampler::new(prompt, sampling, order.grammar.clone(), order.logprobs)
                    .within(order.thought_budget.clone())
            });
        Generation {
            stems: stems.of_prompt(choice / order.n),
            duty: None,
            has_stem: false,
            session: None,
            has_ended: false,
            is_unscored: order.scores_prompt(),
            may_recall: true,
            scoring: None,
            caller,
            order,
            choice,
            sampler,
            pick: None,
            held: VecDeque::new(),
            unsettled: 0,
            done: None,
            writer,
        }
    }

    /// Opens the choice's next session, once other choices have prefilled the stems before it.
    async fn open_session(&mut self) -> Result<Session, ApiError> {
        while self.duty.is_none()
            && let Some(stem) = self.stems.pop()
        {
            self.duty = stem.wait().await?;
            self.has_stem |= self.duty.is_none();
        }
        let (order, prompt) = (&self.order, self.order.prompt_of(self.choice));
        let tokens = prompt[..self.duty.as_ref().map_or(prompt.len(), |duty| duty.positions)].to_vec();
        self.scoring = self.is_unscored.then(|| {
            let (app, terms) = (&self.caller.app, Terms::of(&self.caller, order));
            let scores = match self.may_recall {
                true => app.scores.recall(terms, &tokens, &app.liars),
                false => Scores::none(terms),
            };
            Scoring { scores, last_activation: Vec::new() }
        });
        let request = if self.scoring.is_some() || self.duty.is_some() {
            let from = self.scoring.as_ref().map_or(tokens.len() - 1, |it| it.scores.logprobs.len());
            Request { tap_from: Some(from as u32), ..Request::tap(tokens, self.caller.model().info().blocks) }
        } else {
            Request {
                ignore_eos: order.ignore_eos,
                caller_chooses: self.sampler.is_some(),
                is_cut_to_fit: order.is_cut_to_fit,
                ..Request::new(tokens, order.max_tokens, order.sampling_of(self.choice))
            }
        };
        let request =
            Request { interventions: order.interventions.clone(), shares_prefix: self.has_stem, ..request };
        self.caller.open(self.choice, request, order.grammar.clone(), order.verify)
    }

    async fn next(&mut self) -> Result<Option<Step<Piece>>, ApiError> {
        if self.has_ended {
            return Ok(None);
        }
        let step = self.advance().await;
        match &step {
            Err(error) => {
                self.session.iter_mut().for_each(|session| session.count_as(error.code));
                self.duty.take().into_iter().for_each(|duty| duty.end(Err(error.clone())));
            }
            Ok(Step::Output(Piece { end: Some(_), .. })) => {
                self.session.take().into_iter().for_each(|mut session| session.count_as("done"));
                self.has_ended = true;
            }
            Ok(_) => {}
        }
        step.map(Some)
    }

    async fn advance(&mut self) -> Result<Step<Piece>, ApiError> {
        loop {
            if self.held.len() > self.unsettled
                && let Some(pick) = self.held.pop_front()
            {
                let (token, digest) = (pick.token, pick.digest);
                return self.write(token, Some(pick), digest).await;
            }
            if let Some(digest) = self.done.take() {
                if let Some(piece) = self.end_session(digest).await? {
                    return Ok(Step::Output(piece));
                }
                self.session = None;
            }
            let Some(session) = &mut self.session else {
                self.session = Some(self.open_session().await?);
                continue;
            };
            match session.next().await? {
                Event::Notice(notice) if notice["event"] == "route" && !self.has_peers_of_scores() => {
                    self.score_anew()
                }
                Event::Notice(mut notice) => {
                    // The session may be a stem's.
                    if notice["event"] == "progress" {
                        notice["total"] = self.order.prompt_of(self.choice).len().into();
                    }
                    return Ok(Step::Notice(notice));
                }
                Event::Cached(positions) => self.writer.count_cached(positions),
                Event::Counted => {}
                Event::Activations(values) => {
                    if let Some(notice) = self.score(values).await? {
                        return Ok(Step::Notice(notice));
                    }
                }
                Event::Choose(choice) => match self.choose(choice.activation().to_vec()).await? {
                    Draw::Token(pick) => {
                        choice.pick(pick.token).expect("a sampler picks from the vocabulary");
                        self.pick = Some(pick);
                    }
                    Draw::Back(count) => self.go_back(count).await?,
                },
                Event::Token(token, digest) => match self.pick.take() {
                    None => return self.write(token, None, digest).await,
                    Some(pick) => {
                        self.unsettled = pick.unsettled;
                        self.held.push_back(pick);
                    }
                },
                // A session that goes on from an earlier one knows only its own tokens.
                Event::Done(digest) => {
                    (self.done, self.unsettled) =
                        (Some(self.sampler.as_ref().map_or(digest, Sampler::digest)), 0);
                }
            }
        }
    }

    async fn write(
        &mut self,
        token: u32,
        pick: Option<Pick>,
        digest: Digest,
    ) -> Result<Step<Piece>, ApiError> {
        let piece = self.writer.write(token, pick, digest);
        if let Some(session) = self.session.as_mut().filter(|_| piece.end.is_some() && self.done.is_none()) {
            session.finish().await?;
        }
        Ok(Step::Output(piece))
    }

    /// Drops the latest `count` tokens. A session cannot, so a new one goes on from those that are left, on the same KV cache.
    async fn go_back(&mut self, count: usize) -> Result<(), ApiError> {
        self.held.truncate(self.held.len() - count);
        self.unsettled = 0;
        self.writer.settle_cached();
        let (sampler, session) =
            self.sampler.as_ref().zip(self.session.as_mut()).expect("both have been asked");
        let generated = sampler.text().len() - self.order.prompt_of(self.choice).len();
        session
            .go_on(
                sampler.text().into(),
                self.order.max_tokens - generated as u32,
                sampler.grammar().cloned(),
            )
            .await
    }

    /// The choice's last piece, unless another session must follow.
    async fn end_session(&mut self, digest: Digest) -> Result<Option<Piece>, ApiError> {
        let (prompt, scoring) = (self.order.prompt_of(self.choice), self.scoring.take());
        if let Some(mut scores) = scoring.as_ref().map(|it| it.scores.clone()) {
            scores.unverified = self.caller.unverified.spans();
            self.session.iter().for_each(|session| scores.reliance.extend(&session.tracker.reliance));
            self.caller.app.scores.keep(prompt, scores);
        }
        self.writer.settle_cached();
        if let Some(duty) = self.duty.take() {
            duty.end(Ok(()));
            self.has_stem = true;
            return Ok(None);
        }
        let Some(Scoring { scores, last_activation }) = scoring else {
            return Ok(Some(self.writer.finish(digest)));
        };
        self.is_unscored = false;
        for (&token, logprobs) in prompt[1..].iter().zip(scores.logprobs) {
            self.writer.echo(token, Some(logprobs));
        }
        if self.order.max_tokens > 1 { Ok(None) } else { self.end_scoring(last_activation).await.map(Some) }
    }

    /// Whether the session's route has all peers that its recalled scores rest on, as far as that has yet to be shown.
    fn has_peers_of_scores(&self) -> bool {
        let (Some(scoring), Some(session)) = (&self.scoring, &self.session) else { return true };
        !scoring.last_activation.is_empty() || scoring.scores.reliance.is_within(&session.tracker.route)
    }

    /// Ends the session, so that the next does without cached scores.
    fn score_anew(&mut self) {
        self.session.take().into_iter().for_each(|mut session| session.count_as("done"));
        self.may_recall = false;
    }

    /// Scores the prompt tokens that follow these activations. Gives a notice if recalled scores bring further unverified blocks.
    async fn score(&mut self, activations: Floats) -> Result<Option<Value>, ApiError> {
        let Some(scoring) = &mut self.scoring else { return Ok(None) };
        let width = self.caller.model().info().width;
        if !scoring.scores.take_rows(activations.chunks(width)) {
            self.score_anew();
            return Ok(None);
        }
        let (unverified, named) = (&self.caller.unverified, self.caller.unverified.spans());
        unverified.extend(&scoring.scores.unverified);
        let notice = Some(unverified.spans()).filter(|all| *all != named).map(|all| unverified::notice(&all));
        let next = scoring.scores.logprobs.len() + 1;
        scoring.last_activation = activations[activations.len() - width..].to_vec();

        let (order, choice) = (self.order.clone(), self.choice);
        let score = move |model: &_| {
            Logprobs::of_text(
                model,
                &activations,
                &order.prompt_of(choice)[next..],
                order.logprobs.unwrap_or(0),
            )
        };
        scoring.scores.logprobs.extend(self.caller.compute(score).await??);
        Ok(notice)
    }

    /// Ends a choice that wants one token after its scored prompt, or none. Evaluation harnesses ask for one, and the
    /// prompt's last activation gives it without another session.
    async fn end_scoring(&mut self, last_activation: Vec<f32>) -> Result<Piece, ApiError> {
        let (mut piece, mut digest) = (Piece::default(), Digest::default());
        if self.order.max_tokens == 1 {
            digest.update(&last_activation);
            let Draw::Token(pick) = self.choose(last_activation).await? else {
                unreachable!("no token is before it")
            };
            piece = self.writer.write(pick.token, Some(pick), digest);
        }
        if piece.end.is_none() {
            piece.append(self.writer.finish(digest));
        }
        Ok(piece)
    }

    async fn choose(&mut self, activation: Vec<f32>) -> Result<Draw, ApiError> {
        let mut sampler = self.sampler.take().expect("a session asks only if there is a sampler");
        let (pick, sampler) =
            self.caller.compute(move |model| (sampler.pick(model, &activation), sampler)).await?;
        self.sampler = Some(sampler);
        Ok(pick?)
    }
}
