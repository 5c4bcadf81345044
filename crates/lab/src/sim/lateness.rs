//! Spells in which a node's timers fire late, as they do on a machine that is short of CPU.

use crate::link::Nanos;
use crate::world::draw::Key;
use crate::world::{Node, nanos};

const SPELL: Nanos = 8_000_000_000;
/// The mean of each kind of spell, in seconds: on time, and beyond each of the protocol's marks.
const MEANS_S: [f64; 7] = [0.0, 0.0, 0.002, 0.006, 0.014, 0.04, 0.1];

/// How late the timer fires that `node` sets for `deadline`.
pub(super) fn lateness(key: Key, node: Node, deadline: Nanos) -> Nanos {
    let spell = key.child("lateness", node.0.into()).child("spell", deadline / SPELL);
    let mean_s = MEANS_S[(spell.0 % MEANS_S.len() as u64) as usize];
    nanos(spell.child("timer", deadline).draws().exponential(mean_s))
}
