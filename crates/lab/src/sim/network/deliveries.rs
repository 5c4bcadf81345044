//! What the kernel would tell a peer of its connections' acknowledgements, under `real_transport`.

use std::collections::BTreeMap;
use std::time::Duration;

use relay_protocol::{DELIVERY_PERIOD, Delivery, SourceIp};

use super::Network;
use super::congestion::Burst;
use crate::link::Nanos;
use crate::sim::identity::Identity;
use crate::world::Node;

/// The bursts of one machine whose acknowledgements have not all been reported, with their receivers and their bytes on the wire.
#[derive(Default)]
pub(super) struct Unreported {
    pub bursts: Vec<(Identity, u32, Burst)>,
    since: Nanos,
}

impl<P, E> Network<P, E> {
    /// What `node`'s connections have delivered since its last report, if the next is due. The first call starts the count.
    pub fn take_deliveries(&mut self, node: Node) -> Option<Vec<Delivery>> {
        let (now, port) = (self.queue.now(), &mut self.ports[self.layout.seat(node)]);
        let unreported = port.unreported.get_or_insert_default();
        if now - unreported.since < DELIVERY_PERIOD.as_nanos() as Nanos {
            return None;
        }
        let since = std::mem::replace(&mut unreported.since, now);
        let mut deliveries = BTreeMap::new();
        unreported.bursts.retain(|(to, bytes, burst)| {
            let lasts = ((burst.segments - 1.0) * burst.segment_time as f32).max(1.0) as Nanos;
            let [before, after] = [since, now].map(|at| at.saturating_sub(burst.acknowledged).min(lasts));
            if after > before {
                let connection = port.connections.get(to);
                let sender = connection.and_then(|it| it.sender.as_ref());
                let earlier = deliveries.get(&to.node).map_or(0, |it: &Delivery| it.bytes);
                let delivery = Delivery {
                    to: SourceIp(to.node.0.into()),
                    age: Duration::from_nanos(connection.map_or(0, |it| now - it.opened)),
                    bytes: earlier + (u64::from(*bytes) * (after - before) / lasts) as u32,
                    // A packet also waits for those before it in its burst.
                    queue: Duration::from_nanos(burst.queued + after),
                    unsent_bytes: sender.map_or(0, |it| it.unsent_bytes()),
                };
                deliveries.insert(to.node, delivery);
            }
            after < lasts
        });
        Some(deliveries.into_values().collect())
    }
}
