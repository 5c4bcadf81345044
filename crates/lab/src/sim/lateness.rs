//! How late a node is on a machine that is short of CPU: its timers alone, in spells, or each time that it is woken.

use crate::link::Nanos;
use crate::world::draw::Key;
use crate::world::{Node, nanos};

const SPELL: Nanos = 8_000_000_000;
/// How long a busy machine stays about equally busy.
const BUSY_SPELL: Nanos = 500_000_000;
/// The mean of each kind of spell, in seconds: on time, and beyond each of the protocol's marks.
const MEANS_S: [f64; 7] = [0.0, 0.0, 0.002, 0.006, 0.014, 0.04, 0.1];

/// How late the timer fires that `node` sets for `deadline`.
pub(super) fn lateness(key: Key, node: Node, deadline: Nanos) -> Nanos {
    let spell = key.child("lateness", node.0.into()).child("spell", deadline / SPELL);
    let mean_s = MEANS_S[(spell.0 % MEANS_S.len() as u64) as usize];
    nanos(spell.child("timer", deadline).draws().exponential(mean_s))
}

/// How long `node` waits for a core if it is woken `now`. One wait in a hundred is over eight times the mean.
pub(super) fn core_wait(key: Key, node: Node, now: Nanos, mean_ms: f64) -> Nanos {
    let spell = key.child("core", node.0.into()).child("spell", now / BUSY_SPELL);
    nanos(spell.child("wait", now).draws().exponential(spell.draws().exponential(mean_ms / 1e3)))
}
