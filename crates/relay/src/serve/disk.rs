//! `--disk`, and the weights of models that the swarm has left.

use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use relay_model::{Checkpoint, Model};
use relay_net::NodeOptions;
use relay_protocol::Holding;

use super::budget::length;
use crate::failure::BadInput;
use crate::flags::cache_dir;

/// Until then a founder can go back to a model, and its volunteers still have their blocks, unless they needed the room.
const GRACE: Duration = Duration::from_secs(7 * 24 * 3600);
const LOOK_EVERY: Duration = Duration::from_secs(3600);

/// What to hold with a `disk` of that size. Where the user has not `wanted` a span, it is no longer than memory has `chosen`.
pub fn fit(
    model: &Model,
    disk: Option<ByteSize>,
    wanted: Option<Holding>,
    chosen: Holding,
) -> Result<Option<Holding>, BadInput> {
    let Some((checkpoint, disk)) = model.checkpoint().filter(|it| it.is_fetched()).zip(disk) else {
        return Ok(wanted);
    };
    let needed = |holding| bytes(checkpoint, model.info().blocks, holding);
    let longest = || (1..=length(chosen)).rev().map(Holding::Any).find(|&it| needed(it) <= disk.0);
    let holding = wanted.map(|_| chosen).or_else(longest).unwrap_or(Holding::Any(1));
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

/// Notes where `node` has found its model, and from then on deletes those that were left long ago.
pub fn forget_left_models(node: &NodeOptions, is_alone: bool, data: Option<&Path>) {
    let Some(checkpoint) = node.model.checkpoint() else { return };
    // A peer that is merely remembered may have stayed behind, or have gone to another swarm.
    let named = node
        .join
        .first()
        .filter(|first| !is_alone && !node.is_founder() && !node.remembered.contains(&first.0.id));
    let notes = data.map_or_else(|| cache_dir().join("models"), Path::to_owned);
    if let Err(error) = checkpoint.note_swarm(&notes, named.map(|it| &*it.0.address.0)) {
        tracing::info!("cannot note this swarm in {}: {error}", notes.display());
    }
    let model = node.model.clone();
    std::thread::spawn(move || {
        loop {
            while let Some(folder) = model.checkpoint().and_then(|it| it.delete_left_model(GRACE)) {
                tracing::warn!("deleted {}, a model that its swarm left over a week ago", folder.display());
            }
            std::thread::sleep(LOOK_EVERY);
        }
    });
}
