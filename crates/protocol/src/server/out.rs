//! The way out of a peer.

use super::downlink::Downlink;
use super::price::Price;
use crate::outbox::Outbox;
use crate::{NodeConfig, PeerEvent};

pub(crate) struct Out {
    pub outbox: Outbox<PeerEvent>,
    /// Sets the rate at which a replica asks its source to send bulk.
    pub(super) downlink: Downlink,
    /// Goes with every row.
    pub(super) price: Price,
}

impl Out {
    pub(super) fn new(config: &NodeConfig) -> Out {
        Out {
            outbox: Outbox::new(config),
            downlink: Downlink::new(config.link.down_mbit),
            price: Price::default(),
        }
    }

    /// What one row takes on the uplink.
    pub(super) fn row_ms(&self) -> f32 {
        self.outbox.send_ms(self.outbox.position_bytes)
    }
}
