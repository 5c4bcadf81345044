//! A peer's own compute cost, fitted to the batches that it has timed.
//!
//! A batch takes `step_ms · blocks + position_ms · rows + context_ms · attended positions`. Each timing scales all three
//! terms quickly, which follows a machine that slows down. It also shifts them slowly against each other, by the square root of
//! each term's share in that batch, which learns their proportions even for a term that was guessed far too small.

use std::time::Duration;

use crate::Cost;
use crate::time::to_ms;
use crate::work::BatchShape;

/// The share of an error that goes to all terms, and the share that goes to the terms which caused it.
const SCALE_GAIN: f32 = 0.25;
const SHAPE_GAIN: f32 = 0.25;
/// One timing counts as at most this many times too long or too short.
const LARGEST_ERROR: f32 = 16.0;
/// The first guess for a peer that was told nothing. A term that started at zero could never grow.
const UNKNOWN: Cost = Cost { step_ms: 0.01, position_ms: 0.002, context_ms: 0.0 };
const LEAST_CONTEXT_SHARE: f32 = 0.01;

pub(crate) struct Speed {
    cost: Cost,
}

impl Speed {
    pub fn new(nominal: Cost) -> Speed {
        let known = |told: f32, guess| if told > 0.0 { told } else { guess };
        let position_ms = known(nominal.position_ms, UNKNOWN.position_ms);
        let context_ms = nominal.context_ms.max(LEAST_CONTEXT_SHARE * position_ms);
        Speed { cost: Cost { step_ms: known(nominal.step_ms, UNKNOWN.step_ms), position_ms, context_ms } }
    }

    pub fn cost(&self) -> Cost {
        self.cost
    }

    pub fn predict_ms(&self, shape: BatchShape) -> f32 {
        shape.terms_ms(self.cost).iter().sum()
    }

    pub fn observe(&mut self, shape: BatchShape, took: Duration) {
        let (terms, predicted) = (shape.terms_ms(self.cost), self.predict_ms(shape));
        let error = (to_ms(took) / predicted).clamp(1.0 / LARGEST_ERROR, LARGEST_ERROR);
        let Cost { step_ms, position_ms, context_ms } = &mut self.cost;
        for (factor, term) in [step_ms, position_ms, context_ms].into_iter().zip(terms) {
            *factor =
                (*factor * error.powf(SCALE_GAIN + SHAPE_GAIN * (term / predicted).sqrt())).clamp(1e-7, 1e7);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::from_ms;

    const TRUTH: Cost = Cost { step_ms: 4.0, position_ms: 1.0, context_ms: 0.25 };

    fn run(speed: &mut Speed, batches: u32, slowdown: f32) {
        for nth in 0..batches {
            let rows = 8.0 * [1.0, 2.0, 40.0, 1.0, 9.0][nth as usize % 5];
            let shape = BatchShape { blocks: 8.0, rows, context: rows * (nth % 7) as f32 };
            speed.observe(shape, from_ms(slowdown * Speed { cost: TRUTH }.predict_ms(shape)));
        }
    }

    #[test]
    fn a_peer_that_was_told_nothing_learns_all_three_terms() {
        let mut speed = Speed::new(Cost::default());
        run(&mut speed, 3000, 1.0);
        let Cost { step_ms, position_ms, context_ms } = speed.cost();
        for ratio in [step_ms / TRUTH.step_ms, position_ms / TRUTH.position_ms, context_ms / TRUTH.context_ms]
        {
            assert!((0.9..1.1).contains(&ratio), "{:?}", speed.cost());
        }
    }

    #[test]
    fn a_slow_spell_shows_within_a_few_batches_and_so_does_its_end() {
        let mut speed = Speed::new(TRUTH);
        run(&mut speed, 6, 10.0);
        assert!(speed.cost().step_ms > 6.0 * TRUTH.step_ms);
        run(&mut speed, 10, 1.0);
        assert!(speed.cost().step_ms < 1.3 * TRUTH.step_ms);
    }
}
