//! A child process for one job on a caller's schemas. It ends itself if the job takes too much time or memory, and a
//! panic or a stack overflow in a library ends only the child. It limits cost, and is no barrier to hostile code.

use std::io::{self, Read, Write};
use std::path::Path;
use std::process::{self, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use super::job::{Job, Outcome, resident_bytes};

/// The argument with which the gateway starts [`Options::sandbox`](crate::Options::sandbox).
pub const SUBCOMMAND: &str = "schema-sandbox";

/// It is CPU time, so that a busy machine refuses no more than an idle one.
const MOST_CPU: Duration = Duration::from_secs(2);
const MOST_MEGABYTES: usize = 200;
/// A process can touch some tens of megabytes in this time.
const WATCH_EVERY: Duration = Duration::from_millis(10);
/// The validator follows each `$ref` by recursion.
const STACK_BYTES: usize = 256 << 20;

pub(super) enum Failure {
    CannotStart(io::Error),
    TooCostly,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Failure::CannotStart(error) => {
                write!(f, "the gateway cannot start a process for the schema: {error}")
            }
            Failure::TooCostly => {
                write!(f, "it takes over {MOST_CPU:?} of CPU or {MOST_MEGABYTES} MB; simplify it")
            }
        }
    }
}

/// Has `program` do `job`, and waits for its result.
pub(super) fn run(program: &Path, job: &Job) -> Result<Outcome, Failure> {
    let mut command = Command::new(program);
    command.arg(SUBCOMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut child = command.spawn().map_err(Failure::CannotStart)?;
    // A child that ends before it has read it all gives no result either.
    let job = serde_json::to_vec(job).expect("a job is JSON");
    let _ = child.stdin.take().expect("it is piped").write_all(&job);
    let output = child.wait_with_output().map_err(Failure::CannotStart)?;
    serde_json::from_slice(&output.stdout).map_err(|_| Failure::TooCostly)
}

/// The child's side: reads a job from stdin, and writes its result to stdout.
pub fn main() -> io::Result<()> {
    thread::Builder::new().spawn(watch)?;
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let job: Job = serde_json::from_slice(&input)?;
    let worker = thread::Builder::new().stack_size(STACK_BYTES).spawn(|| job.run())?;
    let result = worker.join().map_err(|_| io::Error::other("the job panicked"))?;
    Ok(serde_json::to_writer(io::stdout(), &result)?)
}

fn watch() {
    let started = Instant::now();
    while cpu_time().unwrap_or_else(|| started.elapsed()) < MOST_CPU
        && resident_bytes() / 1_000_000 < MOST_MEGABYTES
    {
        thread::sleep(WATCH_EVERY);
    }
    process::exit(1);
}

#[cfg(unix)]
fn cpu_time() -> Option<Duration> {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().ok()
}

#[cfg(not(unix))]
fn cpu_time() -> Option<Duration> {
    None
}
