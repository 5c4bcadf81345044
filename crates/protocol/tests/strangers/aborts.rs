//! Well-formed messages that once ended a peer's process, or filled its memory.

use relay_model::Sampling;
use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);

fn outlet(to: Option<Target>) -> Outlet {
    Outlet { serial: 1, to, from: 0, urgency: Urgency::Prompt, mbit: 100.0 }
}

#[test]
fn a_hop_that_is_cut_and_renamed_during_its_batch_forgets_that_batch() {
    let mut bench = Bench::new();
    let first = Order { revocable: true, ..bench.order(100, Claim::New) };
    let renamed = HopKey { epoch: 2, ..first.key };
    bench.give(CLIENT, &first).unwrap();
    bench.hold_work();
    bench.say(CLIENT, bench.prompt(first.key, 1));
    for (old, key) in [(first.key, renamed), (renamed, first.key)] {
        bench
            .give(CLIENT, &Order { key, cut: Some(Cut { hop: old, position: 0 }), ..first.clone() })
            .unwrap();
    }
    bench.release_work();
    assert_eq!(bench.give(CLIENT, &first).unwrap().computed, 0);
}

#[test]
fn a_hop_that_becomes_a_staged_standby_leaves_the_line_for_a_batch() {
    let mut bench = Bench::new();
    bench.hold_work();
    let [_running, waiting] = [(); 2].map(|()| bench.open(CLIENT, 100, Claim::New, 1).unwrap());
    let staged = Order { need: need(100, Claim::Staged), ..waiting.clone() };
    bench.give(CLIENT, &staged).unwrap();
    bench.release_work();
    assert_eq!(bench.give(CLIENT, &staged).unwrap().computed, 0);

    bench.give(CLIENT, &waiting).unwrap();
    assert_eq!(bench.give(CLIENT, &waiting).unwrap().computed, 1, "called on, it is back in line");
}

#[test]
fn a_peer_without_the_last_block_never_runs_the_head() {
    let mut bench = Bench::new();
    let mut order = bench.order(100, Claim::New);
    let first = Target { contact: contact(PEER), key: order.key, pass: 0 };
    order.duty.ring = Some(Ring { first, sampling: Sampling::default(), until: 100 });
    order.duty.outlets = vec![outlet(None)];
    bench.give(CLIENT, &order).unwrap();
    bench.hold_work();
    bench.say(CLIENT, bench.prompt(order.key, 1));
    let Some([Work::Batch(jobs)]) = bench.held_work.as_deref() else { panic!("one batch is under way") };
    assert!(jobs[0].sampling.is_none());
}

#[test]
fn an_order_too_large_to_keep_opens_no_hop() {
    let mut bench = Bench::new();
    let mut order = bench.order(100, Claim::Staged);
    let far = Contact { address: Address("x".repeat(100_000).into()), ..contact(node(2)) };
    for outlets in
        [vec![outlet(None); 100_000], vec![outlet(Some(Target { contact: far, key: order.key, pass: 0 }))]]
    {
        order.duty.outlets = outlets;
        assert_eq!(bench.give(CLIENT, &order), None);
    }
    order.duty.outlets = vec![outlet(None)];
    assert!(bench.give(CLIENT, &order).is_some());
}
