//! The flags of `relay up`.

use std::net::SocketAddr;

use relay_model::ModelSpec;

use crate::device::DeviceFlag;
use crate::flags::{self, Capacity};
use crate::gateway;

#[derive(clap::Args)]
pub struct Args {
    /// How many peers to start, each a process
    #[arg(long, env = "RELAY_PEERS", value_name = "N", default_value_t = 12)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) peers: u16,
    /// How many blocks each holds [default: enough for two holders of every block]
    #[arg(long, env = "RELAY_SPAN", value_name = "N")]
    pub(super) span: Option<u16>,
    /// A .gguf file or a Hugging Face folder, by path or URL; a Hugging Face name; seeded:N or hashed:N
    #[arg(long, env = "RELAY_MODEL", default_value = flags::DEFAULT_MODEL, hide_env_values = true)]
    pub(super) model: ModelSpec,
    /// Where to listen; 0.0.0.0:PORT lets other machines join
    #[arg(long, env = "RELAY_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:0")]
    #[arg(value_parser = flags::socket)]
    pub(super) listen: SocketAddr,
    #[command(flatten)]
    pub(super) private: flags::Private,
    #[command(flatten)]
    pub(super) capacity: Capacity,
    #[command(flatten)]
    pub(super) device: DeviceFlag,
    /// Once ready, stream a session, kill one of its peers, and check the result
    #[arg(long, env = "RELAY_DEMO", value_parser = clap::builder::BoolishValueParser::new())]
    pub(super) demo: bool,
    #[command(flatten)]
    pub(super) http: gateway::Http,
}
