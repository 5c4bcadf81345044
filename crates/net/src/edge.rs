//! The one place where the world around a node can be changed.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
/// One ordered byte stream within a connection.
pub use libp2p::core::muxing::SubstreamBox as Substream;
use relay_protocol::{Job, Message};

/// Stands between a node and the real network and hardware, to make them seem worse.
///
/// An edge may frame the bytes of its streams, so all nodes of a swarm need one if any has.
pub trait Edge: Send + Sync {
    /// A dial neither succeeds nor fails before this future ends.
    fn dial(&self, to: SocketAddr) -> BoxFuture<'static, ()>;

    /// Wraps each new stream, Kademlia's too.
    fn wrap(&self, stream: Substream) -> Substream;

    /// How many bytes a message counts for.
    fn weigh(&self, message: &Message) -> u32;

    /// The very next write to a stream is one whole message of this weight.
    fn charge(&self, bytes: u32);

    /// How long a card waits before this node shows it to readers of the DHT.
    fn dht_lag(&self) -> Duration;

    /// Sees a batch's outputs, and says how long it takes instead of `nominal`.
    fn batch(&self, jobs: &mut [Job], nominal: Duration) -> Duration;

    /// A batch that was to end at `due` has just been handed over.
    fn batch_ended(&self, due: Instant);
}
