//! Makes room on a full disk, one part at a time, and never with the last copy of any weights that a swarm runs.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Checkpoint, Part};
use relay_protocol::Contact;
use tokio::task::spawn_blocking;

use super::copies::{Sightings, is_elsewhere};
use crate::NodeOptions;

pub enum Room {
    Made,
    /// `kept` is one of the parts that may make room later.
    Lacking {
        kept: Option<Part>,
    },
}

/// Deletes a model that its swarm has left, or else the first of `parts` that no process needs, and that the user's files, the web server or enough of `sources` can give.
pub async fn make_room(
    node: &NodeOptions,
    parts: Vec<Part>,
    mut sources: Vec<Contact>,
    seen: &Sightings,
) -> io::Result<Room> {
    if let Some(left) = &node.left_models
        && let Some(folder) = left.delete_one(Duration::ZERO).await
    {
        tracing::warn!("the disk is full; deleted {}, a model that its swarm has left", folder.display());
        return Ok(Room::Made);
    }
    let kept = parts.first().copied();
    for part in parts {
        let Some(spare) = on_disk(node, move |it| it.lock_spare(part).map(Arc::new)).await? else { continue };
        let same = spare.clone();
        // Otherwise nothing can be lost.
        let at_stake = on_disk(node, move |it| {
            let sample =
                same.chunks.iter().find(|&&chunk| same.expected_proof(it, chunk, &[0; 32]).is_some())?;
            let is_at_origin =
                it.has_original(part) || same.chunks.iter().all(|&chunk| it.download_chunk(chunk).is_ok());
            (!is_at_origin).then_some(*sample)
        });
        let has_copy = match at_stake.await? {
            Some(sample) => is_elsewhere(node, (&spare, sample), &mut sources, seen).await,
            None => true,
        };
        if has_copy && spawn_blocking(move || spare.delete()).await?.is_ok() {
            tracing::warn!("the disk is full; deleted {part}, which can be fetched again");
            return Ok(Room::Made);
        }
    }
    Ok(Room::Lacking { kept })
}

pub(super) async fn on_disk<T: Send + 'static>(
    node: &NodeOptions,
    work: impl FnOnce(&Checkpoint) -> T + Send + 'static,
) -> io::Result<T> {
    let model = node.model.clone();
    Ok(spawn_blocking(move || work(model.checkpoint().expect("only a checkpoint fills a disk"))).await?)
}
