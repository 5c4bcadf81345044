//! Answers that have unverified blocks, when those get further holders.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::disputants::farewell;
use crate::liar::*;
use crate::sole_holders::*;
use crate::swarm::*;

const FIRST: NodeId = node(12);

/// An answer of 800 positions that begins on [`FIRST`] alone. Holders with these `caches` join it. From the hundredth token on, each message
/// is shown to `passes`, with the time since.
fn joined_by(caches: &[u32], mut passes: impl FnMut(&mut Swarm, Duration, &Envelope) -> bool) -> Answer {
    let mut swarm = sized(&[(FRONT, 4096), (FRONT, 4096), (BACK, 4096)]);
    swarm.sampling = Duration::from_millis(20);
    let (mut fault_at, mut last_token) = (None, (0, swarm.now));
    let answer = ask_while(
        &mut swarm,
        request(600, 200).verifying(Verify::WherePossible),
        &[],
        |swarm, results, envelope| {
            if results >= 5 && swarm.peers.len() == 3 {
                for (number, &cache) in (20..).zip(caches) {
                    let bench = Bench::sized(node(number), BACK, 5.0, cache);
                    swarm.gossip([bench.peer.advert().clone()]);
                    swarm.peers.push(bench);
                }
            }
            last_token = if results > last_token.0 { (results, swarm.now) } else { last_token };
            assert!(swarm.now - last_token.1 < Duration::from_secs(10), "it waits after {results} tokens");
            let now = swarm.now;
            results < 100 || passes(swarm, now - *fault_at.get_or_insert(now), envelope)
        },
    );
    assert!(answer.is_right, "{:?}", answer.results.last());
    answer
}

#[test]
fn a_short_pause_of_a_sole_holder_sends_no_answer_to_a_holder_that_is_too_small_for_it() {
    let answer = joined_by(&[640], |_, since, it| {
        since > Duration::from_secs(3) || ![it.from, it.to].contains(&FIRST)
    });
    assert!(answer.chains.iter().flatten().all(|hop| hop.0 != node(20)));
}

#[test]
fn a_successor_takes_over_an_answer_that_it_can_cache_only_once() {
    let mut has_left = false;
    joined_by(&[1024, 1024], |swarm, _, it| {
        if !std::mem::replace(&mut has_left, true) {
            farewell(swarm, 2);
        }
        ![it.from, it.to].contains(&FIRST)
    });
}

/// An answer that begins on [`FIRST`] alone, which has this `cache`. [`LIAR`] joins it, and computes wrongly. From the hundredth token on,
/// each message is shown to `passes`, with the time since.
fn visited(cache: u32, mut passes: impl FnMut(&mut Swarm, Duration, &Envelope) -> bool) -> Answer {
    let mut swarm = sized(&[(FRONT, 4096), (FRONT, 4096), (BACK, cache)]);
    swarm.sampling = Duration::from_millis(20);
    let (request, mut fault_at) = (request(600, 200).verifying(Verify::WherePossible), None);
    ask_while(&mut swarm, request, &[FORGES, Lie::FailsKnownAnswers], |swarm, results, envelope| {
        if results >= 5 && swarm.peers.len() == 3 {
            join(swarm, LIAR, BACK);
        }
        let now = swarm.now;
        results < 100 || passes(swarm, now - *fault_at.get_or_insert(now), envelope)
    })
}

#[test]
fn a_sole_holder_that_has_room_for_the_rest_of_an_answer_keeps_it() {
    let answer = visited(2048, |_, _, it| {
        let is_called = it.to == LIAR && it.opening().is_some_and(|spec| spec.role == Role::Active);
        assert!(!is_called, "the visitor is called on for nothing");
        true
    });
    assert!(answer.is_right, "{:?}", answer.results.last());
}

/// To the client this is no different from an honest holder's contradicting a faulty one.
#[track_caller]
fn is_contradicted(answer: &Answer, request: &Request) {
    let (end, tokens) = answer.results.split_last().unwrap();
    assert_eq!(end, &SessionEvent::Failed(GenerateError::Contradicted { blocks: BACK }));
    let right = right_results(request);
    assert!(tokens.iter().eq(right.range(..tokens.len())), "one of {} tokens is wrong", tokens.len());
}

#[test]
fn a_faulty_visitor_has_no_part_in_an_answer_whose_sole_holder_is_merely_full() {
    let answer = visited(1664, |swarm, _, it| match &it.message {
        Message::Status(status) if it.from == FIRST => {
            let mut status = status.clone();
            (status.load.free_positions, status.load.spare_positions) = (0, 0);
            swarm.deliver(Envelope { message: Message::Status(status), ..*it });
            false
        }
        _ => true,
    });
    assert!(answer.is_right, "{:?}", answer.results.last());
    assert!(answer.chains.iter().flatten().all(|hop| hop.0 != LIAR));
}

#[test]
fn an_heir_that_contradicts_the_answer_ends_it_soon() {
    for pause in [3, 15].map(Duration::from_secs) {
        let answer = visited(4096, |_, since, it| {
            assert!(since < Duration::from_secs(10), "the heir has kept its hop");
            since > pause || ![it.from, it.to].contains(&FIRST)
        });
        is_contradicted(&answer, &request(600, 200));
        assert!(answer.chains.iter().flatten().any(|hop| hop.0 == LIAR), "the heir had no chance");
    }
}

#[test]
fn an_answer_that_has_turned_to_a_faulty_holder_does_not_end_normally_when_that_leaves() {
    let mut has_left = false;
    let answer = visited(4096, |swarm, since, it| {
        let has_spoken = it.from == LIAR && matches!(it.message, Message::Receipts { .. });
        if has_spoken && !std::mem::replace(&mut has_left, true) {
            farewell(swarm, 3);
        }
        since > Duration::from_secs(3) || ![it.from, it.to].contains(&FIRST)
    });
    is_contradicted(&answer, &request(600, 200));
    assert!(has_left && answer.chains.iter().flatten().any(|hop| hop.0 == LIAR), "it had no chance");
}

#[test]
fn no_answer_ends_normally_after_a_contradiction_that_nothing_has_settled() {
    let answer = visited(4096, |_, since, it| since.as_secs() >= 3 || ![it.from, it.to].contains(&FIRST));
    assert!(matches!(answer.results.last(), Some(SessionEvent::Failed(_))), "it has ended normally");
}

#[test]
fn one_word_against_another_convicts_nobody_although_the_two_agree_on_some_blocks() {
    let mut swarm = sized(&[(FRONT, 4096), (BACK, 4096)]);
    swarm.sampling = Duration::from_millis(20);
    let (honest, mut paused_at) = (node(11), None);
    let answer = ask_while(&mut swarm, request(8, 400), &[FORGES], |swarm, results, it| {
        if results >= 5 && swarm.peers.len() == 2 {
            join(swarm, LIAR, BACK);
        }
        if let (LIAR, Message::Answers { stamp, first, hashes }) = (it.from, &it.message) {
            let hashes = [0].into_iter().chain(hashes[1..].iter().copied()).collect();
            swarm.deliver(Envelope {
                message: Message::Answers { stamp: *stamp, first: *first, hashes },
                ..*it
            });
            return false;
        }
        let now = swarm.now;
        results < 6
            || (now - *paused_at.get_or_insert(now)).as_secs() >= 3
            || ![it.from, it.to].contains(&honest)
    });
    is_contradicted(&answer, &request(8, 400));
    farewell(&mut swarm, 1);
    lacks_a_witness(ask(&mut swarm, by_default(), &[FORGES]));
}
