//! How far a peer believes those who ask for room, when there is not enough for all.

use std::time::Duration;

use super::Own;
use super::server::Server;
use crate::*;

/// Somebody who was turned away is taken to want room for this long: three retries.
const WANTED_FOR: Duration = Duration::from_secs(15);
/// How long strangers can keep newcomers out of a peer that has room for them, on their word alone.
const CREDULITY: Duration = Duration::from_secs(10);
/// It comes back so many times more slowly than it is used, and only while nobody tries it.
const CREDULITY_RETURNS: u32 = 20;
/// A waiter asks about this often, and would put up with a line this long.
const ASKS_EVERY: Duration = Duration::from_millis(1500);
const WAITERS_PATIENCE_MS: u32 = 3000;

#[derive(Default)]
pub(super) struct Shares {
    /// The last client that found no room, and another before it: from another address, if there was one.
    turned_away: [Option<(NodeId, SourceIp, Time)>; 2],
    /// How much credulity is used up, and when it was last called on.
    believed: (Duration, Time),
}

impl Server {
    pub(super) fn turn_away(&mut self, now: Time, client: NodeId, source: SourceIp) {
        let away = &mut self.shares.turned_away;
        let is_from_elsewhere =
            |&(_, other, at): &(NodeId, SourceIp, Time)| other != source && now - at < WANTED_FOR;
        let other = away[0].filter(|&(last, ..)| last != client).or(away[1]);
        away[1] = away.iter().flatten().copied().find(is_from_elsewhere).or(other);
        away[0] = Some((client, source, now));
    }

    /// Whether a client, or its address, has half the cache while another goes without. Its repairs are still served.
    pub(super) fn is_over_share(
        &self,
        now: Time,
        own: &Own,
        client: NodeId,
        source: SourceIp,
        need: &Need,
    ) -> bool {
        let is_rival = |&(rival, rivals_source, at): &(NodeId, SourceIp, Time)| {
            let is_own = |holder| {
                if rivals_source == source {
                    holder == client
                } else {
                    self.ledger.source(holder) == Some(source)
                }
            };
            let held = self.hops.values().filter(|hop| !hop.is_standby() && is_own(hop.client));
            let held = held.map(|hop| u64::from(hop.order.need.positions));
            rival != client
                && now - at < WANTED_FOR
                && 2 * held.sum::<u64>() >= own.advert.cache_positions.into()
        };
        need.claim != Claim::Repair && self.shares.turned_away.iter().flatten().any(is_rival)
    }

    /// Whether a newcomer that finds no room had better wait: hoarders and false waiters are soon found out.
    pub(super) fn may_free_up(&self, now: Time, own: &Own) -> bool {
        let unpaid = self
            .hops
            .values()
            .filter(|hop| !hop.is_standby() && hop.computed == 0 && !self.ledger.has_credit(hop.client));
        let (_, last) = self.shares.believed;
        4 * unpaid.map(|hop| u64::from(hop.order.need.positions)).sum::<u64>()
            > own.advert.cache_positions.into()
            || self.admission.free(&own.advert) == 0 && now - last < 3 * ASKS_EVERY
    }

    /// What to put in line for a session that says that it starves, if anything. The line keeps all newcomers out.
    pub(super) fn vet_waiter(&mut self, now: Time, own: &Own, client: NodeId, need: Need) -> Option<Need> {
        if self.ledger.has_credit(client) {
            return Some(need);
        }
        if self.ledger.has_hoarders && self.ledger.has_defaulted(client) {
            return None;
        }
        let catch_up = CatchUp { wait_ms: WAITERS_PATIENCE_MS, ..need.catch_up };
        let first = Need { claim: Claim::Repair, rank: u64::MAX, catch_up, ..need };
        let fits = |block| self.admission.fits(&own.advert, block, &first, 0);
        let is_short =
            self.backlog.is_too_long(now, &first) || !need.span.intersect(own.advert.span).blocks().all(fits);
        if !is_short {
            let (used, last) = self.shares.believed;
            let quiet = (now - last).saturating_sub(ASKS_EVERY);
            let used = used.saturating_sub(quiet / CREDULITY_RETURNS) + (now - last - quiet);
            self.shares.believed = (used.min(2 * CREDULITY), now);
        }
        // A stranger holds up others' repairs only for a little room, and only where that is short.
        let positions =
            if is_short && need.positions <= own.advert.cache_positions / 4 { need.positions } else { 0 };
        let is_believed = is_short || !self.ledger.has_hoarders && self.shares.believed.0 < CREDULITY;
        is_believed.then_some(Need { positions, ..need })
    }
}
