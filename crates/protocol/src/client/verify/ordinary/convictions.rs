//! How an ordinary session follows its client's [convictions](reputation), whichever session's test has brought them about.

use super::Ordinary;
use super::disputes::distrust;
use crate::client::pipeline::Pipeline;
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::client::verify::{Scene, reputation};
use crate::{NodeId, SessionEvent, Time};

impl Ordinary {
    /// Reports those that have failed its own test, and drops all that are convicted.
    pub(super) fn follow_convictions(&mut self, scene: &mut Scene<'_>) {
        let mut caught = self.test.as_mut().map(|test| std::mem::take(&mut test.failed)).unwrap_or_default();
        caught.dedup();
        for &liar in &caught {
            tracing::debug!(session = scene.progress.id.0, ?liar, "a peer failed the known-answer test");
            self.convict(scene.now, scene.shared, liar);
        }
        let (known, reputation) = (self.liars.len(), &scene.shared.reputation);
        self.liars.retain(|&peer, &mut had_a_part| had_a_part || reputation.is_convicted(peer));
        if self.liars.len() < known {
            scene.pipeline.replan_by(scene.now);
        }
        let is_news = |peer: &NodeId| {
            self.liars.get(peer).is_none_or(|&had_a_part| !had_a_part && caught.contains(peer))
        };
        for liar in Vec::from_iter(reputation.convicted().filter(is_news)) {
            let has_a_part = caught.contains(&liar) || self.has_used(scene.pipeline, liar);
            self.liars.insert(liar, has_a_part);
            if has_a_part {
                self.drop_liar(scene, liar);
            }
        }
        if scene.pipeline.meets_a_shortage() {
            reputation::retest(scene.now, scene.shared);
        }
    }

    /// A peer that has been silent while holders that agree outvoted its tokens must pass the test before it serves again.
    pub(super) fn convict_the_disproved(&self, now: Time, shared: &mut Shared) {
        let Some(test) = &self.test else { return };
        let known = test.known();
        for (peer, blocks) in self.standing.questioned() {
            if shared.detector.is_suspect(peer)
                && self.standing.is_outvoted(peer, blocks)
                && blocks.blocks().all(|block| known.contains_key(&block))
                && !test.has_marked(peer, blocks)
            {
                self.convict(now, shared, peer);
            }
        }
    }

    fn convict(&self, now: Time, shared: &mut Shared, peer: NodeId) {
        shared.reputation.convict(now, peer, self.test.iter().flat_map(|test| test.known()).collect());
        shared.prefix_cache.forget(peer);
    }

    fn has_used(&self, pipeline: &Pipeline, peer: NodeId) -> bool {
        self.standing.involves(peer)
            || pipeline.replicas().any(|it| it.peer() == peer)
            || self.new_hops.iter().any(|hop| hop.0 == peer)
    }

    fn drop_liar(&mut self, scene: &mut Scene<'_>, liar: NodeId) {
        let (now, shared, pipeline) = (scene.now, &mut *scene.shared, &mut *scene.pipeline);
        self.events.push(SessionEvent::Liar(liar));
        distrust(now, shared, &[liar]);
        if pipeline.route().iter().any(|hop| hop.peer == liar) {
            let is_honest = |peer: &NodeId| !self.liars.contains_key(peer);
            let hops = Vec::from_iter(pipeline.route().iter().map(|hop| hop.peer).filter(is_honest));
            shared.reputation.disputants.clear(&hops);
            let others = pipeline.replicas().map(Replica::peer).filter(is_honest);
            others.for_each(|peer| shared.reputation.on_acquittal(peer));
        }
        self.standing.on_conviction(now, liar);
        if pipeline.replicas().any(|it| it.peer() == liar && it.provenance.was_shown()) {
            self.doubts.on_dispute(now, vec![liar]);
            self.restart(scene);
        } else {
            pipeline.purge(now, shared, scene.progress, liar);
        }
    }
}
