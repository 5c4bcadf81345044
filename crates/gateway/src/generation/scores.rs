//! The log probabilities of the prompts that have lately been scored, so that another ending costs only its own.
//!
//! Scores that no witness has confirmed are only as good as their peers. They serve a session whose route has those peers, none of which
//! has been named a liar. And any are dropped if the new pass does not reproduce the row at which it takes over.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use relay_model::{Digest, Interventions, Logprobs};
use relay_protocol::Span;
use tokio::time::Instant;

use super::Order;
use super::stems::common_length;
use crate::session::Caller;
use crate::session::reliance::{Liars, Reliance};

/// Beyond either, the oldest prompt is forgotten. A token and each of its alternatives count as one score, of at most 44 bytes.
const MOST_PROMPTS: usize = 256;
const MOST_SCORES: usize = 1 << 19;
/// However often a score is used, it is computed anew after this long.
const LIFETIME: Duration = Duration::from_secs(600);

/// The oldest first.
#[derive(Default)]
pub struct ScoreCache(Mutex<VecDeque<(Vec<u32>, Scores)>>);

/// Those of a prompt's first tokens.
#[derive(Clone)]
pub struct Scores {
    terms: Terms,
    /// From its second token on.
    pub logprobs: Vec<Logprobs>,
    /// The blocks that nobody confirmed.
    pub unverified: Vec<Span>,
    pub reliance: Reliance,
    /// Of the last block's output at each position. Recalled scores may have that of the first position which is not scored yet.
    rows: Vec<Digest>,
    since: Instant,
}

impl Scores {
    pub fn none(terms: Terms) -> Scores {
        Scores {
            terms,
            logprobs: Vec::new(),
            unverified: Vec::new(),
            reliance: Reliance::default(),
            rows: Vec::new(),
            since: Instant::now(),
        }
    }

    /// Notes the rows from the first position that is not scored. False if an earlier pass has given another there.
    pub fn take_rows<'a>(&mut self, rows: impl Iterator<Item = &'a [f32]>) -> bool {
        let earlier = self.rows.split_off(self.logprobs.len());
        self.rows.extend(rows.map(|row| {
            let mut digest = Digest::default();
            digest.update(row);
            digest
        }));
        self.rows[self.logprobs.len()..].starts_with(&earlier)
    }
}

/// What two requests must have in common to share scores.
#[derive(Clone, PartialEq)]
pub struct Terms {
    cache_scope: u64,
    /// What the request said, and what came of that.
    verify: (Option<bool>, bool),
    alternatives: Option<usize>,
    interventions: Interventions,
}

impl Terms {
    pub fn of(caller: &Caller, order: &Order) -> Terms {
        Terms {
            cache_scope: caller.cache_scope,
            verify: (order.verify, caller.verifies(order.verify)),
            alternatives: order.logprobs,
            interventions: order.interventions.clone(),
        }
    }
}

impl ScoreCache {
    /// The scores of as many of `tokens` as are known.
    pub fn recall(&self, terms: Terms, tokens: &[u32], liars: &Liars) -> Scores {
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|(_, scores)| scores.since.elapsed() < LIFETIME && liars.check(&scores.reliance).is_ok());
        let alike = all.iter().filter(|(_, scores)| scores.terms == terms);
        let best = alike.map(|(known, scores)| (common_length(known, tokens), scores)).max_by_key(|it| it.0);
        match best.filter(|&(common, _)| common > 1) {
            Some((common, Scores { logprobs, unverified, reliance, rows, since, .. })) => Scores {
                terms,
                logprobs: logprobs[..common - 1].into(),
                unverified: unverified.clone(),
                reliance: reliance.clone(),
                rows: rows.iter().take(common).copied().collect(),
                since: *since,
            },
            None => Scores::none(terms),
        }
    }

    /// Keeps the `scores` of the first tokens of `prompt`.
    pub fn keep(&self, prompt: &[u32], scores: Scores) {
        let mut all = self.0.lock().expect("no holder panics");
        all.push_back((prompt[..=scores.logprobs.len()].into(), scores));
        let count =
            |(tokens, it): &(Vec<u32>, Scores)| tokens.len() * (1 + it.terms.alternatives.unwrap_or(0));
        while all.len() > MOST_PROMPTS || all.iter().map(count).sum::<usize>() > MOST_SCORES {
            all.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn scores_serve_only_the_same_terms_as_far_as_the_tokens_agree_and_for_a_while() {
        let terms = Terms {
            cache_scope: 1,
            verify: (None, false),
            alternatives: Some(0),
            interventions: Interventions::default(),
        };
        let (cache, liars) = (ScoreCache::default(), Liars::default());
        let logprobs = vec![Logprobs { logprob: -1.0, top: Vec::new() }; 3];
        cache.keep(&[1, 2, 3, 4, 5], Scores { logprobs, ..Scores::none(terms.clone()) });
        let known =
            |terms: &Terms, tokens: &[u32]| cache.recall(terms.clone(), tokens, &liars).logprobs.len();
        assert_eq!(
            [&[1, 2, 3, 4, 5][..], &[1, 2, 3, 9], &[1, 2], &[9]].map(|it| known(&terms, it)),
            [3, 2, 1, 0]
        );
        for other in [
            Terms { cache_scope: 2, ..terms.clone() },
            Terms { verify: (None, true), ..terms.clone() },
            Terms { alternatives: Some(1), ..terms.clone() },
        ] {
            assert_eq!(known(&other, &[1, 2, 3]), 0);
        }
        tokio::time::sleep(LIFETIME).await;
        assert_eq!(known(&terms, &[1, 2, 3]), 0);
    }
}
