//! A file that is being written, and does not have its name yet.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use crate::Readers;
use crate::folder::sync_parent;
use crate::keeper::hand_over;

const PREFIX: &str = ".relay-draft-";

/// For a file that is written piece by piece. Dropping it leaves nothing behind.
pub struct Draft {
    file: File,
    path: PathBuf,
    place: PathBuf,
}

impl Draft {
    /// An empty draft of the file at `place`, whose folder must exist.
    pub fn new(place: &Path, readers: Readers) -> io::Result<Draft> {
        static DRAFTS: AtomicU64 = AtomicU64::new(0);
        let mut options = OpenOptions::new();
        options.write(true).create_new(true);
        if readers != Readers::Usual {
            #[cfg(unix)]
            std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        }
        let draft = loop {
            let number = DRAFTS.fetch_add(1, Ordering::Relaxed);
            let path = place.with_file_name(format!("{PREFIX}{}-{number}", process::id()));
            match options.open(&path) {
                // Process ids come round again, and in containers at once.
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                file => break Draft { file: file?, path, place: place.into() },
            }
        };
        if readers == Readers::Keeper {
            hand_over(&draft.file, place)?;
        }
        Ok(draft)
    }

    /// A draft that holds `bytes`.
    pub fn of(place: &Path, bytes: &[u8], readers: Readers) -> io::Result<Draft> {
        let mut draft = Draft::new(place, readers)?;
        draft.write_all(bytes)?;
        Ok(draft)
    }

    /// Where it is until it is finished, for a library that writes only to paths. That must write into the file, and not replace it.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Gives it another place on the same file system. Until it is finished, it stays where it is.
    pub fn bound_for(mut self, place: PathBuf) -> Draft {
        self.place = place;
        self
    }

    /// Gives a draft that has been written another date, where the file system allows that.
    pub fn dated(self, modified: SystemTime) -> Draft {
        let _ = self.file.set_modified(modified);
        self
    }

    /// Finishes as [`create`](crate::create) does.
    pub fn create(self) -> io::Result<()> {
        self.file.sync_all()?;
        // Unlike a rename, a link fails if the name is taken.
        match fs::hard_link(&self.path, &self.place) {
            Ok(()) => fs::remove_file(&self.path)?,
            Err(_) => self.rename_unless_taken()?,
        }
        sync_parent(&self.place)
    }

    /// For file systems that have no links, such as FAT. Those who create files in one folder take turns.
    fn rename_unless_taken(&self) -> io::Result<()> {
        let check = || match self.place.symlink_metadata() {
            Ok(_) => Err(io::Error::new(ErrorKind::AlreadyExists, "it exists already")),
            Err(_) => Ok(()),
        };
        check()?;
        let turn = File::create(self.place.with_file_name(format!("{PREFIX}lock")))?;
        // Some have no locks either.
        let _ = turn.lock();
        check()?;
        fs::rename(&self.path, &self.place)
    }

    /// Finishes as [`replace`](crate::replace) does.
    pub fn replace(self) -> io::Result<()> {
        self.rename()?;
        sync_parent(&self.place)
    }

    /// The name lasts only once the folder is synced.
    pub(crate) fn rename(&self) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(&self.path, &self.place)
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // One that was finished is gone already.
        let _ = fs::remove_file(&self.path);
    }
}

/// Whether this file is a draft. A crash leaves one behind, which whoever has the folder to itself may delete.
pub fn is_draft(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX))
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn without_links_too_just_one_of_many_who_create_a_file_succeeds() {
        let (folder, start) = (tempfile::tempdir().unwrap(), Barrier::new(8));
        for round in 0..300 {
            let path = folder.path().join(round.to_string());
            let attempt = |byte| {
                let draft = Draft::of(&path, &[byte], Readers::Usual).unwrap();
                start.wait();
                draft.rename_unless_taken().map(|()| byte)
            };
            let winners: Vec<u8> = std::thread::scope(|scope| {
                let attempts: Vec<_> = (0..8).map(|byte| scope.spawn(move || attempt(byte))).collect();
                attempts.into_iter().filter_map(|attempt| attempt.join().unwrap().ok()).collect()
            });
            assert_eq!(winners, fs::read(&path).unwrap());
        }
    }
}
