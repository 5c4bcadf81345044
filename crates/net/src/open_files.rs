//! The process's limit on open files, of which each connection and each dial takes one.
//!
//! A process that has none left cannot dial, so every peer that it is not yet connected to looks dead. While files are
//! short, all its nodes therefore close idle connections after seconds instead of a minute.

use std::io;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A shortage lasts this long after its last sign, so that each node's sweep sees it twice.
const SHORTAGE_LASTS: Duration = Duration::from_secs(15);

static SHORT_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

/// How many files the process may have open.
pub fn limit() -> usize {
    #[cfg(unix)]
    static LIMIT: LazyLock<usize> = LazyLock::new(|| {
        use nix::sys::resource::{Resource, getrlimit};
        let (files, _) = getrlimit(Resource::RLIMIT_NOFILE).expect("a process may read its own limits");
        files.try_into().unwrap_or(usize::MAX)
    });
    #[cfg(not(unix))]
    static LIMIT: LazyLock<usize> = LazyLock::new(|| usize::MAX);
    *LIMIT
}

pub fn is_short(now: Instant) -> bool {
    short_until().is_some_and(|until| now < until)
}

/// Unix gives each new file the lowest free number, so a socket's number says that at least so many are open.
#[cfg(unix)]
pub fn on_opened(socket: &impl std::os::fd::AsRawFd) {
    if socket.as_raw_fd() as usize > limit() / 4 * 3 {
        note_shortage();
    }
}

/// A socket could not be opened or connected.
pub fn on_error(error: &io::Error) {
    /// `EMFILE`, on every Unix.
    const TOO_MANY_OPEN_FILES: i32 = 24;
    if cfg!(unix) && error.raw_os_error() == Some(TOO_MANY_OPEN_FILES) {
        note_shortage();
    }
}

fn note_shortage() {
    let now = Instant::now();
    if short_until().replace(now + SHORTAGE_LASTS).is_none_or(|until| until <= now) {
        tracing::warn!("this process is running out of its {} open files; raise `ulimit -n`", limit());
    }
}

fn short_until() -> MutexGuard<'static, Option<Instant>> {
    SHORT_UNTIL.lock().expect("nothing panics with the lock held")
}
