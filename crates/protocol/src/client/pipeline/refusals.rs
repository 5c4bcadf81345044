//! The refusals that a session has lately had, so that it asks elsewhere before it asks the same peer again.

use std::time::Duration;

use crate::limits::BACKGROUND_RETRY;
use crate::routing::holes;
use crate::{NodeId, Refusal, Span, Time};

/// Beyond this many, the oldest is forgotten.
const MOST_REFUSALS: usize = 256;
/// A peer that keeps losing replicas may be the only holder, so it is still asked again within the 10 s that are promised.
const MOST_DOUBLINGS: u32 = 2;

#[derive(Default)]
pub(super) struct Refusals {
    entries: Vec<Entry>,
    /// How often a peer has been full since the session last had a chain.
    full_count: u32,
    /// The peers that have granted a replica and then lost it since the last token, once for each time.
    forgetful: Vec<NodeId>,
}

struct Entry {
    peer: NodeId,
    blocks: Span,
    reason: Refusal,
    rest: Duration,
    until: Time,
}

impl Refusals {
    /// Notes that `peer` refused a replica of `span`, and is not to be asked for those blocks again for a while.
    pub fn add(&mut self, now: Time, peer: NodeId, span: Span, reason: Refusal, rest: Duration) {
        let blocks = match reason {
            Refusal::Unknown => return,
            Refusal::Full(full) if full.overlaps(span) => full,
            Refusal::Full(_) | Refusal::Backlogged | Refusal::NotHeld => span,
        };
        self.entries.retain(|entry| entry.until > now);
        self.entries.drain(..self.entries.len().saturating_sub(MOST_REFUSALS - 1));
        self.entries.push(Entry { peer, blocks, reason, rest, until: now + rest });
    }

    /// Notes that `peer` has no replica of `span` that it was asked about. It may have restarted, so once between two tokens it
    /// is asked again at once, if it `had_granted` the replica. After that its rests double.
    pub fn add_unknown(&mut self, now: Time, peer: NodeId, span: Span, had_granted: bool, rest: Duration) {
        let times = self.forgetful.iter().filter(|&&it| it == peer).count() as u32;
        if times > 0 || !had_granted {
            let rest = rest * 2_u32.pow(times.saturating_sub(1).min(MOST_DOUBLINGS));
            self.add(now, peer, span, Refusal::NotHeld, rest);
        }
        self.forgetful.drain(..self.forgetful.len().saturating_sub(MOST_REFUSALS - 1));
        self.forgetful.push(peer);
    }

    pub fn on_token(&mut self) {
        self.forgetful.clear();
    }

    pub fn full_count(&self) -> u32 {
        self.full_count
    }

    /// Notes that a peer was full when the session was waiting for it.
    pub fn on_full(&mut self) {
        self.full_count += 1;
    }

    pub fn on_chain(&mut self) {
        self.full_count = 0;
    }

    /// Forgets the refusals of replicas that the session was not waiting for, which have the longest rest.
    pub fn forget_background(&mut self) {
        self.entries.retain(|entry| entry.rest < BACKGROUND_RETRY);
    }

    /// The parts of `span` that `peer` may be asked for, or `None` if it has refused nothing.
    pub fn open_parts(&self, now: Time, peer: NodeId, span: Span) -> Option<Vec<Span>> {
        let mut refused =
            self.entries.iter().filter(|entry| entry.peer == peer && entry.until > now).peekable();
        refused.peek()?;
        Some(holes(span, refused.map(|entry| entry.blocks)))
    }

    /// The peers that are not to be asked for some of `blocks` now.
    pub fn refusers(&self, now: Time, blocks: Span) -> impl Iterator<Item = NodeId> {
        self.entries.iter().filter(move |it| it.until > now && it.blocks.overlaps(blocks)).map(|it| it.peer)
    }

    pub fn full_peers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let is_full = move |it: &&Entry| it.until > now && matches!(it.reason, Refusal::Full(_));
        self.entries.iter().filter(is_full).map(|it| it.peer)
    }

    /// The peers that have refused for another reason than capacity.
    pub fn denying_peers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.entries
            .iter()
            .filter(move |it| it.until > now && it.reason == Refusal::NotHeld)
            .map(|it| it.peer)
    }

    /// Whether a holder of some of `blocks` has said that it is full, and none that its trouble will soon pass.
    pub fn are_full(&self, now: Time, blocks: Span) -> bool {
        let reasons = || {
            self.entries.iter().filter(|it| it.until > now && it.blocks.overlaps(blocks)).map(|it| it.reason)
        };
        reasons().any(|reason| matches!(reason, Refusal::Full(_)))
            && reasons().all(|reason| reason != Refusal::Backlogged)
    }

    /// Whether a holder of some of `blocks` has refused for lack of capacity.
    pub fn lack_capacity(&self, now: Time, blocks: Span) -> bool {
        self.entries
            .iter()
            .any(|it| it.until > now && it.blocks.overlaps(blocks) && it.reason != Refusal::NotHeld)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_avoided_only_in_the_blocks_that_are_full_and_only_for_a_while() {
        let (mut refusals, peer, rest) = (Refusals::default(), NodeId([1; 32]), Duration::from_secs(1));
        refusals.add(Time::ZERO, peer, Span::new(0, 8), Refusal::Full(Span::new(0, 3)), rest);
        assert_eq!(refusals.open_parts(Time::ZERO, peer, Span::new(0, 8)), Some(vec![Span::new(3, 8)]));
        assert!(refusals.are_full(Time::ZERO, Span::new(2, 4)));
        assert_eq!(refusals.open_parts(Time::ZERO + rest, peer, Span::new(0, 8)), None);
    }
}
