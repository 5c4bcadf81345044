//! Warnings that strangers can cause. Without a limit they could fill a disk, or stall the node on a slow terminal.

use std::fmt;
use std::time::{Duration, Instant};

/// So many are logged at once, and then one more in each such time.
const RATE: (u32, Duration) = (10, Duration::from_secs(60));

#[derive(Default)]
pub struct Warnings {
    /// When it will have its whole allowance back.
    rested: Option<Instant>,
    left_out: u64,
}

impl Warnings {
    pub fn warn(&mut self, what: fmt::Arguments) {
        match self.admit(Instant::now()) {
            None => tracing::debug!("{what}"),
            Some(0) => tracing::warn!("{what}"),
            Some(left_out) => tracing::warn!("{what} ({left_out} such warnings were left out)"),
        }
    }

    /// If one may be logged, how many were left out since the last.
    fn admit(&mut self, now: Instant) -> Option<u64> {
        let (burst, each) = RATE;
        let rested = self.rested.map_or(now, |rested| rested.max(now)) + each;
        if rested - now > burst * each {
            self.left_out += 1;
            return None;
        }
        self.rested = Some(rested);
        Some(std::mem::take(&mut self.left_out))
    }
}

#[test]
fn a_flood_of_warnings_is_cut_short_and_counted() {
    let (mut warnings, now) = (Warnings::default(), Instant::now());
    assert_eq!((0..1000).filter_map(|_| warnings.admit(now)).count(), 10);
    assert_eq!([(); 2].map(|()| warnings.admit(now + RATE.1)), [Some(990), None]);
}
