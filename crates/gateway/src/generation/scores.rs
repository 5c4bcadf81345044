//! The log probabilities of the prompts that have lately been scored, so that another ending costs only its own.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use relay_model::{Interventions, Logprobs};
use relay_protocol::Span;
use tokio::time::Instant;

use super::Order;
use super::stems::common_length;
use crate::session::Caller;

/// Beyond either, the oldest prompt is forgotten. A token and each of its alternatives count as one score, of at most 36 bytes.
const MOST_PROMPTS: usize = 256;
const MOST_SCORES: usize = 1 << 19;
/// However often a score is used, it is computed anew after this long. So no peer's work long outlasts the peer.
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
    since: Instant,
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
    pub fn recall(&self, terms: Terms, tokens: &[u32]) -> Scores {
        let mut all = self.0.lock().expect("no holder panics");
        all.retain(|(_, scores)| scores.since.elapsed() < LIFETIME);
        let alike = all.iter().filter(|(_, scores)| scores.terms == terms);
        let best = alike.map(|(known, scores)| (common_length(known, tokens), scores)).max_by_key(|it| it.0);
        match best.filter(|&(common, _)| common > 1) {
            Some((common, Scores { logprobs, unverified, since, .. })) => Scores {
                terms,
                logprobs: logprobs[..common - 1].into(),
                unverified: unverified.clone(),
                since: *since,
            },
            None => Scores { terms, logprobs: Vec::new(), unverified: Vec::new(), since: Instant::now() },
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
        let cache = ScoreCache::default();
        let logprobs = vec![Logprobs { logprob: -1.0, top: Vec::new() }; 3];
        cache.keep(&[1, 2, 3, 4, 5], Scores { logprobs, ..cache.recall(terms.clone(), &[1]) });
        let known = |terms: &Terms, tokens: &[u32]| cache.recall(terms.clone(), tokens).logprobs.len();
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
