//! AutoNAT, circuits and hole punching, as two behaviours: one for every node, and one for reachable peers.

use std::time::Duration;

use libp2p::swarm::NetworkBehaviour;
use libp2p::{PeerId, autonat};

use super::gate::{Admits, Gate};
use crate::circuit::{Client, Punching, Relay};
use crate::settings::DIAL_TIMEOUT;
use crate::transport::CircuitParts;

/// Newcomers beyond this rate have to ask again. It is sized for a bootstrap node.
const MOST_PROBES_A_SECOND: usize = 256;

/// libp2p's longest time.
const NEVER: Duration = Duration::from_secs(u32::MAX as u64);

/// What any node needs to reach a relayed peer, or to be one.
#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Circuits {
    pub relay: Client,
    punching: Punching,
}

impl Circuits {
    pub fn gated(CircuitParts { relay, own_port }: CircuitParts) -> Gate<Circuits> {
        Gate::new(Circuits { relay, punching: Punching::default() }, Admits::Circuits(own_port))
    }
}

/// What a peer that can be dialed does for those that cannot.
#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Relaying {
    relay: Relay,
    probes: autonat::Behaviour,
}

impl Relaying {
    pub fn gated(own: PeerId, guests: usize) -> Gate<Relaying> {
        let probes = autonat::Config {
            timeout: 2 * DIAL_TIMEOUT,
            // This node answers probes, and makes none through this behaviour.
            boot_delay: NEVER,
            retry_interval: NEVER,
            use_connected: false,
            max_peer_addresses: 1,
            throttle_clients_global_max: MOST_PROBES_A_SECOND,
            only_global_ips: false,
            ..autonat::Config::default()
        };
        let relaying =
            Relaying { relay: Relay::new(own, guests), probes: autonat::Behaviour::new(own, probes) };
        Gate::new(relaying, Admits::Callers)
    }
}
