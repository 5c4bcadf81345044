//! How one stranger can still stall a session at a public swarm's default.

use relay_protocol::*;

use crate::bench::*;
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

// Known issue: journal/bugs/verifying-a-small-third-holder-bars-the-fallback.md
#[test]
#[should_panic(expected = "the small holder still counts")]
fn an_answer_goes_on_with_the_one_holder_that_is_left_and_large_enough() {
    let (mut swarm, lost) = (sized(&[(ALL, 4096), (ALL, 4096), (ALL, 128)]), node(11));
    let request = request(300, 20).verifying(Verify::WherePossible);
    let answer = ask_while(&mut swarm, request, &[], |_, results, it| {
        results < 5 || ![it.from, it.to].contains(&lost)
    });
    assert!(answer.is_right, "the small holder still counts");
}
