//! How much bulk a batch takes, by what it costs the decode steps that wait for it.

use relay_model::CacheRoom;

use crate::limits::{LONGEST_BULK_BATCH, LONGEST_TOKEN};
use crate::time::to_ms;
use crate::{Class, Cost, Span};

/// A batch's fixed cost counts as at least this many positions, and at most so many.
const FIXED_COST_ROWS: std::ops::RangeInclusive<f32> = 4.0..=128.0;
/// Bulk never takes more than this many times a batch's fixed cost, which by then hardly matters.
const MOST_FIXED_COSTS: f32 = 16.0;
/// A step waits for half of the batch that it finds, and rides the whole of the next.
const BATCHES_A_STEP: f32 = 1.5;
/// At worst it waits for the whole of the first.
const MOST_BATCHES_A_STEP: f32 = 2.0;
/// However little time running sessions can spare, prefills may take this share of a batch's fixed cost, or they would never end.
const LEAST_PREFILL_SHARE: f32 = 1.0 / 4.0;
/// Decode steps leave gaps if the time between two is this many times a batch's fixed cost.
const GAP_FIXED_COSTS: f32 = 2.5;
/// With more sessions than this, some step may always be about to come.
const MOST_SESSIONS_WITH_GAPS: u16 = 4;

/// What a batch's size depends on, beside its queue.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// The peer's blocks.
    pub span: Span,
    pub model_blocks: u16,
    /// The sessions that are decoding, and the steps that they bring.
    pub sessions: u16,
    pub steps_per_ms: f32,
    /// The fewest of its blocks that one of them passes, of those that are [slow](crate::limits::SLOW_TOKEN).
    pub shortest_hop: u16,
    /// How much longer the next batch may be without making some session's token late.
    pub spare_ms: f32,
    /// The positions that standbys may add to the KV cache: none while the peer sheds optional work.
    pub standby_room: u32,
    /// How that room is counted.
    pub cache: CacheRoom,
}

/// The sizes of batches at some cost, under some conditions.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub cost: Cost,
    pub conditions: Conditions,
}

impl Class {
    /// What a ms of this class's waiting is worth, in ms of one decode step's.
    fn weight(self) -> f32 {
        match self {
            Class::Decode | Class::Repair => 80.0,
            Class::Prefill => 8.0,
            Class::Background => 0.5,
        }
    }
}

impl Budget {
    /// What any batch through the peer's blocks costs, however few positions it has.
    pub fn fixed_ms(self) -> f32 {
        let Cost { step_ms, position_ms, .. } = self.cost;
        f32::from(self.conditions.span.len())
            * step_ms.clamp(FIXED_COST_ROWS.start() * position_ms, FIXED_COST_ROWS.end() * position_ms)
    }

    /// What bulk loses by waiting for a further batch. The bound in [`Budget::fixed_ms`] limits a batch's rows, but saves no time.
    fn next_batch_ms(self) -> f32 {
        self.fixed_ms().max(f32::from(self.conditions.span.len()) * self.cost.step_ms)
    }

    pub fn most_bulk_ms(self) -> f32 {
        let fixed_ms = self.fixed_ms();
        (MOST_FIXED_COSTS * fixed_ms).min(to_ms(LONGEST_BULK_BATCH).max(fixed_ms))
    }

    /// How long one client's decode steps may make a batch that others wait for.
    pub fn most_steps_ms(self) -> f32 {
        MOST_FIXED_COSTS * self.next_batch_ms()
    }

    /// How much bulk of a class one batch takes.
    pub fn bulk_ms(self, class: Class) -> f32 {
        let best_ms = self.best_ms(class, BATCHES_A_STEP);
        if class == Class::Prefill { best_ms.min(self.most_prefill_ms()) } else { best_ms }
    }

    /// How much of newcomers' prompts a batch may take. Each hop has a share of [`LONGEST_TOKEN`], by its share of the model's
    /// blocks, so that running sessions have their tokens in time however their chains are laid. A step waits for whole batches
    /// however few of the peer's blocks it needs, so it is the shortest hop that counts.
    pub fn most_prefill_ms(self) -> f32 {
        let Conditions { span, model_blocks, sessions, shortest_hop, spare_ms, .. } = self.conditions;
        let share_ms = |blocks| to_ms(LONGEST_TOKEN) * f32::from(blocks) / f32::from(model_blocks);
        let steps_ms = f32::from(span.len()) * self.cost.block_ms(sessions.into());
        // Where the steps alone take longer, nothing is gained by holding prefills up.
        if sessions == 0 || steps_ms >= share_ms(span.len()) {
            return f32::INFINITY;
        }
        (share_ms(shortest_hop) / MOST_BATCHES_A_STEP - steps_ms)
            .max(LEAST_PREFILL_SHARE * self.next_batch_ms())
            .min(spare_ms)
    }

    /// How much background work a batch takes that a step waits for only half a `stride` of.
    pub fn backfill_ms(self, stride: u16) -> f32 {
        let share = f32::from(stride) / 2.0 / f32::from(self.conditions.span.len());
        self.best_ms(Class::Background, share).max(self.fixed_ms())
    }

    /// How many times longer than its own compute bulk takes, in batches that it shares with decode steps.
    pub fn overhead(self, class: Class) -> f32 {
        let decode_share = self.conditions.steps_per_ms * self.cost.rows_ms(self.conditions.span, 0, 1);
        (1.0 + self.next_batch_ms() / self.bulk_ms(class)) / (1.0 - decode_share.min(0.9))
    }

    /// Whether decode steps come so seldom, and from so few sessions, that whole batches can be fitted between them.
    pub fn has_gaps(self) -> bool {
        self.conditions.sessions <= MOST_SESSIONS_WITH_GAPS
            && GAP_FIXED_COSTS * self.conditions.steps_per_ms * self.fixed_ms() < 1.0
    }

    /// The chunk that gets `rows` through a pipeline of hops like `span` soonest. Larger chunks pay the fixed cost less
    /// often, and smaller ones let the next hop start sooner.
    pub fn pipeline_chunk(self, span: Span, rows: u32, row_ms: f32) -> u32 {
        let (fixed_rows, hops) = (self.fixed_ms() / row_ms, self.conditions.model_blocks / span.len());
        (rows as f32 * fixed_rows / f32::from(hops.saturating_sub(1))).sqrt().max(fixed_rows).ceil() as u32
    }

    /// With a fixed cost `a` and bulk `x` in each batch, bulk takes `a / x` times its own length on top, while each of the
    /// `λ` steps a ms waits `share · x` longer. The weighted sum of both is least at `x = sqrt(weight · a / share · λ)`.
    fn best_ms(self, class: Class, share: f32) -> f32 {
        (class.weight() * self.next_batch_ms() / (share * self.conditions.steps_per_ms))
            .sqrt()
            .min(self.most_bulk_ms())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn budget(steps_per_ms: f32) -> Budget {
        let conditions = Conditions {
            span: Span::new(0, 8),
            model_blocks: 96,
            sessions: 9,
            steps_per_ms,
            shortest_hop: 8,
            spare_ms: f32::INFINITY,
            standby_room: 0,
            cache: Default::default(),
        };
        Budget { cost: Cost { step_ms: 1.0, position_ms: 0.05, context_ms: 0.0 }, conditions }
    }

    #[test]
    fn a_batch_takes_less_bulk_the_more_steps_would_wait_for_it() {
        let bulk_ms = |steps_per_ms, class| budget(steps_per_ms).bulk_ms(class).round();
        assert_eq!([0.0, 0.1, 0.4].map(|steps| bulk_ms(steps, Class::Prefill)), [128.0, 21.0, 10.0]);
        assert_eq!([Class::Repair, Class::Background].map(|class| bulk_ms(0.4, class)), [33.0, 3.0]);
    }

    #[test]
    fn where_rows_cost_next_to_nothing_a_busy_peer_still_takes_as_many_as_it_may() {
        let budget =
            Budget { cost: Cost { step_ms: 80.0, position_ms: 0.003, context_ms: 0.0 }, ..budget(0.6) };
        assert_eq!(budget.bulk_ms(Class::Prefill), budget.most_bulk_ms());
        assert!(
            budget.overhead(Class::Prefill) * budget.most_bulk_ms() >= 8.0 * 80.0,
            "each such chunk takes a batch"
        );
    }

    #[test]
    fn backfill_is_smaller_the_longer_it_takes_to_stop() {
        assert_eq!([1, 4].map(|stride| budget(0.1).backfill_ms(stride).round()), [25.0, 13.0]);
    }
}
