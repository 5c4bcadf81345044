//! The settings of connections and of the DHT that the lab's simulator follows too, so that the two cannot drift apart.

use std::num::NonZeroUsize;
use std::time::Duration;

/// A frozen or vanished node answers nothing, so only this ends a dial to it. It allows for a slow
/// handshake between continents. On real sockets, one that connects late has as long again from then.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// A dial that is this old may have sent its last SYN. Messages that join it later get a new dial if it fails.
pub const LATE_IN_A_DIAL: Duration = Duration::from_secs(3);

/// A connection ends once something that it sent has gone unacknowledged for this long. The other side may have a new
/// address by then, or this side may, and only a new dial would reach it.
pub const USER_TIMEOUT: Duration = Duration::from_secs(8);

/// A node is dialed beside a connection on which nothing has been acknowledged for this long...
pub const SILENCE: Duration = Duration::from_secs(1);

/// ...if TCP has retransmitted so many times. Once is common on a path that loses packets.
pub const SILENT_RETRANSMISSIONS: u8 = 2;

/// A connection comes out of a cut with a congestion window of one segment, which soon grows by only one a round trip. From
/// this round trip on that takes seconds, so a new connection replaces it even if it has come back.
pub const FAR: Duration = Duration::from_millis(100);

/// TCP doubles the wait before each retransmission, so a connection could stay silent after a cut for as long as the
/// cut lasted. This is the lowest cap on that wait that Linux accepts.
pub const LONGEST_RETRANSMISSION_WAIT: Duration = Duration::from_secs(1);

/// How much a connection takes beyond what TCP has sent, before the state machine is told that it is backpressured. The
/// kernel, Noise and yamux each hold about a third.
pub const BUFFERED_BYTES: usize = 96 << 10;

/// What a packet's Ethernet, IP and TCP headers take of a link.
pub const HEADER_BYTES: u32 = 66;

/// A connection does without HyStart until its packets queue for this long. That is well above what a node keeps
/// queued on its own uplink, which is 25 ms of bulk and the steps of a batch.
pub const SLOW_START_QUEUE: Duration = Duration::from_millis(60);

/// A queue counts only at a congestion window of so many segments. A smaller window is too little to cause one, and its
/// few round trips are lengthened by delayed acknowledgements.
pub const SLOW_START_WINDOW: u32 = 64;

/// How long an idle connection is kept: enough to outlast any pause within a session, and the time
/// between two announcements.
pub const IDLE: Duration = Duration::from_secs(60);

/// The idle limit after what [may be a client's last word](crate::Message::may_be_last). A client that still has a replica
/// on that peer renews its lease sooner.
pub const IDLE_AFTER_LAST_WORD: Duration = Duration::from_secs(15);

/// The idle limit for a connection that only Kademlia has used, or whose last message was a redirect. With the usual
/// limit, the nodes nearest a DHT key would hold a connection for every reader.
pub const IDLE_UNUSED: Duration = Duration::from_secs(4);

/// How many nodes keep each DHT key. Searches for nodes must be told too, or they go on until they have 20.
pub const REPLICAS: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// How many nodes are asked at once. Each costs a dial. One more than the answers that a lookup needs lets it
/// pass a dead node.
pub const PARALLELISM: NonZeroUsize = NonZeroUsize::new(4).unwrap();

/// Large buckets let a bootstrap node name a key's replicas at once, which saves a round of dials.
pub const BUCKET: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// Any one replica may have missed a write, so a lookup unites this many answers...
pub const ANSWERS: u8 = 3;

/// ...or those that come this soon after the first.
pub const GRACE: Duration = Duration::from_millis(500);

/// A larger DHT key answers with a random sample of so many adverts, which is plenty to pick a chain from.
/// Addresses take turns in it.
pub const MOST_SENT: usize = 256;
