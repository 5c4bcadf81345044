//! A sampler's draws from rows that witnesses have yet to confirm.
//!
//! A chain that waited for each confirmation would lose a round trip to every right draft. So each row gets a token at once, and its draw
//! is kept until the row stands. That goes for a draw that gives no token too, since a false row must neither end an answer nor send it back.

use std::collections::VecDeque;

use crate::sampler::Mark;
use crate::{Draw, Model, PickError, Sampler};

/// A [`Sampler`] whose draws count only once they are [confirmed](Self::confirm).
pub struct Picks {
    sampler: Sampler,
    /// In the order of their positions. A verified session bounds their number.
    unconfirmed: VecDeque<Unconfirmed>,
}

struct Unconfirmed {
    position: u32,
    before: Mark,
    draw: Result<Draw, PickError>,
}

impl Picks {
    /// With no draw yet.
    pub fn new(sampler: Sampler) -> Picks {
        Picks { sampler, unconfirmed: VecDeque::new() }
    }

    /// As it is after all draws, confirmed or not.
    pub fn sampler(&self) -> &Sampler {
        &self.sampler
    }

    /// The token that the chain goes on with, after the row at `position`. That voids any draws for it and for later rows.
    ///
    /// Where the answer does not go on, that is an end token if the model has one, so that the chain stops.
    pub fn pick(&mut self, model: &Model, position: u32, activation: &[f32]) -> u32 {
        let standing = self.unconfirmed.partition_point(|it| it.position < position);
        if let Some(first_void) = self.unconfirmed.drain(standing..).next() {
            self.sampler.return_to(first_void.before);
        }
        let filler = model.info().end_tokens.first().copied().unwrap_or(0);
        if self
            .unconfirmed
            .back()
            .is_some_and(|it| !matches!(&it.draw, Ok(Draw::Token(pick)) if !pick.is_last))
        {
            return filler;
        }
        let (before, draw) = (self.sampler.mark(), self.sampler.pick(model, activation));
        let token = if let Ok(Draw::Token(pick)) = &draw { pick.token } else { filler };
        self.unconfirmed.push_back(Unconfirmed { position, before, draw });
        token
    }

    /// The earliest draw, now that its row stands. After one with which the answer does not go on, the chain's further tokens mean nothing.
    pub fn confirm(&mut self) -> Result<Draw, PickError> {
        self.unconfirmed.pop_front().expect("only a row that has had a pick is confirmed").draw
    }
}
