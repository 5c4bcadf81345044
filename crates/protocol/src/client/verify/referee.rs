//! Deciding between holders whose answers to the known-answer test differ, where no third is left to ask.
//!
//! The client works out the right answer itself, which may take longer than the session lasts that set the test. So what the holders
//! said is kept until then. That finds a peer that computes wrongly, and none that answers the test rightly and lies elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::disputants::REMEMBERED_FOR;
use crate::client::shared::Shared;
use crate::{AnswerKey, NodeId, Time};

#[derive(Default)]
pub(in crate::client) struct Referee {
    pub key: Option<Arc<dyn AnswerKey>>,
    /// By block, the last answers that differed, and when. A peer that has given two stands by the last, once it has been let off.
    splits: BTreeMap<u16, (Time, Vec<(NodeId, u64)>)>,
}

impl Referee {
    pub(super) fn on_split(&mut self, now: Time, block: u16, said: Vec<(NodeId, u64)>) {
        if self.key.is_some() {
            self.splits.insert(block, (now, said));
        }
    }
}

/// Convicts and acquits, as far as the right answers are at hand.
pub(in crate::client) fn decide(now: Time, shared: &mut Shared) {
    let Shared { referee: Referee { key: Some(key), splits }, reputation, prefix_cache, .. } = shared else {
        return;
    };
    splits.retain(|_, (at, _)| now - *at < REMEMBERED_FOR);
    // One block is enough to convict a peer. Those that are known cost nothing, and the first needs the embedding too.
    while let Some(&block) =
        splits.keys().max_by_key(|&block| (reputation.true_answers.contains_key(block), *block))
    {
        let Some(right) = reputation.true_answers.get(&block).copied().or_else(|| key.answer(block)) else {
            return;
        };
        let (_, said) = splits.remove(&block).expect("just seen");
        // If nobody agrees with the client, its own arithmetic may be at fault.
        if said.iter().all(|it| it.1 != right) {
            continue;
        }
        reputation.true_answers.insert(block, right);
        for (peer, answer) in BTreeMap::from_iter(said.iter().copied()) {
            let has_erred = || said.iter().any(|it| it.0 == peer && it.1 != right);
            if answer == right && !(reputation.is_convicted(peer) && has_erred()) {
                reputation.disputants.clear(&[peer]);
                reputation.on_acquittal(peer);
            } else {
                tracing::debug!(?peer, block, "a peer's answer is not the client's own");
                reputation.prove_wrong(now, peer);
                prefix_cache.forget(peer);
            }
        }
        splits.retain(|_, (_, said)| said.iter().filter(|it| !reputation.is_convicted(it.0)).count() > 1);
    }
}
