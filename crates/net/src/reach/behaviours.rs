//! libp2p's AutoNAT, circuits and hole punching, and the limits within which a peer offers them to strangers.

use std::num::NonZeroU32;
use std::time::Duration;

use libp2p::swarm::NetworkBehaviour;
use libp2p::{PeerId, autonat, dcutr, relay};

use super::gate::{Admits, Gate};
use super::queue::Queued;
use crate::settings::DIAL_TIMEOUT;
use crate::transport::CircuitParts;

/// Circuits beyond these are refused, which their dialers see as a failed dial.
const MOST_CIRCUITS: usize = 2048;
/// The most circuits to and from one node. A connection has no more streams than this anyway.
const MOST_CIRCUITS_A_NODE: usize = 256;

/// One address may open so many circuits at once, and then one more in each such time.
const CIRCUIT_RATE: (NonZeroU32, Duration) = (NonZeroU32::new(256).unwrap(), Duration::from_millis(20));
/// The same for becoming a relayed peer.
const RESERVATION_RATE: (NonZeroU32, Duration) = (NonZeroU32::new(8).unwrap(), Duration::from_secs(30));

/// Newcomers beyond this rate have to ask again. It is sized for a bootstrap node.
const MOST_PROBES_A_SECOND: usize = 256;

/// libp2p's longest time. A circuit lasts as long as its sessions do.
const NEVER: Duration = Duration::from_secs(u32::MAX as u64);

/// What any node needs to reach a relayed peer, or to be one.
#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Circuits {
    relay: relay::client::Behaviour,
    punching: dcutr::Behaviour,
}

impl Circuits {
    pub fn gated(own: PeerId, CircuitParts { relay, own_port }: CircuitParts) -> Gate<Circuits> {
        Gate::new(Circuits { relay, punching: dcutr::Behaviour::new(own) }, Admits::Circuits(own_port))
    }
}

/// What a peer that can be dialed does for those that cannot.
#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Relaying {
    relay: Queued,
    probes: autonat::Behaviour,
}

impl Relaying {
    pub fn gated(own: PeerId, guests: usize) -> Gate<Relaying> {
        let relay = relay::Config {
            max_reservations: guests,
            // libp2p allows one more than this setting says.
            max_reservations_per_peer: 0,
            reservation_rate_limiters: Vec::new(),
            max_circuits: MOST_CIRCUITS,
            max_circuits_per_peer: MOST_CIRCUITS_A_NODE,
            max_circuit_duration: NEVER,
            max_circuit_bytes: 0,
            circuit_src_rate_limiters: Vec::new(),
            ..relay::Config::default()
        };
        let relay = relay
            .reservation_rate_per_ip(RESERVATION_RATE.0, RESERVATION_RATE.1)
            .circuit_src_per_ip(CIRCUIT_RATE.0, CIRCUIT_RATE.1);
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
        let relaying = Relaying {
            relay: Queued::new(relay::Behaviour::new(own, relay)),
            probes: autonat::Behaviour::new(own, probes),
        };
        Gate::new(relaying, Admits::Callers)
    }
}
