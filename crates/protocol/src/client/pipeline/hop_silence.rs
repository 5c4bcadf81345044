//! For how long the hops of one wait's routes have not heard a source that the client does hear.
//!
//! The client carries the rows between two such peers. A session that hedges between chains may leave each before that is due,
//! and the next may lie across the same cut. So their silences add up.

use std::time::Duration;

/// However long earlier routes were silent, a hop gets one part in so many of the usual time to reach its source.
pub(super) const LEAST_PATIENCE_PART: u32 = 3;

#[derive(Default)]
pub(super) struct HopSilence {
    /// The longest in the present route.
    present: Duration,
    earlier: Duration,
}

impl HopSilence {
    /// Takes a hop's `silence`, and says how much of it is borne, where the first route would have had so much `patience`.
    pub fn bear(&mut self, silence: Duration, patience: Duration) -> Duration {
        self.present = self.present.max(silence.min(patience));
        patience.saturating_sub(self.earlier).max(patience / LEAST_PATIENCE_PART)
    }

    /// Whether an earlier route of this wait had a silent hop too.
    pub fn has_recurred(&self) -> bool {
        !self.earlier.is_zero()
    }

    pub fn on_switch(&mut self) {
        self.earlier += std::mem::take(&mut self.present);
    }
}
