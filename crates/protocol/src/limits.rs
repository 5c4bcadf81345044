//! Every absolute duration in the protocol. All other waits are derived from what a node measures.

use std::time::Duration;

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const fn secs(secs: u64) -> Duration {
    Duration::from_secs(secs)
}

/// How often a peer runs its periodic work.
pub const PEER_TICK: Duration = ms(250);

// Adverts.

/// How long an advert is believed after it was issued. Probes find dead peers much sooner, so this is only a backstop.
pub const ADVERT_LIFETIME: Duration = secs(240);
/// A peer issues a new advert at least this often. The rest of the lifetime is for gossip to spread it.
pub const ADVERT_HEARTBEAT: Duration = secs(200);
/// A change of load is published once its square, times the age of the published advert, reaches this for each peer of
/// the shard. Among 700 peers a change of a tenth waits 105 s and one of half waits 4 s; among 7, a hundredth as long.
/// This sets most of the cost of gossip, and keeps it the same in a shard of any size.
pub const ADVERT_DRIFT_PER_PEER: Duration = Duration::from_micros(1500);

// The DHT.

/// How long the DHT keeps an advert after it was written.
pub const DHT_LIFETIME: Duration = secs(120);
/// A peer writes its advert to the DHT at least this often, so that two writes in a row may fail.
pub const DHT_ANNOUNCE_PERIOD: Duration = secs(40);
/// How long a reader believes an advert from the DHT, which does not tell its age.
pub const DHT_ADVERT_TRUST: Duration = secs(90);
/// While gossip works, a peer reads one DHT key this often, to find parts of the swarm that gossip has lost.
pub const DHT_CROSS_CHECK_PERIOD: Duration = secs(300);
/// Without gossip, a node reads the DHT at most once in this time for each peer it knows, which bounds its traffic.
pub const DHT_READ_TIME_PER_PEER: Duration = ms(40);

// Gossip.

/// How often a peer syncs with one of its partners, and how often it probes its successors.
pub const GOSSIP_PERIOD: Duration = secs(2);
/// Long enough for a pushed change to reach every peer, and for a newcomer to be redirected to its shard.
pub const GOSSIP_SPREAD_TIME: Duration = secs(5);
/// A peer whose syncs have gone unanswered for this long falls back on the DHT.
pub const GOSSIP_TIMEOUT: Duration = secs(10);
/// How often a peer replaces one gossip partner, and how often it visits another shard.
pub const GOSSIP_ROTATION_PERIOD: Duration = secs(20);
/// The round trip assumed before anything has been measured: one across the world.
pub const UNKNOWN_ROUND_TRIP: Duration = ms(300);
/// Added to the round trips in every wait for a membership answer, for the queues at either end.
pub const ANSWER_SLACK: Duration = ms(700);
/// The longest pause between two rounds of pings for network coordinates.
pub const COORDINATES_PERIOD: Duration = secs(30);
/// A peer that is down still counts towards the size of its shard for this long, so that a short cut merges no shards.
pub const SHARD_GRACE: Duration = secs(120);
/// Two false reports of a peer's failure within this time make it ask others to ignore such reports.
pub const SLANDER_WINDOW: Duration = secs(60);
/// How long a node stays on guard after it has seen a forged advert, or has been slandered.
pub const ATTACK_MEMORY: Duration = secs(300);

// A client's discovery.

/// A membership table that was refreshed this recently is good enough to route a new session by.
pub const MEMBERSHIP_FRESH: Duration = secs(5);
/// After this long, a refresh that nobody has answered is given up.
pub const REFRESH_TIMEOUT: Duration = secs(6);
/// How often a client asks again for the holders of blocks that it lacks.
pub const HOLDER_SEARCH_PERIOD: Duration = ms(900);

// Placement.

/// How long a peer waits after it has announced its next span, so that rivals for the same span hear of each other.
pub const INTENT_WAIT: Duration = ms(1500);
/// How often a peer checks whether it would be more useful elsewhere.
pub const PLACEMENT_PERIOD: Duration = secs(3);
/// How long a peer that is about to move gives its sessions to migrate.
pub const DRAIN_TIMEOUT: Duration = secs(5);
/// The same for a peer that leaves. It is under the 10 s that service managers allow between SIGTERM and SIGKILL.
pub const LEAVE_TIMEOUT: Duration = secs(8);
