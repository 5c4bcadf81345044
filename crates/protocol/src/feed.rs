//! A stream of one tape's rows to one receiver.

use std::time::Duration;

use crate::Rows;
use crate::tape::Tape;

/// How far ahead bulk rows may fill an uplink, and so how long they can hold up a step.
pub(crate) const BULK_SLICE: Duration = Duration::from_millis(8);

/// How much of a tape has been sent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Feed {
    /// The next position to send.
    pub next: u32,
}

impl Feed {
    /// Rows that could be sent.
    pub fn backlog(&self, tape: &Tape) -> u32 {
        tape.end().saturating_sub(self.next)
    }

    /// The next rows to send: a lone step at once, and bulk as far as there is `room`.
    pub fn take(&mut self, tape: &Tape, room: u32) -> Option<Rows> {
        let backlog = self.backlog(tape);
        let count = if backlog == 1 { 1 } else { backlog.min(room) };
        (count > 0).then(|| {
            self.next += count;
            tape.rows(self.next - count, count)
        })
    }
}
