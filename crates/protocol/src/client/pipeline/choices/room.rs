//! What a newcomer makes of refusals in a swarm that is not full.
//!
//! Everybody asks the best peers first, so those are always at a limit, and most often at that of their uplinks. There room comes and goes with
//! every session, in a second or so. A refusal therefore says little of the swarm: see `journal/busy-beside-room.md`.

use std::sync::Arc;

use super::{Choices, DOUBT_OF_ROOM};
use crate::Span;
use crate::client::planner::Choice;
use crate::limits::SHORT_PREFILL;
use crate::membership::fullness;
use crate::routing::holes;
use crate::time::to_ms;

impl Choices<'_> {
    /// Whether the swarm has KV cache to spare, and most of its peers say that they would take the session.
    pub fn is_swarm_open(&self) -> bool {
        let holders = || self.live_holders(self.context.blocks);
        let refusers = Vec::from_iter(self.context.refusals.full_peers(self.now));
        let open = holders().filter(|it| {
            self.shared.cost_model.load(it).free_positions >= self.expected_length
                && !refusers.contains(&it.contact.id)
        });
        2 * open.count() > holders().count() && !self.is_swarm_full()
    }

    /// Its sessions are taken to be verified if this one is.
    fn is_swarm_full(&self) -> bool {
        let verified_share = f32::from(self.context.replicas.is_witnessed);
        fullness(verified_share, self.live_holders(self.context.blocks).map(Arc::as_ref)) >= 1.0
    }

    /// Takes away the holders that are probably full, wherever another has room and would soon pass the prompt on. Their price alone would
    /// not do that, since a few blocks cost less at any price than a detour does.
    pub(super) fn leave_out_needless_full(&mut self, blocks: Span) {
        let is_full = |it: &Choice<'_>| it.held.is_none() && it.doubt == DOUBT_OF_ROOM;
        if !self.list.iter().any(is_full) || self.is_swarm_full() {
            return;
        }
        let is_of_use = |it: &&Choice<'_>| {
            let load = self.shared.cost_model.load(it.advert);
            let send_ms = self.needs.length as f32 * it.advert.link.up_ms(self.shared.config.position_bytes);
            let queue_ms = load.compute_queue_ms.max(load.uplink_queue_ms);
            it.held.is_none() && it.doubt < DOUBT_OF_ROOM && queue_ms + send_ms < to_ms(SHORT_PREFILL)
        };
        let unfit = |peer| self.unfit.iter().filter(move |it| it.0 == peer).map(|it| it.1);
        let roomy =
            self.list.iter().filter(is_of_use).flat_map(|it| holes(it.span, unfit(it.advert.contact.id)));
        let lacking = holes(blocks, roomy);
        self.list.retain(|it| !is_full(it) || lacking.iter().any(|gap| gap.overlaps(it.span)));
    }
}
