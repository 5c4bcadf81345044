//! Whether every block has a live holder, as far as a client can prove.
//!
//! Adverts and gossip prove nothing either way. A peer that keeps answering was *present* from its first answer until the
//! last question that it answered, and the swarm was *whole* at any instant at which each block had a holder present. While
//! a session waits, the client keeps proving that anew. A *hole* is reported once it has failed to for [`HOLE_NOTICE`].
//! So even a hole that moves from block to block is reported in time, and the pings only have to find live holders soon enough.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Shared;
use crate::limits::{HOLE_NOTICE, LONGEST_LAG_SLACK, NOTABLE_DELAY, PROBE_PERIOD, WHOLE_FOR};
use crate::routing::holes;
use crate::*;

/// Of a block that has no holder present, this many holders are tried at a time, the likeliest first: usually, and
/// once time is running out.
const CANDIDATES: usize = 2;
const CANDIDATES_IN_A_HURRY: usize = 6;
/// A proof takes a dial and two answers. Where that is longer than [`HOLE_NOTICE`], it gets its time.
const PROOF_ROUND_TRIPS: u32 = 5;

/// All of a client's sessions share the evidence, and the pings that bring it.
#[derive(Default)]
pub(super) struct Coverage {
    presences: FxHashMap<NodeId, Presence>,
    /// How many answers there have been.
    answers: u64,
    /// By the end of the blocks that are needed, since a tap needs only the first few.
    watches: FxHashMap<u16, Watch>,
    /// When a link of three quarters of the downlink's speed would have carried all that has lately come.
    busy_until: Time,
}

#[derive(Clone, Copy)]
struct Presence {
    span: Span,
    /// When its first answer came after a silence.
    since: Time,
    /// When the latest question was sent that it has answered.
    until: Time,
    answered: Time,
    is_broken: bool,
    /// When it last owed an answer for much longer than usual. It may have been away meanwhile, too briefly to be suspected.
    pause: (Time, Time),
    least_round_trip: Duration,
}

impl Presence {
    fn covers(&self, at: Time) -> bool {
        (self.since..=self.until).contains(&at) && (at <= self.pause.0 || self.pause.1 <= at)
    }

    /// Without another answer by then, the peer has been silent.
    fn lapses(&self) -> Time {
        self.answered + WHOLE_FOR + *PROBE_PERIOD.start() + 2 * self.least_round_trip
    }
}

#[derive(Clone, Copy, Default)]
struct Watch {
    /// The latest instant at which the blocks are known to have been whole.
    whole_at: Time,
    /// The blocks that were last seen to have no holder present.
    lacking: Option<Span>,
    /// Since when sessions have been asking without a break, and when one last did. Nothing could be proved while none
    /// asked, or while the client was frozen.
    asked: (Time, Time),
    next_round: Time,
    /// How many answers `whole_at` takes into account.
    answers: u64,
}

impl Coverage {
    /// Notes that a peer served `span` when it answered a question that was sent at `asked`.
    pub fn on_answer(&mut self, now: Time, peer: NodeId, span: Span, asked: Time) {
        let old = self.presences.get(&peer);
        let least_round_trip = old.map_or(Duration::MAX, |old| old.least_round_trip).min(now - asked);
        let unbroken = old.filter(|&&old| {
            !old.is_broken && now <= Presence { least_round_trip, ..old }.lapses() && old.span.covers(span)
        });
        let (since, until) = unbroken.map_or((now, asked), |old| (old.since, old.until.max(asked)));
        let mut pause = unbroken.map_or_else(Default::default, |old| old.pause);
        if now - asked > 2 * least_round_trip + *PROBE_PERIOD.start() {
            // All that was asked during one pause is answered at once.
            pause = (if now - pause.1 < NOTABLE_DELAY { pause.0.min(asked) } else { asked }, now);
        }
        self.answers += 1;
        self.presences.insert(
            peer,
            Presence { span, since, until, answered: now, is_broken: false, pause, least_round_trip },
        );
    }

    /// Notes that a peer has missed a deadline, so that its next answer begins a new presence.
    pub fn on_suspect(&mut self, peer: NodeId) {
        self.presences.entry(peer).and_modify(|presence| presence.is_broken = true);
    }

    /// Notes that a message `took` so long on the client's downlink.
    pub fn on_received(&mut self, now: Time, took: Duration) {
        self.busy_until = (self.busy_until.max(now) + took * 4 / 3).min(now + WHOLE_FOR + took);
    }

    /// Whether the proof may only be held up by queues: rows fill the client's downlink, or holders of all `blocks` are still
    /// answering, however late. In a hole, neither lasts.
    pub fn is_congested(&self, now: Time, blocks: Span) -> bool {
        let answering =
            self.presences.values().filter(|it| now - it.answered < WHOLE_FOR + *PROBE_PERIOD.start());
        self.busy_until - now > WHOLE_FOR / 2 || holes(blocks, answering.map(|it| it.span)).is_empty()
    }

    pub fn expire(&mut self, now: Time) {
        self.presences.retain(|_, presence| now < presence.lapses() + HOLE_NOTICE);
    }

    /// The latest instant at which each of `blocks` had a holder present.
    fn whole_at(&self, blocks: Span) -> Option<Time> {
        let mut instants: Vec<_> = self.presences.values().flat_map(|it| [it.until, it.pause.0]).collect();
        instants.sort_unstable_by_key(|&at| Reverse(at));
        instants.into_iter().find(|&at| {
            let present = self.presences.values().filter(|presence| presence.covers(at));
            holes(blocks, present.map(|presence| presence.span)).is_empty()
        })
    }
}

/// The hole in `blocks`, if there is one, for a session that has been waiting `since` then and has so much `patience`. The session must keep
/// asking, from [`WHOLE_FOR`] into its wait.
pub(super) fn find_hole(
    now: Time,
    shared: &mut Shared,
    blocks: Span,
    since: Time,
    patience: Duration,
) -> Option<Span> {
    let mut watch = shared.coverage.watches.get(&blocks.end).copied().unwrap_or_default();
    let (began, last) = watch.asked;
    watch.asked = (if now - last > 2 * WHOLE_FOR { now.saturating_sub(WHOLE_FOR) } else { began }, now);
    let is_due = now >= watch.next_round && now - since.max(watch.whole_at) >= WHOLE_FOR;
    // An answer that has only just come must not be too late to count.
    let is_close =
        (HOLE_NOTICE - WHOLE_FOR..HOLE_NOTICE + WHOLE_FOR).contains(&watch.unproven_for(now, since));
    if (is_due || is_close) && shared.coverage.answers > watch.answers {
        watch.whole_at = watch.whole_at.max(shared.coverage.whole_at(blocks).unwrap_or_default());
        watch.answers = shared.coverage.answers;
    }
    if is_due {
        watch.run_round(now, shared, blocks, since);
    }
    shared.coverage.watches.insert(blocks.end, watch);
    // A late timer must not make the notice late.
    let patience = (PROOF_ROUND_TRIPS * shared.far_round_trip)
        .max(patience - shared.lag.slack().min(LONGEST_LAG_SLACK) / 2);
    (watch.unproven_for(now, since) >= patience).then(|| watch.lacking.unwrap_or(blocks))
}

impl Watch {
    fn unproven_for(&self, now: Time, since: Time) -> Duration {
        now - since.max(self.whole_at).max(self.asked.0)
    }

    fn run_round(&mut self, now: Time, shared: &mut Shared, blocks: Span, since: Time) {
        self.next_round = now + *PROBE_PERIOD.start() / 4;
        let unproven_for = self.unproven_for(now, since);
        if unproven_for < WHOLE_FOR {
            return self.lacking = None;
        }
        // Once a hole has been reported there is no more hurry.
        let rest = if unproven_for >= HOLE_NOTICE { WHOLE_FOR } else { *PROBE_PERIOD.start() };
        let witnesses = witnesses(now, shared, blocks);
        for (advert, presence) in &witnesses {
            if presence.until < presence.since || now - presence.until >= rest {
                shared.ping(now, advert);
            }
        }
        let gaps = holes(blocks, witnesses.iter().map(|(_, presence)| presence.span));
        // Holders of other blocks may be late for a moment, so the blocks that have been lacking all along are named.
        let still =
            self.lacking.and_then(|old| Some(gaps.iter().find(|gap| gap.overlaps(old))?.intersect(old)));
        self.lacking = still.or(gaps.first().copied()).or(self.lacking);
        gaps.into_iter().for_each(|gap| seek_holders(now, shared, gap, unproven_for));
    }
}

/// Peers that are present and owe no answer for long, one for each of `blocks` as far as there are any.
fn witnesses(now: Time, shared: &Shared, blocks: Span) -> Vec<(Arc<Advert>, Presence)> {
    let present = shared.coverage.presences.iter().filter(|(_, presence)| now <= presence.lapses());
    let mut witnesses: Vec<_> = present
        .filter_map(|(&id, &presence)| Some((shared.discovery.membership().advert(id)?.clone(), presence)))
        .filter(|(advert, _)| !shared.detector.is_suspect(advert.contact.id) && !is_late(now, shared, advert))
        .collect();
    witnesses.sort_by_key(|(advert, presence)| (Reverse(presence.until), advert.contact.id));
    covering(blocks, witnesses, 1, |(_, presence)| presence.span)
}

/// Pings the likeliest holders of `gap`, and searches for others.
fn seek_holders(now: Time, shared: &mut Shared, gap: Span, unproven_for: Duration) {
    let (membership, outage) = (shared.discovery.membership(), shared.detector.outage(now));
    let is_unlikely = |advert: &Advert| {
        let id = advert.contact.id;
        advert.state == PeerState::Loading
            || shared.detector.is_suspect(id)
            || is_late(now, shared, advert)
            || membership.is_reported_down(id)
            || outage.doubt(id, advert.coordinates) > 0.0
    };
    let mut holders: Vec<_> =
        membership.possible_holders(gap).map(|it| (is_unlikely(it), it.clone())).collect();
    holders.sort_by_cached_key(|(is_unlikely, advert)| (*is_unlikely, shared.round_trip(advert)));
    let likely = holders.iter().filter(|(is_unlikely, _)| !is_unlikely).map(|(_, advert)| advert.clone());
    let is_early = unproven_for < HOLE_NOTICE / 3;
    let each = if is_early || unproven_for >= HOLE_NOTICE { CANDIDATES } else { CANDIDATES_IN_A_HURRY };
    let likely = covering(gap, likely.collect(), each, |advert| advert.span);
    likely.iter().for_each(|advert| shared.ping(now, advert));

    // A search goes to every shard, so at first it leaves out blocks whose known holders will probably answer.
    let unheld = holes(gap, likely.iter().filter(|_| is_early).map(|advert| advert.span));
    if !shared.is_bootstrapping() {
        unheld.iter().for_each(|&blocks| shared.discovery.find_holders(now, blocks));
    }
    // While one block has no holder the others do not matter, so only the scarcest has all its holders tried.
    let holders_of = |block| holders.iter().map(|(_, it)| it).filter(move |it| it.span.contains(block));
    let scarcest = unheld.iter().flat_map(|it| it.blocks()).min_by_key(|&block| holders_of(block).count());
    for advert in scarcest.into_iter().flat_map(holders_of) {
        if unproven_for >= HOLE_NOTICE || advert.state == PeerState::Loading {
            shared.probe(now, advert);
        } else {
            shared.ping(now, advert);
        }
    }
}

/// Whether it owes an answer that would usually have come. Its deadline allows for the slowest answers, and may be much later.
fn is_late(now: Time, shared: &Shared, advert: &Advert) -> bool {
    shared
        .detector
        .asked_at(advert.contact.id)
        .is_some_and(|at| now - at >= 2 * shared.far_round_trip + *PROBE_PERIOD.start())
}

/// The first of `holders` that give each of `blocks` so many holders, as far as they can.
fn covering<T>(blocks: Span, mut holders: Vec<T>, each: usize, span: impl Fn(&T) -> Span) -> Vec<T> {
    let mut counts = vec![0; usize::from(blocks.end)];
    holders.retain(|holder| {
        let counts = &mut counts[span(holder).intersect(blocks).indices()];
        let is_needed = counts.iter().any(|&count| count < each);
        counts.iter_mut().for_each(|count| *count += usize::from(is_needed));
        is_needed
    });
    holders
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Span = Span::new(0, 8);

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    /// Has the holder of one half of the blocks answer a ping every 500 ms of `period`.
    fn answer(coverage: &mut Coverage, half: u8, period: std::ops::RangeInclusive<u64>) {
        let span = Span::new(4 * u16::from(half), 4 * u16::from(half) + 4);
        for asked in period.step_by(500) {
            coverage.on_answer(at(asked + 20), NodeId([half; 32]), span, at(asked));
        }
    }

    #[test]
    fn the_swarm_was_whole_until_its_first_holder_fell_silent() {
        let mut coverage = Coverage::default();
        answer(&mut coverage, 0, 0..=4000);
        assert_eq!(coverage.whole_at(ALL), None);
        answer(&mut coverage, 1, 0..=1500);
        assert_eq!(coverage.whole_at(ALL), Some(at(1500)));
    }

    #[test]
    fn a_hole_that_moves_to_other_blocks_is_still_the_same_hole() {
        let mut coverage = Coverage::default();
        answer(&mut coverage, 0, 0..=500);
        answer(&mut coverage, 1, 0..=3000);
        answer(&mut coverage, 0, 3000..=6000);
        assert_eq!(coverage.whole_at(ALL), None);
        answer(&mut coverage, 1, 5500..=6000);
        assert_eq!(coverage.whole_at(ALL), Some(at(6000)));
    }
}
