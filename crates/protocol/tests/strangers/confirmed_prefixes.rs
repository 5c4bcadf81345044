//! A verified session starts from an earlier one's KV cache, and finds out if a liar has had a part in that.

use relay_protocol::*;

use crate::bench::*;
use crate::liar::*;
use crate::sole_holders::*;
use crate::swarm::*;

fn opening(verify: Verify) -> Request {
    request(200, 10).verifying(verify)
}

fn follow_up(before: &Request, answer: &Answer, verify: Verify) -> Request {
    let token =
        |event: &SessionEvent| if let SessionEvent::Token { id, .. } = *event { Some(id) } else { None };
    let prompt = before.prompt.iter().copied().chain(answer.results.iter().filter_map(token)).chain([2, 3]);
    Request { prompt: prompt.collect(), ..opening(verify) }
}

#[test]
fn a_follow_up_starts_from_a_turn_that_was_verified_at_least_as_well() {
    use Verify::*;
    for (spans, first, second, unverified) in [
        (&[FRONT, FRONT, BACK, BACK][..], Always, Always, &[][..]),
        (&[ALL, ALL], WherePossible, Always, &[]),
        (&[ALL, ALL], Always, Off, &[]),
        (&[ALL, FRONT], WherePossible, WherePossible, &[BACK]),
        (&[FRONT, BACK], WherePossible, WherePossible, &[ALL]),
    ] {
        let mut swarm = honest(spans);
        let answer = ask(&mut swarm, opening(first), &[]);
        let answer = ask(&mut swarm, follow_up(&opening(first), &answer, second), &[]);
        answer.is_right_but_for(unverified);
        assert_eq!(answer.cached, 209, "{spans:?}");
    }
}

#[test]
fn what_a_liar_has_computed_unconfirmed_changes_no_token_of_a_verified_follow_up() {
    for first in [Verify::Off, Verify::WherePossible] {
        for second in [Verify::WherePossible, Verify::Always] {
            for others in [&[BACK][..], &[BACK, BACK]] {
                let mut swarm = with_liar(others, FRONT);
                swarm.peers.last_mut().unwrap().is_faulty = true;
                let misled = ask(&mut swarm, opening(first), &[]);
                swarm.peers.last_mut().unwrap().is_faulty = false;
                assert!(!misled.is_right && misled.results.len() == 11, "{misled:?}");
                join(&mut swarm, node(20), FRONT);
                join(&mut swarm, node(21), BACK);
                let answer = ask(&mut swarm, follow_up(&opening(first), &misled, second), &[]);
                answer.is_right_but_for(&[]);
                assert_eq!(answer.cached, 0);
                assert!(!answer.heirs.is_empty(), "the spoilt KV caches had no chance");
            }
        }
    }
}

#[test]
fn a_peer_that_begins_to_lie_in_a_follow_up_changes_no_token() {
    let mut swarm = with_liar(&[FRONT, FRONT, FRONT, BACK, BACK], BACK);
    let first = ask(&mut swarm, opening(Verify::Always), &[]);
    let answer = ask(&mut swarm, follow_up(&opening(Verify::Always), &first, Verify::Always), &[FORGES]);
    answer.is_right_but_for(&[]);
    assert!(answer.heirs.len() >= 4 && answer.replicas.values().any(|it| it.0 == LIAR), "{answer:?}");
}

/// The route's last hop keeps rows from a first hop that has since been replaced. That peer is all that is left for the witness.
#[test]
fn a_peer_that_has_had_a_part_in_the_route_s_prefix_may_be_the_witness_of_a_follow_up() {
    let (mut swarm, request) = (honest(&[FRONT, FRONT, FRONT, BACK, BACK]), opening(Verify::Always));
    let mut replaced = None;
    let first = ask_while(&mut swarm, request.clone(), &[], |_, results, it| {
        replaced = replaced.or(it.opening().map(|_| it.to));
        results < 2 || ![it.from, it.to].map(Some).contains(&replaced)
    });
    let witness = first.chains.last().unwrap()[0].0;
    swarm.client.handle(swarm.now, Input::Lost(witness));
    swarm.deliver(Envelope { from: replaced.unwrap(), to: CLIENT, message: Message::Load(Load::default()) });
    let second =
        ask_while(&mut swarm, follow_up(&request, &first, Verify::Always), &[], |_, _, it| it.to != witness);
    second.is_right_but_for(&[]);
    let [route, witnesses] = second.chains.last_chunk().unwrap();
    assert!(route[0].0 != witnesses[0].0 && [route[0].0, witnesses[0].0].contains(&replaced.unwrap()));
}

/// The last hop's KV cache is made of its false rows.
#[test]
fn if_it_has_lied_in_that_prefix_it_changes_no_token_as_a_hop_or_as_a_witness() {
    for lies in [&[][..], &[Lie::DeniesItsOutputs]] {
        let mut swarm = with_liar(&[BACK, BACK], FRONT);
        let misled = ask(&mut swarm, opening(Verify::Off), &[FORGES]);
        assert!(!misled.is_right);
        [20, 21].into_iter().for_each(|number| join(&mut swarm, node(number), FRONT));
        let answer = ask(&mut swarm, follow_up(&opening(Verify::Off), &misled, Verify::Always), lies);
        answer.is_right_but_for(&[]);
        assert!(answer.heirs.iter().any(|id| answer.replicas[id].0 == LIAR), "the liar had no chance");
    }
}
