//! A known-answer test of a session's peers, set by its client.
//!
//! A client has no blocks, so an answer is known once two holders have given it, and a peer that gives another has been
//! outvoted. That finds every peer whose arithmetic is wrong, all in one round trip and with no replay. It does not find one
//! that lies only when it pleases.
//!
//! Where holders differ and no other is left to ask, the answer decides on which two holders last agreed, in any of the client's sessions
//! that then had a verified token. Failing that, the [client decides](super::referee).

use std::time::Duration;

use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

use super::referee;
use crate::client::shared::Shared;
use crate::random::Mechanism;
use crate::{Advert, Message, NodeId, Span, Time};

/// Beyond this many peers, all are forgotten and the session's peers are asked anew.
const MOST_TAKERS: usize = 1024;
/// A known-answer test should have been answered in this time.
const KNOWN_ANSWER_PATIENCE: Duration = Duration::from_millis(500);

pub(super) struct KnownAnswers {
    /// When this round began. Answers to earlier questions do not count.
    began: Time,
    takers: FxHashMap<NodeId, Taker>,
    blocks: Vec<Answer>,
    /// Outvoted, and not yet dealt with.
    pub failed: Vec<NodeId>,
    /// The answers that two holders have given since the last verified token. A block has one at most.
    pub newly_agreed: Vec<(u16, u64)>,
    next_look: Time,
}

/// One peer's part in this round.
struct Taker {
    asked: Time,
    span: Span,
    has_answered: bool,
}

#[derive(Clone)]
enum Answer {
    /// What peers have said so far, all different.
    Open(Vec<(NodeId, u64)>),
    Known(u64),
}

impl Answer {
    /// Takes `right` for known, if some peer has said so. Returns those that have said otherwise.
    fn settle(&mut self, right: u64) -> Vec<NodeId> {
        let Answer::Open(said) = self else { return Vec::new() };
        let wrong = Vec::from_iter(said.iter().filter(|it| it.1 != right).map(|it| it.0));
        if wrong.len() == said.len() {
            return Vec::new();
        }
        *self = Answer::Known(right);
        wrong
    }
}

impl KnownAnswers {
    pub fn new(blocks: u16) -> KnownAnswers {
        let blocks = vec![Answer::Open(Vec::new()); blocks.into()];
        KnownAnswers {
            began: Time::ZERO,
            takers: FxHashMap::default(),
            blocks,
            failed: Vec::new(),
            newly_agreed: Vec::new(),
            next_look: Time::ZERO,
        }
    }

    /// Has all peers take the test again. What is known stays known.
    pub fn repeat(&mut self, now: Time) {
        self.repeat_without(now, |_| false);
    }

    /// The same, but the last answers stand of a peer that `is_silent`.
    pub fn repeat_without(&mut self, now: Time, is_silent: impl Fn(NodeId) -> bool) {
        (self.began, self.next_look) = (now, now);
        self.takers.retain(|&peer, it| it.has_answered && is_silent(peer));
        for answer in &mut self.blocks {
            if let Answer::Open(said) = answer {
                said.retain(|it| is_silent(it.0));
            }
        }
    }

    /// The same, once the takers of this round have had time to answer.
    pub fn repeat_if_over(&mut self, now: Time) {
        if now - self.began >= 4 * KNOWN_ANSWER_PATIENCE {
            self.repeat(now);
        }
    }

    /// Whether a peer has answered in this round, and its answers for `span` could be marked.
    pub fn has_marked(&self, peer: NodeId, span: Span) -> bool {
        let are_known = self.blocks[span.indices()].iter().all(|answer| matches!(answer, Answer::Known(_)));
        are_known && self.takers.get(&peer).is_some_and(|taker| taker.has_answered)
    }

    pub fn known(&self) -> FxHashMap<u16, u64> {
        let known = |(block, answer): (u16, &Answer)| match *answer {
            Answer::Known(hash) => Some((block, hash)),
            Answer::Open(_) => None,
        };
        (0..).zip(&self.blocks).filter_map(known).collect()
    }

    /// The blocks whose holders give different answers, with no two alike, and how many. Some of them compute wrongly just now.
    pub fn splits(&self) -> impl Iterator<Item = (u16, usize)> {
        (0..).zip(&self.blocks).filter_map(|(block, answer)| match answer {
            Answer::Open(said) if said.len() > 1 => Some((block, said.len())),
            _ => None,
        })
    }

    /// Takes a peer's answers, for the blocks from `first` on.
    pub fn mark(&mut self, now: Time, peer: NodeId, asked: Time, first: u16, hashes: &[u64]) {
        let taker = self.takers.get_mut(&peer).filter(|taker| asked >= self.began && !taker.has_answered);
        let Some(taker) = taker else { return };
        taker.has_answered = true;
        let answers = (0..).zip(&mut self.blocks).skip(first.into()).zip(hashes);
        for ((block, answer), &hash) in answers.filter(|((block, _), _)| taker.span.contains(*block)) {
            match answer {
                Answer::Known(known) => self.failed.extend((hash != *known).then_some(peer)),
                Answer::Open(said) if said.iter().any(|&(_, other)| other == hash) => {
                    self.failed.extend(answer.settle(hash));
                    self.newly_agreed.push((block, hash));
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

    /// Asks those of the `peers` that have not answered, and a further holder of each block that is still open. Says when
    /// to be called again.
    pub fn ask<'a>(
        &mut self,
        now: Time,
        shared: &mut Shared,
        peers: impl Iterator<Item = &'a Advert>,
    ) -> Time {
        if self.takers.len() > MOST_TAKERS {
            self.repeat(now);
        }
        let patience = KNOWN_ANSWER_PATIENCE;
        for advert in peers {
            let taker = self.takers.get(&advert.contact.id);
            if taker.is_none_or(|it| !it.has_answered && now - it.asked >= 2 * patience)
                && !shared.detector.is_suspect(advert.contact.id)
            {
                self.hand_out(now, shared, advert);
            }
        }
        if now >= self.next_look {
            self.next_look = now + patience;
            for block in 0..self.blocks.len() as u16 {
                let is_coming =
                    |it: &Taker| !it.has_answered && it.span.contains(block) && now - it.asked < patience;
                if let Answer::Open(said) = &self.blocks[usize::from(block)]
                    && let opinions @ 1.. = said.len()
                    && !self.takers.values().any(is_coming)
                {
                    let holders = shared.discovery.membership().holders(Span::new(block, block + 1));
                    let unasked = holders.filter(|advert| !self.takers.contains_key(&advert.contact.id));
                    if let Some(advert) = unasked.choose(shared.random.of(Mechanism::Exams)).cloned() {
                        self.hand_out(now, shared, &advert);
                    } else if opinions > 1 {
                        self.break_tie(now, shared, block);
                    }
                }
            }
            referee::decide(now, shared);
        }
        self.next_look
    }

    fn break_tie(&mut self, now: Time, shared: &mut Shared, block: u16) {
        let (answer, reputation) = (&mut self.blocks[usize::from(block)], &shared.reputation);
        let Answer::Open(said) = answer.clone() else { return };
        let own = reputation.true_answers.get(&block);
        if let Some(&right) = own.or(reputation.agreed_answers.get(&block)) {
            self.failed.extend(answer.settle(right));
        }
        let is_open = matches!(answer, Answer::Open(_))
            && said.iter().filter(|it| !reputation.is_convicted(it.0)).count() > 1;
        if is_open || own.is_some() {
            shared.referee.on_split(now, block, said);
        }
    }

    fn hand_out(&mut self, now: Time, shared: &mut Shared, advert: &Advert) {
        self.takers.insert(advert.contact.id, Taker { asked: now, span: advert.span, has_answered: false });
        shared.outbox.send(now, &advert.contact, Message::KnownAnswerTest { stamp: now.as_nanos() });
    }
}
