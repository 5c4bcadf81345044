//! How a session that has lost its witness in some blocks takes a second holder back.
//!
//! A *recruit* is a new pipeline that computes everything again from the tokens. No token waits for it. Once it has caught up, it becomes
//! the second side. Those blocks stay named as unverified, since nobody has vouched for the tokens in between.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::Verifier;
use super::disputes::{LONGEST_DISPUTE, holders};
use super::fallback::room;
use super::known_answers::KnownAnswers;
use super::side::Side;
use crate::client::pipeline::Exclusions;
use crate::client::progress::Progress;
use crate::client::session::window;
use crate::client::shared::Shared;
use crate::client::sole_holders::SoleHolders;
use crate::limits::{EXPIRY_PERIOD, NOTICE_AFTER};
use crate::{Class, Message, NodeId, Time};

/// A recruit has caught up once the session would wait no longer than this for it.
const CAUGHT_UP_MS: f32 = 1000.0;
/// A recruit has this long to find its hops. Each recruit puts the next off by this much more, as each costs a replay.
const RECRUIT_PATIENCE: Duration = Duration::from_secs(10);

/// Only a session that has lost a witness, or outgrown a sole holder, has this.
#[derive(Default)]
pub(super) struct Recruiting {
    pub recruit: Option<Recruit>,
    /// The sole holders that it had before the last recruit became a side.
    pub before: SoleHolders,
    tries: u32,
    next_look: Time,
}

pub(super) struct Recruit {
    pub side: Side,
    /// The sole holders that would be left.
    sole: SoleHolders,
    /// The index of the side that it would be held against.
    partner: usize,
    /// Where its outputs begin.
    first_output: u32,
    started: Time,
}

impl Recruit {
    pub fn on_message(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        from: NodeId,
        message: &Message,
    ) {
        let progress = in_background(now, shared, progress);
        self.side.pipeline.on_message(now, shared, &progress, from, message);
    }

    /// Whether it contradicts the delivered tokens, and the known-answer test has had time to show who is wrong.
    fn dissents(&self, now: Time) -> bool {
        self.side.pipeline.dispute.is_some() && now - self.started >= LONGEST_DISPUTE
    }

    fn has_caught_up(&self, progress: &Progress<'_>) -> bool {
        let (pipeline, end) = (&self.side.pipeline, self.side.pipeline.outputs().end());
        let lag = progress.length().saturating_sub(end + progress.window);
        pipeline.dispute.is_none()
            && end > self.first_output
            && lag as f32 * pipeline.forecast.token_ms <= CAUGHT_UP_MS
    }
}

impl Verifier {
    /// Whether it has lost a witness in blocks that may have a second holder again.
    pub fn may_regain_witness(&self, shared: &Shared) -> bool {
        let mut unverified = self.sole.iter().flat_map(|(_, span)| span.blocks());
        self.recruiting.is_some()
            && unverified.any(|block| shared.census.sole_holder_for(block, self.least_cache).is_none())
    }

    pub(super) fn recruit(&self) -> Option<&Recruit> {
        self.recruiting.as_ref()?.recruit.as_ref()
    }

    pub(super) fn recruit_mut(&mut self) -> Option<&mut Recruit> {
        self.recruiting.as_mut()?.recruit.as_mut()
    }

    /// Starts a recruit, gives one up, or makes it a side.
    pub(super) fn review_recruit(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>) {
        let is_calm = progress.delivered > 0
            && self.sides.len() == self.quorum
            && self.dispute_ends.is_none()
            && self.unsure_since.is_none();
        let Some(mut state) = self.recruiting.take_if(|_| is_calm) else { return };
        // The room that it lacks may be taken by the very side that the recruit would replace.
        let is_cramped = self.quorum > 1
            && now - progress.waiting_since >= NOTICE_AFTER
            && self.sides.iter().any(|side| side.pipeline.lacks_room());
        if let Some(recruit) = state.recruit.take_if(|it| {
            is_cramped && it.side.pipeline.dispute.is_none() || it.dissents(now) || it.has_caught_up(progress)
        }) {
            state.before = self.sole.clone();
            self.enlist(now, shared, progress, recruit);
            state.next_look = now + RECRUIT_PATIENCE * state.tries;
        } else if now >= state.next_look {
            let rest = if let Some(mut failed) =
                state.recruit.take_if(|it| !it.side.pipeline.gaps(shared).is_empty())
            {
                failed.side.pipeline.close(now, shared, |_| false);
                RECRUIT_PATIENCE * state.tries
            } else if state.recruit.is_some() {
                RECRUIT_PATIENCE
            } else {
                state.recruit =
                    (0..self.quorum).find_map(|partner| self.new_recruit(now, shared, progress, partner));
                state.tries += u32::from(state.recruit.is_some());
                if state.recruit.is_some() {
                    self.known_answers
                        .get_or_insert_with(|| Box::new(KnownAnswers::new(shared.config.model.blocks)));
                    RECRUIT_PATIENCE
                } else {
                    EXPIRY_PERIOD
                }
            };
            state.next_look = now + rest;
        }
        self.recruiting = Some(state);
    }

    /// Says when to be called again.
    pub(super) fn advance_recruit(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
    ) -> Option<Time> {
        let peers = self.barred_beside(self.recruit()?.partner);
        let Recruit { side, sole, .. } = self.recruit_mut()?;
        let reserved = sole.iter().map(|(peer, span)| (Some(peer), span)).collect();
        side.pipeline.excluded = Exclusions { peers, reserved, ..Exclusions::default() };
        let progress = in_background(now, shared, progress);
        let wake = side.pipeline.dispute.is_none().then(|| side.pipeline.advance(now, shared, &progress));
        side.claim_route(sole);
        wake
    }

    pub(super) fn dismiss_recruit(&mut self, now: Time, shared: &mut Shared) {
        if let Some(mut recruit) = self.recruiting.as_mut().and_then(|it| it.recruit.take()) {
            recruit.side.pipeline.close(now, shared, |_| false);
        }
    }

    /// A recruit beside the side `partner`, if other peers hold all the verified blocks and some more.
    fn new_recruit(
        &self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        partner: usize,
    ) -> Option<Recruit> {
        let (barred, blocks) = (self.barred_beside(partner), self.lead().blocks());
        // A witness that is only welcome must not set the session a new limit.
        let is_needed = self.needs_more_holders(now, shared, progress);
        let positions = if is_needed { progress.expected_length() } else { progress.request.positions() };
        let others = Vec::from_iter(holders(shared, positions).filter(|(peer, _)| !barred.contains(peer)));
        let is_held = |block| others.iter().any(|(_, span)| span.contains(block));
        let sole = SoleHolders::new(blocks, |block| self.sole.of(block).filter(|_| !is_held(block)));
        let is_possible = sole != self.sole
            && blocks.blocks().all(|block| is_held(block) || sole.of(block).is_some())
            && (self.quorum > 1 || room(shared, &sole, 2).is_none_or(|most| most.positions >= positions));
        is_possible.then(|| {
            let pipeline = self.sides[partner].pipeline.restarted(now, shared, progress);
            Recruit {
                first_output: pipeline.outputs().end(),
                side: Side::new(pipeline, true),
                sole,
                partner,
                started: now,
            }
        })
    }

    /// Makes a recruit the second side, unless its partner has meanwhile used one of its peers.
    fn enlist(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>, recruit: Recruit) {
        let Recruit { mut side, sole, partner, .. } = recruit;
        let barred = self.barred_beside(partner);
        if side.checked_peers(&sole).any(|peer| barred.contains(&peer)) {
            return drop(side.pipeline.close(now, shared, |_| false));
        }
        // Nobody has checked its outputs so far, and later pipelines would be held to them.
        side.pipeline.fall_in_with(now, shared, progress, &self.sides[partner].pipeline);
        let checked = self.sole.iter().filter(|&(peer, span)| !sole.trusts(peer, span));
        self.sides[partner].peers.extend(checked.map(|(peer, _)| peer));
        if self.quorum == 1 {
            // Its replicas were opened to run further ahead than a chain with a witness may.
            self.lead_mut().cut_back(now, shared, progress);
            self.sides.push(side);
        } else {
            std::mem::replace(&mut self.sides[1 - partner], side).pipeline.close(now, shared, |_| false);
        }
        self.known_answers.get_or_insert_with(|| Box::new(KnownAnswers::new(shared.config.model.blocks)));
        self.shown.retain(|_, side| *side == partner);
        (self.sole, self.quorum, self.is_rerouted) = (sole, 2, true);
        self.pipelines().for_each(|pipeline| pipeline.replan_by(now));
    }

    /// The peers that cannot vouch for the side `partner`.
    fn barred_beside(&self, partner: usize) -> FxHashSet<NodeId> {
        let sole = self.sole.iter().map(|(peer, _)| peer);
        // A sole holder that has been relieved may still be in its route.
        let hops = self.sides[partner].pipeline.route().iter().map(|hop| hop.peer);
        self.sides[partner]
            .checked_peers(&self.sole)
            .chain(hops)
            .chain(sole)
            .chain(self.liars.keys().copied())
            .collect()
    }
}

/// What a recruit is told of its session. It is urgent only while that is stalled.
fn in_background<'a>(now: Time, shared: &Shared, progress: &Progress<'a>) -> Progress<'a> {
    let class = if now - progress.waiting_since < NOTICE_AFTER { Class::Background } else { progress.class };
    Progress { class, chains: 2, window: window(&shared.config, 2), may_start: true, ..*progress }
}
