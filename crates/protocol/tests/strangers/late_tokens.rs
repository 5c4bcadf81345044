//! Tokens that come seconds after a peer of their chains has died. That peer has computed each of them.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::sole_holders::*;
use crate::swarm::*;

/// From the tenth token on, the client hears nothing from the route's last hop for 8 s. After the first of those seconds, the first hop of the
/// chain that was shown last dies. If the route `is_victim`, it and the witnesses change places. Returns how many tokens come after that.
fn tokens_after_a_death(spans: &[Span], verify: Verify, is_victim: bool) -> usize {
    let (mut swarm, request) = (honest(spans), request(40, 200).verifying(verify));
    let mut right = right_results(&request);
    swarm.client.ask(swarm.now, request);
    let (mut slow, mut victim, mut began, mut held) = (PEER, PEER, None, Vec::new());
    let (mut computed, mut late) = (0, 0);
    loop {
        let seen = swarm.next();
        let seconds = began.map(|at: Time| (swarm.now - at).as_secs());
        if seconds >= Some(8) {
            held.drain(..).for_each(|it| swarm.deliver(it));
        }
        match seen {
            _ if seconds >= Some(30) => return late,
            Seen::Message(it) if seconds >= Some(1) && [it.from, it.to].contains(&victim) => {}
            Seen::Message(it) if matches!(seconds, Some(..8)) && (it.from, it.to) == (slow, CLIENT) => {
                held.push(it)
            }
            Seen::Message(envelope) => {
                if let Message::Inputs { rows, .. } | Message::Outputs { rows, .. } = &envelope.message
                    && envelope.from == victim
                    && rows.count() > 0
                {
                    computed = rows.end().max(computed);
                }
                if let Message::Receipts { start, hashes, .. } = &envelope.message
                    && envelope.from == victim
                {
                    computed = (start + hashes.len() as u32).max(computed);
                }
                swarm.deliver(envelope)
            }
            Seen::Event(SessionEvent::Route(chain)) if began.is_none() => {
                (victim, slow) = (chain[0].0, chain[chain.len() - 1].0)
            }
            Seen::Event(SessionEvent::Witness(chain)) if began.is_none() => {
                *(if is_victim { &mut slow } else { &mut victim }) = chain[0].0
            }
            Seen::Event(event @ SessionEvent::Token { index, .. }) => {
                assert_eq!(result(&event), right.pop_front());
                assert!(40 + index <= computed, "the dead peer had no part in token {index}");
                began = began.or((index == 9).then_some(swarm.now));
                late += usize::from(began.is_some_and(|at| swarm.now - at >= Duration::from_secs(8)));
            }
            _ => {}
        }
    }
}

#[test]
fn a_hop_or_a_witness_that_has_died_has_computed_the_64_tokens_at_most_that_still_come() {
    for is_victim in [true, false] {
        let late = tokens_after_a_death(&[ALL, ALL], Verify::Always, is_victim);
        assert!((1..=64).contains(&late), "{late}");
    }
}

#[test]
fn a_hop_that_has_died_has_computed_all_the_tokens_by_which_its_ring_was_ahead() {
    let late = tokens_after_a_death(&[FRONT, BACK], Verify::Off, true);
    assert!((2..=33).contains(&late), "{late}");
}
