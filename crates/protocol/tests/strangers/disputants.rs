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

const IS_FAULTY: [Lie; 2] = [FORGES, Lie::FailsKnownAnswers];

#[test]
fn a_holder_that_another_has_once_agreed_with_serves_on_when_a_faulty_visitor_has_left() {
    let mut swarm = honest(&[ALL, ALL]);
    ask(&mut swarm, by_default(), &[]).is_right_but_for(&[]);
    farewell(&mut swarm, 1);
    join(&mut swarm, LIAR, ALL);
    lacks_a_witness(ask(&mut swarm, request(8, 20).verifying(Verify::WherePossible), &IS_FAULTY));
    farewell(&mut swarm, 2);
    ask(&mut swarm, by_default(), &[]).is_right_but_for(&[ALL]);
}

#[test]
fn nor_does_that_visitor_stop_an_answer_that_has_lost_its_witness() {
    for (spans, is_polite) in
        [(&[ALL, ALL][..], true), (&[ALL, ALL], false), (&[BACK, BACK, FRONT, FRONT], false)]
    {
        let mut swarm = honest(spans);
        swarm.sampling = Duration::from_millis(50);
        let (long, mut has_left) = (Request { max_tokens: 400, ..by_default() }, false);
        let answer = ask_while(&mut swarm, long, &IS_FAULTY, |swarm, results, it| {
            if results >= 5 && !std::mem::replace(&mut has_left, true) && is_polite {
                farewell(swarm, 1);
            }
            if results >= 50 && swarm.peers.len() == spans.len() {
                join(swarm, LIAR, spans[1]);
            }
            !has_left || ![it.from, it.to].contains(&node(11))
        });
        assert!(answer.is_right, "{:?}", answer.results.last());
        assert!(answer.replicas.values().any(|it| it.0 == LIAR), "the visitor had no chance");
    }
}

#[test]
fn answers_that_no_verified_token_has_followed_decide_no_later_dispute() {
    let mut swarm = honest(&[ALL, ALL]);
    swarm.patience = Duration::from_secs(200);
    ask_while(&mut swarm, by_default(), &[], |swarm, _, it| match it.message {
        Message::Answers { stamp, first, .. } => {
            swarm.deliver(Envelope {
                message: Message::Answers { stamp, first, hashes: [0; 8].into() },
                ..*it
            });
            false
        }
        _ => !matches!(it.message, Message::Outputs { .. }),
    });
    farewell(&mut swarm, 1);
    join(&mut swarm, LIAR, ALL);
    lacks_a_witness(ask(&mut swarm, by_default(), &IS_FAULTY));
    farewell(&mut swarm, 0);
    lacks_a_witness(ask(&mut swarm, by_default(), &IS_FAULTY));
}

#[test]
fn nor_do_answers_count_for_blocks_that_their_peers_do_not_hold() {
    let mut swarm = honest(&[FRONT, FRONT, BACK, BACK]);
    swarm.sampling = Duration::from_millis(200);
    let answer = ask_while(&mut swarm, by_default(), &[], |swarm, results, it| match it.message {
        Message::Answers { first: 0, .. } => results > 2,
        Message::Answers { stamp, ref hashes, .. } => {
            let hashes = [0; 4].into_iter().chain(hashes.iter().copied()).collect();
            swarm.deliver(Envelope { message: Message::Answers { stamp, first: 0, hashes }, ..*it });
            false
        }
        _ => true,
    });
    answer.is_right_but_for(&[]);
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
