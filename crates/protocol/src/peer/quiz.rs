//! Showing a client that this peer's arithmetic is right, by passing a fixed input through each of its blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use relay_model::question;
use xxhash_rust::xxh3::xxh3_64;

use super::Own;
use super::server::Server;
use crate::*;

/// The second attends to the first, so every weight has a part in the answer.
const POSITIONS: u32 = 2;
/// One sitting answers all who have asked. It takes as long as a step, so a rest follows: this long, and at least
/// so many times its own length.
const REST: Duration = Duration::from_millis(200);
const REST_A_SITTING: u32 = 9;
/// Further clients are ignored, and ask again.
const MOST_ASKERS: usize = 1024;

/// Each client that has asked, and its latest stamp.
type Askers = BTreeMap<NodeId, u64>;

#[derive(Default)]
pub(super) struct Quiz {
    waiting: Askers,
    /// Those for whom the batch under way is.
    sitting: Askers,
    rested: Time,
}

impl Quiz {
    pub fn on_asked(&mut self, client: NodeId, stamp: u64) {
        if self.waiting.len() < MOST_ASKERS {
            self.waiting.insert(client, stamp);
        }
    }

    pub fn on_computed(&mut self, now: Time, own: &mut Own, took: Duration, jobs: &[Job]) {
        if self.sitting.is_empty() {
            return;
        }
        self.rested = now + REST.max(took * REST_A_SITTING);
        let hashes: Vec<u64> = jobs.iter().map(|job| xxh3_64(bytemuck::cast_slice(&job.values))).collect();
        for (client, stamp) in std::mem::take(&mut self.sitting) {
            own.outbox.reply(
                now,
                client,
                Message::Answers { stamp, first: jobs[0].span.start, hashes: hashes.clone() },
            );
        }
    }
}

impl Server {
    /// Works the answers out afresh: it is the arithmetic of this moment that is in doubt.
    pub(super) fn start_quiz(&mut self, now: Time, own: &mut Own) {
        if self.quiz.waiting.is_empty() || self.running.is_some() || now < self.quiz.rested {
            return;
        }
        let (span, askers) = (own.advert.span, std::mem::take(&mut self.quiz.waiting));
        let has_blocks = !span.is_empty() && own.advert.state != PeerState::Loading;
        if !has_blocks || !self.admission.has_spare(span, POSITIONS) {
            return;
        }
        self.quiz.sitting = askers;
        // Each block has a job of its own, so that any two holders can be compared wherever they overlap.
        let job = |block: u16| Job {
            slot: slot(block),
            span: Span::new(block, block + 1),
            start: 0,
            positions: POSITIONS,
            values: match block {
                0 => (0..POSITIONS).map(|token| token as f32).collect(),
                _ => question(POSITIONS as usize * own.config.node.model.width).collect(),
            },
            sampling: None,
            token: None,
            revocable: false,
        };
        let jobs = span.blocks().map(job).collect();
        self.run(now, own, Vec::new(), jobs);
        span.blocks().for_each(|block| own.outbox.push(Output::Work(Work::Free(slot(block)))));
    }
}

/// Hops' slots count up from the other end.
fn slot(block: u16) -> Slot {
    Slot(u64::MAX - u64::from(block))
}
