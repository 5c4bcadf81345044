//! How an audit follows its client's [convictions](crate::client::verify::reputation), whichever session's test has brought them about.

use rustc_hash::FxHashSet;

use super::{Audit, Scene};
use crate::client::shared::Shared;
use crate::{NodeId, SessionEvent};

impl Audit {
    pub(super) fn has_new_convictions(&self, shared: &Shared) -> bool {
        !self.test.failed.is_empty() || shared.reputation.convicted().any(|it| !self.liars.contains_key(&it))
    }

    /// Reports those that have failed its own test, and drops all that are convicted. True if one may have spoilt the held tokens.
    pub(super) fn follow_convictions(&mut self, scene: &mut Scene<'_>) -> bool {
        let mut caught = std::mem::take(&mut self.test.failed);
        caught.sort_unstable();
        caught.dedup();
        // The test is also set to holders that have no part in the session. One that was known to lie when that began is no news then.
        caught.retain(|&liar| {
            tracing::debug!(session = scene.progress.id.0, ?liar, "a peer failed the known-answer test");
            let is_news = !(scene.shared.reputation.is_convicted(liar) && self.known_liars.contains(&liar));
            self.convict(scene, liar);
            is_news
        });
        let reputation = &scene.shared.reputation;
        let let_off = Vec::from_iter(self.liars.extract_if(|&peer, _| !reputation.is_convicted(peer)));
        let is_news = |peer: &NodeId| {
            self.liars.get(peer).is_none_or(|&had_a_part| !had_a_part && caught.contains(peer))
        };
        let convicted = Vec::from_iter(reputation.convicted().filter(is_news));
        if let_off.is_empty() && convicted.is_empty() {
            return false;
        }
        let pardoned =
            Vec::from_iter(let_off.into_iter().filter_map(|(peer, had_a_part)| had_a_part.then_some(peer)));
        self.discredited.extend(&pardoned);
        let mut is_spoilt = false;
        for liar in convicted {
            is_spoilt |= self.drop_liar(scene, liar, caught.contains(&liar));
        }
        if !pardoned.is_empty() {
            // It is taken back only for want of others.
            self.strikes.add_proven(&pardoned);
            self.bar(scene);
            self.test.repeat(scene.now);
        }
        self.exclude(scene);
        is_spoilt
    }

    pub(super) fn convict(&self, scene: &mut Scene<'_>, peer: NodeId) {
        scene.shared.reputation.convict(scene.now, peer, self.test.known());
        scene.shared.prefix_cache.forget(peer);
    }

    /// True if it may have spoilt the held tokens.
    fn drop_liar(&mut self, scene: &mut Scene<'_>, liar: NodeId, is_caught: bool) -> bool {
        let pipeline = &*scene.pipeline;
        let has_a_part =
            is_caught || pipeline.ledger.names(liar) || pipeline.replicas().any(|it| it.peer() == liar);
        self.liars.insert(liar, has_a_part);
        if !has_a_part {
            return false;
        }
        self.events.push(SessionEvent::Liar(liar));
        self.repaired_at = Some(scene.now);
        self.note_parties(scene, &[liar]);
        let accused =
            if self.accused.remove(&liar) { std::mem::take(&mut self.accused) } else { FxHashSet::default() };
        for &peer in &accused {
            self.discredited.remove(&peer);
            self.strikes.forgive(peer);
        }
        for peer in self.decide_against(scene, &[liar]).into_iter().chain(accused) {
            self.distrusted.remove(&peer);
            self.disputants.clear(&[peer]);
            scene.shared.reputation.disputants.clear(&[peer]);
            scene.shared.reputation.on_acquittal(peer);
        }
        scene.pipeline.ledger.disown(liar);
        scene.pipeline.close_spoilt(scene.now, scene.shared, scene.progress, |peer, _| peer == liar)
    }
}
