//! Which second-hand adverts have their signatures checked.
//!
//! Every advert is signed, but a check costs as much as handling ten messages, and a node that joins receives hundreds
//! of adverts at once. So a node checks the adverts that would do lasting harm if they were forged, and a secret sample
//! of the rest. After one forgery it checks everything for a while.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::limits::ATTACK_MEMORY;
use crate::{Advert, Keys, NodeConfig, PeerState, Secret, Time};

const SPOT_CHECK_ONE_IN: u64 = 64;
/// Versions follow their peer's clock, in ms. A version that runs ahead of it by more than this is always checked,
/// since a forged one would outrank the peer's true adverts for that long.
pub(super) const VERSION_SLACK_MS: u64 = 45_000;

pub(super) struct SignatureChecks {
    keys: Arc<dyn Keys>,
    /// Picks the sample, so that a forger cannot tell which adverts are in it.
    secret: u64,
    check_all_until: Time,
}

impl SignatureChecks {
    pub fn new(config: &NodeConfig) -> SignatureChecks {
        let secret = Secret::of_node(&*config.keys, config.seed).capability(config.id);
        SignatureChecks { keys: config.keys.clone(), secret, check_all_until: Time::ZERO }
    }

    /// Whether `advert` needs a check. `known` is the advert that it would replace, and when that was issued.
    pub fn is_due(&self, now: Time, advert: &Advert, known: Option<(&Advert, Time)>) -> bool {
        let is_drastic = |(known, issued): (&Advert, Time)| {
            let expected = known.version.saturating_add((now - issued).as_millis() as u64);
            let unseats = (known.span, known.state, known.is_slandered, &known.contact)
                != (advert.span, advert.state, advert.is_slandered, &advert.contact);
            known.state == PeerState::Serving && unseats
                || advert.version > expected.saturating_add(VERSION_SLACK_MS)
        };
        let draw = xxh3_64_with_seed(&advert.signature.0[0], self.secret ^ advert.version);
        now < self.check_all_until || draw.is_multiple_of(SPOT_CHECK_ONE_IN) || known.is_some_and(is_drastic)
    }

    pub fn is_genuine(&self, advert: &Advert) -> bool {
        advert.is_genuine(&*self.keys)
    }

    /// Starts to check everything. True unless it already did, in which case the table holds nothing unchecked.
    pub fn on_forgery(&mut self, now: Time) -> bool {
        std::mem::replace(&mut self.check_all_until, now + ATTACK_MEMORY) <= now
    }
}
