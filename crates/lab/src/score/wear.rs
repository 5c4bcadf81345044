//! What the nodes keep in memory, and whether a long run ends as well as it began.

use std::ops::Range;

use serde::Serialize;

use super::figure::Ranked;
use super::{Figure, Scored};
use crate::history::{History, Kept, Ms, Stock};

const MINUTE: Ms = 60_000;
/// When the swarm has filled, and is still young.
const EARLY: Range<Ms> = 10 * MINUTE..30 * MINUTE;

/// A node's memory over some time. The fields are those of a [`Stock`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "each is documented at `Stock`")]
pub struct Memory {
    pub peer_cache_positions: Kept,
    pub peer_activations: Kept,
    pub peer_table_bytes: Kept,
    pub client_activations: Kept,
    pub client_table_bytes: Kept,
}

impl Memory {
    /// None if no stock was taken then.
    pub(super) fn of(history: &History, time: Range<Ms>) -> Option<Memory> {
        let stocks = || history.stocks.iter().filter(|stock| time.contains(&stock.ms));
        let over = |field: fn(&Stock) -> Kept| Kept::over(stocks().map(field));
        stocks().next().map(|_| Memory {
            peer_cache_positions: over(|it| it.peer_cache_positions),
            peer_activations: over(|it| it.peer_activations),
            peer_table_bytes: over(|it| it.peer_table_bytes),
            client_activations: over(|it| it.client_activations),
            client_table_bytes: over(|it| it.client_table_bytes),
        })
    }
}

/// The last 20 minutes of the scored window against minutes 10 to 30.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Wear {
    /// Minutes 10 to 30.
    pub early: Stretch,
    /// The last 20.
    pub late: Stretch,
}

/// The sessions asked in some 20 minutes, and the memory then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stretch {
    /// The median time a token.
    pub pace_p50: Figure,
    /// Its 99th percentile.
    pub pace_p99: Figure,
    /// Where stock was taken.
    #[serde(flatten)]
    pub memory: Option<Memory>,
}

impl Wear {
    /// None if the scored window, which lasts until `end`, is too short to hold both.
    pub(super) fn of(history: &History, scored: &[Scored], end: Ms) -> Option<Wear> {
        let late = end - (EARLY.end - EARLY.start)..end;
        let stretch = |time: Range<Ms>| {
            let pace: Ranked =
                scored.iter().filter(|it| time.contains(&it.session.asked_ms)).map(|it| it.pace).collect();
            let memory = Memory::of(history, time);
            Stretch { pace_p50: pace.percentile(50), pace_p99: pace.percentile(99), memory }
        };
        (late.start >= EARLY.end).then(|| Wear { early: stretch(EARLY), late: stretch(late) })
    }
}
