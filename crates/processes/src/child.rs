//! One process of the lab's, which cannot outlive it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, Command, ExitStatus, Stdio};

use futures::Stream;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::channel::{self, Sender};
use super::messages::{Order, Report};

/// What `ps` and `top` call a child.
const NAME: &str = "relay";

/// The one argument that the lab's processes are started with.
pub const SUBCOMMAND: &str = "lab-node";

/// A process that runs this same binary. Dropping it kills it.
pub(super) struct Child {
    /// Reaped only by [`Child::end`] or on drop, so until then its id can name no other process.
    process: process::Child,
    orders: Sender<Order>,
}

impl Child {
    /// Starts one. Its reports end when it does.
    pub fn spawn() -> io::Result<(Child, impl Stream<Item = Report> + Unpin + use<>)> {
        let (ours, theirs) = UnixStream::pair()?;
        let (orders, reports) = channel::open(ours)?;
        let process = Command::new(own_binary()?)
            .arg0(NAME)
            .arg(SUBCOMMAND)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            // Ctrl-C is for the lab alone, or it would see its swarm die unprompted.
            .process_group(0)
            .spawn()?;
        Ok((Child { process, orders }, reports))
    }

    pub fn id(&self) -> u32 {
        self.process.id()
    }

    pub fn order(&self, order: Order) {
        self.orders.send(order);
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.id() as i32), signal).expect("a child takes signals until it is reaped");
    }

    /// Waits for a process whose reports have ended, and says how it went.
    pub fn end(mut self) -> io::Result<ExitStatus> {
        self.process.wait()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

/// Linux's name for it holds even if the file is rebuilt during a run.
fn own_binary() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// In a child: ties its life to the lab's, and opens its end of the channel.
///
/// A running child exits when its orders end. A frozen one cannot, so the kernel is asked to kill it.
pub(super) fn attach() -> io::Result<(Sender<Report>, impl Stream<Item = Order> + Unpin)> {
    #[cfg(target_os = "linux")]
    {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        nix::sys::prctl::set_name(&std::ffi::CString::new(NAME)?)?;
        super::turns::keep_short();
        // Naps would else end up to 50 µs late.
        nix::sys::prctl::set_timerslack(1)?;
    }
    channel::open(io::stdin().as_fd().try_clone_to_owned()?.into())
}
