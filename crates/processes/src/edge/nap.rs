//! Fewer wake-ups for a process that is behind an edge.
//!
//! A packet reaches the real socket well before it is due, and waking for it only to file it away costs as
//! much as delivering it. So a process whose next alarm is near sleeps until then, deaf to its sockets. No packet that
//! it has yet to read can be due sooner than one flight after it last looked.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use relay_net::Timer;
use tokio::runtime::Builder;

use super::{Network, Place};

/// Orders from the lab, and handshakes, wait for a nap too.
const LONGEST: Duration = Duration::from_millis(12);

thread_local! {
    static NAPS: RefCell<Option<Naps>> = const { RefCell::new(None) };
}

struct Naps {
    timer: Timer,
    /// The shortest flight to any node of this process.
    longest: Duration,
    /// When the runtime last looked at its sockets.
    looked: Instant,
}

/// Lets a runtime of one thread nap, once a node has been put on its [`Stage`](super::Stage).
pub fn take_naps(runtime: &mut Builder) -> &mut Builder {
    let with = |act: fn(&mut Naps)| move || NAPS.with_borrow_mut(|naps| naps.iter_mut().for_each(act));
    runtime
        .on_thread_park(with(|naps| naps.timer.before_park(naps.looked + naps.longest)))
        .on_thread_unpark(with(|naps| naps.looked = Instant::now()))
}

/// A node of this thread is at `place`.
pub(super) fn allow(timer: &Timer, network: &Network, place: Place) {
    if !network.hosts.is_empty() {
        // A packet's flight is counted from when it is read.
        return;
    }
    let flights_ms = network.rtt_ms.iter().map(|from| from[usize::from(place.region)] / 2.0);
    let flight = Duration::try_from_secs_f64(flights_ms.fold(f64::MAX, f64::min) / 1e3).unwrap_or(LONGEST);
    NAPS.with_borrow_mut(|naps| {
        let longest = naps.as_ref().map_or(LONGEST, |naps| naps.longest).min(flight);
        *naps = Some(Naps { timer: timer.clone(), longest, looked: Instant::now() });
    });
}
