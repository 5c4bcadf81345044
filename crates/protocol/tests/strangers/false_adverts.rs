//! What invented, forged and replayed adverts can make a peer do.

use std::cell::Cell;
use std::sync::Arc;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::{Envelope, Seen, Swarm, request};

const STRANGER: NodeId = node(1);
const HONEST: NodeId = node(2);
/// The longest round trip to a relay that an advert may name.
const FARTHEST_MS: u16 = 2000;

pub fn signed(advert: Advert) -> Arc<Advert> {
    let text = postcard::to_extend(&advert, b"relay-chain gossip\0".to_vec()).unwrap();
    let signature = ToyKeys(advert.contact.id).sign(&text[..text.len() - size_of::<Signature>()]);
    Arc::new(Advert { signature, ..advert })
}

/// An advert of a peer that does not exist, and says that its relay is so far away.
fn invented(number: u16, span: Span, round_trip_ms: u16) -> GossipEntry {
    let advert = Advert::clone(Bench::holding(node(number), span).peer.advert());
    let circuit = Some(Circuit { round_trip_ms, relayed_percent: 0 });
    GossipEntry::new(signed(Advert { circuit, ..advert }))
}

/// A peer that has chosen four of the eight blocks, beside a holder of the others who answers its pings.
struct Pair {
    chooser: Bench,
    other: Bench,
}

impl Pair {
    fn new() -> Pair {
        let mut chooser = Bench::new();
        let config = PeerConfig {
            node: node_config(PEER, Vec::new()),
            address: contact(PEER).address,
            holding: Holding::Any(4),
            cache_positions: CACHE,
            cost: Cost { step_ms: 1.0, position_ms: 0.05, context_ms: 0.0 },
            stride: 1,
            started_ms: 1_000_000,
            has_run_before: false,
        };
        chooser.peer = Peer::new(chooser.now, config);
        let mut pair = Pair { chooser, other: Bench::holding(HONEST, Span::new(4, 8)) };
        pair.chooser.say(HONEST, Message::Ping { stamp: 0, advert: Some(pair.other.peer.advert().clone()) });
        pair.run(20, &mut []);
        assert_eq!(pair.role(), (BLOCKS, PeerState::Serving));
        pair
    }

    fn role(&self) -> (Span, PeerState) {
        (self.chooser.peer.advert().span, self.chooser.peer.advert().state)
    }

    /// Three strangers who tell the chooser that they hold its blocks.
    fn meet_posers(&mut self) -> [Bench; 3] {
        [100, 101, 102].map(|nth| {
            let poser = Bench::of(node(nth));
            self.chooser
                .say(node(nth), Message::Ping { stamp: 0, advert: Some(poser.peer.advert().clone()) });
            poser
        })
    }

    /// The `guests` answer the chooser too.
    fn run(&mut self, seconds: u32, guests: &mut [Bench]) {
        self.run_hearing(seconds, guests, |_| true);
    }

    /// The same, but the guests get only the messages that they `hear`.
    fn run_hearing(&mut self, seconds: u32, guests: &mut [Bench], hears: impl Fn(&Message) -> bool) {
        for _ in 0..4 * seconds {
            let sent = self.chooser.wait(0.25);
            for bench in guests.iter_mut().chain([&mut self.other]) {
                let id = bench.id();
                bench.wait_until(self.chooser.now);
                for (_, message) in sent.iter().filter(|(to, it)| *to == id && (id == HONEST || hears(it))) {
                    for (_, answer) in bench.say(PEER, message.clone()).into_iter().filter(|it| it.0 == PEER)
                    {
                        self.chooser.say(id, answer);
                    }
                }
            }
        }
    }
}

#[test]
fn one_gossip_message_does_not_keep_a_sole_holder_draining() {
    for round_trip_ms in [u16::MAX, FARTHEST_MS] {
        let mut pair = Pair::new();
        let entries = (100..103).map(|nth| invented(nth, BLOCKS, round_trip_ms)).collect();
        pair.chooser.say(STRANGER, Message::Gossip(entries));
        let mut closed_s = 0;
        for _ in 0..600 {
            pair.run(1, &mut []);
            closed_s += u32::from(pair.role().1 != PeerState::Serving);
        }
        assert!(closed_s < 30, "it refused every session for {closed_s} s of 600");
    }
}

/// For how many of 120 s a sole holder refuses sessions, while three holders of its blocks are invented every second.
fn closed_by_a_stream_s() -> u32 {
    let (mut pair, mut closed_s) = (Pair::new(), 0);
    for second in 0..120 {
        let entries = (0..3).map(|nth| invented(100 + 3 * second + nth, BLOCKS, FARTHEST_MS)).collect();
        pair.chooser.say(STRANGER, Message::Gossip(entries));
        pair.run(1, &mut []);
        closed_s += u32::from(pair.role() != (BLOCKS, PeerState::Serving));
    }
    closed_s
}

#[test]
fn a_stream_of_invented_holders_makes_a_sole_holder_drain_only_once() {
    let closed_s = closed_by_a_stream_s();
    assert!(closed_s <= 8, "it refused every session for {closed_s} s");
}

#[test]
fn a_stream_of_invented_holders_never_makes_a_sole_holder_drain() {
    assert_eq!(closed_by_a_stream_s(), 0, "it has drained");
}

#[test]
fn holders_that_answer_only_until_a_peer_drains_make_it_drain_ever_more_seldom() {
    let mut pair = Pair::new();
    let (mut posers, mut closed_s) = (pair.meet_posers(), 0);
    for _ in 0..600 {
        let is_serving = pair.role().1 == PeerState::Serving;
        closed_s += u32::from(!is_serving);
        // The ping that asks them to confirm carries the advert of a draining peer.
        let confirms = |it: &Message| matches!(it, Message::Ping { advert: Some(advert), .. } if advert.state == PeerState::Draining);
        pair.run_hearing(1, &mut posers, |it| is_serving && !confirms(it));
    }
    assert!((1..30).contains(&closed_s), "it refused every session for {closed_s} s of 600");
}

#[test]
fn an_advert_that_is_too_far_away_is_refused_and_no_honest_peer_makes_one() {
    let is_kept = |advert: Advert| {
        let mut bench = Bench::new();
        bench.say(STRANGER, Message::Gossip(vec![GossipEntry::new(signed(advert))]));
        bench.peer.adverts_kept() == 1
    };
    let mut honest = Bench::of(HONEST);
    let circuit = Some(Circuit { round_trip_ms: u16::MAX, relayed_percent: u8::MAX });
    honest.peer.set_address(honest.now, Address("through a relay".into()), circuit);
    let advert = Advert::clone(honest.peer.advert());
    assert!(is_kept(advert.clone()) && !is_kept(Advert { circuit, ..advert.clone() }));
    for (axis, height) in [(-3000.0, 1.0), (1.0, 3000.0), (f32::NAN, 1.0)] {
        let coordinates = Some(Coordinates { point: [0.0, 0.0, axis], height });
        assert!(!is_kept(Advert { coordinates, ..advert.clone() }));
    }
}

#[test]
fn a_false_age_does_not_hide_a_peer_from_clients() {
    let (mut bench, mut subject) = (Bench::new(), Bench::of(HONEST));
    bench.wait(300.0);
    bench.say(HONEST, Message::Ping { stamp: 0, advert: Some(subject.peer.advert().clone()) });
    subject.wait(1.0);
    // Anybody who pings a peer is given its newest advert, signed.
    let Some((_, Message::Pong { advert, .. })) =
        subject.say(STRANGER, Message::Ping { stamp: 0, advert: None }).pop()
    else {
        panic!("a ping is answered")
    };
    bench.say(STRANGER, Message::Gossip(vec![GossipEntry { advert, age_s: 239, down_for_ms: None }]));
    bench.wait(0.1);
    let answer = bench.say(node(3), Message::Sync { scope: Scope::Shard, known: Default::default() }).pop();
    let Some((_, Message::SyncReply { entries, .. })) = answer else { panic!("{answer:?}") };
    let age_s = entries.iter().find(|entry| entry.advert.contact.id == HONEST).map(|entry| entry.age_s);
    assert!(
        age_s.is_some_and(|age_s| age_s < 240),
        "clients are told an age of {age_s:?}, and drop the advert"
    );
}

#[test]
fn false_ages_hide_no_peer_though_they_come_first_and_always_outrun_its_own_word() {
    let (mut bench, mut subject) = (Bench::new(), Bench::of(HONEST));
    bench.wait(300.0);
    for round in 0..300 {
        let published = subject.peer.advert().clone();
        subject.wait(1.0);
        // At first the stranger tries one false age alone, and then one in each round.
        if round == 0 || round > 10 {
            let advert = subject.peer.advert().clone();
            bench.say(STRANGER, Message::Gossip(vec![GossipEntry { advert, age_s: 239, down_for_ms: None }]));
        }
        for (_, message) in bench.wait(2.0).into_iter().filter(|it| it.0 == HONEST) {
            if let Message::Ping { stamp, .. } = message {
                bench.say(HONEST, Message::Pong { stamp, depth: 0, advert: published.clone() });
            }
        }
        bench.say(node(4), Message::Gossip(vec![GossipEntry::new(published)]));
        let answer =
            bench.say(node(3), Message::Sync { scope: Scope::Shard, known: Default::default() }).pop();
        let Some((_, Message::SyncReply { entries, .. })) = answer else { panic!("{answer:?}") };
        assert!(
            entries.iter().any(|it| it.advert.contact.id == HONEST && it.age_s < 240),
            "in round {round}"
        );
    }
}

#[test]
fn forgeries_of_its_own_advert_cost_a_peer_one_answer_and_do_not_drag_its_version() {
    let mut bench = Bench::new();
    let advert = bench.peer.advert().clone();
    let forged = |nth: u64| Advert { version: advert.version + nth * 80_000, ..Advert::clone(&advert) };
    let entries = (1..=4000).map(|nth| GossipEntry::new(Arc::new(forged(nth)))).collect();
    let answers = bench.say(STRANGER, Message::Gossip(entries)).len();
    let ahead_s = (bench.peer.advert().version - advert.version) / 1000;
    assert!(
        answers <= 2 && ahead_s <= 90,
        "it signed {answers} adverts, and its version is {ahead_s} s ahead"
    );
}

#[test]
fn forgeries_that_come_one_by_one_neither_drag_a_version_nor_are_all_answered() {
    for lead_ms in [1000, 80_000] {
        let mut bench = Bench::new();
        let (first, mut answers) = (bench.peer.advert().version, 0);
        for _ in 0..1000 {
            let advert = bench.peer.advert();
            let forged = Arc::new(Advert { version: advert.version + lead_ms, ..Advert::clone(advert) });
            answers += bench.say(STRANGER, Message::Gossip(vec![GossipEntry::new(forged)])).len();
            bench.wait(0.01);
        }
        let ahead_s = (bench.peer.advert().version - first) / 1000;
        assert!((1..=6).contains(&answers) && ahead_s <= 100, "{answers} answers, and {ahead_s} s ahead");
    }
}

#[test]
fn a_stranger_who_says_it_holds_blocks_does_not_make_their_last_holder_move() {
    let mut pair = Pair::new();
    // It answers pings, and will never be asked to compute.
    let mut poser = [Bench::holding(STRANGER, BLOCKS)];
    pair.chooser.say(STRANGER, Message::Ping { stamp: 0, advert: Some(poser[0].peer.advert().clone()) });
    let friend = GossipEntry::new(Bench::holding(node(100), BLOCKS).peer.advert().clone());
    pair.chooser.say(STRANGER, Message::Gossip(vec![friend, invented(101, Span::new(0, 4), FARTHEST_MS)]));
    pair.run(30, &mut poser);
    assert!(pair.role().0 == BLOCKS, "the only true holder of {BLOCKS} has moved to {}", pair.role().0);
}

#[test]
fn several_strangers_who_answer_pings_and_compute_nothing_do_not_make_the_last_holder_move() {
    let mut pair = Pair::new();
    let mut posers = pair.meet_posers();
    pair.run_hearing(30, &mut posers, |it| it.kind() == Kind::Discovery);
    assert!(pair.role().0 == BLOCKS, "the only true holder of {BLOCKS} has moved to {}", pair.role().0);
}

#[test]
fn holders_that_compute_its_blocks_do_let_a_peer_move() {
    let mut pair = Pair::new();
    let mut holders = pair.meet_posers();
    pair.run(10, &mut holders);
    assert_eq!(pair.role(), (Span::new(4, 8), PeerState::Serving));
}

/// The first block and the hashes of the answers that were `sent` to `asker`.
fn answers_to(asker: NodeId, sent: Sent) -> Option<(u16, Vec<u64>)> {
    sent.into_iter().find_map(|sent| match sent {
        (to, Message::Answers { first, hashes, .. }) if to == asker => Some((first, hashes)),
        _ => None,
    })
}

#[test]
fn strangers_who_pass_a_challenge_on_to_a_true_holder_do_not_make_the_last_one_move() {
    for asks_for_fixed_input in [false, true] {
        let (mut pair, mut oracle, passed_on) = (Pair::new(), Bench::of(node(3)), Cell::new(None));
        let (mut posers, mut replies) = (pair.meet_posers(), 0);
        for _ in 0..60 {
            pair.run_hearing(1, &mut posers, |message| {
                if let Message::KnownAnswerTest { stamp } = message {
                    passed_on.set(Some(*stamp));
                }
                message.kind() == Kind::Discovery
            });
            let Some(stamp) = passed_on.take() else { continue };
            for id in posers.each_ref().map(Bench::id) {
                oracle.wait(1.0);
                let test = Message::KnownAnswerTest { stamp: if asks_for_fixed_input { 0 } else { stamp } };
                let (first, hashes) = answers_to(id, oracle.say(id, test)).expect("anybody is answered");
                pair.chooser.say(id, Message::Answers { stamp, first, hashes });
                replies += 1;
            }
            assert_eq!(pair.role(), (BLOCKS, PeerState::Serving));
        }
        assert!(replies > 0 && pair.role().0 == BLOCKS);
    }
}

#[test]
fn no_peer_computes_a_challenge_s_input_as_a_session() {
    let mut bench = Bench::new();
    bench.hold_work();
    bench.say(HONEST, Message::KnownAnswerTest { stamp: u64::MAX });
    let Some(Work::Batch(jobs)) = bench.held_work.iter().flatten().next() else { panic!("it runs at once") };
    let (input, width) = (jobs[1].values.clone(), MODEL.info().width);
    assert_eq!(jobs[0].values, input, "a session can give block 0 only tokens");
    bench.release_work();
    let computed = [1.0, 1.001, 0.5].map(|factor| {
        let mut spec = bench.spec(2, NEWCOMER);
        spec.open = spec.open.map(|open| Open { span: Span::new(1, 2), ..open });
        let spec = bench.start(STRANGER, spec, 0).expect("there is room");
        let values: Vec<f32> = input.iter().map(|value| value * factor).collect();
        let hash = values.chunks(width).fold(first_hash(1), |hash, row| chain(hash, RunningHash::ZERO, row));
        let rows = Rows {
            start: 0,
            prefixes: vec![RunningHash::ZERO; 2].into(),
            values: values.into(),
            hash,
            drafts: 0,
        };
        bench.say(STRANGER, inputs(spec.id, rows));
        bench.give(STRANGER, &spec).expect("it stays").computed
    });
    assert_eq!(computed, [0, 0, 2]);
}

#[test]
fn a_flood_of_challenges_gets_few_answers_and_crowds_nobody_out() {
    let (mut bench, mut answered) = (Bench::new(), 0);
    for round in 0..10 {
        bench.source = Some(SourceIp(1));
        let challenge = Message::KnownAnswerTest { stamp: u64::MAX };
        let mut sent: Sent = (100..400).flat_map(|nth| bench.say(node(nth), challenge.clone())).collect();
        bench.source = None;
        sent.extend(bench.say(HONEST, challenge));
        sent.extend(
            [bench.say(node(3), Message::KnownAnswerTest { stamp: round }), bench.wait(0.3)].concat(),
        );
        answered += sent.iter().filter(|it| matches!(it.1, Message::Answers { .. })).count();
        assert!([HONEST, node(3)].iter().all(|&asker| answers_to(asker, sent.clone()).is_some()));
    }
    assert!(answered < 150, "{answered} answers in 3 s");
}

#[test]
fn one_advert_does_not_take_two_thirds_of_a_peer_s_room() {
    let mut bench = Bench::new();
    let advert = Advert::clone(Bench::of(node(100)).peer.advert());
    let load = Load { spare_positions: 2 * CACHE, ..advert.load };
    let circuit = Some(Circuit { round_trip_ms: FARTHEST_MS, relayed_percent: 0 });
    let advert = signed(Advert { cache_positions: 2 * CACHE, load, circuit, ..advert });
    bench.say(STRANGER, Message::Gossip(vec![GossipEntry::new(advert)]));
    bench.wait(3.0);
    let admitted = std::iter::from_fn(|| bench.open(HONEST, 500, NEWCOMER, 500)).count();
    assert!(admitted >= 8, "it takes {admitted} sessions, and 15 without the advert");
}

/// How many sessions a peer takes after 10 s beside other holders, which say that they are so full, and get the messages that they `hear`.
fn admitted_beside(caches: &[u32], is_full: bool, hears: impl Fn(&Message) -> bool) -> usize {
    let mut bench = Bench::new();
    let other = |(nth, &cache)| Bench::sized(node(nth), BLOCKS, 1.0, cache);
    let mut others: Vec<Bench> = (100..).zip(caches).map(other).collect();
    let boast = |advert: &Advert| {
        let load = Load {
            spare_positions: 0,
            sessions: 16,
            uplink_share: 1.0,
            uplink_steady_share: 1.0,
            ..advert.load
        };
        signed(Advert { load: if is_full { load } else { advert.load }, ..advert.clone() })
    };
    for other in &others {
        bench.say(other.id(), Message::Ping { stamp: 0, advert: Some(boast(other.peer.advert())) });
    }
    for _ in 0..40 {
        for (to, message) in bench.wait(0.25).into_iter().filter(|it| hears(&it.1)) {
            let other = others.iter_mut().find(|it| it.id() == to).expect("it knows nobody else");
            other.wait_until(bench.now);
            for (_, answer) in other.say(PEER, message) {
                match answer {
                    Message::Pong { stamp, depth, advert } => {
                        bench.say(to, Message::Pong { stamp, depth, advert: boast(&advert) })
                    }
                    Message::Answers { .. } => bench.say(to, answer),
                    _ => continue,
                };
            }
        }
    }
    std::iter::from_fn(|| bench.open(HONEST, 500, NEWCOMER, 500)).count()
}

#[test]
fn only_holders_that_compute_make_a_peer_keep_over_a_quarter_of_its_room() {
    for (caches, is_full) in [(&[2 * CACHE][..], false), (&[CACHE; 5], true)] {
        let beside_posers = admitted_beside(caches, is_full, |it| it.kind() == Kind::Discovery);
        let beside_holders = admitted_beside(caches, is_full, |_| true);
        assert!(beside_posers >= 12 && beside_holders <= 6, "{beside_posers} and {beside_holders} of 15");
    }
}

// Known issue: journal/bugs/s12b-holders-boast-of-their-cache.md
#[test]
#[should_panic(expected = "and 15 without the stranger")]
fn a_stranger_who_has_one_block_does_not_take_two_thirds_of_a_peer_s_room_by_a_boast() {
    let (mut bench, mut stranger) = (Bench::new(), Bench::sized(STRANGER, Span::new(0, 1), 1.0, 2 * CACHE));
    bench.say(STRANGER, Message::Ping { stamp: 0, advert: Some(stranger.peer.advert().clone()) });
    // It takes no session, so it needs none of the KV cache that it speaks of.
    for _ in 0..40 {
        for (_, message) in bench.wait(0.25) {
            stranger.wait_until(bench.now);
            stranger.say(PEER, message).into_iter().for_each(|(_, answer)| drop(bench.say(STRANGER, answer)));
        }
    }
    let admitted = std::iter::from_fn(|| bench.open(HONEST, 500, NEWCOMER, 500)).count();
    assert!(admitted >= 8, "it takes {admitted} sessions, and 15 without the stranger");
}

#[test]
fn a_thousand_invented_peers_do_not_hold_up_a_first_token() {
    let mut swarm = Swarm::new(vec![Bench::costing(PEER, BLOCKS, 10.0)]);
    swarm.ask(1, 1);
    swarm.run_for_tokens(1);
    swarm.gossip((100..1100).map(|nth| Bench::of(node(nth)).peer.advert().clone()));
    let asked = swarm.now;
    swarm.client.ask(asked, Request { prompt: vec![2], ..request(1, 1) });
    while (swarm.now - asked).as_secs() < 5 {
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { .. }) => return,
            _ => {}
        }
    }
    panic!("among invented peers, a session has had no token in 5 s");
}

/// The peers that `bench` tells a new client of, and does not report down.
fn peers_named_by(bench: &mut Bench) -> Vec<NodeId> {
    let answer = bench.say(node(3), Message::Sync { scope: Scope::Shard, known: Default::default() }).pop();
    let Some((_, Message::SyncReply { entries, .. })) = answer else { panic!("{answer:?}") };
    entries.iter().filter(|it| !it.is_down()).map(|it| it.advert.contact.id).collect()
}

/// Runs `peers` for a second, with all the messages between them that `pass`, by sender and receiver.
fn run_together(peers: &mut [Bench], pass: impl Fn(NodeId, NodeId, &Message) -> bool) {
    let from = |id: NodeId, sent: Sent| sent.into_iter().map(move |(to, message)| (id, to, message));
    for _ in 0..4 {
        let mut flying: Vec<_> = peers.iter_mut().flat_map(|it| from(it.id(), it.wait(0.25))).collect();
        while let Some((sender, to, message)) = flying.pop() {
            if let Some(peer) = peers.iter_mut().find(|it| it.id() == to && pass(sender, to, &message)) {
                flying.extend(from(to, peer.say(sender, message)));
            }
        }
    }
}

#[test]
fn a_peer_soon_stops_passing_on_a_flood_of_invented_peers_and_still_learns_of_true_ones() {
    let joiner = node(4);
    let mut peers = [PEER, HONEST, joiner].map(Bench::of);
    let [template, honest, joining] = peers.each_ref().map(|it| it.peer.advert().clone());
    peers[0].say(HONEST, Message::Ping { stamp: 0, advert: Some(honest) });
    for second in 0..200_u16 {
        // Half are new, and half come again with a higher version.
        let invent = |nth| {
            let (contact, version) =
                (contact(node(100 + 50 * second + nth)), template.version + u64::from(second));
            GossipEntry::new(signed(Advert { contact, version, ..Advert::clone(&template) }))
        };
        peers[0].say(STRANGER, Message::Gossip((0..100).map(invent).collect()));
        if second == 30 {
            peers[1].say(joiner, Message::Ping { stamp: 0, advert: Some(joining.clone()) });
        }
        // The first peer hears from the joiner only if it asks.
        run_together(&mut peers, |from, to, it| {
            (from, to) != (joiner, PEER) || matches!(it, Message::Pong { .. })
        });
        let named = peers_named_by(&mut peers[0]);
        assert!(second < 6 || named.len() <= 3, "after {second} s it names {} peers", named.len());
        assert!(named.contains(&HONEST) && (second < 40 || named.contains(&joiner)), "after {second} s");
    }
}

#[test]
fn a_few_strangers_who_come_in_person_do_not_vouch_for_a_crowd_of_invented_ones() {
    let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
    let advert = |id| signed(Advert { contact: contact(id), ..template.clone() });
    bench
        .say(STRANGER, Message::Gossip((100..1100).map(|nth| GossipEntry::new(advert(node(nth)))).collect()));
    let present: Vec<NodeId> = (100..130).map(node).collect();
    for _ in 0..24 {
        for &id in &present {
            bench.say(id, Message::Pong { stamp: bench.now.as_nanos(), depth: 0, advert: advert(id) });
        }
        bench.wait(0.25);
    }
    let named = peers_named_by(&mut bench).len();
    assert!(named <= 1 + present.len(), "after 6 s it names {named} peers");
}

// Known issue: journal/bugs/s13c-a-crowd-that-answers-pings.md
#[test]
#[should_panic(expected = "among strangers who answer pings")]
fn a_thousand_strangers_who_answer_pings_and_nothing_else_do_not_hold_up_a_new_client() {
    let mut swarm = Swarm::new(vec![Bench::costing(PEER, BLOCKS, 10.0)]);
    let template = Advert::clone(Bench::new().peer.advert());
    let advert = |id| signed(Advert { contact: contact(id), ..template.clone() });
    let crowd = (100..1100).map(|nth| GossipEntry::new(advert(node(nth)))).collect();
    swarm.deliver(Envelope { from: node(100), to: PEER, message: Message::Gossip(crowd) });
    let asked = swarm.now;
    swarm.ask(1, 1);
    while (swarm.now - asked).as_secs() < 20 {
        match swarm.next() {
            Seen::Message(Envelope { from, to, message: Message::Ping { stamp, .. } }) if to != PEER => {
                let message = Message::Pong { stamp, depth: 0, advert: advert(to) };
                swarm.deliver(Envelope { from: to, to: from, message });
            }
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { .. }) => return,
            _ => {}
        }
    }
    panic!("among strangers who answer pings, a session has had no token in 20 s");
}

// Known issue: journal/bugs/s10b-posers-keep-a-hole-open.md
#[test]
#[should_panic(expected = "nobody has moved to the blocks that only posers claim")]
fn strangers_who_answer_pings_and_compute_nothing_do_not_keep_a_hole_open() {
    let mut pair = Pair::new();
    // The only holder of the other blocks turns out to be a poser, as a second one is.
    let mut guests = [Bench::of(node(100)), Bench::holding(node(101), Span::new(4, 8))];
    for guest in &guests {
        pair.chooser.say(guest.id(), Message::Ping { stamp: 0, advert: Some(guest.peer.advert().clone()) });
    }
    for _ in 0..480 {
        for (to, message) in pair.chooser.wait(0.25) {
            let Some(bench) = guests.iter_mut().chain([&mut pair.other]).find(|it| it.id() == to) else {
                continue;
            };
            bench.wait_until(pair.chooser.now);
            if to == node(100) || message.kind() == Kind::Discovery {
                let answers = bench.say(PEER, message).into_iter().filter(|it| it.0 == PEER);
                answers.for_each(|(_, answer)| drop(pair.chooser.say(to, answer)));
            }
        }
    }
    assert!(pair.role().0 != BLOCKS, "in 2 minutes nobody has moved to the blocks that only posers claim");
}

#[test]
fn a_flood_of_challenges_from_many_addresses_crowds_nobody_out() {
    let (mut bench, mut answered) = (Bench::new(), 0);
    let challenge = Message::KnownAnswerTest { stamp: u64::MAX };
    for tick in 0..320 {
        (100..180).for_each(|nth| drop(bench.say(node(nth), challenge.clone())));
        let asked = if tick % 16 == 0 { bench.say(HONEST, challenge.clone()) } else { Vec::new() };
        answered += u32::from(answers_to(HONEST, [asked, bench.wait(0.25)].concat()).is_some());
    }
    assert!(answered >= 10, "{answered} of 20 honest challenges were answered");
}

#[test]
fn a_crowd_that_comes_in_person_once_and_never_answers_is_soon_found_out() {
    let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
    bench.source = Some(SourceIp(1));
    for id in (100..1100).map(node) {
        let advert = Some(signed(Advert { contact: contact(id), ..template.clone() }));
        bench.say(id, Message::Ping { stamp: 0, advert });
        bench.wait(0.005);
    }
    bench.source = None;
    bench.wait(30.0);
    let named = peers_named_by(&mut bench).len();
    assert!(named < 100, "after 30 s it names {named} peers");
}

#[test]
fn so_is_one_that_calls_again_and_again_with_pongs_that_nobody_asked_for() {
    let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
    bench.source = Some(SourceIp(1));
    for _ in 0..3 {
        for id in (100..1100).map(node) {
            let advert = signed(Advert { contact: contact(id), ..template.clone() });
            bench.say(id, Message::Ping { stamp: 0, advert: Some(advert.clone()) });
            bench.say(id, Message::Pong { stamp: bench.now.as_nanos(), depth: 0, advert });
            bench.wait(0.005);
        }
        bench.wait(25.0);
        let named = peers_named_by(&mut bench).len();
        assert!(named < 100, "25 s after its last call the peer names {named} of it");
    }
}

#[test]
fn so_is_one_that_is_gossiped_about_just_before_it_calls() {
    let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
    bench.source = Some(SourceIp(1));
    for id in (100..1100).map(node) {
        let advert = signed(Advert { contact: contact(id), ..template.clone() });
        bench.say(STRANGER, Message::Gossip(vec![GossipEntry::new(advert.clone())]));
        bench.say(id, Message::Ping { stamp: 0, advert: Some(advert) });
        bench.wait(0.005);
    }
    bench.source = None;
    bench.wait(30.0);
    let named = peers_named_by(&mut bench).len();
    assert!(named < 100, "after 30 s it names {named} peers");
}

/// The advert of the `nth` of a crowd, in its `nth_version`.
fn of_crowd(template: &Advert, nth: u16, nth_version: u64, state: PeerState) -> Arc<Advert> {
    let (contact, version) = (contact(node(nth)), template.version + nth_version);
    signed(Advert { contact, version, state, ..template.clone() })
}

// Known issue: journal/bugs/s13h-a-crowd-calls-from-many-addresses.md
#[test]
#[should_panic(expected = "from 100 addresses: after 20 s it names")]
fn so_is_one_that_calls_from_many_addresses_or_slowly_or_only_with_pongs() {
    for (addresses, pause_s, is_pong) in [(100, 0.005, false), (1000, 0.005, true), (10, 0.3, false)] {
        let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
        for nth in 100..1100 {
            let (advert, stamp) = (of_crowd(&template, nth, 0, PeerState::Serving), bench.now.as_nanos());
            bench.source = Some(SourceIp((nth % addresses).into()));
            if is_pong {
                bench.say(STRANGER, Message::Gossip(vec![GossipEntry::new(advert.clone())]));
                bench.say(node(nth), Message::Pong { stamp, depth: 0, advert });
            } else {
                bench.say(node(nth), Message::Ping { stamp, advert: Some(advert) });
            }
            bench.wait(pause_s);
        }
        bench.wait(20.0);
        let named = peers_named_by(&mut bench).len();
        assert!(named <= 128, "from {addresses} addresses: after 20 s it names {named} peers");
    }
}

#[test]
fn so_is_one_that_lies_low_after_its_calls_and_is_brought_back_by_gossip() {
    // It says that it is leaving, or its stranger reports it down, or the peer finds it out.
    for (state, is_reported) in
        [(PeerState::Gone, false), (PeerState::Serving, true), (PeerState::Serving, false)]
    {
        let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
        bench.source = Some(SourceIp(1));
        for nth in 100..1100 {
            let advert = of_crowd(&template, nth, 0, state);
            bench.say(node(nth), Message::Ping { stamp: 0, advert: Some(advert.clone()) });
            if is_reported {
                let report = GossipEntry { down_for_ms: Some(0), ..GossipEntry::new(advert) };
                bench.say(STRANGER, Message::Gossip(vec![report]));
            }
            bench.wait(0.005);
        }
        bench.wait(130.0);
        let mut named_s = 0;
        for version in 1..=60 {
            let back = |nth| GossipEntry::new(of_crowd(&template, nth, version, PeerState::Serving));
            bench.say(STRANGER, Message::Gossip((100..1100).map(back).collect()));
            bench.wait(1.0);
            named_s += u32::from(peers_named_by(&mut bench).len() >= 100);
        }
        assert!(named_s <= 10, "{state:?}, {is_reported}: it names the crowd for {named_s} s of 60");
    }
}

#[test]
fn a_thousand_true_peers_that_call_at_once_are_not_reported_down_and_cost_few_pings() {
    for addresses in [1, 30, 1000] {
        let (mut bench, template) = (Bench::new(), Advert::clone(Bench::new().peer.advert()));
        let advert = |nth| of_crowd(&template, nth, 0, PeerState::Serving);
        let mut pings = 0;
        for nth in 100..1100 {
            bench.source = Some(SourceIp((nth % addresses).into()));
            bench.say(node(nth), Message::Ping { stamp: 0, advert: Some(advert(nth)) });
        }
        for _ in 0..160 {
            for (to, message) in bench.wait(0.25) {
                let Message::Ping { stamp, .. } = message else { continue };
                let advert = advert(u16::from_le_bytes([to.0[0], to.0[1]]));
                bench.say(to, Message::Pong { stamp, depth: 0, advert });
                pings += 1;
            }
        }
        assert_eq!(peers_named_by(&mut bench).len(), 1001, "at {addresses} addresses");
        assert!(pings < 1000, "{pings} pings in 40 s, at {addresses} addresses");
    }
}

#[test]
fn many_true_peers_behind_one_address_are_not_reported_down() {
    let mut peers: Vec<Bench> = [PEER].into_iter().chain((100..140).map(node)).map(Bench::of).collect();
    peers[0].source = Some(SourceIp(1));
    for nth in 1..peers.len() {
        let advert = peers[nth].peer.advert().clone();
        peers[0].say(advert.contact.id, Message::Ping { stamp: 0, advert: Some(advert) });
    }
    for second in 0..30 {
        run_together(&mut peers, |_, _, _| true);
        assert_eq!(peers_named_by(&mut peers[0]).len(), peers.len(), "after {second} s");
    }
}
