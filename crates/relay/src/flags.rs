//! Flags that several commands share, and parsers for their values.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use relay_model::{Model, ModelSpec};
use relay_net::{Client, JoinAddress, NetError, NodeOptions, swarm_model};

pub const DEFAULT_MODEL: &str = "seeded:96";

/// Which swarm to be part of.
#[derive(clap::Args)]
pub struct Swarm {
    /// An address that a node of the swarm printed; may repeat
    #[arg(long, env = "RELAY_JOIN", value_name = "ADDRESS", value_delimiter = ',')]
    pub join: Vec<JoinAddress>,
    /// seeded:N or hashed:N [default: the joined swarm's, else seeded:96]
    #[arg(long, env = "RELAY_MODEL")]
    model: Option<ModelSpec>,
}

impl Swarm {
    /// Asks the swarm for its model, and opens it. With no swarm to join, the choice is ours.
    pub async fn node_options(self) -> anyhow::Result<NodeOptions> {
        let theirs = match self.join.as_slice() {
            [] => None,
            join => Some(swarm_model(join).await.context("cannot --join")?),
        };
        let name = theirs.as_ref().map_or(DEFAULT_MODEL, |model| &model.name);
        let model = Model::open(&self.model.map_or_else(|| name.parse(), Ok)?)?;
        if let Some(theirs) = theirs.filter(|theirs| theirs.id != model.info().id) {
            return Err(NetError::OtherModel { ours: model.info().name.clone(), theirs: theirs.name }.into());
        }
        Ok(NodeOptions::new(Arc::new(model), self.join))
    }

    pub async fn client(self) -> anyhow::Result<Client> {
        Ok(Client::start(self.node_options().await?)?)
    }
}

/// What a peer offers beside its blocks.
#[derive(Clone, Copy, clap::Args)]
pub struct Capacity {
    /// Positions of attention cache to offer, in each block
    #[arg(long, env = "RELAY_CACHE_POSITIONS", value_name = "N", default_value_t = 65_536)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub cache_positions: u32,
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
