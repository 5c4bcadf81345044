//! Answers those who ask for weights.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use libp2p::Stream;
use relay_model::Model;
use tokio::task::{JoinSet, spawn_blocking};

use super::{Ask, PIECE_BYTES, framed, read, write};
use crate::NodeOptions;
use crate::bandwidth::Bandwidth;
use crate::wire::Opened;

/// Further askers are hung up on, and try elsewhere or later. Each holds a chunk in memory.
const MOST_ASKERS: usize = 64;

const MOST_ASK_BYTES: usize = 16;

/// Dropping it hangs up on everyone.
pub struct Giver {
    stock: Arc<Stock>,
    askers: JoinSet<()>,
}

struct Stock {
    model: Arc<Model>,
    bandwidth: Option<Arc<Bandwidth>>,
    given_bytes: AtomicU64,
}

impl Giver {
    pub fn new(options: &NodeOptions) -> Giver {
        let (model, bandwidth) = (options.model.clone(), options.bandwidth.clone());
        Giver { stock: Arc::new(Stock { model, bandwidth, given_bytes: 0.into() }), askers: JoinSet::new() }
    }

    pub fn on_opened(&mut self, Opened { mut stream, lease, .. }: Opened) {
        while self.askers.try_join_next().is_some() {}
        if self.askers.len() < MOST_ASKERS {
            let stock = self.stock.clone();
            self.askers.spawn(async move {
                while stock.answer(&mut stream).await.is_ok() {}
                drop((stream, lease));
            });
        }
    }

    pub fn given_bytes(&self) -> u64 {
        self.stock.given_bytes.load(Ordering::Relaxed)
    }
}

impl Stock {
    async fn answer(&self, stream: &mut Stream) -> io::Result<()> {
        let ask = postcard::from_bytes(&read(stream, MOST_ASK_BYTES).await?).map_err(io::Error::other)?;
        let model = self.model.clone();
        let find = move || match ask {
            Ask::Manifest => Some(model.checkpoint()?.manifest_bytes().to_vec()),
            Ask::Chunk(chunk) => model.checkpoint()?.read_chunk(chunk),
        };
        let answer = framed(&spawn_blocking(find).await?.unwrap_or_default());
        for piece in answer.chunks(PIECE_BYTES) {
            if let Some(bandwidth) = &self.bandwidth {
                bandwidth.until_spare().await;
            }
            write(stream, piece).await?;
            self.given_bytes.fetch_add(piece.len() as u64, Ordering::Relaxed);
        }
        Ok(())
    }
}
