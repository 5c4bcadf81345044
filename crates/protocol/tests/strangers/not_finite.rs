//! A NaN from one peer costs another chain. One that every chain gives ends the session.

use std::time::Duration;

use relay_model::{NotFinite, Reference};
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const PROMPT: usize = 100;
const TOKENS: u32 = 40;
/// In the prompt, and in the answer.
const POSITIONS: [u32; 2] = [70, 120];

/// Peers hold the two halves in turn. A far client has a ring.
fn swarm(peers: u16, is_far: bool) -> Swarm {
    let half = |id: u16| Bench::holding(node(10 + id), Span::new(id % 2 * 4, id % 2 * 4 + 4));
    let mut swarm = Swarm::new((0..peers).map(half).collect());
    swarm.latency = Duration::from_millis(if is_far { 20 } else { 0 });
    swarm.gossip(Vec::from_iter(swarm.peers.iter().map(|bench| bench.peer.advert().clone())));
    swarm
}

/// The tokens and the last event of a session, which shows `on_route` each of its routes.
fn run(
    swarm: &mut Swarm,
    verified: bool,
    mut on_route: impl FnMut(&mut Swarm, &[(NodeId, Span)]),
) -> (Vec<u32>, SessionEvent) {
    swarm.client.ask(swarm.now, Request { verified, ..request(PROMPT, TOKENS) });
    let mut tokens = Vec::new();
    loop {
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Route(route)) => on_route(swarm, &route),
            Seen::Event(SessionEvent::Token { id, .. }) => tokens.push(id),
            Seen::Event(end @ (SessionEvent::Done(_) | SessionEvent::Failed(_))) => return (tokens, end),
            _ => {}
        }
    }
}

fn right() -> (Vec<u32>, SessionEvent) {
    let Request { prompt, sampling, .. } = request(PROMPT, TOKENS);
    let right = Reference::new(MODEL.clone()).unwrap().run(&prompt, &sampling, TOKENS);
    (right.tokens, SessionEvent::Done(right.digest))
}

#[test]
fn a_nan_that_every_holder_gives_ends_the_session_after_the_tokens_before_it() {
    for (peers, is_far, verified) in [(2, false, false), (3, true, false), (6, true, false), (4, false, true)]
    {
        for position in POSITIONS {
            let mut swarm = swarm(peers, is_far);
            swarm.peers.iter_mut().step_by(2).for_each(|bench| bench.nan_from = Some(position));
            let before = right().0[..(position as usize + 1).saturating_sub(PROMPT)].to_vec();
            let end = SessionEvent::Failed(match peers {
                2 => GenerateError::UnconfirmedNotFinite { blocks: vec![Span::new(0, 4), Span::new(4, 8)] },
                3 => GenerateError::UnconfirmedNotFinite { blocks: vec![Span::new(4, 8)] },
                _ => NotFinite.into(),
            });
            assert_eq!(run(&mut swarm, verified, |_, _| {}), (before, end));
        }
    }
}

#[test]
fn a_nan_from_one_peer_costs_no_token() {
    // With three peers, the second half has no other holder.
    for (peers, hop, verified) in [(3, 0, false), (4, 0, false), (4, 1, false), (6, 0, true), (6, 1, true)] {
        for (position, is_far) in POSITIONS.into_iter().flat_map(|at| [(at, false), (at, true)]) {
            let mut nan_from = Some(position);
            let spoil_once = |swarm: &mut Swarm, route: &[(NodeId, Span)]| {
                let bench = swarm.peers.iter_mut().find(|bench| bench.id() == route[hop].0).unwrap();
                bench.nan_from = bench.nan_from.or(nan_from.take());
            };
            assert_eq!(run(&mut swarm(peers, is_far), verified, spoil_once), right());
        }
    }
}

/// The first half has two holders. One gives a NaN from `position` on, and the other is away for the first `absence`.
fn beside_an_absent_holder(
    position: u32,
    absence: Duration,
    stall_timeout: Duration,
) -> (Vec<u32>, SessionEvent) {
    let mut swarm = swarm(3, true);
    swarm.peers[0].nan_from = Some(position);
    let (absentee, back_at, mut tokens) = (swarm.peers[2].id(), swarm.now + absence, Vec::new());
    swarm.client.ask(swarm.now, request(PROMPT, TOKENS).waiting_up_to(stall_timeout));
    loop {
        match swarm.next() {
            Seen::Message(it) if swarm.now < back_at && [it.from, it.to].contains(&absentee) => {}
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { id, .. }) => tokens.push(id),
            Seen::Event(end @ (SessionEvent::Done(_) | SessionEvent::Failed(_))) => {
                assert!(swarm.now < back_at + Duration::from_secs(10), "it went on late");
                return (tokens, end);
            }
            _ => {}
        }
    }
}

#[test]
fn a_nan_waits_for_the_opinion_of_a_holder_that_is_away() {
    for (position, seconds) in [(70, 8), (70, 20), (120, 8), (120, 20), (120, 60)] {
        let end = beside_an_absent_holder(position, Duration::from_secs(seconds), Duration::from_secs(600));
        assert_eq!(end, right(), "a NaN at {position}, and {seconds} s of absence");
    }
}

#[test]
fn if_that_holder_stays_away_the_session_ends_for_lack_of_it_and_does_not_blame_the_model() {
    for position in POSITIONS {
        let (_, end) = beside_an_absent_holder(position, Duration::from_secs(600), Duration::from_secs(20));
        assert_eq!(end, SessionEvent::Failed(GenerateError::NoWitness { blocks: Span::new(0, 4) }));
    }
}

// Known issue: journal/bugs/k21-a-damaged-model-s-error-comes-late.md
#[test]
#[should_panic(expected = "the error is late")]
fn a_damaged_model_s_error_comes_in_time_while_a_holder_is_away() {
    let mut swarm = swarm(3, true);
    swarm.peers.iter_mut().step_by(2).for_each(|bench| bench.nan_from = Some(POSITIONS[1]));
    let (absentee, due) = (swarm.peers[2].id(), swarm.now + Duration::from_secs(60));
    swarm.ask(PROMPT, TOKENS);
    loop {
        assert!(swarm.now < due, "the error is late");
        match swarm.next() {
            Seen::Message(it) if ![it.from, it.to].contains(&absentee) => swarm.deliver(it),
            Seen::Event(SessionEvent::Failed(_)) => return,
            _ => {}
        }
    }
}

#[test]
fn a_nan_in_place_of_delivered_outputs_does_not_disprove_them() {
    let mut positions = [120, 0].into_iter();
    let spoil_twice = |swarm: &mut Swarm, route: &[(NodeId, Span)]| {
        // The second half has no other holder at first, so its peer is in both chains.
        let bench = swarm.peers.iter_mut().find(|bench| bench.id() == route[1].0).unwrap();
        bench.nan_from = positions.next();
        if bench.nan_from == Some(0) {
            let mut newcomer = Bench::holding(node(20), route[1].1);
            newcomer.wait_until(swarm.now);
            swarm.gossip([newcomer.peer.advert().clone()]);
            swarm.peers.push(newcomer);
        }
    };
    assert_eq!(run(&mut swarm(3, false), false, spoil_twice), right());
}

#[test]
fn a_dispute_before_the_first_token_that_nobody_can_decide_comes_to_an_end() {
    let mut swarm = swarm(4, false);
    swarm.peers[0].nan_from = Some(0);
    let request = Request { verified: true, ..request(PROMPT, TOKENS) };
    swarm.client.ask(swarm.now, request.waiting_up_to(Duration::from_secs(60)));
    // The prefill ends only when the session can no longer be refused, as its client is frozen through the last chance.
    swarm.peers.iter_mut().for_each(Bench::hold_work);
    let prefilled = swarm.now + Duration::from_secs(35);
    let frozen = swarm.now + Duration::from_secs(27)..swarm.now + Duration::from_secs(30);
    loop {
        if frozen.contains(&swarm.now) {
            swarm.now = frozen.end;
        }
        let held = swarm.peers.iter_mut().filter(|bench| bench.held_work.is_some() && swarm.now > prefilled);
        held.for_each(Bench::release_work);
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Failed(error)) => {
                return assert_eq!(error, GenerateError::Contradiction { boundary: 4 });
            }
            _ => {}
        }
    }
}
