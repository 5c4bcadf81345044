//! What an ordinary session does when its pipeline contradicts itself, or gives a NaN.
//!
//! Its peers take the known-answer test, and those that fail are dropped. If none fails, the lie was deliberate or has passed, and a new
//! pipeline decides.

use super::{Ordinary, first_hole};
use crate::client::pipeline::Dispute;
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::client::sole_holders::SoleHolders;
use crate::client::verify::holders::{holders, known_holders, test_patience};
use crate::client::verify::known_answers::KnownAnswers;
use crate::client::verify::{Scene, are_finite, blame_for_nan, next_rows};
use crate::limits::PARTITION_PERIOD;
use crate::{GenerateError, NodeId, Time};

/// A long prefill may take all of a stall time-out before its first dispute, and still has this many new pipelines.
const FEWEST_RETRIES: usize = 3;

impl Ordinary {
    pub(super) fn judge(&mut self, scene: &mut Scene<'_>) -> Result<(), GenerateError> {
        let now = scene.now;
        self.follow_convictions(scene);
        self.hear_objections(now, scene.pipeline);
        self.weigh_objections(scene).inspect_err(|_| self.convict_the_disproved(now, scene.shared))?;
        let Scene { shared, pipeline, progress, .. } = scene;
        let gives_nan = matches!(pipeline.dispute, Some(Dispute::ReplayedNan(_)))
            || next_rows(pipeline, progress).is_some_and(|rows| !are_finite(&rows));
        if !gives_nan && pipeline.dispute.is_none() {
            self.dispute_ends = None;
            if self.is_wary() && now >= self.count_at {
                self.count_at = now + PARTITION_PERIOD;
                self.take_back_the_needed(scene);
            }
            return Ok(());
        }
        // A NaN may be the request's own doing, and nobody contradicts it.
        if self.dispute_ends.is_none() && !gives_nan {
            distrust(now, shared, &Vec::from_iter(pipeline.replicas().map(Replica::peer)));
        }
        let test = self.test.get_or_insert_with(|| Box::new(KnownAnswers::new(shared.config.model.blocks)));
        let end = *self.dispute_ends.get_or_insert_with(|| {
            test.repeat(now);
            now + test_patience(shared, pipeline)
        });
        if now < end && !pipeline.route().iter().all(|hop| test.has_marked(hop.peer, hop.span)) {
            return Ok(());
        }
        self.dispute_ends = None;
        match pipeline.dispute.filter(|_| !gives_nan) {
            Some(dispute) => self.retry_mismatch(scene, dispute.boundary()),
            None => self.retry_nan(scene),
        }
    }

    /// Replaces a pipeline that contradicts itself or the delivered tokens at a `boundary`, unless no new one could bear those out.
    fn retry_mismatch(&mut self, scene: &mut Scene<'_>, boundary: u16) -> Result<(), GenerateError> {
        let (now, progress) = (scene.now, scene.progress);
        let has_tried = progress.delivered > 0 || self.retries >= FEWEST_RETRIES;
        (self.retries, self.disputed) = (self.retries + 1, boundary);
        if has_tried && now - progress.waiting_since >= progress.request.stall_timeout {
            return Err(self.standing.verdict().unwrap_or(GenerateError::Contradiction { boundary }));
        }
        let parties = self.parties_to(boundary);
        tracing::debug!(session = progress.id.0, boundary, ?parties, "a chain contradicts itself");
        self.doubts.on_dispute(now, parties);
        if self.is_on_trial && boundary == scene.pipeline.blocks().end && self.doubts.are_beyond_one_liar() {
            self.convict_the_disproved(now, scene.shared);
            return Err(GenerateError::Disproved);
        }
        self.restart(scene);
        Ok(())
    }

    /// The peers that could have made the rows at `boundary` clash: all that have fed it, and those that read there and said so.
    /// A hop of the first block reads the tokens that the last hop picks.
    fn parties_to(&self, boundary: u16) -> Vec<NodeId> {
        let servers = self.servers.iter().filter(|(_, span)| boundary == 0 || span.start <= boundary);
        let mut peers = Vec::from_iter(servers.map(|&(peer, _)| peer));
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    /// Starts again without the peers that may have made the NaN.
    fn retry_nan(&mut self, scene: &mut Scene<'_>) -> Result<(), GenerateError> {
        let (now, progress, shared) = (scene.now, scene.progress, &mut *scene.shared);
        self.doubts.unbar(&self.second_opinion.avoided);
        let (chain, blocks) = (self.servers.iter().map(|hop| hop.0).collect(), scene.pipeline.blocks());
        // Holders that are away are waited for, as they would be in a hole.
        let is_trusted = |(peer, _): &_| !self.liars.contains_key(peer);
        let known =
            Vec::from_iter(known_holders(shared, blocks, progress.expected_length()).filter(is_trusted));
        if !self.second_opinion.is_wanted(progress.length(), chain, blocks, &known) {
            // A NaN that has always come through one peer may be that peer's.
            let sole = SoleHolders::new(blocks, |block| {
                let mut holders = known.iter().filter(|(_, span)| span.contains(block));
                holders.next().filter(|_| holders.next().is_none()).map(|&(peer, _)| peer)
            });
            return Err(blame_for_nan(sole.iter().map(|(_, span)| span).collect()));
        }
        let others = holders(shared, 0).filter(|(peer, _)| !self.second_opinion.avoided.contains(peer));
        self.second_opinion.lacking = first_hole(blocks, others);
        // Meanwhile the same peers are tried again, with growing rests.
        self.doubts.on_disagreement(&self.second_opinion.avoided);
        self.doubts.bar(now, &self.second_opinion.avoided);
        shared.discovery.refresh(now);
        // A holder that has once missed an answer stays a suspect until it is asked again.
        shared.probe_silent_holders(now, blocks);
        self.restart(scene);
        Ok(())
    }

    pub(super) fn restart(&mut self, scene: &mut Scene<'_>) {
        let Scene { now, shared, progress, pipeline } = scene;
        let new = pipeline.restarted(*now, shared, progress);
        std::mem::replace(*pipeline, new).close(*now, shared, |_| false);
        (self.is_on_trial, self.servers, self.new_hops) = (progress.delivered > 0, Vec::new(), Vec::new());
    }
}

/// Notes that no verified session may leave one of these `peers` unchecked for another holder's absence.
pub(super) fn distrust(now: Time, shared: &mut Shared, peers: &[NodeId]) {
    shared.reputation.on_dispute(now, peers);
    shared.census.invalidate();
}
