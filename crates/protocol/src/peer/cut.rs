//! Taking back the last positions of a hop, because they followed from a wrong row.

use super::Own;
use super::door::Doors;
use super::server::Server;
use crate::*;

impl Server {
    /// Gives a hop its new key, and has it forget all from the cut's position on. Wrong rows may still be on
    /// their way, but they name the old key.
    pub(super) fn cut(&mut self, own: &mut Own, from: NodeId, order: &Order) {
        let (Some(cut), key) = (order.cut, order.key) else { return };
        let is_allowed = self.hops.get(&cut.hop).is_some_and(|hop| hop.client == from && hop.order.revocable);
        if !is_allowed || key.session != cut.hop.session || self.hops.contains_key(&key) {
            return;
        }
        let mut hop = self.hops.remove(&cut.hop).expect("just seen");
        self.ready.retain(|&ready| ready != cut.hop);
        // The job under way is taken back too: the hop no longer awaits it.
        let kept = hop.computed.min(cut.position);
        self.admission.uncache(hop.order.need.span, hop.begun - kept);
        own.outbox.push(Output::Work(Work::Cut(hop.slot, kept)));
        hop.inputs.truncate(cut.position);
        hop.outputs.truncate(kept);
        hop.feeds.clear();
        hop.order.duty.outlets.clear();
        (hop.order.key, hop.order.seal, hop.doors) = (key, order.seal, Doors::default());
        (hop.begun, hop.computed, hop.forwarded) = (kept, kept, None);
        (hop.is_queued, hop.is_sending) = (false, false);
        self.hops.insert(key, hop);
    }
}
