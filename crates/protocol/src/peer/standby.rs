//! What a peer owes the sessions that it stands by for.
//!
//! All standbys for one peer are called on at once, so what counts is the time that they would take together. The
//! peer keeps that short by computing some of them ahead, in cache that nobody is using yet.

use rustc_hash::FxHashMap;

use super::Own;
use super::hop::Hop;
use super::server::Server;
use crate::*;

/// The most computing that the loss of one other peer may find left undone here.
const LONGEST_TAKEOVER_MS: f32 = 500.0;
/// With more than this left undone it stands by for no more of that peer's sessions.
const MOST_UNDONE_MS: f32 = 900.0;

/// The passes of a position through a block that a standby would need to catch up.
fn undone(hop: &Hop) -> u32 {
    let need = &hop.order.need;
    hop.inputs.end().max(need.catch_up.rows.min(need.positions)).saturating_sub(hop.begun)
        * u32::from(need.span.len())
}

impl Server {
    /// Whether there would be room for this standby and all others of the same peer, and it keeps up with those.
    pub(super) fn could_take_over(&self, own: &Own, need: &Need) -> bool {
        let is_fellow = |other: &Need| {
            other.claim.is_standby()
                && other.catch_up.replaces == need.catch_up.replaces
                && other.span.overlaps(need.span)
        };
        let fellows =
            || self.hops.values().filter(|hop| !hop.meter.was_demoted && is_fellow(&hop.order.need));
        let sessions =
            fellows().map(|hop| hop.order.need.positions as f32).sum::<f32>() / need.positions as f32;
        let room =
            own.advert.standby_room(self.admission.free(&own.advert), need, own.config.node.position_bytes);
        let undone_ms = fellows().map(|hop| undone(hop) as f32).sum::<f32>() * own.advert.cost.position_ms;
        sessions + 1.0 <= room && undone_ms <= MOST_UNDONE_MS
    }

    /// Has the longest staged hops of each peer compute along, until the rest would be done in time.
    pub(super) fn compute_ahead(&mut self, now: Time, own: &Own) {
        let staged = self.hops.values().filter(|hop| hop.order.need.claim == Claim::Staged);
        let mut staged: Vec<_> = staged.map(|hop| (undone(hop), hop.order.key)).collect();
        staged.sort_unstable_by_key(|&(undone, key)| (undone, key.secret));
        let mut takeover_ms: FxHashMap<u32, f32> = FxHashMap::default();
        for (undone, key) in staged {
            let need = &mut self.hops.get_mut(&key).expect("just seen").order.need;
            let sum = takeover_ms.entry(need.catch_up.replaces).or_default();
            *sum += undone as f32 * own.config.cost.position_ms;
            if *sum > LONGEST_TAKEOVER_MS && self.admission.has_spare(need.span, need.positions) {
                need.claim = Claim::Twin;
                self.enqueue(now, key, Spent::default());
            }
        }
    }

    /// Takes back the room of a hop that is only a standby from now on.
    pub(super) fn stand_down(&mut self, order: &Order) {
        let hop = self.hops.get_mut(&order.key).expect("only open hops stand down");
        self.admission.release(&hop.order.need, 0);
        (hop.order.need.claim, hop.order.need.catch_up) = (order.need.claim, order.need.catch_up);
        // A staged standby computes nothing, so it leaves the line.
        if hop.backlog() == 0 && self.ready.contains(&order.key) {
            self.ready.retain(|&ready| ready != order.key);
            hop.is_queued = false;
        }
    }

    /// Drops standbys while ordinary memory is nearly full.
    pub(super) fn shed_standbys(&mut self, now: Time, own: &mut Own) {
        let saved = |hop: &Hop| u64::from(hop.inputs.saved() + hop.outputs.saved());
        while self.hops.values().map(|hop| saved(hop)).sum::<u64>() > self.admission.most_rows() * 7 / 8
            && let Some(hop) = self.hops.values().filter(|hop| hop.is_standby()).max_by_key(|hop| saved(hop))
        {
            self.evict(now, own, hop.order.key, Refusal::Full);
        }
    }
}
