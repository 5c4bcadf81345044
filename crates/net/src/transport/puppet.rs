//! A socket whose other end is the test.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use futures::{AsyncRead, AsyncWrite};

/// It wakes nobody: the test polls.
#[derive(Clone, Default)]
pub struct Puppet(Arc<Mutex<Ends>>);

#[derive(Default)]
pub struct Ends {
    /// One for each read.
    pub incoming: VecDeque<Vec<u8>>,
    pub written: Vec<u8>,
    /// The other side has stopped reading.
    pub is_full: bool,
}

impl Puppet {
    pub fn ends(&self) -> MutexGuard<'_, Ends> {
        self.0.lock().unwrap()
    }
}

impl AsyncRead for Puppet {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, out: &mut [u8]) -> Poll<io::Result<usize>> {
        let Some(bytes) = self.ends().incoming.pop_front() else { return Poll::Pending };
        out[..bytes.len()].copy_from_slice(&bytes);
        Poll::Ready(Ok(bytes.len()))
    }
}

impl AsyncWrite for Puppet {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.ends().is_full {
            return Poll::Pending;
        }
        self.ends().written.extend(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// Stands for a task, and notes whether it was woken.
#[derive(Default)]
pub struct Sleeper(AtomicBool);

impl Sleeper {
    pub fn with_waker() -> (Arc<Sleeper>, Waker) {
        let sleeper = Arc::new(Sleeper::default());
        (sleeper.clone(), sleeper.into())
    }

    pub fn was_woken(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}
