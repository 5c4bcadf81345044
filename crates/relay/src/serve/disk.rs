//! `--disk`, and the weights of models that the swarm has left.

use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use relay_model::Checkpoint;
use relay_net::{LeftModels, NodeOptions, Records};
use relay_protocol::Holding;
use tokio::time::sleep;

use super::REVIEW_EVERY;
use super::budget::length;
use crate::failure::BadInput;
use crate::flags::cache_dir;
use crate::swarm::Memory;

/// Until then a founder can go back to a model, and its volunteers still have their blocks, unless they needed the room.
const GRACE: Duration = Duration::from_secs(7 * 24 * 3600);
/// A reboot costs a left model at most so much of its age.
const LOOK_EVERY: Duration = Duration::from_secs(3600);
/// The first looks come sooner. At a start nodes may not answer yet, this one among them, and it may not run for an hour.
const FIRST_REST: Duration = Duration::from_secs(12);
/// A draft that fails takes a full disk's last room for a moment.
const RETRY_AFTER: Duration = Duration::from_secs(60);
const RECORDS_FOLDER: &str = "relay-stores";

/// What to hold with a `disk` of that size. Where the user has not `wanted` a span, it is no longer than memory has `chosen`, nor than
/// fits beside the other models that must stay.
pub async fn fit(
    node: &NodeOptions,
    disk: Option<ByteSize>,
    wanted: Option<Holding>,
    chosen: Holding,
) -> Result<Option<Holding>, BadInput> {
    let Some((checkpoint, disk)) = node.model.checkpoint().filter(|it| it.is_fetched()).zip(disk) else {
        return Ok(wanted);
    };
    let needed = |holding| bytes(checkpoint, node.model.info().blocks, holding);
    let longest = |room| (1..=length(chosen)).rev().map(Holding::Any).find(|&it| needed(it) <= room);
    let (mut taken, most) = (checkpoint.others_bytes(), longest(disk.0));
    let is_crowded = |taken| wanted.is_none() && longest(disk.0.saturating_sub(taken)) != most;
    if let Some(left) = node.left_models.as_ref().filter(|_| is_crowded(taken)) {
        taken = taken.saturating_sub(left.bytes().await);
    }
    if is_crowded(taken) {
        let taken = ByteSize(taken).display().si();
        tracing::warn!("other models' weights take {taken} of --disk, so this peer holds fewer blocks");
    }
    let holding = wanted.map(|_| chosen).or(longest(disk.0.saturating_sub(taken))).unwrap_or(Holding::Any(1));
    if needed(holding) > disk.0 {
        let (span, needed, disk) =
            (length(holding), ByteSize(needed(holding)).display().si(), disk.display().si());
        return Err(BadInput(format!(
            "a span of {span} needs {needed} of disk, and --disk is {disk}; raise that"
        )));
    }
    Ok(Some(holding))
}

/// Wherever in a model of so many `blocks` the span may lie.
fn bytes(checkpoint: &Checkpoint, blocks: u16, holding: Holding) -> u64 {
    match holding {
        Holding::Pinned(span) => checkpoint.bytes_for(span.blocks()),
        Holding::Any(len) => {
            (len..=blocks).map(|end| checkpoint.bytes_for(end - len..end)).max().unwrap_or(0)
        }
    }
}

/// All peers that share the place `weights` share its records, so that each knows of the others' swarms. Those of the usual place
/// in `data` move with that folder.
pub fn left_models(node: &NodeOptions, weights: &Path, memory: &Memory) -> Option<Arc<LeftModels>> {
    let folder = match memory.data().filter(|data| data.join("weights") == weights) {
        Some(data) => data.join(RECORDS_FOLDER),
        None => {
            // The place may not exist yet.
            let place = path::absolute(weights).ok()?;
            let real = |above: &Path| Some(above.canonicalize().ok()?.join(place.strip_prefix(above).ok()?));
            let place: PathBuf = place.ancestors().find_map(real)?.components().collect();
            let name = blake3::hash(place.as_os_str().as_encoded_bytes()).to_hex();
            cache_dir().join(RECORDS_FOLDER).join(&name[..16])
        }
    };
    LeftModels::new(node, Records { folder, weights: weights.into() }, &memory.peers()).map(Arc::new)
}

/// Keeps the record of the peer's own model, and deletes those that were left long ago. It never ends.
pub async fn keep_tidy(left: Arc<LeftModels>) {
    let record = async {
        loop {
            sleep(if left.save().await { REVIEW_EVERY } else { RETRY_AFTER }).await;
        }
    };
    let delete = async {
        let mut rest = FIRST_REST;
        loop {
            while let Some(folder) = left.delete_one(GRACE).await {
                tracing::warn!("deleted {}, a model that its swarm left over a week ago", folder.display());
            }
            sleep(rest).await;
            rest = LOOK_EVERY.min(2 * rest);
        }
    };
    tokio::join!(record, delete);
}
