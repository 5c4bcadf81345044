//! All the sessions of a lost peer turn to its replacement at once.

use relay_protocol::*;

use crate::bench::*;

/// Each takes 0.79 s of the peer's uplink.
const ROWS: u32 = 600;

impl Bench {
    /// A warm standby is called on, and its client says how many of its outputs the next hop lacks.
    fn call_on(&mut self, client: NodeId, mut spec: ReplicaSpec, owed_rows: u32) -> Option<u32> {
        self.wait(0.001);
        ((spec.role, spec.class), spec.demand.owed_rows, spec.demand.max_queue_ms) =
            (REPAIR, owed_rows, 2000.0);
        self.give(client, &spec).map(|status| status.queue_ms / 100)
    }
}

#[test]
fn replays_count_in_quotes_from_when_they_are_announced() {
    let mut bench = Bench::new();
    let quotes = [1, 2, 3, 4].map(|client| {
        let spec = bench.spec(ROWS, REPAIR);
        bench.call_on(node(client), spec, ROWS)
    });
    assert!(matches!(quotes, [Some(0), Some(7..=9), Some(15..=19), None]), "{quotes:?}");
}

#[test]
fn a_later_replay_does_not_lengthen_a_quote_and_one_that_is_never_asked_for_is_forgotten() {
    let mut bench = Bench::new();
    let specs =
        [1, 2, 3].map(|client| (node(client), bench.open(node(client), ROWS, STANDBY, ROWS).unwrap()));
    let [first, second, third] =
        specs.map(|(client, spec)| move |bench: &mut Bench, rows| bench.call_on(client, spec.clone(), rows));
    assert!(first(&mut bench, ROWS) == Some(0) && second(&mut bench, ROWS) > Some(0));
    assert_eq!(first(&mut bench, ROWS), Some(0));
    assert_eq!(third(&mut bench, 0), Some(0), "a standby whose reader is warm waits for no replay");
    bench.wait(2.0);
    assert_eq!(third(&mut bench, ROWS), Some(0));
}

#[test]
fn a_warm_standby_is_promoted_behind_a_queue_that_a_cold_one_is_refused_for() {
    let mut bench = Bench::new();
    let standbys = [(4, 0), (5, ROWS)]
        .map(|(client, rows)| (client, bench.open(node(client), ROWS, STANDBY, rows).unwrap()));
    bench.wait(1.0);
    for client in 1..=3 {
        let spec = bench.spec(ROWS, REPAIR);
        bench.call_on(node(client), spec, ROWS).unwrap();
    }
    assert_eq!(
        standbys.map(|(client, spec)| bench.call_on(node(client), spec, ROWS).is_some()),
        [false, true]
    );
}

#[test]
fn a_chain_that_passes_a_peer_twice_is_not_refused_for_its_own_queue() {
    let is_granted = [false, true].map(|is_same_session| {
        let mut bench = Bench::new();
        let [first, mut second] = [Span::new(0, 3), Span::new(3, 4)].map(|span| {
            let spec = bench.spec(4000, REPAIR);
            let (open, demand) =
                (spec.open.map(|open| Open { span, ..open }), Demand { max_queue_ms: 0.0, ..spec.demand });
            ReplicaSpec { open, demand, ..spec }
        });
        if is_same_session {
            second.id = ReplicaId { epoch: 2, ..first.id };
        }
        bench.give(node(1), &first).unwrap();
        bench.give(node(1), &second).is_some()
    });
    assert_eq!(is_granted, [false, true]);
}

#[test]
fn a_replay_that_is_still_arriving_counts_in_the_quote_for_the_next() {
    let back = Span::new(4, 8);
    let mut bench = Bench::holding(PEER, back);
    let [first, second] = [(); 2].map(|()| {
        let spec = bench.spec(ROWS, REPAIR);
        ReplicaSpec { open: spec.open.map(|open| Open { span: back, ..open }), ..spec }
    });
    bench.give(node(1), &first).unwrap();
    assert!(
        bench.give(node(2), &second).unwrap().queue_ms < 300,
        "rows that are only promised may never come"
    );
    let values = vec![0.0; MODEL.info().width];
    let hash = chain(first_hash(back.start), RunningHash(1), &values);
    bench.say(
        node(1),
        inputs(
            first.id,
            Rows { start: 0, prefixes: vec![RunningHash(1)].into(), values: values.into(), hash, drafts: 0 },
        ),
    );
    let queue_ms = bench.give(node(2), &second).unwrap().queue_ms;
    assert!(queue_ms > 800, "{queue_ms}");
}

#[test]
fn a_downlink_s_quotes_count_a_herd_before_its_rows_come_but_not_for_long_without_them() {
    let mut bench = Bench::new();
    let call = |bench: &mut Bench, client| {
        let mut spec = bench.spec(ROWS, REPAIR);
        (spec.open.as_mut().unwrap().span.start, spec.demand.rank) = (2, u64::MAX);
        bench.call_on(node(client), spec, 0)
    };
    let quotes = [1, 2, 3].map(|client| call(&mut bench, client));
    assert!(matches!(quotes, [Some(0), Some(9..=11), None]), "{quotes:?}");
    bench.wait(1.1);
    assert!(matches!(call(&mut bench, 4), Some(0..=4)));
}

#[test]
fn clients_that_replay_their_own_rows_share_the_downlink_and_are_told_when_their_shares_change() {
    let mut bench = Bench::new();
    let [first, _, third] = [1, 2, 3].map(|client| {
        let mut spec = bench.spec(ROWS, REPAIR);
        (spec.open.as_mut().unwrap().span.start, spec.demand.rank) = (2, u64::MAX);
        let status = bench.give(node(client), &spec).unwrap();
        let (values, hash) = (vec![1.0; MODEL.info().width].into(), first_hash(2));
        bench.say(node(client), inputs(spec.id, Rows { values, hash, ..tokens(1, 0..1) }));
        status.downlink_percent
    });
    let told = bench.wait(0.5).into_iter().find_map(|sent| match sent {
        (to, Message::Status(status)) if to == node(1) => Some(status.downlink_percent),
        _ => None,
    });
    assert!(matches!((first, third, told), (70..=85, 20..=28, Some(20..=28))), "{first} {third} {told:?}");
}
