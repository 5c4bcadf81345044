//! Fewer wake-ups for a peer that is computing.
//!
//! It can only queue most of the rows that reach it during a batch, and waking for each costs more than the row does. They are
//! handed over as the batch ends, in time for the next one. Nothing is ever handed over before it is due.

use relay_net::Busy;
use relay_protocol::Kind;

use super::clock::nanos;
use relay_lab::link::Nanos;

/// A peer's quotes count the rows that it has queued, so these must not go unseen for long.
const LONGEST: Nanos = 30_000_000;

/// What a packet carries, as far as a busy peer cares.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cargo {
    Other,
    Step,
    Bulk,
}

impl Cargo {
    pub fn of(kind: Kind) -> Cargo {
        match kind {
            Kind::Step => Cargo::Step,
            Kind::Replay => Cargo::Bulk,
            _ => Cargo::Other,
        }
    }

    /// Undoes `as u8`.
    pub fn read(byte: u8) -> Cargo {
        [Cargo::Step, Cargo::Bulk].into_iter().find(|&cargo| cargo as u8 == byte).unwrap_or(Cargo::Other)
    }
}

/// Which packets wait, and until when. By default none does.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Hold {
    bulk_from: Nanos,
    steps_from: Nanos,
    until: Nanos,
}

impl Hold {
    pub fn during(busy: Busy) -> Hold {
        Hold {
            bulk_from: nanos(busy.since),
            steps_from: nanos(busy.steps_wait_from),
            until: nanos(busy.until),
        }
    }

    /// When a packet that is `due` must be handed over.
    pub fn needed(self, cargo: Cargo, due: Nanos) -> Nanos {
        let waits = match cargo {
            Cargo::Other => false,
            Cargo::Step => due >= self.steps_from,
            Cargo::Bulk => due >= self.bulk_from,
        };
        if waits { self.until.clamp(due, due + LONGEST) } else { due }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;

    #[test]
    fn only_rows_that_cannot_interrupt_the_batch_wait_and_not_for_long() {
        let hold = Hold { bulk_from: 5 * MS, steps_from: 40 * MS, until: 50 * MS };
        let needed_ms = |cargo| [4, 10, 39, 41, 60].map(|due_ms| hold.needed(cargo, due_ms * MS) / MS);
        assert_eq!(needed_ms(Cargo::Bulk), [4, 40, 50, 50, 60]);
        assert_eq!(needed_ms(Cargo::Step), [4, 10, 39, 50, 60]);
        assert_eq!(needed_ms(Cargo::Other), [4, 10, 39, 41, 60]);
    }
}
