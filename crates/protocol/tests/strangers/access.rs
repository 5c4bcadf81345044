//! Who can reach a replica, and whom it can be made to reach.

use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const NAMED: NodeId = node(2);
const STRANGER: NodeId = node(3);

/// The spec of a replica that reads one on `NAMED`.
fn with_source(bench: &mut Bench) -> ReplicaSpec {
    let spec = bench.spec(100, NEWCOMER);
    let source = Source {
        contact: contact(NAMED),
        id: ReplicaId { epoch: 2, ..spec.id },
        capability: 0,
        from: 0,
        warn_after_ms: None,
    };
    ReplicaSpec { source: Some(source), ..spec }
}

#[test]
fn a_replica_takes_rows_only_from_its_client_and_from_its_present_source() {
    let mut bench = Bench::new();
    let mut spec = with_source(&mut bench);
    bench.give(CLIENT, &spec).unwrap();
    for (feeder, received) in [(STRANGER, 0), (NAMED, 5)] {
        bench.say(feeder, prompt(spec.id, 5));
        assert_eq!(bench.give(CLIENT, &spec).unwrap().received, received);
    }

    (spec.serial, spec.source) = (2, None);
    bench.give(CLIENT, &spec).unwrap();
    bench.say(NAMED, prompt(spec.id, 9));
    assert_eq!(bench.give(CLIENT, &spec).unwrap().received, 5);
}

#[test]
fn a_replica_s_name_and_another_s_capability_let_nobody_read_it() {
    let mut bench = Bench::new();
    let spec = bench.spec(100, NEWCOMER);
    bench.start(CLIENT, spec.clone(), 5).unwrap();
    let subscribe = subscribe(&spec, NAMED);
    for boundary in [0, BLOCKS.end] {
        let stolen = Message::Subscribe(Box::new(Subscribe { boundary, ..subscribe }));
        assert_eq!([bench.say(STRANGER, stolen), bench.wait(1.0)].concat(), []);
    }
    let sent = [bench.say(NAMED, Message::Subscribe(Box::new(subscribe))), bench.wait(1.0)];
    assert_eq!(rows_to(NAMED, &sent.concat()), 5);
}

#[test]
fn only_its_client_can_change_poison_or_close_a_replica() {
    let mut bench = Bench::new();
    let first = bench.spec(100, NEWCOMER);
    let spec = bench.start(CLIENT, first.clone(), 5).unwrap();

    let mut sent = Vec::new();
    for open in [None, first.open] {
        let tapped =
            ReplicaSpec { serial: 2, open, copy: Some(subscription(1, Class::Repair)), ..spec.clone() };
        sent.extend(bench.say(STRANGER, message(&tapped)));
    }
    sent.extend(bench.say(STRANGER, inputs(spec.id, Rows { hash: RunningHash::ZERO, ..tokens(1, 0..6) })));
    sent.extend([bench.close(STRANGER, spec.id), bench.wait(1.0)].concat());

    let is_refusal = |(to, message): &(NodeId, Message)| {
        *to == STRANGER && matches!(message, Message::Refused { reason: Refusal::Unknown, .. })
    };
    assert!(sent.iter().all(is_refusal), "{sent:?}");
    let status = bench.give(CLIENT, &spec).unwrap();
    assert_eq!((status.serial, status.computed, status.has_mismatch), (1, 5, false));
}

#[test]
fn a_client_whose_replica_s_name_has_been_taken_is_told_that_its_own_is_gone() {
    let mut bench = Bench::new();
    let spec = bench.open(STRANGER, 100, STANDBY, 0).unwrap();
    let sent = bench.say(CLIENT, message(&spec));
    assert!(matches!(sent[..], [(CLIENT, Message::Refused { reason: Refusal::Unknown, .. })]), "{sent:?}");
}

#[test]
fn a_connection_that_pushes_back_gets_no_bulk_until_it_clears() {
    let mut bench = Bench::new();
    let spec = ReplicaSpec { copy: Some(subscription(1, Class::Repair)), ..bench.spec(100, NEWCOMER) };
    bench.give(CLIENT, &spec).unwrap();
    bench.feed(Input::Backpressured(CLIENT));

    assert_eq!(rows_to(CLIENT, &[bench.say(CLIENT, prompt(spec.id, 40)), bench.wait(1.0)].concat()), 0);
    assert_eq!(rows_to(CLIENT, &[bench.feed(Input::Drained(CLIENT)), bench.wait(1.0)].concat()), 40);
}

#[test]
fn rows_go_to_another_peer_only_while_it_wants_them() {
    let mut bench = Bench::new();
    let spec = bench.spec(100, NEWCOMER);
    bench.give(CLIENT, &spec).unwrap();
    let mut length = 0;
    let mut rows_after = |event: Input| {
        length += 5;
        let sent = [bench.feed(event), bench.say(CLIENT, prompt(spec.id, length)), bench.wait(1.0)];
        rows_to(NAMED, &sent.concat())
    };
    let says = |from, message| Input::Message { from, source: SourceIp(1), message };
    let wish = subscribe(&spec, NAMED);
    let wants = |from| {
        let subscription = Subscription { from, ..wish.subscription };
        Message::Subscribe(Box::new(Subscribe { subscription, ..wish }))
    };
    let enough = Message::Unsubscribe { source: spec.id, reader: wish.reader };

    assert_eq!(rows_after(Input::Timeout), 0);
    assert_eq!(rows_after(says(CLIENT, wants(0))), 0, "only the receiver can ask");
    assert_eq!(rows_after(says(NAMED, wants(0))), 15);
    assert_eq!(rows_after(says(STRANGER, enough.clone())), 5, "only the receiver can stop them");
    assert_eq!(rows_after(says(NAMED, enough)), 0);
    assert_eq!(rows_after(says(NAMED, wants(20))), 10);
    assert_eq!(rows_after(Input::Lost(NAMED)), 0, "the address may be anybody's");
}

#[test]
fn one_spec_makes_a_peer_dial_a_third_party_once() {
    let mut bench = Bench::new();
    let spec = with_source(&mut bench);
    let mut sent = bench.say(CLIENT, message(&spec));
    for length in 1..20 {
        sent.extend([bench.feed(Input::Lost(NAMED)), bench.say(CLIENT, prompt(spec.id, length))].concat());
        sent.extend(bench.wait(1.0));
    }
    assert_eq!(sent.iter().filter(|(to, _)| *to == NAMED).count(), 1);
}

#[test]
fn one_reader_s_many_subscriptions_do_not_displace_another_s() {
    let mut bench = Bench::new();
    let spec = ReplicaSpec { copy: Some(subscription(1, Class::Repair)), ..bench.spec(100, NEWCOMER) };
    bench.give(CLIENT, &spec).unwrap();
    bench.say(NAMED, Message::Subscribe(Box::new(subscribe(&spec, NAMED))));
    for epoch in 0..100 {
        let another = Subscribe { reader: ReplicaId { epoch, ..spec.id }, ..subscribe(&spec, STRANGER) };
        bench.say(STRANGER, Message::Subscribe(Box::new(another)));
    }
    let sent = bench.say(CLIENT, prompt(spec.id, 1));
    assert_eq!([CLIENT, NAMED].map(|reader| rows_to(reader, &sent)), [1, 1]);
}
