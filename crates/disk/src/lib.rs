//! Saves files so that they survive a crash, a power cut and a full disk.
//!
//! ```
//! use relay_disk::Readers;
//!
//! # let temporary = tempfile::tempdir()?;
//! let folder = temporary.path().join("keys");
//! relay_disk::create_folder(&folder, Readers::Owner)?;
//! relay_disk::create(&folder.join("key"), b"first", Readers::Owner)?;
//!
//! assert!(relay_disk::create(&folder.join("key"), b"second", Readers::Owner).is_err());
//! assert_eq!(std::fs::read(folder.join("key"))?, b"first");
//! # Ok::<(), std::io::Error>(())
//! ```
//!
//! A file is written as a *draft* beside its place, synced, and only then given its name. Its folder is synced last.
//! So it is on the disk when a function returns, and at any moment before, its name leads to what was there.
//! Every function waits for the disk.

mod draft;
mod folder;
mod keeper;
pub mod seal;
mod state;
mod turn;

use std::path::Path;
use std::{fs, io};

pub use draft::{Draft, is_draft};
pub use folder::create_folder;
pub use keeper::open_lock;
pub use state::state_dir;
pub use turn::Turn;

/// Who may read a new file or folder. On Windows it inherits that from the user's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    /// For secrets.
    Owner,
    /// For secrets in a folder that may be a service's. Root saves them as that service's user, who can then still read them.
    Keeper,
    /// Whoever the user's umask allows.
    Usual,
}

/// Saves a new file. If anything has that name, even a broken link, it stays and the error is `AlreadyExists`.
pub fn create(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    Draft::of(path, bytes, readers)?.create()
}

/// Saves a file in place of the one that has its name, if any.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    Draft::of(path, bytes, readers)?.replace()
}

/// As [`replace`] for each of these names in `folder`, which is synced once, even if there are none.
pub fn replace_many<'a>(
    folder: &Path,
    files: impl IntoIterator<Item = (String, &'a [u8])>,
    readers: Readers,
) -> io::Result<()> {
    files
        .into_iter()
        .try_for_each(|(name, bytes)| Draft::of(&folder.join(name), bytes, readers)?.rename())?;
    folder::sync_names(folder)
}

/// As [`replace`], but a file that holds `bytes` already is kept, so that a full disk is no error then.
pub fn update(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    if !holds(path, bytes) {
        return replace(path, bytes, readers);
    }
    if readers != Readers::Usual {
        // This fails where the file system has no modes.
        #[cfg(unix)]
        let _ = fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o600));
    }
    match fs::File::options().append(true).open(path) {
        Err(error) if is_read_only(&error) => Ok(()),
        file => file?.sync_all().and_then(|()| folder::sync_parent(path)),
    }
}

/// Whether a write was refused as by a place that can only be read.
pub fn is_read_only(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied)
}

/// Saves a copy of a file that is about to be replaced, for its owner alone. If the name `copy` is taken, it gets a
/// number, from 2 on.
pub fn keep_copy(path: &Path, copy: &Path) -> io::Result<()> {
    let (bytes, mut name, mut number) = (fs::read(path)?, copy.as_os_str().to_owned(), 1);
    loop {
        match create(name.as_ref(), &bytes, Readers::Owner) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            result => return result,
        }
        name = copy.into();
        name.push(number.to_string());
    }
}

/// Whether there is a file with just these bytes.
pub fn holds(path: &Path, bytes: &[u8]) -> bool {
    fs::metadata(path).is_ok_and(|file| file.is_file() && file.len() == bytes.len() as u64)
        && fs::read(path).is_ok_and(|held| held == bytes)
}

/// Deletes a file, so that a power cut does not bring it back.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    folder::sync_parent(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(folder: &Path) -> Vec<String> {
        fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
    }

    #[test]
    fn only_replace_replaces_and_no_draft_is_left() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        create(&path, b"first", Readers::Usual).unwrap();
        let refusal = create(&path, b"second", Readers::Usual).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"first");

        replace(&path, b"third", Readers::Usual).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"third");
        assert_eq!(names(folder.path()), ["file"]);
        remove(&path).unwrap();
        assert!(names(folder.path()).is_empty());
    }

    #[test]
    fn a_file_that_is_not_finished_changes_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        create(&path, b"first", Readers::Usual).unwrap();
        // As a crash would.
        std::mem::forget(Draft::of(&path, b"second", Readers::Usual).unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(names(folder.path()).iter().filter(|name| is_draft(name.as_ref())).count(), 1);
        replace(&path, b"third", Readers::Usual).unwrap();
    }

    #[test]
    fn of_many_who_create_one_file_just_one_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("file");
        let winners: Vec<u8> = std::thread::scope(|scope| {
            let attempt = |byte| scope.spawn(move || create(path, &[byte], Readers::Usual).map(|()| byte));
            let attempts: Vec<_> = (0..8).map(attempt).collect();
            attempts.into_iter().filter_map(|attempt| attempt.join().unwrap().ok()).collect()
        });
        assert_eq!(winners, fs::read(path).unwrap());
    }

    #[cfg(unix)]
    #[test]
    fn a_secret_is_its_owners_alone_and_follows_no_link() {
        use std::os::unix::fs::{PermissionsExt, symlink};

        let temporary = tempfile::tempdir().unwrap();
        let folder = temporary.path().join("a/b");
        let (key, link) = (folder.join("key"), folder.join("link"));
        create_folder(&folder, Readers::Owner).unwrap();
        let is_private = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0;
        for old in ["another", "secret"] {
            fs::write(&key, old).unwrap();
            fs::set_permissions(&key, PermissionsExt::from_mode(0o644)).unwrap();
            update(&key, b"secret", Readers::Owner).unwrap();
            assert!(holds(&key, b"secret") && is_private(&key) && is_private(&folder));
        }

        symlink(folder.join("elsewhere"), &link).unwrap();
        assert!(create(&link, b"secret", Readers::Owner).is_err() && !link.exists());
    }
}
