//! Whether an ordinary session's delivered tokens still stand.
//!
//! They *rest on* the hops of the last token. Earlier hops do not count, since each replay has reproduced
//! what they sent. Such a hop is *in question* once its peer has been convicted, or a chain with another holder in its place has
//! given other rows. It would reproduce its own faults, so from then on its word counts for nothing. No token is delivered until
//! a chain without it has reproduced the tokens, or a peer of the chain that spoke against it has been shown to be wrong.

use smallvec::SmallVec;

use super::Ordinary;
use crate::client::pipeline::{Dispute, Pipeline};
use crate::client::shared::Shared;
use crate::client::verify::holders::SEARCH_FOR_A_JUDGE;
use crate::client::verify::{Scene, next_rows};
use crate::{GenerateError, NodeId, Span, Time};

#[derive(Default)]
pub(super) struct Standing {
    rests_on: SmallVec<[(NodeId, Span); 2]>,
    objections: Vec<Objection>,
    /// When a new chain was last at work that could bear the tokens out.
    hoped_at: Time,
}

#[derive(PartialEq)]
struct Objection {
    blocks: Span,
    /// Their hop. A chain that contradicts its own peers' earlier work does not say which.
    against: Option<NodeId>,
    /// The hops that gave other rows in that one's place.
    rivals: Vec<(NodeId, Span)>,
    /// The peers that could have made it up. A conviction has none.
    raised_by: Vec<NodeId>,
}

impl Standing {
    pub fn is_in_question(&self) -> bool {
        !self.objections.is_empty()
    }

    pub fn questions(&self, peer: NodeId) -> bool {
        self.questioned().any(|hop| hop.0 == peer)
    }

    fn questions_in(&self, peer: NodeId, blocks: Span) -> bool {
        self.questioned().any(|hop| hop.0 == peer && hop.1.overlaps(blocks))
    }

    pub fn questioned(&self) -> impl Iterator<Item = (NodeId, Span)> {
        self.objections.iter().filter_map(|it| Some((it.against?, it.blocks)))
    }

    /// Whether the tokens rest on a peer, or it has spoken against them.
    pub fn involves(&self, peer: NodeId) -> bool {
        self.rests_on.iter().any(|hop| hop.0 == peer)
            || self.objections.iter().any(|it| it.raised_by.contains(&peer))
    }

    pub fn on_token(&mut self, hops: impl Iterator<Item = (NodeId, Span)>) {
        self.rests_on.clear();
        self.rests_on.extend(hops);
    }

    /// Takes the `hops` that a chain has had since the last token, whose rows at a `boundary` differ from those that came before.
    fn on_mismatch(&mut self, now: Time, boundary: u16, hops: &[(NodeId, Span)]) {
        let parties = || hops.iter().filter(|hop| hop.1.start <= boundary);
        // A holder that has contradicted the tokens before explains this too, whichever other hops are new.
        let is_explained =
            self.objections.iter().any(|it| it.rivals.iter().any(|rival| hops.contains(rival)));
        for (peer, blocks) in self.rests_on.clone() {
            let rivals =
                Vec::from_iter(parties().filter(|hop| hop.0 != peer && hop.1.overlaps(blocks)).copied());
            if blocks.start < boundary && !rivals.is_empty() && (!is_explained || self.questions(peer)) {
                let raised_by = parties().map(|hop| hop.0).collect();
                self.raise(now, Objection { blocks, against: Some(peer), rivals, raised_by });
            }
        }
    }

    /// Whether two other holders of each of these `blocks` have contradicted a peer.
    pub fn is_outvoted(&self, peer: NodeId, blocks: Span) -> bool {
        let rivals = self.objections.iter().filter(|it| it.against == Some(peer)).flat_map(|it| &it.rivals);
        blocks.blocks().all(|block| {
            let mut peers = rivals.clone().filter(|hop| hop.1.contains(block)).map(|hop| hop.0);
            peers.next().is_some_and(|first| peers.any(|other| other != first))
        })
    }

    pub fn on_conviction(&mut self, now: Time, liar: NodeId) {
        self.overrule(liar);
        for (_, blocks) in self.rests_on.clone().into_iter().filter(|hop| hop.0 == liar) {
            self.raise(
                now,
                Objection { blocks, against: Some(liar), rivals: Vec::new(), raised_by: Vec::new() },
            );
        }
    }

    /// Drops the objections that may be this peer's doing.
    pub fn overrule(&mut self, peer: NodeId) {
        self.objections.retain(|it| !it.raised_by.contains(&peer));
    }

    /// Takes the `hops` of a chain whose peers differ from each other. One of those is at fault, so objections that needed them all are dropped.
    fn on_discord(&mut self, hops: &[(NodeId, Span)]) {
        self.objections
            .retain(|it| !hops.iter().all(|hop| Some(hop.0) != it.against && it.raised_by.contains(&hop.0)));
    }

    fn raise(&mut self, now: Time, objection: Objection) {
        if self.objections.is_empty() {
            self.hoped_at = now;
        }
        if !self.objections.contains(&objection) {
            self.objections.push(objection);
        }
    }

    /// What the user is told if the session ends while its tokens are in question.
    pub fn verdict(&self) -> Option<GenerateError> {
        let blocks = self.objections.iter().map(|it| it.blocks).reduce(Span::hull)?;
        let is_proven = self.objections.iter().any(|it| it.raised_by.is_empty());
        Some(if is_proven { GenerateError::Disproved } else { GenerateError::Contradicted { blocks } })
    }
}

impl Ordinary {
    /// Notes a chain that has come to contradict the delivered tokens.
    pub fn hear_objections(&mut self, now: Time, pipeline: &Pipeline) {
        let Some(dispute) = pipeline.dispute else { return };
        self.note_hops(pipeline);
        let (all, hops, standing) = (pipeline.blocks(), &self.new_hops, &mut self.standing);
        match dispute {
            _ if hops.iter().any(|hop| self.liars.contains_key(&hop.0)) => {}
            // The model gave numbers there before.
            Dispute::ReplayedNan(_) => hops.iter().for_each(|hop| standing.overrule(hop.0)),
            // A new chain has no earlier rows but the last, so elsewhere its peers differ only from each other.
            Dispute::Mismatch(boundary) if self.is_on_trial && boundary < all.end => {
                let parties = hops.iter().copied().filter(|hop| hop.1.start <= boundary);
                standing.on_discord(&Vec::from_iter(parties));
            }
            Dispute::Mismatch(boundary) => {
                standing.on_mismatch(now, boundary, hops);
                if self.is_on_trial && !standing.rests_on.is_empty() && !standing.is_in_question() {
                    let (rivals, raised_by) = (Vec::new(), hops.iter().map(|hop| hop.0).collect());
                    standing.raise(now, Objection { blocks: all, against: None, rivals, raised_by });
                }
            }
        }
    }

    /// Lets the tokens stand once a chain has reproduced them without the hops in question. Ends a session that finds no new chain to try.
    pub(super) fn weigh_objections(&mut self, scene: &Scene<'_>) -> Result<(), GenerateError> {
        let Some(verdict) = self.standing.verdict() else { return Ok(()) };
        let (standing, pipeline, route) = (&mut self.standing, &*scene.pipeline, scene.pipeline.route());
        let is_fresh =
            !route.is_empty() && !route.iter().any(|hop| standing.questions_in(hop.peer, hop.span));
        if is_fresh && pipeline.dispute.is_none() {
            if next_rows(pipeline, scene.progress).is_some() {
                standing.objections.clear();
                return Ok(());
            }
            // The same peers are tried again too, but nothing waits for that.
            let suspects =
                Vec::from_iter(self.doubts.suspects().iter().filter(|&&peer| !standing.questions(peer)));
            let is_new =
                suspects.is_empty() || suspects.iter().any(|&&peer| route.iter().all(|hop| hop.peer != peer));
            if is_new && pipeline.gaps(scene.shared).is_empty() {
                standing.hoped_at = scene.now;
            }
        }
        if scene.now - standing.hoped_at >= SEARCH_FOR_A_JUDGE { Err(verdict) } else { Ok(()) }
    }

    /// Why the token that is being picked must not end the answer, if so. A session reads convictions only between tokens.
    pub fn objection(&self, shared: &Shared) -> Option<GenerateError> {
        let is_convicted = self.standing.rests_on.iter().any(|hop| shared.reputation.is_convicted(hop.0));
        is_convicted.then_some(GenerateError::Disproved).or_else(|| self.standing.verdict())
    }

    /// The next session must not settle in this one's place on a peer whose tokens stand contradicted, nor on one that spoke against it.
    pub fn report_objections(&self, now: Time, shared: &mut Shared) {
        for Objection { against, rivals, .. } in
            self.standing.objections.iter().filter(|it| !it.rivals.is_empty())
        {
            if let Some(against) = against.filter(|&it| !shared.reputation.is_convicted(it)) {
                for peer in rivals.iter().map(|hop| hop.0).chain([against]) {
                    shared.reputation.disputants.add(now, peer, &[]);
                }
            }
        }
    }
}
