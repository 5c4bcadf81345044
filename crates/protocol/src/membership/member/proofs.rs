//! Which other holders of a peer's blocks have shown that they can compute them. An advert or a pong costs a stranger nothing.
//!
//! The peer sets a [`challenge`](crate::challenge), and takes it itself. Whoever gives the same answer for a block has that block.
//! Nobody is told an answer, so one challenge serves for the life of the process.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::local::Local;
use crate::challenge::CHALLENGE;
use crate::{Advert, Message, NodeId, Span, Time};

/// Beyond this many, those that have proved nothing are forgotten, or else all.
const MOST_TAKERS: usize = 256;
/// A holder that has not proved its blocks is challenged again no sooner than this.
const CHALLENGE_PERIOD: Duration = Duration::from_secs(4);

pub(super) struct Proofs {
    stamp: u64,
    own: Taker,
    others: FxHashMap<NodeId, Taker>,
}

#[derive(Default)]
struct Taker {
    /// When it may be asked again.
    rested: Time,
    /// The blocks of its latest answer, and a hash for each.
    span: Span,
    hashes: Vec<u64>,
}

impl Proofs {
    pub fn new(seed: u64) -> Proofs {
        let stamp = CHALLENGE | xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes());
        Proofs { stamp, own: Taker::default(), others: FxHashMap::default() }
    }

    /// Whether `id` has given this peer's own answers for all of `blocks`.
    pub fn has_proved(&self, id: NodeId, blocks: Span) -> bool {
        let own = self.own.answers(blocks);
        own.is_some() && self.others.get(&id).and_then(|taker| taker.answers(blocks)) == own
    }

    /// Challenges a peer, unless that was done lately. True if it was done now.
    pub fn ask(&mut self, now: Time, local: &mut Local, other: &Advert) -> bool {
        let (span, test) = (local.own.current().span, Message::KnownAnswerTest { stamp: self.stamp });
        if self.others.len() >= MOST_TAKERS {
            let (own, others) = (&self.own, &mut self.others);
            others.retain(|_, it| it.agrees_with(own));
            if others.len() > MOST_TAKERS / 2 {
                others.clear();
            }
        }
        let taker = self.others.entry(other.contact.id).or_default();
        // The wrong answer may have been this peer's own.
        let is_disputed = taker.span.overlaps(self.own.span) && !taker.agrees_with(&self.own);
        if (is_disputed || !self.own.span.covers(span)) && self.own.take_turn(now) {
            local.actions.reply(local.id, test.clone());
        }
        let awaits_marking = !is_disputed && taker.span.covers(other.span.intersect(span));
        let is_asked = !awaits_marking && taker.take_turn(now);
        if is_asked {
            local.actions.send(&other.contact, test);
        }
        is_asked
    }

    pub fn on_answers(&mut self, local: &Local, from: NodeId, stamp: u64, first: u16, hashes: Vec<u64>) {
        let taker = if from == local.id { Some(&mut self.own) } else { self.others.get_mut(&from) };
        let end = usize::from(first) + hashes.len();
        if let Some(taker) = taker.filter(|_| stamp == self.stamp && end <= local.blocks.into()) {
            (taker.span, taker.hashes) = (Span::new(first, end as u16), hashes);
        }
    }
}

impl Taker {
    fn answers(&self, blocks: Span) -> Option<&[u64]> {
        let skipped = blocks.start.checked_sub(self.span.start)?;
        self.hashes.get(skipped.into()..)?.get(..blocks.len().into())
    }

    fn agrees_with(&self, other: &Taker) -> bool {
        let shared = self.span.intersect(other.span);
        !shared.is_empty() && self.answers(shared) == other.answers(shared)
    }

    fn take_turn(&mut self, now: Time) -> bool {
        let is_due = now >= self.rested;
        self.rested = if is_due { now + CHALLENGE_PERIOD } else { self.rested };
        is_due
    }
}
