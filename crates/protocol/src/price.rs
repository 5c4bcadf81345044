//! What a hop through a peer adds to each token, going by its advert.

use crate::{Advert, Span};

/// Prompts, replays and standbys add about this much to the positions that steps bring.
const BULK_SHARE: f32 = 1.5;
/// A step leaves a peer three times: for the next hop, the client and a standby.
const COPIES: f32 = 3.0;
/// Queues are priced as if nothing were ever busier than this.
const MOST_BUSY: f32 = 0.9;

/// In ms a token, without the distance.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Price {
    pub fixed: f32,
    pub per_block: f32,
}

impl Price {
    /// Through a peer that serves `steps_per_s` in all.
    ///
    /// A step that finds the peer idle passes its own blocks at once. Otherwise it waits for half a batch and
    /// then rides a whole one, however few of the blocks it needs.
    pub fn of(advert: &Advert, steps_per_s: f32, position_bytes: u32) -> Price {
        let (blocks, steps_per_ms) = (f32::from(advert.span.len()), steps_per_s / 1e3);
        let position_share = (steps_per_ms * blocks * advert.cost.position_ms * BULK_SHARE).min(MOST_BUSY);
        let batch_ms = blocks * advert.cost.block_ms(1.0) / (1.0 - position_share);
        let busy = (steps_per_ms * batch_ms).min(1.0);
        let row_ms = advert.link.up_ms(position_bytes);
        let link_share = (steps_per_ms * row_ms * COPIES).min(MOST_BUSY);
        let link_ms = row_ms * (steps_per_ms * batch_ms / 2.0 + 1.0 / (1.0 - link_share * link_share));
        // A host sends each row once more, on a link that is taken to be like its guest's.
        let circuit_ms = advert.circuit.map_or(0.0, |circuit| {
            (f32::from(circuit.round_trip_ms) + link_ms) * f32::from(circuit.relayed_percent) / 100.0
        });
        Price {
            fixed: busy * 1.5 * batch_ms + link_ms + circuit_ms,
            per_block: (1.0 - busy) * advert.cost.block_ms(1.0),
        }
    }

    /// What an advert says that a step through `span` takes, at its peer's present load.
    pub fn promised_ms(advert: &Advert, span: Span, position_bytes: u32) -> f32 {
        let price = Price::of(advert, advert.steps_per_s, position_bytes);
        price.fixed + price.per_block * f32::from(span.len())
    }

    pub fn scaled(self, by: f32) -> Price {
        Price { fixed: self.fixed * by, per_block: self.per_block * by }
    }
}
