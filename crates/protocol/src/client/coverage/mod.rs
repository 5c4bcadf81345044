//! Whether every block has a live holder, as far as a client can tell.
//!
//! Adverts and gossip prove nothing either way, so this goes by answers ([`presence`]). Nearly all are to a waiting session's own
//! polls and specs. Other holders are asked only about blocks for which nobody answers ([`roll_call`]), within the client's budget.
//!
//! A *hole* is reported once the swarm has not been seen whole for [`HOLE_NOTICE`]. So even one that moves from block to block is
//! reported in time. But a client that is late or out of budget may fail to see what is there. It reports a hole only while
//! the holders of some block have all had their chance.

mod presence;
mod roll_call;

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::presence::Presences;
use self::roll_call::{Answer, Holder, roll_call, take};
use super::Shared;
use crate::health::Outage;
use crate::limits::{HOLE_NOTICE, LONGEST_LAG_SLACK, ROLL_CALL_PERIOD, UNUSUAL_DELAY, WHOLE_FOR};
use crate::routing::holes;
use crate::*;

/// A holder that is unlikely to answer is asked after those that are up to this many times as far away.
const UNLIKELY: u32 = 4;
/// A proof takes a dial and two answers. Where that is longer than [`HOLE_NOTICE`], it gets its time.
const PROOF_ROUND_TRIPS: u32 = 5;

/// All of a client's sessions share the evidence, and the pings that bring it.
#[derive(Default)]
pub(super) struct Coverage {
    pub presences: Presences,
    /// By the end of the blocks that are needed, since a tap needs only the first few.
    watches: FxHashMap<u16, Watch>,
    /// When a link of three quarters of the downlink's speed would have carried all that has lately come.
    busy_until: Time,
}

/// A session's wait, as far as holes are concerned.
#[derive(Clone, Copy)]
pub(super) struct Query {
    pub blocks: Span,
    pub since: Time,
    /// For how long the swarm may go unseen.
    pub patience: Duration,
    /// Whether its user has been told of a hole, which then stays until it is disproved.
    pub is_told: bool,
}

#[derive(Clone, Copy, Default)]
struct Watch {
    /// The latest instant at which the blocks are known to have been whole.
    whole_at: Time,
    /// The blocks for which nobody was last seen to answer, and when holders had last had their chance.
    lacking: Option<Span>,
    silent_at: Option<Time>,
    /// When the budget last kept a likely holder from being asked.
    rationed_at: Option<Time>,
    /// Since when sessions have been asking without a break, and when one last did. Nothing could be proved while none
    /// asked, or while the client was frozen.
    asked: (Time, Time),
    last_round: Time,
    /// How many answers `whole_at` takes into account.
    answers: u64,
}

impl Coverage {
    /// Notes that a message `took` so long on the client's downlink.
    pub fn on_received(&mut self, now: Time, took: Duration) {
        self.busy_until = (self.busy_until.max(now) + took * 4 / 3).min(now + WHOLE_FOR + took);
    }

    /// Whether the proof may only be held up by queues: rows fill the client's downlink, or holders are still answering.
    fn is_congested(&self, now: Time, blocks: Span) -> bool {
        self.busy_until - now > WHOLE_FOR / 2 || self.presences.are_answering(now, blocks)
    }
}

/// The hole that a session waits in, if there is one. The session must keep asking, from [`WHOLE_FOR`] into its wait.
pub(super) fn find_hole(now: Time, shared: &mut Shared, query: Query) -> Option<Span> {
    let Query { blocks, since, .. } = query;
    let mut watch = shared.coverage.watches.get(&blocks.end).copied().unwrap_or_default();
    let (began, last) = watch.asked;
    watch.asked = (if now - last > 2 * WHOLE_FOR { now.saturating_sub(WHOLE_FOR) } else { began }, now);
    let is_due = now - watch.last_round >= ROLL_CALL_PERIOD && now - since.max(watch.whole_at) >= WHOLE_FOR;
    // An answer that has only just come must not be too late to count.
    let is_close =
        (HOLE_NOTICE - WHOLE_FOR..HOLE_NOTICE + WHOLE_FOR).contains(&watch.unproven_for(now, since));
    let presences = &shared.coverage.presences;
    if (is_due || is_close) && presences.answers() > watch.answers {
        watch.whole_at = watch.whole_at.max(presences.whole_at(blocks).unwrap_or_default());
        watch.answers = presences.answers();
    }
    if is_due {
        watch.run_round(now, shared, query);
    }
    shared.coverage.watches.insert(blocks.end, watch);
    watch.hole(now, shared, query)
}

impl Watch {
    fn unproven_for(&self, now: Time, since: Time) -> Duration {
        now - since.max(self.whole_at).max(self.asked.0)
    }

    fn hole(&self, now: Time, shared: &Shared, query: Query) -> Option<Span> {
        // A late timer must not make the notice late.
        let patience = query.patience - shared.lag.slack().min(LONGEST_LAG_SLACK) / 2;
        let is_unproven =
            self.unproven_for(now, query.since) >= patience.max(PROOF_ROUND_TRIPS * shared.far_round_trip);
        let could_prove = !shared.lag.is_busy() && self.rationed_at.is_none_or(|at| now - at > HOLE_NOTICE);
        let is_silent = self.silent_at.is_some_and(|at| {
            self.last_round - at < if query.is_told { WHOLE_FOR } else { ROLL_CALL_PERIOD }
        });
        let is_hole = is_unproven
            && (is_silent || could_prove)
            && (query.is_told || !shared.lag.is_deaf() && !shared.coverage.is_congested(now, query.blocks));
        is_hole.then(|| self.lacking.unwrap_or(query.blocks))
    }

    fn run_round(&mut self, now: Time, shared: &mut Shared, query: Query) {
        self.last_round = now;
        let unproven_for = self.unproven_for(now, query.since);
        if unproven_for < WHOLE_FOR {
            return (self.lacking, self.silent_at) = (None, None);
        }
        let mut gaps = keep_witnesses(now, shared, query.blocks);
        // Holders of other blocks may be late for a moment, so the blocks that have been lacking all along are named.
        let still = |gaps: &[Span]| {
            self.lacking.and_then(|old| Some(gaps.iter().find(|gap| gap.overlaps(old))?.intersect(old)))
        };
        // While a reported hole lasts the other blocks do not matter, so waiting in it costs next to nothing.
        if let Some(hole) =
            still(&gaps).filter(|_| query.is_told && self.silent_at.is_some_and(|at| now - at < WHOLE_FOR))
        {
            gaps = vec![hole];
        }
        let in_a_hurry = unproven_for >= HOLE_NOTICE / 3 + shared.lag.slack().min(LONGEST_LAG_SLACK);
        let (adverts, holders): (Vec<_>, Vec<_>) = holders_of(now, shared, &gaps).into_iter().unzip();
        let call = roll_call(&gaps, &holders, in_a_hurry);
        self.lacking = still(&call.silent)
            .or(call.silent.first().copied())
            .or(still(&gaps))
            .or(self.lacking.filter(|_| query.is_told || gaps.is_empty()))
            .or(gaps.first().copied());
        self.silent_at = if call.silent.is_empty() { self.silent_at } else { Some(now) };
        for index in call.ask {
            if holders[index].answer != Answer::Likely {
                shared.explore_silent(now, &adverts[index], !query.is_told);
            } else if !shared.explore(now, &adverts[index], true) {
                self.rationed_at = Some(now);
            }
        }
        // A search goes to every shard, so it leaves out blocks whose known holders will probably answer.
        if !shared.is_bootstrapping() {
            call.doubtful.into_iter().for_each(|blocks| shared.discovery.find_holders(now, blocks));
        }
    }
}

/// Sees that one peer which is present goes on answering for each of `blocks`, and returns the blocks that have none.
fn keep_witnesses(now: Time, shared: &mut Shared, blocks: Span) -> Vec<Span> {
    let (slack, mut wanted) = (shared.lag.slack(), vec![1; usize::from(blocks.end)]);
    let mut witnessed = Vec::new();
    for (id, presence) in shared.coverage.presences.present(now.saturating_sub(slack)) {
        let Some(advert) = shared.discovery.membership().advert(id).cloned() else { continue };
        if !has_missed(now, shared, id) && take(&mut wanted, presence.span.intersect(blocks)) {
            witnessed.push(presence.span);
            // A peer that a session polls needs no ping, and a late client proves nothing anyway.
            let is_unpolled = now - presence.until >= WHOLE_FOR + ROLL_CALL_PERIOD + slack;
            if is_unpolled || presence.needs_second_answer() && !shared.lag.is_busy() {
                shared.ping(now, &advert);
            }
        }
    }
    holes(blocks, witnessed.into_iter())
}

/// The holders of `gaps` that owe an answer or may be asked for one, and those that have missed one. The likeliest to answer
/// soon come first, and suspects take turns at the end.
fn holders_of(now: Time, shared: &Shared, gaps: &[Span]) -> Vec<(Arc<Advert>, Holder)> {
    let Some(all) = gaps.iter().copied().reduce(Span::hull) else { return Vec::new() };
    let (outage, detector) = (shared.detector.outage(now), &shared.detector);
    let known = shared.discovery.membership().possible_holders(all);
    let mut holders: Vec<_> = known
        .filter(|advert| gaps.iter().any(|gap| gap.overlaps(advert.span)))
        .map(|advert| {
            (advert.clone(), Holder { span: advert.span, answer: answer(now, shared, &outage, advert) })
        })
        .collect();
    holders.sort_by_cached_key(|(advert, holder)| {
        let id = advert.contact.id;
        let wait = if detector.is_connected(now, id) { Duration::ZERO } else { shared.round_trip(advert) };
        let wait = if holder.answer == Answer::Likely { wait } else { UNLIKELY * shared.round_trip(advert) };
        (
            holder.answer == Answer::Missed,
            !detector.wants_probe(now, id) && holder.answer != Answer::Likely,
            wait,
            id,
        )
    });
    holders
}

fn answer(now: Time, shared: &Shared, outage: &Outage, advert: &Advert) -> Answer {
    let id = advert.contact.id;
    match advert.state {
        _ if has_missed(now, shared, id) => Answer::Missed,
        PeerState::Loading | PeerState::Gone => Answer::Unlikely,
        _ if shared.detector.is_expecting(id) => Answer::Awaited,
        _ if shared.discovery.membership().is_reported_down(id) => Answer::Unlikely,
        _ if outage.doubt(id, advert.coordinates) > 0.0 => Answer::Unlikely,
        _ => Answer::Likely,
    }
}

/// Whether a peer is a suspect, or owes an answer that would usually have come. Its deadline allows for the slowest answers, and
/// may be much later. The client's own lateness does not count, so it never makes the client ask more.
fn has_missed(now: Time, shared: &Shared, id: NodeId) -> bool {
    let usual = 2 * shared.far_round_trip + UNUSUAL_DELAY + shared.lag.slack() / 4;
    shared.detector.is_suspect(id) || shared.detector.owes_for(now, id) >= usual
}
