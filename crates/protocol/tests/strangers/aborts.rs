//! Well-formed messages that must not end a peer's process, or fill its memory.

use relay_model::{History, Sampling};
use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);

#[test]
fn a_replica_that_is_closed_and_opened_again_during_its_batch_forgets_that_batch() {
    for retain in [false, true] {
        let mut bench = Bench::new();
        let first = bench.spec(100, NEWCOMER);
        let renamed = ReplicaId { epoch: 2, ..first.id };
        bench.start(CLIENT, first.clone(), u32::from(retain)).unwrap();
        bench.hold_work();
        bench.say(CLIENT, prompt(first.id, 2));
        let mut newest = first.clone();
        for (old, id) in [(first.id, renamed), (renamed, first.id)] {
            bench.say(CLIENT, Message::Close { id: old, retain });
            let parent = Some(Parent { id: old, positions: 2, is_kept: false });
            let spec =
                ReplicaSpec { id, open: first.open.map(|open| Open { parent, ..open }), ..first.clone() };
            // A name stays taken while its replica is retained.
            if bench.give(CLIENT, &spec).is_some() {
                newest = spec;
            } else {
                assert!(retain && id == first.id);
                newest.id.epoch = 3;
            }
        }
        bench.release_work();
        assert_eq!(bench.give(CLIENT, &newest).unwrap().computed, 0);
    }
}

#[test]
fn a_replica_that_changes_its_role_while_it_waits_for_a_batch_is_computed_once() {
    let mut bench = Bench::new();
    bench.hold_work();
    let [_running, waiting] = [(); 2].map(|()| bench.open(CLIENT, 100, NEWCOMER, 1).unwrap());
    for (role, class) in [STANDBY, REPAIR, STANDBY, NEWCOMER, (Role::Active, Class::Decode)] {
        assert_eq!(bench.give(CLIENT, &ReplicaSpec { role, class, ..waiting.clone() }).unwrap().computed, 0);
    }
    bench.release_work();
    assert_eq!(bench.give(CLIENT, &waiting).unwrap().computed, 1);
}

#[test]
fn only_a_peer_with_the_last_block_runs_the_head() {
    for (span, runs_head) in [(BLOCKS, false), (Span::new(0, 8), true)] {
        let mut bench = Bench::holding(PEER, span);
        let mut spec = bench.spec(100, NEWCOMER);
        spec.open = spec.open.map(|open| Open { span, ..open });
        spec.demand.length = 1;
        spec.sampler = Some(Sampler { sampling: Sampling::default(), history: History::default() });
        bench.give(CLIENT, &spec).unwrap();
        bench.say(
            node(2),
            Message::Subscribe(Box::new(Subscribe { boundary: 0, ..subscribe(&spec, node(2)) })),
        );
        bench.hold_work();
        bench.say(CLIENT, prompt(spec.id, 1));
        let Some([Work::Batch(jobs)]) = bench.held_work.as_deref() else { panic!("one batch is under way") };
        assert_eq!(jobs[0].sampler.is_some(), runs_head);
    }
}

#[test]
fn a_spec_too_large_to_keep_opens_no_replica() {
    let mut bench = Bench::new();
    let small = bench.spec(100, STANDBY);
    let far = Contact { address: Address("x".repeat(100_000).into()), ..contact(node(2)) };
    let source = Some(Source { contact: far, id: small.id, capability: 0, from: 0, warn_after_ms: None });
    let history = History { tokens: vec![1; 100_000], prompt_len: 1 };
    let sampler = Some(Sampler { sampling: Sampling::default(), history });
    for large in [ReplicaSpec { source, ..small.clone() }, ReplicaSpec { sampler, ..small.clone() }] {
        assert_eq!(bench.give(CLIENT, &large), None);
    }
    assert!(bench.give(CLIENT, &small).is_some());
}

#[test]
fn a_replica_keeps_only_eight_readers() {
    let mut bench = Bench::new();
    let spec = bench.spec(1, NEWCOMER);
    bench.give(CLIENT, &spec).unwrap();
    for epoch in 0..1000 {
        let subscribe = Subscribe { reader: ReplicaId { epoch, ..spec.id }, ..subscribe(&spec, node(2)) };
        bench.say(node(2), Message::Subscribe(Box::new(subscribe)));
    }
    assert_eq!(rows_to(node(2), &[bench.say(CLIENT, prompt(spec.id, 1)), bench.wait(1.0)].concat()), 8);
}

#[test]
fn a_reader_that_lacks_rows_which_its_source_never_keeps_does_not_ask_for_ever() {
    const OTHER: NodeId = node(2);
    let (mut writer, mut reader) = (Bench::new(), Bench::holding(OTHER, Span::new(4, 8)));
    let mut first = writer.spec(100, NEWCOMER);
    first.open = first.open.map(|open| Open { outputs_from: 1, ..open });
    writer.start(CLIENT, first.clone(), 2).unwrap();
    let mut second = reader.spec(100, NEWCOMER);
    second.open = second.open.map(|open| Open { span: Span::new(4, 8), ..open });
    let capability = subscribe(&first, OTHER).capability;
    second.source =
        Some(Source { contact: contact(PEER), id: first.id, capability, from: 0, warn_after_ms: None });

    // Were both on one peer, this exchange would never leave its event loop.
    let mut asked = reader.say(CLIENT, message(&second));
    for _ in 0..10 {
        let answers: Sent = asked.drain(..).flat_map(|(_, message)| writer.say(OTHER, message)).collect();
        asked = answers.into_iter().flat_map(|(_, message)| reader.say(PEER, message)).collect();
    }
    assert_eq!(asked, []);
}

#[test]
fn rows_that_are_refused_or_cut_off_take_no_memory() {
    let mut bench = Bench::new();
    let parent = bench.open(CLIENT, 4000, NEWCOMER, 4000).unwrap();
    bench.say(CLIENT, Message::Close { id: parent.id, retain: true });
    let before = bench.peer.footprint().table_bytes;
    for _ in 0..10 {
        let mut child = ReplicaSpec { demand: demand(64), ..bench.spec(4000, STANDBY) };
        let parent = Some(Parent { id: parent.id, positions: 64, is_kept: true });
        child.open = child.open.map(|open| Open { parent, ..open });
        assert_eq!(bench.give(CLIENT, &child).unwrap().computed, 64);
        bench.say(CLIENT, inputs(child.id, Rows { hash: RunningHash::ZERO, ..tokens(1, 64..4000) }));
    }
    let each = (bench.peer.footprint().table_bytes - before) / 10;
    assert!(each < 8192, "{each} bytes for a replica of 64 positions");
}

#[test]
fn readers_that_have_gone_leave_the_queue_of_a_busy_uplink() {
    let mut bench = Bench::new();
    let [busy, _also_busy] = [(); 2].map(|()| {
        let spec = ReplicaSpec { copy: Some(subscription(1, Class::Prefill)), ..bench.spec(2000, NEWCOMER) };
        bench.start(CLIENT, spec, 2000).unwrap()
    });
    let spec = bench.spec(100, NEWCOMER);
    bench.start(CLIENT, spec.clone(), 100).unwrap();
    for epoch in 0..1000 {
        let (reader, subscription) = (ReplicaId { epoch, ..spec.id }, subscription(1, Class::Prefill));
        bench.say(
            node(2),
            Message::Subscribe(Box::new(Subscribe { reader, subscription, ..subscribe(&spec, node(2)) })),
        );
    }
    bench.close(CLIENT, spec.id);
    bench.wait(1.0);
    let queue_ms = bench.give(CLIENT, &busy).unwrap().load.uplink_queue_ms;
    assert!(queue_ms < 6000.0, "{queue_ms} ms for 4,000 rows of 1.3 ms");
}

#[test]
fn a_window_beyond_the_widest_counts_as_the_widest() {
    let confirmations = |window| {
        let mut bench = Bench::new();
        let spec = bench.spec(1000, REPAIR);
        let open = spec.open.map(|open| Open { window, ..open });
        let spec = ReplicaSpec { open, demand: Demand { length: 1, ..spec.demand }, ..spec };
        let to = bench.start(CLIENT, spec, 1).unwrap().id;
        let rows = crate::drafts::rows(&[1; 200], 1, 1);
        let sent = bench.say(CLIENT, Message::Inputs { to, serial: 1, rows, spent: Spent::default() });
        sent.iter().filter(|it| matches!(it.1, Message::Inputs { .. })).count()
    };
    let widest = confirmations(64);
    assert!(widest > confirmations(8));
    assert_eq!([u32::MAX, 1000].map(confirmations), [widest; 2]);
}
