//! What a node remembers of its swarm between runs: the model, the nodes that it joined by, and other peers.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::{self, Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, bail, ensure};
use relay_disk::Readers;
use relay_model::{Checkpoint, Model, ModelError, ModelInfo, ModelSpec, Outline};
use relay_net::{
    Client, JoinAddress, JoinTarget, NodeOptions, Peer, SwarmKey, fetch_model, home_of, peer_name,
};
use relay_protocol::{Contact, PeerState};

use super::acquaintances::Acquaintances;
use super::pin::{Label, Pin, as_file_name, key_hash};
use super::{Swarm, open_built_in};
use crate::comeback::comeback;
use crate::failure::BadInput;
use crate::flags::{cache_dir, sockets};
use crate::lan::Lan;

pub const PIN_FILE: &str = "swarm.json";
/// With this a peer can open its checkpoint while nobody else is up.
pub const MANIFEST_FILE: &str = "manifest";
pub const PEERS_FOLDER: &str = "peers";

/// Of the nodes that have answered at named addresses. Older ones are forgotten.
const MOST_ANSWERED: usize = 8;

/// A peer that can start without its model's web server waits so long for it.
const WEB_PATIENCE: Duration = Duration::from_secs(2);

/// The default remembers nothing.
#[derive(Default)]
pub struct Memory {
    folder: Option<PathBuf>,
    /// `--data` binds a peer to its swarm. A cache gives way to whatever the node at `--join` says.
    is_binding: bool,
    pin: Option<Pin>,
    acquaintances: Acquaintances,
    /// The peers of this machine. Only clients join by them, since they say nothing of how a peer is reached.
    local_peers: Acquaintances,
    /// The caches that it keeps up to date for this machine's other commands.
    shared: Vec<Memory>,
    /// Several nodes may share a cache, so a peer that is to come back on its port keeps that in a file of its own.
    socket_file: Option<PathBuf>,
    /// Whether it has been in this very swarm from that same seat. It then waits for the swarm, as with `--data`.
    is_returning: bool,
}

impl Memory {
    /// The memory in a `--data` folder. It refuses one in which it would replace somebody else's files.
    ///
    /// A pin that cannot be read may have been a private swarm's, so only a swarm that `is_named` may replace it.
    pub fn binding(folder: PathBuf, is_named: bool) -> Result<Memory, BadInput> {
        let memory = Memory { is_binding: true, ..Memory::cached(folder.clone()) };
        if memory.pin.is_none() {
            // An `identity.key` shows nothing, since other programs keep the same keys under that name.
            let is_ours = !memory.acquaintances.is_empty();
            for (name, may_be_mended) in [(PIN_FILE, is_ours && is_named), (MANIFEST_FILE, is_ours)] {
                if !may_be_mended && is_strange(&folder, name) {
                    return Err(in_the_way(&folder.join(name)));
                }
            }
        }
        Ok(memory)
    }

    /// What this machine remembers of the swarm that is joined by `target`.
    pub fn of_swarm_at(target: &JoinTarget) -> Memory {
        let name = target.id().map_or_else(|| as_file_name(&target.to_string()), peer_name);
        Memory::cached(cache_dir().join("swarms").join(name))
    }

    pub fn cached(folder: PathBuf) -> Memory {
        Memory {
            pin: read(&folder.join(PIN_FILE)).and_then(|json| serde_json::from_slice(&json).ok()),
            acquaintances: Acquaintances::new(folder.join(PEERS_FOLDER)),
            local_peers: Acquaintances::new(folder.join("local-peers")),
            folder: Some(folder),
            ..Memory::default()
        }
    }

    /// Adds to a cache the folder that only this peer uses.
    pub fn take_seat(&mut self, seat: &Path, is_returning: bool) {
        (self.socket_file, self.is_returning) = (Some(seat.join("socket")), is_returning);
    }

    pub fn is_binding(&self) -> bool {
        self.is_binding
    }

    /// `--data`, or a founder's folder.
    pub fn data(&self) -> Option<&Path> {
        self.folder.as_deref().filter(|_| self.is_binding)
    }

    /// All that it remembers, whichever model they ran.
    pub fn peers(&self) -> Vec<JoinAddress> {
        [self.acquaintances.recall(), self.local_peers.recall()].concat()
    }

    /// Of the pinned model.
    pub fn label(&self) -> Option<Label> {
        self.pin.as_ref().map(Pin::label)
    }

    pub fn is_private(&self) -> bool {
        self.pin.as_ref().is_some_and(|pin| pin.is_private)
    }

    /// Whether `key` is known to be that of the swarm which it was last in.
    pub fn had_key(&self, key: SwarmKey) -> bool {
        self.pin.as_ref().is_some_and(|pin| pin.key_hash == Some(key_hash(key)))
    }

    /// Whether it last ran that model with a key that its own folder kept. `None` if an earlier release ran it with some key.
    pub fn had_own_key(&self, model: &Label) -> Option<bool> {
        self.pin
            .as_ref()
            .filter(|pin| pin.is_private && pin.label() == *model)
            .map_or(Some(false), |pin| pin.is_own_key)
    }

    /// Of the swarm that it was last in.
    pub fn key_hash(&self) -> Option<&String> {
        self.pin.as_ref()?.key_hash.as_ref()
    }

    pub fn retired_keys(&self) -> &[String] {
        self.pin.as_ref().map_or(&[], |pin| &pin.retired_keys)
    }

    /// Its own key is gone. It is to found a swarm with a new one, whichever it had joined.
    pub fn retire_key(&mut self) {
        if let Some(pin) = &mut self.pin {
            pin.retired_keys.extend(pin.key_hash.clone());
            (pin.join, pin.answered) = Default::default();
        }
    }

    /// Whether it ran that model in a swarm that somebody else founded.
    pub fn has_joined(&self, model: &Label) -> bool {
        self.pin.as_ref().is_some_and(|pin| pin.label() == *model && !pin.join.is_empty())
    }

    /// The model of the private swarm that it founded, if it did.
    pub fn founded_privately(&self) -> Option<Label> {
        self.pin.as_ref().filter(|pin| pin.is_private && pin.join.is_empty()).map(Pin::label)
    }

    pub fn binds_to(&self, model: &ModelInfo) -> bool {
        (self.is_binding || self.is_returning) && self.pin_of(model).is_some()
    }

    /// Without its key, a private swarm's peer would offer the swarm's weights to anyone.
    pub fn check_key(&self, key: Option<SwarmKey>) -> anyhow::Result<()> {
        let needs_key = self.is_binding && self.is_private();
        let advice = "--data belongs to a private swarm; give its invitation or --swarm-key, --invite if you founded it so, or another --data";
        ensure!(key.is_some() || !needs_key, BadInput(advice.into()));
        Ok(())
    }

    /// Refuses a `model` that is read from the pinned one's place, and is another. It would give other answers
    /// under the old name.
    pub fn check_unchanged(&self, spec: &ModelSpec, model: &ModelInfo) -> anyhow::Result<()> {
        if let (Some(pin), Some(folder)) = (&self.pin, &self.folder)
            && !pin.is_of(model)
            && (pin.came_from(spec) || self.is_binding && pin.may_have_moved_to(model))
        {
            bail!(BadInput(changed(spec.without_secrets(), folder)));
        }
        Ok(())
    }

    /// Whether the pinned model was read from the place on the web that `spec` names.
    pub fn came_from_web(&self, spec: &ModelSpec) -> bool {
        spec.is_remote() && self.pin.as_ref().is_some_and(|pin| pin.came_from(spec))
    }

    /// The headers of the files at `spec`. If the pinned model came from there, or the one before a pause, they are those of its commit.
    /// And if its manifest is here too, a slow server is left to [`wait_for_web`](Self::wait_for_web).
    pub fn outline(&self, spec: &ModelSpec) -> Result<Outline, ModelError> {
        let pin = self.pin.as_ref().filter(|pin| pin.came_from(spec));
        let commit = pin.and_then(|pin| pin.commit.clone()).or_else(|| comeback().commit.clone());
        if pin.is_none() || self.open_fetched(Path::new("")).is_none() {
            return read_outline(spec, commit.as_deref());
        }
        let ((answer, answered), asked) = (mpsc::channel(), spec.clone());
        thread::spawn(move || drop(answer.send(read_outline(&asked, commit.as_deref()))));
        answered.recv_timeout(WEB_PATIENCE).unwrap_or_else(|_| {
            let path = spec.without_secrets().into();
            Err(ModelError::Unreachable { path, problem: "its server has yet to answer".into() })
        })
    }

    /// The pinned checkpoint, without its own files.
    fn open_fetched(&self, weights: &Path) -> Option<Model> {
        let (pin, manifest) = (self.pin.as_ref()?, read(&self.folder.as_ref()?.join(MANIFEST_FILE))?);
        Checkpoint::fetched(&pin.model, pin.manifest?, manifest, weights).ok().map(Model::from)
    }

    /// If `model` was opened without its files, on the web or on a disk that was not mounted yet, a thread asks for them until it has them.
    pub fn wait_for_web(&self, model: Arc<Model>) {
        let is_without = model.checkpoint().is_some_and(|it| it.is_fetched() && !it.is_on_the_web());
        let Some(Pin { web, file, commit, .. }) = self.pin.clone().filter(|_| is_without) else { return };
        let Some(spec) = web.or(file.map(ModelSpec::Path)) else { return };
        thread::spawn(move || {
            for doublings in 1.. {
                // It costs nothing to look for a file that is not there.
                let is_missing = matches!(&spec, ModelSpec::Path(file) if !file.exists());
                thread::sleep(Duration::from_secs(1 << doublings.min(if is_missing { 4 } else { 8 })));
                if let Ok(files) = read_outline(&spec, commit.as_deref())
                    && model.checkpoint().is_some_and(|it| it.set_origin(files).is_ok())
                {
                    return;
                }
            }
        });
    }

    /// The pinned model, if that came from `spec`, whose server has just failed with `error`.
    pub fn open_despite(&self, error: ModelError, spec: &ModelSpec, weights: &Path) -> anyhow::Result<Model> {
        let Some(pinned) = self.open_fetched(weights).filter(|_| self.came_from_web(spec)) else {
            return Err(error.into());
        };
        warn(&error);
        Ok(pinned)
    }

    /// The error for a swarm that runs `theirs`, which is not the pinned model.
    pub fn mismatch(&self, theirs: &str) -> BadInput {
        let ours = self.pin.as_ref().map_or("", |pin| &pin.model);
        let theirs = if ours == theirs {
            "another model of that name: its files differ, or its release reads them differently".into()
        } else {
            format!("`{theirs}`")
        };
        BadInput(format!(
            "--data belongs to a swarm that runs `{ours}`, but the node to join runs {theirs}; \
             to change swarms, give another --data, or delete {PIN_FILE} in this one"
        ))
    }

    /// The pinned model, with fetched weights in `weights`.
    pub fn open_model(&self, weights: &Path) -> anyhow::Result<Option<Model>> {
        let (Some(pin), Some(folder)) = (&self.pin, &self.folder) else { return Ok(None) };
        if pin.manifest.is_none() {
            return open_built_in(&pin.model).map(Some);
        }
        let own =
            pin.file.clone().and_then(|file| Model::open(&ModelSpec::Path(file)).inspect_err(warn).ok());
        if let Some(file) = pin.file.as_ref().filter(|_| own.as_ref().is_some_and(|it| !pin.is_of(it.info())))
        {
            tracing::warn!(
                "{}; until then its weights must come from --data or other peers",
                changed(file.display(), folder)
            );
        }
        let fetched = || self.open_fetched(weights);
        let with_web = || {
            let (web, model) = (pin.web.as_ref()?, fetched()?);
            self.outline(web).and_then(|files| model.with_origin(files)).inspect_err(warn).ok()
        };
        Ok(own.filter(|model| pin.is_of(model.info())).or_else(with_web).or_else(fetched))
    }

    /// As [`open_model`](Self::open_model), but a damaged manifest is fetched again. Its hash is pinned, so
    /// strangers may give it as well as the nodes that the user has `named`.
    pub async fn open_or_mend_model(
        &self,
        named: &[JoinTarget],
        key: Option<SwarmKey>,
        weights: &Path,
    ) -> anyhow::Result<Option<Model>> {
        let model = self.open_model(weights)?;
        let (None, Some(pin @ Pin { manifest: Some(hash), .. })) = (&model, &self.pin) else {
            return Ok(model);
        };
        let named = if named.is_empty() { parsed(&pin.join) } else { named.to_vec() };
        let mut asked = self.acquaintances.recall();
        asked.extend(relay_net::find_swarm(&named, key, None).await.map(|(found, _)| found));
        let advice = format!(
            "the manifest of `{}` in --data is damaged, and no node of its swarm gave it again; try again once \
             one is up, or delete {PIN_FILE} there, and give --join or --model",
            pin.model
        );
        let fetched =
            fetch_model(&asked, key, &pin.model, *hash, weights).await.map_err(|_| BadInput(advice))?;
        // With a good manifest, the pin's files on the web are of use again.
        self.write(MANIFEST_FILE, fetched.checkpoint().map_or(&[], Checkpoint::manifest_bytes))?;
        self.open_model(weights)
    }

    /// The nodes that the user named when it last ran `model`.
    pub fn joined_by(&self, model: &ModelInfo) -> Vec<JoinTarget> {
        self.pin_of(model).map(|pin| parsed(&pin.join)).unwrap_or_default()
    }

    /// The nodes that have answered at addresses which name none, the latest first.
    pub fn answered(&self, model: &ModelInfo) -> Vec<JoinAddress> {
        self.pin_of(model).map(|pin| parsed(&pin.answered)).unwrap_or_default()
    }

    /// The peers that it met when it last ran `model`, the latest first.
    pub fn peers_running(&self, model: &ModelInfo) -> Vec<JoinAddress> {
        self.pin_of(model).map(|_| self.acquaintances.recall()).unwrap_or_default()
    }

    /// The peers that have run `model` on this machine, the latest first.
    pub fn local_peers_running(&self, model: &ModelInfo) -> Vec<JoinAddress> {
        self.pin_of(model).map(|_| self.local_peers.recall()).unwrap_or_default()
    }

    /// Where it was last dialed.
    pub fn socket(&self) -> Option<SocketAddr> {
        match &self.socket_file {
            Some(file) => fs::read_to_string(file).ok()?.parse().ok(),
            None => self.pin.as_ref()?.socket,
        }
    }

    /// The address at which it was last dialed, if that is still one of this machine's own.
    pub fn own_ip(&self) -> Option<IpAddr> {
        Some(self.socket()?.ip()).filter(|&ip| TcpListener::bind((ip, 0)).is_ok())
    }

    /// Whether it last ran in a swarm that it joined by no node.
    pub fn has_founded(&self) -> bool {
        self.pin.as_ref().is_some_and(|pin| pin.join.is_empty())
    }

    /// Whether it last joined by its own address, as a founder does who has her invitation in `RELAY_JOIN`.
    pub fn has_joined_itself(&self) -> bool {
        self.pin.as_ref().is_some_and(|pin| pin.socket.is_some_and(|own| pin.join.contains(&own.to_string())))
    }

    /// The `--listen` that it last ran with.
    pub fn listen(&self) -> Option<SocketAddr> {
        self.pin.as_ref()?.listen
    }

    /// The flags for the local network that it last ran with.
    pub fn lan(&self) -> Option<Lan> {
        self.pin.as_ref()?.lan
    }

    /// The `--announce` that a founder last ran with. Other peers ask their swarm, whose word is fresher.
    /// It comes with its text. A host name that cannot be looked up now stands for its last address.
    pub fn announce(&self) -> Option<(SocketAddr, String)> {
        let pin = self.pin.as_ref().filter(|_| self.has_founded())?;
        let last = pin.announce?;
        let text = pin.announce_text.clone().unwrap_or_else(|| last.to_string());
        Some((sockets(&text).map_or(last, |now| now.preferring(last.is_ipv6())), text))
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
        let commit = node.model.checkpoint().and_then(Checkpoint::commit).map(String::from);
        let commit = commit.or_else(|| self.pin_of(model).filter(|pin| pin.web == web)?.commit.clone());
        if let Some(checkpoint) = node.model.checkpoint() {
            self.write(MANIFEST_FILE, checkpoint.manifest_bytes())?;
        }
        let named = flags.named_nodes(self, Some(model));
        self.set(Pin {
            model: model.name.clone(),
            manifest: model.manifest,
            file,
            web,
            commit,
            is_private: node.key.is_some(),
            key_hash: node.key.map(key_hash),
            retired_keys: self.pin.as_ref().map(|pin| pin.retired_keys.clone()).unwrap_or_default(),
            is_own_key: Some(flags.is_own_key && self.is_binding),
            join: named.iter().map(JoinTarget::to_string).collect(),
            answered: self.answered_with(&named, node),
            socket: self.pin.as_ref().and_then(|pin| pin.socket),
            listen: self.listen(),
            announce: self.pin.as_ref().and_then(|pin| pin.announce),
            announce_text: self.pin.as_ref().and_then(|pin| pin.announce_text.clone()),
            lan: self.lan(),
        })?;
        self.acquaintances.update(&Vec::from_iter(node.named().cloned()));
        Ok(())
    }

    /// Records where `peer` is dialed, in `--data` or in its seat, and what its owner has chosen.
    pub fn pin_place(
        &mut self,
        peer: &Peer,
        listen: Option<SocketAddr>,
        announce: Option<SocketAddr>,
        announce_text: Option<String>,
        lan: Lan,
    ) -> anyhow::Result<()> {
        let dialed_at = Some(peer.address()).filter(|&own| own == peer.join_address());
        let socket = dialed_at.map_or("", |own| &own.0.address.0);
        if let Some(file) = &self.socket_file {
            let _ = relay_disk::update(file, socket.as_bytes(), Readers::Usual);
        }
        let Some(pin) = self.pin.clone().filter(|_| self.is_binding) else { return Ok(()) };
        self.set(Pin { socket: socket.parse().ok(), listen, announce, announce_text, lan: Some(lan), ..pin })
    }

    /// From now on, this machine's commands that join by `target` can fall back on `peer`, and on those that it meets.
    pub fn share(&mut self, target: &JoinTarget, flags: &Swarm, node: &NodeOptions, peer: &Peer) {
        let mut cache = Memory::of_swarm_at(target);
        cache.local_peers.update(std::slice::from_ref(peer.local_address()));
        if cache.folder != self.folder && cache.pin(flags, node).is_ok() {
            self.shared.push(cache);
        }
    }

    /// Another thread waits for the disk, since this one carries sessions.
    pub async fn remember(&self, peers: Vec<JoinAddress>) {
        let all = Vec::from_iter([self].into_iter().chain(&self.shared).map(|it| it.acquaintances.clone()));
        let _ = tokio::task::spawn_blocking(move || all.iter().for_each(|it| it.update(&peers))).await;
    }

    /// Records the swarm of a `client` that was started with `node`, and the peers that it has heard of.
    pub async fn pin_client(
        &mut self,
        flags: &Swarm,
        node: &NodeOptions,
        client: &Client,
    ) -> anyhow::Result<()> {
        let adverts = client.known_peers().await;
        let present = adverts.iter().filter(|advert| advert.state != PeerState::Gone);
        // A relayed peer can be joined by only at its home.
        let way_in = |Contact { id, address }: &Contact| {
            Some(JoinAddress::new(*id, address.0.parse().ok().or_else(|| home_of(address))?))
        };
        let peers = Vec::from_iter(present.filter_map(|advert| way_in(&advert.contact)));
        self.pin(flags, node)?;
        self.remember(peers).await;
        Ok(())
    }

    /// Those of `node`'s nodes that `named` leads to without naming them, and earlier ones at other addresses.
    fn answered_with(&self, named: &[JoinTarget], node: &NodeOptions) -> Vec<String> {
        let is_unnamed = |node: &&JoinAddress| named.iter().all(|target| target.id() != Some(node.0.id));
        let mut answered = Vec::<JoinAddress>::new();
        for found in node.named().filter(is_unnamed).cloned().chain(self.answered(node.model.info())) {
            if answered.iter().all(|later| later.0.address != found.0.address) {
                answered.push(found);
            }
        }
        answered.iter().take(MOST_ANSWERED).map(JoinAddress::to_string).collect()
    }

    fn pin_of(&self, model: &ModelInfo) -> Option<&Pin> {
        self.pin.as_ref().filter(|pin| pin.is_of(model))
    }

    fn set(&mut self, pin: Pin) -> anyhow::Result<()> {
        let is_same_swarm = |old: &Pin| {
            // Only a founder needs the key's hash, to tell that it has deleted the key.
            (old.label(), old.is_private) == (pin.label(), pin.is_private)
                && (old.key_hash == pin.key_hash || pin.is_own_key != Some(true))
        };
        match self.write(PIN_FILE, &serde_json::to_vec(&pin)?) {
            // The old file still binds the folder to this swarm, so a full disk need not keep the peer out.
            Err(error) if error.is::<io::Error>() && self.pin.as_ref().is_some_and(is_same_swarm) => {
                tracing::warn!(
                    "{PIN_FILE} in --data stays as it was, with the addresses of an earlier run: {}",
                    error.root_cause()
                );
            }
            written => written?,
        }
        self.pin = Some(pin);
        Ok(())
    }

    fn write(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let path = folder.join(name);
        let save = || -> io::Result<()> {
            relay_disk::create_folder(folder, Readers::Usual)?;
            relay_disk::update(&path, bytes, Readers::Owner)
        };
        if self.is_binding {
            let is_strange = is_strange(folder, name);
            let had_none = self.pin.as_ref().is_some_and(|pin| pin.manifest.is_none());
            let may_be_ours = path.is_file() && !(name == MANIFEST_FILE && had_none);
            ensure!(!is_strange || may_be_ours, in_the_way(&path));
            // Nothing tells a damaged file of ours from another that was put in its place.
            let copy = folder.join(format!("{name}.old"));
            let kept = if is_strange { relay_disk::keep_copy(&path, &copy) } else { Ok(()) };
            return kept
                .and_then(|()| save())
                .with_context(|| format!("cannot write to {}; choose another --data", folder.display()));
        }
        // A cache that cannot be written is no reason to stop, nor one that is up to date to wait for the disk.
        let _ = (!relay_disk::holds(&path, bytes)).then(save);
        Ok(())
    }
}

/// Without a word, the only holder would wait for weights that nobody has.
fn warn(error: &ModelError) {
    tracing::warn!("{error}; meanwhile its weights must come from --data or other peers");
}

/// A commit is gone once its history is squashed. The latest may have the same files, which their hashes will show.
fn read_outline(spec: &ModelSpec, commit: Option<&str>) -> Result<Outline, ModelError> {
    match Outline::read_at(spec, commit) {
        Err(ModelError::Unusable { .. }) if commit.is_some() => Outline::read(spec),
        read => read,
    }
}

/// Whether something is in the place of the pin or the manifest that does not read as one.
fn is_strange(folder: &Path, name: &str) -> bool {
    let is_read = |bytes: Vec<u8>| match name {
        PIN_FILE => serde_json::from_slice::<Pin>(&bytes).is_ok(),
        _ => Checkpoint::fetched(name, blake3::hash(&bytes).into(), bytes, folder).is_ok(),
    };
    let path = folder.join(name);
    path.symlink_metadata().is_ok() && !read(&path).is_some_and(is_read)
}

/// Only an ordinary file, since a pipe would be waited for.
fn read(path: &Path) -> Option<Vec<u8>> {
    path.is_file().then(|| fs::read(path).ok())?
}

fn in_the_way(file: &Path) -> BadInput {
    BadInput(format!(
        "{} is damaged, or another program's; restore it, move it away, or choose another --data",
        file.display()
    ))
}

fn changed(model: impl Display, folder: &Path) -> String {
    format!(
        "{model} is no longer the model that this swarm ran: it is damaged or has changed, or this release reads it \
         differently; restore it, or delete {} and give it to --model to found a new swarm",
        folder.join(PIN_FILE).display()
    )
}

fn parsed<T: std::str::FromStr>(texts: &[String]) -> Vec<T> {
    texts.iter().filter_map(|text| text.parse().ok()).collect()
}
