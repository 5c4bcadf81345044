//! Giving each hop a standby, once its loss would otherwise mean a long pause.

use std::time::Duration;

use rand::RngExt;

use super::Session;
use super::choice::Purpose;
use super::hop::{Hop, Role};
use crate::client::Shared;
use crate::config::transfer_ms;
use crate::*;

/// A hop gets a standby once replaying into a stranger would take longer than this.
const LONGEST_COLD_REPLAY_MS: f32 = 400.0;
/// A client that is short of CPU does without more of them, but not without those that the 10 s promise needs.
const LONGEST_IF_STRAINED_MS: f32 = 2500.0;
/// For each this many sessions on a lost peer, one is expected to be ahead in line at the replacement.
const SESSIONS_A_QUEUE: f32 = 32.0;
/// A standby that is called on owes the client the tapes that it has made, for a whole herd. Those that would take
/// longer than this to send, it sends ahead.
const LONGEST_OWED_TAPE_MS: f32 = 1000.0;
const LOOK_EVERY_S: f32 = 3.0;
/// Where many say no, the swarm has none to spare, and asking costs it dials. So the look after a refusal comes this
/// soon, and that much later for each other that is remembered.
const RETRY_S: f32 = 0.4;
/// Most refusals pass. When full, the oldest is forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const MOST_DECLINED: usize = 32;

#[derive(Default)]
pub(super) struct Standbys {
    pub next_look: Time,
    /// The peers that have refused to stand by, and when.
    declined: Vec<(NodeId, Time)>,
}

impl Standbys {
    pub fn on_refused(&mut self, now: Time, hop: &Hop) {
        if hop.claim.is_standby() {
            if self.declined.len() == MOST_DECLINED {
                self.declined.remove(0);
            }
            self.declined.push((hop.peer(), now));
            self.next_look = now + Duration::from_secs_f32(RETRY_S * self.declined.len() as f32);
        }
    }

    pub fn has_declined(&self, peer: NodeId) -> bool {
        self.declined.iter().any(|&(other, _)| other == peer)
    }
}

impl Session {
    pub(super) fn add_standbys(&mut self, now: Time, shared: &mut Shared) {
        if now < self.standbys.next_look {
            return;
        }
        self.standbys.next_look =
            now + Duration::from_secs_f32(LOOK_EVERY_S * shared.rng.random_range(0.5..1.5));
        self.standbys.declined.retain(|&(_, at)| now - at < REMEMBERED_FOR);
        let last_claim = match shared.config.strategy.recovery {
            Recovery::Cold | Recovery::Striped => return,
            Recovery::Staged | Recovery::Primed => Claim::Staged,
            Recovery::Twin => Claim::Twin,
        };
        let rows = self.tapes[&0].end() as f32;
        for hop in self.hops.iter_mut().filter(|hop| matches!(hop.role, Role::Standby(_))) {
            hop.is_saved_ahead |=
                rows * hop.advert.link.up_ms(shared.config.position_bytes) > LONGEST_OWED_TAPE_MS;
        }
        let longest_ms =
            (LONGEST_COLD_REPLAY_MS * shared.membership.strain.thrift()).min(LONGEST_IF_STRAINED_MS);
        let is_bare = |hop: &&Hop| {
            let covers = |other: &Hop| {
                other.role.detour().or(other.may_stand_by).is_some_and(|d| d.overlaps(hop.span))
            };
            !self.hops.iter().any(covers)
                && !self.is_soon_back(now, hop)
                && self.cold_replay_ms(shared, hop) > longest_ms
        };
        for span in self.chain().filter(is_bare).map(|hop| hop.span).collect::<Vec<_>>() {
            for hop in self.choose(shared, span, Purpose::Standby).map_or(Vec::new(), |choice| choice.hops) {
                // Only the last hop of a detour can leave its inputs be: the others must make the next one's.
                let claim = if hop.span.end == span.end { last_claim } else { Claim::Twin };
                self.open(now, shared, hop.advert, hop.span, Role::Standby(span), claim);
            }
        }
    }

    /// About how long it would take to send and compute all that a replacement of `hop` would lack.
    fn cold_replay_ms(&self, shared: &Shared, hop: &Hop) -> f32 {
        let upstream = self.chain().find(|up| up.span.end == hop.span.start);
        let mbit = shared.config.link.up_mbit.min(hop.advert.link.up_mbit)
            + upstream.unwrap_or(hop).advert.link.up_mbit;
        // Token ids cost nothing to send, but a replacement in two parts has the same rows to pass on.
        let send_ms = transfer_ms(shared.config.position_bytes, mbit.min(hop.advert.link.down_mbit));
        // All of a peer's sessions are lost with it, and queue behind each other at the other holders.
        let herd = 1.0
            + f32::from(shared.membership.get(hop.peer()).map_or(0, |entry| entry.advert.hops))
                / SESSIONS_A_QUEUE;
        herd * self.tapes[&0].end() as f32
            * (send_ms + f32::from(hop.span.len()) * hop.advert.cost.position_ms)
    }
}
