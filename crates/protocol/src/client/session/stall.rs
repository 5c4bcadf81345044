//! What a wait for a token is called, as pure functions of what holds the session up.
//!
//! | the wait is called | if |
//! | --- | --- |
//! | `no_holder` | for 4 s some block has had no holder that answered |
//! | `repairing` | a repair is under way |
//! | `capacity` | a repair has been refused, or its wait and its quoted queue together pass its time |
//! | `capacity` | a chain that has not failed has yielded nothing for 4.5 s |
//! | `capacity`, lacking a holder | a verified session has had no second holder for 4 s |

use std::time::Duration;

use crate::Stall;
use crate::client::progress::WaitReason;
use crate::limits::{LATEST_NOTICE, LONGEST_REPAIR};
use crate::time::from_ms;

/// A repair that takes this many times as long as it would on idle peers is waiting for other sessions.
const SLOW_REPAIR: f32 = 1.5;

/// A wait for a token after the first.
pub(super) struct Wait {
    pub reason: WaitReason,
    /// For how long every block has had a holder, and the user has not been told that capacity is short.
    pub repairable_for: Duration,
    /// The queue that its peers now quote, if since its last token it has been refused or has met a queue or a full link.
    pub queue: Option<Duration>,
    /// Whether the user has last been told that capacity is short. Each new plan of an overdue repair must not take that back.
    pub was_short_of_capacity: bool,
}

/// The wait that counts as a stall although nothing has failed. That is the promised time for a notice, unless even idle
/// peers cannot give a token in that time. Then a step within its deadline is progress, however long it takes.
pub(super) fn slow_after(deadline_ms: f32, idle_token_ms: f32) -> Duration {
    let can_be_in_time = from_ms(idle_token_ms) < LATEST_NOTICE;
    if can_be_in_time { LATEST_NOTICE } else { from_ms(deadline_ms).max(LATEST_NOTICE) }
}

pub(super) fn name(wait: Wait) -> Stall {
    match wait.reason {
        WaitReason::Hole(blocks) => Stall::NoHolder(blocks),
        WaitReason::Repair(blocks, alone) => {
            let in_time = if wait.was_short_of_capacity {
                LONGEST_REPAIR
            } else {
                LONGEST_REPAIR.max(alone.mul_f32(SLOW_REPAIR))
            };
            // A shortage that it has met stays the cause of this wait, though the queue has drained.
            let queue = wait.queue.or(wait.was_short_of_capacity.then_some(Duration::ZERO));
            let is_held_up = queue.is_some_and(|queue| wait.repairable_for + queue >= in_time);
            if is_held_up { Stall::Capacity(blocks) } else { Stall::Repairing }
        }
        WaitReason::Refused { blocks, .. } | WaitReason::Slow(blocks) => Stall::Capacity(blocks),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Span;
    use crate::limits::LATEST_NOTICE;

    const BLOCKS: Span = Span::new(4, 8);

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_long_replay_is_a_repair_and_a_short_one_that_waits_long_in_a_queue_is_short_of_capacity() {
        let after = |waited, alone, queue: Option<u64>| {
            name(Wait {
                reason: WaitReason::Repair(BLOCKS, seconds(alone)),
                repairable_for: seconds(waited),
                queue: queue.map(seconds),
                was_short_of_capacity: false,
            })
        };
        assert_eq!(
            [after(20, 60, Some(1)), after(20, 1, Some(1))],
            [Stall::Repairing, Stall::Capacity(BLOCKS)]
        );
        assert_eq!([after(3, 1, Some(1)), after(3, 1, Some(9))], [Stall::Repairing, Stall::Capacity(BLOCKS)]);
        assert_eq!(after(600, 1, None), Stall::Repairing, "time alone shows no shortage");
    }

    #[test]
    fn a_slow_model_s_ordinary_step_is_no_stall() {
        assert_eq!(slow_after(400.0, 300.0), LATEST_NOTICE);
        assert_eq!(slow_after(12_000.0, 4000.0), LATEST_NOTICE);
        assert_eq!(slow_after(60_000.0, 30_000.0), from_ms(60_000.0));
    }
}
