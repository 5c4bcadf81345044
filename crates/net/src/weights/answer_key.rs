//! A client's own answers to the known-answer test. It fetches and loads a block only once its holders have differed.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use relay_protocol::{AnswerKey, true_answer};
use rustc_hash::FxHashMap;
use tokio::task::spawn_blocking;

use super::Ways;
use super::fetch::fetch_block;
use crate::{NetError, NodeOptions};

/// Any stranger can answer wrongly, so all the blocks that one client ever loads take no more than this. That bounds its memory,
/// disk and traffic alike, and is enough for four blocks of a 70B model in four bits.
const MOST_BYTES: u64 = 2 << 30;
/// A block that could not be had is tried again after this long.
const RETRY_AFTER: Duration = Duration::from_secs(60);

pub struct OwnAnswers {
    options: NodeOptions,
    ways: Ways,
    blocks: Arc<Mutex<FxHashMap<u16, Attempt>>>,
}

enum Attempt {
    Running,
    Failed(Instant),
    Done(u64),
}

impl OwnAnswers {
    pub fn new(options: &NodeOptions, ways: Ways) -> OwnAnswers {
        OwnAnswers { options: NodeOptions { fetches: None, ..options.clone() }, ways, blocks: Arc::default() }
    }
}

impl AnswerKey for OwnAnswers {
    fn answer(&self, block: u16) -> Option<u64> {
        let mut blocks = lock(&self.blocks);
        let is_due = match blocks.get(&block) {
            Some(&Attempt::Done(answer)) => return Some(answer),
            Some(Attempt::Running) => false,
            Some(Attempt::Failed(at)) => at.elapsed() >= RETRY_AFTER,
            None => (blocks.len() as u64 + 1) * self.options.model.footprint().block <= MOST_BYTES,
        };
        if is_due && !blocks.values().any(|it| matches!(it, Attempt::Running)) {
            blocks.insert(block, Attempt::Running);
            let (options, ways, blocks) = (self.options.clone(), self.ways.clone(), self.blocks.clone());
            tokio::spawn(async move {
                let ended = work_out(options, ways, block).await.map_or_else(
                    |error| {
                        tracing::warn!("cannot tell which holder of block {block} computes wrongly: {error}");
                        Attempt::Failed(Instant::now())
                    },
                    Attempt::Done,
                );
                lock(&blocks).insert(block, ended);
            });
        }
        None
    }
}

async fn work_out(options: NodeOptions, ways: Ways, block: u16) -> Result<u64, NetError> {
    tracing::info!("holders of block {block} differ; loading it to see which is right");
    fetch_block(&options, ways, block).await?;
    let computed = spawn_blocking(move || true_answer(&options.model, block)).await;
    Ok(computed.map_err(|_| NetError::Stopped)??)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}
