//! tokio's timer, for systems without `timerfd`. It is good to a millisecond or two.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

pub struct KernelTimer(Pin<Box<tokio::time::Sleep>>);

impl KernelTimer {
    pub fn new() -> io::Result<KernelTimer> {
        Ok(KernelTimer(Box::pin(tokio::time::sleep(Duration::ZERO))))
    }

    /// Wakes the task at `at`, or is ready if that has passed.
    pub fn poll_until(&mut self, cx: &mut Context<'_>, at: Instant) -> Poll<()> {
        self.0.as_mut().reset(at.into());
        self.0.as_mut().poll(cx)
    }
}
