//! The peers that a volunteer remembers, so that it can come back when those that it joined by are gone.

use std::path::{Path, PathBuf};
use std::{fs, io, process};

use relay_net::JoinAddress;

/// All are dialed at once when they are needed.
const MOST: usize = 64;

/// A file with an address a line, the latest first. It is only a hint: one that is lost or torn costs no more.
pub struct Acquaintances {
    path: Option<PathBuf>,
    known: Vec<JoinAddress>,
}

impl Acquaintances {
    pub fn load(path: Option<PathBuf>) -> Acquaintances {
        let text = path.as_ref().and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default();
        Acquaintances { path, known: text.lines().filter_map(|line| line.parse().ok()).take(MOST).collect() }
    }

    pub fn known(&self) -> &[JoinAddress] {
        &self.known
    }

    /// Older ones stay while there is room, so that a short run does not forget a long one's.
    pub fn update(&mut self, latest: &[JoinAddress]) {
        if latest.iter().all(|peer| self.known.contains(peer)) {
            return;
        }
        let older = self.known.iter().filter(|old| latest.iter().all(|peer| peer.0.id != old.0.id));
        self.known = latest.iter().chain(older).take(MOST).cloned().collect();
        if let Some(path) = &self.path
            && let Err(error) = self.save(path)
        {
            tracing::warn!("cannot remember peers in {}: {error}", path.display());
            self.path = None;
        }
    }

    fn save(&self, path: &Path) -> io::Result<()> {
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        let draft = path.with_extension(process::id().to_string());
        fs::write(&draft, self.known.iter().map(|peer| format!("{peer}\n")).collect::<String>())?;
        fs::rename(draft, path)
    }
}
