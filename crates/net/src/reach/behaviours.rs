//! AutoNAT, circuits and hole punching, as two behaviours: one for every node, and one for reachable peers.

use libp2p::PeerId;
use libp2p::swarm::NetworkBehaviour;

use super::call_back::CallBack;
use super::gate::{Admits, Gate};
use crate::circuit::{Client, Punching, Relay};
use crate::transport::CircuitParts;

/// What any node needs to reach a relayed peer, or to be one.
#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Circuits {
    pub relay: Client,
    pub punching: Punching,
}

impl Circuits {
    pub fn gated(CircuitParts { own, relay, own_port, .. }: CircuitParts) -> Gate<Circuits> {
        Gate::new(Circuits { relay, punching: Punching::new(own) }, Admits::Circuits(own_port))
    }
}

/// What a peer that can be dialed does for those that cannot.
#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
pub struct Relaying {
    relay: Relay,
    probes: CallBack,
}

impl Relaying {
    pub fn gated(own: PeerId, guests: usize) -> Gate<Relaying> {
        let relaying = Relaying { relay: Relay::new(own, guests), probes: CallBack::default() };
        Gate::new(relaying, Admits::Callers)
    }
}
