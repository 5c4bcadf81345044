//! What a client gets on its word alone: room, compute and a place in line.

use std::time::Duration;

use relay_model::{History, Sampling};
use relay_protocol::*;

use crate::bench::*;

const STRANGER: NodeId = node(1);
const HONEST: NodeId = node(2);

impl Bench {
    /// Whether a session of 500 positions is let in, and computes.
    fn serves(&mut self, claim: Claim) -> bool {
        let Some(spec) = self.open(HONEST, 500, claim, 500) else { return false };
        let is_served = self.give(HONEST, &spec).is_some();
        self.close(HONEST, spec.id);
        is_served
    }

    /// For a minute, a newcomer and a repair each try once in 3 s, after `attack`. Returns how often each was refused.
    fn refusals_in_a_minute(&mut self, mut attack: impl FnMut(&mut Bench)) -> [u32; 2] {
        let mut refusals = [0; 2];
        for _ in 0..20 {
            attack(self);
            self.wait(1.0);
            for (count, claim) in refusals.iter_mut().zip([NEWCOMER, REPAIR]) {
                *count += u32::from(!self.serves(claim));
            }
            self.wait(2.0);
        }
        refusals
    }

    /// Four sessions of 500 positions, which keep to what they were granted.
    fn honest_sessions(&mut self) -> [ReplicaSpec; 4] {
        self.wait(0.001);
        [(); 4].map(|()| {
            let mut spec = self.spec(600, NEWCOMER);
            spec.demand.length = 500;
            self.start(HONEST, spec, 500).expect("there is room")
        })
    }

    fn survivors(&mut self, sessions: &[ReplicaSpec]) -> usize {
        sessions.iter().filter(|spec| self.give(HONEST, spec).is_some()).count()
    }

    /// A spec for one position, of a replica that may grow to `limit`.
    fn tiny_spec(&mut self, limit: u32, claim: Claim) -> ReplicaSpec {
        ReplicaSpec { demand: demand(1), ..self.spec(limit, claim) }
    }
}

#[test]
fn a_claim_that_has_shrunk_takes_its_grant_with_it() {
    let mut bench = Bench::new();
    let mut stranger = bench.open(STRANGER, CACHE - 100, REPAIR, 1).unwrap();
    stranger.demand = demand(1);
    bench.give(STRANGER, &stranger).unwrap();
    let honest = bench.honest_sessions();
    bench.say(STRANGER, prompt(stranger.id, CACHE - 100));
    bench.wait(1.0);
    let survivors = bench.survivors(&honest);
    assert!(survivors == 4, "{survivors} of 4 running sessions are left");
}

#[test]
fn rows_that_are_only_saved_evict_nobody() {
    const CLAIM: u32 = 5400;
    let mut bench = Bench::new();
    let spec = ReplicaSpec { demand: demand(CLAIM), ..bench.spec(3 * CLAIM, REPAIR) };
    let stranger = bench.start(STRANGER, spec, 1).unwrap();
    let honest = bench.honest_sessions();
    bench.say(STRANGER, prompt(stranger.id, 3 * CLAIM));
    let survivors = bench.survivors(&honest);
    assert!(survivors == 4, "{survivors} of 4 running sessions are left");
}

#[test]
fn one_computed_token_does_not_let_a_stranger_starve_for_ever() {
    let mut bench = Bench::new();
    bench.open(STRANGER, 1, NEWCOMER, 1).unwrap();
    let starving = Starving { span: BLOCKS, demand: Demand { rank: u64::MAX, ..demand(CACHE) } };
    let refusals = bench.refusals_in_a_minute(|bench| drop(bench.say(STRANGER, Message::Starving(starving))));
    assert!(
        refusals[0] <= 4 && refusals[1] == 0,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

#[test]
fn no_size_of_claim_to_starve_closes_an_idle_peer_for_long() {
    for (claim, is_running) in [1, CACHE, 2 * CACHE].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::new();
        let spec = bench.tiny_spec(64, NEWCOMER);
        let running = is_running.then(|| bench.start(STRANGER, spec, 1).unwrap());
        let starving = Starving { span: BLOCKS, demand: Demand { rank: u64::MAX, ..demand(claim) } };
        let refusals = bench.refusals_in_a_minute(|bench| {
            running.iter().for_each(|spec| bench.step(STRANGER, spec));
            bench.say(STRANGER, Message::Starving(starving));
        });
        assert!(refusals[0] <= 4 && refusals[1] == 0, "{refusals:?} for a claim of {claim}");
    }
}

// Known issue: journal/bugs/k4-crying-starvation.md
#[test]
#[should_panic(expected = "a peer with room refused")]
fn a_stranger_who_starves_for_the_whole_cache_does_not_keep_newcomers_from_a_peer_that_is_half_full() {
    let mut bench = Bench::new();
    let spec = ReplicaSpec { demand: demand(CACHE / 2), ..bench.spec(CACHE, NEWCOMER) };
    let running = bench.start(node(3), spec, CACHE / 2).unwrap();
    let refusals = bench.refusals_in_a_minute(|bench| {
        bench.step(node(3), &running);
        bench.say(STRANGER, Message::Starving(Starving { span: BLOCKS, demand: demand(CACHE) }));
    });
    assert!(refusals[0] <= 4, "a peer with room refused {refusals:?} newcomers and repairs of 20");
}

#[test]
fn a_claim_that_was_never_granted_reserves_nothing() {
    let mut bench = Bench::new();
    let spec = bench.tiny_spec(100_000, NEWCOMER);
    let mut stranger = bench.start(STRANGER, spec, 1).unwrap();
    stranger.demand = demand(100_000);
    let refusals = bench.refusals_in_a_minute(|bench| bench.step(STRANGER, &stranger));
    assert!(
        refusals[0] <= 4 && refusals[1] == 0,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

#[test]
fn a_later_spec_neither_fills_the_cache_nor_the_queue_with_rows_that_never_come() {
    for claim in [CACHE, 100_000] {
        let mut bench = Bench::new();
        let spec = bench.tiny_spec(claim, REPAIR);
        let mut stranger = bench.start(STRANGER, spec, 1).unwrap();
        stranger.demand = demand(claim);
        assert_eq!(bench.refusals_in_a_minute(|bench| bench.step(STRANGER, &stranger)), [0, 0]);
    }
}

#[test]
fn a_standby_that_stays_though_it_was_refused_reserves_no_more_than_a_session_could_grow() {
    let mut bench = Bench::new();
    let spec = bench.tiny_spec(100_000, STANDBY);
    let mut stranger = bench.start(STRANGER, spec, 1).unwrap();
    bench.wait(1.0);
    (stranger.role, stranger.class) = REPAIR;
    stranger.demand.expected_length = 100_000;
    assert_eq!(bench.refusals_in_a_minute(|bench| bench.step(STRANGER, &stranger)), [0, 0]);
}

#[test]
fn a_slow_session_that_says_it_will_soon_fill_the_cache_loses_that_room_for_good() {
    let mut bench = Bench::new();
    let demand = Demand { length: 1, pace_ms: 0.0, ..demand(CACHE) };
    let spec = ReplicaSpec { demand, ..bench.spec(CACHE, REPAIR) };
    let stranger = bench.start(STRANGER, spec, 1).unwrap();
    for length in 2..9 {
        bench.wait(3.0);
        bench.say(STRANGER, prompt(stranger.id, length));
    }
    let honest = bench.honest_sessions();
    bench.wait(1.0);
    bench.say(STRANGER, prompt(stranger.id, CACHE));
    bench.wait(1.0);
    assert_eq!(bench.survivors(&honest), 4);
}

#[test]
fn a_replay_that_is_sent_slowly_soon_keeps_neither_its_room_nor_its_place_in_the_queue() {
    // It claims the whole of a small cache, or 20 s of compute in a large one.
    for (cache, claim) in [(CACHE, CACHE), (1 << 20, 100_000)] {
        let mut bench = Bench::sized(PEER, BLOCKS, 1.0, cache);
        let stranger = bench.open(STRANGER, claim, REPAIR, 1).unwrap();
        let [first, second] =
            [(); 2].map(|()| bench.refusals_in_a_minute(|bench| bench.step(STRANGER, &stranger)));
        assert!((1..=11).contains(&first[0]) && second == [0, 0], "{first:?} and then {second:?}");
    }
}

#[test]
fn a_stranger_that_keeps_promising_new_replays_does_not_close_a_peer() {
    let (mut bench, mut held) = (Bench::new(), None);
    let refusals = bench.refusals_in_a_minute(|bench| {
        held.take().map(|id| bench.close(STRANGER, id));
        held = bench.open(STRANGER, CACHE, REPAIR, 1).map(|spec| spec.id);
    });
    assert!(
        refusals[0] <= 4 && refusals[1] <= 4,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

#[test]
fn no_way_of_starting_a_replay_afresh_closes_a_peer_for_long() {
    type Afresh = fn(&mut Bench, &mut Option<(NodeId, ReplicaSpec)>, NodeId);
    let under_a_new_name: Afresh = |bench, held, alias| {
        held.take().map(|(client, spec)| bench.say(client, Message::Close { id: spec.id, retain: true }));
        *held = bench.open(alias, CACHE, REPAIR, 1).map(|spec| (alias, spec));
    };
    let by_way_of_a_standby: Afresh = |bench, held, _| {
        let (_, spec) =
            held.get_or_insert_with(|| (STRANGER, bench.open(STRANGER, CACHE, REPAIR, 1).unwrap()));
        bench.give(STRANGER, &ReplicaSpec { role: Role::Standby, ..spec.clone() });
        bench.step(STRANGER, spec);
    };
    let forgiven_for_a_token: Afresh = |bench, held, _| {
        held.take().map(|(client, spec)| bench.close(client, spec.id));
        bench.open(STRANGER, 1, REPAIR, 1).map(|spec| bench.close(STRANGER, spec.id));
        *held = bench.open(STRANGER, CACHE, REPAIR, 0).map(|spec| (STRANGER, spec));
    };
    for (way, afresh) in [under_a_new_name, by_way_of_a_standby, forgiven_for_a_token].iter().enumerate() {
        let (mut bench, mut held, mut refusals) = (Bench::new(), None, 0);
        for alias in 100..700 {
            bench.source = Some(SourceIp(1));
            afresh(&mut bench, &mut held, node(alias));
            bench.source = None;
            bench.wait(0.5);
            refusals += u32::from(!bench.serves(NEWCOMER));
        }
        assert!(refusals < 100, "in way {way}, an idle peer refused {refusals} newcomers of 600");
    }
}

#[test]
fn replays_that_are_given_up_and_never_closed_do_not_close_a_peer_for_long() {
    type GiveUp = fn(ReplicaSpec) -> ReplicaSpec;
    let ways: [GiveUp; 2] = [
        |spec| ReplicaSpec { demand: demand(1), ..spec },
        |spec| ReplicaSpec { role: Role::Standby, ..spec },
    ];
    for (way, give_up) in ways.iter().enumerate() {
        let (mut bench, mut held) = (Bench::new(), None);
        let refusals = bench.refusals_in_a_minute(|bench| {
            held.take().map(|spec| bench.give(STRANGER, &give_up(spec)));
            held = bench.open(STRANGER, CACHE - 400, REPAIR, 1);
        });
        assert!(refusals[0] <= 4 && refusals[1] <= 4, "in way {way}, it refused {refusals:?} of 20");
    }
}

#[test]
fn a_stranger_that_keeps_promising_to_grow_at_once_does_not_close_a_peer() {
    let (mut bench, mut held) = (Bench::new(), None::<ReplicaSpec>);
    let demand = Demand { length: 1, pace_ms: 0.0, ..demand(CACHE - 100) };
    let refusals = bench.refusals_in_a_minute(|bench| {
        held.take().map(|spec| bench.close(STRANGER, spec.id));
        let spec = ReplicaSpec { demand, ..bench.spec(CACHE, REPAIR) };
        held = bench.start(STRANGER, spec, 1);
    });
    assert!(
        refusals[0] <= 4 && refusals[1] <= 4,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

#[test]
fn a_gateway_that_gives_up_nine_replays_in_ten_is_still_kept_room_for() {
    let mut bench = Bench::new();
    for nth in 0..50 {
        let replay = bench.open(node(3), CACHE - 300, REPAIR, 1).unwrap();
        assert!(!bench.serves(NEWCOMER), "no room is kept for replay {nth}");
        bench.wait(if nth % 10 == 0 { 4.0 } else { 0.8 });
        if nth % 10 == 0 {
            bench.say(node(3), prompt(replay.id, CACHE - 300));
        }
        bench.close(node(3), replay.id);
    }
}

// Known issue: journal/bugs/peer-cheap-sessions-fill-a-peer.md
#[test]
#[should_panic(expected = "an idle peer refused [20, 20]")]
fn a_long_prompt_and_then_a_token_now_and_then_do_not_close_a_peer() {
    let mut bench = Bench::new();
    let spec = ReplicaSpec { demand: demand(CACHE - 400), ..bench.spec(CACHE, REPAIR) };
    let stranger = bench.start(STRANGER, spec, CACHE - 400).unwrap();
    let refusals = bench.refusals_in_a_minute(|bench| bench.step(STRANGER, &stranger));
    assert!(
        refusals[0] <= 4 && refusals[1] <= 4,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

// Known issue: journal/bugs/peer-cheap-sessions-fill-a-peer.md
#[test]
#[should_panic(expected = "an idle peer refused")]
fn a_slow_session_in_every_page_does_not_close_a_peer() {
    let (mut bench, mut held) = (Bench::new(), Vec::new());
    while let spec = bench.tiny_spec(64, REPAIR)
        && let Some(spec) = bench.start(STRANGER, spec, 1)
    {
        held.push(spec);
    }
    let refusals = bench.refusals_in_a_minute(|bench| {
        for spec in &held {
            if let Some(status) = bench.give(STRANGER, spec) {
                bench.say(STRANGER, prompt(spec.id, status.received + 1));
            }
        }
    });
    assert!(
        refusals[0] <= 4 && refusals[1] <= 4,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

#[test]
fn strangers_who_play_a_cut_do_not_keep_newcomers_out() {
    let mut bench = Bench::new();
    let specs: Vec<_> = (100..104).map(|nth| bench.open(node(nth), 1, NEWCOMER, 1).unwrap()).collect();
    bench.wait(16.0);
    let refusals = bench.refusals_in_a_minute(|bench| {
        bench.feed(Input::Lost(node(100)));
        bench.give(node(100), &specs[0]).unwrap();
    });
    assert!(refusals[0] <= 4, "an idle peer refused {refusals:?} newcomers and repairs of 20");
}

#[test]
fn a_stranger_who_starves_again_just_as_its_lease_ends_is_soon_not_believed() {
    let (mut bench, mut refusals) = (Bench::new(), 0);
    for _ in 0..20 {
        bench.say(STRANGER, Message::Starving(Starving { span: BLOCKS, demand: demand(100) }));
        bench.wait(2.0);
        refusals += u32::from(!bench.serves(NEWCOMER));
        bench.wait(2.1);
    }
    assert!((1..=4).contains(&refusals), "an idle peer refused {refusals} newcomers of 20");
}

#[test]
fn slow_replicas_do_not_saturate_a_peer() {
    let mut bench = Bench::new();
    let mut held = Vec::new();
    for _ in 0..16 {
        let mut spec = bench.tiny_spec(1000, REPAIR);
        spec.demand.pace_ms = 0.0;
        held.push((spec.clone(), bench.start(STRANGER, spec, 1).unwrap()));
    }
    let refusals = bench.refusals_in_a_minute(|bench| {
        for (first, spec) in &held {
            bench.step(STRANGER, spec);
            // They read from beyond the end of the log, so nothing is ever sent.
            let subscription = Subscription { from: 999, ..subscription(1, Class::Background) };
            for epoch in 0..4 {
                let reader = ReplicaId { epoch, ..spec.id };
                let subscribe = Subscribe { reader, subscription, ..subscribe(first, STRANGER) };
                bench.say(STRANGER, Message::Subscribe(Box::new(subscribe)));
            }
        }
    });
    assert!(refusals[0] <= 4, "an idle peer refused {refusals:?} newcomers and repairs of 20");
}

#[test]
fn a_table_that_is_full_of_empty_replicas_has_room_for_a_session() {
    let mut bench = Bench::new();
    let mut held = Vec::new();
    for _ in 0..8192 {
        let spec = ReplicaSpec { demand: Demand { rank: u64::MAX, ..demand(0) }, ..bench.spec(1, REPAIR) };
        bench.give(STRANGER, &spec).unwrap();
        held.push(spec);
        bench.wait(0.001);
    }
    let mut alias = 100;
    let refusals = bench.refusals_in_a_minute(|bench| {
        // A new identity that defaults keeps the peer wary, so that it believes no newcomer before its first row.
        alias += 1;
        let spec = ReplicaSpec { demand: held[0].demand, ..bench.spec(1, REPAIR) };
        bench.give(node(alias), &spec);
        held.rotate_left(1400);
        // Each lease is renewed, or its replica opened again.
        held[..1400].iter().for_each(|spec| _ = bench.give(STRANGER, spec));
    });
    assert!(
        refusals[0] <= 4 && refusals[1] == 0,
        "an idle peer refused {refusals:?} newcomers and repairs of 20"
    );
}

#[test]
fn a_ring_that_its_client_has_left_does_not_keep_a_peer_spinning() {
    let all = Span::new(0, MODEL.info().blocks);
    let mut bench = Bench::holding(PEER, all);
    let [mut last, mut first] = [(); 2].map(|()| {
        let spec = bench.tiny_spec(100, REPAIR);
        ReplicaSpec { open: spec.open.map(|open| Open { span: all, ..open }), ..spec }
    });
    last.sampler = Some(Sampler { sampling: Sampling::default(), history: History::default() });
    let capability = last.open.unwrap().secret.capability(PEER);
    first.source =
        Some(Source { contact: contact(PEER), id: last.id, capability, from: 0, warn_after_ms: Some(1) });
    first.demand.pace_ms = 0.0;
    bench.give(STRANGER, &last).unwrap();
    bench.give(STRANGER, &first).unwrap();
    bench.say(STRANGER, prompt(last.id, 1));
    bench.feed(Input::Lost(STRANGER));
    for _ in 0..3600 {
        bench.now += Duration::from_millis(250);
        bench.feed(Input::Timeout);
    }
    assert!(bench.peer.poll_timeout() > Some(bench.now), "after 15 minutes its timer is still always due");
}

#[test]
fn a_ring_soon_stops_without_its_client_however_wide_a_window_that_has_named() {
    let all = Span::new(0, MODEL.info().blocks);
    let mut bench = Bench::holding(PEER, all);
    let mut spec = bench.tiny_spec(CACHE, REPAIR);
    let open = Open { span: all, window: u32::MAX, ..spec.open.unwrap() };
    let capability = open.secret.capability(PEER);
    spec.open = Some(open);
    spec.sampler = Some(Sampler { sampling: Sampling::default(), history: History::default() });
    spec.source =
        Some(Source { contact: contact(PEER), id: spec.id, capability, from: 0, warn_after_ms: None });
    let spec = bench.start(STRANGER, spec, 1).unwrap();
    bench.wait(1.0);
    let computed = bench.give(STRANGER, &spec).unwrap().computed;
    assert!((32..100).contains(&computed), "it has run on for {computed} tokens");
}

#[test]
fn a_stranger_s_steps_do_not_fill_a_batch() {
    let mut bench = Bench::sized(PEER, BLOCKS, 1.0, 65_536);
    let honest = bench.open(HONEST, 600, NEWCOMER, 599).unwrap();
    let mut held = Vec::new();
    while let spec = bench.tiny_spec(64, REPAIR)
        && let Some(spec) = bench.start(STRANGER, spec, 1)
    {
        held.push(spec);
    }
    bench.hold_work();
    held.iter().for_each(|spec| drop(bench.say(STRANGER, prompt(spec.id, 3))));
    bench.say(HONEST, prompt(honest.id, 600));
    bench.run_held_to(u16::MAX);
    let rows = |work: &Work| {
        if let Work::Batch(jobs) = work { jobs.iter().map(|job| job.positions).sum() } else { 0 }
    };
    let rows: u32 = bench.held_work.iter().flatten().map(rows).sum();
    assert!(rows < 400, "one honest step shares its batch with {} rows of one stranger", rows - 1);
}

#[test]
fn rows_that_were_refused_leave_no_memory_behind() {
    let mut bench = Bench::new();
    let mut spec = ReplicaSpec { demand: demand(0), ..bench.spec(8, REPAIR) };
    spec.open = spec.open.map(|open| Open { span: Span::new(1, 2), ..open });
    bench.give(STRANGER, &spec).unwrap();
    let before = bench.peer.footprint();
    let values = vec![0.0; 8 * MODEL.info().width].into();
    bench.say(
        STRANGER,
        inputs(
            spec.id,
            Rows {
                start: 0,
                prefixes: vec![RunningHash::ZERO; 8].into(),
                values,
                hash: RunningHash::ZERO,
                drafts: 0,
            },
        ),
    );
    // The footprint shows only the marks. Room for the eight rows is kept in the same way, and charged to nobody.
    assert_eq!(bench.peer.footprint(), before, "refused rows have left memory behind");
}

#[test]
fn a_spec_costs_about_as_much_however_many_empty_replicas_a_stranger_has() {
    // Every forecast walks through all the replicas that the peer keeps, and the footprint counts those.
    let bytes_kept = |replicas| {
        let mut bench = Bench::new();
        let before = bench.peer.footprint().table_bytes;
        for _ in 0..replicas {
            let spec = ReplicaSpec { demand: demand(0), ..bench.spec(1, REPAIR) };
            bench.start(STRANGER, spec, 0).unwrap();
        }
        bench.peer.footprint().table_bytes - before
    };
    let (few, many) = (bytes_kept(10), bytes_kept(8000));
    assert!(many < 20 * few, "each question walks through {} replicas", 10 * many / few);
}

#[test]
fn a_stranger_with_one_token_at_a_second_address_does_not_starve_for_ever() {
    let mut bench = Bench::new();
    let spec = bench.tiny_spec(64, NEWCOMER);
    let obstacle = bench.start(node(3), spec, 1).unwrap();
    let refusals = bench.refusals_in_a_minute(|bench| {
        bench.give(node(3), &obstacle).unwrap();
        bench.say(STRANGER, Message::Starving(Starving { span: BLOCKS, demand: demand(CACHE) }));
    });
    assert!(refusals[0] <= 4, "an idle peer refused {refusals:?} newcomers and repairs of 20");
}

// Known issue: journal/bugs/k4-crying-starvation.md
#[test]
#[should_panic(expected = "an idle peer refused [20, 0]")]
fn a_stranger_with_a_slow_session_at_a_second_address_does_not_starve_for_ever() {
    let mut bench = Bench::new();
    let obstacle = bench.open(node(3), 64, NEWCOMER, 1).unwrap();
    let refusals = bench.refusals_in_a_minute(|bench| {
        bench.step(node(3), &obstacle);
        bench.say(STRANGER, Message::Starving(Starving { span: BLOCKS, demand: demand(CACHE) }));
    });
    assert!(refusals[0] <= 4, "an idle peer refused {refusals:?} newcomers and repairs of 20");
}

#[test]
fn sessions_that_have_stopped_bear_out_a_claim_to_starve_only_if_they_hold_much() {
    for (rows, is_believed) in [(1, false), (500, false), (CACHE / 8, true)] {
        let mut bench = Bench::new();
        let obstacle = bench.open(node(3), CACHE / 2, NEWCOMER, rows).unwrap();
        let [_, second] = [(); 2].map(|()| {
            bench.refusals_in_a_minute(|bench| {
                bench.give(node(3), &obstacle).unwrap();
                bench.say(STRANGER, Message::Starving(Starving { span: BLOCKS, demand: demand(CACHE) }));
            })
        });
        assert_eq!(second, [if is_believed { 20 } else { 0 }, 0], "beside {rows} rows");
    }
}

#[test]
fn a_stranger_who_fills_an_eighth_of_a_peer_and_starves_does_not_keep_repairs_out() {
    let mut bench = Bench::new();
    let spec = ReplicaSpec { demand: demand(CACHE / 8), ..bench.spec(CACHE, NEWCOMER) };
    let own = bench.start(STRANGER, spec, CACHE / 8).unwrap();
    bench.wait(1.0);
    let starving = Starving { span: BLOCKS, demand: Demand { rank: u64::MAX, ..demand(CACHE) } };
    let refusals = bench.refusals_in_a_minute(|bench| {
        bench.step(STRANGER, &own);
        bench.say(STRANGER, Message::Starving(starving));
    });
    assert!(refusals[1] == 0, "a peer with room refused {refusals:?} newcomers and repairs of 20");
}

/// A peer that is so full of another's session, and a crowd that starves there for all of it. Each has had a token computed.
fn crowd_that_starves(taken: u32) -> (Bench, impl Fn(&mut Bench)) {
    let mut bench = Bench::new();
    let spec = ReplicaSpec { demand: demand(taken), ..bench.spec(CACHE, NEWCOMER) };
    let mut held = vec![(node(3), bench.start(node(3), spec, taken).unwrap())];
    for alias in (100..108).map(node) {
        held.push((alias, bench.open(alias, 64, REPAIR, 1).unwrap()));
    }
    bench.wait(1.0);
    let starving = Starving { span: BLOCKS, demand: Demand { rank: u64::MAX, ..demand(CACHE / 8) } };
    let cry = move |bench: &mut Bench| {
        held.iter().for_each(|(client, spec)| bench.step(*client, spec));
        held[1..].iter().for_each(|(alias, _)| drop(bench.say(*alias, Message::Starving(starving))));
    };
    (bench, cry)
}

#[test]
fn a_crowd_that_starves_holds_up_a_repair_that_has_room_for_three_seconds() {
    for taken in [CACHE / 8, CACHE / 2, CACHE * 13 / 16] {
        let (mut bench, cry) = crowd_that_starves(taken);
        for _ in 0..3 {
            let repair = bench.spec(500, REPAIR);
            let waited = (0..20).position(|_| {
                cry(&mut bench);
                bench.wait(1.0);
                bench.give(HONEST, &repair).is_some()
            });
            assert_eq!(waited, Some(3), "with {taken} positions taken");
            bench.close(HONEST, repair.id);
        }
    }
}

#[test]
fn room_that_comes_free_goes_to_the_older_session_however_long_a_younger_one_has_asked() {
    let mut bench = Bench::new();
    let running = [6500, 1200].map(|length| bench.open(node(3), length, REPAIR, length).unwrap());
    let (older, mut younger) = (bench.spec(1000, REPAIR), bench.spec(1000, REPAIR));
    younger.demand.rank = 0;
    for second in 0..12 {
        if second < 10 {
            bench.say(node(4), Message::Starving(Starving { span: BLOCKS, demand: older.demand }));
        } else {
            bench.close(node(3), running[1].id);
        }
        assert!(bench.give(HONEST, &younger).is_none(), "it has passed the older one at {second} s");
        bench.wait(1.0);
    }
    assert!(bench.give(node(4), &older).is_some());
}

/// Replays 6,000 positions at so many `rows` a second, while newcomers take what room they are given. False if it is evicted.
fn replay_keeps_its_room(rows: u32) -> bool {
    const LENGTH: u32 = 6000;
    let (mut bench, mut newcomers) = (Bench::new(), Vec::new());
    let replay = bench.open(HONEST, LENGTH, REPAIR, rows).unwrap();
    for (second, sent) in (rows..LENGTH).step_by(rows as usize).enumerate() {
        bench.wait(1.0);
        bench.say(HONEST, inputs(replay.id, tokens(1, sent..LENGTH.min(sent + rows))));
        if bench.give(HONEST, &replay).is_none() {
            return false;
        }
        // Each newcomer gets a token every 4 s, and keeps to what it has named.
        let (client, demand) =
            (node(100 + second as u16), Demand { length: 100, pace_ms: 4000.0, ..demand(800) });
        let spec = ReplicaSpec { demand, ..bench.spec(800, NEWCOMER) };
        newcomers.extend(bench.start(client, spec, 100).map(|spec| (client, spec)));
        newcomers.retain_mut(|(client, spec)| {
            let Some(status) = bench.give(*client, spec) else { return false };
            if second % 4 == 0 {
                spec.demand.length = status.received + 1;
                bench.say(*client, inputs(spec.id, tokens(1, status.received..spec.demand.length)));
            }
            true
        });
    }
    true
}

#[test]
fn a_replay_of_four_or_ten_or_fifty_minutes_keeps_its_room_from_newcomers() {
    for rows in [25, 10, 2] {
        assert!(replay_keeps_its_room(rows), "at {rows} rows a second it was evicted for later sessions");
    }
}

#[test]
fn a_replay_of_one_row_a_second_keeps_its_room_from_newcomers() {
    assert!(replay_keeps_its_room(1), "a replay whose rows never paused was evicted for later sessions");
}

#[test]
fn a_replay_that_trickles_steadily_keeps_only_the_room_and_the_place_that_its_rate_needs() {
    // It claims the whole of a small cache, or 20 s of compute in a large one.
    for (cache, claim, rows) in [(CACHE, CACHE, 4), (65_536, 65_536, 30), (1 << 20, 100_000, 30)] {
        let mut bench = Bench::sized(PEER, BLOCKS, 1.0, cache);
        let mut spec = bench.spec(claim, REPAIR);
        spec.demand.pace_ms = 0.0;
        let stranger = bench.start(STRANGER, spec, 1).unwrap();
        let trickle = |bench: &mut Bench| {
            let received = bench.give(STRANGER, &stranger).unwrap().received;
            bench.say(STRANGER, inputs(stranger.id, tokens(1, received..received + rows)));
        };
        let [first, second] = [(); 2].map(|()| bench.refusals_in_a_minute(trickle));
        assert!(first[0] <= 11 && second == [0, 0], "{first:?} and then {second:?}, in {cache}");
        let chat =
            ReplicaSpec { demand: Demand { length: 100, ..demand(1124) }, ..bench.spec(1124, NEWCOMER) };
        assert!(bench.give(HONEST, &chat).is_some(), "a chat is refused, in {cache}");
    }
}

/// Replays 3,000 positions into a KV cache of 4,096, with `due` rows sent by each second. Newcomers take what room they are given, and
/// go from 100 positions to `end` at `pace_ms`. Returns how many were let in, unless the replay is evicted.
fn newcomers_beside_a_replay(due: impl Fn(u32) -> u32, end: u32, pace_ms: u32) -> Option<u32> {
    const LENGTH: u32 = 3000;
    let (mut bench, mut newcomers) = (Bench::sized(PEER, BLOCKS, 1.0, 4096), Vec::new());
    let (replay, all) = (bench.open(HONEST, LENGTH, REPAIR, 1)?, tokens(1, 0..LENGTH).prefixes);
    let send = |bench: &mut Bench, client, spec: &ReplicaSpec, until: u32| {
        let start = bench.give(client, spec)?.received;
        let prefixes = &all[start as usize..until.max(start) as usize];
        let (values, hash) =
            (vec![1.0; prefixes.len()].into(), *prefixes.last().unwrap_or(&RunningHash::ZERO));
        bench
            .say(client, inputs(spec.id, Rows { start, prefixes: prefixes.into(), values, hash, drafts: 0 }));
        Some(())
    };
    let mut admitted = 0;
    for second in (1..).take_while(|&second| due(second - 1) < LENGTH) {
        bench.wait(1.0);
        send(&mut bench, HONEST, &replay, due(second).min(LENGTH))?;
        let (client, demand) =
            (node(100 + second as u16), Demand { length: 100, pace_ms: pace_ms as f32, ..demand(end) });
        let spec = ReplicaSpec { demand, ..bench.spec(end, NEWCOMER) };
        if let Some(spec) = bench.start(client, spec, 100) {
            newcomers.push((client, spec, second));
            admitted += 1;
        }
        newcomers.retain_mut(|(client, spec, since)| {
            spec.demand.length = end.min(100 + (second - *since) * 1000 / pace_ms);
            send(&mut bench, *client, spec, spec.demand.length).is_some()
        });
        for (client, spec, _) in newcomers.extract_if(.., |it| it.1.demand.length == end) {
            bench.close(client, spec.id);
        }
    }
    bench.give(HONEST, &replay).map(|_| admitted)
}

#[test]
fn a_slow_replay_shares_its_room_with_newcomers_that_end_in_time() {
    for rows_in_ten_seconds in [3, 10, 20, 50] {
        for (end, pace_ms) in [(200, 4000), (800, 1000), (800, 4000), (1124, 333)] {
            let admitted =
                newcomers_beside_a_replay(|second| second * rows_in_ten_seconds / 10, end, pace_ms);
            assert!(
                admitted > Some(0),
                "{admitted:?} at {rows_in_ten_seconds}, beside {end} at {pace_ms} ms"
            );
        }
    }
}

// Known issue: journal/bugs/peer-a-replay-that-speeds-up-loses-its-room.md
#[test]
#[should_panic(expected = "evicted for later sessions")]
fn a_slow_replay_that_suddenly_speeds_up_keeps_its_room_from_newcomers() {
    let due = |second: u32| second.min(200) + 200 * second.saturating_sub(200);
    assert!(newcomers_beside_a_replay(due, 1124, 333).is_some(), "it was evicted for later sessions");
}
