//! A request for the activations of several boundaries, which takes one pass.
//!
//! Each hop records the boundaries that follow its own blocks, and sends them straight to the client.
//!
//! Only the recordings of the final route count. `journal/research.md` has the figures.

use crate::client::shared::Shared;
use crate::{Advert, GenerateError, Hooks, Request, Span};

impl Request {
    /// What a replica of `span` must do between its blocks.
    pub(super) fn hooks(&self, span: Span) -> Hooks {
        Hooks {
            interventions: self.interventions.within(span.blocks()),
            recorded: self.recorded(span).collect(),
        }
    }

    /// How long a hop's recording takes on its way to the client.
    pub(super) fn recording_ms(&self, shared: &Shared, advert: &Advert, span: Span) -> f32 {
        self.recorded(span)
            .map(|_| self.positions() as f32 * shared.row_receive_ms(advert, self.positions()))
            .sum()
    }

    /// The boundaries that it records.
    pub(super) fn recorded(&self, span: Span) -> impl Iterator<Item = u16> {
        self.earlier_taps.iter().copied().filter(move |boundary| span.contains(boundary - 1))
    }

    /// Refuses a request whose `holders` of each block could all be found, but not with memory for its rows. Those may take half of what a peer has.
    pub(super) fn fit_taps(
        &self,
        shared: &Shared,
        holders: u32,
        unverified: &[Span],
    ) -> Option<GenerateError> {
        let blocks = Span::new(0, self.tap.filter(|_| !self.earlier_taps.is_empty())?);
        let needed = |span: Span| self.positions().saturating_mul(self.recorded(span).count() as u32);
        let membership = shared.discovery.membership();
        let fits = |peer| membership.advert(peer).is_some_and(|it| needed(it.span) <= it.cache_positions);
        shared.most_room(blocks, holders as usize, unverified, |_| true)?;
        if shared.most_room(blocks, holders as usize, unverified, fits).is_some() {
            return None;
        }
        let small = membership.holders(blocks).find(|it| !fits(it.contact.id))?;
        Some(GenerateError::TooLarge {
            positions: needed(small.span),
            most_positions: small.cache_positions,
            blocks: small.span,
        })
    }
}
