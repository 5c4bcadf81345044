//! Linux's `timerfd`, which is good to some microseconds.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct KernelTimer {
    fd: AsyncFd<Descriptor>,
    armed: Option<Instant>,
}

struct Descriptor(TimerFd);

impl AsRawFd for Descriptor {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

impl KernelTimer {
    pub fn new() -> io::Result<KernelTimer> {
        let fd = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?;
        // SAFETY: `Descriptor` keeps the descriptor open and unchanged until it is dropped.
        #[allow(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
        let fd = unsafe { AsyncFd::register_with_interest(Descriptor(fd), Interest::READABLE) }?;
        Ok(KernelTimer { fd, armed: None })
    }

    /// Wakes the task at `at`, or is ready if that has passed.
    pub fn poll_until(&mut self, cx: &mut Context<'_>, at: Instant) -> Poll<()> {
        // Epoll reports each expiry as a new edge, so the descriptor never has to be read.
        while let Poll::Ready(Ok(mut expiry)) = self.fd.poll_read_ready(cx) {
            expiry.clear_ready();
        }
        let wait = at.saturating_duration_since(Instant::now());
        if wait == Duration::ZERO {
            return Poll::Ready(());
        }
        if self.armed.replace(at) != Some(at) {
            let armed = self.fd.get_ref().0.set(Expiration::OneShot(wait.into()), TimerSetTimeFlags::empty());
            armed.expect("any positive wait is valid");
        }
        Poll::Pending
    }
}
