//! Whether the blocks that a stalled session lacks have a live holder at all.
//!
//! Adverts and gossip prove nothing either way. A block is held if one of its holders has answered since the stall began,
//! and it is a hole if all of them have been asked and are silent.

use std::sync::Arc;

use super::Shared;
use crate::limits::{HOLE_PROOF, PROBE_PERIOD};
use crate::routing::holes;
use crate::*;

/// At first, this many holders of each block are probed, the likeliest first.
const FIRST_PROBES: usize = 2;

#[derive(Clone, Default)]
pub(super) struct Coverage {
    /// When the chain broke, if it has not been seen whole since.
    pub since: Option<Time>,
    /// Questions from before the session began prove nothing, as a cut may have ended since.
    asked_from: Time,
    /// Since when some block has had no holder that answers.
    unconfirmed_since: Option<Time>,
    /// It stands until every block has been confirmed twice. The first answers may have been long on their way, and another
    /// holder may have died since it answered.
    pub hole: Option<Span>,
    is_confirmed_once: bool,
}

impl Coverage {
    pub fn new(now: Time) -> Coverage {
        Coverage { asked_from: now, ..Coverage::default() }
    }

    /// Probes the holders of `gaps` and judges their answers. The session has been waiting `since` then.
    pub fn check(&mut self, now: Time, shared: &mut Shared, gaps: &[Span], since: Time) {
        let mut unconfirmed = Vec::new();
        for &gap in gaps {
            let holders = shared.discovery.membership().possible_holders(gap);
            let mut live: Vec<_> =
                holders.filter(|advert| is_live(now, shared, advert, since)).cloned().collect();
            unconfirmed.extend(holes(gap, live.iter().map(|advert| advert.span)));
            // The proof must stay fresh, but one holder of each block is enough for that.
            live.sort_by_key(|advert| std::cmp::Reverse(shared.detector.last_answer(advert.contact.id)));
            for advert in covering(gap, live, 1) {
                if shared
                    .detector
                    .last_answer(advert.contact.id)
                    .is_some_and(|at| now - at >= 2 * *PROBE_PERIOD.start())
                {
                    shared.ping(now, &advert);
                }
            }
        }
        if unconfirmed.is_empty() {
            if self.hole.is_some() && !std::mem::replace(&mut self.is_confirmed_once, true) {
                return self.since = Some(now);
            }
            return *self = Coverage { since: self.since, ..Coverage::default() };
        }
        let waited = now - *self.unconfirmed_since.get_or_insert(now);
        let outage = shared.detector.outage(now);
        let mut found = None;
        for gap in unconfirmed {
            let holders = shared.discovery.membership().possible_holders(gap).cloned();
            let (silent, mut unknown): (Vec<_>, Vec<_>) =
                holders.partition(|advert| is_ruled_out(now, shared, advert, self.asked_from));
            let is_unlikely = |advert: &Advert| {
                let id = advert.contact.id;
                shared.detector.is_suspect(id)
                    || shared.discovery.membership().is_reported_down(id)
                    || outage.doubt(id, advert.coordinates) > 0.0
            };
            unknown.sort_by_key(|advert| (is_unlikely(advert), shared.round_trip(advert)));
            // A search goes to every shard, so at first it leaves out blocks whose known holders will probably answer.
            let likely = unknown.iter().filter(|advert| waited < HOLE_PROOF / 3 && !is_unlikely(advert));
            for lacking in holes(gap, likely.map(|advert| advert.span)) {
                if !shared.is_bootstrapping() {
                    shared.discovery.find_holders(now, lacking);
                }
            }
            // One hole is enough to prove, so only the block with the fewest holders left has them all probed.
            let left = |block: &u16| unknown.iter().filter(|advert| advert.span.contains(*block)).count();
            let scarcest = gap.blocks().min_by_key(left).filter(|_| waited >= HOLE_PROOF / 3);
            found = found.or(holes(gap, unknown.iter().map(|advert| advert.span)).first().copied());
            let of_scarcest = silent
                .iter()
                .chain(&unknown)
                .filter(|it| scarcest.is_some_and(|block| it.span.contains(block)));
            let probed: Vec<_> = of_scarcest.cloned().collect();
            for advert in covering(gap, unknown, FIRST_PROBES).iter().chain(&probed) {
                if shared.detector.is_suspect(advert.contact.id) || !has_blocks(advert) {
                    shared.probe(now, advert);
                } else {
                    shared.ping(now, advert);
                }
            }
        }
        if waited >= HOLE_PROOF && !shared.is_bootstrapping() || self.hole.is_some() {
            self.hole = found.or(self.hole);
            self.is_confirmed_once &= found.is_none();
        }
    }
}

/// A peer that is leaving serves the sessions that it has for as long as it answers.
fn has_blocks(advert: &Advert) -> bool {
    advert.state != PeerState::Loading
}

/// Only the answer to a ping says which blocks a peer has at this moment.
fn is_live(now: Time, shared: &Shared, advert: &Advert, since: Time) -> bool {
    let id = advert.contact.id;
    let patience = *PROBE_PERIOD.start() + shared.round_trip(advert) + shared.rows_ahead(advert);
    has_blocks(advert)
        && !shared.detector.is_suspect(id)
        && shared.detector.asked_at(id).is_none_or(|at| now - at < patience)
        && shared.discovery.membership().has_answered_ping(id, since)
}

/// Whether it has lately been asked, and has either been silent for a good while or said that it serves nothing.
fn is_ruled_out(now: Time, shared: &Shared, advert: &Advert, asked_from: Time) -> bool {
    let fresh = *PROBE_PERIOD.end() + 2 * shared.timeout(now, advert);
    match shared.detector.suspicion(advert.contact.id) {
        Some(suspicion) => {
            now - suspicion.since >= (HOLE_PROOF + shared.lag.slack()) / 2
                && now - suspicion.confirmed <= fresh
                && suspicion.confirmed >= asked_from
        }
        None => {
            // A deadline allows for the slowest dials that have been seen, and a user must hear of a hole sooner than that.
            let patience = HOLE_PROOF
                + shared.detector.usual_dial(shared.dial_distance(advert))
                + shared.rows_ahead(advert);
            shared.detector.asked_at(advert.contact.id).is_some_and(|at| now - at >= patience)
                || !has_blocks(advert)
                    && shared.detector.last_answer(advert.contact.id).is_some_and(|at| now - at <= fresh)
        }
    }
}

/// The first of `holders` that give each block of `gap` so many holders, as far as they can.
fn covering(gap: Span, mut holders: Vec<Arc<Advert>>, each: usize) -> Vec<Arc<Advert>> {
    let mut counts = vec![0; usize::from(gap.end)];
    holders.retain(|advert| {
        let counts = &mut counts[advert.span.intersect(gap).indices()];
        let is_needed = counts.iter().any(|&count| count < each);
        counts.iter_mut().for_each(|count| *count += usize::from(is_needed));
        is_needed
    });
    holders
}
