//! What a node remembers of its swarm between runs: the model, the nodes that it joined by, and other peers.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::{self, Path, PathBuf};
use std::process;

use anyhow::{Context, ensure};
use relay_model::{Checkpoint, Model, ModelInfo, ModelSpec, Outline};
use relay_net::{JoinAddress, JoinTarget, NodeOptions, Peer, SwarmKey};
use serde::{Deserialize, Serialize};

use super::acquaintances::Acquaintances;
use super::{Swarm, open_built_in};
use crate::failure::BadInput;

const PIN_FILE: &str = "swarm.json";
/// With this a peer can open its checkpoint while nobody else is up.
const MANIFEST_FILE: &str = "manifest";

/// The default remembers nothing.
#[derive(Default)]
pub struct Memory {
    folder: Option<PathBuf>,
    /// `--data` binds a peer to its swarm. A cache gives way to whatever the node at `--join` says.
    is_binding: bool,
    pin: Option<Pin>,
    acquaintances: Acquaintances,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Pin {
    model: String,
    /// A checkpoint's hash, which covers all of its weights.
    manifest: Option<[u8; 32]>,
    /// The file that `--model` named, which may be the swarm's only copy.
    file: Option<PathBuf>,
    /// Or the files on the web that it named.
    web: Option<ModelSpec>,
    is_private: bool,
    /// As the user wrote them, so that host names are looked up again. Empty for a founder.
    join: Vec<String>,
    /// Where it was dialed, unless it was reached through a relay.
    socket: Option<SocketAddr>,
}

impl Pin {
    fn is_of(&self, model: &ModelInfo) -> bool {
        self.manifest == model.manifest && (self.manifest.is_some() || self.model == model.name)
    }
}

impl Memory {
    /// The memory in a `--data` folder.
    pub fn binding(folder: PathBuf) -> Memory {
        Memory { is_binding: true, ..Memory::cached(folder) }
    }

    pub fn cached(folder: PathBuf) -> Memory {
        Memory {
            pin: fs::read(folder.join(PIN_FILE)).ok().and_then(|json| serde_json::from_slice(&json).ok()),
            acquaintances: Acquaintances::new(folder.join("peers")),
            folder: Some(folder),
            is_binding: false,
        }
    }

    pub fn is_binding(&self) -> bool {
        self.is_binding
    }

    /// Whether its swarm is one that somebody else founded.
    pub fn has_joined(&self) -> bool {
        self.pin.as_ref().is_some_and(|pin| !pin.join.is_empty())
    }

    pub fn binds_to(&self, model: &ModelInfo) -> bool {
        self.is_binding && self.pin_of(model).is_some()
    }

    /// Without its key, a private swarm's peer would offer the swarm's weights to anyone.
    pub fn check_key(&self, key: Option<SwarmKey>) -> anyhow::Result<()> {
        let needs_key = self.is_binding && self.pin.as_ref().is_some_and(|pin| pin.is_private);
        let advice = "--data belongs to a private swarm; give its invitation or --swarm-key, --invite if you founded it so, or another --data";
        ensure!(key.is_some() || !needs_key, BadInput(advice.into()));
        Ok(())
    }

    /// The error for a swarm that runs `theirs`, which is not the pinned model.
    pub fn mismatch(&self, theirs: &str) -> BadInput {
        let ours = self.pin.as_ref().map_or("", |pin| &pin.model);
        BadInput(format!(
            "--data belongs to a swarm that runs `{ours}`, but the node to join runs `{theirs}`; \
             to change swarms, give another --data, or delete {PIN_FILE} in this one"
        ))
    }

    /// The pinned model, with fetched weights in `weights`.
    pub fn open_model(&self, weights: &Path) -> anyhow::Result<Option<Model>> {
        let (Some(pin), Some(folder)) = (&self.pin, &self.folder) else { return Ok(None) };
        let Some(hash) = pin.manifest else { return open_built_in(&pin.model).map(Some) };
        let own = pin.file.clone().and_then(|file| Model::open(&ModelSpec::Path(file)).ok());
        let fetched = || {
            let manifest = fs::read(folder.join(MANIFEST_FILE)).ok()?;
            Checkpoint::fetched(&pin.model, hash, manifest, weights).ok().map(Model::from)
        };
        let with_web = || fetched()?.with_origin(Outline::read(pin.web.as_ref()?).ok()?).ok();
        let model = own.filter(|model| pin.is_of(model.info())).or_else(with_web).or_else(fetched);
        ensure!(
            model.is_some() || !self.is_binding,
            BadInput(format!(
                "the manifest of `{}` in --data is damaged; delete {PIN_FILE} there, and give --join or --model",
                pin.model
            ))
        );
        Ok(model)
    }

    /// The nodes that the user named when it last ran `model`.
    pub fn joined_by(&self, model: &ModelInfo) -> Vec<JoinTarget> {
        self.pin_of(model).iter().flat_map(|pin| &pin.join).filter_map(|text| text.parse().ok()).collect()
    }

    /// The peers that it met when it last ran `model`, the latest first.
    pub fn peers_running(&self, model: &ModelInfo) -> Vec<JoinAddress> {
        self.pin_of(model).map(|_| self.acquaintances.recall()).unwrap_or_default()
    }

    /// The port at which it was last dialed.
    pub fn port(&self) -> Option<u16> {
        Some(self.pin.as_ref()?.socket?.port())
    }

    /// The address at which it was last dialed, if that is still one of this machine's own.
    pub fn own_ip(&self) -> Option<IpAddr> {
        Some(self.pin.as_ref()?.socket?.ip()).filter(|&ip| TcpListener::bind((ip, 0)).is_ok())
    }

    /// Records the swarm that `flags` have led to.
    pub fn pin(&mut self, flags: &Swarm, node: &NodeOptions) -> anyhow::Result<()> {
        let model = node.model.info();
        let file = match &flags.model {
            Some(ModelSpec::Path(file)) if self.is_binding => path::absolute(file).ok(),
            _ => self.pin_of(model).and_then(|pin| pin.file.clone()),
        };
        let named_web = flags.model.clone().filter(|spec| spec.is_remote() && self.is_binding);
        let web = named_web.or_else(|| self.pin_of(model)?.web.clone());
        if let Some(checkpoint) = node.model.checkpoint() {
            self.write(MANIFEST_FILE, checkpoint.manifest_bytes())?;
        }
        self.set(Pin {
            model: model.name.clone(),
            manifest: model.manifest,
            file,
            web,
            is_private: node.key.is_some(),
            join: flags.named_nodes(self, Some(model)).iter().map(JoinTarget::to_string).collect(),
            socket: self.pin.as_ref().and_then(|pin| pin.socket),
        })?;
        self.remember(&node.join);
        Ok(())
    }

    /// Records where `peer` is dialed. Several nodes may share a cache, so only `--data` keeps that.
    pub fn pin_place(&mut self, peer: &Peer) -> anyhow::Result<()> {
        let Some(pin) = self.pin.clone().filter(|_| self.is_binding) else { return Ok(()) };
        let dialed_at = Some(peer.address()).filter(|&own| own == peer.join_address());
        self.set(Pin { socket: dialed_at.and_then(|own| own.0.address.0.parse().ok()), ..pin })
    }

    pub fn remember(&mut self, peers: &[JoinAddress]) {
        self.acquaintances.update(peers);
    }

    fn pin_of(&self, model: &ModelInfo) -> Option<&Pin> {
        self.pin.as_ref().filter(|pin| pin.is_of(model))
    }

    fn set(&mut self, pin: Pin) -> anyhow::Result<()> {
        self.write(PIN_FILE, &serde_json::to_vec(&pin)?)?;
        self.pin = Some(pin);
        Ok(())
    }

    /// A cache that cannot be written is no reason to stop.
    fn write(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let written = replace(folder, name, bytes)
            .with_context(|| format!("cannot write to {}; choose another --data", folder.display()));
        if self.is_binding { written } else { Ok(()) }
    }
}

/// A power cut leaves either the old file or the new one.
fn replace(folder: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let (path, draft) = (folder.join(name), folder.join(format!("{name}.{}", process::id())));
    if fs::read(&path).is_ok_and(|old| old == bytes) {
        return Ok(());
    }
    fs::create_dir_all(folder)?;
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)
}
