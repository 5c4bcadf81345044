//! A small model with the swarm's vocabulary, which samples with the same noise.

use super::Draft;
use super::shelf::{Read, Shelf};
use crate::gumbel::Noise;
use crate::sandbox::lock;
use crate::{Blocks, History, Model, ModelError, PAGE_POSITIONS, Sampling, SpanLane, last_that};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::{Arc, Mutex};

/// The large model's logits are the small one's plus an error. If that is Gumbel noise too, a token's chance of a hit is a
/// softmax of the noisy logits, times one over the error's size. This is that factor for SmolLM2-135M against the 1.7B.
pub const SHARPNESS: f32 = 1.1;
/// A token whose logit is this far under the guess's takes nothing from its confidence.
const FARTHEST_RIVAL: f32 = 12.0;
/// For the KV caches of all sessions, kept ones too: 65,000 positions of Llama 3.2 1B.
const MOST_CACHE_BYTES: u64 = 2 << 30;
/// A prompt is read so many tokens at a time, each of which takes some tens of milliseconds.
const CHUNK: usize = PAGE_POSITIONS as usize;

pub struct SmallModel {
    model: Arc<Model>,
    blocks: Blocks,
    /// Its own, so that no real token waits in line behind a guess.
    threads: ThreadPool,
    shelf: Mutex<Shelf>,
}

/// One session's use of it.
pub struct Reading {
    small: Arc<SmallModel>,
    scope: u64,
    /// The positions that it has from the shelf.
    room: usize,
    /// `None` until the first guess.
    read: Option<Read>,
}

impl SmallModel {
    pub fn load(model: Model) -> Result<SmallModel, ModelError> {
        let footprint = model.footprint();
        let capacity =
            last_that(0..=u32::MAX, |it| footprint.all_caches(it) <= MOST_CACHE_BYTES).unwrap_or(0);
        let shelf = Mutex::new(Shelf::new(model.info().cache_room(capacity)));
        let model = Arc::new(model);
        let mut blocks = Blocks::new(model.clone());
        blocks.hold(0..model.info().blocks)?;
        let threads = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
        let threads = threads.thread_name(|_| "drafter".into()).start_handler(|_| give_way()).build();
        let path = model.info().name.as_str().into();
        let threads = threads.map_err(|error| ModelError::Unusable { path, problem: error.to_string() })?;
        Ok(SmallModel { model, blocks, threads, shelf })
    }

    fn on_threads<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.threads.install(|| self.model.on_threads(work))
    }

    /// The last block's outputs for `tokens`, which follow those in `read`.
    fn forward(&self, read: &mut Read, tokens: &[u32]) -> Result<Vec<f32>, ModelError> {
        let info = self.model.info();
        // Only the padding of a larger head has a higher id.
        let mut rows = self.model.embed_all(tokens.iter().map(|&token| token.min(info.vocabulary - 1)));
        self.blocks.forward(&mut [SpanLane {
            blocks: 0..info.blocks,
            caches: &mut read.caches,
            rows: &mut rows,
        }])?;
        read.extend(tokens);
        Ok(rows)
    }
}

impl Reading {
    pub fn new(small: Arc<SmallModel>, scope: u64) -> Reading {
        Reading { small, scope, room: 0, read: None }
    }

    /// Makes room for `text`, unless the model's context or its memory lacks it.
    pub fn make_room(&mut self, text: &[u32]) -> bool {
        if text.len() > self.small.model.info().context as usize {
            return false;
        }
        let mut shelf = lock(&self.small.shelf);
        // First, since making room may drop the very turn that this one follows.
        let earlier = self.read.is_none().then(|| shelf.find(self.scope, text)).flatten();
        let more =
            shelf.charge(text.len().next_multiple_of(PAGE_POSITIONS as usize)).saturating_sub(self.room);
        if more > 0 && !shelf.take(more) {
            return false;
        }
        self.room += more;
        self.read = self.read.take().or(earlier);
        true
    }

    pub fn truncate(&mut self, kept: usize) {
        self.read.iter_mut().for_each(|read| read.truncate(kept));
    }

    /// Of the token after `text`, which has room, and has only grown since it was read or truncated.
    pub fn logits(&mut self, text: &[u32], is_wanted: impl Fn() -> bool) -> Option<Vec<f32>> {
        let small = &*self.small;
        let read = self.read.get_or_insert_with(|| Read {
            tokens: Vec::new(),
            caches: small.blocks.new_caches(0..small.model.info().blocks),
            earliest: 0,
        });
        read.truncate(text.len().checked_sub(1)?);
        // A chunk at a time, so that other sessions' guesses come between those of a long prompt.
        while is_wanted() {
            let unread = &text[read.tokens.len()..];
            let logits = small.on_threads(|| {
                let rows = small.forward(read, &unread[..unread.len().min(CHUNK)]).ok()?;
                let last = &rows[rows.len() - small.model.info().width..];
                Some((unread.len() <= CHUNK).then(|| small.model.logits(last)))
            })?;
            if logits.is_some() {
                return logits;
            }
        }
        None
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        lock(&self.small.shelf).give_back(self.room, self.scope, self.read.take());
    }
}

/// What the sampler would pick after `text` if these were the large model's logits. `None` if all tokens are banned.
pub fn draw(logits: &[f32], sampling: &Sampling, text: &History) -> Option<Draft> {
    let position = text.tokens.len() as u32 - 1;
    let logits = &*sampling.adjust(logits, position, text);
    let (token, noise) = (sampling.draw(logits, position), Noise::new(sampling.seed, position));
    let noise = |token| if sampling.is_greedy() { 0.0 } else { sampling.temperature * noise.of(token) };
    let (logit, own_noise) = (logits[token as usize], noise(token));
    let rivals = (0..).zip(logits).filter(|&(_, &rival)| rival >= logit - FARTHEST_RIVAL);
    let odds = rivals.map(|(rival, &rival_logit)| {
        let lead = rival_logit - logit + noise(rival) - own_noise;
        // One that leads has been dropped by top-k, top-p or min-p, and comes back only by its logit.
        (SHARPNESS * if lead > 0.0 { rival_logit - logit } else { lead }).exp()
    });
    Some(Draft { token, confidence: 1.0 / odds.sum::<f32>() })
        .filter(|it| logit.is_finite() && it.confidence <= 1.0)
}

/// Lets all other work have this thread's core first. Only on Linux is a priority a thread's own.
fn give_way() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}
