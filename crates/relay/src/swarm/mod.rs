//! From an invitation or `--join`, `--model` and what an earlier run remembers, to a swarm and its model.
//!
//! Only the user, or a node that the user named, ever chooses the model. Remembered peers are strangers: they
//! are asked only whether they still run the model that is already known.

mod acquaintances;
mod flags;
mod invitation;
mod memory;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use relay_model::{Model, ModelInfo, ModelSpec, Outline};
use relay_net::{
    JoinAddress, JoinTarget, NetError, NodeOptions, SwarmKey, fetch_ends, fetch_model, find_swarm, peer_name,
};
use relay_protocol::Strategy;

pub use self::flags::{Invited, SwarmFlags, WAYS_IN};
pub use self::invitation::Invitation;
pub use self::memory::Memory;
use crate::device::{DeviceFlag, Work};
use crate::failure::BadInput;
use crate::fetches::{Fetches, bar};
use crate::flags::{DEFAULT_MODEL, cache_dir};
use crate::output::Output;

/// The pause between tries, for a peer that waits for its swarm.
const RETRY_EVERY: Duration = Duration::from_secs(2);

/// A peer that starts alone keeps calling so many remembered peers. Dead ones slow its DHT lookups for good.
const MOST_CALLED: usize = 8;

/// Which swarm to be part of.
pub struct Swarm {
    join: Vec<JoinTarget>,
    model: Option<ModelSpec>,
    /// The model that the user's invitation is to.
    invited_to: Option<u64>,
    pub key: Option<SwarmKey>,
    pub weights: Option<PathBuf>,
    no_gossip: bool,
}

impl Swarm {
    pub fn is_invited(&self) -> bool {
        self.invited_to.is_some()
    }

    /// Whether the user has said how to find an existing swarm.
    pub fn is_named(&self) -> bool {
        !self.join.is_empty()
    }

    pub fn has_named_model(&self) -> bool {
        self.model.is_some()
    }

    /// What this machine remembers of the first node at `--join`, so that the same command works once it is gone.
    pub fn cached_memory(&self) -> Memory {
        let Some(first) = self.join.first() else { return Memory::default() };
        let as_file_name = || first.to_string().replace(|c: char| !c.is_ascii_alphanumeric(), "-");
        Memory::cached(cache_dir().join("swarms").join(first.id().map_or_else(as_file_name, peer_name)))
    }

    /// Finds the swarm and opens its model, without fetching any weights.
    pub async fn node_options(&self, memory: &Memory, output: Output) -> anyhow::Result<NodeOptions> {
        Ok(self.find(memory, false, output).await?.0)
    }

    /// The same for one who runs sessions, and so needs the head and the tokenizer.
    pub async fn client_options(
        &self,
        memory: &Memory,
        device: DeviceFlag,
        output: Output,
    ) -> anyhow::Result<NodeOptions> {
        let mut options = self.node_options(memory, output).await?;
        device.attach(&options.model, Work::Head, output)?;
        let mut fetches = Fetches::of(&mut options, output);
        fetches.show_during(fetch_ends(&options)).await??;
        Ok(options)
    }

    /// As [`node_options`](Self::node_options), and says whether the node is alone in a swarm that it did not found.
    ///
    /// A peer that its `--data` binds to a swarm never gives up on it. It starts alone if it may, and else waits.
    pub async fn find(
        &self,
        memory: &Memory,
        may_start_alone: bool,
        output: Output,
    ) -> anyhow::Result<(NodeOptions, bool)> {
        let key = self.key;
        memory.check_key(key)?;
        let ours = match &self.model {
            Some(spec) if spec.is_remote() && !self.join.is_empty() => {
                Some(self.open_as_volunteer(spec, memory, key).await?)
            }
            Some(spec) => Some(open_model(spec, &self.weights_dir(), output)?),
            None if memory.is_binding() => memory.open_model(&self.weights_dir())?,
            None => None,
        };
        let named = self.named_nodes(memory, ours.as_ref().map(Model::info));
        let strategy = || Strategy { gossip: !self.no_gossip, ..Strategy::default() };
        let options = |model, join| NodeOptions {
            key,
            strategy: strategy(),
            ..NodeOptions::new(Arc::new(model), join)
        };

        let silence = match find_swarm(&named, key, ours.as_ref().map(Model::info)).await {
            Ok((found, theirs)) => {
                self.check_invitation(&theirs)?;
                let join = with_resolved(vec![found], &named).await;
                let model = match ours {
                    Some(ours) => ours,
                    None => self.open_theirs(&theirs, &join, key).await?,
                };
                return Ok((options(model, join), false));
            }
            Err(NetError::OtherModel { theirs, .. }) if self.model.is_none() => {
                bail!(memory.mismatch(&theirs))
            }
            Err(error) if error.is_silence() => error,
            Err(error) => return Err(error).context(self.cannot_join()),
        };

        let model = match ours.map_or_else(|| memory.open_model(&self.weights_dir()), |it| Ok(Some(it)))? {
            Some(model) => model,
            None if named.is_empty() => return Ok((options(default_model(memory)?, Vec::new()), false)),
            None => return Err(silence).context(self.cannot_join()),
        };
        self.check_invitation(model.info())?;
        let peers = memory.peers_running(model.info());
        let mut candidates: Vec<_> = peers.iter().map(JoinTarget::from).collect();
        for attempt in 0.. {
            if let Ok((found, _)) = find_swarm(&candidates, key, Some(model.info())).await {
                output.note(format_args!("rejoining through a peer that it remembers, {found}"));
                return Ok((options(model, with_resolved(vec![found], &named).await), false));
            }
            if named.is_empty() {
                break;
            }
            if !memory.binds_to(model.info()) {
                return Err(silence).context(self.cannot_join());
            }
            if attempt == 0 {
                let name = &model.info().name;
                output.note(format_args!(
                    "no node of its swarm, which runs {name}, answers yet; it keeps trying"
                ));
                candidates.extend(named.iter().cloned());
            }
            if may_start_alone {
                let latest = peers.into_iter().take(MOST_CALLED).collect();
                return Ok((options(model, with_resolved(latest, &named).await), true));
            }
            tokio::time::sleep(RETRY_EVERY).await;
        }
        Ok((options(model, Vec::new()), false))
    }

    fn check_invitation(&self, model: &ModelInfo) -> Result<(), BadInput> {
        if self.invited_to.is_none_or(|id| id == model.id) {
            return Ok(());
        }
        Err(BadInput(format!(
            "the invitation is to another model than the swarm's `{}`; ask for a new one",
            model.name
        )))
    }

    fn cannot_join(&self) -> &'static str {
        if self.is_invited() {
            "cannot join by this invitation, which may have been replaced"
        } else {
            "cannot --join"
        }
    }

    /// The nodes that the user named, now or when `--data` was last used.
    fn named_nodes(&self, memory: &Memory, model: Option<&ModelInfo>) -> Vec<JoinTarget> {
        match &self.join[..] {
            [] => model.map(|model| memory.joined_by(model)).unwrap_or_default(),
            join => join.to_vec(),
        }
    }

    fn weights_dir(&self) -> PathBuf {
        self.weights.clone().unwrap_or_else(default_weights_dir)
    }

    /// The swarm's model, with the files at `spec` as a source of its weights. The hashes come from the swarm, so
    /// only a founder reads all of those files.
    async fn open_as_volunteer(
        &self,
        spec: &ModelSpec,
        memory: &Memory,
        key: Option<SwarmKey>,
    ) -> anyhow::Result<Model> {
        let files = Outline::read(spec)?;
        let model = match find_swarm(&self.join, key, None).await {
            Ok((found, theirs)) => self.open_theirs(&theirs, &[found], key).await?,
            Err(error) => memory.open_model(&self.weights_dir())?.ok_or(error).context(self.cannot_join())?,
        };
        Ok(model.with_origin(files)?)
    }

    async fn open_theirs(
        &self,
        theirs: &ModelInfo,
        join: &[JoinAddress],
        key: Option<SwarmKey>,
    ) -> anyhow::Result<Model> {
        let model = match theirs.manifest {
            Some(hash) => fetch_model(join, key, &theirs.name, hash, &self.weights_dir()).await?,
            None => open_built_in(&theirs.name)?,
        };
        let ours = model.info();
        ensure!(
            ours.id == theirs.id,
            NetError::OtherModel { ours: ours.name.clone(), theirs: theirs.name.clone() }
        );
        Ok(model)
    }
}

/// Where fetched weights are kept unless the user names a place.
pub fn default_weights_dir() -> PathBuf {
    cache_dir().join("weights")
}

/// Opens a model without a swarm's help. One on the web is read through once, for its hashes, which are kept in `dir`.
pub fn open_model(spec: &ModelSpec, dir: &Path, output: Output) -> anyhow::Result<Model> {
    if !spec.is_remote() {
        return Ok(Model::open(spec)?);
    }
    let mut shown = None;
    let checkpoint = Outline::read(spec)?.hash(Some(dir), |bytes, total_bytes| {
        let start = || {
            let size = ByteSize(total_bytes).display().si();
            output
                .note(format_args!("reading {size} of weights once to hash them; only the hashes are kept"));
            bar(total_bytes, output)
        };
        shown.get_or_insert_with(start).set_position(bytes);
    });
    shown.inspect(|bar| bar.finish_and_clear());
    Ok(checkpoint?.into())
}

/// A swarm for trying things out needs no flags. One that is meant to last must name its model, or else a peer
/// that lost its disk would found a swarm of its own.
fn default_model(memory: &Memory) -> anyhow::Result<Model> {
    ensure!(
        !memory.is_binding(),
        BadInput(
            "--data names no swarm yet; give --join ADDRESS to join one, or --model to found one".into()
        )
    );
    open_built_in(DEFAULT_MODEL)
}

/// A name that came from another node must not be taken for a file of ours.
fn open_built_in(name: &str) -> anyhow::Result<Model> {
    match name.parse()? {
        spec @ (ModelSpec::Seeded(_) | ModelSpec::Hashed(_)) => Ok(Model::open(&spec)?),
        _ => bail!("the swarm names a file of ours, {name:?}, as its model"),
    }
}

/// `join`, and the other `named` nodes, which the node keeps calling in case they come back.
async fn with_resolved(mut join: Vec<JoinAddress>, named: &[JoinTarget]) -> Vec<JoinAddress> {
    for target in named {
        if let Some(id) = target.id().filter(|&id| join.iter().all(|known| known.0.id != id)) {
            let socket = target.resolve().await.ok().and_then(|sockets| sockets.first().copied());
            join.extend(socket.map(|socket| JoinAddress::new(id, socket)));
        }
    }
    join
}
