//! Sessions take turns on a downlink that is too thin for all their steps at once.

use std::time::Duration;

use super::Shared;
use crate::Time;
use crate::limits::DOWNLINK_MEMORY;
use crate::time::from_ms;

/// The share of it that their steps take if they have to take turns. The rest lets a queue drain.
const STEPS_SHARE_OF_DOWNLINK: f32 = 0.95;
/// Sessions whose steps would together take the downlink for longer than this take turns.
const LONGEST_DOWNLINK_QUEUE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct DownlinkTurns {
    /// When the downlink will have carried the rows of all tokens that have been given a turn.
    booked: Time,
}

impl Shared {
    /// When a session may send its next token, whose row will come back over the downlink. Where all sessions' rows together would take that
    /// for long, they wait here and not in the link's queue, in which the answers that show a hole would wait behind them.
    pub fn take_downlink_turn(&mut self, now: Time) -> Time {
        let took = self.downlink_time();
        if !self.rations_downlink() {
            return now;
        }
        // However much else has come, nobody waits for more than two rounds.
        self.turns.booked = self.turns.booked.min(now + 2 * self.sessions as u32 * took);
        let turn = self.turns.booked.saturating_sub(DOWNLINK_MEMORY / 2).max(now);
        self.turns.booked = self.turns.booked.max(now) + took.div_f32(STEPS_SHARE_OF_DOWNLINK);
        turn
    }

    /// Notes that a message with no rows `took` so much of the time for which turns have been given.
    pub fn on_downlink_used(&mut self, now: Time, took: Duration) {
        if self.turns.booked > now {
            self.turns.booked += took;
        }
    }

    /// Whether sessions take turns on the downlink.
    pub fn rations_downlink(&self) -> bool {
        self.sessions > 1 && self.sessions as u32 * self.downlink_time() > LONGEST_DOWNLINK_QUEUE
    }

    fn downlink_time(&self) -> Duration {
        let output_bytes = self.config.row_bytes(self.config.model.blocks);
        from_ms(crate::config::transfer_ms(output_bytes, self.config.link.down_mbit))
    }
}
