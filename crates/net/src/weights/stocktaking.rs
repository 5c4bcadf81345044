//! Keeps a peer told of the blocks on its disk. Its own fetches change them, and so do processes that share the folder.

use std::sync::Arc;
use std::time::Duration;

use relay_model::{Checkpoint, Model};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// About as often as a peer reviews its place.
const PERIOD: Duration = Duration::from_secs(3);

/// The stored blocks now, and each change of them.
pub async fn watch_stored(model: Arc<Model>) -> (Vec<u16>, mpsc::Receiver<Vec<u16>>) {
    let (first, (sender, changes)) = (stored(model.clone()).await, mpsc::channel(1));
    if model.checkpoint().is_some_and(Checkpoint::is_fetched) {
        let mut told = first.clone();
        tokio::spawn(async move {
            while !sender.is_closed() {
                let blocks = stored(model.clone()).await;
                if blocks != told {
                    told.clone_from(&blocks);
                    let _ = sender.send(blocks).await;
                }
                sleep(PERIOD).await;
            }
        });
    }
    (first, changes)
}

async fn stored(model: Arc<Model>) -> Vec<u16> {
    if model.checkpoint().is_none() {
        return Vec::new();
    }
    spawn_blocking(move || model.checkpoint().map(Checkpoint::stored_blocks))
        .await
        .ok()
        .flatten()
        .unwrap_or_default()
}
