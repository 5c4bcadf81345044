//! How a session follows its client's [convictions](super::reputation), whichever session's test has brought them about.

use super::side::Side;
use super::{Verifier, reputation};
use crate::client::progress::Progress;
use crate::client::shared::Shared;
use crate::{NodeId, SessionEvent, Time};

impl Verifier {
    /// Reports those that have failed its own test, and drops all that are convicted.
    pub(super) fn follow_convictions(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>) {
        let mut caught =
            self.known_answers.as_mut().map(|test| std::mem::take(&mut test.failed)).unwrap_or_default();
        caught.dedup();
        for &liar in &caught {
            tracing::debug!(session = progress.id.0, ?liar, "a peer failed the known-answer test");
            self.convict(now, shared, liar);
        }
        let known = self.liars.len();
        self.liars.retain(|&peer, &mut had_a_part| had_a_part || shared.reputation.is_convicted(peer));
        if self.liars.len() < known {
            self.pipelines().for_each(|pipeline| pipeline.replan_by(now));
        }
        let is_news = |peer: &NodeId| {
            self.liars.get(peer).is_none_or(|&had_a_part| !had_a_part && caught.contains(peer))
        };
        for liar in Vec::from_iter(shared.reputation.convicted().filter(is_news)) {
            let has_a_part = caught.contains(&liar) || self.has_used(liar);
            self.liars.insert(liar, has_a_part);
            if has_a_part {
                self.drop_liar(now, shared, progress, liar);
            }
        }
        if self.meets_a_shortage() || self.has_unverified_blocks() {
            reputation::retest(now, shared);
        }
    }

    /// A peer that has been silent while holders that agree outvoted its tokens must pass the test before it serves again.
    pub(super) fn convict_the_disproved(&self, now: Time, shared: &mut Shared) {
        let Some(test) = &self.known_answers else { return };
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
        shared.reputation.convict(
            now,
            peer,
            self.known_answers.iter().flat_map(|test| test.known()).collect(),
        );
        shared.prefix_cache.forget(peer);
    }

    fn has_used(&self, peer: NodeId) -> bool {
        let mut sides = self.sides.iter().chain(self.recruit().map(|it| &it.side));
        self.standing.involves(peer)
            || sides.any(|side| {
                side.all_peers().chain(side.new_hops.iter().map(|hop| hop.0)).any(|it| it == peer)
            })
    }

    fn drop_liar(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>, liar: NodeId) {
        self.events.push(SessionEvent::Liar(liar));
        self.distrust(now, shared, vec![liar]);
        let mut parties = self.checked_hops();
        if parties.contains(&liar) {
            parties.retain(|peer| !self.liars.contains_key(peer));
            self.acquit(shared, &parties);
            for peer in self.sides.iter().flat_map(Side::all_peers) {
                if !self.liars.contains_key(&peer) && !self.pardoned.contains(&peer) {
                    self.distrusted.remove(&peer);
                    shared.reputation.on_acquittal(peer);
                }
            }
        }
        self.note_disputants(now, shared, vec![liar]);
        if self.recruit().is_some_and(|it| it.side.all_peers().any(|peer| peer == liar)) {
            self.dismiss_recruit(now, shared);
        }
        self.standing.on_conviction(now, liar);
        for index in 0..self.sides.len() {
            let side = &mut self.sides[index];
            // Only a verified session's tokens are sure to be right so far.
            if self.quorum == 1
                && side.pipeline.replicas().any(|it| it.peer() == liar && it.provenance.was_shown())
            {
                self.doubts.on_dispute(now, vec![liar]);
                self.restart(now, shared, progress, index);
            } else {
                side.pipeline.purge(now, shared, progress, liar);
            }
        }
    }

    /// Takes back the liars that have since passed the test. That is safe, as the other side still has to agree with all that they do.
    /// Nobody would check a sole holder.
    pub(super) fn pardon(&mut self, now: Time, shared: &mut Shared) {
        reputation::retest(now, shared);
        let Some(test) = self.known_answers.as_mut().filter(|_| self.quorum > 1) else { return };
        let has_passed =
            |&peer: &NodeId, _: &mut bool| !shared.reputation.is_convicted(peer) && !self.sole.has(peer);
        let due = Vec::from_iter(self.liars.extract_if(has_passed).map(|it| it.0));
        if !due.is_empty() {
            self.pardoned.extend(due);
            test.repeat(now);
        }
    }
}
