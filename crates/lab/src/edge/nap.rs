//! Fewer wake-ups for a process that is behind an edge.
//!
//! A packet reaches the real socket well before it is due, and waking for it only to file it away costs as
//! much as delivering it. So a process whose next alarm is near sleeps until then, deaf to its sockets.

use std::cell::RefCell;
use std::time::Duration;

use relay_net::Timer;

use super::Network;

/// The share of the shortest flight that a nap may take. The rest is for waking and reading.
const SHARE: f64 = 0.8;

/// Orders from the lab, and handshakes, wait for a nap too.
const LONGEST: Duration = Duration::from_millis(8);

thread_local! {
    static NAPS: RefCell<Option<(Timer, Duration)>> = const { RefCell::new(None) };
}

pub(super) fn allow(timer: Timer, network: &Network) {
    if !network.hosts.is_empty() {
        // A packet's flight is counted from when it is read.
        return;
    }
    let flight_ms = network.rtt_ms.iter().flatten().fold(f64::MAX, |least, &rtt| least.min(rtt / 2.0));
    let longest =
        Duration::try_from_secs_f64(SHARE * flight_ms / 1e3).map_or(LONGEST, |nap| nap.min(LONGEST));
    NAPS.set(Some((timer, longest)));
}

/// For `on_thread_park` of the runtime that the [`Stage`](super::Stage) is on.
pub fn nap() {
    NAPS.with_borrow(|naps| {
        if let Some((timer, longest)) = naps {
            timer.block_if_near(*longest);
        }
    });
}
