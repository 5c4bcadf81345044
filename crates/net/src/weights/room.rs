//! Makes room on a full disk, one part at a time, and never with the last copy of any weights that a swarm runs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use relay_model::{Checkpoint, Part, SparePart};
use relay_protocol::Contact;
use tokio::task::spawn_blocking;

use super::stream::{Ask, read_when_ready, send};
use super::ways;
use crate::{NodeOptions, peer_name};

/// How many nodes are asked at once, so that a few dead ones hold nothing up.
const ASKED_AT_ONCE: usize = 4;
/// How many proofs are asked for in one round trip.
const PROOFS_AHEAD: usize = 16;

pub enum Room {
    Made,
    /// `kept` is one of the parts that may make room later.
    Lacking {
        kept: Option<Part>,
    },
}

/// Deletes a model that its swarm has left, or else the first of `parts` that no process needs, and that the user's files, the web server or one of `sources` can give.
pub async fn make_room(node: &NodeOptions, parts: Vec<Part>, mut sources: Vec<Contact>) -> io::Result<Room> {
    if let Some(folder) = on_disk(node, |it| it.delete_left_model(Duration::ZERO)).await? {
        tracing::warn!("the disk is full; deleted {}, a model that its swarm has left", folder.display());
        return Ok(Room::Made);
    }
    let kept = parts.first().copied();
    for part in parts {
        let Some(spare) = on_disk(node, move |it| it.lock_spare(part).map(Arc::new)).await? else { continue };
        let chunks = spare.chunks.clone();
        let is_at_origin = on_disk(node, move |it| {
            it.has_original(part) || chunks.into_iter().all(|chunk| it.download_chunk(chunk).is_ok())
        });
        let has_copy = is_at_origin.await? || is_elsewhere(node, &spare, &mut sources).await;
        if has_copy && spawn_blocking(move || spare.delete()).await?.is_ok() {
            tracing::warn!("the disk is full; deleted {part}, which can be fetched again");
            return Ok(Room::Made);
        }
    }
    Ok(Room::Lacking { kept })
}

/// Sources that fail are dropped, so that they are not waited for again.
async fn is_elsewhere(node: &NodeOptions, spare: &Arc<SparePart>, sources: &mut Vec<Contact>) -> bool {
    let asks = sources
        .clone()
        .into_iter()
        .map(|source| async move { (source.id, has_all(node, spare, &source).await) });
    let mut answers = stream::iter(asks).buffer_unordered(ASKED_AT_ONCE);
    while let Some((id, answer)) = answers.next().await {
        match answer {
            Ok(true) => return true,
            Ok(false) => {}
            Err(error) => {
                tracing::info!("{} did not say which weights it has: {error}", peer_name(id));
                sources.retain(|source| source.id != id);
            }
        }
    }
    false
}

/// Whether `source` proves that it has each sound chunk of `spare`.
async fn has_all(node: &NodeOptions, spare: &Arc<SparePart>, source: &Contact) -> io::Result<bool> {
    let mut call = ways::call(source, node).await?;
    let key = rand::random();
    for chunks in spare.chunks.chunks(PROOFS_AHEAD) {
        let (spare, chunks) = (spare.clone(), chunks.to_vec());
        let expect = move |checkpoint: &Checkpoint| {
            let with_proof = |chunk| Some((chunk, spare.expected_proof(checkpoint, chunk, &key)?));
            Vec::from_iter(chunks.into_iter().filter_map(with_proof))
        };
        let expected = on_disk(node, expect).await?;
        for &(chunk, _) in &expected {
            send(call.stream(), &Ask::Proof { chunk, key }).await?;
        }
        for (_, proof) in expected {
            if read_when_ready(call.stream(), proof.len()).await? != proof {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

async fn on_disk<T: Send + 'static>(
    node: &NodeOptions,
    work: impl FnOnce(&Checkpoint) -> T + Send + 'static,
) -> io::Result<T> {
    let model = node.model.clone();
    Ok(spawn_blocking(move || work(model.checkpoint().expect("only a checkpoint fills a disk"))).await?)
}
