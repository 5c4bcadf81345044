//! The batch that a peer's worker has: whose jobs it holds, and how far it has probably come.

use std::time::Duration;

use crate::time::to_ms;
use crate::{Cost, Job, ReplicaId, Span, Time};

pub(super) struct Running {
    /// The replica of each job. A self-test has none.
    pub replicas: Vec<ReplicaId>,
    pub purpose: Purpose,
    pub began: Time,
    /// How long the worker took, once the driver has said so.
    pub worked: Duration,
    predicted: Duration,
    pub blocks: Span,
    is_interrupted: bool,
}

/// What a batch is for, and so what it is interrupted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// For nothing.
    SelfTest,
    /// For steps that are to catch up with it.
    Sessions,
    /// For anything that a session waits for.
    Backfill,
}

impl Running {
    pub fn new(now: Time, purpose: Purpose, replicas: Vec<ReplicaId>, jobs: &[Job], cost: Cost) -> Running {
        let (predicted, blocks) = (cost.of_batch(jobs), Job::blocks_of(jobs));
        Running {
            replicas,
            purpose,
            began: now,
            worked: Duration::MAX,
            predicted,
            blocks,
            is_interrupted: false,
        }
    }

    /// When it is expected to end.
    pub fn end(&self) -> Time {
        self.began + self.predicted
    }

    /// The blocks that it would have left if it were interrupted `now`, by a driver that stops only after each `stride` blocks.
    pub fn left(&self, now: Time, stride: u16) -> Span {
        let passed = f32::from(self.blocks.len()) * to_ms(now - self.began) / to_ms(self.predicted);
        let strides = (passed as u16 / stride).saturating_add(1);
        let stop = self.blocks.start.saturating_add(strides.saturating_mul(stride));
        Span::new(stop.min(self.blocks.end), self.blocks.end)
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted
    }

    pub fn interrupt(&mut self) {
        self.is_interrupted = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::from_ms;
    use crate::{Cost, Floats, Job, Slot, Span, Time};

    #[test]
    fn a_batch_stops_at_the_end_of_the_stride_that_it_is_in() {
        let job = Job::new(Slot(0), Span::new(10, 18), 0, 1, Floats::new());
        let cost = Cost { step_ms: 1.0, ..Cost::default() };
        let running = Running::new(Time::ZERO, Purpose::Sessions, Vec::new(), &[job], cost);
        let stop = |ms, stride| running.left(Time::ZERO + from_ms(ms), stride).start;
        assert_eq!([0.0, 2.5, 7.5, 1e6].map(|ms| stop(ms, 1)), [11, 13, 18, 18]);
        assert_eq!([0.0, 3.5, 6.5].map(|ms| stop(ms, 3)), [13, 16, 18]);
        assert_eq!(stop(0.0, u16::MAX), 18);
    }
}
