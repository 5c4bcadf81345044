//! What a node does on its local network. One that listens only on loopback does none of it.

mod dns;
pub mod mdns;
mod multicast;
pub mod port_mapping;
mod upnp;

use clap::builder::BoolishValueParser;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Lan {
    /// Do not tell the local network of this node, as --listen and an invitation otherwise do
    #[arg(long, env = "RELAY_NO_MDNS", value_parser = BoolishValueParser::new())]
    pub no_mdns: bool,
    /// Ask the router to forward the port (UPnP, NAT-PMP). If the swarm has no key, that lets the whole internet in
    #[arg(long, env = "RELAY_PORT_MAPPING", value_parser = BoolishValueParser::new())]
    pub port_mapping: bool,
    /// Never ask the router for that, as making or taking a private swarm's invitation otherwise does
    #[arg(long, env = "RELAY_NO_PORT_MAPPING", value_parser = BoolishValueParser::new())]
    pub no_port_mapping: bool,
}

impl Lan {
    /// These flags, and those of an `earlier` run on which they are silent.
    pub fn or(self, earlier: Lan) -> Lan {
        let mapping = if self.port_mapping || self.no_port_mapping { self } else { earlier };
        Lan { no_mdns: self.no_mdns || earlier.no_mdns, ..mapping }
    }
}
