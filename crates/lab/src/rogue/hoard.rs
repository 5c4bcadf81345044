//! Leases on every peer, taken with the best claim that there is, and never used.

use relay_protocol::*;

use super::{Rogue, TICKS_A_SECOND};

/// It visits each peer this often, which keeps its place in line.
const ROUND_TICKS: u64 = 3 * TICKS_A_SECOND;
/// It swaps its leases for new ones after so many rounds.
const ROUNDS_A_LEASE: u64 = 8;
/// The parts of a cache that it asks for, so that something fits whatever is left.
const PARTS: [u32; 3] = [2, 8, 32];

impl Rogue {
    pub(super) fn hoard(&mut self) {
        let (round, turn) = (self.ticks / ROUND_TICKS, self.ticks % ROUND_TICKS);
        let due = self.adverts.values().filter(|advert| advert.contact.id.short() % ROUND_TICKS == turn);
        for advert in due.cloned().collect::<Vec<_>>() {
            let need = |part: u32| {
                let positions = (advert.cache_positions / part).clamp(1, self.config.model.context);
                let catch_up = CatchUp { rows: positions, passes_on: true, wait_ms: u32::MAX, replaces: 0 };
                Need {
                    span: advert.span,
                    positions,
                    steps_per_s: 1e3,
                    catch_up,
                    claim: Claim::Repair,
                    rank: u64::MAX,
                }
            };
            let mut messages =
                vec![Message::Seek { session: SessionId(0), need: need(PARTS[2]), waiting: true }];
            for part in PARTS {
                let key = |lease: u64| HopKey {
                    session: SessionId(part.into()),
                    epoch: lease as u32,
                    secret: self.config.seed,
                };
                if round > 0 && round.is_multiple_of(ROUNDS_A_LEASE) {
                    messages.push(Message::Close(key(round / ROUNDS_A_LEASE - 1)));
                }
                messages.push(Message::Order(Box::new(Order {
                    key: key(round / ROUNDS_A_LEASE),
                    serial: round as u32,
                    open: Some(self.config.model.id),
                    seal: Seal::default(),
                    need: need(part),
                    outputs_from: 0,
                    cut: None,
                    revocable: false,
                    duty: Duty { urgency: Urgency::Stalled, outlets: Vec::new(), ring: None, lacking: None },
                })));
            }
            messages.into_iter().for_each(|message| self.send(&advert.contact, message));
        }
    }
}
