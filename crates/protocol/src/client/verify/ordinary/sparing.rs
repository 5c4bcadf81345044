//! Which peers an ordinary session does without, and which of the doubted it cannot spare.

use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;

use super::doubts::leave_out;
use super::{Ordinary, first_hole};
use crate::client::pipeline::Pipeline;
use crate::client::progress::WaitReason;
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::client::verify::holders::holders;
use crate::client::verify::{Scene, reputation};
use crate::limits::{LONGEST_STUCK_HOP, MISSED_ANSWER_PATIENCE};
use crate::random::Mechanism;
use crate::routing::holes;
use crate::time::to_ms;
use crate::{NodeId, Span};

impl Ordinary {
    pub fn lacks_holders(&self) -> bool {
        self.is_starved
    }

    /// If it lacks holders that it may use, blocks whose holders have all lied or been contradicted.
    pub fn missing_holder(&self, shared: &Shared, pipeline: &Pipeline) -> Option<Span> {
        let starved = self.starved(shared, pipeline)?;
        let sound = holders(shared, 0).filter(|it| !self.is_discredited(it.0));
        let short = holes(pipeline.blocks(), sound.map(|it| it.1));
        short.iter().find(|it| it.overlaps(starved)).or(short.first()).copied()
    }

    /// The blocks of which it needs one more holder, to decide a dispute or to do without a liar.
    pub fn wanted_holder(&self, shared: &Shared, pipeline: &Pipeline) -> Option<Span> {
        if !self.is_on_trial {
            return self.missing_holder(shared, pipeline).filter(|_| !self.liars.is_empty());
        }
        let is_fresh = |peer| !self.doubts.was_in_dispute(peer) && !self.is_discredited(peer);
        first_hole(pipeline.blocks(), holders(shared, 0).filter(|it| is_fresh(it.0)))
    }

    pub fn still_lacks(&self, shared: &Shared, blocks: Span) -> bool {
        let is_trusted = |peer| !self.liars.contains_key(&peer) && !self.doubts.was_in_dispute(peer);
        self.is_starved || first_hole(blocks, holders(shared, 0).filter(|it| is_trusted(it.0))).is_some()
    }

    /// The peers that it must not use.
    pub(super) fn barred(&self) -> FxHashSet<NodeId> {
        let questioned = self.standing.questioned().map(|hop| hop.0);
        self.liars.keys().copied().chain(questioned).chain(self.doubts.barred()).collect()
    }

    /// A session that lacks holders, or whose hop is stuck, gets back the doubted peers that the swarm cannot spare.
    pub(super) fn take_back_the_needed(&mut self, scene: &mut Scene<'_>) {
        self.unbar_if_others_are_full(scene);
        let (now, shared, pipeline) = (scene.now, &mut *scene.shared, &*scene.pipeline);
        self.is_starved = self.starved(shared, pipeline).is_some();
        let mut stuck = self.stuck_peers(shared, pipeline);
        if !self.is_starved && stuck.is_empty() {
            return;
        }
        shared.discovery.refresh(now);
        let sound = holders(shared, self.needed_positions).filter(|it| !self.is_discredited(it.0));
        let mut holders = Vec::from_iter(sound);
        let suffice = |holders: &[_]| first_hole(pipeline.blocks(), holders.iter().copied()).is_none();
        if !self.is_starved {
            // A hop and its source are blamed together, and the swarm may be able to spare only one.
            stuck.shuffle(shared.random.of(Mechanism::Partitions));
            stuck.retain(|&peer| leave_out(&mut holders, peer, suffice));
            if stuck.is_empty() {
                return reputation::retest(now, shared);
            }
        }
        if !suffice(&holders) {
            // The pipeline asks only after the holders of the first blocks that it lacks.
            shared.probe_silent_holders(now, pipeline.blocks());
            return reputation::retest(now, shared);
        }
        // Going back to a liar throws away all that the honest hops have computed, and one that has just become a suspect may only be late.
        let has_just_missed =
            |peer| shared.detector.suspicion(peer).is_some_and(|it| now - it.since < MISSED_ANSWER_PATIENCE);
        if pipeline.is_across_a_cut(now) && pipeline.replicas().map(Replica::peer).any(has_just_missed) {
            return;
        }
        self.is_starved = true;
        if !pipeline.route().iter().map(|hop| hop.peer).any(has_just_missed) {
            self.doubts.leave_out(&mut holders, suffice);
            holders.retain(|it| self.doubts.is_barred(it.0));
            self.unbar_rested(scene, holders);
        }
    }

    /// Most of the doubted are honest, so a session that all others have refused tries the least doubted.
    fn unbar_if_others_are_full(&mut self, scene: &mut Scene<'_>) {
        let (shared, pipeline) = (&*scene.shared, &*scene.pipeline);
        if let WaitReason::Refused { blocks, .. } = pipeline.wait_reason(shared, scene.progress.length())
            && self.starved(shared, pipeline).is_none()
        {
            let is_barred = |it: &(NodeId, Span)| it.1.overlaps(blocks) && self.doubts.is_barred(it.0);
            let mut barred = Vec::from_iter(holders(shared, self.needed_positions).filter(is_barred));
            self.doubts.leave_out(&mut barred, |others| !others.is_empty());
            self.unbar_rested(scene, barred);
        }
    }

    fn unbar_rested(&mut self, scene: &mut Scene<'_>, holders: Vec<(NodeId, Span)>) {
        let peers = holders.into_iter().map(|it| it.0);
        let rested = Vec::from_iter(peers.filter(|&peer| self.doubts.has_rested(scene.now, peer)));
        if !rested.is_empty() {
            self.doubts.unbar(&rested);
            scene.pipeline.replan_by(scene.now);
        }
    }

    /// Blocks that the `pipeline` lacks and that have holders, but none that it may use.
    fn starved(&self, shared: &Shared, pipeline: &Pipeline) -> Option<Span> {
        self.out_of_reach(shared, pipeline.gaps(shared), None)
    }

    /// The peers that answer and yield nothing, and that it may not replace by any of their blocks' other holders.
    fn stuck_peers(&self, shared: &Shared, pipeline: &Pipeline) -> Vec<NodeId> {
        let stuck = pipeline.replicas().filter(|it| {
            it.is_active()
                && it.delays.stuck_ms() >= to_ms(LONGEST_STUCK_HOP)
                && self.out_of_reach(shared, vec![it.span], Some(it.peer())).is_some()
        });
        stuck.map(Replica::peer).collect()
    }

    /// Those of `gaps` that have holders `besides` one, but none that it may use.
    fn out_of_reach(&self, shared: &Shared, gaps: Vec<Span>, besides: Option<NodeId>) -> Option<Span> {
        let barred = (!gaps.is_empty()).then(|| self.barred()).filter(|barred| !barred.is_empty())?;
        let (barred, usable): (Vec<_>, Vec<_>) = holders(shared, self.needed_positions)
            .filter(|&(peer, _)| Some(peer) != besides)
            .partition(|(peer, _)| barred.contains(peer));
        let mut lacking = gaps.into_iter().flat_map(|gap| holes(gap, usable.iter().map(|&(_, span)| span)));
        lacking.find(|&hole| barred.iter().any(|(_, span)| span.overlaps(hole)))
    }

    fn is_discredited(&self, peer: NodeId) -> bool {
        self.liars.contains_key(&peer) || self.standing.questions(peer)
    }
}
