//! How well a swarm was prepared for a loss, whether or not one came.
//!
//! Every 2 s of the scored window, a simulation counts the hops of all sessions that have had a token. `copied_share` of them
//! had standbys on other running peers, for all their blocks, that lacked at most 32 rows. `filling_share` had standbys that
//! lacked more.

use std::ops::Range;

use crate::history::{Copies, History, Ms};

/// The share of all hops that a `part` counts, over some `time`. None if no hop was counted then.
pub(super) fn share(history: &History, time: &Range<Ms>, part: fn(Copies) -> u32) -> Option<f64> {
    let counts = history.stocks.iter().filter(|stock| time.contains(&stock.ms)).map(|stock| stock.copies);
    let [part, hops] =
        [part, |it| it.hops].map(|count| counts.clone().map(count).map(f64::from).sum::<f64>());
    (hops > 0.0).then(|| (1e4 * part / hops).round() / 1e4)
}
