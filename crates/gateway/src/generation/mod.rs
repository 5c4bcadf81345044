//! One choice of an answer, as pieces that are never taken back.

mod checked;
mod order;
mod stop;
mod writer;

use std::sync::Arc;

use relay_model::{Digest, Logprobs, Pick, Sampler};
use relay_protocol::{Floats, Request};

pub use self::checked::checked;
pub use self::order::Order;
use self::writer::Writer;
pub use self::writer::{Finish, Piece, Token, Usage};
use crate::error::ApiError;
use crate::session::batch::{self, Task};
use crate::session::{Caller, Event, Session, Step};

/// Starts one of the order's choices. Its last piece has an end.
pub fn start(caller: Caller, order: Arc<Order>, choice: usize) -> Task<Piece> {
    batch::task(Generation::new(caller, order, choice), async |mut generation: Generation| {
        Ok(generation.next().await?.map(|step| (step, generation)))
    })
}

struct Generation {
    caller: Caller,
    order: Arc<Order>,
    choice: usize,
    /// The order's, unless it has been cut to fit.
    max_tokens: u32,
    /// `None` once the choice has ended.
    session: Option<Session>,
    /// Set while the session is a tap that scores the prompt.
    scoring: Option<Scoring>,
    /// Set if the gateway has to see each token's logits. Otherwise the last peer samples, and the ring runs ahead.
    sampler: Option<Sampler>,
    /// The sampler's latest pick, until the session delivers that token.
    pick: Option<Pick>,
    writer: Writer,
}

#[derive(Default)]
struct Scoring {
    /// How many positions' activations have come.
    positions: usize,
    last_activation: Vec<f32>,
}

impl Generation {
    fn new(caller: Caller, order: Arc<Order>, choice: usize) -> Result<Generation, ApiError> {
        let (prompt, sampling) = (order.prompt_of(choice), order.sampling_of(choice));
        let mut writer =
            Writer::new(caller.model().clone(), &order, sampling.seed, caller.unverified.clone());
        // As with OpenAI, a prompt counts once however many choices it has.
        writer.count_prompt(if choice.is_multiple_of(order.n) { prompt.len() as u32 } else { 0 });
        if order.echo {
            // Nothing comes before the first token, so it has no score.
            let unscored = if order.scores_prompt() { &prompt[..1] } else { prompt };
            unscored.iter().for_each(|&token| writer.echo(token, None));
        }
        let sampler = (order.grammar.is_some() || order.logprobs.is_some() || order.thought_budget.is_some())
            .then(|| {
                Sampler::new(prompt, sampling, order.grammar.clone(), order.logprobs)
                    .within(order.thought_budget.clone())
            });
        let scoring = order.scores_prompt().then(Scoring::default);
        let mut generation = Generation {
            max_tokens: order.max_tokens,
            caller,
            order,
            choice,
            session: None,
            scoring,
            sampler,
            pick: None,
            writer,
        };
        generation.open_session()?;
        Ok(generation)
    }

    fn open_session(&mut self) -> Result<(), ApiError> {
        let (order, prompt) = (&self.order, self.order.prompt_of(self.choice).to_vec());
        let request = match self.scoring {
            Some(_) => Request::tap(prompt, self.caller.model().info().blocks),
            None => Request {
                ignore_eos: order.ignore_eos,
                caller_chooses: self.sampler.is_some(),
                ..Request::new(prompt, self.max_tokens, order.sampling_of(self.choice))
            },
        };
        let request = Request { interventions: order.interventions.clone(), ..request };
        // The session before this one must give up its place first.
        self.session = None;
        self.session = Some(self.caller.open(self.choice, request, order.grammar.clone(), order.verify)?);
        Ok(())
    }

    async fn next(&mut self) -> Result<Option<Step<Piece>>, ApiError> {
        let step = self.advance().await;
        match (&step, &mut self.session) {
            (Err(error), Some(session)) => session.count_as(error.code),
            (Ok(Some(Step::Output(Piece { end: Some(_), .. }))), Some(session)) => {
                session.count_as("done");
                self.session = None;
            }
            _ => {}
        }
        step
    }

    async fn advance(&mut self) -> Result<Option<Step<Piece>>, ApiError> {
        while let Some(session) = &mut self.session {
            let event = match session.next().await {
                Ok(event) => event,
                Err(error) => {
                    self.cut_to_fit(error)?;
                    continue;
                }
            };
            match event {
                Event::Notice(notice) => return Ok(Some(Step::Notice(notice))),
                Event::Cached(positions) => self.writer.count_cached(positions),
                Event::Counted => {}
                Event::Activations(values) => self.score(values).await?,
                Event::Choose(choice) => {
                    let token = self.choose(choice.activation().to_vec()).await?;
                    choice.pick(token).expect("a sampler picks from the vocabulary");
                }
                Event::Token(token, digest) => {
                    return Ok(Some(Step::Output(self.writer.write(token, self.pick.take(), digest))));
                }
                Event::Done(digest) => match self.scoring.take() {
                    None => return Ok(Some(Step::Output(self.writer.finish(digest)))),
                    Some(_) if self.order.max_tokens > 1 => self.open_session()?,
                    Some(scoring) => return Ok(Some(Step::Output(self.end_scoring(scoring).await?))),
                },
            }
        }
        Ok(None)
    }

    /// Starts again with a lower limit if that answers `error`, and else passes the error on.
    fn cut_to_fit(&mut self, error: ApiError) -> Result<(), ApiError> {
        let prompt = self.order.prompt_of(self.choice).len() as u32;
        let room =
            error.most_positions.filter(|_| self.order.is_cut_to_fit).map(|most| most.saturating_sub(prompt));
        self.max_tokens = room.filter(|room| (1..self.max_tokens).contains(room)).ok_or(error)?;
        self.open_session()
    }

    /// Scores the prompt tokens that follow these activations.
    async fn score(&mut self, activations: Floats) -> Result<(), ApiError> {
        let scoring = self.scoring.as_mut().expect("only a tap gives activations");
        let width = self.caller.model().info().width;
        let next = scoring.positions + 1;
        scoring.positions += activations.len() / width;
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
        let scores = self.caller.compute(score).await??;
        for (&token, logprobs) in self.order.prompt_of(self.choice)[next..].iter().zip(scores) {
            self.writer.echo(token, Some(logprobs));
        }
        Ok(())
    }

    /// Ends a choice that wants one token after its scored prompt, or none. Evaluation harnesses ask for one, and the
    /// prompt's last activation gives it without another session.
    async fn end_scoring(&mut self, Scoring { last_activation, .. }: Scoring) -> Result<Piece, ApiError> {
        let (mut piece, mut digest) = (Piece::default(), Digest::default());
        if self.order.max_tokens == 1 {
            digest.update(&last_activation);
            let token = self.choose(last_activation).await?;
            piece = self.writer.write(token, self.pick.take(), digest);
        }
        if piece.end.is_none() {
            piece.append(self.writer.finish(digest));
        }
        Ok(piece)
    }

    async fn choose(&mut self, activation: Vec<f32>) -> Result<u32, ApiError> {
        let mut sampler = self.sampler.take().expect("a session asks only if there is a sampler");
        let (pick, sampler) =
            self.caller.compute(move |model| (sampler.pick(model, &activation), sampler)).await?;
        self.sampler = Some(sampler);
        Ok(self.pick.insert(pick?).token)
    }
}
