//! Locks on a part's file, between all who share a store. Those who count on a part share its lock, and whoever is about
//! to delete it has the lock alone. Closing the file lifts the lock. Both functions fail with `WouldBlock` if it is taken.

pub use system::{exclusive, shared};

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
}
