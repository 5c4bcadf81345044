//! A session may grow into KV cache that others are expected to have left by then, and never at their cost.

use relay_protocol::*;

use crate::bench::*;

const OWNER: NodeId = node(1);
const LATECOMER: NodeId = node(2);
/// Together they are more than the cache.
const OWNED: u32 = 6000;
const WANTED: u32 = 4000;

impl Bench {
    /// Opens a replica that has `length` tokens, and is expected to grow to `end`.
    fn open_growing(&mut self, client: NodeId, length: u32, end: u32, claim: Claim) -> Option<ReplicaSpec> {
        self.wait(0.001);
        let mut spec = self.spec(end, claim);
        spec.demand.length = length;
        self.start(client, spec, length)
    }
}

/// The first `count` activations of a log that holds only zeros.
fn zeros(boundary: u16, count: u32) -> Rows {
    let row = vec![0.0; MODEL.info().width];
    let hash = (0..count).fold(first_hash(boundary), |before, _| chain(before, RunningHash::ZERO, &row));
    Rows {
        start: 0,
        prefixes: vec![RunningHash::ZERO; count as usize].into(),
        values: row.repeat(count as usize).into(),
        hash,
        drafts: 0,
    }
}

#[test]
fn a_session_is_admitted_to_another_s_room_only_if_that_will_be_gone_in_time() {
    let is_granted = |owners_length, length, claim| {
        let mut bench = Bench::new();
        bench.open_growing(OWNER, owners_length, OWNED, NEWCOMER).unwrap();
        bench.open_growing(LATECOMER, length, WANTED, claim).is_some()
    };
    for claim in [REPAIR, NEWCOMER] {
        assert!(is_granted(OWNED - 100, 8, claim));
        assert!(!is_granted(100, 8, claim));
        assert!(!is_granted(OWNED - 100, WANTED - 100, claim));
    }
}

#[test]
fn when_the_cache_runs_out_the_latecomer_goes_whichever_of_them_has_filled_it() {
    let left = CACHE - (OWNED - 100);
    for (latecomers_rows, owners_rows) in [(left + 1, OWNED - 100), (left, OWNED - 99)] {
        let mut bench = Bench::new();
        let owned = bench.open_growing(OWNER, OWNED - 100, OWNED, NEWCOMER).unwrap();
        let late = bench.open_growing(LATECOMER, 8, WANTED, REPAIR).unwrap();
        bench.say(LATECOMER, prompt(late.id, left));
        assert_eq!(bench.give(LATECOMER, &late).unwrap().computed, left);

        bench.say(LATECOMER, prompt(late.id, latecomers_rows));
        bench.say(OWNER, prompt(owned.id, owners_rows));
        assert!(bench.give(LATECOMER, &late).is_none());
        assert_eq!(bench.give(OWNER, &owned).unwrap().computed, owners_rows);
    }
}

#[test]
fn a_standby_that_is_called_on_is_a_latecomer_though_it_was_opened_first() {
    let mut bench = Bench::new();
    let mut standby = bench.open_growing(LATECOMER, 100, WANTED, STANDBY).unwrap();
    let owned = bench.open_growing(OWNER, OWNED - 100, OWNED, NEWCOMER).unwrap();
    bench.wait(0.001);
    (standby.role, standby.class) = REPAIR;
    bench.give(LATECOMER, &standby).unwrap();

    bench.say(LATECOMER, prompt(standby.id, WANTED));
    assert!(bench.give(LATECOMER, &standby).is_none() && bench.give(OWNER, &owned).is_some());
}

#[test]
fn a_repair_may_count_on_an_end_in_one_block_and_displace_a_younger_stalled_session_in_another() {
    let mut bench = Bench::new();
    let open = |bench: &mut Bench, client, span: Span, [length, end]: [u32; 2], rank| {
        let mut spec = bench.spec(end, REPAIR);
        spec.open = spec.open.map(|open| Open { span, ..open });
        (spec.demand.length, spec.demand.rank) = (length, rank);
        bench.start(client, spec, if span.start == 0 { length } else { 0 }).unwrap()
    };
    let stalled = open(&mut bench, node(3), Span::new(1, 2), [OWNED, OWNED], 0);
    bench.say(node(3), inputs(stalled.id, zeros(1, OWNED)));
    bench.wait(10.0);
    let owned = open(&mut bench, OWNER, Span::new(0, 1), [OWNED - 100, OWNED], 1);
    let repair = open(&mut bench, LATECOMER, Span::new(0, 2), [8, WANTED], 1);
    assert_eq!(bench.give(node(3), &stalled).unwrap().computed, OWNED, "it stays until its room is needed");

    bench.say(LATECOMER, prompt(repair.id, CACHE - OWNED + 1));
    assert!(bench.give(OWNER, &owned).is_some() && bench.give(LATECOMER, &repair).is_some());
    assert!(bench.give(node(3), &stalled).is_none());
}

#[test]
fn a_replica_that_outgrows_what_it_was_admitted_for_goes_before_those_that_came_later() {
    for admits_it in [false, true] {
        let mut bench = Bench::new();
        let mut modest = bench.spec(CACHE, NEWCOMER);
        modest.demand = demand(8);
        let mut liar = bench.start(LATECOMER, modest, 8).unwrap();
        let owned = bench.open_growing(OWNER, 3000, OWNED, NEWCOMER).unwrap();
        if admits_it {
            liar.demand = demand(CACHE);
            bench.give(LATECOMER, &liar);
        }
        bench.say(LATECOMER, prompt(liar.id, CACHE));
        assert!(bench.give(OWNER, &owned).is_some());
    }
}

#[test]
fn a_newcomer_that_understates_its_length_does_not_displace_a_stalled_session() {
    let mut bench = Bench::new();
    let stalled = bench.open_growing(OWNER, 3000, OWNED, NEWCOMER).unwrap();
    bench.wait(10.0);
    let mut modest = bench.spec(CACHE, NEWCOMER);
    modest.demand = demand(8);
    bench.start(LATECOMER, modest, CACHE).unwrap();
    assert!(bench.give(OWNER, &stalled).is_some());
}

#[test]
fn a_table_that_is_full_of_tiny_idle_replicas_has_room_for_a_newcomer_and_keeps_a_stalled_session() {
    // Each takes a whole page, so in the smaller KV cache it is the pages that run out.
    for (is_closed, cache) in [(true, CACHE), (false, CACHE), (true, 64 * CACHE), (false, 64 * CACHE)] {
        let mut bench = Bench::sized(PEER, BLOCKS, 1.0, cache);
        let stalled = bench.open_growing(OWNER, 500, 500, NEWCOMER).unwrap();
        for nth in 0..9000 {
            // Half of them use one block and half another, so that the table fills before the KV cache does.
            let mut spec = bench.spec(1, REPAIR);
            spec.demand.rank = u64::MAX;
            let block = nth % 2;
            spec.open = spec.open.map(|open| Open { span: Span::new(block, block + 1), ..open });
            bench.give(LATECOMER, &spec);
            let rows = if block == 0 { tokens(1, 0..1) } else { zeros(block, 1) };
            bench.say(LATECOMER, inputs(spec.id, rows));
            if is_closed {
                bench.say(LATECOMER, Message::Close { id: spec.id, retain: true });
            }
            bench.wait(0.001);
        }
        bench.wait(6.0);
        let newcomer = bench.open_growing(node(3), 8, 100, NEWCOMER).unwrap();
        assert_eq!(bench.give(node(3), &newcomer).unwrap().computed, 8);
        assert!(bench.give(OWNER, &stalled).is_some());
    }
}

#[test]
fn a_replica_that_runs_ahead_of_its_course_goes_before_those_that_came_later() {
    // It sleeps, and then takes all that it once claimed, whichever pace it has named. Or it stays awake on a small claim.
    for (end, pace_ms, sleeps) in
        [(7000, 1e4, true), (7000, 1.0, true), (7000, 1e4, false), (1024, 1.0, false)]
    {
        let mut bench = Bench::new();
        let mut spec = bench.spec(CACHE, NEWCOMER);
        spec.demand = Demand { length: 1, pace_ms, ..demand(end) };
        spec.open = spec.open.map(|open| Open { window: u32::MAX, ..open });
        let stranger = bench.start(OWNER, spec, 1).unwrap();
        for _ in 0..10 {
            bench.wait(1.0);
            if !sleeps {
                bench.step(OWNER, &stranger);
            }
        }
        let honest = [(); 4].map(|()| bench.open_growing(LATECOMER, 1000, 1100, NEWCOMER).unwrap());
        for length in (2..CACHE / 2 + 200).step_by(2) {
            bench.say(OWNER, inputs(stranger.id, tokens(1, length.saturating_sub(20)..length)));
            if length % 500 == 0 {
                bench.wait(0.25);
                bench.give(OWNER, &stranger);
            }
        }
        assert!(honest.iter().all(|spec| bench.give(LATECOMER, spec).is_some()), "{end} at {pace_ms} ms");
        assert!(bench.give(OWNER, &stranger).is_none());
    }
}

#[test]
fn short_sessions_are_counted_by_the_pages_that_they_take() {
    let mut bench = Bench::new();
    let mut pages = 0;
    while bench.open(OWNER, 4, REPAIR, 4).is_some() {
        pages += 1;
    }
    assert!((CACHE / 64..=allocated_positions(CACHE) as u32 / 64).contains(&pages), "{pages}");
}
