//! A node's clocks. A volunteer's date may be wrong by years, and may be set at any moment, so no length of time is taken from it.
//!
//! | to know | use |
//! | --- | --- |
//! | how long something takes, or a time-out | [`Instant`](std::time::Instant), which may stand still while the machine sleeps |
//! | whether the process has been away | [`since_boot`], which goes on then |
//! | whether something on disk is old enough to be deleted | [`Age`] |
//! | what to write on something | [`date`] |
//!
//! `clippy.toml` forbids the other ways to a date, and subtracting one from another.

mod age;

use std::fs::Metadata;
use std::io;
use std::time::{Duration, SystemTime};

pub use age::{Age, Uptime};

/// Counts sleep, and takes no steps. Only differences within one process have a meaning.
pub fn since_boot() -> Duration {
    #[cfg(unix)]
    {
        use rustix::time::{ClockId, clock_gettime};

        #[cfg(any(target_os = "linux", target_os = "android"))]
        let clock = ClockId::Boottime;
        // On macOS this one counts sleep, unlike that of `Instant`.
        #[cfg(not(any(target_os = "linux", target_os = "android")))]
        let clock = ClockId::Monotonic;
        clock_gettime(clock).try_into().unwrap_or_default()
    }
    // On Windows `Instant` counts sleep.
    #[cfg(not(unix))]
    {
        static START: std::sync::OnceLock<std::time::Instant> = std::sync::OnceLock::new();
        START.get_or_init(std::time::Instant::now).elapsed()
    }
}

/// What this machine takes the date to be. It is a label: nothing may be lost, and nobody let in, because of it alone.
#[expect(clippy::disallowed_methods, reason = "this is the one place")]
pub fn date() -> SystemTime {
    SystemTime::now()
}

/// The same, counted from 1970.
#[expect(clippy::disallowed_methods, reason = "it only spells the date another way")]
pub fn unix_time() -> Duration {
    date().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

/// What some machine took the date to be when a file was last written. It may order files, or show that one has changed. It gives no age.
#[expect(clippy::disallowed_methods, reason = "this is the one place")]
pub fn file_date(file: &Metadata) -> io::Result<SystemTime> {
    file.modified()
}
