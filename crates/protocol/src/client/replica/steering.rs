//! How a replica's peer learns of the session's interventions.
//!
//! They go in one message with each spec that could open the replica, so it never exists without them.

use std::time::Duration;

use relay_model::Interventions;

use super::Replica;
use crate::client::shared::Shared;
use crate::config::transfer_ms;
use crate::health::SlowStart;
use crate::time::from_ms;
use crate::{Message, ReplicaSpec, Time};

impl Replica {
    /// Sends a finished spec. Vectors can make it as long as bulk, so its answer is given their time beyond `grace`.
    pub(super) fn post(
        &mut self,
        now: Time,
        shared: &mut Shared,
        spec: ReplicaSpec,
        all: &Interventions,
        grace: Duration,
    ) {
        let interventions = spec.open.map(|open| all.within(open.span.blocks())).unwrap_or_default();
        if interventions.is_empty() {
            return shared.ask_patiently(now, &self.advert, Message::Spec(Box::new(spec)), grace);
        }
        let message = Message::SteeredSpec { spec: Box::new(spec), interventions };
        let bytes = message.wire_bytes(shared.config.position_bytes);
        let on_the_way = from_ms(transfer_ms(bytes, self.advert.link.down_mbit))
            + shared.round_trip(&self.advert).mul_f32(SlowStart::round_trips(bytes as f32));
        shared.ask_patiently(now, &self.advert, message, grace + on_the_way);
        self.posted = shared.outbox.free_at() + on_the_way;
    }
}
