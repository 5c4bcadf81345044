//! Locks on a part's file, between all who share a store. Those who count on a part share its lock, and whoever is about
//! to delete it has the lock alone. Closing the file lifts the lock. The functions fail with `WouldBlock` if it is taken.
//!
//! A process may be paused while it has a lock alone. Others then *overrule* it by sharing the folder's lock, which a deletion needs alone.

pub use system::{delete, exclusive, overrule, shared};

#[cfg(unix)]
mod system {
    use std::fs::{File, OpenOptions, TryLockError};
    use std::io;
    use std::os::unix::fs::MetadataExt;
    use std::path::Path;

    pub fn shared(path: &Path, options: &OpenOptions) -> io::Result<File> {
        lock(options.open(path)?, |file| match file.try_lock_shared() {
            // On a file system without locks, nobody can get the exclusive one either.
            Err(TryLockError::Error(_)) => Ok(()),
            result => result,
        })
    }

    pub fn exclusive(path: &Path) -> io::Result<File> {
        lock(File::options().read(true).write(true).open(path)?, File::try_lock)
    }

    /// As [`shared`], for a part whose lock is taken. Until that is free, nothing in the folder can be deleted.
    pub fn overrule(path: &Path, options: &OpenOptions) -> io::Result<File> {
        let folder = folder_of(path)?;
        folder.try_lock_shared().map_err(|_| io::ErrorKind::WouldBlock)?;
        let file = options.open(path)?;
        let same = file.try_clone()?;
        std::thread::spawn(move || {
            while same.lock_shared().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {}
            drop(folder);
        });
        Ok(file)
    }

    /// For one who has the part's lock alone.
    pub fn delete(path: &Path) -> io::Result<()> {
        let folder = folder_of(path)?;
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => Err(io::ErrorKind::WouldBlock.into()),
            _ => std::fs::remove_file(path),
        }
    }

    fn folder_of(path: &Path) -> io::Result<File> {
        File::open(path.parent().expect("a part is in a folder"))
    }

    fn lock(file: File, take: impl Fn(&File) -> Result<(), TryLockError>) -> io::Result<File> {
        if file.metadata()?.is_file() {
            take(&file)?;
        }
        // It may have been deleted between the opening and the lock.
        if file.metadata()?.nlink() == 0 { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(file) }
    }
}

/// Windows' shared locks forbid writing, so a file's share mode stands in for them.
#[cfg(windows)]
mod system {
    use std::fs::{File, OpenOptions};
    use std::io;
    use std::os::windows::fs::OpenOptionsExt;
    use std::path::Path;

    const FILE_SHARE_DELETE: u32 = 4;
    const ERROR_SHARING_VIOLATION: i32 = 32;

    pub fn shared(path: &Path, options: &OpenOptions) -> io::Result<File> {
        options.open(path).map_err(|error| match error.raw_os_error() {
            Some(ERROR_SHARING_VIOLATION) => io::ErrorKind::WouldBlock.into(),
            _ => error,
        })
    }

    pub fn exclusive(path: &Path) -> io::Result<File> {
        shared(path, File::options().read(true).share_mode(FILE_SHARE_DELETE))
    }

    // A share mode cannot be overruled.
    pub use shared as overrule;

    pub fn delete(path: &Path) -> io::Result<()> {
        std::fs::remove_file(path)
    }
}
