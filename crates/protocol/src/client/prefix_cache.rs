//! Where a client's earlier sessions left their KV cache, so that a prompt which shares a prefix with one of them computes
//! only what is new.
//!
//! A peer lets only the client that made a replica start from it, and never looks one up by its content. So a stranger can
//! neither poison a prefix nor learn from timing that somebody has asked it. The running hash of the new session's first
//! row proves at every hop that the prefix is the right one.

use std::collections::VecDeque;
use std::sync::Arc;

use relay_model::PAGE_POSITIONS;

use crate::{Advert, Footprint, Parent, ReplicaId, Span};

/// Beyond either, the least recently used session is forgotten.
const MOST_SESSIONS: usize = 1024;
const MOST_TOKENS: usize = 1 << 22;

#[derive(Default)]
pub(super) struct PrefixCache {
    /// The least recently used first.
    sessions: VecDeque<Finished>,
    tokens: usize,
}

struct Finished {
    scope: u64,
    /// Those that have passed the blocks.
    tokens: Vec<u32>,
    replicas: Vec<Retained>,
}

/// A closed replica that its peer was asked to retain.
#[derive(Clone)]
pub(super) struct Retained {
    pub id: ReplicaId,
    pub advert: Arc<Advert>,
    pub span: Span,
}

impl PrefixCache {
    pub fn insert(&mut self, scope: u64, tokens: Vec<u32>, replicas: Vec<Retained>) {
        self.tokens += tokens.len();
        self.sessions.push_back(Finished { scope, tokens, replicas });
        while self.sessions.len() > MOST_SESSIONS || self.tokens > MOST_TOKENS {
            self.tokens -= self.sessions.pop_front().expect("it is over its limit").tokens.len();
        }
    }

    /// The replicas to start `prompt` from. A session that the prompt continues is used up, and any other stays.
    pub fn take(&mut self, scope: u64, prompt: &[u32]) -> Vec<(Retained, Parent)> {
        // The prompt's last position is always computed, since the first token is picked from its output.
        let reusable = &prompt[..prompt.len() - 1];
        let common =
            |session: &Finished| session.tokens.iter().zip(reusable).take_while(|(a, b)| a == b).count();
        let in_scope = self.sessions.iter().enumerate().filter(|(_, session)| session.scope == scope);
        let worthwhile =
            in_scope.map(|(index, session)| (common(session), index)).filter(|&(common, index)| {
                common >= PAGE_POSITIONS as usize || common == self.sessions[index].tokens.len()
            });
        let Some((common, index)) = worthwhile.max() else { return Vec::new() };
        let session = self.sessions.remove(index).expect("just seen");
        self.tokens -= session.tokens.len();
        let is_kept = common + (PAGE_POSITIONS as usize) <= session.tokens.len();
        let parent = |it: &Retained| Parent { id: it.id, positions: common as u32, is_kept };
        let parents = session.replicas.iter().map(|it| (it.clone(), parent(it))).collect();
        if is_kept {
            self.insert(scope, session.tokens, session.replicas);
        }
        parents
    }

    pub fn footprint(&self) -> Footprint {
        let replicas = self.sessions.iter().map(|session| session.replicas.len()).sum();
        Footprint::of::<u32>(self.tokens) + Footprint::of::<Retained>(replicas)
    }
}
