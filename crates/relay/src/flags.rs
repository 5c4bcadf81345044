//! Flags that several commands share, and parsers for their values.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, slice};

use anyhow::{Context, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use relay_model::{Model, ModelInfo, ModelSpec};
use relay_net::{JoinAddress, NetError, NodeOptions, SwarmKey, fetch_ends, fetch_model, swarm_model};

use crate::fetches::Fetches;
use crate::output::Output;

pub const DEFAULT_MODEL: &str = "seeded:96";

/// Which swarm to be part of.
#[derive(clap::Args)]
pub struct Swarm {
    /// An address that a node of the swarm printed; may repeat
    #[arg(long, env = "RELAY_JOIN", value_name = "ADDRESS", value_delimiter = ',')]
    pub join: Vec<JoinAddress>,
    /// A .gguf file, a Hugging Face folder, seeded:N or hashed:N [default: the joined swarm's, else seeded:96]
    #[arg(long, env = "RELAY_MODEL")]
    model: Option<ModelSpec>,
    /// Keep weights that were fetched from the swarm here [default: in --data, else in ~/.cache/relay]
    #[arg(long, env = "RELAY_WEIGHTS", value_name = "DIR")]
    pub weights: Option<PathBuf>,
    #[command(flatten)]
    private: Private,
}

/// What keeps strangers out.
#[derive(clap::Args)]
pub struct Private {
    /// The key of a private swarm, from `relay key`; only nodes that have it can connect
    #[arg(long, env = "RELAY_SWARM_KEY", value_name = "FILE")]
    pub swarm_key: Option<PathBuf>,
}

impl Private {
    pub fn key(&self) -> Result<Option<SwarmKey>, NetError> {
        self.swarm_key.as_deref().map(SwarmKey::load).transpose()
    }
}

impl Swarm {
    /// Asks the swarm for its model, and opens it, without fetching any weights. With no swarm to join,
    /// the choice is ours. If nobody at `--join` answers, it tries the peers that it `remembers`.
    pub async fn node_options(self, remembers: &[JoinAddress]) -> anyhow::Result<NodeOptions> {
        let ours = self.model.as_ref().map(Model::open).transpose()?;
        let (mut join, key) = (self.join, self.private.key()?);
        let theirs = match swarm_model(&join, key).await {
            Ok(theirs) => Some(theirs),
            Err(error) => match find_swarm(remembers, key, ours.as_ref().map(Model::info)).await {
                Some((found, theirs)) => {
                    join.insert(0, found);
                    Some(theirs)
                }
                None if join.is_empty() => None,
                None => return Err(error).context("cannot --join"),
            },
        };
        let model = match (ours, &theirs) {
            (Some(ours), _) => ours,
            (None, Some(ModelInfo { name, manifest: Some(hash), .. })) => {
                let dir = self.weights.unwrap_or_else(|| cache_dir().join("weights"));
                fetch_model(&join, key, name, *hash, &dir).await?
            }
            (None, theirs) => match theirs.as_ref().map_or(DEFAULT_MODEL, |model| &model.name).parse()? {
                ModelSpec::Path(name) => bail!("the swarm names a file of ours, {name:?}, as its model"),
                spec => Model::open(&spec)?,
            },
        };
        if let Some(theirs) = theirs.filter(|theirs| theirs.id != model.info().id) {
            return Err(NetError::OtherModel { ours: model.info().name.clone(), theirs: theirs.name }.into());
        }
        Ok(NodeOptions { key, ..NodeOptions::new(Arc::new(model), join) })
    }

    /// The same for one who runs sessions, and so needs the embedding, head and tokenizer.
    pub async fn client_options(self, output: Output) -> anyhow::Result<NodeOptions> {
        let mut options = self.node_options(&[]).await?;
        let mut fetches = Fetches::of(&mut options, output);
        fetches.show_during(fetch_ends(&options)).await??;
        Ok(options)
    }
}

/// The first of `peers` to answer, with its model, which must be `ours` if we have one.
async fn find_swarm(
    peers: &[JoinAddress],
    key: Option<SwarmKey>,
    ours: Option<&ModelInfo>,
) -> Option<(JoinAddress, ModelInfo)> {
    let ask =
        async |peer: &JoinAddress| Some((peer.clone(), swarm_model(slice::from_ref(peer), key).await.ok()?));
    let mut answers: FuturesUnordered<_> = peers.iter().map(ask).collect();
    loop {
        let answer = answers.next().await?.filter(|(_, theirs)| ours.is_none_or(|ours| ours.id == theirs.id));
        if answer.is_some() {
            return answer;
        }
    }
}

/// Where things are kept that can be had again, unless the user names a place.
pub fn cache_dir() -> PathBuf {
    let home = || env::home_dir().map_or_else(env::temp_dir, |home| home.join(".cache"));
    env::var_os("XDG_CACHE_HOME").filter(|dir| !dir.is_empty()).map_or_else(home, PathBuf::from).join("relay")
}

/// What a peer offers beside its blocks.
#[derive(Clone, Copy, clap::Args)]
pub struct Capacity {
    /// Positions of attention cache to offer, in each block [default: what memory allows, up to 65536]
    #[arg(long, env = "RELAY_CACHE_POSITIONS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub cache_positions: Option<u32>,
    /// Emulated delay for a batch to pass one block
    #[arg(long, env = "RELAY_STEP_MS", value_name = "MS", default_value_t = 0.0, value_parser = delay_ms)]
    pub step_ms: f32,
    /// Emulated delay for each position of that batch
    #[arg(long, env = "RELAY_POSITION_MS", value_name = "MS", default_value_t = 0.0, value_parser = delay_ms)]
    pub position_ms: f32,
}

fn delay_ms(text: &str) -> Result<f32, &'static str> {
    let valid = |ms: &f32| (0.0..=60_000.0).contains(ms);
    text.parse().ok().filter(valid).ok_or("give milliseconds, 0 or more and at most 60000")
}

pub fn temperature(text: &str) -> Result<f32, &'static str> {
    text.parse().ok().filter(|value| (0.0..f32::INFINITY).contains(value)).ok_or("give a number, 0 or more")
}

pub fn share(text: &str) -> Result<f32, &'static str> {
    let valid = |&share: &f32| share > 0.0 && share <= 1.0;
    text.parse().ok().filter(valid).ok_or("give a number above 0 and at most 1")
}

pub fn mbit(text: &str) -> Result<f32, &'static str> {
    text.parse().ok().filter(|mbit| (0.1..=1e6).contains(mbit)).ok_or("give Mbit/s, at least 0.1")
}

pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = || Duration::try_from_secs_f64(text.parse().ok()?).ok();
    // Anything longer is as good as for ever, and would overflow a deadline.
    let longest = Duration::from_secs(u32::MAX.into());
    let duration = seconds().or_else(|| humantime::parse_duration(text).ok());
    duration.map(|duration| duration.min(longest)).ok_or("give seconds, or a time such as 90s or 10m")
}

pub fn socket(text: &str) -> Result<SocketAddr, &'static str> {
    let first = text.to_socket_addrs().ok().and_then(|mut sockets| sockets.next());
    first.ok_or("write HOST:PORT, as in 0.0.0.0:4001; port 0 picks a free one")
}
