//! What a member of a private swarm comes back with, if it joins by an invitation and gives no `--data`.
//!
//! Friends remember each other by identity and port. A peer that took new ones at each start could not be found by a
//! friend who was away meanwhile, once the founder is off too. So it keeps both in a folder of the user's state, its *seat*.

use std::path::{Path, PathBuf};
use std::{fs, io};

use data_encoding::HEXLOWER;
use relay_disk::Readers;
use relay_net::Identity;

use super::data::Data;
use crate::comeback::comeback;
use crate::flags::cache_dir;
use crate::swarm::{Memory, Swarm};

/// For one swarm on one machine. Further peers come back as strangers.
const MOST_SEATS: usize = 16;

/// Its seat before a pause, or else the first that no running peer has, which `memory` is told of. A home that cannot be written has none.
pub fn take(swarm: &Swarm, memory: &mut Memory) -> Option<Data> {
    let key = swarm.key.filter(|_| swarm.is_invited())?;
    // A new key is a new swarm, and the folder's name must not give the key away.
    let name = HEXLOWER.encode(&blake3::derive_key("relay-chain seat", &key.to_bytes())[..8]);
    let seats = Path::new("seats").join(name);
    let is_writable =
        |state: &PathBuf| relay_disk::create_folder(&state.join(&seats), Readers::Owner).is_ok();
    let state = relay_disk::state_dir().ok().filter(is_writable);
    let last = comeback().folder.as_ref().and_then(|it| Path::new(it).file_name()?.to_str()?.parse().ok());
    let seat = last
        .into_iter()
        .chain(1..=MOST_SEATS)
        .find_map(|number| lock(state.as_deref(), &seats.join(number.to_string())))?;
    memory.take_seat(seat.dir(), Identity::is_kept_in(seat.dir()));
    Some(seat)
}

/// Earlier releases kept seats in the cache. One stays there only for as long as the `state` folder cannot take it.
fn lock(state: Option<&Path>, name: &Path) -> Option<Data> {
    let cached = cache_dir().join(name);
    let Some(state) = state else { return Data::lock(&cached).ok() };
    let seat = Data::lock(&state.join(name)).ok()?;
    if Identity::is_kept_in(seat.dir()) || !Identity::is_kept_in(&cached) {
        return Some(seat);
    }
    let earlier = Data::lock(&cached).ok()?;
    let Ok(copied) = copy_files(&cached, seat.dir()) else { return Some(earlier) };
    // Each folder comes after its files, and stays if anything is left in it.
    for path in copied.into_iter().chain([cached.join("lock"), cached]) {
        let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir(&path));
    }
    Some(seat)
}

/// Says which files and folders it has copied. The identity comes last, so that a copy which was cut short is made again.
fn copy_files(from: &Path, to: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut files, mut copied) = (fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?, Vec::new());
    files.sort_by_key(|file| file.file_name() == "identity.key");
    for file in files.into_iter().filter(|file| file.file_name() != "lock") {
        let (kind, place) = (file.file_type()?, to.join(file.file_name()));
        if kind.is_dir() {
            relay_disk::create_folder(&place, Readers::Owner)?;
            copied.extend(copy_files(&file.path(), &place)?);
        } else if kind.is_file() {
            relay_disk::replace(&place, &fs::read(file.path())?, Readers::Owner)?;
        } else {
            continue;
        }
        copied.push(file.path());
    }
    Ok(copied)
}
