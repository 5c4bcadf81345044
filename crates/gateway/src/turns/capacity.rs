//! How much a swarm can be given at once, by its peers' adverts.

use std::sync::Arc;

use relay_protocol::{Advert, PeerState};

/// Enough to cover the round trips in which the next prompts get their chains.
const PROMPTS_MS: f32 = 1000.0;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Capacity {
    /// The prompts that keep it busy: one for each peer, or more if they have fewer than `prompt_tokens` together.
    pub prompts: usize,
    pub prompt_tokens: usize,
    /// How many sessions it serves before a step takes half as long again.
    pub easy_sessions: usize,
}

impl Capacity {
    pub fn of(adverts: &[Arc<Advert>], blocks: u16) -> Capacity {
        let serving = adverts.iter().filter(|it| it.state == PeerState::Serving && !it.span.is_empty());
        let of_scarcest_block = |of_peer: fn(&Advert) -> f32| {
            let of_block = |block| {
                serving.clone().filter(|it| it.span.contains(block)).map(|it| of_peer(it)).sum::<f32>()
            };
            (0..blocks).map(|block| of_block(block).ceil() as usize).min().unwrap_or(0)
        };
        let prompt_tokens =
            of_scarcest_block(|it| PROMPTS_MS / (it.load.cost.position_ms * f32::from(it.span.len())));
        Capacity {
            // A hole says nothing of the swarm's speed, and sessions should learn of it for themselves.
            prompts: if prompt_tokens == 0 { usize::MAX } else { serving.clone().count() },
            prompt_tokens,
            easy_sessions: of_scarcest_block(|it| it.load.cost.step_ms / it.load.cost.position_ms / 2.0),
        }
    }
}
