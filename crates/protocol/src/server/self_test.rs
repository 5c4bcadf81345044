//! Passing a fixed input through each of a peer's blocks. Clients ask for that as a known-answer test of its arithmetic,
//! and an idle peer runs it unasked to measure its own speed.

use std::collections::BTreeMap;
use std::time::Duration;

use relay_model::question;
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::{IDLE_MEASUREMENT, SELF_TEST_REST};
use crate::*;

/// The second position attends to the first, so every weight has a part in the answer.
pub(super) const POSITIONS: u32 = 2;
/// One run answers all who have asked. The rest after it is this many times its own length, at least.
const REST_PER_RUN: u32 = 9;
/// An unasked run is followed by a rest this many times its length, at least.
const REST_PER_MEASUREMENT: u32 = 200;
/// Further clients are ignored, and ask again.
const MOST_ASKERS: usize = 1024;

/// Each client that has asked, and its latest stamp.
type Askers = BTreeMap<NodeId, u64>;

#[derive(Default)]
pub(super) struct SelfTest {
    waiting: Askers,
    /// Those for whom the run under way is, and when it began.
    running: Option<(Askers, Time)>,
    rested: Time,
    /// When the peer should measure itself, if it has computed nothing by then.
    measure_at: Time,
}

impl SelfTest {
    pub fn on_asked(&mut self, client: NodeId, stamp: u64) {
        if self.waiting.len() < MOST_ASKERS {
            self.waiting.insert(client, stamp);
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        now >= if self.waiting.is_empty() { self.measure_at } else { self.rested }
    }

    /// The jobs of a run. Each block has its own, so that any two holders can be compared wherever they overlap. The
    /// answers are worked out afresh each time: it is the arithmetic of this moment that is in doubt.
    pub fn start(&mut self, now: Time, span: Span, width: usize) -> Vec<Job> {
        self.running = Some((std::mem::take(&mut self.waiting), now));
        let job = |block: u16| {
            let values = match block {
                0 => (0..POSITIONS).map(|token| token as f32).collect(),
                _ => question(POSITIONS as usize * width).collect(),
            };
            Job::new(Slot::of_self_test(block), Span::new(block, block + 1), 0, POSITIONS, values)
        };
        span.blocks().map(job).collect()
    }

    /// Takes any batch that has ended, and returns the answers that are owed if it was a run.
    pub fn on_computed(&mut self, now: Time, jobs: &[Job]) -> Vec<(NodeId, Message)> {
        let (askers, began) = self.running.take().unwrap_or((Askers::new(), now));
        let took: Duration = now - began;
        self.measure_at = now + IDLE_MEASUREMENT.max(took.saturating_mul(REST_PER_MEASUREMENT));
        if askers.is_empty() {
            return Vec::new();
        }
        self.rested = now + SELF_TEST_REST.max(took * REST_PER_RUN);
        let hashes: Vec<u64> = jobs.iter().map(|job| xxh3_64(bytemuck::cast_slice(&job.values))).collect();
        let answers = |stamp| Message::Answers { stamp, first: jobs[0].span.start, hashes: hashes.clone() };
        askers.into_iter().map(|(client, stamp)| (client, answers(stamp))).collect()
    }
}
