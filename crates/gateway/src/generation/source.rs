//! A session's events, and where they were asked for, its tokens' odds.

use futures::StreamExt;
use relay_model::Sampling;
use relay_net::{Client, Session, Steered, SteeredEvent};
use relay_protocol::{Request, SessionEvent};
use tokio::task::spawn_blocking;

use super::Odds;

pub enum Source {
    /// The peers may run ahead.
    Plain(Session),
    /// Each token waits for the gateway to see its logits.
    Scored(Scored),
}

pub struct Scored {
    session: Steered,
    sampling: Sampling,
    top: usize,
    /// Picked in turn whatever the logits say, before any token is sampled.
    forced: std::vec::IntoIter<u32>,
    /// Of the token that was picked last.
    odds: Option<Odds>,
}

impl Source {
    /// A session whose tokens come with their odds and their `top` rivals, beginning with the `forced` ones.
    pub fn scored(client: &Client, request: Request, top: usize, forced: Vec<u32>) -> Source {
        let sampling = request.sampling.clone();
        Source::Scored(Scored {
            session: client.steer(request),
            sampling,
            top,
            forced: forced.into_iter(),
            odds: None,
        })
    }

    /// `None` if the client has stopped.
    pub async fn next(&mut self) -> Option<(SessionEvent, Option<Odds>)> {
        match self {
            Source::Plain(session) => Some((session.next().await?, None)),
            Source::Scored(scored) => scored.next().await,
        }
    }
}

impl Scored {
    async fn next(&mut self) -> Option<(SessionEvent, Option<Odds>)> {
        loop {
            let choice = match self.session.next().await? {
                SteeredEvent::Session(token @ SessionEvent::Token { .. }) => {
                    return Some((token, self.odds.take()));
                }
                SteeredEvent::Session(event) => return Some((event, None)),
                SteeredEvent::Choose(choice) => choice,
            };
            let (forced, sampling, top) = (self.forced.next(), self.sampling.clone(), self.top);
            // A real model's head takes milliseconds, which other streams must not wait for.
            let score = move || {
                let token = forced.unwrap_or_else(|| choice.sample(&sampling, &Default::default()));
                choice.pick(token).expect("the token was sampled, or checked with the prompt");
                Odds::of(token, &choice.logits(), top)
            };
            self.odds = Some(spawn_blocking(score).await.ok()?);
        }
    }
}
