//! What a member of a private swarm comes back with, if it joins by an invitation and gives no `--data`.
//!
//! Friends remember each other by identity and port. A peer that took new ones at each start could not be found by a
//! friend who was away meanwhile, once the founder is off too. So it keeps both in a folder of the cache, its *seat*.

use data_encoding::HEXLOWER;
use relay_net::Identity;

use super::data::Data;
use crate::flags::cache_dir;
use crate::swarm::{Memory, Swarm};

/// For one swarm on one machine. Further peers come back as strangers.
const MOST_SEATS: usize = 16;

/// The first seat that no running peer has, which `memory` is told of. A cache that cannot be written has none.
pub fn take(swarm: &Swarm, memory: &mut Memory) -> Option<Data> {
    let key = swarm.key.filter(|_| swarm.is_invited())?;
    // A new key is a new swarm, and the folder's name must not give the key away.
    let name = HEXLOWER.encode(&blake3::derive_key("relay-chain seat", &key.to_bytes())[..8]);
    let seats = cache_dir().join("seats").join(name);
    let seat = (1..=MOST_SEATS).find_map(|number| Data::lock(&seats.join(number.to_string())).ok())?;
    memory.take_seat(seat.dir(), Identity::is_kept_in(seat.dir()));
    Some(seat)
}
