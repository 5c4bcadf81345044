//! How much a swarm can be given at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use relay_protocol::{Advert, PeerState};
use tokio::time::Instant;

/// A swarm that is given what it reads in this time has a queue of about this length.
const QUEUE: Duration = Duration::from_secs(1);
/// Prompts that together take no longer than this hold nobody up.
const MOMENT_MS: f32 = 100.0;

/// What its adverts say.
#[derive(Clone, Copy, Default)]
pub struct Capacity {
    /// Each can be reading a prompt, however long that takes.
    pub peers: usize,
    /// How many sessions they serve before a step takes half as long again.
    pub easy_sessions: usize,
    /// How many tokens they read in a moment. The prompts under way may be waiting for something else, such as a long round trip.
    pub easy_tokens: usize,
}

impl Capacity {
    pub fn of(adverts: &[Arc<Advert>], blocks: u16) -> Capacity {
        let serving = adverts.iter().filter(|it| it.state == PeerState::Serving && !it.span.is_empty());
        let easy_sessions = |block| {
            let costs = serving.clone().filter(|it| it.span.contains(block)).map(|it| it.load.cost);
            costs.map(|cost| cost.step_ms / cost.position_ms / 2.0).sum::<f32>() as usize
        };
        let position_ms = |block| {
            let holders = serving.clone().filter(|it| it.span.contains(block));
            holders.map(|it| it.load.cost.position_ms).reduce(f32::max).unwrap_or(f32::INFINITY)
        };
        Capacity {
            easy_tokens: (MOMENT_MS / (0..blocks).map(position_ms).sum::<f32>()) as usize,
            peers: serving.clone().count(),
            easy_sessions: (0..blocks).map(easy_sessions).min().unwrap_or(0),
        }
    }
}

/// When each of the latest prompts had been read, and its length.
#[derive(Default)]
pub struct Throughput(VecDeque<(Instant, usize)>);

impl Throughput {
    pub fn on_read(&mut self, tokens: usize) {
        self.0.drain(..self.expired());
        self.0.push_back((Instant::now(), tokens));
    }

    /// Whether the swarm has just read as much. Tokens alone would not do, since those of a cached prompt cost nothing.
    pub fn covers(&self, prompts: usize, tokens: usize) -> bool {
        let recent = self.0.range(self.expired()..);
        prompts <= recent.len() && tokens <= recent.map(|&(_, tokens)| tokens).sum()
    }

    fn expired(&self) -> usize {
        let now = Instant::now();
        self.0.partition_point(|&(at, _)| at + QUEUE <= now)
    }
}
