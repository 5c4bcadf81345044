//! The child's side: it answers calls until its parent goes, and watches what each costs.

use super::system::{Parent, cpu_time};
use super::{Cost, OUT_OF_MEMORY, OUT_OF_TIME, Service, lock, receive, send};
use std::sync::Mutex;
use std::time::Duration;
use std::{io, process, thread};

/// A process can touch some tens of megabytes in this time.
const WATCH_EVERY: Duration = Duration::from_millis(10);
/// The grammar compiler and the validator follow each `$ref` by recursion. It is only address space until then.
const STACK_BYTES: usize = 256 << 20;

/// While a call runs, the totals at which the process ends.
static LIMIT: Mutex<Option<Cost>> = Mutex::new(None);

/// Reads calls from stdin, and writes their replies to stdout.
pub fn serve<S: Service>() -> io::Result<()> {
    let watcher = thread::Builder::new().spawn(watch)?;
    let answer_all = move || {
        let mut service = S::default();
        while let Ok((most, request)) = receive::<(Cost, S::Request)>(&mut io::stdin()) {
            let before = cpu_time();
            *lock(&LIMIT) = Some(Cost { cpu: before + most.cpu, ..most });
            watcher.thread().unpark();
            let reply = service.handle(request);
            let totals = check();
            *lock(&LIMIT) = None;
            send(&mut io::stdout(), &(reply, Cost { cpu: totals.cpu - before, ..totals }))?;
        }
        Ok(())
    };
    let worker = thread::Builder::new().stack_size(STACK_BYTES).spawn(answer_all)?;
    worker.join().map_err(|_| io::Error::other("the service panicked"))?
}

fn watch() {
    let parent = Parent::find();
    loop {
        if lock(&LIMIT).is_none() {
            thread::park();
        }
        thread::sleep(WATCH_EVERY);
        check();
        // A call may take minutes, and only then would the closed pipe be noticed.
        if parent.is_gone() {
            process::exit(1);
        }
    }
}

/// Ends the process if it is over its limit.
fn check() -> Cost {
    let totals = Cost { cpu: cpu_time(), bytes: resident_bytes() };
    match *lock(&LIMIT) {
        Some(limit) if totals.cpu > limit.cpu => process::exit(OUT_OF_TIME),
        Some(limit) if totals.bytes > limit.bytes => process::exit(OUT_OF_MEMORY),
        _ => totals,
    }
}

/// This process's.
pub fn resident_bytes() -> usize {
    memory_stats::memory_stats().map_or(0, |stats| stats.physical_mem)
}
