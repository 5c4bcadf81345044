//! Sole holders whose arithmetic fails, or recovers, at any moment. No wrong token is followed by a normal end.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::disputants::farewell;
use crate::sole_holders::*;
use crate::swarm::*;

/// Honest holders, and a client that `can_compute` blocks to see who is right.
fn swarm_of(spans: &[Span], can_compute: bool) -> Swarm {
    let mut swarm = honest(spans);
    swarm.patience = Duration::from_secs(600);
    if can_compute {
        let client = std::mem::replace(&mut swarm.client, Client::new(node_config(CLIENT, Vec::new())));
        swarm.client = client.judging_by(MODEL.clone());
    }
    swarm
}

fn of_length(tokens: u32) -> Request {
    request(10, tokens).verifying(Verify::WherePossible)
}

fn keeps_newcomers_out(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Starving(it) if !it.span.is_empty())
}

#[track_caller]
fn is_distrusted(answer: &Answer) {
    let end = answer.results.last();
    let errors = |it| matches!(it, &GenerateError::Disproved | &GenerateError::Contradicted { .. });
    assert!(matches!(end, Some(SessionEvent::Failed(error)) if errors(error)), "{end:?}");
}

#[test]
fn a_sole_holder_that_recovers_in_an_answer_does_not_clear_its_earlier_tokens() {
    for (can_compute, tokens) in [(true, 1500), (false, 1500), (true, 40)] {
        let mut swarm = swarm_of(&[ALL], can_compute);
        swarm.peers[0].is_damaged = true;
        is_distrusted(&ask_while(&mut swarm, of_length(tokens), &[], |swarm, results, _| {
            swarm.peers[0].is_damaged = results < 5;
            true
        }));
        if can_compute {
            ask(&mut swarm, of_length(20), &[]).is_right_but_for(&[ALL]);
        }
    }
}

#[test]
fn a_sole_holder_that_goes_bad_between_two_answers_serves_again_only_once_it_has_recovered() {
    for can_compute in [true, false] {
        let mut swarm = swarm_of(&[FRONT, BACK], can_compute);
        assert!(ask(&mut swarm, of_length(20), &[]).is_right);
        swarm.peers[1].is_damaged = true;
        for _ in 0..3 {
            let answer = ask(&mut swarm, of_length(20), &[]);
            assert!(matches!(answer.results.last(), Some(SessionEvent::Failed(_))), "{answer:?}");
        }
        swarm.peers[1].is_damaged = false;
        assert!(ask(&mut swarm, of_length(20), &[]).is_right);
    }
}

#[test]
fn a_convict_that_comes_back_with_other_blocks_serves_those_only_if_it_is_cured() {
    for is_cured in [true, false] {
        let mut swarm = swarm_of(&[FRONT, BACK], true);
        assert!(ask(&mut swarm, of_length(20), &[]).is_right);
        swarm.peers[1].is_damaged = true;
        assert!(!ask(&mut swarm, of_length(20), &[]).is_right);
        for (index, span) in [BACK, FRONT].into_iter().enumerate() {
            let config = peer_config(swarm.peers[index].id(), span);
            swarm.peers[index] = Bench::serving(PeerConfig { started_ms: 2 * config.started_ms, ..config });
            swarm.peers[index].wait_until(swarm.now);
        }
        swarm.peers[1].is_damaged = !is_cured;
        swarm.dht = Some(swarm.peers.iter().map(|bench| bench.peer.advert().clone()).collect());
        swarm.gossip(swarm.dht.clone().unwrap());
        let answers = [(); 3].map(|()| ask(&mut swarm, of_length(20), &[]));
        assert_eq!(answers[2].is_right, is_cured);
        assert!(answers.iter().all(|it| it.is_right || it.error().is_some()), "{answers:?}");
    }
}

#[test]
fn a_faulty_successor_is_held_to_the_answers_that_two_earlier_holders_agreed_on() {
    let mut swarm = swarm_of(&[ALL, ALL], false);
    ask(&mut swarm, of_length(20), &[]).is_right_but_for(&[]);
    join(&mut swarm, node(20), ALL);
    swarm.peers[2].is_damaged = true;
    [0, 1].into_iter().for_each(|index| farewell(&mut swarm, index));
    let has_left = |it| [node(10), node(11)].contains(&it);
    let answer = ask_while(&mut swarm, of_length(20), &[], |_, _, it| !has_left(it.from) && !has_left(it.to));
    assert!(answer.replicas.values().any(|it| it.0 == node(20)), "it had no chance");
    assert!(matches!(answer.results.last(), Some(SessionEvent::Failed(_))), "{answer:?}");
}

#[test]
fn a_fault_that_begins_after_the_first_test_fails_even_the_shortest_answer() {
    let tap = Request::tap(vec![1; 40], 8).verifying(Verify::WherePossible);
    for request in [of_length(1), of_length(20), tap] {
        for faulty in [0, 1] {
            let mut swarm = swarm_of(&[FRONT, BACK], false);
            let answer = ask_while(&mut swarm, request.clone(), &[], |swarm, _, it| {
                let peer = &mut swarm.peers[faulty];
                peer.is_damaged |= it.from == peer.id() && matches!(it.message, Message::Answers { .. });
                true
            });
            is_distrusted(&answer);
        }
    }
}

#[test]
fn an_answer_that_its_user_ends_early_is_tested_too() {
    let ends = [false, true].map(|is_damaged| {
        let mut swarm = swarm_of(&[ALL], false);
        let id = swarm.client.ask(swarm.now, of_length(500));
        swarm.run_for_tokens(10);
        swarm.peers[0].is_damaged = is_damaged;
        swarm.client.finish(swarm.now, id);
        loop {
            match swarm.next() {
                Seen::Message(envelope) => swarm.deliver(envelope),
                Seen::Event(SessionEvent::Done(_)) => return None,
                Seen::Event(SessionEvent::Failed(error)) => return Some(error),
                _ => {}
            }
        }
    });
    assert_eq!(ends, [None, Some(GenerateError::Disproved)]);
}

#[test]
fn a_faulty_sole_holder_that_is_away_for_a_moment_after_the_last_token_is_waited_for() {
    let (mut swarm, mut last_token) = (swarm_of(&[ALL], false), Time::ZERO);
    ask(&mut swarm, of_length(20), &[]).is_right_but_for(&[ALL]);
    is_distrusted(&ask_while(&mut swarm, of_length(20), &[], |swarm, results, it| {
        last_token = if results < 20 { swarm.now } else { last_token };
        swarm.peers[0].is_damaged = results >= 20;
        if results >= 20 && matches!(it.message, Message::Close { .. }) {
            swarm.client.handle(swarm.now, Input::Lost(node(10)));
        }
        results < 20 || swarm.now - last_token > Duration::from_secs(5)
    }));
}

#[test]
fn a_right_answer_ends_normally_if_its_sole_holder_falls_silent_or_ignores_the_last_test() {
    for is_silent in [true, false] {
        let (mut swarm, mut last_token) = (swarm_of(&[ALL], false), Time::ZERO);
        let answer = ask_while(&mut swarm, of_length(20), &[], |swarm, results, it| {
            last_token = if results < 20 { swarm.now } else { last_token };
            results < 20 || !is_silent && !matches!(it.message, Message::Answers { .. })
        });
        answer.is_right_but_for(&[ALL]);
        assert!(swarm.now - last_token < Duration::from_secs(9), "{:?}", swarm.now - last_token);
    }
}

#[test]
fn a_sole_holder_whose_replay_contradicts_the_answer_fails_it_in_seconds_and_serves_the_next() {
    for (spans, faulty) in
        [(&[ALL][..], 0), (&[FRONT, BACK], 0), (&[FRONT, BACK], 1), (&[FRONT, BACK, BACK], 0)]
    {
        let (mut swarm, mut restarted) = (swarm_of(spans, true), None);
        swarm.sampling = Duration::from_millis(5);
        // A ring's token would give the fault away at once.
        let request = Request { caller_chooses: true, ..of_length(400) };
        let answer = ask_while(&mut swarm, request, &[], |swarm, results, it| {
            swarm.peers[faulty].is_faulty = (10..50).contains(&results);
            if results >= 100 && restarted.is_none() {
                swarm.restart(faulty);
                restarted = Some(swarm.now);
            }
            assert!(!keeps_newcomers_out(it));
            true
        });
        is_distrusted(&answer);
        let waited = restarted.map(|at| swarm.now - at);
        assert!(
            waited.is_some_and(|it| it < Duration::from_secs(10)),
            "{waited:?} on {spans:?}: {:?} {}",
            answer.results.last(),
            answer.results.len()
        );
        assert!(ask(&mut swarm, of_length(20), &[]).is_right, "{spans:?}");
    }
}

#[test]
fn a_right_answer_outlives_one_faulty_replay_of_its_sole_holder() {
    let (mut swarm, mut opened) = (swarm_of(&[ALL], true), None);
    swarm.sampling = Duration::from_millis(5);
    let answer = ask_while(&mut swarm, of_length(200), &[], |swarm, results, it| {
        if results >= 100 && opened.is_none() {
            swarm.restart(0);
            opened = Some(0);
        }
        opened.iter_mut().for_each(|count| *count += u32::from(it.opening().is_some()));
        swarm.peers[0].is_faulty = opened == Some(1);
        true
    });
    assert!(opened > Some(1), "the fault has changed nothing");
    answer.is_right_but_for(&[ALL]);
}

/// An answer on a holder of all blocks, and on eight of one block each. Three of those that are no neighbours crash.
fn beside_scattered_losses(mut watch: impl FnMut(&Envelope)) -> Answer {
    let small = [0, 1, 2, 3, 4, 5, 6, 7].map(|block| (Span::new(block, block + 1), 2048));
    let mut swarm = sized(&[&[(ALL, 2048)][..], &small].concat());
    swarm.sampling = Duration::from_millis(5);
    let is_lost = |peer| [node(12), node(14), node(16)].contains(&peer);
    ask_while(&mut swarm, request(800, 200).verifying(Verify::WherePossible), &[], |_, results, it| {
        watch(it);
        results < 10 || !is_lost(it.from) && !is_lost(it.to)
    })
}

#[test]
fn an_answer_that_is_too_large_for_its_idle_holders_keeps_nobody_out() {
    beside_scattered_losses(|it| assert!(!keeps_newcomers_out(it)));
}

// Known issue: journal/bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md
#[test]
#[should_panic(expected = "it hangs")]
fn an_answer_goes_on_whose_holder_of_all_blocks_is_left_alone_in_scattered_ones() {
    assert!(beside_scattered_losses(|_| {}).is_right, "it hangs");
}
