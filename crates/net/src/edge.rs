//! The one place where the world around a node can be changed.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
/// One ordered byte stream within a connection.
pub use libp2p::core::muxing::SubstreamBox as Substream;
use relay_protocol::{Job, Message, Stop, Work};

/// Stands between a node and the real network and hardware, to make them seem worse.
///
/// An edge may frame the bytes of its streams; if it does, all nodes of its swarm need one.
pub trait Edge: Send + Sync {
    /// A dial neither succeeds nor fails before this future ends.
    fn dial(&self, _to: SocketAddr) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Wraps each new stream, Kademlia's too.
    fn wrap(&self, stream: Substream) -> Substream;

    /// How many bytes a message counts for.
    fn weigh(&self, _message: &Message) -> u32 {
        0
    }

    /// Whether a message is padded to its weight on the socket.
    fn pads(&self) -> bool {
        false
    }

    /// The very next write to a stream is one whole message of this weight.
    fn charge(&self, _bytes: u32) {}

    /// How long an advert waits before this node shows it to readers of the DHT.
    fn dht_lag(&self) -> Duration {
        Duration::ZERO
    }

    /// Sees each piece of work before it is done, and says how long it takes instead of `nominal`.
    fn work(&self, _work: &Work, nominal: Duration) -> Duration {
        nominal
    }

    /// A peer has had a turn. `count` says how many activations it keeps, and takes a while.
    fn saved_activations(&self, _count: &dyn Fn() -> u64) {}

    /// Says where the latest batch ends instead of at `nominal`, if it is interrupted after `elapsed`.
    fn stop(&self, _jobs: &[Job], _elapsed: Duration, nominal: Stop) -> Stop {
        nominal
    }

    /// Sees a batch's outputs, and may change them.
    fn batch(&self, _jobs: &mut [Job]) {}

    /// A batch that was to end at `due` has just been handed over.
    fn batch_ended(&self, _due: Instant) {}
}
