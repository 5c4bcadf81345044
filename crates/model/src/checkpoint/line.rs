//! The line to a model's server: how long a request that fails is tried again.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

/// A request is given up after so many attempts in a row that brought next to nothing. Until then the wait between them doubles.
const ATTEMPTS: u32 = 6;
const FIRST_WAIT: Duration = Duration::from_millis(250);
/// An attempt that brought less counts as fruitless, so that a server cannot hold a request for hours by dripping.
const LEAST_BYTES_PER_SECOND: f64 = 2000.0;
/// Longer than a router takes to restart.
pub const LONGEST_OUTAGE: Duration = Duration::from_secs(600);

/// Why an attempt failed.
pub enum Failure {
    Passing(io::Error),
    Final(io::Error),
}

/// What all requests for one model have found. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Line(Arc<Findings>);

#[derive(Debug, Default)]
struct Findings {
    has_answered: AtomicBool,
    is_out: AtomicBool,
}

impl Line {
    pub fn has_answered(&self) -> bool {
        self.0.has_answered.load(Relaxed)
    }

    /// Whether the last request failed in a way that may pass.
    pub fn is_out(&self) -> bool {
        self.0.is_out.load(Relaxed)
    }

    /// Repeats `attempt` until it succeeds or fails for good. It counts the bytes that it brings in its argument.
    /// A server that has answered before is waited for through an `outage` of that length.
    pub fn persevere<T>(
        &self,
        outage: Duration,
        mut attempt: impl FnMut(&mut usize) -> Result<T, Failure>,
    ) -> io::Result<T> {
        let (mut fruitless, mut since) = (0, Instant::now());
        let result = loop {
            let (mut brought, started) = (0, Instant::now());
            let error = match attempt(&mut brought) {
                Ok(result) => break Ok(result),
                Err(Failure::Final(error)) => break Err(error),
                Err(Failure::Passing(error)) => error,
            };
            if brought as f64 > LEAST_BYTES_PER_SECOND * started.elapsed().as_secs_f64() {
                self.0.has_answered.store(true, Relaxed);
                (fruitless, since) = (0, Instant::now());
                continue;
            }
            if fruitless + 1 >= ATTEMPTS {
                let was_out = self.0.is_out.swap(true, Relaxed);
                if !self.has_answered() || since.elapsed() >= outage {
                    // Callers take `UnexpectedEof` to mean that the file is cut short, and here only the transfer was.
                    return Err(io::Error::other(error));
                }
                if !was_out {
                    let minutes = outage.as_secs() / 60;
                    tracing::warn!(
                        "the model's server fails ({error}); trying on for up to {minutes} minutes"
                    );
                }
            }
            thread::sleep(FIRST_WAIT * (1 << fruitless.min(ATTEMPTS - 2)));
            fruitless += 1;
        };
        self.0.has_answered.store(true, Relaxed);
        self.0.is_out.store(false, Relaxed);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many attempts were made at a server that drips, and gives the rest at attempt `last`.
    fn dripped(line: &Line, outage: Duration, last: u32) -> io::Result<u32> {
        let mut attempts = 0;
        line.persevere(outage, |brought| {
            thread::sleep(Duration::from_millis(2));
            (*brought, attempts) = (1, attempts + 1);
            if attempts == last {
                Ok(attempts)
            } else {
                Err(Failure::Passing(io::ErrorKind::TimedOut.into()))
            }
        })
    }

    #[test]
    fn a_server_that_drips_is_given_up() {
        let line = Line::default();
        assert!(dripped(&line, LONGEST_OUTAGE, ATTEMPTS + 1).is_err() && line.is_out());
    }

    #[test]
    fn a_server_that_has_answered_is_waited_for_but_not_for_ever() {
        let line = Line::default();
        dripped(&line, LONGEST_OUTAGE, 1).unwrap();
        assert!(dripped(&line, LONGEST_OUTAGE, ATTEMPTS + 1).is_ok() && !line.is_out());
        assert!(dripped(&line, Duration::from_secs(1), ATTEMPTS + 1).is_err() && line.is_out());
    }
}
