//! Finds earlier places where a text ended as it does now. Each votes for the token that followed it there.
//!
//! The index is a set of hash chains, as in a compressor. It takes about 48 bytes a token, a guess visits a bounded
//! number of places, and the last entries can be taken out again.

use super::Draft;
use super::small_model::SHARPNESS;
use crate::{History, Sampling, random};

/// Each place is indexed by its last so many tokens, so that a long match is found behind any number of short ones.
const ORDERS: [usize; 4] = [1, 2, 4, 8];
/// Of each chain, only the latest so many vote.
const MOST_VISITS: usize = 8;
/// A match that is longer says no more.
const LONGEST_MATCH: usize = 32;
/// Indexing so many tokens takes some tens of microseconds.
const MOST_IF_QUICK: usize = 512;
/// A place's votes are the length of its match to this power, and what the text has never had gets `NEW_VOTES`.
const POWER: f32 = 1.5;
const NEW_VOTES: f32 = 4.0;
/// A repetition penalty is a share of the logit, which lookup does not know. This is a likely token's.
const TYPICAL_LOGIT: f32 = 16.0;

/// A place is the length of the text before it. 0 ends a chain.
#[derive(Default)]
pub struct Lookup {
    /// For each hash, the latest place. Its length is a power of two.
    latest: Vec<u32>,
    /// For each place from 1 on, and each order, the place before it in its chain.
    earlier: Vec<[u32; ORDERS.len()]>,
}

impl Lookup {
    /// Each token that has followed what `text` ends with, and its votes. `text` has only grown since the last call.
    pub fn votes(&mut self, text: &[u32]) -> Vec<(u32, f32)> {
        self.index(text);
        let mut votes: Vec<(u32, f32)> = Vec::new();
        for (order, slot) in self.slots(text).enumerate() {
            // A place votes only in the chain of the highest order that it matches.
            let lengths = ORDERS[order]..ORDERS.get(order + 1).copied().unwrap_or(usize::MAX);
            let mut place = self.latest[slot] as usize;
            for _ in 0..MOST_VISITS {
                if place == 0 {
                    break;
                }
                let backwards = text[..place].iter().rev().zip(text.iter().rev()).take(LONGEST_MATCH);
                let length = backwards.take_while(|(then, now)| then == now).count();
                if lengths.contains(&length) {
                    let weight = (length as f32).powf(POWER);
                    match votes.iter_mut().find(|(token, _)| *token == text[place]) {
                        Some((_, sum)) => *sum += weight,
                        None => votes.push((text[place], weight)),
                    }
                }
                place = self.earlier[place - 1][order] as usize;
            }
        }
        votes
    }

    /// Forgets all but the first `kept` tokens of `text`, which is as it was indexed.
    pub fn truncate(&mut self, text: &[u32], kept: usize) {
        // A place is indexed only once a token follows it.
        while self.earlier.len() >= kept.max(1) {
            let slots = self.slots(&text[..self.earlier.len()]);
            slots
                .zip(self.earlier.pop().expect("it has some"))
                .for_each(|(slot, place)| self.latest[slot] = place);
        }
    }

    pub fn is_quick(&self, text: &[u32]) -> bool {
        text.len() - if self.is_outgrown(text) { 0 } else { self.earlier.len() } <= MOST_IF_QUICK
    }

    fn is_outgrown(&self, text: &[u32]) -> bool {
        self.latest.len() < ORDERS.len() * text.len()
    }

    fn index(&mut self, text: &[u32]) {
        if self.is_outgrown(text) {
            self.latest = vec![0; ORDERS.len() * text.len().next_power_of_two()];
            self.earlier.clear();
        }
        for place in self.earlier.len() + 1..text.len() {
            let mut earlier = [0; ORDERS.len()];
            for (slot, earlier) in self.slots(&text[..place]).zip(&mut earlier) {
                *earlier = std::mem::replace(&mut self.latest[slot], place as u32);
            }
            self.earlier.push(earlier);
        }
    }

    /// Where each order's chain begins, for the end of `text`. Each order has a part of the table to itself.
    fn slots<'a>(&self, text: &'a [u32]) -> impl Iterator<Item = usize> + use<'a> {
        let part = self.latest.len() / ORDERS.len();
        ORDERS.into_iter().enumerate().map_while(move |(order, length)| {
            let last = &text[text.len().checked_sub(length)?..];
            let folded = last.iter().fold(0, |hash: u64, &token| hash.rotate_left(19) ^ u64::from(token));
            Some(order * part + (random::bits(0, folded) as usize & (part - 1)))
        })
    }
}

/// The allowed token with the most votes, once the bias and the penalties have had their say.
pub fn elect(
    mut votes: Vec<(u32, f32)>,
    allowed: Option<&[bool]>,
    sampling: &Sampling,
    text: &History,
) -> Option<Draft> {
    votes.retain(|&(token, _)| allowed.is_none_or(|allowed| allowed.get(token as usize) == Some(&true)));
    for (token, votes) in &mut votes {
        let shift = sampling.adjust_one(*token, TYPICAL_LOGIT, text) - TYPICAL_LOGIT;
        *votes *= (SHARPNESS * shift.min(TYPICAL_LOGIT)).exp();
    }
    let all = NEW_VOTES + votes.iter().map(|(_, votes)| votes).sum::<f32>();
    let (token, most) = votes.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
    Some(Draft { token, confidence: most / all }).filter(|draft| draft.confidence > 1e-3)
}
