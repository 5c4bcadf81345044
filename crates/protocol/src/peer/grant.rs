//! Saying yes or no to a hop, and whom that may displace.

use super::Own;
use super::admission::Asker;
use super::backlog::Promise;
use super::forecast::{self, Growth};
use super::hop::Hop;
use super::server::Server;
use crate::route::holes;
use crate::*;

/// Further hops are refused as full.
const MOST_HOPS: usize = 8192;
/// A peer with more lends nothing, or each question would cost it far more than the asker.
const MOST_FORECAST: u32 = 512;

impl Server {
    pub fn on_seek(
        &mut self,
        now: Time,
        own: &mut Own,
        asker: Asker,
        source: SourceIp,
        need: Need,
        waiting: bool,
    ) {
        let span = own.advert.span;
        if waiting
            && span.overlaps(need.span)
            && let Some(need) = self.vet_waiter(now, own, asker.0, need)
        {
            self.admission.wait(now, asker, need);
        }
        let is_shut =
            self.backlog.is_too_long(now, &need) || self.is_over_share(now, own, asker.0, source, &need);
        let full = span.blocks().filter(|&block| is_shut || !self.fits(own, block, &need));
        let rooms = holes(span, full.map(|block| Span::new(block, block + 1)));
        if rooms.is_empty() && !span.is_empty() {
            self.turn_away(now, asker.0, source);
        }
        own.outbox.reply(
            now,
            asker.0,
            Message::Offer { session: asker.1, rooms, advert: own.advert.clone() },
        );
    }

    pub(super) fn open(
        &mut self,
        now: Time,
        own: &mut Own,
        from: NodeId,
        order: &Order,
    ) -> Result<(), Refusal> {
        let (need, model) = (&order.need, &own.config.node.model);
        let is_held = order.open.ok_or(Refusal::Unknown)? == model.id && own.advert.span.covers(need.span);
        if !is_held
            || need.span.is_empty()
            || order.outputs_from >= need.positions
            || need.positions > model.context
        {
            return Err(Refusal::NotHeld);
        }
        // A hoarder displaces nobody.
        let need = &Need { rank: if self.ledger.has_defaulted(from) { 0 } else { need.rank }, ..*need };
        let promise = self.admit(now, own, (from, order.key.session), need, 0)?;
        self.last_slot += 1;
        let hop = Hop::new(now, &own.config.node.model, from, Slot(self.last_slot), order, promise);
        self.hops.insert(order.key, Box::new(hop));
        Ok(())
    }

    /// Gives a standby room of its own.
    pub(super) fn activate(&mut self, now: Time, own: &mut Own, order: &Order) -> Result<(), Refusal> {
        let hop = &self.hops[&order.key];
        let Need { span, positions, .. } = hop.order.need;
        // It has its inputs, so no stranger would be quicker.
        let catch_up = CatchUp { passes_on: false, wait_ms: u32::MAX, replaces: 0, ..order.need.catch_up };
        let need = Need { span, positions, catch_up, ..order.need };
        let promise = self.admit(now, own, (hop.client, order.key.session), &need, hop.begun)?;
        let hop = self.hops.get_mut(&order.key).expect("standbys do not yield");
        (hop.order.need, hop.admitted, hop.promise) = (need, now, promise);
        Ok(())
    }

    /// Finds room for a hop that has `begun` so many positions already.
    fn admit(
        &mut self,
        now: Time,
        own: &mut Own,
        asker: Asker,
        need: &Need,
        begun: u32,
    ) -> Result<Promise, Refusal> {
        if own.advert.state != PeerState::Serving {
            return Err(Refusal::NotHeld);
        }
        if !need.span.blocks().all(|block| self.fits(own, block, need)) {
            return Err(Refusal::Full);
        }
        if need.claim.is_standby() && !self.could_take_over(own, need) {
            return Err(Refusal::Full);
        }
        if self.backlog.is_too_long(now, need) {
            return Err(Refusal::Swamped);
        }
        // Loans are settled first, as a forecast may come out otherwise once others have gone.
        let short: Vec<u16> =
            need.span.blocks().filter(|&block| !self.fits_beside_all(own, block, need)).collect();
        while let Some(&block) =
            short.iter().find(|&&block| !self.admission.fits(&own.advert, block, need, 0))
        {
            let youngest = self.yielding(block, need).min_by_key(|hop| hop.order.need.rank);
            self.evict(now, own, youngest.expect("it fits once they have gone").order.key, Refusal::Full);
        }
        self.admission.reserve(asker, need);
        Ok(self.backlog.take_on(now, &own.advert, own.config.node.position_bytes, need, begun))
    }

    fn fits(&self, own: &Own, block: u16, need: &Need) -> bool {
        let reclaimed = || self.yielding(block, need).map(|hop| u64::from(hop.order.need.positions)).sum();
        own.advert.state == PeerState::Serving
            && self.hops.len() < MOST_HOPS
            && (self.fits_beside_all(own, block, need)
                || self.admission.fits(&own.advert, block, need, reclaimed()))
    }

    fn fits_beside_all(&self, own: &Own, block: u16, need: &Need) -> bool {
        let peak = || {
            let hops =
                self.hops.values().filter(|hop| !hop.is_standby() && hop.order.need.span.contains(block));
            forecast::peak(&hops.map(|hop| Growth::of(hop)).chain([Growth::new(need, 0)]).collect::<Vec<_>>())
        };
        self.admission.fits(&own.advert, block, need, 0)
            || self.admission.hops <= MOST_FORECAST && self.admission.can_lend(block, need, peak)
    }

    /// The hops that give way to `need`: those of younger sessions that are stalled themselves. Otherwise
    /// half-repaired sessions could each hold what the other lacks.
    fn yielding(&self, block: u16, need: &Need) -> impl Iterator<Item = &Hop> {
        self.hops.values().map(|hop| &**hop).filter(move |hop| {
            let Order { need: held, duty, .. } = &hop.order;
            let is_weaker = duty.lacking.is_some() && held.rank < need.rank && !hop.is_standby();
            need.claim == Claim::Repair && is_weaker && held.span.contains(block)
        })
    }
}
