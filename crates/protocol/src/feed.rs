//! A stream of one tape's rows to one receiver.

use crate::config::transfer_ms;
use crate::tape::Tape;
use crate::time::from_ms;
use crate::{Rows, Time, Urgency};

/// Lazy rows wait until there are this many. Fewer messages, against more to catch up on in a repair.
const LAZY_ROWS: u32 = 16;
/// A stream sends no more than this much of its limit at once, or a dozen together would clog their receiver.
const LONGEST_BURST_MS: f32 = 100.0;

/// How much of a tape has been sent, and how the rest is to go.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Feed {
    /// The next position to send.
    pub next: u32,
    /// Nothing is sent from this position on.
    pub until: u32,
    pub urgency: Urgency,
    /// The most that the receiver should get.
    pub mbit: f32,
    /// When that limit lets more bulk go.
    pub rested: Time,
}

impl Feed {
    pub fn new(next: u32, urgency: Urgency, mbit: f32) -> Feed {
        Feed { next, until: u32::MAX, urgency, mbit, rested: Time::ZERO }
    }

    /// The lone row that somebody is waiting for, if that is all there is.
    pub fn take_step(&mut self, tape: &Tape) -> Option<Rows> {
        (self.urgency != Urgency::Lazy && self.backlog(tape) == 1).then(|| self.take(tape, 1))
    }

    /// Whether there are rows that should go as soon as the link has room.
    pub fn has_bulk(&self, tape: &Tape) -> bool {
        self.backlog(tape) >= if self.urgency == Urgency::Lazy { LAZY_ROWS } else { 1 }
    }

    /// As many of those as there is `room` for.
    pub fn take_bulk(&mut self, now: Time, tape: &Tape, room: u32, position_bytes: u32) -> Option<Rows> {
        let row_ms = transfer_ms(tape.row_bytes(position_bytes), self.mbit);
        let count = self.backlog(tape).min(room).min(((LONGEST_BURST_MS / row_ms) as u32).max(2 * LAZY_ROWS));
        (count > 0 && self.has_bulk(tape) && now >= self.rested).then(|| {
            self.rested = now + from_ms(count as f32 * row_ms);
            self.take(tape, count)
        })
    }

    /// Rows that would have gone by now on an idle link.
    pub fn overdue(&self, tape: &Tape) -> u32 {
        self.backlog(tape).saturating_sub(if self.urgency == Urgency::Lazy { LAZY_ROWS } else { 0 })
    }

    pub fn backlog(&self, tape: &Tape) -> u32 {
        tape.end().min(self.until).saturating_sub(self.next)
    }

    fn take(&mut self, tape: &Tape, count: u32) -> Rows {
        self.next += count;
        tape.rows(self.next - count, count)
    }
}
