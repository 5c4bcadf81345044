//! libp2p's protocols for circuits and for hole punching, as far as a swarm uses them.
//!
//! They speak what `libp2p-relay` and `libp2p-dcutr` do. The first of those crates lets a stranger abort either end,
//! goes by wall clocks, and cannot share out a relay's places. The second dials as often as a stranger says.

mod client;
mod holes;
pub mod messages;
mod punching;
mod relay;

use std::time::Duration;

pub use client::{Client, Reply, client};
use libp2p::StreamProtocol;
pub use punching::Punching;
pub use relay::Relay;

/// Asks a relay for a reservation or a circuit.
pub const HOP: StreamProtocol = StreamProtocol::new("/libp2p/circuit/relay/0.2.0/hop");
/// Offers a relayed peer a circuit.
pub const STOP: StreamProtocol = StreamProtocol::new("/libp2p/circuit/relay/0.2.0/stop");
/// Agrees on the moment and the addresses for punching a hole.
pub const PUNCH: StreamProtocol = StreamProtocol::new("/libp2p/dcutr");

/// How long a relay keeps a reservation that is not renewed, at least.
pub const RESERVATION_LASTS: Duration = Duration::from_secs(3600);
