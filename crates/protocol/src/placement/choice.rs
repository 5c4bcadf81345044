//! Where a peer should be, as a pure function of what it knows of the others.

use rand::RngExt;

use super::coverage::{Coverage, blocks_with_fewer, likeness, weight};
use super::disk::{Disk, keep_best, overlap, spans};
use super::layout::{self, Holder, Step};
use super::second_holders::ThinBlocks;
use super::{slide, supply};
use crate::{Advert, NodeId, PeerState, Rng, Span};

/// A joining peer keeps its choice unless another span has become this many times better.
const RECHOOSE_GAIN: f32 = 1.2;
/// Enough to spread a herd over all of a model.
const MAX_RIVALS: usize = 12;
/// A move takes the peer out of service for a while, and costs each of its sessions a replay. So the new span must be
/// worth this many times the old one.
const IDLE_MOVE_GAIN: f32 = 2.0;
const BUSY_MOVE_GAIN: f32 = 6.0;
/// To an idle peer, a block that is short of KV cache outweighs any gap in its neighbourhood's chains.
const SHORTAGE_WORTH: f32 = 4.0;
/// About one peer in this many has joined too recently for the DHT to show it.
const UNSEEN_ONE_IN: usize = 100;
/// Where one peer sees a reason to move, about one in this many may have an intent that the DHT has yet to show.
const MOVING_ONE_IN: usize = 8;

/// What a peer knows when it chooses.
pub(super) struct Situation<'a> {
    pub me: &'a Advert,
    /// The live peers.
    pub others: Vec<&'a Advert>,
    pub blocks: u16,
    pub position_bytes: u32,
    /// How many replicas sessions depend on here.
    pub replicas: usize,
    /// Whether to aim for whole chains in the peer's own region.
    pub is_regional: bool,
    /// Whether `others` comes from the DHT alone, and so lacks the latest choices.
    pub is_stale: bool,
    pub disk: Disk,
    /// Whether the peer has run before. If not, the weights on its disk may be those of a peer that shares the folder.
    pub has_run_before: bool,
}

/// What to make of other peers' intents.
#[derive(Clone, Copy, PartialEq)]
enum Intents {
    /// A peer counts in both places. Otherwise others would rush to fill gaps that it never leaves.
    MayComeTrue,
    /// Those of peers with lower ids come true, and the rest do not.
    LowerIdsWin,
    /// The same within this span. Those who want other blocks may get them.
    LowerIdsWinIn(Span),
    /// Any intent may yet be dropped, so nobody gives up blocks on the strength of intents alone.
    Ignored,
}

impl<'a> Situation<'a> {
    /// The span of `len` blocks that a joining peer should announce.
    pub fn first_span(&self, len: u16, rng: &mut Rng) -> Span {
        let shortlist = self.shortlist(len);
        if !self.is_stale {
            return self.coverage(Intents::MayComeTrue).best_of(&shortlist, len, rng);
        }
        // A DHT that shows no holders may be hiding a whole swarm that is starting.
        let is_blind = self.others.iter().all(|other| other.span.is_empty() && other.next.is_none());
        let unseen =
            if is_blind { self.blocks.div_ceil(len).into() } else { self.others.len() / UNSEEN_ONE_IN };
        self.best_after_rivals(&shortlist, len, unseen, rng)
    }

    /// Another span for a joining peer that has announced `target`, if peers with lower ids have taken that.
    pub fn rechoose(&self, target: Span, rng: &mut Rng) -> Option<Span> {
        let (view, shortlist) = (self.coverage(Intents::LowerIdsWinIn(target)), self.shortlist(target.len()));
        let best = view.best_of(&shortlist, target.len(), rng);
        let is_better = view.worth_to_newcomer(best) > RECHOOSE_GAIN * view.worth_to_newcomer(target);
        // Once seams decide, a peer may have built on any intent, and only its like would choose as it does.
        let rivalry = |other: &&Advert| match weight(self.me, other, target, self.position_bytes) {
            weight if view.has_seams() => likeness(weight),
            _ => 1.0,
        };
        let rivals = self.others.iter().filter(|other| other.next.is_some_and(|next| next.overlaps(target)));
        let rivals = rivals.map(rivalry).sum::<f32>().round() as usize;
        (!self.is_stale && is_better)
            .then(|| self.best_after_rivals(&shortlist, target.len(), rivals.min(MAX_RIVALS), rng))
    }

    /// A span that is worth moving to, for a peer that serves.
    pub fn better_span(&self, rng: &mut Rng) -> Option<Span> {
        let best = self.best_single_move(rng);
        let Some((mover, place)) = self.way_past_pinned_peers(|_| true) else { return best };
        best.filter(|&best| self.step_to_one_chain(best, |_| true).is_some())
            .or((mover == self.me.contact.id).then_some(place))
    }

    /// Whether an announced move is still worth making, now that the rivals' intents are known.
    pub fn is_still_better(&self, target: Span) -> bool {
        let goes = |other: &Advert| other.contact.id < self.me.contact.id || is_under_way(other);
        match self.way_past_pinned_peers(goes) {
            Some(step) if step == (self.me.contact.id, target) => true,
            Some(_) if self.step_to_one_chain(target, goes).is_none() => false,
            _ => self.is_still_a_gain(target),
        }
    }

    fn best_single_move(&self, rng: &mut Rng) -> Option<Span> {
        let step = self.step_to_two_chains();
        if let Some(Step::Move(mover, target)) = step {
            return self.is_next(mover).then_some(target);
        }
        if !self.is_redundant() {
            return self.slide(Intents::MayComeTrue);
        }
        let coverage = self.coverage(Intents::MayComeTrue);
        let (len, thin) = (self.me.span.len(), self.thin_blocks(Intents::MayComeTrue));
        // Intents take long to show in the DHT. If all who see a gap chose the worst, one would be closed in that time.
        let rivals = if self.is_stale { (self.others.len() / MOVING_ONE_IN).min(MAX_RIVALS) } else { 0 };
        Some(coverage.best(len, rng))
            .filter(|&best| self.is_worth_moving(&coverage, best))
            .map(|best| if rivals > 1 { self.best_after_rivals(&[], len, rivals, rng) } else { best })
            .filter(|&best| self.is_worth_moving(&coverage, best))
            .filter(|&best| step.is_none() || self.keeps_two_chains(best))
            .filter(|&best| !thin.grow_by(self.me.span, best))
            .or_else(|| (self.replicas == 0).then(|| thin.best_move(self.me.span, self.blocks, rng))?)
    }

    fn is_still_a_gain(&self, target: Span) -> bool {
        match self.step_to_two_chains() {
            Some(Step::Move(mover, place)) => return self.is_next(mover) && place == target,
            Some(Step::Done) if !self.keeps_two_chains(target) => return false,
            _ => {}
        }
        if !self.is_redundant() {
            return self.slide(Intents::LowerIdsWin) == Some(target);
        }
        [Intents::LowerIdsWin, Intents::Ignored].into_iter().all(|intents| {
            let (own, thin) = (self.me.span, self.thin_blocks(intents));
            self.replicas == 0 && thin.shrink_by(own, target)
                || !thin.grow_by(own, target) && self.is_worth_moving(&self.coverage(intents), target)
        })
    }

    /// Whether each of this peer's blocks has another serving holder.
    pub fn is_redundant(&self) -> bool {
        let serving = self.others.iter().filter(|other| other.state == PeerState::Serving);
        blocks_with_fewer(1, self.me.span, serving.map(|other| other.span)).is_empty()
    }

    /// For a peer that is fetching its span: one on its disk that the swarm lacks, and that is worth breaking off for.
    pub fn stored_span_to_rescue(&self) -> Option<Span> {
        let (unserved, unclaimed) = (self.unserved(), self.unclaimed());
        let lacking = if overlap(self.me.span, &unserved) == 0 { unserved } else { unclaimed };
        let mut spans = self.disk.fullest_spans(self.me.span.len(), self.blocks);
        // The blocks that it is about to load are no reason to go elsewhere.
        let gains = |span: Span| overlap(span, &lacking) > overlap(span.intersect(self.me.span), &lacking);
        spans.retain(|&span| !self.disk.needs_fetch(span) && gains(span));
        let elsewhere = spans.into_iter().max_by_key(|&span| overlap(span, &lacking));
        elsewhere.or_else(|| self.stored_part_to_serve())
    }

    /// The longest run of its span that is on its disk, if that has all of the span's blocks that nobody else has loaded.
    fn stored_part_to_serve(&self) -> Option<Span> {
        let (own, unserved) = (self.me.span, self.unserved());
        let parts = (1..own.len()).rev().flat_map(|len| spans(len, self.blocks));
        let part = parts.filter(|&it| own.covers(it)).find(|&it| self.disk.stored_of(it) == it.len())?;
        (overlap(part, &unserved) == overlap(own, &unserved).max(1)).then_some(part)
    }

    /// The spans that a joining peer chooses among for its disk's sake. If there are none, it chooses among all.
    ///
    /// A peer that comes back always begins with what it has, since the holes that it sees may be those of peers that are
    /// about to come back too. If other blocks go on needing it much more, it moves like any other peer.
    fn shortlist(&self, len: u16) -> Vec<Span> {
        let mut spans = self.disk.fullest_spans(len, self.blocks);
        let Some(&any) = spans.first() else { return spans };
        let (unserved, unclaimed) = (self.unserved(), self.unclaimed());
        let closes_hole = spans.iter().any(|&span| overlap(span, &unclaimed) > 0);
        let is_of_use = 2 * self.disk.stored_of(any) >= any.len() && (closes_hole || unclaimed.is_empty());
        if !self.has_run_before && !is_of_use {
            return Vec::new();
        }
        if let Some(last) = self.disk.last_span {
            keep_best(&mut spans, |span| overlap(span.intersect(last), &unserved));
        }
        // A peer that is loading may have hours of fetching ahead. But a herd must not all go to its aid.
        if !closes_hole && !self.is_among_joiners() {
            keep_best(&mut spans, |span| overlap(span, &unserved));
        }
        spans
    }

    /// Whether other peers are choosing their first spans just now.
    pub fn is_among_joiners(&self) -> bool {
        self.others.iter().any(|other| other.span.is_empty() && other.next.is_some())
    }

    /// The blocks that no other peer has loaded.
    fn unserved(&self) -> Vec<Span> {
        let loaded = self.others.iter().filter(|other| !other.state.is_loading());
        blocks_with_fewer(1, Span::new(0, self.blocks), loaded.map(|other| other.span))
    }

    /// The blocks that no other peer holds, loads or means to take.
    fn unclaimed(&self) -> Vec<Span> {
        let claims = self.whereabouts(Intents::MayComeTrue).map(|(span, _)| span);
        blocks_with_fewer(1, Span::new(0, self.blocks), claims)
    }

    fn thin_blocks(&self, intents: Intents) -> ThinBlocks {
        let spans = |intents| Vec::from_iter(self.whereabouts(intents).map(|(span, _)| span));
        if intents != Intents::LowerIdsWin {
            return ThinBlocks::new(self.blocks, &spans(intents));
        }
        // Most of a herd will stay where it is, so the blocks that it holds must not pass for deserted.
        let mut ahead = Vec::from_iter(
            self.others.iter().filter(|it| it.contact.id < self.me.contact.id && !is_under_way(it)),
        );
        ahead.sort_by_key(|other| other.contact.id);
        let rivals = ahead.into_iter().filter_map(|other| Some((other.span, other.next?)));
        ThinBlocks::after(self.blocks, spans(Intents::Ignored), self.me.span, rivals)
    }

    /// The next move that leads to a whole chain, if there is a hole. No overlap can slide past a pinned peer, so there a move that
    /// fills a part of the hole may leave no way to fill the rest.
    fn way_past_pinned_peers(&self, goes: impl Fn(&Advert) -> bool) -> Option<(NodeId, Span)> {
        self.others.iter().find(|other| other.pinned && !other.span.is_empty())?;
        match self.step_to_one_chain(self.me.span, goes)? {
            Step::Move(mover, place) => Some((mover, place)),
            Step::Done => None,
        }
    }

    /// With this peer at `own`, and each other that `goes` where it intends to.
    fn step_to_one_chain(&self, own: Span, goes: impl Fn(&Advert) -> bool) -> Option<Step> {
        let place = |other: &Advert| other.next.filter(|_| goes(other)).unwrap_or(other.span);
        let holders = self.others.iter().map(|other| Holder::new(other, place(other)));
        layout::step_to_one_chain(holders.chain([Holder::new(self.me, own)]).collect(), self.blocks)
    }

    /// It takes several moves that gain nothing by themselves, so it waits until no session would pay for them.
    fn step_to_two_chains(&self) -> Option<Step> {
        let serving = self.others.iter().filter(|other| other.state == PeerState::Serving);
        let held = serving.map(|other| other.span).chain([self.me.span]);
        let is_idle = self.replicas == 0 && self.others.iter().all(|other| other.load.sessions == 0);
        if !is_idle || !blocks_with_fewer(1, Span::new(0, self.blocks), held).is_empty() {
            return None;
        }
        let holders = self.others.iter().map(|other| Holder::new(other, other.next.unwrap_or(other.span)));
        layout::step_to_two_chains(holders.chain([Holder::new(self.me, self.me.span)]).collect(), self.blocks)
    }

    /// Whether this peer is the `mover`, and all the others are at rest.
    fn is_next(&self, mover: NodeId) -> bool {
        let is_at_rest = |other: &&Advert| {
            other.next.is_none() && (other.state == PeerState::Serving || other.span.is_empty())
        };
        mover == self.me.contact.id && self.others.iter().all(is_at_rest)
    }

    fn keeps_two_chains(&self, target: Span) -> bool {
        let others = self.others.iter().map(|other| other.next.unwrap_or(other.span));
        blocks_with_fewer(2, self.me.span, others.chain([target])).is_empty()
    }

    fn is_worth_moving(&self, coverage: &Coverage, target: Span) -> bool {
        let gain = if self.replicas == 0 { IDLE_MOVE_GAIN } else { BUSY_MOVE_GAIN };
        coverage.is_better_by(gain, target, self.me.span)
    }

    fn slide(&self, intents: Intents) -> Option<Span> {
        let planned = self.whereabouts(intents).map(|(span, _)| span).chain([self.me.span]);
        let holes = blocks_with_fewer(1, Span::new(0, self.blocks), planned);
        slide::towards_hole(self.me.span, &self.others, &holes, self.blocks)
    }

    /// Up to `rivals` peers are choosing at the same moment from the same facts, and would all pick the same span. So
    /// each supposes that a random number of the others have picked first.
    fn best_after_rivals(&self, shortlist: &[Span], len: u16, rivals: usize, rng: &mut Rng) -> Span {
        let mut taken: Vec<_> = self.with_weights(Intents::MayComeTrue).collect();
        for _ in 0..rng.random_range(1..=rivals.max(1)) {
            taken.push((Coverage::new(self.blocks, taken.iter().copied()).best_of(shortlist, len, rng), 1.0));
        }
        taken.last().expect("at least one span was picked").0
    }

    /// Where the other peers will be.
    fn whereabouts(&self, intents: Intents) -> impl Iterator<Item = (Span, &'a Advert)> {
        self.others.iter().flat_map(move |&other| {
            let is_ahead = intents == Intents::LowerIdsWin && other.contact.id < self.me.contact.id;
            let is_going = other.next.is_some() && is_ahead || is_under_way(other);
            let may_go = |next: Span| match intents {
                // A joining peer closes a gap at no cost, and most of those that would move there then stay.
                _ if self.me.span.is_empty() && !other.span.is_empty() => false,
                Intents::MayComeTrue => true,
                Intents::LowerIdsWinIn(span) => other.contact.id < self.me.contact.id || !next.overlaps(span),
                Intents::LowerIdsWin | Intents::Ignored => false,
            };
            let next = other.next.filter(|&next| is_going || may_go(next));
            next.into_iter().chain((!is_going).then_some(other.span)).map(move |span| (span, other))
        })
    }

    fn with_weights(&self, intents: Intents) -> impl Iterator<Item = (Span, f32)> {
        // A peer with sessions moves only for the whole swarm's sake, and leaves its neighbourhood to newcomers.
        let is_regional = self.is_regional && self.replicas == 0;
        self.whereabouts(intents).map(move |(span, other)| {
            (span, if is_regional { weight(self.me, other, span, self.position_bytes) } else { 1.0 })
        })
    }

    fn coverage(&self, intents: Intents) -> Coverage {
        let shortages = supply::shortages(self.blocks, self.me.cache_positions, self.whereabouts(intents));
        // Each of its own sessions would need a replay, in a swarm that is short already.
        let weight = SHORTAGE_WORTH / (1.0 + self.replicas as f32);
        let coverage = Coverage::new(self.blocks, self.with_weights(intents))
            .with_need(shortages.into_iter().map(|it| weight * it));
        // A joining peer has to load something anyway. Moving others for this too would nearly treble the moves.
        if self.me.span.is_empty() { coverage.wary_of_sole_holders() } else { coverage }
    }
}

/// Whether a peer has begun to carry its intent out. One that serves, and whose intent is longer than its span, is in the middle of a slide.
fn is_under_way(peer: &Advert) -> bool {
    peer.next.is_some_and(|next| match peer.state {
        PeerState::Serving => next.len() > peer.span.len(),
        state => state == PeerState::Draining,
    })
}
