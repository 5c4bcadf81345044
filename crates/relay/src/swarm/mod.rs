//! From an invitation or `--join`, `--model` and what an earlier run remembers, to a swarm and its model.
//!
//! Only the user, or a node that the user named, ever chooses the model. Remembered peers are strangers: they
//! are asked only whether they still run the model that is already known.

mod acquaintances;
mod flags;
pub mod founder;
mod invitation;
pub mod keys;
pub mod member_list;
mod memory;
mod neighbours;
mod pin;

use std::future::ready;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use relay_model::{Checkpoint, Model, ModelInfo, ModelSpec, Outline};
use relay_net::{
    JoinAddress, JoinTarget, NetError, NodeOptions, SwarmKey, fetch_ends, fetch_model, find_swarm,
};
use relay_protocol::{NodeId, Strategy};

pub use self::flags::{Invited, SwarmFlags, WAYS_IN, WayIn};
pub use self::invitation::Invitation;
use self::member_list::MemberFiles;
pub use self::memory::{MANIFEST_FILE, Memory, PEERS_FOLDER, PIN_FILE};
pub use self::pin::{Label, key_hash};
use crate::comeback::comeback;
use crate::device::{DeviceFlag, Work};
use crate::failure::BadInput;
use crate::fetches::{Fetches, bar};
use crate::flags::{DEFAULT_MODEL, cache_dir};
use crate::output::Output;

/// The pause between tries, for a peer that waits for its swarm.
const RETRY_EVERY: Duration = Duration::from_secs(2);

/// A peer that starts alone keeps calling so many remembered peers. Dead ones slow its DHT lookups for good.
pub const MOST_CALLED: usize = 8;

/// A node rejoins through at most so many remembered peers: those that answer this soon after the first.
const MOST_REJOINED: usize = 3;
const WAIT_FOR_OTHERS: Duration = Duration::from_millis(300);
/// A greeting takes about four round trips. A client waits so long only if all the peers that it remembers are silent.
const WAIT_FOR_SPARE: Duration = Duration::from_secs(1);

/// Which swarm to be part of.
pub struct Swarm {
    join: Vec<JoinTarget>,
    /// `--model`, unless it has ceased to give the model during a pause.
    model: Option<ModelSpec>,
    has_named_model: bool,
    /// The model that the user's invitation is to.
    invited_to: Option<u64>,
    pub key: Option<SwarmKey>,
    /// The file that `key` is from, unless an invitation had it.
    pub key_file: Option<PathBuf>,
    /// Whether `key` is the one that the peer's folder keeps as a founder's.
    pub is_own_key: bool,
    pub weights: Option<PathBuf>,
    strategy: Strategy,
    /// The time that has gone on waiting for its nodes to answer.
    search_time: Mutex<Duration>,
}

/// What a node may do when none of the nodes that the user named answers.
#[derive(Clone, Copy, PartialEq)]
pub enum Fallback {
    /// A client may join by the peers of its own machine too.
    AnyPeer,
    OtherPeers,
    /// If those are silent as well, a peer that `--data` or a seat binds to its swarm starts without them.
    OtherPeersOrAlone,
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
        self.has_named_model
    }

    /// What this machine remembers of the first node at `--join`, so that the same command works once it is gone.
    pub fn cached_memory(&self) -> Memory {
        self.join.first().map(Memory::of_swarm_at).unwrap_or_default()
    }

    /// The model that `--model` names, unless that is only where a volunteer gets the weights of the swarm's.
    pub fn open_named_model(&self, memory: &Memory, output: Output) -> anyhow::Result<Option<Model>> {
        let spec = self.model.as_ref().filter(|spec| !spec.is_remote() || self.join.is_empty());
        let open = |spec: &ModelSpec| match spec.is_remote().then(|| memory.outline(spec)) {
            None => Ok(Model::open(spec)?),
            Some(Ok(files)) => hash(files, &self.weights_dir(), output),
            Some(Err(error)) => memory.open_despite(error, spec, &self.weights_dir()),
        };
        spec.map(open).transpose()
    }

    /// The same for a peer. After a pause it does without a `--model` that no longer gives its model, if `memory` or the swarm can.
    pub fn open_peer_s_model(&mut self, memory: &Memory, output: Output) -> anyhow::Result<Option<Model>> {
        let (opened, last) = (self.open_named_model(memory, output), comeback().model);
        let Some(last) = last.filter(|_| self.is_named() || memory.label().is_some()) else { return opened };
        let problem = match opened {
            Ok(Some(model)) if model.info().id != last => "--model has changed during the pause".into(),
            Err(error) => format!("{error:#}"),
            opened => return opened,
        };
        output.warn(format_args!("{problem}; meanwhile its weights must come from --data or other peers"));
        self.model = None;
        Ok(None)
    }

    /// Notes the `model` that a peer is to run. After a pause, only a node that the user has named may have chosen another.
    pub fn keep_model(&self, model: &Model) -> Result<(), BadInput> {
        let mut comeback = comeback();
        let may_follow = self.is_named() && !self.has_named_model;
        if comeback.model.is_some_and(|last| last != model.info().id) && !may_follow {
            return Err(BadInput(format!(
                "`{}` is not the model that this peer served before its pause; restore that, or stop the peer and start it anew",
                model.info().name
            )));
        }
        comeback.model = Some(model.info().id);
        if let Some(commit) = model.checkpoint().and_then(Checkpoint::commit) {
            comeback.commit = Some(commit.into());
        }
        Ok(())
    }

    /// Whether `--model` names the place on the web that `memory`'s model came from.
    pub fn names_source_of(&self, memory: &Memory) -> bool {
        self.model.as_ref().is_some_and(|spec| memory.came_from_web(spec))
    }

    /// Refuses `--model`, which was opened as `model`, if it has changed since `memory` was of it.
    pub fn check_unchanged(&self, memory: &Memory, model: &ModelInfo) -> anyhow::Result<()> {
        self.model.as_ref().map_or(Ok(()), |spec| memory.check_unchanged(spec, model))
    }

    /// Finds the swarm and opens its model, without fetching any weights.
    pub async fn node_options(&self, memory: &Memory, output: Output) -> anyhow::Result<NodeOptions> {
        Ok(self.find(self.open_named_model(memory, output)?, memory, Fallback::AnyPeer, output).await?.0)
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
    /// `opened` is from [`open_named_model`](Self::open_named_model).
    ///
    /// A peer that its `--data` or its seat binds to a swarm never gives up on it. It starts alone if it may, and else waits.
    pub async fn find(
        &self,
        opened: Option<Model>,
        memory: &Memory,
        fallback: Fallback,
        output: Output,
    ) -> anyhow::Result<(NodeOptions, bool)> {
        let (key, weights) = (self.key, self.weights_dir());
        memory.check_key(key)?;
        if let Some(files) = key.and_then(|key| MemberFiles::of(key, self.key_file.as_deref(), memory.data()))
        {
            self.timed(files.catch_up(&self.join, &memory.peers())).await?;
        }
        let ours = match (opened, &self.model) {
            (Some(model), _) => Some(model),
            (None, Some(spec)) => Some(self.open_as_volunteer(spec, memory, key).await?),
            (None, None) if memory.is_binding() => {
                memory.open_or_mend_model(&self.join, key, &weights).await?
            }
            (None, None) => None,
        };
        let named = self.named_nodes(memory, ours.as_ref().map(Model::info));

        let silence = match self.timed(find_swarm(&named, key, ours.as_ref().map(Model::info))).await {
            Ok((found, theirs)) => {
                self.check_invitation(&theirs)?;
                let answered = [vec![found.clone()], memory.answered(&theirs)].concat();
                let mut join = joined(vec![found], self.timed(resolved(&named, &answered)).await);
                let spare = if fallback == Fallback::AnyPeer {
                    self.timed(spare(memory, &join, key, &theirs)).await
                } else {
                    None
                };
                // Only in a private swarm are all members trusted.
                let mut remembered =
                    Vec::from_iter(spare.iter().filter(|_| key.is_none()).map(|peer| peer.0.id));
                join.extend(spare);
                if fallback == Fallback::AnyPeer {
                    let near = self.timed(neighbours::answering(memory, &join, key, &theirs)).await;
                    let is_new = |id: &NodeId| join.iter().all(|node| node.0.id != *id);
                    remembered.extend(near.iter().map(|peer| peer.0.id).filter(is_new));
                    join.extend(near);
                }
                let model = match ours {
                    Some(ours) => ours,
                    None => self.open_theirs(&theirs, &join, key).await?,
                };
                return Ok((NodeOptions { remembered, targets: named, ..self.options(model, join) }, false));
            }
            Err(NetError::OtherModel { theirs, .. }) if self.model.is_none() => {
                bail!(memory.mismatch(&theirs))
            }
            Err(error) if error.is_silence() => error,
            Err(error) => return Err(error).context(self.cannot_join()),
        };

        let model = match ours {
            Some(ours) => {
                self.check_invitation(ours.info())?;
                Some(ours)
            }
            // The cache may be of an earlier swarm at the same address.
            None => memory.open_model(&weights)?.filter(|model| self.check_invitation(model.info()).is_ok()),
        };
        match model {
            Some(model) => self.timed(self.rejoin(model, &named, memory, fallback, output)).await?,
            None if named.is_empty() => Some((self.options(default_model(memory)?, Vec::new()), false)),
            None => None,
        }
        .ok_or(silence)
        .context(self.cannot_join())
    }

    /// How long it has taken to find the swarm. Opening and fetching the model do not count.
    pub fn search_time(&self) -> Duration {
        *self.search_time.lock().expect("no holder of the lock panics")
    }

    async fn timed<T>(&self, search: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let found = search.await;
        *self.search_time.lock().expect("no holder of the lock panics") += began.elapsed();
        found
    }

    /// Goes back to the swarm of `model`, while none of the `named` nodes answers.
    async fn rejoin(
        &self,
        model: Model,
        named: &[JoinTarget],
        memory: &Memory,
        fallback: Fallback,
        output: Output,
    ) -> Result<Option<(NodeOptions, bool)>, NetError> {
        // One who was shut out of a private swarm may since have opened a public one.
        if self.key.is_none() && memory.is_private() && !named.is_empty() {
            return Ok(None);
        }
        let (info, mut peers) = (model.info(), memory.peers_running(model.info()));
        if fallback == Fallback::AnyPeer {
            peers.extend(memory.local_peers_running(info));
        }
        let spares = Vec::from_iter(peers.iter().take(MOST_CALLED).filter_map(JoinAddress::on_spare_port));
        let mut candidates: Vec<_> = peers.iter().chain(&spares).map(JoinTarget::from).collect();
        let (mut is_waiting, mut has_warned) = (false, false);
        let (first, is_alone) = loop {
            let answering = match answering(&candidates, self.key, info).await {
                Ok(answering) => answering,
                // A founder is the first to upgrade, and a stranger must not end a peer that could wait for its swarm.
                Err(error) if named.is_empty() || self.key.is_none() && memory.binds_to(info) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        output.warn(format_args!("a peer that it remembers is left out: {error}"));
                    }
                    Vec::new()
                }
                Err(error) => return Err(error),
            };
            if let Some(found) = answering.first() {
                output.note(format_args!("rejoining through a peer that it remembers, {found}"));
                break (answering, false);
            }
            if named.is_empty() {
                break (Vec::new(), false);
            }
            if !memory.binds_to(info) {
                return Ok(None);
            }
            if !std::mem::replace(&mut is_waiting, true) {
                let name = &info.name;
                let doubt =
                    if self.is_invited() { ", though the invitation may have been replaced" } else { "" };
                output.note(format_args!(
                    "no node of its swarm, which runs {name}, answers yet; it keeps trying{doubt}"
                ));
                candidates.extend(named.iter().cloned());
            }
            if fallback == Fallback::OtherPeersOrAlone {
                break (peers.iter().take(MOST_CALLED).cloned().collect(), true);
            }
            tokio::time::sleep(RETRY_EVERY).await;
        };
        let known = resolved(named, &memory.answered(info)).await;
        let is_stranger = |peer: &&JoinAddress| {
            (peers.contains(peer) || spares.contains(peer)) && known.iter().all(|it| it.0.id != peer.0.id)
        };
        let remembered = first.iter().filter(is_stranger).map(|peer| peer.0.id).collect();
        let options = self.options(model, joined(first, known));
        Ok(Some((
            NodeOptions { remembered, has_founded: named.is_empty(), targets: named.to_vec(), ..options },
            is_alone,
        )))
    }

    fn options(&self, model: Model, join: Vec<JoinAddress>) -> NodeOptions {
        let strategy = self.strategy.clone();
        NodeOptions { key: self.key, strategy, ..NodeOptions::new(Arc::new(model), join) }
    }

    fn check_invitation(&self, model: &ModelInfo) -> Result<(), BadInput> {
        if self.invited_to.is_none_or(|id| id == model.lasting_id()) {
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
    pub fn named_nodes(&self, memory: &Memory, model: Option<&ModelInfo>) -> Vec<JoinTarget> {
        match &self.join[..] {
            [] => model.map(|model| memory.joined_by(model)).unwrap_or_default(),
            join => join.to_vec(),
        }
    }

    pub fn weights_dir(&self) -> PathBuf {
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
        let files = match memory.outline(spec) {
            Ok(files) => files,
            Err(error) => return memory.open_despite(error, spec, &self.weights_dir()),
        };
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
        ensure!(ours.id == theirs.id, NetError::mismatch(ours, theirs));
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
    hash(Outline::read(spec)?, dir, output)
}

fn hash(files: Outline, dir: &Path, output: Output) -> anyhow::Result<Model> {
    let mut shown = None;
    let checkpoint = files.hash(Some(dir), |bytes, total_bytes| {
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
pub fn default_model(memory: &Memory) -> anyhow::Result<Model> {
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
        spec @ (ModelSpec::Seeded(_) | ModelSpec::Hashed(_) | ModelSpec::Ragged(_)) => {
            Ok(Model::open(&spec)?)
        }
        _ => bail!("the swarm names a file of ours, {name:?}, as its model"),
    }
}

/// The first few of `candidates` to answer with `model`. With only the quickest, one stranger could hide the swarm.
/// It is an error if the only ones that answer are of another release.
async fn answering(
    candidates: &[JoinTarget],
    key: Option<SwarmKey>,
    model: &ModelInfo,
) -> Result<Vec<JoinAddress>, NetError> {
    let calls = candidates.chunks(1).map(|candidate| find_swarm(candidate, key, Some(model)));
    let (mut answers, mut refusal) = (FuturesUnordered::from_iter(calls), None);
    let first = loop {
        match answers.next().await {
            Some(Ok((first, _))) => break first,
            Some(Err(error)) => refusal = refusal.or(error.is_other_release().then_some(error)),
            None => return refusal.map_or(Ok(Vec::new()), Err),
        }
    };
    let answers = answers.filter_map(|answer| ready(answer.ok().map(|it| it.0)));
    let others = answers.take(MOST_REJOINED - 1).take_until(tokio::time::sleep(WAIT_FOR_OTHERS));
    Ok(joined(vec![first], others.collect().await))
}

/// A second way into the swarm. The node that has just answered may go before a client has heard of any other.
async fn spare(
    memory: &Memory,
    join: &[JoinAddress],
    key: Option<SwarmKey>,
    model: &ModelInfo,
) -> Option<JoinAddress> {
    let peers = memory.peers_running(model);
    let others = peers.iter().filter(|peer| join.iter().all(|node| node.0.id != peer.0.id));
    let others = Vec::from_iter(others.take(MOST_CALLED).map(JoinTarget::from));
    Some(tokio::time::timeout(WAIT_FOR_SPARE, find_swarm(&others, key, Some(model))).await.ok()?.ok()?.0)
}

/// The nodes that are `named`, as far as it is known who they are. An address that names no node stands for the
/// one that `answered` there. If none did, its host has moved, and it stands for the latest.
async fn resolved(named: &[JoinTarget], answered: &[JoinAddress]) -> Vec<JoinAddress> {
    let (mut nodes, mut unknown) = (Vec::new(), Vec::new());
    for target in named.iter().filter(|target| target.id().is_some() || !answered.is_empty()) {
        let sockets = target.resolve().await.unwrap_or_default();
        let is_there = |node: &&JoinAddress| node.0.address.0.parse().is_ok_and(|at| sockets.contains(&at));
        match (target.id(), answered.iter().find(is_there)) {
            (Some(id), _) => nodes.extend(sockets.first().map(|&socket| JoinAddress::new(id, socket))),
            (None, Some(node)) => nodes.push(node.clone()),
            (None, None) => unknown.extend(sockets.first()),
        }
    }
    if nodes.is_empty() {
        nodes
            .extend(answered.first().zip(unknown.first()).map(|(node, &at)| JoinAddress::new(node.0.id, at)));
    }
    nodes
}

/// `first`, and those of `others` that are not among them. A node keeps calling all, in case they come back.
fn joined(mut first: Vec<JoinAddress>, others: Vec<JoinAddress>) -> Vec<JoinAddress> {
    for node in others {
        if first.iter().all(|known| known.0.id != node.0.id) {
            first.push(node);
        }
    }
    first
}
