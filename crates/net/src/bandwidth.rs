//! A volunteer's limit on what the node sends and receives, over all its streams together.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::{Edge, Substream};

/// One read or write moves this much at most, so that streams take turns.
const TURN_BYTES: usize = 8 << 10;
/// Under a low limit it moves less, since each stream waits for the turns of all others.
const LONGEST_TURN: Duration = Duration::from_millis(25);

/// How far a stream may run ahead of the limit. Weights never do, so this is the room that steps have
/// to pass them.
const BURST_BYTES: usize = 4 * TURN_BYTES;

/// Idle time that can be made up for later. Timers are too coarse to use a fast link without it.
const CREDIT: Duration = Duration::from_millis(10);

/// A limit on each direction, shared by all of a node's streams.
pub struct Bandwidth {
    up: Arc<Meter>,
    down: Arc<Meter>,
}

/// One direction.
struct Meter {
    byte_time_s: f64,
    /// When all that has passed would have passed at the limit.
    clear_at: Mutex<Instant>,
}

impl Bandwidth {
    pub(crate) fn new(mbit: f32) -> Bandwidth {
        let meter =
            || Arc::new(Meter { byte_time_s: 8e-6 / f64::from(mbit), clear_at: Instant::now().into() });
        Bandwidth { up: meter(), down: meter() }
    }

    /// Waits until nothing else wants the uplink.
    pub(crate) async fn until_spare(&self) {
        while self.up.clear_at() > Instant::now() {
            sleep_until(self.up.clear_at()).await;
        }
    }

    /// Counts bytes that came past the node's streams, and waits as long as they would have taken behind them.
    pub(crate) async fn pay_for_download(&self, bytes: usize) {
        for _ in 0..bytes.div_ceil(TURN_BYTES) {
            while self.down.clear_at() > Instant::now() {
                sleep_until(self.down.clear_at()).await;
            }
            self.down.charge(TURN_BYTES);
        }
    }
}

impl Meter {
    fn clear_at(&self) -> Instant {
        *self.clear_at.lock().expect("nothing panics under this lock")
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 * self.byte_time_s)
    }

    fn charge(&self, bytes: usize) {
        let mut clear_at = self.clear_at.lock().expect("nothing panics under this lock");
        *clear_at = (*clear_at).max(Instant::now() - CREDIT) + self.time_for(bytes);
    }
}

impl Edge for Bandwidth {
    fn wrap(&self, stream: Substream) -> Substream {
        let gate = |meter: &Arc<Meter>| Gate { meter: meter.clone(), wait: None };
        Substream::new(Limited { stream, up: gate(&self.up), down: gate(&self.down) })
    }
}

struct Limited {
    stream: Substream,
    up: Gate,
    down: Gate,
}

/// One stream's use of a meter.
struct Gate {
    meter: Arc<Meter>,
    /// A stream waits after its turn and not before, so a busy one never keeps a quiet one out.
    wait: Option<Pin<Box<Sleep>>>,
}

impl Gate {
    /// Once its last turn is paid for, lets `transfer` move up to the bytes that it is given.
    fn pass(
        &mut self,
        cx: &mut Context<'_>,
        wanted: usize,
        transfer: impl FnOnce(&mut Context<'_>, usize) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Some(wait) = &mut self.wait {
            ready!(wait.as_mut().poll(cx));
            self.wait = None;
        }
        let turn = (LONGEST_TURN.as_secs_f64() / self.meter.byte_time_s) as usize;
        let bytes = ready!(transfer(cx, wanted.min(turn.clamp(1, TURN_BYTES))))?;
        self.meter.charge(bytes);
        let now = Instant::now();
        let excess = (self.meter.clear_at() - now).saturating_sub(self.meter.time_for(BURST_BYTES));
        self.wait = (!excess.is_zero()).then(|| Box::pin(sleep_until(now + excess)));
        Poll::Ready(Ok(bytes))
    }
}

impl AsyncRead for Limited {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Limited { stream, down, .. } = self.get_mut();
        down.pass(cx, buffer.len(), |cx, most| Pin::new(stream).poll_read(cx, &mut buffer[..most]))
    }
}

impl AsyncWrite for Limited {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Limited { stream, up, .. } = self.get_mut();
        up.pass(cx, bytes.len(), |cx, most| Pin::new(stream).poll_write(cx, &bytes[..most]))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_close(cx)
    }
}
