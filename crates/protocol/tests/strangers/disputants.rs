//! No party to an unsettled dispute comes to serve further blocks unchecked, however the others go.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::liar::*;
use crate::sole_holders::*;
use crate::swarm::*;

pub fn farewell(swarm: &mut Swarm, index: usize) {
    let bench = &mut swarm.peers[index];
    bench.peer.leave(bench.now);
    let advert = bench.peer.advert().clone();
    swarm.gossip([advert]);
}

#[test]
fn a_liar_wins_no_dispute_by_outlasting_the_honest_holder_s_advert() {
    let mut swarm = with_liar(&[ALL], ALL);
    (swarm.patience, swarm.dht) = (Duration::from_secs(600), Some(Vec::new()));
    let silent_from = swarm.now + Duration::from_secs(3);
    while swarm.now < silent_from + Duration::from_secs(400) {
        lacks_a_witness(ask_while(&mut swarm, by_default(), &[FORGES], |swarm, _, it| {
            swarm.now < silent_from || ![it.from, it.to].contains(&node(10))
        }));
    }
}

#[test]
fn nor_by_the_honest_holder_s_leaving() {
    let mut swarm = with_liar(&[ALL], ALL);
    let mut leaves_at = Some(swarm.now + Duration::from_secs(3));
    lacks_a_witness(ask_while(&mut swarm, by_default(), &[FORGES], |swarm, _, _| {
        if leaves_at.take_if(|at| swarm.now >= *at).is_some() {
            farewell(swarm, 0);
        }
        true
    }));
    lacks_a_witness(ask(&mut swarm, by_default(), &[FORGES]));
}

#[test]
fn nor_is_it_given_the_disputed_blocks_of_a_request_that_it_can_cache_only_once() {
    let mut swarm = sized(&[(BACK, 1024)]);
    let liar = Bench::sized(LIAR, ALL, 0.1, 1024);
    swarm.gossip([liar.peer.advert().clone()]);
    swarm.peers.push(liar);
    let lies = [Lie::Forges(Readers::Client)];
    assert!(ask(&mut swarm, by_default(), &lies).error().is_some());
    let long = ask(&mut swarm, request(600, 20).verifying(Verify::WherePossible), &lies);
    assert!(long.error().is_some_and(GenerateError::is_refusal), "{:?}", long.unverified);
}

#[test]
fn nor_does_it_succeed_a_sole_holder() {
    let mut swarm = sized(&[(FRONT, 4096), (BACK, 4096)]);
    let liar = Bench::sized(LIAR, BACK, 0.1, 8192);
    swarm.sampling = Duration::from_millis(20);
    let long = Request { max_tokens: 600, ..by_default() };
    swarm.client.ask(swarm.now, long);
    swarm.run_for_tokens(5);
    swarm.gossip([liar.peer.advert().clone()]);
    swarm.peers.push(liar);
    join(&mut swarm, node(20), FRONT);
    let disputed = swarm.client.ask(swarm.now, request(8, 20).verifying(Verify::Always));
    let (mut forger, mut tokens) = (Liar::new(vec![(FORGES, 0, 1.0)], 0), 5);
    let end = swarm.now + Duration::from_secs(20);
    while swarm.now < end {
        match swarm.next() {
            Seen::Message(it) if tokens >= 100 && [it.from, it.to].contains(&node(11)) => {}
            // It is honest in the long answer, where a replay would show it up.
            Seen::Message(it) if matches!(it.message, Message::Outputs { from: id, .. } | Message::Inputs { to: id, .. } if id.session != disputed) => {
                swarm.deliver(it)
            }
            Seen::Message(it) => forger.meddle(0, it).into_iter().for_each(|it| swarm.deliver(it)),
            Seen::Event(SessionEvent::Token { .. }) => tokens += 1,
            _ => {}
        }
    }
    assert!((100..120).contains(&tokens), "the liar alone has computed the answer up to token {tokens}");
}

// Known issue: journal/bugs/verifying-a-faulty-visitor-bars-the-honest-holder.md
#[test]
#[should_panic(expected = "the honest holder is barred")]
fn the_honest_holder_serves_once_the_liar_has_left() {
    let mut swarm = with_liar(&[ALL], ALL);
    let mut leaves_at = Some(swarm.now + Duration::from_secs(3));
    lacks_a_witness(ask_while(&mut swarm, by_default(), &[FORGES], |swarm, _, _| {
        if leaves_at.take_if(|at| swarm.now >= *at).is_some() {
            farewell(swarm, 1);
        }
        true
    }));
    assert!(ask(&mut swarm, by_default(), &[]).error().is_none(), "the honest holder is barred");
}
