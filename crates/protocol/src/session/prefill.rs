//! The wait for the first token: how far the prefill has come, and whether to see it through.
//!
//! A session has its first token or a refusal within 30 s, unless its prompt simply takes longer. Refusing such a prompt
//! would throw the work away, and a retry would fare no better. So it is admitted for good, and from then on it stalls
//! and is repaired like a session that has had a token.

use std::time::Duration;

use super::Session;
use crate::client::Shared;
use crate::peer::ALWAYS_ADMITTED;
use crate::time::from_ms;
use crate::*;

/// No session is refused later than this, which leaves some slack within the 30 s that are promised.
pub(super) const LAST_REFUSAL: Duration = Duration::from_secs(28);
/// A prompt is long in itself if it takes half of that.
const LONG: Duration = LAST_REFUSAL.checked_div(2).expect("two is not zero");
/// A prefill that has never stood still for a quarter of it has been held up by its own length, and not by a fault.
const STANDSTILL: Duration = LAST_REFUSAL.checked_div(4).expect("four is not zero");

#[derive(Clone, Copy)]
pub(super) struct Prefill {
    /// How many of the prompt's positions have passed every block. It never falls.
    pub done: u32,
    /// When a hop of the chain last computed more, or else the request was made.
    pub advanced: Time,
    /// The longest time so far in which none did.
    longest_pause: Duration,
    /// It can no longer be refused.
    is_admitted: bool,
}

impl Prefill {
    pub fn new(now: Time) -> Prefill {
        Prefill { done: 0, advanced: now, longest_pause: Duration::ZERO, is_admitted: false }
    }

    fn longest_pause(&self, now: Time) -> Duration {
        self.longest_pause.max(now - self.advanced)
    }
}

impl Session {
    /// Whether it may still be refused.
    pub(super) fn is_new(&self) -> bool {
        self.delivery.delivered == 0 && !self.delivery.prefill.is_admitted
    }

    /// A hop says that it has `computed` so many positions.
    pub(super) fn note_prefill(&mut self, now: Time, index: usize, computed: u32) {
        let (hop, prefill) = (&self.hops[index], &mut self.delivery.prefill);
        if hop.is_main() && hop.unshown.is_none() && computed > hop.computed {
            (prefill.longest_pause, prefill.advanced) = (prefill.longest_pause(now), now);
            if hop.span.end == self.blocks {
                prefill.done = prefill.done.max(computed).min(self.request.prompt.len() as u32);
            }
        }
    }

    /// At the last moment for a refusal, admits the session for good if the wait is its prompt's own: by the peers'
    /// adverts, or because the prefill has been advancing all along with no crowd in its way.
    pub(super) fn admit_if_long(&mut self, now: Time, shared: &Shared) {
        let delivery = &self.delivery;
        if self.is_new() && now - delivery.waiting_since >= LAST_REFUSAL && delivery.is_routed() {
            let is_advancing = self.is_whole() && delivery.prefill.longest_pause(now) < STANDSTILL;
            let is_crowded =
                self.chain().any(|hop| u32::from(hop.latest_advert(shared).hops) > ALWAYS_ADMITTED);
            self.delivery.prefill.is_admitted =
                is_advancing && !is_crowded || self.prefill_time(shared) >= LONG;
        }
    }

    /// The time that the prompt takes to be computed by each hop in turn, or to cross the slowest uplink.
    fn prefill_time(&self, shared: &Shared) -> Duration {
        let prompt = self.request.prompt.len() as f32;
        // The average position attends to half of the prompt.
        let block_ms = |cost: Cost| cost.position_ms + cost.context_ms * prompt / 2.0 / 1000.0;
        let compute_ms: f32 = self
            .chain()
            .map(|hop| f32::from(hop.span.len()) * block_ms(hop.latest_advert(shared).cost))
            .sum();
        let senders = self.chain().filter(|hop| hop.span.end < self.blocks);
        let link_ms = senders.map(|hop| hop.latest_advert(shared).link.up_ms(shared.config.position_bytes));
        from_ms(prompt * link_ms.fold(compute_ms, f32::max))
    }

    /// The error for a request that would not fit even if the swarm were idle. Silent peers count, as they may be back.
    pub(super) fn too_large(&self, shared: &Shared) -> Option<GenerateError> {
        let mut largest = vec![0; self.blocks.into()];
        let adverts = shared.membership.entries().map(|entry| &entry.advert);
        for advert in adverts.filter(|advert| advert.state != PeerState::Gone) {
            largest[advert.span.indices()]
                .iter_mut()
                .for_each(|most| *most = advert.cache_positions.max(*most));
        }
        let (positions, most_positions) = (self.request.positions(), *largest.iter().min()?);
        let start = largest.iter().position(|&most| most == most_positions)?;
        let count = largest[start..].iter().take_while(|&&most| most == most_positions).count();
        let blocks = Span::new(start as u16, (start + count) as u16);
        (1..positions).contains(&most_positions).then_some(GenerateError::TooLarge {
            positions,
            most_positions,
            blocks,
        })
    }
}
