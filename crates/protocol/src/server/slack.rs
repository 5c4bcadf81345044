//! No step of a ring waits for a witness, so that puts its own steps off: at first to batch them with others, then for idle time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Server;
use super::replica::Replica;
use crate::{ReplicaId, Time};

/// Steps gather for this share of their slack.
const GATHERING: f32 = 1.0 / 3.0;

/// How far a witness's waiting steps are through their slack.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Patience {
    Unused,
    /// They wait for others, to share a batch's fixed cost, until this time.
    Gathering(Time),
    /// They are computed if the peer is idle before this time.
    Ripe(Time),
    /// They go with the hops' steps.
    Spent,
}

/// When witnesses' steps become more urgent. An entry that is out of date is dropped when its time comes, which is within a slack.
#[derive(Default)]
pub(super) struct SlackTimers(BinaryHeap<Reverse<(Time, ReplicaId)>>);

impl SlackTimers {
    pub fn wake(&self) -> Option<Time> {
        self.0.peek().map(|it| it.0.0)
    }

    /// Begins the slack of a witness that has new steps, or ends it if its client is waiting.
    pub fn on_changed(&mut self, now: Time, replica: &mut Replica) {
        let Some(slack) = replica.slack().filter(|_| replica.backlog() > 0) else { return };
        if replica.is_asked_for() {
            replica.patience = Patience::Spent;
        } else if replica.patience == Patience::Unused {
            let until = now + slack.mul_f32(GATHERING);
            replica.patience = Patience::Gathering(until);
            self.0.push(Reverse((until, replica.spec.id)));
        }
    }
}

impl Server {
    /// Makes the steps of witnesses more urgent as their slack runs out.
    pub(super) fn hurry_witnesses(&mut self, now: Time) {
        while self.slack_timers.wake().is_some_and(|at| at <= now) {
            let Reverse((at, id)) = self.slack_timers.0.pop().expect("just seen");
            let Some(replica) = self.table.live.get_mut(&id) else { continue };
            replica.patience = match (replica.patience, replica.slack()) {
                (Patience::Gathering(due), Some(slack)) if due == at => {
                    let until = at + slack.mul_f32(1.0 - GATHERING);
                    self.slack_timers.0.push(Reverse((until, id)));
                    Patience::Ripe(until)
                }
                (Patience::Gathering(due) | Patience::Ripe(due), _) if due == at => Patience::Spent,
                _ => continue,
            };
            self.batcher.enqueue(replica);
            self.batcher.wake();
        }
    }
}
