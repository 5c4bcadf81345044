//! When each peer is known to have been there.
//!
//! A peer that keeps answering was *present* from its first answer until the last question that it answered. The swarm was
//! *whole* at any instant at which each block had a holder present.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::limits::{HOLE_NOTICE, NOTABLE_DELAY, NOTABLE_PAUSE, UNUSUAL_DELAY};
use crate::routing::holes;
use crate::{NodeId, Span, Time};

/// A proof takes a dial and two answers. Where that is longer than [`HOLE_NOTICE`], it gets its time.
pub(super) const PROOF_ROUND_TRIPS: u32 = 5;
/// A waiting session's peers are asked at least once in [`WHOLE_FOR`](crate::limits::WHOLE_FOR), so one that has not answered for this
/// long was silent.
const LONGEST_SILENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(in crate::client) struct Presences {
    peers: FxHashMap<NodeId, Presence>,
    /// How many answers there have been.
    answers: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Presence {
    pub span: Span,
    /// When its first answer came after a silence. One answer shows no instant, since it is not known when the peer gave it.
    pub since: Time,
    /// When the latest question was sent that it has answered.
    pub until: Time,
    answered: Time,
    /// When it last answered after a long silence. What a cut has held up comes all at once, and may be a dead peer's last.
    returned: Time,
    /// Its last answer waited in a queue, so one that it now owes may be doing the same.
    is_behind: bool,
    /// When a hop of a prefill last reported new rows from it.
    passed_rows: Time,
    is_broken: bool,
    /// Its connection has broken, so no late answer is on its way.
    is_lost: bool,
    /// When it last owed an answer for much longer than usual. It may have been away meanwhile, too briefly to be suspected.
    pause: (Time, Time),
    least_round_trip: Duration,
    /// Until when its blocks need no other witness. A freeze may have held up its only answer, so its own round trip counts only so far.
    stands_until: Time,
}

impl Presence {
    fn covers(&self, at: Time) -> bool {
        (self.since..=self.until).contains(&at) && (at <= self.pause.0 || self.pause.1 <= at)
    }

    /// Without another answer by then, the peer has been silent.
    fn lapses(&self) -> Time {
        self.answered + LONGEST_SILENCE + 2 * self.least_round_trip
    }
}

impl Presences {
    /// Notes that a peer served `span` when it answered a question that was sent at `asked`. A distant peer's round trip is `far`.
    pub fn on_answer(&mut self, now: Time, peer: NodeId, span: Span, asked: Time, far: Duration) {
        let old = self.peers.get(&peer);
        let least_round_trip = old.map_or(Duration::MAX, |old| old.least_round_trip).min(now - asked);
        let unbroken = old.filter(|&&old| {
            !old.is_broken && now <= Presence { least_round_trip, ..old }.lapses() && old.span.covers(span)
        });
        // An answer that a cut has held up for so long may be a dead peer's last.
        if unbroken.is_none() && now - asked > HOLE_NOTICE + PROOF_ROUND_TRIPS * far {
            return;
        }
        let (since, until) = unbroken.map_or((now, asked), |old| (old.since, old.until.max(asked)));
        let mut pause = unbroken.map_or_else(Default::default, |old| old.pause);
        let is_late = now - asked > 2 * least_round_trip + UNUSUAL_DELAY;
        if is_late {
            // All that was asked during one pause is answered at once.
            pause = (if now - pause.1 < NOTABLE_DELAY { pause.0.min(asked) } else { asked }, now);
        }
        let returned = old.filter(|old| now <= old.lapses()).map_or(now, |old| old.returned);
        self.answers += 1;
        let presence = Presence {
            span,
            since,
            until,
            answered: now,
            returned,
            is_behind: is_late && now - returned >= NOTABLE_PAUSE,
            passed_rows: Time::ZERO,
            is_broken: false,
            is_lost: false,
            pause,
            least_round_trip,
            stands_until: now + LONGEST_SILENCE + 2 * least_round_trip.min(far),
        };
        self.peers.insert(peer, presence);
    }

    /// Notes that a peer has missed a deadline, so that its next answer begins a new presence.
    pub fn on_suspect(&mut self, peer: NodeId) {
        self.peers.entry(peer).and_modify(|presence| presence.is_broken = true);
    }

    /// Notes that a peer's rows reach its reader. Its answers may be seconds behind them on its uplink.
    pub fn on_passed_rows(&mut self, now: Time, peer: NodeId) {
        self.peers.entry(peer).and_modify(|presence| presence.passed_rows = now);
    }

    pub fn on_lost(&mut self, peer: NodeId) {
        self.peers.entry(peer).and_modify(|presence| presence.is_lost = true);
    }

    pub fn expire(&mut self, now: Time) {
        self.peers.retain(|_, presence| now < presence.lapses().max(presence.passed_rows) + HOLE_NOTICE);
    }

    pub(super) fn answers(&self) -> u64 {
        self.answers
    }

    /// The peers that had yet to fall silent `at` that time, or whose answer `may_be_unread`, the latest to be asked first.
    pub(super) fn present(
        &self,
        at: Time,
        may_be_unread: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, Presence)> {
        let all = self.peers.iter().map(|(&id, &it)| (id, it));
        let mut present = Vec::from_iter(all.filter(|&(id, it)| at <= it.stands_until || may_be_unread(id)));
        present.sort_unstable_by_key(|&(id, presence)| (Reverse(presence.until), id));
        present
    }

    /// Whether holders of all `blocks` are still answering, however late. In a hole that does not last.
    pub(super) fn are_answering(&self, now: Time, blocks: Span) -> bool {
        let is_answering =
            |it: &Presence| now - it.answered < LONGEST_SILENCE && (it.is_behind || !it.is_broken);
        let answering = self
            .peers
            .values()
            .filter(|it| !it.is_lost && (is_answering(it) || now - it.passed_rows < LONGEST_SILENCE));
        holes(blocks, answering.map(|it| it.span)).is_empty()
    }

    /// Whether each of `blocks` has a holder that has answered a question from after that `time`, or has gone on answering since its
    /// return. Any other may have died behind the cut that held its answers up.
    pub(super) fn have_returned(&self, blocks: Span, time: Time) -> bool {
        let back =
            self.peers.values().filter(|it| it.until > time || it.answered - it.returned >= NOTABLE_PAUSE);
        holes(blocks, back.map(|it| it.span)).is_empty()
    }

    /// Whether any peer has answered a question from after that `time`, so that answers to earlier ones have had their turn on the downlink.
    pub(super) fn have_answered_since(&self, time: Time) -> bool {
        self.peers.values().any(|it| it.until > time)
    }

    /// Since when no holder of one of `blocks` has answered a new question.
    pub(super) fn unseen_since(&self, blocks: Span) -> Time {
        let seen = |block| self.peers.values().filter(|it| it.span.contains(block)).map(|it| it.until).max();
        blocks.blocks().map(|block| seen(block).unwrap_or_default()).min().unwrap_or_default()
    }

    /// The latest instant at which each of `blocks` had a holder present.
    pub(super) fn whole_at(&self, blocks: Span) -> Option<Time> {
        let mut instants: Vec<_> = self.peers.values().flat_map(|it| [it.until, it.pause.0]).collect();
        instants.sort_unstable_by_key(|&at| Reverse(at));
        instants.into_iter().find(|&at| {
            let present = self.peers.values().filter(|presence| presence.covers(at));
            holes(blocks, present.map(|presence| presence.span)).is_empty()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Span = Span::new(0, 8);

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    /// Has the holder of one half of the blocks answer a ping every 500 ms of `period`.
    fn answer(presences: &mut Presences, half: u8, period: std::ops::RangeInclusive<u64>) {
        let span = Span::new(4 * u16::from(half), 4 * u16::from(half) + 4);
        for asked in period.step_by(500) {
            presences.on_answer(at(asked + 20), NodeId([half; 32]), span, at(asked), Duration::ZERO);
        }
    }

    #[test]
    fn the_swarm_was_whole_until_its_first_holder_fell_silent() {
        let mut presences = Presences::default();
        answer(&mut presences, 0, 0..=4000);
        assert_eq!(presences.whole_at(ALL), None);
        answer(&mut presences, 1, 0..=1500);
        assert_eq!(presences.whole_at(ALL), Some(at(1500)));
    }

    #[test]
    fn an_answer_that_a_cut_has_held_up_shows_nobody_to_be_there() {
        let is_answering = |(asked, far_s)| {
            let mut presences = Presences::default();
            presences.on_answer(at(9000), NodeId([0; 32]), ALL, at(asked), Duration::from_secs(far_s));
            presences.are_answering(at(9000), ALL) || !presences.present(at(9000), |_| false).is_empty()
        };
        assert_eq!([(1000, 0), (8000, 0), (1000, 8)].map(is_answering), [false, true, true]);
    }

    #[test]
    fn a_peer_whose_connection_has_broken_is_not_still_answering() {
        let mut presences = Presences::default();
        (0..2).for_each(|half| answer(&mut presences, half, 0..=500));
        assert!(presences.are_answering(at(600), ALL));
        presences.on_lost(NodeId([1; 32]));
        assert!(!presences.are_answering(at(600), ALL));
    }

    #[test]
    fn nor_is_one_that_has_missed_a_deadline_unless_its_answers_were_late_already() {
        let is_answering = |answers: &[(u64, u64)]| {
            let mut presences = Presences::default();
            for &(asked, now) in answers {
                presences.on_answer(at(now), NodeId([0; 32]), ALL, at(asked), Duration::ZERO);
            }
            presences.on_suspect(NodeId([0; 32]));
            presences.are_answering(at(4500), ALL)
        };
        let (prompt, held_up) = ([(3000, 3020), (3980, 4000)], [(0, 20), (1000, 4000), (2000, 4001)]);
        let queued = [(2000, 2020), (2100, 3000), (2200, 4000)];
        assert_eq!([&prompt[..], &held_up, &queued].map(is_answering), [false, false, true]);
    }

    #[test]
    fn one_whose_rows_reach_its_reader_is() {
        let mut presences = Presences::default();
        answer(&mut presences, 0, 0..=500);
        answer(&mut presences, 1, 0..=5000);
        assert!(!presences.are_answering(at(5100), ALL));
        presences.on_passed_rows(at(5020), NodeId([0; 32]));
        assert!(presences.are_answering(at(5100), ALL));
    }

    #[test]
    fn a_hole_that_moves_to_other_blocks_is_still_the_same_hole() {
        let mut presences = Presences::default();
        answer(&mut presences, 0, 0..=500);
        answer(&mut presences, 1, 0..=3000);
        answer(&mut presences, 0, 3000..=6000);
        assert_eq!(presences.whole_at(ALL), None);
        answer(&mut presences, 1, 5500..=6000);
        assert_eq!(presences.whole_at(ALL), Some(at(6000)));
    }
}
