//! What a run costs the machine.

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

/// The kernel walks a process's page tables to find its memory, which for a large swarm takes a good part
/// of a second. Resting this many times as long keeps the cost to a twentieth of a core.
const REST: u32 = 20;

/// CPU time of all children that have been reaped, in seconds.
pub(super) fn reaped_cpu_s() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN).expect("a process may read its own usage");
    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
}

/// Watches the memory of all children together, from a thread of its own that ends with it.
pub(super) struct MemoryGauge {
    shared: Arc<Mutex<Shared>>,
    _running: mpsc::Sender<()>,
}

#[derive(Default)]
struct Shared {
    processes: Vec<u32>,
    peak_bytes: u64,
}

impl MemoryGauge {
    pub fn start() -> MemoryGauge {
        let shared = Arc::<Mutex<Shared>>::default();
        let (running, stopped) = mpsc::channel();
        let gauge = MemoryGauge { shared: shared.clone(), _running: running };
        thread::spawn(move || {
            let mut rest = Duration::ZERO;
            while stopped.recv_timeout(rest.max(Duration::from_secs(1))) == Err(RecvTimeoutError::Timeout) {
                let began = Instant::now();
                let processes = shared.lock().unwrap().processes.clone();
                let bytes: u64 = processes.into_iter().filter_map(proportional_bytes).sum();
                let mut shared = shared.lock().unwrap();
                shared.peak_bytes = shared.peak_bytes.max(bytes);
                rest = began.elapsed() * REST;
            }
        });
        gauge
    }

    /// Names the processes to add up from now on.
    pub fn watch(&self, processes: Vec<u32>) {
        self.shared.lock().unwrap().processes = processes;
    }

    /// The most so far, once there has been a reading.
    pub fn peak_bytes(&self) -> Option<u64> {
        Some(self.shared.lock().unwrap().peak_bytes).filter(|&bytes| bytes > 0)
    }
}

/// A process's own pages and its share of the others, so that 700 copies of the binary count once.
fn proportional_bytes(process: u32) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{process}/smaps_rollup")).ok()?;
    let kib = rollup.lines().find_map(|line| line.strip_prefix("Pss:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? * 1024)
}
