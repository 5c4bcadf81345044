//! What a user is told of a wait, as pure functions of what holds the session up.

use std::time::Duration;

use super::pipeline::Holdup;
use crate::limits::*;
use crate::time::from_ms;
use crate::{GenerateError, Span, Stall};

/// A repair that takes this many times as long as it would on idle peers is waiting for other sessions.
const SLOW_REPAIR: f32 = 1.5;
/// When a hole closes, a prefill takes this many times as long as it would alone.
const QUEUE_AFTER_A_HOLE: f32 = 4.0;
/// The swarm is out of reach once nobody has answered for this many time-outs.
const SILENT_TIMEOUTS: u32 = 3;

/// A wait for a token after the first.
pub(super) struct Wait {
    pub holdup: Holdup,
    /// For how long every block has had a holder, and the user has not been told that capacity is short.
    pub repairable_for: Duration,
    /// The queue that its peers now quote, if since its last token it has been refused or has met a queue or a full link.
    pub queue: Option<Duration>,
    /// Whether the user has last been told that capacity is short. Each new plan of an overdue repair must not take that back.
    pub was_short_of_capacity: bool,
}

/// A session that has had no token yet.
pub(super) struct Newcomer {
    pub holdup: Holdup,
    pub waited: Duration,
    /// The part of that since its own client let it start.
    pub tried_for: Duration,
    /// Whether it has had a whole chain.
    pub is_admitted: bool,
    /// Whether any node of the swarm answers.
    pub is_in_touch: bool,
    /// Of the blocks that hold it up: whether any holder is known, live or not.
    pub had_holder: bool,
    pub max_queue: Duration,
    /// How long its prompt should take on idle peers.
    pub prefill: Duration,
    /// How long an answer from a stranger may take.
    pub timeout: Duration,
}

impl Holdup {
    pub fn blocks(self) -> Span {
        match self {
            Holdup::Slow(blocks)
            | Holdup::Repair(blocks, _)
            | Holdup::Refused { blocks, .. }
            | Holdup::Hole(blocks) => blocks,
        }
    }
}

/// The wait that counts as a stall although nothing has failed. That is the promised time for a notice, unless even idle
/// peers cannot give a token in that time. Then a step within its deadline is progress, however long it takes.
pub(super) fn slow_after(deadline_ms: f32, idle_token_ms: f32) -> Duration {
    let can_be_in_time = from_ms(idle_token_ms) < LATEST_NOTICE;
    if can_be_in_time { LATEST_NOTICE } else { from_ms(deadline_ms).max(LATEST_NOTICE) }
}

pub(super) fn reason(wait: Wait) -> Stall {
    match wait.holdup {
        Holdup::Hole(blocks) => Stall::NoHolder(blocks),
        Holdup::Repair(blocks, alone) => {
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
        Holdup::Refused { blocks, .. } | Holdup::Slow(blocks) => Stall::Capacity(blocks),
    }
}

/// Why a new session should be refused now, if it should.
pub(super) fn refusal(newcomer: Newcomer) -> Option<GenerateError> {
    let Newcomer { holdup, waited, .. } = newcomer;
    let is_last_chance = waited >= LATEST_REFUSAL;
    let is_impatient =
        is_last_chance || !newcomer.is_admitted && waited >= ADMISSION_PATIENCE.max(newcomer.max_queue);
    let busy = GenerateError::Busy { full: holdup.blocks(), retry_after: BUSY_RETRY };
    let is_silent =
        !newcomer.is_in_touch && newcomer.tried_for >= LONGEST_REPAIR.max(SILENT_TIMEOUTS * newcomer.timeout);
    match holdup {
        Holdup::Hole(_) | Holdup::Repair(..) if is_silent && !newcomer.is_admitted => {
            Some(GenerateError::Unreachable)
        }
        // Once the last chance has passed, it waits as any other session does.
        _ if waited > LATEST_REFUSAL + NOTICE_AFTER * 3 / 4 => None,
        Holdup::Hole(_) if !newcomer.is_in_touch => is_last_chance.then_some(GenerateError::Unreachable),
        // A hole that had a holder is usually closed soon, by a peer that wakes or by one that moves there.
        // That is waited for while a first token could still be in time, with a queue of others who waited too.
        Holdup::Hole(missing) => {
            let is_too_late = !newcomer.is_admitted
                && waited >= LONGEST_REPAIR
                && waited + newcomer.timeout + newcomer.prefill.mul_f32(QUEUE_AFTER_A_HOLE) >= LATEST_REFUSAL;
            (!newcomer.had_holder || is_last_chance || is_too_late)
                .then_some(GenerateError::NoHolder { missing })
        }
        Holdup::Refused { is_full, .. } => (is_full && !newcomer.is_admitted || is_impatient).then_some(busy),
        // It is not a short prompt's own work that takes so long, so its user is better off asking again.
        Holdup::Slow(_) | Holdup::Repair(..) => {
            let is_short = newcomer.prefill < SHORT_PREFILL && newcomer.max_queue < LATEST_REFUSAL;
            (is_last_chance && is_short).then_some(busy)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCKS: Span = Span::new(4, 8);

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_long_replay_is_a_repair_and_a_short_one_that_waits_long_in_a_queue_is_short_of_capacity() {
        let after = |waited, alone, queue: Option<u64>| {
            reason(Wait {
                holdup: Holdup::Repair(BLOCKS, seconds(alone)),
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

    #[test]
    fn a_prefill_that_advances_is_never_refused_and_a_full_swarm_refuses_at_once() {
        let newcomer = |holdup, waited, is_admitted| Newcomer {
            holdup,
            waited: seconds(waited),
            tried_for: seconds(waited),
            is_admitted,
            is_in_touch: true,
            had_holder: true,
            max_queue: seconds(12),
            prefill: seconds(60),
            timeout: seconds(1),
        };
        assert!((0..600).all(|waited| refusal(newcomer(Holdup::Slow(BLOCKS), waited, true)).is_none()));
        assert!(refusal(newcomer(Holdup::Refused { blocks: BLOCKS, is_full: true }, 0, false)).is_some());
        assert!(refusal(newcomer(Holdup::Refused { blocks: BLOCKS, is_full: false }, 1, false)).is_none());
        assert!(refusal(newcomer(Holdup::Hole(BLOCKS), 40, true)).is_none());
    }
}
