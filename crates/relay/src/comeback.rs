//! What a peer takes through a pause.
//!
//! A peer pauses by starting again in place, with the same command. But the words of a command mean what they do only at one time:
//! a file is deleted, a pipe is read once, a branch gets a commit, a name server is down. So whatever the first start makes of them
//! is noted in the process's one [`Comeback`], and later starts go by that.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use relay_model::{ModelError, ModelSpec};
use serde::{Deserialize, Serialize};

use crate::flags::{self, Sockets};
use crate::{output, stderr, system};

/// It has secrets, which only a process's owner can read there.
const VARIABLE: &str = "RELAY_COMEBACK";

static COMEBACK: LazyLock<Mutex<Comeback>> = LazyLock::new(|| {
    Mutex::new(env::var(VARIABLE).ok().and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default())
});

#[derive(Default, Serialize, Deserialize)]
pub struct Comeback {
    /// By the text of `--model`.
    specs: BTreeMap<String, ModelSpec>,
    /// By each `HOST:PORT`.
    sockets: BTreeMap<String, Vec<SocketAddr>>,
    /// What `--swarm-key` held.
    pub key: Option<String>,
    /// The swarm that `--nearby` chose.
    pub nearby: Option<Nearby>,
    /// The id of the model that the peer ran.
    pub model: Option<u64>,
    /// At which that model's files were read, if they are on the Hub.
    pub commit: Option<String>,
    /// What took the place of `--data`: a founder's folder, or a member's seat.
    pub folder: Option<OsString>,
    /// That of the identity of a peer which has no folder.
    pub secret: Option<[u8; 32]>,
    /// Where it listened, so that the address which it printed stays true.
    pub port: u16,
    pub metrics_port: u16,
    /// By these a founder finds its swarm again.
    pub peers: Vec<String>,
    /// Whether it has run, and has not served since its pause.
    pub is_returning: bool,
    /// How long the next start waits, after one that has failed.
    pub delay: Duration,
    /// The rest of a line that a full disk has cut short.
    pub unwritten: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Nearby {
    /// As its nodes name it. Private swarms have no name.
    pub swarm: Option<String>,
    pub nodes: Vec<String>,
}

/// That of the start before, or else an empty one. Keep it for no longer than a statement.
pub fn comeback() -> MutexGuard<'static, Comeback> {
    COMEBACK.lock().expect("no holder of the lock panics")
}

pub fn is_inherited() -> bool {
    env::var_os(VARIABLE).is_some()
}

/// Any thread may call it. It returns only if that cannot be done.
pub fn start_again() -> anyhow::Error {
    let _ = stderr::Stderr.flush();
    if let Some(unwritten) = output::unwritten() {
        comeback().unwritten = unwritten;
    }
    let json = serde_json::to_string(&*comeback()).expect("it is plain data");
    let error = system::start_again((VARIABLE, json.into()));
    anyhow::Error::new(error).context("cannot start again, to pause")
}

/// Parses `--model`, whose kind depends on which files there are.
pub fn model_spec(text: &str) -> Result<ModelSpec, ModelError> {
    once(|it| &mut it.specs, text, || text.parse())
}

/// As [`flags::sockets`].
pub fn sockets(text: &str) -> Result<Sockets, &'static str> {
    let all = once(|it| &mut it.sockets, text, || flags::sockets(text).map(|it| it.all))?;
    Ok(Sockets { text: text.into(), all })
}

/// As [`flags::socket`], for one to listen on. A name is looked up again if this machine has lost its address.
pub fn socket(text: &str) -> Result<SocketAddr, &'static str> {
    let ip = sockets(text)?.all[0].ip();
    if is_inherited()
        && TcpListener::bind((ip, 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
        && let Ok(now) = flags::sockets(text)
    {
        comeback().sockets.insert(text.into(), now.all);
    }
    Ok(sockets(text)?.all[0])
}

fn once<T: Clone, E>(
    table: fn(&mut Comeback) -> &mut BTreeMap<String, T>,
    text: &str,
    resolve: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    let known = table(&mut comeback()).get(text).cloned();
    let value = known.map_or_else(resolve, Ok)?;
    table(&mut comeback()).insert(text.into(), value.clone());
    Ok(value)
}
