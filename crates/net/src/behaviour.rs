//! All the libp2p protocols that a node speaks.

use libp2p::Swarm;
use libp2p::connection_limits::{self, ConnectionLimits};
use libp2p::kad::Mode;
use libp2p::swarm::NetworkBehaviour;
use libp2p::swarm::behaviour::toggle::Toggle;

use crate::about::ABOUT_PROTOCOL;
use crate::address::peer_id;
use crate::dht::{self, Kademlia};
use crate::inbound_limit::InboundLimit;
use crate::reach::{Circuits, Gate, Relaying};
use crate::weights::WEIGHTS_PROTOCOL;
use crate::wire::{Opener, PROTOCOL};
use crate::{NodeOptions, transport};

#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Behaviour {
    limits: connection_limits::Behaviour,
    pub inbound_limit: InboundLimit,
    pub opener: Opener,
    pub about: Opener,
    /// Only for a checkpoint: other models have no weights to pass on.
    pub weights: Toggle<Opener>,
    pub kademlia: Kademlia,
    pub circuits: Gate<Circuits>,
    /// Only for a peer that other machines can dial.
    pub relaying: Toggle<Gate<Relaying>>,
}

/// The swarm for a node, not yet listening.
pub fn swarm(options: &NodeOptions, mode: Mode) -> Swarm<Behaviour> {
    // Callers beyond these are turned away, and see a failed dial.
    let limits = ConnectionLimits::default()
        .with_max_pending_incoming((mode == Mode::Client).then_some(0))
        .with_max_established_per_peer(Some(8));
    let behaviour = |parts| Behaviour {
        limits: connection_limits::Behaviour::new(limits),
        inbound_limit: InboundLimit::new(),
        opener: Opener::new(PROTOCOL),
        about: Opener::answering(ABOUT_PROTOCOL),
        weights: options.model.checkpoint().map(|_| Opener::answering(WEIGHTS_PROTOCOL)).into(),
        kademlia: dht::kademlia(options, mode),
        circuits: Circuits::gated(peer_id(options.identity.id()), parts),
        relaying: None.into(),
    };
    transport::swarm_with_circuits(&options.identity, options.key, options.edge.clone(), behaviour)
}
