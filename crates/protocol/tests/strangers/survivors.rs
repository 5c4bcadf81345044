//! Sessions at a public swarm's default, when all of a block's holders but one are away.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use relay_protocol::*;

use crate::bench::*;
use crate::liar::*;
use crate::sole_holders::*;
use crate::swarm::*;

fn involves(envelope: &Envelope, peer: NodeId) -> bool {
    [envelope.from, envelope.to].contains(&peer)
}

fn after(swarm: &Swarm, seconds: u64) -> Time {
    swarm.now + Duration::from_secs(seconds)
}

#[test]
fn a_session_goes_on_in_time_and_says_so_when_its_second_holder_stays_silent() {
    for (spans, unverified) in [(&[ALL, ALL][..], ALL), (&[FRONT, FRONT, BACK, BACK], FRONT)] {
        for (from, silent) in [(0, 10), (0, 11), (5, 10), (5, 11)] {
            let mut swarm = honest(spans);
            let due = after(&swarm, 10);
            let answer = ask_while(&mut swarm, by_default(), &[], |_, results, envelope| {
                results < from || !involves(envelope, node(silent))
            });
            assert!(answer.is_right && swarm.now < due, "{answer:?}");
            assert!(
                matches!(&answer.unverified[..], [(at, spans)] if *at >= from && spans[..] == [unverified])
            );
        }
    }
}

#[test]
fn a_holder_that_dies_before_it_has_chosen_its_blocks_again_closes_none() {
    let mut swarm = honest(&[FRONT, BACK]);
    let config = PeerConfig {
        node: node_config(LIAR, Vec::new()),
        address: contact(LIAR).address,
        holding: Holding::Any(4),
        cache_positions: CACHE,
        cost: Cost::default(),
        stride: 1,
        started_ms: 1_000_000,
        has_run_before: true,
    };
    let returning = Peer::new(swarm.now, config).advert().clone();
    assert_eq!((returning.state, returning.span), (PeerState::Returning, Span::EMPTY));
    swarm.gossip([returning]);
    let due = after(&swarm, 10);
    ask_while(&mut swarm, by_default(), &[], |_, _, it| !involves(it, LIAR)).is_right_but_for(&[ALL]);
    assert!(swarm.now < due);
}

#[test]
fn a_liar_wins_no_dispute_by_the_honest_holder_s_silence_nor_the_client_s_next_session() {
    for first in [Verify::WherePossible, Verify::Always] {
        let mut swarm = with_liar(&[ALL], ALL);
        let silent_from = after(&swarm, 3);
        for verify in [first, Verify::WherePossible] {
            lacks_a_witness(ask_while(
                &mut swarm,
                by_default().verifying(verify),
                &[FORGES],
                |swarm, _, it| swarm.now < silent_from || !involves(it, node(10)),
            ));
        }
    }
}

#[test]
fn the_first_holder_to_answer_after_the_client_s_own_cut_is_not_left_unchecked() {
    for (last, cut_s) in [(10, 6), (11, 6), (10, 20), (11, 20)] {
        let mut heal = None;
        let answer = ask_while(&mut honest(&[ALL, ALL]), by_default(), &[], |swarm, results, envelope| {
            let lag = Duration::from_secs(if involves(envelope, node(last)) { 2 } else { 0 });
            results < 5 || swarm.now >= *heal.get_or_insert(after(swarm, cut_s)) + lag
        });
        answer.is_right_but_for(&[]);
    }
}

#[test]
fn nor_is_one_that_has_joined_during_that_cut() {
    with_a_newcomer_that_is_sooner_by(2).is_right_but_for(&[]);
}

#[test]
fn even_if_the_old_connections_need_three_seconds_more_to_heal() {
    assert!(with_a_newcomer_that_is_sooner_by(3).unverified.is_empty(), "the newcomer went unchecked");
}

#[test]
fn but_if_they_never_heal_the_answer_goes_on_with_the_newcomer_in_time() {
    let mut swarm = honest(&[ALL, ALL]);
    let due = after(&swarm, 7 + 10);
    let answer = cut_off_until_a_newcomer_comes(&mut swarm, 1000);
    assert!(answer.is_right && answer.unverified.len() == 1 && swarm.now < due, "{answer:?}");
}

#[test]
fn no_cut_of_the_client_counts_against_a_holder_however_long_it_is() {
    for (cut_s, lag_s) in [(3, 4), (7, 5), (20, 5), (300, 5)] {
        let mut swarm = honest(&[ALL, ALL]);
        (swarm.patience, swarm.dht) = (Duration::from_secs(600), Some(Vec::new()));
        swarm.client.ask(swarm.now, by_default());
        swarm.run_for_tokens(5);
        let heals = [cut_s, cut_s + lag_s].map(|seconds| after(&swarm, seconds));
        loop {
            match swarm.next() {
                Seen::Message(it) if swarm.now >= heals[usize::from(involves(&it, node(11)))] => {
                    swarm.deliver(it)
                }
                Seen::Event(it @ (SessionEvent::Unverified(_) | SessionEvent::Failed(_))) => {
                    panic!("{it:?} after a cut of {cut_s} s")
                }
                Seen::Event(SessionEvent::Done(_)) => break,
                _ => {}
            }
        }
    }
}

fn with_a_newcomer_that_is_sooner_by(seconds: u64) -> Answer {
    cut_off_until_a_newcomer_comes(&mut honest(&[ALL, ALL]), seconds)
}

/// The old holders answer so many `seconds` after it.
fn cut_off_until_a_newcomer_comes(swarm: &mut Swarm, seconds: u64) -> Answer {
    let mut heal = None;
    ask_while(swarm, by_default(), &[], |swarm, results, envelope| {
        if results < 5 {
            return true;
        }
        let heal = *heal.get_or_insert(after(swarm, 7));
        if swarm.now >= heal && swarm.peers.len() == 2 {
            join(swarm, node(20), ALL);
        }
        involves(envelope, node(20)) || swarm.now >= heal + Duration::from_secs(seconds)
    })
}

/// A long answer in which peer 10 is silent for 8 s. [`LIAR`] forges all from the token `lies_from` on.
fn with_an_outage(swarm: &mut Swarm, request: Request, lies_from: usize) -> Answer {
    swarm.sampling = Duration::from_millis(50);
    let (mut back, mut liar) = (None, Liar::new(vec![(FORGES, lies_from, 1.0)], 0));
    ask_while(swarm, request, &[], |swarm, results, envelope| {
        if results < 5 || !involves(envelope, node(10)) || swarm.now >= *back.get_or_insert(after(swarm, 8)) {
            let copy = Envelope { message: envelope.message.clone(), ..*envelope };
            liar.meddle(results, copy).into_iter().for_each(|it| swarm.deliver(it));
        }
        false
    })
}

#[test]
fn a_holder_that_is_back_is_a_witness_again_and_the_survivor_s_later_lies_change_no_token() {
    for (spans, liars) in [(&[ALL][..], ALL), (&[FRONT, BACK, BACK], FRONT), (&[BACK, FRONT, FRONT], BACK)] {
        let long = Request { max_tokens: 400, ..by_default() };
        let answer = with_an_outage(&mut with_liar(spans, liars), long.clone(), usize::MAX);
        assert!(
            answer.is_right && matches!(&answer.unverified[..], [(_, told)] if told[..] == [liars]),
            "{answer:?}"
        );
        let [route, witness] = answer.chains.last_chunk().unwrap();
        assert!(route.iter().all(|hop| witness.iter().all(|other| other.0 != hop.0)), "{:?}", answer.chains);

        let answer = with_an_outage(&mut with_liar(spans, liars), long.clone(), 300);
        let (end, tokens) = answer.results.split_last().unwrap();
        assert!(matches!(end, SessionEvent::Failed(_)), "{end:?}");
        assert!(tokens.len() >= 300 && Vec::from(right_results(&long)).starts_with(tokens));
    }
}

#[test]
fn an_answer_that_the_survivor_can_cache_only_once_goes_on_with_it() {
    for prompt in [480, 560] {
        let mut swarm = sized(&[(FRONT, 1024), (FRONT, 1024), (BACK, 768), (BACK, 768)]);
        let answer =
            with_an_outage(&mut swarm, request(prompt, 200).verifying(Verify::WherePossible), usize::MAX);
        assert!(answer.is_right, "{:?}", answer.results.last());
        assert!(
            matches!(&answer.unverified[..], [(_, told)] if told[..] == [FRONT]),
            "{:?}",
            answer.unverified
        );
    }
}

#[test]
fn a_holder_that_is_away_when_a_request_comes_neither_cuts_it_short_nor_makes_it_too_large() {
    for (request, tokens) in [(unlimited(200), 825), (request(560, 5), 5)] {
        let mut swarm = sized(&[(FRONT, 1024), (FRONT, 1024), (BACK, 1024), (BACK, 1024)]);
        let (back, mut delivered) = (after(&swarm, 12), 0);
        let request = request.verifying(Verify::WherePossible);
        swarm.client.ask(swarm.now, request.clone());
        loop {
            match swarm.next() {
                Seen::Message(it) if swarm.now >= back || !involves(&it, node(13)) => swarm.deliver(it),
                Seen::Event(SessionEvent::Token { .. }) => delivered += 1,
                Seen::Event(SessionEvent::Failed(GenerateError::Busy { .. })) => {
                    _ = swarm.client.ask(swarm.now, request.clone())
                }
                Seen::Event(SessionEvent::Failed(error)) => panic!("{error}"),
                Seen::Event(SessionEvent::Done(_)) => break,
                _ => {}
            }
        }
        assert_eq!(delivered, tokens);
    }
}

#[test]
fn a_nan_from_a_hop_and_its_witness_keeps_neither_holder_from_surviving() {
    let mut swarm = honest(&[ALL, ALL]);
    swarm.peers.iter_mut().for_each(|bench| bench.nan_from = Some(0));
    let first = ask(&mut swarm, by_default(), &[]);
    swarm.peers.iter_mut().for_each(|bench| bench.nan_from = None);
    assert_eq!(first.error(), Some(&relay_model::NotFinite.into()));
    let due = after(&swarm, 10);
    ask_while(&mut swarm, by_default(), &[], |_, _, it| !involves(it, node(11))).is_right_but_for(&[ALL]);
    assert!(swarm.now < due);
}

#[test]
fn a_full_swarm_that_has_just_lost_a_second_holder_is_busy() {
    for seed in 0..100 {
        let (mut swarm, mut rng) = (honest(&[FRONT, FRONT, BACK, BACK]), SmallRng::seed_from_u64(seed));
        ask(&mut swarm, Request { prompt: vec![2; 8], ..by_default() }, &[]).is_right_but_for(&[]);
        swarm.client.handle(swarm.now, Input::Lost(node(13)));
        let answer = ask_while(&mut swarm, by_default(), &[], |swarm, _, it| match &it.message {
            _ if involves(it, node(13)) => false,
            // The others have room now and then.
            Message::Status(status) if it.from == node(10) || rng.random_bool(0.7) => {
                let reason = Refusal::Full(if it.from == node(12) { BACK } else { FRONT });
                swarm.deliver(Envelope {
                    message: Message::Refused { id: status.id, reason, load: status.load },
                    ..*it
                });
                false
            }
            _ => true,
        });
        assert!(
            matches!(answer.error(), Some(GenerateError::Busy { .. })),
            "seed {seed}: {:?}",
            answer.error()
        );
    }
}

// Known issue: journal/bugs/k1b-a-hop-computes-wrongly.md
#[test]
#[should_panic(expected = "the survivor has changed the answer")]
fn a_liar_that_waits_for_the_other_holder_s_silence_changes_no_token() {
    let answer =
        ask_while(&mut with_liar(&[ALL], ALL), by_default(), &[FORGES], |_, _, it| !involves(it, node(10)));
    assert_eq!(answer.unverified, [(0, vec![ALL])]);
    assert!(answer.is_right, "the survivor has changed the answer");
}
