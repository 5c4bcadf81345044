//! A known-answer test of a session's peers, set by its client.
//!
//! A client has no blocks, so an answer is known once two holders have given it. A peer that gives another has
//! been outvoted. That finds every peer whose arithmetic is wrong, all in one round trip and with no replay. It
//! does not find one that lies only when it pleases.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use crate::client::Shared;
use crate::session::hop::Hop;
use crate::*;

/// How often the asking is looked over, and how long an answer may take before more is done about it.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Beyond this many sheets, all are thrown away and the session's peers are asked anew.
const MOST_SHEETS: usize = 1024;

pub(super) struct Exam {
    /// When this round began. Answers to earlier questions do not count.
    began: Time,
    sheets: FxHashMap<NodeId, Sheet>,
    blocks: Vec<Answer>,
    /// Outvoted, and not yet dealt with.
    pub failed: Vec<NodeId>,
    next_look: Time,
}

/// One peer's part in this round.
struct Sheet {
    asked: Time,
    span: Span,
    is_in: bool,
}

#[derive(Clone)]
enum Answer {
    /// What peers have said so far, all different.
    Open(Vec<(NodeId, u64)>),
    Known(u64),
}

impl Exam {
    pub fn new(blocks: u16) -> Exam {
        let blocks = vec![Answer::Open(Vec::new()); blocks.into()];
        Exam {
            began: Time::ZERO,
            sheets: FxHashMap::default(),
            blocks,
            failed: Vec::new(),
            next_look: Time::ZERO,
        }
    }

    /// Has all peers sit again. What is known stays known.
    pub fn repeat(&mut self, now: Time) {
        (self.began, self.next_look) = (now, now);
        self.sheets.clear();
        for answer in &mut self.blocks {
            if let Answer::Open(said) = answer {
                said.clear();
            }
        }
    }

    /// Whether this hop's peer has answered in this round, and its answers could be marked.
    pub fn has_marked(&self, hop: &Hop) -> bool {
        let are_known =
            self.blocks[hop.span.indices()].iter().all(|answer| matches!(answer, Answer::Known(_)));
        are_known && self.sheets.get(&hop.peer()).is_some_and(|sheet| sheet.is_in)
    }

    /// Takes a peer's answers, for the blocks from `first` on.
    pub fn mark(&mut self, now: Time, peer: NodeId, asked: Time, first: u16, hashes: &[u64]) {
        let sheet = self.sheets.get_mut(&peer).filter(|sheet| asked >= self.began && !sheet.is_in);
        let Some(sheet) = sheet else { return };
        sheet.is_in = true;
        for (answer, &hash) in self.blocks.iter_mut().skip(first.into()).zip(hashes) {
            match answer {
                Answer::Known(known) => self.failed.extend((hash != *known).then_some(peer)),
                Answer::Open(said) if said.iter().any(|&(_, other)| other == hash) => {
                    self.failed
                        .extend(said.iter().filter(|&&(_, other)| other != hash).map(|&(peer, _)| peer));
                    *answer = Answer::Known(hash);
                }
                Answer::Open(said) => {
                    said.push((peer, hash));
                    if said.len() > 1 {
                        self.next_look = now;
                    }
                }
            }
        }
    }

    /// Asks the peers of `hops` that have not answered, and a further holder of each block that is still open.
    /// Says when to be called again.
    pub fn ask<'a>(&mut self, now: Time, shared: &mut Shared, hops: impl Iterator<Item = &'a Hop>) -> Time {
        if self.sheets.len() > MOST_SHEETS {
            self.repeat(now);
        }
        for hop in hops.filter(|hop| hop.is_granted) {
            if self
                .sheets
                .get(&hop.peer())
                .is_none_or(|sheet| !sheet.is_in && now - sheet.asked >= 2 * LOOK_EVERY)
            {
                self.hand_out(now, shared, &hop.advert);
            }
        }
        if now >= self.next_look {
            self.next_look = now + LOOK_EVERY;
            for block in 0..self.blocks.len() as u16 {
                if self.wants_opinion(now, block) {
                    let is_fit = |advert: &&Advert| {
                        advert.span.contains(block) && !self.sheets.contains_key(&advert.contact.id)
                    };
                    let serving = shared
                        .membership
                        .entries()
                        .filter(|entry| entry.is_serving())
                        .map(|entry| &*entry.advert);
                    if let Some(advert) = serving.filter(is_fit).choose(&mut shared.rng).cloned() {
                        self.hand_out(now, shared, &advert);
                    }
                }
            }
        }
        self.next_look
    }

    fn wants_opinion(&self, now: Time, block: u16) -> bool {
        let is_coming =
            |sheet: &Sheet| !sheet.is_in && sheet.span.contains(block) && now - sheet.asked < LOOK_EVERY;
        matches!(&self.blocks[usize::from(block)], Answer::Open(said) if !said.is_empty())
            && !self.sheets.values().any(is_coming)
    }

    fn hand_out(&mut self, now: Time, shared: &mut Shared, advert: &Advert) {
        self.sheets.insert(advert.contact.id, Sheet { asked: now, span: advert.span, is_in: false });
        shared.outbox.send(now, &advert.contact, Message::Quiz { stamp: now.as_nanos() });
    }
}
