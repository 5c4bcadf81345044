//! The three ways to name a swarm: an invitation, an address, or `--nearby`.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use relay_model::ModelSpec;
use relay_net::{JoinTarget, NetError};
use relay_protocol::Strategy;

use super::keys::{self, Source};
use super::{Invitation, Swarm};
use crate::comeback;
use crate::failure::BadInput;
use crate::flags::Private;
use crate::lan::mdns;
use crate::output::Output;

/// A command that cannot found a swarm needs `--join` unless it has one of these.
pub const WAYS_IN: [&str; 2] = ["invitation", "nearby"];

/// For a command whose only argument is an invitation.
#[derive(clap::Args)]
pub struct Invited {
    /// What `relay serve --invite` printed: the swarm's addresses, model and key. It is safer in RELAY_JOIN, which other users cannot read
    invitation: Option<String>,
    #[command(flatten)]
    flags: SwarmFlags,
}

#[derive(clap::Args)]
pub struct SwarmFlags {
    /// An address that a node of the swarm printed, its HOST:PORT, or an invitation; may repeat
    #[arg(long, env = "RELAY_JOIN", value_name = "ADDRESS", value_delimiter = ',', hide_env_values = true)]
    join: Vec<WayIn>,
    /// Join the swarm on this local network, which `relay nearby` shows
    #[arg(long, env = "RELAY_NEARBY", value_parser = BoolishValueParser::new())]
    nearby: bool,
    /// A .gguf file or a Hugging Face folder, by path or URL; a Hugging Face name; seeded:N or hashed:N [default: the joined swarm's, else seeded:96]
    #[arg(long, env = "RELAY_MODEL", hide_env_values = true, value_parser = comeback::model_spec)]
    model: Option<ModelSpec>,
    /// Keep weights that were fetched from the swarm here [default: in --data, else in ~/.cache/relay/weights]
    #[arg(long, env = "RELAY_WEIGHTS", value_name = "DIR")]
    weights: Option<PathBuf>,
    /// Learn of peers from the DHT alone, where joins and failures show later
    #[arg(long, env = "RELAY_NO_GOSSIP", value_parser = BoolishValueParser::new())]
    no_gossip: bool,
    #[command(flatten)]
    private: Private,
}

/// An address or an invitation.
#[derive(Clone)]
pub enum WayIn {
    Address(JoinTarget),
    /// It is read later, since clap would repeat a damaged one in its error.
    Invitation(String),
}

impl FromStr for WayIn {
    type Err = NetError;

    fn from_str(text: &str) -> Result<WayIn, NetError> {
        if Invitation::is_meant_by(text) {
            Ok(WayIn::Invitation(text.into()))
        } else {
            text.trim().parse().map(WayIn::Address)
        }
    }
}

impl Invited {
    /// Another swarm, to which only those flags apply that do not name the first.
    pub async fn resolve_other(&self, way: &WayIn, output: Output) -> anyhow::Result<Swarm> {
        let flags = SwarmFlags {
            join: vec![way.clone()],
            nearby: false,
            model: None,
            weights: self.flags.weights.clone(),
            no_gossip: self.flags.no_gossip,
            private: Private { swarm_key: None },
        };
        flags.resolve(output).await
    }

    pub async fn resolve(&self, output: Output) -> anyhow::Result<Swarm> {
        self.resolve_for(None, output).await
    }

    /// For a peer, whose `--data` may know that the key was replaced.
    pub async fn resolve_for(&self, data: Option<&Path>, output: Output) -> anyhow::Result<Swarm> {
        self.flags.resolve_with(self.invitation.clone().map(WayIn::Invitation), data, output).await
    }
}

impl SwarmFlags {
    pub async fn resolve(&self, output: Output) -> anyhow::Result<Swarm> {
        self.resolve_with(None, None, output).await
    }

    async fn resolve_with(
        &self,
        first: Option<WayIn>,
        data: Option<&Path>,
        output: Output,
    ) -> anyhow::Result<Swarm> {
        let (model, weights) = (self.model.clone(), self.weights.clone());
        let mut swarm = Swarm {
            join: Vec::new(),
            has_named_model: model.is_some(),
            model,
            invited_to: None,
            key: None,
            key_file: None,
            is_own_key: false,
            weights,
            strategy: Strategy { gossip: !self.no_gossip, ..Strategy::default() },
            search_time: Default::default(),
        };
        for way in first.iter().chain(&self.join) {
            match way {
                WayIn::Address(target) => swarm.join.push(target.clone()),
                WayIn::Invitation(text) => {
                    ensure!(
                        !swarm.is_invited(),
                        BadInput("give only one invitation; is RELAY_JOIN set?".into())
                    );
                    let invitation: Invitation = text.parse()?;
                    swarm.join.extend(invitation.targets());
                    (swarm.key, swarm.invited_to) = (invitation.key(), Some(invitation.model_id()));
                }
            }
        }
        if !swarm.is_invited() {
            (swarm.key, swarm.key_file) = (self.private.key(data)?, self.private.swarm_key.clone());
        } else if let Some(key) = swarm.key {
            keys::admit(key, Source::Invitation, data)?;
        }
        if self.nearby {
            swarm.join.extend(mdns::find(swarm.key.is_some(), output).await?);
        }
        Ok(swarm)
    }
}
