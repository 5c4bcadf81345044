//! Whether a witnessed session has the holders that it needs, and which it can do without.

use smallvec::SmallVec;

use super::{Audit, Scene};
use crate::client::pipeline::{Exclusions, Pipeline};
use crate::client::progress::WaitReason;
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::client::verify::holders::holders;
use crate::limits::MISSED_ANSWER_PATIENCE;
use crate::routing::holes;
use crate::{NodeId, Span};

impl Audit {
    /// The first blocks that have a holder, and need one more that the session may use: as a hop, as a witness, or to decide a dispute.
    pub fn missing_holder(&self, shared: &Shared, pipeline: &Pipeline) -> Option<Span> {
        let split = self.dispute.as_ref().filter(|it| it.is_split).map(|it| it.blocks);
        let disputed = self.question.as_ref().map(|it| it.blocks).or(split);
        let needed =
            |block| self.needed(block).max(3 * usize::from(disputed.is_some_and(|it| it.contains(block))));
        let serves = |it: &&Replica| it.is_granted() && !shared.detector.is_suspect(it.peer());
        let own = || pipeline.replicas().filter(serves).map(|it| (it.peer(), it.span));
        let doubtful = short_of(pipeline.blocks(), own(), needed).into_iter().reduce(Span::hull)?;
        let all = Vec::from_iter(holders(shared, 0).filter(|it| it.1.overlaps(doubtful)).chain(own()));
        let may_serve = |&(peer, span): &(NodeId, Span)| {
            !(self.liars.contains_key(&peer)
                || self.is_outvoted(peer)
                || self.is_discredited(peer) && self.is_sole_in(peer, span))
        };
        let is_held = |block| all.iter().any(|it| it.1.contains(block));
        let needed = |block| if is_held(block) { needed(block) } else { 0 };
        short_of(doubtful, all.iter().copied().filter(may_serve), needed).first().copied()
    }

    /// Whether a lack of holders for `blocks` is not over although enough answer, since some of those have lied or been in a dispute.
    pub fn still_lacks(&self, shared: &Shared, blocks: Span) -> bool {
        let trusted = holders(shared, 0).filter(|it| !self.is_discredited(it.0) && !self.strikes.has(it.0));
        self.lacks_holders() || !short_of(blocks, trusted, |block| self.needed(block)).is_empty()
    }

    /// Whether these `holders` would be enough for all `blocks`.
    pub fn is_served_by(&self, blocks: Span, holders: impl Iterator<Item = (NodeId, Span)>) -> bool {
        short_of(blocks, holders, |block| self.needed(block)).is_empty()
    }

    /// Bars the peers with enough strikes that the swarm can spare, and gives the new ones.
    pub(super) fn bar(&mut self, scene: &mut Scene<'_>) -> Vec<NodeId> {
        let mut strikes = std::mem::take(&mut self.strikes);
        let earlier = strikes.barred().len();
        let barred = strikes.bar(self.can_spare(scene, None));
        self.strikes = strikes;
        if !barred.is_empty() || self.strikes.barred().len() != earlier {
            self.exclude(scene);
        }
        barred
    }

    /// Takes back the barred that the swarm can no longer spare, or whose blocks all other holders have refused.
    pub(super) fn relent(&mut self, scene: &mut Scene<'_>) {
        if self.strikes.barred().is_empty() {
            return;
        }
        let refused = match scene.pipeline.wait_reason(scene.shared, scene.progress.length()) {
            WaitReason::Refused { blocks, .. } => Some(blocks),
            _ => None,
        };
        let mut strikes = std::mem::take(&mut self.strikes);
        let has_changed = strikes.relent(self.can_spare(scene, refused));
        self.strikes = strikes;
        if has_changed {
            self.exclude(scene);
        }
    }

    /// Tells the pipeline whom it may use, and for what.
    pub(super) fn exclude(&self, scene: &mut Scene<'_>) {
        let (sole, may_serve) = (self.sole(), |peer| !self.is_discredited(peer));
        scene.pipeline.excluded = Exclusions {
            peers: self.liars.keys().chain(self.strikes.barred()).copied().collect(),
            reserved: sole.iter().map(|(peer, span)| (may_serve(peer).then_some(peer), span)).collect(),
            relieved: sole.relieved().filter(|it| may_serve(it.0)).collect(),
            heirs: self.unverified.heirs.iter().collect(),
        };
        scene.pipeline.replan_by(scene.now);
        scene.pipeline.reconsider_witnesses(scene.now);
        scene.pipeline.reconsider_standbys(scene.now);
    }

    /// Whether a peer's blocks have enough holders without it and some others. None have where the session has been `refused`.
    fn can_spare(&self, scene: &Scene<'_>, refused: Option<Span>) -> impl Fn(NodeId, &[NodeId]) -> bool {
        let (shared, blocks, positions) =
            (&*scene.shared, scene.pipeline.blocks(), scene.progress.expected_length());
        // One that has only just missed an answer is no reason to go back to a liar.
        let is_there = |peer| {
            shared.detector.suspicion(peer).is_none_or(|it| scene.now - it.since < MISSED_ANSWER_PATIENCE)
        };
        let large = shared.discovery.membership().serving().filter(|it| it.cache_positions >= positions);
        let all = large
            .map(|it| (it.contact.id, it.span))
            .filter(|it| is_there(it.0) && !self.liars.contains_key(&it.0));
        let all = Vec::from_iter(all);
        move |peer, gone| {
            let Some(&(_, span)) = all.iter().find(|it| it.0 == peer) else { return !self.sole().has(peer) };
            let others = all.iter().copied().filter(|it| it.0 != peer && !gone.contains(&it.0));
            !self.sole().has(peer)
                && refused.is_none_or(|it| !it.overlaps(span))
                && short_of(span.intersect(blocks), others, |block| self.needed(block)).is_empty()
        }
    }

    /// How many holders of a block it takes to give a token.
    fn needed(&self, block: u16) -> usize {
        if self.sole().of(block).is_some() { 1 } else { 2 }
    }

    fn is_sole_in(&self, peer: NodeId, blocks: Span) -> bool {
        self.sole().iter().any(|it| it.0 == peer && it.1.overlaps(blocks))
    }
}

/// Those of `blocks` that fewer peers than are `needed`, which is three at most, have among these `holders`.
fn short_of(
    blocks: Span,
    holders: impl Iterator<Item = (NodeId, Span)>,
    needed: impl Fn(u16) -> usize,
) -> Vec<Span> {
    let mut peers = vec![SmallVec::<[u64; 3]>::new(); blocks.end.into()];
    for (peer, span) in holders {
        for found in span.intersect(blocks).blocks().map(usize::from) {
            if peers[found].len() < 3 && !peers[found].contains(&peer.short()) {
                peers[found].push(peer.short());
            }
        }
    }
    let enough = blocks.blocks().filter(|&block| peers[usize::from(block)].len() >= needed(block));
    holes(blocks, enough.map(|block| Span::new(block, block + 1)))
}
