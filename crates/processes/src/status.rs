//! How a run is getting on.

use std::fmt;

/// The last second of a run. It displays as one line.
#[derive(Clone, Debug)]
pub struct Status {
    /// Seconds from time 0, once that has come.
    pub at_s: Option<f64>,
    /// When the run will end.
    pub end_s: f64,
    /// How many peers serve blocks.
    pub serving_peers: usize,
    /// How many sessions are open.
    pub open_sessions: usize,
    /// How many tokens were delivered.
    pub tokens: u32,
    /// How late the emulated delays fired.
    pub late_p99_ms: f64,
    /// The most memory that all processes together have had in use.
    pub peak_memory_bytes: Option<u64>,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { end_s, serving_peers, open_sessions, tokens, late_p99_ms, .. } = self;
        match self.at_s {
            None => write!(f, "settling: {serving_peers} peers")?,
            Some(at_s) => write!(
                f,
                "{at_s:.0} of {end_s:.0} s: {serving_peers} peers, {open_sessions} sessions, {tokens} tokens/s"
            )?,
        }
        write!(f, ", timers {late_p99_ms:.1} ms late")?;
        self.peak_memory_bytes.map_or(Ok(()), |bytes| write!(f, ", {} MB", bytes / 1_000_000))
    }
}
