//! The peers that a node remembers, so that it can come back when those that it joined by are gone.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use relay_disk::Readers;
use relay_net::{JoinAddress, peer_name};

/// All are dialed at once when they are needed.
const MOST: usize = 64;

/// A folder with a file for each peer, so that volunteers who share it add to each other's memory and never
/// overwrite it. Once the founder is gone it is the only way back, so it must outlast a power cut.
#[derive(Clone, Default)]
pub struct Acquaintances {
    folder: Option<PathBuf>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    saved: Vec<JoinAddress>,
    has_warned: bool,
}

impl Acquaintances {
    pub fn new(folder: PathBuf) -> Acquaintances {
        Acquaintances { folder: Some(folder), ..Acquaintances::default() }
    }

    /// Whether no peer was ever saved here. A torn file counts as one.
    pub fn is_empty(&self) -> bool {
        self.folder.iter().all(|folder| newest_first(folder).is_empty())
    }

    /// The latest first.
    pub fn recall(&self) -> Vec<JoinAddress> {
        let files = self.folder.iter().flat_map(|folder| newest_first(folder));
        files.filter_map(|file| fs::read_to_string(file).ok()?.parse().ok()).take(MOST).collect()
    }

    /// Older ones stay while there is room, so that a short run does not forget a long one's. It waits for the disk.
    pub fn update(&self, latest: &[JoinAddress]) {
        let Some(folder) = &self.folder else { return };
        let mut state = self.state.lock().expect("nothing panics with the lock");
        let new: Vec<_> = latest.iter().take(MOST).filter(|peer| !state.saved.contains(peer)).collect();
        if !new.is_empty()
            && let Err(error) = save(folder, &new)
        {
            if !std::mem::replace(&mut state.has_warned, true) {
                tracing::warn!("cannot remember peers in {}: {error}", folder.display());
            }
            return;
        }
        state.saved = latest.to_vec();
    }
}

/// A file's date only decides who is forgotten first. Each gets a later one than all before it, whatever the clock says.
fn save(folder: &Path, peers: &[&JoinAddress]) -> io::Result<()> {
    let files = Vec::from_iter(peers.iter().rev().map(|peer| (peer_name(peer.0.id), peer.to_string())));
    let newest =
        newest_first(folder).first().and_then(|file| relay_clock::file_date(&file.metadata().ok()?).ok());
    let changed = Vec::from_iter(
        files.iter().filter(|(name, it)| !relay_disk::holds(&folder.join(name), it.as_bytes())),
    );
    if !changed.is_empty() {
        relay_disk::create_folder(folder, Readers::Usual)?;
        let changed = changed.iter().map(|(name, address)| (name.clone(), address.as_bytes()));
        relay_disk::replace_many(folder, changed, Readers::Usual)?;
    }
    let mut date = newest.unwrap_or(SystemTime::UNIX_EPOCH).max(relay_clock::date());
    for (name, _) in &files {
        date = date.checked_add(Duration::from_millis(1)).unwrap_or(date);
        let _ =
            fs::File::options().append(true).open(folder.join(name)).and_then(|file| file.set_modified(date));
    }
    for old in newest_first(folder).iter().skip(MOST) {
        // Another volunteer may have been quicker.
        let _ = fs::remove_file(old);
    }
    Ok(())
}

/// Only files that are named after a peer, since a user's `--data` may have a folder of this name with others.
fn newest_first(folder: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().collect();
    files.retain(|file| {
        format!("/ip4/0.0.0.0/tcp/0/p2p/{}", file.file_name().display()).parse::<JoinAddress>().is_ok()
    });
    files.sort_by_cached_key(|file| {
        Reverse(file.metadata().and_then(|about| relay_clock::file_date(&about)).ok())
    });
    files.iter().map(fs::DirEntry::path).collect()
}

#[cfg(test)]
mod tests {
    use relay_net::Identity;

    use super::*;

    fn someone() -> JoinAddress {
        let name = peer_name(Identity::random().id());
        format!("/ip4/127.0.0.1/tcp/4001/p2p/{name}").parse().unwrap()
    }

    #[test]
    fn a_save_that_failed_is_tried_again_and_none_writes_into_an_old_file() {
        let folder = tempfile::tempdir().unwrap();
        let (peers, old, met) = (folder.path().join("peers"), folder.path().join("old"), [someone()]);
        let acquaintances = Acquaintances::new(peers.clone());
        fs::write(&peers, "in the way").unwrap();
        acquaintances.update(&met);
        fs::remove_file(&peers).unwrap();
        acquaintances.update(&met);
        assert_eq!(acquaintances.recall(), met);

        fs::hard_link(peers.join(peer_name(met[0].0.id)), &old).unwrap();
        let moved = [met[0].to_string().replace("/4001/", "/4002/").parse().unwrap()];
        acquaintances.update(&moved);
        assert_eq!(acquaintances.recall(), moved);
        assert_eq!(fs::read_to_string(old).unwrap(), met[0].to_string());
    }

    #[test]
    fn peers_that_were_met_under_a_late_date_do_not_crowd_newer_ones_out() {
        let folder = tempfile::tempdir().unwrap();
        let acquaintances = Acquaintances::new(folder.path().into());
        acquaintances.update(&[(); MOST].map(|()| someone()));
        let next_year = relay_clock::date() + Duration::from_secs(365 * 24 * 3600);
        for file in newest_first(folder.path()) {
            fs::File::options().append(true).open(file).unwrap().set_modified(next_year).unwrap();
        }
        let met = [someone(), someone()];
        acquaintances.update(&met);
        assert_eq!(acquaintances.recall()[..2], met);
    }

    #[test]
    fn volunteers_on_one_machine_do_not_erase_each_other() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Acquaintances::new(folder.path().join("peers"));
        let (first, second, met) = (open(), open(), [someone(), someone()]);
        first.update(&met[..1]);
        second.update(&met[1..]);
        assert!(met.iter().all(|peer| open().recall().contains(peer)));

        let foreign = folder.path().join("peers/review.txt");
        fs::write(&foreign, "not ours").unwrap();
        (0..2 * MOST).for_each(|_| first.update(&[someone()]));
        assert_eq!(newest_first(&folder.path().join("peers")).len(), MOST);
        assert!(foreign.exists());
    }
}
