//! Child processes for work whose cost a stranger decides: a checkpoint's tokenizer and template, a caller's schemas.
//!
//! The libraries that do such work cannot be stopped, and a panic or a stack overflow in one aborts its process. A
//! child ends itself when a call takes too much time or memory, and its parent then gets an error. That limits cost,
//! and is no barrier to hostile code.

mod child;
mod places;
mod system;

pub use child::{resident_bytes, serve};

use places::Place;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

/// A child is started with this argument, and then its service's name.
pub const SUBCOMMAND: &str = "sandbox";

/// The statuses with which a child ends itself. Windows gives 3 to one that aborts.
const OUT_OF_TIME: i32 = 10;
const OUT_OF_MEMORY: i32 = 11;

/// A child that somebody else has ended says nothing of its request, so it counts as one that could not start.
const KILLED: &str = "the last one was killed";

/// What a child has for a [sparing](Sandbox::call_sparingly) call at first. Most need half of it.
const USUAL_BYTES: usize = 64_000_000;

static PROGRAM: OnceLock<PathBuf> = OnceLock::new();

/// Names the program that calls [`main`] when it is given [`SUBCOMMAND`]. Without one, all work is done in this process,
/// with no limits.
pub fn set_program(program: PathBuf) {
    let _ = PROGRAM.set(program);
}

/// Whether work is done in children.
pub fn is_in_use() -> bool {
    PROGRAM.get().is_some()
}

/// The child's side of this crate's service `name`.
pub fn main(name: &str) -> io::Result<()> {
    use crate::encoder::Tokenizing;
    match name {
        Tokenizing::NAME => serve::<Tokenizing>(),
        _ => Err(io::Error::other(format!("there is no service `{name}`"))),
    }
}

/// One kind of work, and what its process keeps between calls.
pub trait Service: Default {
    /// Tells a child which it is to be.
    const NAME: &str;
    /// It travels as postcard, which cannot carry a JSON value but as text.
    type Request: Serialize + DeserializeOwned;
    /// Likewise.
    type Reply: Serialize + DeserializeOwned;

    /// Does one call's work.
    fn handle(&mut self, request: Self::Request) -> Self::Reply;
}

/// What a call may take, or took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    /// It is CPU time, so that a busy machine refuses no more than an idle one.
    pub cpu: Duration,
    /// The resident memory of the whole child.
    pub bytes: usize,
}

/// Why a call has no reply. The service has then forgotten all that it was told.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain each variant")]
pub enum Failure {
    #[error("no process can be started for it: {0}")]
    CannotStart(String),
    #[error("it takes over {:.0?} of CPU or {} MB, or crashes", .0.cpu, .0.bytes / 1_000_000)]
    TooCostly(Cost),
}

/// A service in a child, which starts at the first call and ends when this is dropped.
#[derive(Default)]
pub struct Sandbox<S> {
    child: Option<Running>,
    /// Used if there is no program.
    local: S,
    last_cost: Cost,
    /// The exit status of the child that ended during the last call, if one did.
    last_status: Option<i32>,
}

struct Running(Child);

impl<S: Service> Sandbox<S> {
    /// Blocks until the service replies, or has taken more than `most`.
    pub fn call(&mut self, request: S::Request, most: Cost) -> Result<S::Reply, Failure> {
        let Some(program) = PROGRAM.get() else { return Ok(self.local.handle(request)) };
        self.last_status = None;
        let mut child = self.child.take().map_or_else(|| Running::start(program, S::NAME), Ok)?;
        let Ok((reply, cost)) = child.exchange(&(most, request)) else {
            let status = child.end();
            self.last_status = status.and_then(|status| status.code());
            return Err(if status.is_some_and(was_killed) {
                Failure::CannotStart(KILLED.into())
            } else {
                Failure::TooCostly(most)
            });
        };
        (self.child, self.last_cost) = (Some(child), cost);
        Ok(reply)
    }

    /// The same for a service that keeps nothing between calls, of which many may run at once. The call gets little memory.
    /// If it needs more, it waits for one of the few places that this program has for that, and starts again. So it does once if it is killed.
    pub fn call_sparingly(&mut self, request: S::Request, most: Cost) -> Result<S::Reply, Failure>
    where
        S::Request: Clone,
    {
        let mut call = || self.call(request.clone(), Cost { bytes: USUAL_BYTES.min(most.bytes), ..most });
        let reply = match call() {
            Err(Failure::CannotStart(reason)) if reason == KILLED => call(),
            reply => reply,
        };
        match reply {
            Err(_) if self.last_status == Some(OUT_OF_MEMORY) => {
                let _place = Place::wait_for_one();
                let reply = self.call(request, most);
                self.child = None;
                reply
            }
            Err(Failure::TooCostly(_)) => Err(Failure::TooCostly(most)),
            reply => reply,
        }
    }

    /// Whether the last call failed for its own time. The memory may have been an earlier call's.
    pub fn was_too_slow(&self) -> bool {
        self.last_status == Some(OUT_OF_TIME)
    }

    /// That of the last call that had a reply.
    pub fn last_cost(&self) -> Cost {
        self.last_cost
    }

    /// Whether the child has ended between calls, as when somebody kills it. The next call then starts another.
    pub fn has_ended(&mut self) -> bool {
        self.child.take_if(|child| !matches!(child.0.try_wait(), Ok(None))).is_some()
    }
}

impl Running {
    fn start(program: &Path, name: &str) -> Result<Running, Failure> {
        let mut command = Command::new(program);
        command.args([SUBCOMMAND, name]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        // The terminal's Ctrl-C is for the parent, which may go on after it.
        #[cfg(unix)]
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        #[cfg(windows)]
        std::os::windows::process::CommandExt::creation_flags(
            &mut command,
            /* CREATE_NEW_PROCESS_GROUP */ 0x200,
        );
        command.spawn().map(Running).map_err(|error| Failure::CannotStart(error.to_string()))
    }

    fn exchange<T: DeserializeOwned>(&mut self, request: &impl Serialize) -> io::Result<T> {
        send(self.0.stdin.as_mut().expect("it is piped"), request)?;
        receive(self.0.stdout.as_mut().expect("it is piped"))
    }

    /// Gives the child's exit status, which it keeps if it had ended itself.
    fn end(&mut self) -> Option<ExitStatus> {
        let _ = self.0.kill();
        self.0.wait().ok()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.end();
    }
}

/// By SIGKILL or SIGTERM. A child that crashes has another signal.
fn was_killed(status: ExitStatus) -> bool {
    #[cfg(unix)]
    return matches!(std::os::unix::process::ExitStatusExt::signal(&status), Some(9 | 15));
    #[cfg(not(unix))]
    return status.code() == Some(1);
}

fn send(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    pipe.write_all(&frame)?;
    pipe.flush()
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    pipe.read_exact(&mut length)?;
    pipe.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// A service that runs in this process may have panicked in an earlier call, and that call has had its error.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
