//! Processes that share a folder take turns at reading something there and then changing it.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

/// A process may be paused in its turn, and must not hold the others up for good.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(5);

/// It lasts until it is dropped.
pub struct Turn {
    _lock: Option<File>,
}

impl Turn {
    /// It goes ahead after some seconds anyway, and at once where a folder cannot be locked.
    pub fn take(folder: &Path) -> Turn {
        let (lock, began) = (File::open(folder).ok(), Instant::now());
        let is_taken = |lock: &File| matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
        while lock.as_ref().is_some_and(is_taken) && began.elapsed() < PATIENCE {
            std::thread::sleep(RETRY_AFTER);
        }
        Turn { _lock: lock }
    }
}
