//! How old something on disk is at least.
//!
//! Only time on a monotonic clock counts: while a process runs, and on Linux also between two processes if the machine stayed up.
//! A lower bound stays true, so a saved age may be stale, and the thing is then only kept for longer.

#[cfg(target_os = "linux")]
use std::fs;
use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// It grows by itself, also while it is saved. Save it again now and then, since a reboot costs it the time since the last [`update`](Age::update).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Age {
    proven: Duration,
    at: Uptime,
}

/// A moment on the machine's monotonic clock, which all its processes share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Uptime {
    /// Which clock that is.
    pub boot: String,
    /// What it showed.
    pub time: Duration,
}

impl Age {
    /// Of something that is so old now.
    pub fn of(proven: Duration) -> Age {
        Age { proven, at: Uptime::now_or_own() }
    }

    /// Counts the time since the last update, and gives the sum.
    pub fn update(&mut self) -> Duration {
        self.update_at(Uptime::now_or_own())
    }

    fn update_at(&mut self, now: Uptime) -> Duration {
        *self = Age { proven: self.proven.saturating_add(now.since(&self.at)), at: now };
        self.proven
    }
}

impl Uptime {
    /// A suspend is left out, since the machine learns its length from the clock that gives the date.
    #[cfg(target_os = "linux")]
    pub fn now() -> Option<Uptime> {
        Uptime::by("/proc".as_ref())
    }

    /// A container may have its clock shifted from the machine's, and then counts as another boot.
    #[cfg(target_os = "linux")]
    fn by(proc: &std::path::Path) -> Option<Uptime> {
        let shift = fs::read_to_string(proc.join("self/timens_offsets")).unwrap_or_default();
        let boot = fs::read_to_string(proc.join("sys/kernel/random/boot_id")).ok()? + &shift;
        let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic).try_into().ok()?;
        Some(Uptime { boot, time })
    }

    /// Other systems do not say which boot it is.
    #[cfg(not(target_os = "linux"))]
    pub fn now() -> Option<Uptime> {
        None
    }

    /// The clock of another boot, which may be another machine's, proves nothing.
    pub fn since(&self, then: &Uptime) -> Duration {
        if self.boot == then.boot { self.time.saturating_sub(then.time) } else { Duration::ZERO }
    }

    /// Where processes share no clock, each has its own. The date only tells it from earlier ones of the same id.
    fn now_or_own() -> Uptime {
        static START: OnceLock<(SystemTime, Instant)> = OnceLock::new();
        Uptime::now().unwrap_or_else(|| {
            let (date, start) = START.get_or_init(|| (crate::date(), Instant::now()));
            Uptime { boot: format!("{} {date:?}", std::process::id()), time: start.elapsed() }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn an_age_grows_only_by_what_one_clock_has_shown() {
        let mut age = Age::of(HOUR);
        let moments = [("first", 900), ("first", 905), ("second", 2000), ("second", 2001), ("third", 0)];
        let ages = moments.map(|(boot, up)| age.update_at(Uptime { boot: boot.into(), time: up * HOUR }));
        assert_eq!(ages, [1, 6, 6, 7, 7].map(|hours| hours * HOUR));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_clock_that_is_shifted_is_not_compared_with_the_machine_s() {
        let proc = tempfile::tempdir().unwrap();
        let write = |name: &str, text: String| {
            let path = proc.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        };
        write("sys/kernel/random/boot_id", "first".into());
        let [before, shifted, later] = [(0, 1), (900, 902), (900, 903)].map(|(shift, hours)| {
            write("self/timens_offsets", format!("monotonic {} 0", shift * HOUR.as_secs()));
            Uptime { time: hours * HOUR, ..Uptime::by(proc.path()).unwrap() }
        });
        assert_eq!([shifted.since(&before), later.since(&shifted)], [Duration::ZERO, HOUR]);
    }
}
