//! How one stranger can still stall a session at a public swarm's default.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::disputants::farewell;
use crate::liar::*;
use crate::sole_holders::*;
use crate::swarm::*;

// Known issue: journal/bugs/verifying-a-stranger-that-refuses-closes-the-swarm.md
#[test]
#[should_panic(expected = "the stranger has closed the swarm")]
fn a_stranger_that_joins_a_sole_holder_and_refuses_everything_closes_nothing() {
    assert!(ask(&mut honest(&[ALL]), by_default(), &[]).is_right);
    let answer = ask(&mut with_liar(&[ALL], ALL), by_default(), &[Lie::Refuses(Refusal::Full(ALL))]);
    assert!(answer.is_right, "the stranger has closed the swarm");
}

// Known issue: journal/bugs/verifying-a-slow-second-holder-closes-the-swarm.md
#[test]
#[should_panic(expected = "the volunteer has closed the swarm")]
fn a_volunteer_that_joins_a_sole_holder_and_is_far_too_slow_closes_nothing() {
    let mut swarm = honest(&[ALL, ALL]);
    swarm.peers[1].hold_work();
    assert!(ask(&mut swarm, by_default(), &[]).is_right, "the volunteer has closed the swarm");
}

#[test]
fn a_dispute_that_nobody_can_decide_is_not_replayed_until_the_stall_time_out() {
    let answer = ask(&mut with_liar(&[ALL], ALL), by_default(), &[FORGES]);
    assert_eq!(answer.error(), Some(&GenerateError::NoWitness { blocks: ALL }));
    assert!(answer.replicas.len() <= 8, "it has replayed again and again");
}

#[test]
fn an_answer_goes_on_with_the_one_holder_that_is_left_and_large_enough() {
    let (mut swarm, lost) = (sized(&[(ALL, 4096), (ALL, 4096), (ALL, 128)]), node(11));
    let request = request(300, 20).verifying(Verify::WherePossible);
    let answer = ask_while(&mut swarm, request, &[], |_, results, it| {
        results < 5 || ![it.from, it.to].contains(&lost)
    });
    assert!(answer.is_right, "the small holder still counts");
}

#[test]
fn it_does_so_in_time_however_the_other_goes_and_whenever_it_outgrows_the_small_one() {
    let worlds = [
        &[(ALL, 4096), (ALL, 4096), (ALL, 128)][..],
        &[(BACK, 4096), (BACK, 4096), (BACK, 128), (FRONT, 4096), (FRONT, 4096)],
    ];
    let long = [(300, 5, false), (300, 5, true), (300, 0, false), (100, 5, false), (100, 5, true)];
    let cases =
        Vec::from_iter(long.map(|it| (it, 60)).into_iter().chain([false, true].map(|it| ((20, 5, it), 140))));
    for (peers, &((prompt, from, is_polite), tokens)) in
        worlds.into_iter().flat_map(|it| cases.iter().map(move |case| (it, case)))
    {
        let (mut swarm, mut has_left) = (sized(peers), false);
        let (request, mut last) = (request(prompt, tokens).verifying(Verify::WherePossible), (0, swarm.now));
        let case = format!("{} peers, {prompt} tokens, from {from}, polite: {is_polite}", peers.len());
        let answer = ask_while(&mut swarm, request, &[], |swarm, results, it| {
            if results >= from && !std::mem::replace(&mut has_left, true) && is_polite {
                farewell(swarm, 1);
            }
            last = if results > last.0 { (results, swarm.now) } else { last };
            assert!(swarm.now - last.1 < Duration::from_secs(10), "{case}: it waits after {results} tokens");
            !has_left || ![it.from, it.to].contains(&node(11))
        });
        assert!(answer.is_right, "{case}: {:?}", answer.results.last());
        // The session has outgrown it once the tokens that wait for it do, which are 31 at most.
        assert!(answer.unverified[0].0 + prompt + 31 > 128, "{case}: the small holder could have checked it");
    }
}

#[test]
fn an_answer_whose_honest_holder_dies_in_a_dispute_ends_for_lack_of_a_holder() {
    let (request, mut dies_at) = (request(40, 200).verifying(Verify::WherePossible), None);
    let answer = ask_while(&mut with_liar(&[ALL], ALL), request.clone(), &[], |swarm, results, it| {
        swarm.peers[1].is_faulty = results >= 5;
        let is_dead = results >= 5 && swarm.now >= *dies_at.get_or_insert(swarm.now + Duration::from_secs(5));
        !is_dead || ![it.from, it.to].contains(&node(10))
    });
    let (end, tokens) = answer.results.split_last().unwrap();
    assert!(answer.unverified.is_empty() && Vec::from(right_results(&request)).starts_with(tokens));
    assert_eq!(
        end,
        &SessionEvent::Failed(GenerateError::NoWitness { blocks: ALL }),
        "it doubts verified tokens"
    );
}
