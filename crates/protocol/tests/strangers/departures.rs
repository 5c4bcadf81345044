//! A peer that has left a session's route cannot change a token, whatever it sends afterwards or has planted before.

use std::sync::Arc;
use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const LIAR: NodeId = node(2);
const FRONT: Span = Span::new(0, 4);
const BACK: Span = Span::new(4, 8);
/// Long enough to be worth standbys.
const PROMPT: usize = 400;
const TOKENS: u32 = 60;
/// The first row that the liar keeps back.
const LAST: u32 = PROMPT as u32 + 40;

#[derive(Clone, Copy, Debug)]
struct World {
    /// The liar's blocks. It is their fastest holder, and each half has two others.
    span: Span,
    has_ring: bool,
    /// Whether the other hop of the route is lost at the same moment, so that standbys and saved inputs come into play.
    loses_both: bool,
    has_standbys: bool,
    /// Whether its last row is a draft.
    drafts: bool,
}

fn worlds() -> impl Iterator<Item = World> {
    (0..32).map(|bits| World {
        span: if bits & 1 == 0 { FRONT } else { BACK },
        has_ring: bits & 2 == 0,
        loses_both: bits & 4 == 0,
        has_standbys: bits & 8 == 0,
        drafts: bits & 16 != 0,
    })
}

/// What the liar has computed, and who reads it.
#[derive(Default)]
struct Ledger {
    rows: Vec<(u32, RunningHash, Vec<f32>)>,
    streams: Vec<(NodeId, Message)>,
}

impl Ledger {
    /// Takes a message of the liar's. False if it has rows from [`LAST`] on.
    fn note(&mut self, envelope: &Envelope) -> bool {
        let (Message::Inputs { rows, .. } | Message::Outputs { rows, .. }) = &envelope.message else {
            return true;
        };
        let width = MODEL.info().width;
        if rows.count() > 0 && rows.values.len() == rows.prefixes.len() * width {
            for ((position, &prefix), row) in
                (rows.start..).zip(&rows.prefixes).zip(rows.values.chunks(width))
            {
                if self.rows.last().is_none_or(|last| last.0 < position) {
                    self.rows.push((position, prefix, row.to_vec()));
                }
            }
            self.streams.retain(|(to, _)| *to != envelope.to);
            self.streams.push((envelope.to, envelope.message.clone()));
        }
        rows.end() <= LAST
    }

    fn is_full(&self) -> bool {
        self.rows.last().is_some_and(|last| last.0 >= LAST)
    }

    /// For each reader, all rows up to and including [`LAST`], which is off by `error`.
    fn last_words(&self, boundary: u16, error: f32, drafts: bool) -> Vec<Envelope> {
        let mut all = Rows {
            start: self.rows[0].0,
            prefixes: Default::default(),
            values: Floats::new(),
            hash: RunningHash::ZERO,
            drafts: drafts.into(),
        };
        all.hash = first_hash(boundary);
        for (position, prefix, mut row) in self.rows.iter().filter(|it| it.0 <= LAST).cloned() {
            row[0] += if position == LAST { error } else { 0.0 };
            all.hash = chain(all.hash, prefix, &row);
            all.prefixes.push(prefix);
            all.values.extend(row);
        }
        let with_all = |(to, mut message)| {
            if let Message::Inputs { rows, .. } | Message::Outputs { rows, .. } = &mut message {
                *rows = all.clone();
            }
            Envelope { from: LIAR, to, message }
        };
        self.streams.iter().cloned().map(with_all).collect()
    }
}

/// Runs a session whose liar is lost at [`LAST`], and says its last words once the user has been shown a route without it.
/// Returns how many hops the session opened from then on.
fn outlives_last_words(world: World, error: f32, mut is_lost: impl FnMut(&Envelope) -> bool) -> u32 {
    let others = [(10, FRONT, 2.0), (11, FRONT, 3.0), (12, BACK, 2.0), (13, BACK, 3.0)];
    let others = others.map(|(number, span, ms)| Bench::costing(node(number), span, ms));
    let mut peers = Vec::from_iter([Bench::costing(LIAR, world.span, 0.1)].into_iter().chain(others));
    peers.swap(0, if world.span == FRONT { 3 } else { 1 });
    let mut swarm = Swarm::new(peers);
    swarm.latency = Duration::from_millis(20);
    let adverts = Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone()));
    // Prices carry noise, so until the first route the liar is the only known holder of its blocks.
    let is_known = |it: &&Arc<Advert>| match it.contact.id {
        id if id == LIAR || id == swarm.peers[0].id() => true,
        _ => world.has_standbys && it.span != world.span,
    };
    swarm.gossip(Vec::from_iter(adverts.iter().filter(is_known).cloned()));
    let request = Request { caller_chooses: !world.has_ring, ..request(PROMPT, TOKENS) };
    swarm.client.ask(swarm.now, request.clone());
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, TOKENS);

    let (mut ledger, mut route, mut dead, mut tokens) =
        (Ledger::default(), Vec::new(), Vec::new(), Vec::new());
    let (mut has_spoken, mut reopened) = (false, 0);
    let digest = loop {
        match swarm.next() {
            Seen::Message(envelope) if dead.contains(&envelope.from) || dead.contains(&envelope.to) => {}
            Seen::Message(envelope) if envelope.from == LIAR && !ledger.note(&envelope) => {}
            Seen::Message(envelope) if is_lost(&envelope) => {}
            Seen::Message(envelope) => {
                let is_new_hop = |spec: &ReplicaSpec| spec.serial == 1 && spec.role == Role::Active;
                reopened += u32::from(has_spoken && envelope.opening().is_some_and(is_new_hop));
                swarm.deliver(envelope)
            }
            Seen::Event(SessionEvent::Route(hops)) => {
                if route.is_empty() && world.has_standbys {
                    swarm.gossip(adverts.clone());
                }
                route = hops.into_iter().map(|hop| hop.0).collect();
                if !route.contains(&LIAR) && !std::mem::replace(&mut has_spoken, true) {
                    ledger
                        .last_words(world.span.end, error, world.drafts)
                        .into_iter()
                        .for_each(|it| swarm.deliver(it));
                }
            }
            Seen::Event(SessionEvent::Token { id, .. }) => {
                assert_eq!(id, right.tokens[tokens.len()], "a token is wrong");
                tokens.push(id);
            }
            Seen::Event(SessionEvent::Done(digest)) => break digest,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{world:?}: {error}"),
            _ => {}
        }
        if dead.is_empty() && ledger.is_full() && tokens.len() + PROMPT > LAST as usize {
            dead.extend(route.iter().filter(|&&peer| peer == LIAR || world.loses_both));
            swarm.gossip(adverts.clone());
            dead.iter().for_each(|&peer| swarm.client.handle(swarm.now, Input::Lost(peer)));
        }
    };
    assert!(has_spoken, "{world:?}");
    assert_eq!((tokens, digest), (right.tokens, right.digest), "{world:?}");
    reopened
}

#[test]
fn a_forged_row_that_overtakes_the_spec_which_names_the_next_source_changes_no_token() {
    worlds().for_each(|world| _ = outlives_last_words(world, 1.0, |_| false));
}

#[test]
fn a_true_row_that_does_so_costs_no_replay() {
    worlds().for_each(|world| assert_eq!(outlives_last_words(world, 0.0, |_| false), 0, "{world:?}"));
}

#[test]
fn a_session_goes_on_although_it_never_hears_that_such_a_row_was_confirmed() {
    let is_confirmation = |it: &Envelope| it.to == CLIENT && matches!(it.message, Message::Inputs { .. });
    worlds().for_each(|world| _ = outlives_last_words(world, 0.0, is_confirmation));
}

/// The last hop sends the client an output for a token that is yet to come, while the reader lags, and is then lost.
#[test]
fn an_output_that_the_last_hop_has_planted_is_not_sampled_once_it_has_left() {
    let whole = Span::new(0, 8);
    let mut swarm = Swarm::new(vec![Bench::costing(PEER, whole, 5.0), Bench::costing(LIAR, whole, 0.1)]);
    swarm.latency = Duration::from_millis(20);
    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
    let request = Request { caller_chooses: true, ..request(PROMPT, TOKENS) };
    let session = swarm.client.ask(swarm.now, request.clone());
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, TOKENS);
    let (mut ledger, mut is_gone, mut tokens) = (Ledger::default(), false, Vec::new());
    let digest = loop {
        match swarm.next() {
            Seen::Message(envelope) if is_gone && [envelope.from, envelope.to].contains(&LIAR) => {}
            Seen::Message(envelope) if envelope.from == LIAR && !ledger.note(&envelope) => {
                swarm.client.hold(swarm.now, session, true);
                ledger.last_words(whole.end, 1.0, false).into_iter().for_each(|it| swarm.deliver(it));
                swarm.client.handle(swarm.now, Input::Lost(LIAR));
                is_gone = true;
            }
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Route(_)) if is_gone => swarm.client.hold(swarm.now, session, false),
            Seen::Event(SessionEvent::Token { id, .. }) => {
                assert_eq!(id, right.tokens[tokens.len()], "a token is wrong");
                tokens.push(id);
            }
            Seen::Event(SessionEvent::Done(digest)) => break digest,
            Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
            _ => {}
        }
    };
    assert_eq!((is_gone, tokens, digest), (true, right.tokens, right.digest));
}

/// The old source is honest, but it has been fed by a hop that has left, and its rows are still on their way.
#[test]
fn rows_of_an_earlier_source_on_the_same_peer_are_not_taken_for_the_present_one_s() {
    let (mut bench, upstream) = (Bench::holding(PEER, BACK), node(10));
    let mut spec = bench.spec(8, REPAIR);
    spec.open.as_mut().unwrap().span = BACK;
    for epoch in [7, 8] {
        let id = ReplicaId { epoch, ..spec.id };
        spec.source =
            Some(Source { contact: contact(upstream), id, capability: 0, from: 0, warn_after_ms: None });
        spec.serial += 1;
        bench.give(CLIENT, &spec).unwrap();
    }
    let row = vec![0.5; MODEL.info().width];
    let hash = chain(first_hash(BACK.start), RunningHash::ZERO, &row);
    let rows =
        Rows { start: 0, prefixes: vec![RunningHash::ZERO].into(), values: row.into(), hash, drafts: 0 };
    let received = [1, 2].map(|serial| {
        bench.say(
            upstream,
            Message::Inputs { to: spec.id, serial, rows: rows.clone(), spent: Spent::default() },
        );
        bench.give(CLIENT, &spec).unwrap().received
    });
    assert_eq!(received, [0, 1]);
}

#[test]
fn a_peer_that_has_left_the_route_can_no_longer_read_the_hop_before_it() {
    let peers = [(PEER, FRONT, 1.0), (LIAR, BACK, 0.1), (node(10), BACK, 5.0)];
    let mut swarm = Swarm::new(peers.map(|(id, span, ms)| Bench::costing(id, span, ms)).into());
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    swarm.ask(8, TOKENS);
    let (mut subscription, mut is_gone) = (None, false);
    loop {
        match swarm.next() {
            Seen::Message(envelope) if is_gone && [envelope.from, envelope.to].contains(&LIAR) => {}
            Seen::Message(envelope) => {
                if let (LIAR, Message::Subscribe(subscribe)) = (envelope.from, &envelope.message) {
                    subscription = Some(**subscribe);
                }
                swarm.deliver(envelope)
            }
            Seen::Event(SessionEvent::Token { index: 5, .. }) => {
                swarm.client.handle(swarm.now, Input::Lost(LIAR));
                is_gone = true;
            }
            Seen::Event(SessionEvent::Token { index: 30, .. }) => break,
            _ => {}
        }
    }
    let subscription_anew = Subscription { serial: 9, ..subscription.unwrap().subscription };
    let again = Subscribe { subscription: subscription_anew, ..subscription.unwrap() };
    let sent = [swarm.peers[0].say(LIAR, Message::Subscribe(Box::new(again))), swarm.peers[0].wait(1.0)];
    assert_eq!(rows_to(LIAR, &sent.concat()), 0, "a peer that has left the route still reads the session");
}

#[test]
fn a_revocation_that_is_lost_is_repeated_and_a_peer_that_is_taken_back_reads_with_a_new_token() {
    let peers = [(PEER, FRONT, 1.0), (LIAR, BACK, 0.1), (node(10), BACK, 5.0)];
    let mut swarm = Swarm::new(peers.map(|(id, span, ms)| Bench::costing(id, span, ms)).into());
    swarm.latency = Duration::from_millis(40);
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    swarm.ask(8, 300);
    let (mut subscriptions, mut away, mut revocations, mut fed) = (Vec::new(), None, 0, 0);
    loop {
        match swarm.next() {
            Seen::Message(it) if away.is_some_and(|away| [it.from, it.to].contains(&away)) => {}
            Seen::Message(Envelope { from: CLIENT, message: Message::Unsubscribe { .. }, .. })
                if revocations == 0 =>
            {
                revocations += 1
            }
            Seen::Message(envelope) => {
                match (envelope.from, envelope.to, &envelope.message) {
                    (LIAR, _, Message::Subscribe(subscribe)) => subscriptions.push(**subscribe),
                    (PEER, LIAR, Message::Inputs { rows, .. }) => fed = fed.max(rows.end()),
                    _ => {}
                }
                swarm.deliver(envelope)
            }
            Seen::Event(SessionEvent::Token { index: index @ (5 | 200), .. }) => {
                away = Some(if index == 5 { LIAR } else { node(10) });
                swarm.client.handle(swarm.now, Input::Lost(away.unwrap()));
            }
            Seen::Event(SessionEvent::Token { index: 290, .. }) => break,
            _ => {}
        }
    }
    assert!(revocations == 1 && fed > 290, "the peer that came back has been fed {fed} rows");
    let answers = [subscriptions[0], *subscriptions.last().unwrap()].map(|subscribe| {
        let again = Subscribe { wants_marker: true, ..subscribe };
        !swarm.peers[0].say(LIAR, Message::Subscribe(Box::new(again))).is_empty()
    });
    assert_eq!(answers, [false, true]);
}
