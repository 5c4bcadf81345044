//! What a new hop costs besides the pace of its steps: its catching up, or its standing by.

use super::Session;
use super::choice::Purpose;
use crate::membership::Membership;
use crate::route::Candidate;
use crate::*;

/// A long prompt is better spent on fast links.
const PROMPT_TOLL: f32 = 1.5;
/// Each refusal makes a newcomer keener to keep the hops that it has been granted, or it would ask for all anew.
const REBUFF_MS: f32 = 1.5;
const MOST_REBUFFS: u32 = 12;
/// A repair is soon improved on, so its pause is weighed against the pace of this many tokens only.
const REPAIR_HORIZON: f32 = 30.0;
/// A move holds up others' steps for about this many times its own computing.
const MOVE_TOLL: f32 = 5.0;
/// The largest share of a lost peer's sessions that one holder is feared to get.
const HERD_SHARE: f32 = 0.5;
/// Each further hop of a repair sends the whole tape once more, when the herd needs every uplink. Without this, luck
/// cuts repairs into slivers.
const RELAY_TOLL: f32 = 0.03;
/// Each hop of a standby is a connection, a cache and a stream, and one more peer that may say no.
const STANDBY_HOP_MS: f32 = 30.0;
/// For a peer that the herd is feared to fill.
const STANDBY_CROWD_MS: f32 = 40.0;
/// What a standby computes ahead holds up its peer's steps, so an idle peer is the best.
const STANDBY_TOLL: f32 = 1.5;
/// One that feeds the next sends it the whole tape, and the less spare its uplink is, the worse.
const STANDBY_UPLINK_TOLL: f32 = 0.02;

pub(super) struct Toll {
    need: Need,
    position_bytes: u32,
    /// How many sessions may be ahead of this one at a holder.
    herd: f32,
    /// What each ms that a row takes to catch up is worth, in ms a token. A standby has nobody waiting for that.
    row_weight: Option<f32>,
    /// For any new hop.
    fixed_ms: f32,
}

impl Session {
    /// A standby would replace the `avoided` peers.
    pub(super) fn toll(
        &self,
        membership: &Membership,
        config: &NodeConfig,
        need: Need,
        purpose: Purpose,
        avoided: &[NodeId],
    ) -> Toll {
        let (rows, max_tokens) = (need.catch_up.rows, self.request.max_tokens);
        let (herd, weight) = match purpose {
            Purpose::Start => (0, Some(PROMPT_TOLL / max_tokens.max(rows / 4) as f32)),
            Purpose::Repair | Purpose::Rescue => (self.search.herd, Some(1.0 / REPAIR_HORIZON)),
            Purpose::Improve => (0, Some(MOVE_TOLL / (max_tokens - self.delivery.delivered) as f32)),
            Purpose::Standby => {
                let replaced = avoided.iter().filter_map(|&peer| membership.get(peer));
                (replaced.map(|entry| entry.advert.hops).fold(0, u16::saturating_add), None)
            }
        };
        let row_weight = weight.map(|weight| weight * rows as f32);
        let rebuffs = if purpose == Purpose::Start { self.search.rebuffs.min(MOST_REBUFFS) } else { 0 };
        Toll {
            need,
            fixed_ms: REBUFF_MS * rebuffs as f32,
            position_bytes: config.position_bytes,
            herd: HERD_SHARE * f32::from(herd),
            row_weight,
        }
    }
}

impl Toll {
    /// The other sessions of a lost peer are choosing too. Each takes a random share of them to be `ahead` of it at
    /// each holder, and so they spread about as thinly as is worth while.
    pub fn charge(&self, candidate: &mut Candidate<'_>, ahead: f32) {
        let advert = candidate.advert;
        let (queue, row_ms) = (1.0 + self.herd * ahead, advert.link.up_ms(self.position_bytes));
        candidate.price.fixed += self.fixed_ms;
        if let Some(weight) = self.row_weight {
            candidate.price.per_block += weight * queue * advert.cost.position_ms;
            candidate.onward = weight * (queue + self.herd * RELAY_TOLL) * row_ms;
        } else {
            let room = advert.standby_room(advert.free_positions, &self.need, self.position_bytes).max(0.1);
            candidate.price.fixed += STANDBY_HOP_MS + STANDBY_CROWD_MS * queue / room;
            candidate.price.per_block += STANDBY_TOLL * advert.cost.position_ms * advert.steps_per_s;
            candidate.onward =
                STANDBY_UPLINK_TOLL * self.need.positions as f32 * row_ms * (0.2 + advert.uplink_share);
        }
    }
}
