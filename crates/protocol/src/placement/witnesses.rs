//! The other peers that claim a peer's blocks, as far as they have answered it. Anybody can invent adverts, and a crashed
//! holder's outlives it, so no drain rests on adverts alone. Anybody can answer pings too, so one that says it serves must also pass a challenge.

use std::time::Duration;

use rand::seq::SliceRandom;

use super::choice::Situation;
use super::{HOLDERS_ASKED, blocks_with_fewer};
use crate::limits::PLACEMENT_PERIOD;
use crate::membership::Member;
use crate::{Advert, NodeId, PeerState, Rng, Span, Time};

/// After drains that were in vain, a peer puts off moves that close no hole for at most this long.
const LONGEST_MOVE_BACKOFF: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Witnesses {
    /// When a drain was last in vain. Answers from before that no longer count.
    doubted: Time,
    /// How long after that no optional move is made. It doubles with each such drain.
    backoff: Duration,
}

impl Witnesses {
    /// Probes enough of the claimants that have not answered yet. Those that do not answer now are soon held to be down.
    pub fn call(&self, now: Time, member: &mut Member, rng: &mut Rng) {
        let (mut counts, mut silent) = self.roll(member);
        silent.shuffle(rng);
        for (id, claim) in silent {
            let shared = &mut counts[claim.indices()];
            if shared.iter().any(|&count| count < HOLDERS_ASKED) {
                shared.iter_mut().for_each(|count| *count += 1);
                member.probe(now, id);
                let advert = member.membership().advert(id).filter(|it| lacks_proof(member, it)).cloned();
                advert.inspect(|advert| _ = member.challenge(now, advert));
            }
        }
    }

    /// Whether the blocks that a move to `target` would drop have holders that have answered, and the move would still be worth
    /// making if the claimants that should have answered did not exist.
    pub fn bear_out(&self, member: &Member, mut situation: Situation, target: Span) -> bool {
        let (span, is_slide) = (situation.me.span, !situation.is_redundant());
        let answering = member.membership().holders(span).filter(|it| self.has_answered(member, it));
        let unheld = blocks_with_fewer(1, span, answering.map(|it| it.span));
        if is_slide {
            return unheld.iter().all(|&blocks| target.covers(blocks));
        }
        let (counts, silent) = self.roll(member);
        // Where a block has many claimants, a few answer for all.
        let is_missed = |claim: Span| counts[claim.indices()].iter().any(|&count| count < HOLDERS_ASKED);
        let missed: Vec<NodeId> = silent.iter().filter(|it| is_missed(it.1)).map(|it| it.0).collect();
        situation.others.retain(|it| !missed.contains(&it.contact.id));
        unheld.is_empty() && situation.is_still_better(target)
    }

    /// Notes that the peer has drained, and that the holders which it counted on have not confirmed the move.
    pub fn on_unconfirmed(&mut self, now: Time) {
        let is_repeat = now - self.doubted <= 2 * LONGEST_MOVE_BACKOFF;
        let doubled = if is_repeat { 2 * self.backoff } else { Duration::ZERO };
        (self.doubted, self.backoff) = (now, doubled.clamp(PLACEMENT_PERIOD / 2, LONGEST_MOVE_BACKOFF));
    }

    pub fn is_backing_off(&self, now: Time) -> bool {
        now < self.doubted + self.backoff
    }

    fn has_answered(&self, member: &Member, other: &Advert) -> bool {
        member.membership().has_answered_ping(other.contact.id, self.doubted) && !lacks_proof(member, other)
    }

    /// How many claimants of each block have answered, and those that have not, each with the blocks that it claims.
    fn roll(&self, member: &Member) -> (Vec<u16>, Vec<(NodeId, Span)>) {
        let own = member.advert().span;
        let (mut counts, mut silent) = (vec![0; own.end.into()], Vec::new());
        for other in member.membership().live() {
            let claims = [other.span].into_iter().chain(other.next).map(|span| span.intersect(own));
            match claims.filter(|claim| !claim.is_empty()).reduce(Span::hull) {
                Some(claim) if self.has_answered(member, other) => {
                    counts[claim.indices()].iter_mut().for_each(|count| *count += 1)
                }
                Some(claim) => silent.push((other.contact.id, claim)),
                None => {}
            }
        }
        (counts, silent)
    }
}

/// A peer that loads the blocks or only means to cannot compute them yet, and no block is given up on its word.
fn lacks_proof(member: &Member, other: &Advert) -> bool {
    other.state == PeerState::Serving
        && other.span.overlaps(member.advert().span)
        && !member.has_proof_of(other)
}
