//! The run from time 0, cut into equal steps.

use std::ops::Range;

use serde::Serialize;

use crate::history::{End, Ms, Timeline};

/// About one for every three pixels.
const MOST_STEPS: Ms = 360;

/// A shorter step would show the rhythm of tokens rather than their rate.
const STEP_GRAIN: Ms = 500;

/// Each list has an entry for each step.
#[derive(Serialize)]
pub(super) struct Series {
    step_ms: Ms,
    tokens: Vec<u32>,
    refused: Vec<u32>,
    /// Sessions that were open as the step began.
    open: Vec<u32>,
    /// Those of them that were under a `stalled` notice.
    stalled: Vec<u32>,
    /// For each block, its serving holders as the step began; 0 if it had none at any time in the step.
    holders: Vec<Vec<u32>>,
}

impl Series {
    pub fn of(timeline: &Timeline, blocks: u16) -> Series {
        let end_ms = timeline.history.run.end_ms;
        let step_ms = ((end_ms - 1) / (MOST_STEPS * STEP_GRAIN) + 1) * STEP_GRAIN;
        let steps_before = |ms: Ms| ((ms.clamp(0, end_ms) + step_ms - 1) / step_ms) as usize;
        let step_of = |ms: Ms| (0..end_ms).contains(&ms).then_some((ms / step_ms) as usize);
        let count = |counts: &mut [u32], period: Range<Ms>| {
            (steps_before(period.start)..steps_before(period.end)).for_each(|step| counts[step] += 1);
        };
        let zeros = vec![0; steps_before(end_ms)];

        let [mut tokens, mut refused, mut open, mut stalled] = std::array::from_fn(|_| zeros.clone());
        for session in &timeline.history.sessions {
            session.tokens.iter().filter_map(|token| step_of(token.ms)).for_each(|step| tokens[step] += 1);
            if let (End::Refused, Some(step)) = (session.end, step_of(session.ended_ms)) {
                refused[step] += 1;
            }
            count(&mut open, session.asked_ms..session.ended_ms);
            for wait in session.waits() {
                if let Some(notice) = wait.notices().find(|notice| notice.reason().is_some()) {
                    count(&mut stalled, notice.ms..wait.end);
                }
            }
        }

        let mut holders = vec![zeros; blocks.into()];
        for (line, period) in timeline.peers().flat_map(|peer| timeline.states(peer)) {
            for block in line.served().take_while(|&block| block < blocks) {
                count(&mut holders[usize::from(block)], period.clone());
            }
        }
        for (counts, holes) in holders.iter_mut().zip(timeline.holes(None).of_block) {
            for hole in holes.within(0..end_ms) {
                counts[(hole.start / step_ms) as usize..steps_before(hole.end)].fill(0);
            }
        }
        Series { step_ms, tokens, refused, open, stalled, holders }
    }
}
