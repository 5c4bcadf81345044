//! A hop that nobody else holds whole keeps the rows of a boundary inside it, so that two copies can both read the route.

use std::time::Duration;

use relay_model::{History, PAGE_POSITIONS, Sampling};
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;
use crate::watch::*;

const WHOLE: NodeId = node(2);
const FRONT: NodeId = node(3);
const BACK: NodeId = node(4);
const TAP: u16 = 4;
/// Long enough to be worth standbys.
const PROMPT: u32 = 400;

impl Bench {
    fn tapped(&mut self, positions: u32, tap: Option<u16>, parent: Option<Parent>) -> ReplicaSpec {
        let spec = self.spec(positions, REPAIR);
        ReplicaSpec { open: spec.open.map(|open| Open { tap, parent, ..open }), ..spec }
    }

    /// All that a new reader of a boundary is sent, and the running hash of that.
    pub fn read(&mut self, spec: &ReplicaSpec, boundary: u16) -> (Vec<f32>, RunningHash) {
        let reader = ReplicaId { epoch: 10 + u32::from(boundary), ..spec.id };
        let Open { secret, tap, .. } = spec.open.unwrap();
        let capability =
            secret.capability(BACK) ^ if tap == Some(boundary) { secret.tap_mask(BACK) } else { 0 };
        let ask =
            Message::Subscribe(Box::new(Subscribe { boundary, reader, capability, ..subscribe(spec, BACK) }));
        let (mut values, mut hash) = (Vec::new(), RunningHash::ZERO);
        for (_, message) in [self.say(BACK, ask), self.wait(2.0)].concat() {
            if let Message::Inputs { rows, .. } = message
                && rows.count() > 0
            {
                values.extend(rows.values);
                hash = rows.hash;
            }
        }
        (values, hash)
    }
}

/// The outputs of a replica that ends at `boundary`.
pub fn outputs(boundary: u16, length: u32) -> (Vec<f32>, RunningHash) {
    let mut bench = Bench::new();
    let mut spec = bench.spec(length, REPAIR);
    spec.open.as_mut().unwrap().span = Span::new(0, boundary);
    bench.start(CLIENT, spec.clone(), length).unwrap();
    let outputs = bench.read(&spec, boundary);
    assert_eq!(outputs.0.len(), length as usize * MODEL.info().width);
    outputs
}

#[test]
fn a_tap_s_reader_gets_the_outputs_of_the_blocks_before_it() {
    for tap in 1..BLOCKS.end {
        let mut bench = Bench::new();
        let spec = bench.tapped(200, Some(tap), None);
        bench.start(CLIENT, spec.clone(), 200).unwrap();
        assert!(bench.read(&spec, tap) == outputs(tap, 200), "at {tap}");
    }
}

#[test]
fn a_later_turn_has_all_the_rows_of_its_parent_s_tap_and_admits_to_none_of_another() {
    for (positions, is_kept) in [(150, false), (150, true), (PAGE_POSITIONS + 9, false)] {
        for earlier_tap in [Some(2), Some(1), None] {
            let mut bench = Bench::new();
            let first = bench.tapped(150, earlier_tap, None);
            let id = bench.start(CLIENT, first, 150).unwrap().id;
            bench.say(CLIENT, Message::Close { id, retain: true });
            let second = bench.tapped(300, Some(2), Some(Parent { id, positions, is_kept }));
            let status = bench.give(CLIENT, &second).unwrap();
            assert!(status.computed > 0 && status.has_tap == (earlier_tap == Some(2)), "{status:?}");
            bench.say(CLIENT, prompt(second.id, 300));
            let expected = if status.has_tap { outputs(2, 300) } else { Default::default() };
            assert!(bench.read(&second, 2) == expected, "{positions} positions of {earlier_tap:?}");
        }
    }
}

#[test]
fn a_tap_that_is_not_inside_its_span_is_refused() {
    let granted = [0, 1, 2, 3, 4, 9, u16::MAX].into_iter().filter(|&tap| {
        let mut bench = Bench::new();
        let mut spec = bench.tapped(100, Some(tap), None);
        spec.open.as_mut().unwrap().span = Span::new(1, 3);
        match bench.say(CLIENT, message(&spec))[..] {
            [(CLIENT, Message::Refused { reason: Refusal::NotHeld, .. })] => false,
            [(CLIENT, Message::Status(_))] => true,
            ref other => panic!("{other:?}"),
        }
    });
    assert_eq!(Vec::from_iter(granted), [2]);
}

/// Its outputs and its tap alone would take all the memory for rows, and its sampler's history needs some too.
#[test]
fn a_session_that_fills_the_whole_kv_cache_loses_its_tap_and_nothing_else() {
    let mut bench = Bench::sized(PEER, Span::new(0, 8), 1.0, 1024);
    let history = History { tokens: vec![1; 1024], prompt_len: 1024 };
    let sampler = Some(Sampler { sampling: Sampling::default(), history });
    let mut spec = ReplicaSpec { sampler, ..bench.tapped(1024, Some(2), None) };
    spec.open.as_mut().unwrap().span = Span::new(0, 8);
    bench.start(CLIENT, spec.clone(), 1024).unwrap();
    bench.wait(1.0);
    let status = bench.give(CLIENT, &ReplicaSpec { open: None, ..spec }).expect("it is still there");
    assert_eq!((status.computed, status.has_tap), (1024, false));
}

/// A session on the only holder of the whole model, whose two copies have its prompt.
fn covered(request: &Request, mut tamper: impl FnMut(Envelope) -> Option<Envelope>) -> Watch {
    let peers = [(WHOLE, 0, 8, 1.0), (FRONT, 0, TAP, 10.0), (BACK, TAP, 8, 10.0)];
    let mut watch =
        Watch::new(peers.map(|(id, start, end, ms)| Bench::costing(id, Span::new(start, end), ms)));
    watch.introduce(&[FRONT, BACK]);
    watch.ask(request);
    while watch.rows_to(FRONT).min(watch.rows_to(BACK)) < PROMPT as usize {
        watch.step(&mut tamper);
    }
    assert_eq!(watch.route, [WHOLE]);
    watch
}

fn without_a_ring(tokens: u32) -> Request {
    Request { caller_chooses: true, ..request(PROMPT as usize, tokens) }
}

#[test]
fn both_copies_read_the_route_and_take_over_with_no_replay() {
    let mut watch = covered(&without_a_ring(200), Some);
    watch.run_until(|it| it.tokens == 100);
    assert!(watch.fed(CLIENT, FRONT).min(watch.fed(WHOLE, BACK)) > PROMPT + 80);
    assert_eq!(watch.fed(FRONT, BACK), 0);
    watch.lose(&[WHOLE]);
    watch.run_until(Watch::is_done);
    assert_eq!([FRONT, BACK].map(|peer| watch.rows_to(peer)), [PROMPT as usize + 199; 2]);
}

#[test]
fn a_change_at_the_tap_is_made_once_by_the_hop_and_once_by_its_copies() {
    let mut watch = covered(&crate::steering::steered(without_a_ring(200)), Some);
    watch.run_until(|it| it.tokens == 100);
    watch.lose(&[WHOLE]);
    watch.run_until(Watch::is_done);
    assert_eq!([FRONT, BACK].map(|peer| watch.rows_to(peer)), [PROMPT as usize + 199; 2]);
}

#[test]
fn the_next_turn_s_copies_go_on_from_the_rows_that_they_have() {
    let (first, mut ids) = (without_a_ring(100), Vec::new());
    let mut watch = covered(&first, Some);
    watch.run_until(Watch::is_done);
    for event in right_results(&first) {
        if let SessionEvent::Token { id, .. } = event {
            ids.push(id);
        }
    }
    watch.ask(&Request { prompt: [&first.prompt[..], &ids, &[2; 50]].concat(), ..first });
    watch.run_until(|it| it.tokens == 60);
    assert!(watch.fed(WHOLE, BACK) > PROMPT + 190 && watch.fed(FRONT, BACK) == 0);
    watch.lose(&[WHOLE]);
    watch.run_until(Watch::is_done);
    assert_eq!(watch.rows_to(BACK), PROMPT as usize + 249);
}

#[test]
fn a_hop_that_lies_only_in_its_tap_changes_no_token_and_its_session_resumes_in_time() {
    for (first_lie, caller_chooses) in [0, PROMPT + 60].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut log = FalseLog::new(TAP);
        let mut lie = |mut it: Envelope| {
            if let (WHOLE, BACK, Some(rows)) = (it.from, it.to, it.rows_mut()) {
                log.forge(rows, first_lie);
            }
            Some(it)
        };
        let mut watch = covered(&Request { caller_chooses, ..without_a_ring(600) }, &mut lie);
        while watch.fed(WHOLE, BACK) < PROMPT + 100 {
            watch.step(&mut lie);
        }
        watch.lose(&[WHOLE]);
        watch.run_until(Watch::is_done);
        assert_eq!(watch.route, [FRONT, BACK]);
        assert!(watch.longest_wait < Duration::from_secs(10), "{:?}", watch.longest_wait);
    }
}

/// From some token on, the hop says that it has given its tap up, and sends no more of it.
#[test]
fn a_hop_that_has_given_up_its_tap_is_covered_by_a_standby_that_feeds_the_other() {
    let mut watch = covered(&without_a_ring(900), Some);
    while watch.tokens < 800 {
        watch.step(|mut it| {
            match (it.from, &mut it.message) {
                (WHOLE, Message::Status(status)) => status.has_tap = false,
                (WHOLE, Message::Inputs { rows, .. }) if rows.count() > 0 => return None,
                _ => {}
            }
            Some(it)
        });
    }
    assert_eq!(watch.route, [WHOLE]);
    assert!(watch.fed(FRONT, BACK) > PROMPT + 750, "it has been sent {} rows", watch.rows_to(BACK));
    watch.lose(&[WHOLE]);
    watch.run_until(Watch::is_done);
}

#[test]
fn a_tap_s_reader_cannot_take_the_ring_s_tokens_from_the_first_hop() {
    let mut asked = None;
    let mut watch = covered(&request(PROMPT as usize, 600), |it| {
        if let (BACK, Message::Subscribe(subscribe)) = (it.from, &it.message) {
            asked = Some(**subscribe);
        }
        Some(it)
    });
    let message = Message::Subscribe(Box::new(Subscribe { boundary: 0, ..asked.unwrap() }));
    watch.deliver(Envelope { from: BACK, to: WHOLE, message });
    let mut has_ring = false;
    while !watch.is_done() {
        watch.step(|mut it| {
            has_ring |= matches!(it.message, Message::Outputs { is_forwarded: true, .. });
            let is_token = it.rows_mut().is_some_and(|rows| rows.values.len() == 1);
            assert!(!(is_token && it.to == BACK), "the ring leads to a standby");
            Some(it)
        });
    }
    assert!(has_ring);
}
