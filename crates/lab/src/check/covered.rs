//! Promise 6: no peer moves away from a block of which it is the last serving holder.

use super::{Breach, Facts, Promise, Violation};
use crate::history::{Ms, PeerChange};

/// A mover cannot know of a loss this recent.
const BLIND_FOR: Ms = 2_000;

/// A mover's view is stale, so what other holders did over this long may explain its mistake.
const LOOK_BACK: Ms = 60_000;

pub(super) fn check(facts: &Facts) -> Vec<Violation> {
    let holes = facts.timeline.holes(None);
    let abandoned = |(before, moved): (&PeerChange, &PeerChange)| {
        let block = before.served().find(|&block| {
            holes.of_block.get(usize::from(block)).is_some_and(|holes| holes.contains(moved.ms))
                && !moved.served().contains(&block)
                && departures(facts, block, moved, BLIND_FOR).all(|other| other.state.is_up())
        })?;
        let mut circumstances: Vec<_> =
            departures(facts, block, moved, LOOK_BACK).map(|other| (other.ms, other.to_string())).collect();
        circumstances.sort();
        let problem =
            format!("{} moved from {:?}, leaving block {block} no holder", moved.peer, before.served());
        Some(Violation {
            promise: Promise::Covered,
            kind: Breach::Uncovered,
            session: None,
            ms: moved.ms,
            problem,
            circumstances,
        })
    };
    facts.timeline.moves().filter_map(abandoned).collect()
}

/// The lines by which other peers stopped serving `block`, in the `span` before a move.
fn departures<'a>(
    facts: &Facts<'a>,
    block: u16,
    moved: &PeerChange,
    span: Ms,
) -> impl Iterator<Item = &'a PeerChange> {
    facts.timeline.steps().filter_map(move |(before, after)| {
        let recent = (moved.ms - span..=moved.ms).contains(&after.ms) && after.peer != moved.peer;
        (recent && before.served().contains(&block) && !after.served().contains(&block)).then_some(after)
    })
}
