//! Random lines of replicas, each a child of an earlier one of any span, tap and role. Whatever one inherits, its rows must be right.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use relay_model::PAGE_POSITIONS;
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::CLIENT;
use crate::taps::outputs;

/// The longest stays cold as a standby.
const LENGTHS: [u32; 5] = [1, PAGE_POSITIONS, PAGE_POSITIONS + 7, 150, 220];
const SMALL_CACHE: u32 = 280;

fn draw_child(bench: &mut Bench, rng: &mut SmallRng, closed: &[ReplicaId]) -> ReplicaSpec {
    let spec = bench.spec(*LENGTHS.choose(rng).unwrap(), *[STANDBY, REPAIR].choose(rng).unwrap());
    let (end, tap) = (rng.random_range(3..=BLOCKS.end), rng.random_range(0..3));
    let (positions, is_kept) = (*LENGTHS.choose(rng).unwrap(), rng.random_bool(0.3));
    let parent =
        closed[closed.len().saturating_sub(2)..].choose(rng).map(|&id| Parent { id, positions, is_kept });
    let outputs_from = if rng.random_bool(0.2) { spec.demand.length - 1 } else { 0 };
    let (span, tap) = (Span::new(0, end), (tap > 0).then_some(tap));
    ReplicaSpec { open: spec.open.map(|open| Open { span, tap, parent, outputs_from, ..open }), ..spec }
}

/// Calls on a replica that has been sent all its inputs, and returns how many of its logs were checked.
fn check(bench: &mut Bench, spec: &ReplicaSpec) -> usize {
    let (open, length) = (spec.open.unwrap(), spec.demand.length);
    let call =
        ReplicaSpec { serial: 2, role: Role::Active, class: Class::Repair, open: None, ..spec.clone() };
    bench.release_work();
    let Some(status) = bench.give(CLIENT, &call).and(bench.give(CLIENT, &call)) else { return 0 };
    assert_eq!(status.computed, length);
    let logs = [open.tap.filter(|_| status.has_tap), (open.outputs_from == 0).then_some(open.span.end)];
    let is_right =
        |&boundary: &u16| assert!(bench.read(spec, boundary) == outputs(boundary, length), "{open:?}");
    logs.into_iter().flatten().inspect(is_right).count()
}

#[test]
fn a_child_s_outputs_and_tap_are_right_although_its_parent_was_closed_in_mid_batch() {
    let mut checked = 0;
    for seed in 0..60 {
        println!("seed {seed}");
        let (mut rng, mut closed) = (SmallRng::seed_from_u64(seed), Vec::new());
        let mut bench = Bench::sized(PEER, BLOCKS, 1.0, *[SMALL_CACHE, CACHE].choose(&mut rng).unwrap());
        for _ in 0..30 {
            let spec = draw_child(&mut bench, &mut rng, &closed);
            bench.held_work.get_or_insert_default();
            bench.start(CLIENT, spec.clone(), spec.demand.length);
            for _ in 0..rng.random_range(0..6) {
                bench.run_held_to(rng.random_range(2..=BLOCKS.end + 2));
            }
            if rng.random() {
                checked += check(&mut bench, &spec);
            }
            bench.say(CLIENT, Message::Close { id: spec.id, retain: true });
            closed.push(spec.id);
        }
    }
    assert!(checked > 600, "only {checked} logs were checked");
}
