//! A session that has had no token is let in only if its prefill can be seen through.

use crate::bench::*;

/// A peer on which a prefill of 1,500 positions takes 3 s, and none ever ends.
fn slow_peer() -> Bench {
    let mut bench = Bench::sized(PEER, BLOCKS, 1000.0, 1 << 20);
    bench.hold_work();
    bench
}

#[test]
fn a_herd_is_not_let_in_for_being_ever_shorter() {
    let mut bench = slow_peer();
    let admitted = (1..=8).filter_map(|nth| bench.open(node(nth), 1600 - 100 * u32::from(nth), NEWCOMER, 0));
    assert!((3..=5).contains(&admitted.count()), "the first has agreed to wait for 10 s");
}

#[test]
fn a_peer_whose_batch_is_long_overdue_takes_no_newcomer_until_that_ends() {
    let mut bench = Bench::new();
    bench.hold_work();
    bench.open(node(1), 100, NEWCOMER, 10).unwrap();
    bench.wait(15.0);
    assert!(bench.open(node(2), 100, NEWCOMER, 0).is_none());
    bench.release_work();
    assert!(bench.open(node(2), 100, NEWCOMER, 0).is_some());
}
