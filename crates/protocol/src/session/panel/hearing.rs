//! What is done when strands differ, or one contradicts itself.
//!
//! First all peers sit the exam again, and those that fail are dropped. If none fails, the lie was deliberate or
//! has passed, and a fresh strand decides by computing everything again from the tokens.

use std::time::Duration;

use super::Panel;
use super::exam::Exam;
use super::strand::{Record, Strand};
use crate::client::Shared;
use crate::*;

/// Time for an answer from across the world, and a second opinion. Nothing is mended meanwhile.
const LONGEST_HEARING: Duration = Duration::from_millis(1500);
/// With this many that all differ, each in turn makes way for a new one.
const MOST_STRANDS: usize = 3;

impl Panel {
    pub(super) fn judge(&mut self, now: Time, shared: &mut Shared) {
        while let Some(liar) = self.exam.as_mut().and_then(|exam| exam.failed.pop()) {
            if self.liars.insert(liar, now).is_none() {
                self.drop_liar(now, shared, liar);
            }
        }
        if !self.is_in_dispute() {
            self.hearing = None;
            return self.deal_if_starved(now, shared);
        }
        let exam = self.exam.get_or_insert_with(|| Box::new(Exam::new(shared.config.model.blocks)));
        let end = *self.hearing.get_or_insert_with(|| {
            exam.repeat(now);
            now + LONGEST_HEARING
        });
        let is_marked = |strand: &Strand| strand.session.chain().all(|hop| exam.has_marked(hop));
        if now >= end || self.strands.iter().all(is_marked) {
            self.hearing = None;
            self.retry(now, shared);
        }
    }

    fn is_in_dispute(&self) -> bool {
        self.strands.iter().any(|strand| strand.session.doubt.is_some())
            || self.strands.iter().all(|strand| strand.vote().is_some()) && self.agreed().is_none()
    }

    fn drop_liar(&mut self, now: Time, shared: &mut Shared, liar: NodeId) {
        self.tell(shared, SessionEvent::Liar(liar));
        for index in 0..self.strands.len() {
            let strand = &mut self.strands[index];
            // Only a verified session's hops can be cut back, and only its tokens are sure to be right so far.
            if strand.session.request.verified {
                strand.purge(now, shared, liar);
            } else if strand.session.hops.iter().any(|hop| hop.peer() == liar) {
                self.replace(now, shared, index);
            }
        }
    }

    /// Starts a fresh strand: in place of one that contradicts itself, or else beside those that differ.
    fn retry(&mut self, now: Time, shared: &mut Shared) {
        let in_doubt = self.strands.iter().enumerate().find_map(|(index, s)| Some((index, s.session.doubt?)));
        let (lead, boundary) = (self.lead(), in_doubt.map_or(self.lead().blocks, |(_, boundary)| boundary));
        if lead.delivery.delivered > 0 && now - lead.delivery.waiting_since >= lead.request.stall_timeout {
            return self.fail(now, shared, GenerateError::Contradiction { boundary });
        }
        match in_doubt {
            // No second strand vouched for what was delivered, and now two chains speak against it.
            Some((index, _)) if self.quorum == 1 && self.strands[index].record == Record::Contradicted => {
                self.fail(now, shared, GenerateError::Disproved)
            }
            Some((index, boundary)) => {
                self.suspect_parties(index, boundary);
                self.replace(now, shared, index);
            }
            None if self.strands.len() == MOST_STRANDS => {
                self.replace(now, shared, self.deadlocks % MOST_STRANDS);
                self.deadlocks += 1;
            }
            None => self.strands.push(self.strands[0].afresh(now, shared)),
        }
    }

    /// Rows at a boundary clash: those of the peer that writes there with those of the one before it. If that has
    /// happened before, the peer that reads there may be making it up.
    fn suspect_parties(&mut self, index: usize, boundary: u16) {
        let strand: &Strand = &self.strands[index];
        let writers = strand.servers_of(boundary.checked_sub(1).unwrap_or(strand.session.blocks - 1)).take(2);
        let reader = strand.servers_of(boundary).next().filter(|_| !self.suspects.is_empty());
        self.suspects.extend(writers.chain(reader));
    }

    pub(super) fn replace(&mut self, now: Time, shared: &mut Shared, index: usize) {
        let fresh = self.strands[index].afresh(now, shared);
        std::mem::replace(&mut self.strands[index], fresh).session.close(now, shared);
        self.is_rerouted = true;
    }
}
