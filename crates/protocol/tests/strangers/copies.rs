//! A standby needs only memory for a copy of its inputs, and nobody can take all of that.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::false_adverts::signed;
use crate::swarm::*;
use crate::watch::*;

const SMALL_CACHE: u32 = 2048;
const MOST_ROWS: u32 = SAVED_ROWS_PER_POSITION as u32 * SMALL_CACHE;
const TENANT: NodeId = node(9);
const LENGTH: u32 = 300;

impl Bench {
    /// Opens a session that leaves room in the KV cache for a repair, and none for a standby.
    fn take_tenant(&mut self) -> ReplicaSpec {
        let Advert { span, cache_positions, .. } = **self.peer.advert();
        let mut spec = self.spec(cache_positions / 4 * 3, REPAIR);
        spec.open.as_mut().unwrap().span = span;
        self.start(TENANT, spec, cache_positions / 4 * 3).unwrap()
    }

    /// The inputs that a replica has, and the positions that it has computed.
    fn progress(&mut self, spec: &ReplicaSpec) -> Option<(u32, u32)> {
        self.give(CLIENT, spec).map(|status| (status.received, status.computed))
    }

    /// Closes a replica, and returns the spec of one that goes on from it.
    fn successor(&mut self, id: ReplicaId, span: Span, claim: Claim) -> ReplicaSpec {
        self.say(CLIENT, Message::Close { id, retain: true });
        let (spec, parent) =
            (self.spec(LENGTH + 1, claim), Some(Parent { id, positions: LENGTH, is_kept: false }));
        ReplicaSpec { open: spec.open.map(|open| Open { span, parent, ..open }), ..spec }
    }
}

fn small_peer() -> Bench {
    Bench::sized(PEER, BLOCKS, 1.0, SMALL_CACHE)
}

/// A peer, its tenant, and a copy that it has not computed.
fn cold_copy() -> (Bench, ReplicaSpec, ReplicaSpec) {
    let mut bench = small_peer();
    let tenant = bench.take_tenant();
    let copy = bench.open(CLIENT, LENGTH, STANDBY, LENGTH).expect("a copy needs no KV cache");
    bench.wait(1.0);
    assert_eq!(bench.progress(&copy), Some((LENGTH, 0)));
    (bench, tenant, copy)
}

#[test]
fn a_cold_copy_is_computed_once_room_comes() {
    let (mut bench, tenant, copy) = cold_copy();
    bench.close(TENANT, tenant.id);
    bench.wait(1.0);
    assert_eq!(bench.progress(&copy), Some((LENGTH, LENGTH)));
}

/// Its inputs are gone by then, so a client that still took it for cold would trade it for an empty replica of another span.
#[test]
fn its_client_is_told_so_unasked() {
    let (mut bench, tenant, _) = cold_copy();
    let sent = [bench.close(TENANT, tenant.id), bench.wait(1.0)].concat();
    assert!(sent.iter().any(|it| matches!(it, (CLIENT, Message::Status(status)) if status.computed > 0)));
}

#[test]
fn a_cold_copy_is_computed_when_it_is_called_on() {
    let (mut bench, _, copy) = cold_copy();
    let call = ReplicaSpec { serial: 2, role: Role::Active, class: Class::Repair, ..copy };
    bench.give(CLIENT, &call).unwrap();
    assert_eq!(bench.progress(&call), Some((LENGTH, LENGTH)));
}

#[test]
fn a_cold_copy_keeps_its_inputs_when_a_call_finds_no_room() {
    let (mut bench, _, copy) = cold_copy();
    let mut call = ReplicaSpec { serial: 2, role: Role::Active, class: Class::Repair, ..copy };
    call.demand.expected_length = SMALL_CACHE + 1;
    assert!(bench.give(CLIENT, &call).is_none());
    let next = bench.successor(call.id, BLOCKS, STANDBY);
    assert_eq!(bench.progress(&next), Some((LENGTH, 0)));
}

#[test]
fn a_cold_copy_keeps_its_inputs_between_turns() {
    let (mut bench, _, copy) = cold_copy();
    let next = bench.successor(copy.id, BLOCKS, STANDBY);
    bench.wait(1.0);
    assert_eq!(bench.progress(&next), Some((LENGTH, 0)));
}

#[test]
fn its_inputs_serve_any_span_that_begins_at_their_boundary_and_no_other() {
    let last_hash = |bench: &mut Bench, spec: &ReplicaSpec| {
        let copied = ReplicaSpec { serial: 2, copy: Some(subscription(1, Class::Repair)), ..spec.clone() };
        let sent = [bench.say(CLIENT, message(&copied)), bench.wait(2.0)].concat();
        sent.into_iter().find_map(|it| match it.1 {
            Message::Outputs { rows, .. } if rows.end() == LENGTH => Some(rows.hash),
            _ => None,
        })
    };
    let (mut bench, _, copy) = cold_copy();
    let (shorter, mut fresh) = (bench.successor(copy.id, Span::new(0, 2), REPAIR), small_peer());
    fresh.start(CLIENT, shorter.clone(), LENGTH).unwrap();
    assert_eq!(last_hash(&mut bench, &shorter), Some(last_hash(&mut fresh, &shorter).unwrap()));

    let (mut bench, _, copy) = cold_copy();
    let later = bench.successor(copy.id, Span::new(1, 4), REPAIR);
    assert_eq!(bench.progress(&later), Some((0, 0)));
}

#[test]
fn the_kv_cache_of_a_warm_copy_serves_no_other_span() {
    let mut bench = small_peer();
    let copy = bench.open(CLIENT, LENGTH, STANDBY, LENGTH).unwrap();
    bench.wait(1.0);
    assert_eq!(bench.progress(&copy), Some((LENGTH, LENGTH)));
    let shorter = bench.successor(copy.id, Span::new(0, 2), REPAIR);
    assert_eq!(bench.progress(&shorter).unwrap().1, 0);
}

/// Strangers at one address.
#[derive(Clone, Copy, Debug)]
struct Hog {
    identities: u16,
    /// The positions that each of its copies claims, and the rows that each is sent.
    claimed: u32,
    sent: u32,
}

impl Hog {
    fn all(identities: u16) -> [Hog; 4] {
        [(100, 0), (100, 100), (1, 100), (900, 900)].map(|(claimed, sent)| Hog { identities, claimed, sent })
    }

    /// Asks for more copies than the peer has memory for.
    fn fill(self, bench: &mut Bench) {
        bench.source = Some(SourceIp(66));
        for number in 0..=MOST_ROWS / self.claimed.max(self.sent) {
            let mut spec = bench.spec(self.claimed, STANDBY);
            spec.open.as_mut().unwrap().limit = SMALL_CACHE;
            bench.start(node(1000 + number as u16 % self.identities), spec, self.sent);
        }
        bench.source = None;
        bench.wait(0.5);
    }

    fn keeps_a_copy_out(self) -> bool {
        let mut bench = small_peer();
        self.fill(&mut bench);
        let copy = bench.open(CLIENT, LENGTH, STANDBY, LENGTH);
        copy.and_then(|it| bench.progress(&it)).is_none_or(|it| it.0 < LENGTH)
    }
}

#[test]
fn one_client_s_copies_keep_nobody_else_s_out() {
    Hog::all(1).into_iter().for_each(|hog| assert!(!hog.keeps_a_copy_out(), "{hog:?}"));
}

#[test]
fn nor_do_those_of_one_address_with_many_identities() {
    [3, 5, 40].into_iter().flat_map(Hog::all).for_each(|hog| assert!(!hog.keeps_a_copy_out(), "{hog:?}"));
}

/// The honest copy is the newest, which would otherwise go first.
#[test]
fn copies_that_outgrow_the_memory_evict_their_own_kind() {
    for identities in [1, 8] {
        let mut bench = small_peer();
        bench.source = Some(SourceIp(66));
        let hogs = Vec::from_iter((0..8).map(|number| {
            let (client, spec) = (node(1000 + number % identities), bench.spec(SMALL_CACHE, STANDBY));
            (client, bench.start(client, ReplicaSpec { demand: demand(1), ..spec }, 1).unwrap())
        }));
        bench.source = None;
        bench.wait(0.5);
        let copy = bench.open(CLIENT, LENGTH, STANDBY, LENGTH).unwrap();
        hogs.iter().for_each(|(client, spec)| drop(bench.say(*client, prompt(spec.id, MOST_ROWS / 6))));
        assert!(
            hogs.iter().any(|(client, spec)| bench.give(*client, spec).is_none()),
            "memory was never short"
        );
        assert_eq!(bench.progress(&copy).map(|it| it.0), Some(LENGTH), "{identities} identities");
    }
}

#[test]
fn nor_is_a_copy_evicted_by_those_that_come_after_it() {
    for hog in [1, 5, 40].into_iter().flat_map(Hog::all) {
        let (mut bench, _, copy) = cold_copy();
        hog.fill(&mut bench);
        assert_eq!(bench.progress(&copy).map(|it| it.0), Some(LENGTH), "{hog:?}");
    }
}

/// A peer that sees its sessions continued awaits their closed copies.
#[test]
fn nor_between_two_turns() {
    let (mut bench, _, mut copy) = cold_copy();
    for _ in 0..20 {
        copy = bench.successor(copy.id, BLOCKS, STANDBY);
        bench.wait(0.1);
        bench.give(CLIENT, &copy).unwrap();
    }
    let next = bench.successor(copy.id, BLOCKS, STANDBY);
    bench.source = Some(SourceIp(66));
    for _ in 0..4 {
        let spec = bench.spec(SMALL_CACHE, STANDBY);
        bench.start(node(1000), ReplicaSpec { demand: demand(1), ..spec }, 1200);
    }
    bench.source = None;
    assert_eq!(bench.progress(&next), Some((LENGTH, 0)));
}

#[test]
fn a_parent_of_one_row_lets_no_copy_past_the_limit() {
    let mut bench = small_peer();
    let granted = (0..8).filter(|_| {
        let Some(parent) = bench.open(CLIENT, 1, STANDBY, 1) else { return false };
        let child = bench.successor(parent.id, BLOCKS, STANDBY);
        bench.give(CLIENT, &ReplicaSpec { demand: demand(SMALL_CACHE - 300), ..child }).is_some()
    });
    let claimed = granted.count() as u32 * (SMALL_CACHE - 300);
    assert!((1..=MOST_ROWS).contains(&claimed), "{claimed} rows are claimed");
}

const ALL: Span = Span::new(0, 8);
const HOP: NodeId = node(2);
const HEIRS: [NodeId; 2] = [node(3), node(4)];
const LAST: NodeId = node(5);
/// Long enough to be worth standbys.
const PROMPT: u32 = 400;
const TOKENS: u32 = 60;

/// A session on a `route`, which learns of some `others` once it has chosen that. The heirs hold the whole model, and have a tenant each.
fn session(route: &[(NodeId, Span)], others: &[NodeId]) -> Watch {
    let hops = route.iter().map(|&(id, span)| Bench::holding(id, span));
    let mut watch = Watch::new(hops.chain(HEIRS.map(|id| Bench::costing(id, ALL, 30.0))));
    watch.introduce(&Vec::from_iter(route.iter().map(|hop| hop.0)));
    watch.ask(&Request { caller_chooses: true, ..request(PROMPT as usize, TOKENS) });
    watch.run_until(|it| !it.specs.is_empty());
    for &id in others {
        watch.bench(id).take_tenant();
    }
    watch.introduce(others);
    watch
}

#[test]
fn a_session_goes_on_from_a_cold_copy_with_no_row_sent_again() {
    let mut watch = session(&[(HOP, ALL)], &HEIRS[..1]);
    watch.run_until(|it| it.tokens == 30);
    let copy = watch.specs.iter().rfind(|it| it.0 == HEIRS[0]).expect("it has a standby").1.clone();
    assert!(matches!(watch.bench(HEIRS[0]).progress(&copy), Some((PROMPT.., 0))));
    watch.lose(&[HOP]);
    watch.run_until(Watch::is_done);
    assert_eq!(watch.rows_to(HEIRS[0]) as u32, PROMPT + TOKENS - 1);
}

/// The longest queue that a cold copy is told to bear, by the first call that reaches it.
fn queue_borne_ms(mut lost_calls: u32) -> f32 {
    let mut watch = session(&[(HOP, ALL)], &HEIRS[..1]);
    watch.run_until(|it| it.tokens == 30);
    watch.lose(&[HOP]);
    while !watch.is_done() {
        watch.step(|it| {
            let is_lost =
                lost_calls > 0 && matches!(&it.message, Message::Spec(spec) if spec.role == Role::Active);
            lost_calls -= u32::from(is_lost);
            (!is_lost).then_some(it)
        });
    }
    watch.specs.iter().find(|it| it.0 == HEIRS[0] && it.1.role == Role::Active).unwrap().1.demand.max_queue_ms
}

const HOUR_MS: f32 = 3.6e6;

#[test]
fn a_cold_copy_that_is_called_on_bears_any_queue() {
    assert!(queue_borne_ms(0) > HOUR_MS);
}

#[test]
fn so_does_one_whose_first_call_is_lost() {
    assert!(queue_borne_ms(1) > HOUR_MS);
}

#[test]
fn a_copy_that_is_evicted_or_whose_peer_is_lost_is_replaced_at_once() {
    for is_evicted in [true, false] {
        let mut watch = session(&[(HOP, ALL)], &HEIRS);
        watch.run_until(|it| it.tokens == 20);
        let [first, second] = if watch.opened(HEIRS[0]).is_some() { HEIRS } else { [HEIRS[1], HEIRS[0]] };
        assert!(watch.opened(second).is_none());
        if is_evicted {
            let (id, load) = (watch.opened(first).unwrap().0, watch.bench(first).peer.advert().load);
            let message = Message::Refused { id, reason: Refusal::Full(ALL), load };
            watch.deliver(Envelope { from: first, to: CLIENT, message });
        } else {
            watch.lose(&[first]);
        }
        let due = watch.swarm.now + Duration::from_millis(300);
        watch.run_until(|it| it.swarm.now > due);
        assert!(watch.fed(CLIENT, second) >= PROMPT, "evicted: {is_evicted}");
    }
}

/// Its peer takes only replicas that begin at the second hop, so that one's copy has to replace the last hop too.
#[test]
fn a_cold_copy_is_given_a_longer_span_with_no_replay() {
    let route = [(PEER, Span::new(0, 2)), (HOP, Span::new(2, 4)), (LAST, Span::new(4, 8))];
    let mut watch = session(&route, &HEIRS[..1]);
    let load = watch.bench(HEIRS[0]).peer.advert().load;
    let refuse = |it: Envelope| match it.opening() {
        Some(&ReplicaSpec { id, open: Some(open), .. }) if it.to == HEIRS[0] && open.span.start != 2 => {
            let message = Message::Refused { id, reason: Refusal::NotHeld, load };
            Some(Envelope { from: it.to, to: CLIENT, message })
        }
        _ => Some(it),
    };
    while watch.tokens < 20 {
        watch.step(refuse);
    }
    assert!(watch.rows_to(HEIRS[0]) as u32 >= PROMPT);
    watch.lose(&[LAST]);
    while !watch.is_done() {
        watch.step(refuse);
    }
    assert_eq!(watch.route, [PEER, HEIRS[0]]);
    // The client knows only roughly how many of the latest steps it has.
    let sent = watch.inputs.iter().filter(|it| it.to == HEIRS[0]).flat_map(|it| it.positions.clone());
    assert_eq!(sent.filter(|&position| position < PROMPT).count() as u32, PROMPT);
}

#[test]
fn with_its_route_and_every_copy_gone_the_client_repairs_a_session_alone() {
    let (back, spares) = (Span::new(4, 8), [node(6), node(7)]);
    let peers = [(HOP, BLOCKS), (LAST, back), (HEIRS[0], BLOCKS), (spares[0], BLOCKS), (spares[1], back)];
    let mut watch = Watch::new(peers.map(|(id, span)| Bench::holding(id, span)));
    watch.introduce(&[LAST, HEIRS[0]]);
    watch.ask(&Request { caller_chooses: true, ..request(PROMPT as usize, 2 * TOKENS) });
    watch.run_until(|it| it.tokens == TOKENS);
    assert!(watch.fed(CLIENT, HOP).min(watch.fed(CLIENT, HEIRS[0])) > PROMPT);
    watch.lose(&[HOP, LAST, HEIRS[0]]);
    watch.introduce(&spares);
    watch.run_until(Watch::is_done);
    assert!(watch.fed(CLIENT, spares[1]) > PROMPT, "the second hop's inputs are the client's own");
    assert!(watch.longest_wait < Duration::from_secs(10));
}

/// Its steps are so slow that it is in no route, where its word would be tried.
#[test]
fn a_holder_that_says_its_rows_take_no_time_is_not_given_every_copy() {
    let usual = Advert::clone(Bench::costing(HOP, ALL, 10.0).peer.advert());
    let boast = Load { cost: Cost { step_ms: 1000.0, position_ms: 0.0, context_ms: 0.0 }, ..usual.load };
    let advert = |id, load| signed(Advert { contact: contact(id), load, ..usual.clone() });
    let won = (1..=40).map(|session| 100 * session).filter(|&first| {
        let (boaster, mut watch) = (node(first), Watch::new([Bench::holding(HOP, ALL)]));
        let honest = (1..=10).map(|number| advert(node(first + number), usual.load));
        watch.swarm.gossip(honest.chain([advert(boaster, boast)]));
        watch.ask(&request(PROMPT as usize, TOKENS));
        watch.run_until(|it| it.specs.iter().any(|it| it.1.role == Role::Standby));
        watch.opened(boaster).is_some()
    });
    let won = won.count();
    assert!(won < 30, "beside ten honest holders, it has the copies of {won} sessions of 40");
}
