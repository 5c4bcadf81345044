//! What a verifier hands on to a session that shares its prefix.
//!
//! Each side continues the side of the same index, and counts that one's peers as its own. So no peer ever has a part in both,
//! however many turns a conversation has, and whatever one does to a retained KV cache shows as a difference between the sides.

use super::Verifier;
use crate::client::prefix_cache::{Lineage, Prefix, Retained};
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::{SessionId, Time};

/// A conversation starts from its tokens again once a side has had more peers than this.
const MOST_INHERITED_PEERS: usize = 256;

impl Verifier {
    /// Offers its planners the KV cache that an earlier session left.
    pub fn adopt(&mut self, shared: &mut Shared, session: SessionId, prefix: Prefix) {
        if let Some(Lineage { peers, sole }) = prefix.lineage.filter(|_| self.quorum > 1) {
            self.quorum = peers.len();
            self.sides.truncate(self.quorum);
            self.known_answers.take_if(|_| self.quorum == 1);
            self.sides.iter_mut().zip(peers).for_each(|(side, peers)| side.peers.extend(peers));
            // If one of these is no longer alone, the first review drops all that it has touched.
            (self.awaits_census, self.sole) = (!sole.is_empty(), sole);
        }
        for (index, retained, parent) in prefix.replicas {
            if let Some(side) = self.sides.get_mut(index) {
                side.pipeline.adopt(shared, session, retained, parent);
            }
        }
    }

    /// The positions that no pipeline has had to compute.
    pub fn reused(&self, length: u32) -> u32 {
        self.sides.iter().map(|side| side.pipeline.prefilled(length).1).min().unwrap_or(0)
    }

    pub fn lineage(&self) -> Lineage {
        let peers = self.sides.iter().map(|side| side.checked_peers(&self.sole).collect()).collect();
        Lineage { peers, sole: self.sole.clone() }
    }

    /// Closes all replicas, and returns those that their peers were asked to retain, each with the index of its side.
    pub fn close(
        &mut self,
        now: Time,
        shared: &mut Shared,
        retain: impl Fn(&Replica) -> bool,
    ) -> Vec<(usize, Retained)> {
        self.dismiss_recruit(now, shared);
        self.report_objections(now, shared);
        self.audit.iter().for_each(|audit| audit.on_closed(now, shared));
        let is_sound = self.is_worth_continuing() && self.objection(shared).is_none();
        let mut retained = Vec::new();
        for (index, pipeline) in self.pipelines().enumerate() {
            let own = pipeline.close(now, shared, |replica| is_sound && retain(replica));
            retained.extend(own.into_iter().map(|it| (index, it)));
        }
        retained
    }

    /// Whether a lone pipeline has never been in doubt, or two are not in dispute now. A follow-up would not be told of blocks
    /// that were unverified only for a while.
    fn is_worth_continuing(&self) -> bool {
        if self.quorum == 1 {
            return self.known_answers.is_none() && self.audit.as_ref().is_none_or(|it| !it.is_in_dispute());
        }
        self.sides.len() == self.quorum
            && self
                .told_unverified
                .iter()
                .flat_map(|it| it.blocks())
                .all(|block| self.sole.of(block).is_some())
            && self.dispute_ends.is_none()
            && self.sides.iter().all(|side| !side.is_on_trial && side.peers.len() <= MOST_INHERITED_PEERS)
    }
}
