//! How loaded a peer is: what it advertises, and whether it can take more sessions.

use std::time::Duration;

use crate::limits::{FASTEST_OWED_PACE, SLOW_TOKEN};
use crate::time::to_ms;
use crate::{Cost, Time};

/// A few sessions fill any machine that is their only brake, so this many are let in whatever the load.
const ALWAYS_ADMITTED: u16 = 16;
/// One token of all its sessions must not take longer than this, or a peer admits no more.
const LONGEST_ROUND: Duration = Duration::from_millis(2500);
/// A peer's load is averaged over about this long.
pub(crate) const LOAD_MEMORY: Duration = Duration::from_secs(10);

/// What the running replicas bring, ms after ms.
#[derive(Clone, Copy, Default)]
pub(super) struct SteadyLoad {
    pub sessions: u16,
    pub steps_per_ms: f32,
    /// The same without sessions that are still catching up.
    pub decoding_sessions: u16,
    pub decoding_steps_per_ms: f32,
    /// The fewest blocks that one of those passes here, if its pace is slow.
    pub shortest_hop: Option<u16>,
}

/// One replica's steps.
#[derive(Clone, Copy)]
pub(super) struct Steps {
    pub pace_ms: f32,
    pub blocks: u16,
    pub kind: StepKind,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum StepKind {
    /// It computes many at a time, in room that others leave.
    Standby,
    CatchingUp,
    Decoding,
}

impl SteadyLoad {
    /// Counts a replica, on a peer that has this `cost`, of a model with so many `blocks`.
    pub fn add(&mut self, steps: Steps, cost: Cost, blocks: u16) {
        let pace_ms = believed_pace_ms(steps, cost, blocks);
        if steps.kind != StepKind::Standby {
            self.sessions = self.sessions.saturating_add(1);
            self.steps_per_ms += 1.0 / pace_ms;
        }
        if steps.kind == StepKind::Decoding {
            self.decoding_sessions = self.decoding_sessions.saturating_add(1);
            self.decoding_steps_per_ms += 1.0 / pace_ms;
            if pace_ms >= to_ms(SLOW_TOKEN) {
                self.shortest_hop = Some(self.shortest_hop.map_or(steps.blocks, |it| it.min(steps.blocks)));
            }
        }
    }

    /// Whether the peer has all the decode steps that it can carry. Its event loop or its uplink may be what `is_overloaded`.
    pub fn is_saturated(&self, cost: Cost, blocks: u16, is_overloaded: bool) -> bool {
        // One token of every session, were all hops as busy as this one.
        let round_ms = |sessions: u16| f32::from(blocks) * cost.block_ms(sessions.into());
        let is_too_slow = round_ms(self.sessions) > to_ms(LONGEST_ROUND).max(round_ms(2 * ALWAYS_ADMITTED));
        self.sessions >= ALWAYS_ADMITTED && (is_too_slow || is_overloaded)
    }
}

impl Steps {
    /// How many it claims to bring in a ms, on a peer that has this `cost`, of a model with so many `blocks`.
    pub fn owed_per_ms(self, cost: Cost, blocks: u16) -> f32 {
        1.0 / believed_pace_ms(self, cost, blocks).max(to_ms(FASTEST_OWED_PACE))
    }
}

/// No session is believed to be faster than this peer would be with the whole model.
fn believed_pace_ms(steps: Steps, cost: Cost, blocks: u16) -> f32 {
    steps.pace_ms.max(f32::from(blocks) * cost.block_ms(1.0) / 2.0)
}

/// The share of its time for which something has lately been busy.
pub(super) struct BusyShare {
    share: f32,
    /// The last reading, and for how long it had been busy in all by then.
    read: (Time, Duration),
}

impl BusyShare {
    pub fn new(now: Time) -> BusyShare {
        BusyShare { share: 0.0, read: (now, Duration::ZERO) }
    }

    pub fn share(&self) -> f32 {
        self.share
    }

    pub fn update(&mut self, now: Time, total: Duration) -> f32 {
        let (then, before) = std::mem::replace(&mut self.read, (now, total));
        let (elapsed, memory) = ((now - then).as_secs_f32(), LOAD_MEMORY.as_secs_f32());
        self.share = ((self.share * memory + (total - before).as_secs_f32()) / (memory + elapsed)).min(1.0);
        self.share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Cost = Cost { step_ms: 1.0, position_ms: 0.01, context_ms: 0.0 };

    fn is_saturated(sessions: u16, is_overloaded: bool) -> bool {
        let mut load = SteadyLoad::default();
        (0..sessions)
            .for_each(|_| load.add(Steps { pace_ms: 200.0, blocks: 8, kind: StepKind::Decoding }, COST, 8));
        load.is_saturated(COST, 8, is_overloaded)
    }

    #[test]
    fn a_full_uplink_or_a_late_event_loop_keeps_newcomers_out_but_never_the_first_few() {
        assert!(!is_saturated(100, false) && is_saturated(100, true));
        assert!(!is_saturated(ALWAYS_ADMITTED - 1, true));
    }

    #[test]
    fn a_burst_counts_for_less_the_longer_ago_it_was() {
        let mut share = BusyShare::new(Time::ZERO);
        assert_eq!([1, 2].map(|nth| share.update(Time::ZERO + nth * LOAD_MEMORY, LOAD_MEMORY)), [0.5, 0.25]);
    }
}
