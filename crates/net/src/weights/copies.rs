//! Whether a part has enough other copies for this one to go.
//!
//! One node's proof is not enough, since that node may be a visitor. It takes proofs from two stores, or from one node that has had
//! the part for a while, or from the model's own files on a node that the user trusts.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use relay_model::{Checkpoint, Chunk, Part, SparePart};
use relay_protocol::{Contact, NodeId};

use super::room::on_disk;
use super::stream::{Ask, Place, ask, read_when_ready, send};
use super::ways;
use crate::call::Call;
use crate::{NodeOptions, peer_name};

/// A node that has had a part for so long is no mere visitor. Until then a peer on a full disk cannot take other blocks, so a longer
/// time would keep holes open for longer. `journal/deleting-weights.md` has the reasons.
const STANDING: Duration = Duration::from_secs(15 * 60);
/// How many nodes are asked at once, so that a few dead ones hold nothing up.
const ASKED_AT_ONCE: usize = 4;
/// How many proofs are asked for in one round trip.
const PROOFS_AHEAD: usize = 16;
/// No more are taken on. Those that have had their time twice over make way.
const MOST_SEEN: usize = 4096;
const MOST_PLACE_BYTES: usize = 256;

/// Since when each node has been seen with each part. Its clones share that.
#[derive(Clone)]
pub struct Sightings {
    since: Arc<Mutex<HashMap<(NodeId, Part), Instant>>>,
    pub(super) standing: Duration,
}

/// A node that has shown one chunk of a part. Showing all takes as long as reading them, and is asked only if it would settle the matter.
struct Keeper {
    source: Contact,
    place: Place,
    is_proved: bool,
}

impl Default for Sightings {
    fn default() -> Sightings {
        Sightings { since: Arc::default(), standing: STANDING }
    }
}

impl Sightings {
    /// For how long `node` has had `part`, if it `has` it now.
    fn note(&self, node: NodeId, part: Part, has: bool) -> Duration {
        let mut seen = self.since.lock().expect("no holder of the lock panics");
        if !has {
            seen.remove(&(node, part));
            return Duration::ZERO;
        }
        if seen.len() >= MOST_SEEN && !seen.contains_key(&(node, part)) {
            seen.retain(|_, since| since.elapsed() < 2 * self.standing);
        }
        if seen.len() < MOST_SEEN {
            seen.entry((node, part)).or_insert_with(Instant::now);
        }
        seen.get(&(node, part)).map_or(Duration::ZERO, Instant::elapsed)
    }
}

/// `sample` is a chunk that `spare` has. Sources that fail are dropped, so that they are not waited for again.
pub async fn is_elsewhere(
    node: &NodeOptions,
    (spare, sample): (&Arc<SparePart>, Chunk),
    sources: &mut Vec<Contact>,
    seen: &Sightings,
) -> bool {
    let key = rand::random();
    let look = |source: Contact| async move { (place_of(node, spare, sample, &source, key).await, source) };
    let mut answers = stream::iter(sources.clone().into_iter().map(look)).buffer_unordered(ASKED_AT_ONCE);
    let mut keepers = Vec::<Keeper>::new();
    while let Some((answer, source)) = answers.next().await {
        let place = answer.inspect_err(|error| {
            tracing::info!("{} did not say which weights it has: {error}", peer_name(source.id));
            sources.retain(|other| other.id != source.id);
        });
        let Ok(place) = place else { continue };
        let has_had_for = seen.note(source.id, sample.part, place.is_some());
        let Some(place) = place else { continue };
        let is_trusted = node.key.is_some() || node.named().any(|named| named.0.id == source.id);
        if has_had_for >= seen.standing || place.is_original && is_trusted {
            if has_all(node, spare, &source).await {
                return true;
            }
            continue;
        }
        keepers.push(Keeper { source, place, is_proved: false });
        if are_two(&keepers) {
            for keeper in keepers.iter_mut().filter(|keeper| !keeper.is_proved) {
                keeper.is_proved = has_all(node, spare, &keeper.source).await;
            }
            keepers.retain(|keeper| keeper.is_proved);
            if are_two(&keepers) {
                return true;
            }
        }
    }
    false
}

/// Peers that share a folder have one copy between them.
fn are_two(keepers: &[Keeper]) -> bool {
    BTreeSet::from_iter(keepers.iter().map(|keeper| keeper.place.mark)).len() >= 2
}

/// `None` if `source` lacks `sample`. Nodes of a release that does not say where count as having one place.
async fn place_of(
    node: &NodeOptions,
    spare: &Arc<SparePart>,
    sample: Chunk,
    source: &Contact,
    key: [u8; 32],
) -> io::Result<Option<Place>> {
    let mut call = ways::call(source, node).await?;
    if !proves(node, spare, &[sample], &mut call).await? {
        return Ok(None);
    }
    let answer = ask(call.stream(), &Ask::Place { part: sample.part, key }, MOST_PLACE_BYTES).await;
    Ok(Some(answer.ok().and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default()))
}

async fn has_all(node: &NodeOptions, spare: &Arc<SparePart>, source: &Contact) -> bool {
    let Ok(mut call) = ways::call(source, node).await else {
        return false;
    };
    proves(node, spare, &spare.chunks, &mut call).await.unwrap_or(false)
}

/// Whether the node on `call` proves that it has each of `chunks` that is sound in `spare`.
async fn proves(
    node: &NodeOptions,
    spare: &Arc<SparePart>,
    chunks: &[Chunk],
    call: &mut Call,
) -> io::Result<bool> {
    let key = rand::random();
    for chunks in chunks.chunks(PROOFS_AHEAD) {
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
