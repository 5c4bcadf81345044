//! Keeps a node at work while nobody takes its stderr, as after Ctrl-S or behind a pager.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

/// Beyond so many that wait, lines are dropped.
const MOST_LINES: usize = 16_384;
/// How long a flush waits before stderr is taken for stopped.
const PATIENCE: Duration = Duration::from_millis(500);

static QUEUE: OnceLock<SyncSender<Job>> = OnceLock::new();
static IS_STOPPED: AtomicBool = AtomicBool::new(false);

enum Job {
    Write(Vec<u8>),
    /// Dropping the sender tells that all before it has been written.
    Flush(#[expect(dead_code, reason = "it is only dropped")] SyncSender<()>),
}

/// The process's stderr. Each write should be a whole line.
pub struct Stderr;

/// From here on a thread of its own does the writing.
pub fn never_block() {
    let (queue, jobs) = sync_channel(MOST_LINES);
    thread::spawn(move || {
        for job in jobs {
            if let Job::Write(line) = job {
                let _ = io::stderr().write_all(&line);
                IS_STOPPED.store(false, Relaxed);
            }
        }
    });
    let _ = QUEUE.set(queue);
}

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get() else { return io::stderr().write(line) };
        let _ = queue.try_send(Job::Write(line.into()));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if let Some(queue) = QUEUE.get().filter(|_| !IS_STOPPED.load(Relaxed)) {
            let (sender, written) = sync_channel(0);
            let _ = queue.try_send(Job::Flush(sender));
            IS_STOPPED.store(written.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout), Relaxed);
        }
        Ok(())
    }
}

/// Writes a line, before anything that is written to stdout later. That nobody listens is no error.
pub fn line(text: impl Display) {
    let _ = Stderr.write_all(format!("{text}\n").as_bytes()).and(Stderr.flush());
}
