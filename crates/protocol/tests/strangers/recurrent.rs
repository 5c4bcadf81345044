//! A peer whose model has recurrent blocks counts their states, and cuts a parent only where it has one.

use relay_model::{Model, Recurrence};
use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);

fn bench() -> (Bench, Recurrence) {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/fixtures/families/qwen3.5/folder");
    let recurrence = Model::open(&folder.parse().unwrap()).unwrap().info().recurrence;
    let mut config = peer_config(PEER, BLOCKS);
    config.node.model.recurrence = recurrence;
    (Bench::serving(config), recurrence.unwrap())
}

/// The bytes of the live replicas among these.
fn bytes_of(bench: &mut Bench, recurrence: Recurrence, specs: &[ReplicaSpec]) -> u64 {
    let statuses = specs.iter().filter_map(|spec| bench.give(CLIENT, spec));
    statuses.map(|status| recurrence.session_bytes(status.computed)).sum()
}

#[test]
fn short_sessions_are_refused_before_their_states_overrun_the_memory_and_none_is_evicted() {
    for length in [4, 100, 300, 600] {
        let (mut bench, recurrence) = bench();
        let specs = Vec::from_iter(std::iter::from_fn(|| bench.open(CLIENT, length, REPAIR, length)));
        let (bytes, each) = (bytes_of(&mut bench, recurrence, &specs), recurrence.session_bytes(length));
        assert_eq!(bytes, specs.len() as u64 * each, "{length}");
        assert!(
            (bytes..bytes + 2 * each).contains(&recurrence.cache_bytes(CACHE)),
            "{} of {length}",
            specs.len()
        );
    }
}

#[test]
fn a_child_starts_from_a_page_since_the_last_fold_or_else_from_a_kept_state() {
    for (common, reused) in [(2500, 2500), (2499, 2496), (2304, 2304), (2303, 2048), (2047, 1024), (1023, 0)]
    {
        let (mut bench, _) = bench();
        let parent = bench.open(CLIENT, 3000, NEWCOMER, 2500).unwrap();
        bench.say(CLIENT, Message::Close { id: parent.id, retain: true });
        let mut child = bench.spec(3000, NEWCOMER);
        child.open.as_mut().unwrap().parent =
            Some(Parent { id: parent.id, positions: common, is_kept: false });
        let status = bench.give(CLIENT, &child).unwrap();
        assert_eq!(status.computed, reused, "{common}");
    }
}
