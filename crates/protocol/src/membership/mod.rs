//! Who is in the swarm, what each peer holds, and how far apart nodes are.

mod advert;
mod census;
mod coordinates;
mod discovery;
mod eviction;
mod gossip;
mod reach;
mod record;
mod refutation;
mod resharding;
mod sampler;
mod shard;
mod shard_contacts;
mod signatures;
mod sync;
mod table;

pub use self::advert::{Advert, Circuit, PeerState};
pub(crate) use self::census::Census;
pub use self::coordinates::Coordinates;
pub(crate) use self::discovery::Discovery;
pub(crate) use self::gossip::Gossip;
pub(crate) use self::refutation::Repute;
pub(crate) use self::resharding::Border;
pub(crate) use self::sampler::Sounder;
pub use self::shard::{DhtKey, Shard};
pub(crate) use self::table::{Entry, Membership};
