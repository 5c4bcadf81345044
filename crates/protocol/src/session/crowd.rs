//! How a newcomer behaves when the swarm is nearly full.
//!
//! The last room is scraps: a few blocks each, on slow peers all over the world. A chain of those is twice as slow as
//! any other, and takes the room that repairs need. And a crowd that kept asking for it would swamp every peer.

use std::time::Duration;

use super::Session;
use super::choice::Choice;
use super::moves::usual_token_ms;
use crate::client::Shared;
use crate::membership::Membership;
use crate::price::Price;
use crate::*;

/// The share of some block's cache that is left for newcomers, once the swarm counts as crowded, and as full.
const CROWDED: f32 = 0.12;
const FULL: f32 = 0.04;
/// In a crowded swarm, a chain that is this much slower than the usual is not taken.
const SCRAPS: f32 = 1.35;
/// In a full one a newcomer gives up once it has been refused this many hops.
const MOST_REBUFFS: u32 = 12;
/// Beyond the first few, each refusal puts its next try off by this much more.
pub(super) const FREE_REBUFFS: u32 = 8;
const PAUSE_A_REBUFF: Duration = Duration::from_millis(15);
const LONGEST_PAUSE: Duration = Duration::from_millis(600);
/// From this many on it tries in rounds.
const REBUFFS_BEFORE_ROUNDS: u32 = 2;

impl Choice {
    /// What a token should take round these hops.
    pub fn token_ms(&self, position_bytes: u32) -> f32 {
        let befores = self.hops.last().into_iter().chain(&self.hops);
        let links = befores.zip(&self.hops).map(|(before, hop)| {
            let travel = Coordinates::round_trip_ms(before.advert.coordinates, hop.advert.coordinates) / 2.0;
            travel + Price::promised_ms(&hop.advert, hop.span, position_bytes)
        });
        links.sum()
    }
}

impl Session {
    /// Whether a newcomer does better to come back later than to take this chain.
    pub(super) fn is_scraps(&self, shared: &Shared, choice: &Choice) -> bool {
        let is_slow = |usual_ms: f32| choice.token_ms(shared.config.position_bytes) > SCRAPS * usual_ms;
        usual_token_ms(&shared.membership).is_some_and(is_slow)
            && self.scarce_block(&shared.membership, CROWDED).is_some()
    }

    /// Whether a newcomer hears all its hops out before it plans again. A new plan for each refusal would drop hops that
    /// are still being dialed, and dial others.
    pub(super) fn is_in_a_round(&self) -> bool {
        self.search.rebuffs >= REBUFFS_BEFORE_ROUNDS && self.chain().any(|hop| !hop.is_granted)
    }

    /// How long a newcomer waits before its next try.
    pub(super) fn pause_between_tries(&self, membership: &Membership) -> Duration {
        let pause = PAUSE_A_REBUFF * self.search.rebuffs.saturating_sub(FREE_REBUFFS);
        membership.strain.slack().min(LONGEST_PAUSE)
            + if self.search.has_only_scraps { LONGEST_PAUSE } else { pause.min(LONGEST_PAUSE) }
    }

    /// The block that shows a newcomer that further tries are in vain.
    pub(super) fn hopeless_block(&self, membership: &Membership) -> Option<Span> {
        if self.search.has_only_scraps {
            return self.scarce_block(membership, CROWDED);
        }
        (self.search.rebuffs > MOST_REBUFFS).then(|| self.scarce_block(membership, FULL))?
    }

    /// A block whose holders together have less than this `share` of their cache for newcomers.
    fn scarce_block(&self, membership: &Membership, share: f32) -> Option<Span> {
        let mut spare = vec![0.0; self.blocks.into()];
        for advert in membership.serving() {
            let free = match advert.free_positions {
                _ if advert.may_free_up => advert.cache_positions,
                // It may only be keeping newcomers out while it serves repairs, which soon passes.
                0 => advert
                    .cache_positions
                    .saturating_sub(u32::from(advert.hops).saturating_mul(self.request.positions())),
                free => free,
            };
            let room = (free as f32 - advert.kept_from(Claim::New)).max(0.0);
            let beyond_share = room - share * advert.cache_positions as f32;
            spare[advert.span.indices()].iter_mut().for_each(|sum| *sum += beyond_share);
        }
        let block = spare.iter().position(|&sum| sum < 0.0)? as u16;
        Some(Span::new(block, block + 1))
    }
}
