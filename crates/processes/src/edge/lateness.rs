//! How late the emulation runs. If too late, the machine was too busy for a run's scores to count.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::lock;

/// A histogram of delays, good to 3%.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lateness {
    /// How many were late by each number of microseconds, rounded up to six significant bits.
    counts: BTreeMap<u64, u64>,
}

impl Lateness {
    /// Adds another's delays.
    pub fn merge(&mut self, other: &Lateness) {
        for (&micros, count) in &other.counts {
            *self.counts.entry(micros).or_default() += count;
        }
    }

    /// How many delays it holds.
    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// The delay that a `share` of them stayed within, by nearest rank. Zero if there are none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let (rank, mut seen) = ((self.count() as f64 * share).ceil() as u64, 0);
        let reached = self.counts.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        });
        reached.map_or(0.0, |(&micros, _)| micros as f64 / 1e3)
    }

    fn record(&mut self, late: Duration) {
        let micros = late.as_micros() as u64;
        let step = 1 << (micros | 63).ilog2().saturating_sub(5);
        *self.counts.entry(micros.next_multiple_of(step.max(16))).or_default() += 1;
    }
}

/// Records a process's [`Lateness`]. The time that it spent frozen is the scenario's doing, and is left out.
pub(super) struct Stopwatch {
    continued: Arc<AtomicBool>,
    /// The delays since they were last taken, which a process does each second, and the time of the last thaw.
    /// A list costs one cold line of memory a delay, where the histogram would cost several.
    record: Mutex<(Vec<Duration>, Instant)>,
}

impl Stopwatch {
    pub fn new() -> io::Result<Stopwatch> {
        let continued = Arc::default();
        signal_hook::flag::register(signal_hook::consts::SIGCONT, Arc::clone(&continued))?;
        Ok(Stopwatch { continued, record: Mutex::new((Vec::new(), Instant::now())) })
    }

    /// Something due at `due` is happening now.
    pub fn record(&self, due: Instant) {
        let now = Instant::now();
        let (delays, thawed) = &mut *lock(&self.record);
        if self.continued.swap(false, Ordering::Relaxed) {
            *thawed = now;
        }
        delays.push(now - due.max(*thawed));
    }

    pub fn take(&self) -> Lateness {
        let mut lateness = Lateness::default();
        lock(&self.record).0.drain(..).for_each(|late| lateness.record(late));
        lateness
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_quantiles_never_flatter() {
        let mut halves = [Lateness::default(), Lateness::default()];
        for ms in 1..=100 {
            halves[ms % 2].record(Duration::from_millis(ms as u64));
        }
        let [mut all, other] = halves;
        all.merge(&other);
        assert!((50.0..52.0).contains(&all.quantile_ms(0.5)));
        assert!((99.0..103.0).contains(&all.quantile_ms(0.99)));
    }
}
