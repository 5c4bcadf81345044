//! What drafts cost on a route: their rows, and the pass of their own that they need, since no token waits for them.

use smallvec::SmallVec;

use super::Pipeline;
use crate::client::replica::{Purpose, Replica};
use crate::client::shared::Shared;
use crate::server::NOT_FOR_SALE_MS;
use crate::time::to_ms;
use crate::{Coordinates, NodeId};

impl Pipeline {
    /// What its hops ask for a draft, if it runs smoothly. A bridge carries none, and a trace times single steps.
    pub fn draft_price_ms(&self, shared: &Shared) -> Option<f32> {
        let is_smooth = !self.state.is_repairing()
            && self.dispute.is_none()
            && !self.tracer.is_on
            && self.replicas.iter().all(|it| it.bridge.is_none());
        // A client that waits for a core begins to do without standbys. Drafts give way first.
        let is_cpu_spare =
            !shared.lag.is_contended() || self.replicas.iter().all(|it| it.purpose != Purpose::Standby);
        Some(self.spent.price_ms)
            .filter(|it| is_smooth && is_cpu_spare && (0.0..NOT_FOR_SALE_MS).contains(it))
    }

    /// The share of a trip for which its busiest machine would compute a further pass, which so ends that much later.
    pub fn busiest_share(&self, shared: &Shared) -> f32 {
        let timed = |hop| (hop, machine(hop), shared.cost_model.idle_step_ms(&hop.advert, hop.span));
        let hops: SmallVec<[_; 16]> = self.replicas.hops().flatten().map(timed).collect();
        let to_client_ms = |hop: &Replica| shared.detector.least_round_trip(hop.peer()).map_or(0.0, to_ms);
        let further_ms = |&(hop, _, step_ms): &(&Replica, _, f32)| {
            // Drafts that meet other sessions' steps share those batches.
            let load = shared.cost_model.load(&hop.advert);
            let others_per_ms = load.steps_per_s / 1e3 * (1.0 - 1.0 / f32::from(load.sessions.max(1)));
            step_ms * (1.0 - others_per_ms * step_ms).max(0.0)
        };
        let (mut busiest_ms, mut trip_ms) = (0.0_f32, f32::EPSILON);
        for (&(hop, own, step_ms), &(next, other, _)) in hops.iter().zip(hops.iter().cycle().skip(1)) {
            let round_trip_ms = if next.span.start == 0 && !self.flow.ring().is_closed() {
                to_client_ms(hop) + to_client_ms(next)
            } else if own == other {
                0.0
            } else {
                Coordinates::round_trip_ms(hop.advert.coordinates, next.advert.coordinates)
            };
            trip_ms += step_ms + round_trip_ms / 2.0;
            busiest_ms = busiest_ms.max(hops.iter().filter(|it| it.1 == own).map(further_ms).sum());
        }
        busiest_ms / trip_ms
    }
}

/// Hops with one address are taken to share their cores, unless that is a relay's.
fn machine(hop: &Replica) -> (u64, Option<NodeId>) {
    (hop.advert.contact.address.machine(), hop.advert.circuit.map(|_| hop.peer()))
}

#[cfg(test)]
mod tests {
    use crate::client::pipeline::testing::*;
    use crate::{Address, Advert, Contact};

    #[test]
    fn hops_on_one_machine_leave_no_part_of_a_trip_in_which_a_second_pass_is_free() {
        let [together, apart] = ["127.0.0.1:2", "127.0.0.2:2"].map(|second| {
            let at = |name, span, address: &str| Advert {
                contact: Contact { id: id(name), address: Address(address.into()) },
                ..holder(name, span)
            };
            let rig = Rig::new([at(1, FRONT, "127.0.0.1:1"), at(2, BACK, second)], &[1, 2]);
            rig.pipeline.busiest_share(&rig.shared)
        });
        assert!(together > 0.99 && apart <= 0.5, "{together}, {apart}");
    }
}
