//! Whether a peer that serves should move. It does so only to lower the [`Score`], so peers that see the same swarm come to rest.

use std::cmp::Reverse;

use rand::seq::IteratorRandom;

use super::choice::{Intents, Situation};
use super::coverage::{Coverage, blocks_with_fewer};
use super::disk::spans;
use super::layout::Layout;
use super::search::{Way, way_to_whole_chains};
use crate::{Rng, Span};

/// A move takes the peer out of service for a while, and costs each of its sessions a replay. So the new span must be
/// worth this many times the old one.
const IDLE_MOVE_GAIN: f32 = 2.0;
const BUSY_MOVE_GAIN: f32 = 6.0;

/// Of a layout. Lower is better, and each field outweighs all that follow it.
#[derive(PartialEq, PartialOrd)]
struct Score {
    /// A hole stalls every session, so it goes before any one of them.
    no_holder: Lack,
    /// Whether the move to it strands one of the peer's sessions, or is not worth their replays.
    harms_sessions: bool,
    /// A sole holder has no standby, and in a public swarm no witness.
    no_second_holder: Lack,
    is_worth_more: Reverse<bool>,
}

/// A step that gains nothing by itself lowers this if it shortens the way. One that gains a part, and bars the way to the rest, raises it.
#[derive(PartialEq, PartialOrd)]
struct Lack {
    /// Of the shortest known [`Way`] to no such blocks.
    moves: usize,
    blocks: usize,
}

/// The swarm under one view of the others' intents.
pub(super) struct Outlook<'a> {
    situation: &'a Situation<'a>,
    /// The peer itself is its first holder.
    layout: Layout,
    way: Option<Way>,
    coverage: Coverage,
}

impl<'a> Outlook<'a> {
    pub fn new(situation: &'a Situation, intents: Intents) -> Outlook<'a> {
        let layout = situation.layout(intents);
        let way = way_to_whole_chains(&layout, situation.is_swarm_idle());
        Outlook { situation, layout, way, coverage: situation.coverage(intents) }
    }

    /// A span that lowers the score, if one of the few likely ones does.
    pub fn better_span(&self, rng: &mut Rng) -> Option<Span> {
        let (situation, is_better) = (self.situation, |span: &Span| self.is_better(*span));
        let step = self.way.filter(|way| way.mover == situation.me.contact.id).map(|way| way.place);
        let step = step.filter(|&place| situation.may_leave_for(place)).filter(is_better);
        if !situation.is_redundant() {
            // The way is one of several as short, and only each peer knows what is on its disk.
            let slide = || {
                self.over_blocks_with_fewer(1, rng)
                    .filter(|&it| situation.may_leave_for(it) && is_better(&it))
            };
            return step.or_else(|| self.layout.needs_slides().then(slide)?);
        }
        let worthiest = Some(self.coverage.best(situation.me.span.len(), rng)).filter(is_better);
        let worthiest = worthiest.map(|best| situation.spread_out(best, rng)).filter(is_better);
        worthiest.or_else(|| self.over_blocks_with_fewer(2, rng).filter(is_better)).or(step)
    }

    pub fn is_better(&self, target: Span) -> bool {
        self.layout.is_safe(0, target) && self.score(target) < self.score(self.situation.me.span)
    }

    /// Whether a move closes some of a hole, or is a step towards that.
    pub fn is_for_hole(&self, target: Span) -> bool {
        self.score(target).no_holder < self.score(self.situation.me.span).no_holder
    }

    /// With this peer at `place`.
    fn score(&self, place: Span) -> Score {
        let Situation { me, sessions, .. } = self.situation;
        let (layout, stays) = (&self.layout, place == me.span);
        let moves = self.way.and_then(|way| match way {
            _ if stays => Some(way.moves),
            _ if (way.mover, way.place) == (me.contact.id, place) => Some(way.moves - 1),
            _ => Some(
                way_to_whole_chains(&layout.clone().with(0, place), self.situation.is_swarm_idle())?.moves,
            ),
        });
        let lack = |blocks| Lack { moves: if blocks == 0 { 0 } else { moves.unwrap_or(usize::MAX) }, blocks };
        let [no_holder, no_second_holder] = layout.shortfall(0, place).map(lack);
        let is_ready = sessions.replicas == 0 && !self.situation.has_rested;
        let gain = if is_ready { IDLE_MOVE_GAIN } else { BUSY_MOVE_GAIN };
        let is_worth_more = self.coverage.is_better_by(gain, place, me.span);
        let harms_sessions =
            !stays && (sessions.replicas > 0 && !is_worth_more || self.situation.would_strand(place));
        Score { no_holder, harms_sessions, no_second_holder, is_worth_more: Reverse(is_worth_more) }
    }

    /// The span that leaves the least shortfall, over a random run of blocks with fewer than `enough` holders. All spare peers choose at once, and should spread out.
    fn over_blocks_with_fewer(&self, enough: u16, rng: &mut Rng) -> Option<Span> {
        let (own, blocks, layout) = (self.situation.me.span, self.situation.blocks, &self.layout);
        let moves = Vec::from_iter(spans(own.len(), blocks).filter(|&span| layout.is_of_use(0, span)));
        let rank = |span: &&Span| (layout.shortfall(0, **span), Reverse(span.intersect(own).len()));
        let best_over = |&run: &Span| moves.iter().filter(|span| span.overlaps(run)).min_by_key(rank);
        let thin = blocks_with_fewer(enough, Span::new(0, blocks), layout.holders.iter().map(|it| it.span));
        thin.iter().filter_map(best_over).choose(rng).copied()
    }
}
