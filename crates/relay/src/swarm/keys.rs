//! Which keys this user has replaced. Whoever was shut out still has the old one, so no command may use it again.
//!
//! An old invitation, or a copy of the key's file, outlives the key in shells and profiles, and says nothing of where the key
//! was kept. So the user's state has a [`Record`] of each key that a command has read from a file, under the key's hash.
//! A founder's folder tells of its own keys too, since it may be older than those records, or come from another machine.

use std::path::{self, Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, io};

use relay_disk::Readers;
use relay_net::SwarmKey;
use serde::{Deserialize, Serialize};

use super::pin::key_hash;
use super::{PIN_FILE, founder};
use crate::failure::ReplacedKey;

/// How often a running command looks whether its keys have been replaced.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The hashes of the keys that this process uses.
static IN_USE: Mutex<Vec<String>> = Mutex::new(Vec::new());

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Where the key is kept, or the one that took its place. A key that is put back there is good again.
    pub file: PathBuf,
    /// Whether a command has run with a key that took its place.
    pub has_successor: bool,
}

/// Where a command has its key from.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    Invitation,
    /// `--swarm-key`, which may be a copy.
    File(&'a Path),
    /// The file that its founder is told to delete.
    Founder(&'a Path),
}

/// Refuses a `key` that this user has replaced, and else notes where it is kept. `data` is the command's `--data`.
pub fn admit(key: SwarmKey, source: Source, data: Option<&Path>) -> Result<(), ReplacedKey> {
    let (hash, data) = (key_hash(key), data.and_then(|data| path::absolute(data).ok()));
    let mut witnesses = Vec::new();
    for folder in founder::folders().chain(data.clone()) {
        for (of, record) in founder::records_in(&folder) {
            if of == hash && record.is_replaced(&hash) {
                witnesses.push(folder.join(PIN_FILE));
            }
            if Record::read(&of).is_none() {
                let _ = record.write(&of);
            }
        }
    }
    let known = Record::read(&hash);
    witnesses.extend(known.as_ref().filter(|it| it.is_replaced(&hash)).and(place_of(&hash).ok()));
    if !witnesses.is_empty() {
        return Err(refusal(witnesses));
    }

    let is_kept = known.as_ref().is_some_and(|it| hash_in(&it.file).as_ref() == Some(&hash));
    match (source, known) {
        (Source::Founder(file), _) => note(&hash, file),
        (_, Some(known)) if is_kept => note(&hash, &known.file),
        (Source::File(file), _) => note(&hash, file),
        // She has lost her disk, and comes back as a member. The folder will then look as if she had deleted the key.
        (_, Some(known))
            if data.as_ref().is_some_and(|data| is_in(&known.file, data)) && !known.file.exists() =>
        {
            let _ = place_of(&hash).and_then(|place| relay_disk::remove(&place));
        }
        _ => {}
    }
    IN_USE.lock().expect("no holder of the lock panics").push(hash);
    Ok(())
}

/// The swarm that was founded in `folder` with the key whose hash is `old` now has the one in `file`.
pub fn succeed(old: &str, file: &Path, folder: &Path) {
    let is_of_another_swarm = |known: Record| known.is_in_a_peer_s_folder() && !is_in(&known.file, folder);
    if !Record::read(old).is_some_and(is_of_another_swarm) {
        keep(old, file, true);
    }
}

/// Ends once another command has run with the successor of a key that this one uses.
pub async fn until_replaced() -> ReplacedKey {
    let look = || {
        let in_use = IN_USE.lock().expect("no holder of the lock panics").clone();
        let is_over =
            |hash: &&String| Record::read(hash).is_some_and(|it| it.has_successor && it.is_replaced(hash));
        place_of(in_use.iter().find(is_over)?).ok()
    };
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if let Ok(Some(witness)) = tokio::task::spawn_blocking(look).await {
            return refusal(vec![witness]);
        }
    }
}

impl Record {
    /// A file that is damaged, or gone with its whole folder, was lost and not replaced.
    fn is_replaced(&self, hash: &str) -> bool {
        match hash_in(&self.file) {
            Some(present) => present != hash,
            None => self.has_successor || !founder::exists(&self.file) && self.is_in_a_peer_s_folder(),
        }
    }

    fn is_in_a_peer_s_folder(&self) -> bool {
        self.file.with_file_name(PIN_FILE).exists()
    }

    fn read(hash: &str) -> Option<Record> {
        serde_json::from_slice(&fs::read(place_of(hash).ok()?).ok()?).ok()
    }

    fn write(&self, hash: &str) -> io::Result<()> {
        relay_disk::create_folder(&folder()?, Readers::Owner)?;
        relay_disk::update(&place_of(hash)?, &serde_json::to_vec(self)?, Readers::Owner)
    }
}

/// `file` holds the key with this hash, and so none of those that it held before.
fn note(hash: &str, file: &Path) {
    // A pipe holds nothing.
    let Some(file) = path::absolute(file).ok().filter(|file| file.is_file()) else { return };
    if Record::read(hash).is_some_and(|known| known.file == file && !known.has_successor) {
        return;
    }
    let is_here = |it: Record| {
        it.file.file_name() == file.file_name() && file.parent().is_some_and(|folder| is_in(&it.file, folder))
    };
    let entries = folder().and_then(fs::read_dir).into_iter().flatten().flatten();
    for other in entries.filter_map(|entry| entry.file_name().into_string().ok()) {
        if other != hash && Record::read(&other).is_some_and(is_here) {
            keep(&other, &file, true);
        }
    }
    keep(hash, &file, false);
}

/// A folder may have many names, through links, mounts and `..`.
fn is_in(file: &Path, folder: &Path) -> bool {
    file.parent()
        .is_some_and(|parent| parent == folder || same_file::is_same_file(parent, folder).unwrap_or(false))
}

/// A user whose state cannot be written can still take part.
fn keep(hash: &str, file: &Path, has_successor: bool) {
    let written = path::absolute(file).and_then(|file| Record { file, has_successor }.write(hash));
    if let (Err(error), true) = (written, has_successor) {
        tracing::warn!(
            "cannot note that the swarm's last key is replaced, so use no old invitation: {error}"
        );
    }
}

/// Of the key that `file` holds.
pub fn hash_in(file: &Path) -> Option<String> {
    file.is_file().then(|| SwarmKey::load(file).ok().map(key_hash))?
}

fn folder() -> io::Result<PathBuf> {
    Ok(relay_disk::state_dir()?.join("keys"))
}

fn place_of(hash: &str) -> io::Result<PathBuf> {
    Ok(folder()?.join(hash))
}

fn refusal(mut witnesses: Vec<PathBuf>) -> ReplacedKey {
    witnesses.dedup();
    let witnesses = Vec::from_iter(witnesses.iter().map(|file| file.display().to_string())).join(" and ");
    ReplacedKey(format!(
        "you have deleted or replaced the swarm's key that this command has, so with it nobody would be shut out; give the \
         new invitation or key, or none to found the swarm, and look at RELAY_JOIN and RELAY_SWARM_KEY; to go back to the \
         old key, restore its file, or delete {witnesses}"
    ))
}
