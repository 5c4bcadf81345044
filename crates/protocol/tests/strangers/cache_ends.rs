//! Requests that reach the end of their holders' KV caches.

use std::time::Duration;

use relay_model::Reference;
use relay_protocol::*;

use crate::bench::*;
use crate::sole_holders::{ALL, BACK, FRONT, sized};
use crate::swarm::*;

/// The second of [`sized`] peers. The client joins by the first.
const SECOND: NodeId = node(11);

#[derive(Debug, Default)]
struct Outcome {
    tokens: u32,
    routes: u32,
    longest_wait: Duration,
    error: Option<GenerateError>,
}

fn ask(swarm: &mut Swarm, request: Request) -> Outcome {
    ask_while(swarm, request, |_, _, _| true)
}

/// Each message, with the number of tokens so far, is first shown to `passes`. Every draft is right, and so must every token be.
fn ask_while(
    swarm: &mut Swarm,
    request: Request,
    mut passes: impl FnMut(&mut Swarm, u32, &Envelope) -> bool,
) -> Outcome {
    let right = Reference::new(MODEL.clone()).unwrap().run(&request.prompt, &request.sampling, 2100).tokens;
    let truth = [&request.prompt[..], &right].concat();
    let (mut outcome, mut since) = (Outcome::default(), swarm.now);
    swarm.latency = Duration::from_millis(2);
    swarm.client.ask(swarm.now, Request { stall_timeout: Duration::from_secs(40), ..request });
    loop {
        while let Some(order) = swarm.client.poll_draft_order() {
            let token = truth[order.from as usize + order.tokens.len()];
            swarm.client.on_draft(swarm.now, order.session, Some(Draft { token, confidence: 0.99 }));
        }
        outcome.longest_wait = outcome.longest_wait.max(swarm.now - since);
        match swarm.next() {
            Seen::Message(envelope) if passes(swarm, outcome.tokens, &envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Token { id, .. }) => {
                assert_eq!(id, right[outcome.tokens as usize]);
                (outcome.tokens, since) = (outcome.tokens + 1, swarm.now);
            }
            Seen::Event(SessionEvent::Route(_)) => outcome.routes += 1,
            Seen::Event(SessionEvent::Done(_)) => return outcome,
            Seen::Event(SessionEvent::Failed(error)) => return Outcome { error: Some(error), ..outcome },
            _ => {}
        }
    }
}

#[test]
fn a_named_limit_that_just_fills_the_context_is_refused_like_any_other_that_is_too_large() {
    let context = MODEL.info().context;
    let outcome = ask(&mut sized(&[(ALL, 256)]), request(3, context - 3));
    let error = GenerateError::TooLarge { positions: context - 1, most_positions: 256, blocks: ALL };
    assert_eq!((outcome.tokens, outcome.error), (0, Some(error)));
}

#[test]
fn a_pause_of_the_largest_holder_does_not_end_an_answer() {
    for verify in [Verify::Off, Verify::WherePossible, Verify::Always] {
        let peers = [(ALL, 128), (ALL, 512), (ALL, 512)];
        let mut swarm = sized(&peers[..if verify == Verify::Off { 2 } else { 3 }]);
        let mut paused = None;
        let outcome = ask_while(&mut swarm, unlimited(20).verifying(verify), |swarm, tokens, it| {
            let is_paused =
                tokens >= 50 && swarm.now - *paused.get_or_insert(swarm.now) < Duration::from_secs(15);
            !is_paused || it.from != SECOND && it.to != SECOND
        });
        assert_eq!((outcome.tokens, outcome.error), (493, None), "{verify:?}");
    }
}

#[test]
fn the_second_largest_holder_sets_the_limit_of_a_verified_request_however_long_that_is() {
    for verify in [Verify::WherePossible, Verify::Always] {
        let named = request(20, 4000);
        let [unlimited, cut, refused] =
            [unlimited(20), Request { is_cut_to_fit: true, ..named.clone() }, named]
                .map(|it| ask(&mut sized(&[(ALL, 8192), (ALL, 1280)]), it.verifying(verify)));
        assert_eq!([unlimited, cut].map(|it| (it.tokens, it.error)), [(1261, None), (1261, None)]);
        let error = GenerateError::TooLarge { positions: 4019, most_positions: 1280, blocks: ALL };
        assert_eq!((refused.tokens, refused.error), (0, Some(error)));
        assert!(refused.longest_wait < Duration::from_secs(1));
    }
}

/// Asks, and has [`SECOND`] leave for good after so many tokens.
fn ask_with_a_leaver(peers: &[(Span, u32)], request: Request, after: u32) -> Outcome {
    let mut has_left = false;
    ask_while(&mut sized(peers), request, |swarm, tokens, it| {
        if tokens >= after && !std::mem::replace(&mut has_left, true) {
            let mut leaver = swarm.peers.remove(1);
            leaver.peer.leave(swarm.now);
            swarm.gossip([leaver.peer.advert().clone()]);
        }
        !has_left || it.from != SECOND
    })
}

#[test]
fn an_answer_that_outgrows_the_holders_that_are_left_is_soon_told_their_limit() {
    let unverified = (&[(ALL, 256), (ALL, 512)][..], Verify::Off, ALL);
    let verified =
        (&[(BACK, 512), (BACK, 512), (BACK, 256), (FRONT, 512), (FRONT, 512)][..], Verify::Always, BACK);
    // The tokens that wait for a witness need room too.
    for ((peers, verify, blocks), held) in [(unverified, 0), (verified, 31)] {
        for request in [unlimited(20), request(20, 400)] {
            let outcome = ask_with_a_leaver(peers, request.verifying(verify), 300);
            let error = GenerateError::TooLarge {
                positions: 20 + outcome.tokens + held,
                most_positions: 256,
                blocks,
            };
            assert_eq!(outcome.error, Some(error));
            assert!(outcome.longest_wait < Duration::from_secs(15), "{:?}", outcome.longest_wait);
        }
    }
}

#[test]
fn an_answer_that_has_lost_its_second_holder_may_fill_the_cache_of_the_first() {
    let peers = [(BACK, 512), (BACK, 512), (FRONT, 512), (FRONT, 512)];
    for (request, tokens) in [(unlimited(20), 493), (request(20, 400), 400)] {
        let outcome = ask_with_a_leaver(&peers, request.verifying(Verify::WherePossible), 300);
        assert_eq!((outcome.tokens, outcome.error), (tokens, None));
        assert!(outcome.longest_wait < Duration::from_secs(10), "{:?}", outcome.longest_wait);
    }
}

#[test]
fn an_answer_goes_on_to_the_end_of_a_larger_holder_that_has_joined() {
    for verify in [Verify::Off, Verify::WherePossible] {
        let outcome =
            ask_while(&mut sized(&[(ALL, 256)]), unlimited(20).verifying(verify), |swarm, tokens, _| {
                if tokens >= 50 && swarm.peers.len() == 1 {
                    swarm.peers.push(Bench::sized(SECOND, ALL, 5.0, 512));
                    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
                }
                true
            });
        assert_eq!((outcome.tokens, outcome.error), (493, None), "{verify:?}");
        assert!(outcome.longest_wait < Duration::from_secs(10));
    }
}

#[test]
fn neither_drafts_nor_a_ring_run_past_the_end_of_a_cache() {
    let plain = (&[(FRONT, 256), (BACK, 256)][..], Verify::Off);
    let sole = (&[(FRONT, 256), (BACK, 512), (BACK, 512)][..], Verify::WherePossible);
    let witnessed = (&[(FRONT, 512), (FRONT, 256), (BACK, 512), (BACK, 512)][..], Verify::WherePossible);
    for (peers, verify) in [plain, sole, witnessed] {
        for (prompt, is_drafted) in (20..26).flat_map(|prompt| [(prompt, false), (prompt, true)]) {
            let mut swarm = sized(peers);
            // The ring gets ahead of a client that is slow to pick tokens.
            swarm.background_sampling = Duration::from_millis(if is_drafted { 0 } else { 100 });
            let outcome = ask(&mut swarm, Request { is_drafted, ..unlimited(prompt).verifying(verify) });
            assert_eq!((outcome.tokens, outcome.routes, outcome.error), (257 - prompt as u32, 1, None));
        }
    }
}

#[test]
fn an_answer_that_has_lost_its_largest_holder_fills_the_next_and_does_not_replay_over_and_over() {
    for (cache, is_drafted) in [(256, false), (256, true), (1280, false), (1280, true), (1283, true)] {
        let outcome =
            ask_with_a_leaver(&[(ALL, cache), (ALL, 2048)], Request { is_drafted, ..unlimited(20) }, 50);
        let error = GenerateError::TooLarge { positions: cache + 1, most_positions: cache, blocks: ALL };
        assert_eq!((outcome.tokens, outcome.error), (cache - 19, Some(error)));
        assert!(outcome.routes <= 4, "{} routes", outcome.routes);
    }
}

fn all_boundaries(prompt: usize) -> Request {
    Request { earlier_taps: (1..8).collect(), ..Request::tap(vec![1; prompt], 8) }
}

#[test]
fn a_recording_that_only_a_lost_holder_had_memory_for_is_too_large() {
    let (mut swarm, mut is_dead) = (sized(&[(ALL, 512), (ALL, 4096)]), false);
    let outcome = ask_while(&mut swarm, all_boundaries(200), |_, _, it| {
        is_dead |= it.from == SECOND && matches!(it.message, Message::Outputs { .. });
        !is_dead || it.from != SECOND && it.to != SECOND
    });
    let error = GenerateError::TooLarge { positions: 1400, most_positions: 512, blocks: ALL };
    assert_eq!((outcome.routes, outcome.error), (1, Some(error)));
    assert!(outcome.longest_wait < Duration::from_secs(15), "{:?}", outcome.longest_wait);
}

#[test]
fn a_sole_holder_needs_memory_for_its_recordings_once() {
    let errors = [256, 257].map(|prompt| {
        let mut swarm = sized(&[(FRONT, 1024), (BACK, 1024), (BACK, 1024)]);
        ask(&mut swarm, all_boundaries(prompt).verifying(Verify::WherePossible)).error
    });
    let too_large = GenerateError::TooLarge { positions: 1028, most_positions: 1024, blocks: FRONT };
    assert_eq!(errors, [None, Some(too_large)]);
}

#[test]
fn an_unverified_answer_returns_to_its_sole_holder_once_it_has_outgrown_the_one_that_stood_in() {
    let (mut swarm, mut paused) = (sized(&[(ALL, 512)]), None);
    let sole = swarm.peers[0].id();
    let outcome =
        ask_while(&mut swarm, unlimited(20).verifying(Verify::WherePossible), |swarm, tokens, it| {
            if tokens >= 10 && swarm.peers.len() == 1 {
                swarm.peers.push(Bench::sized(SECOND, ALL, 5.0, 128));
                swarm.gossip([swarm.peers[1].peer.advert().clone()]);
            }
            let is_paused =
                tokens >= 50 && swarm.now - *paused.get_or_insert(swarm.now) < Duration::from_secs(20);
            !is_paused || it.from != sole && it.to != sole
        });
    assert_eq!((outcome.tokens, outcome.error), (493, None));
}

#[test]
fn a_holder_that_leaves_while_the_table_is_being_refreshed_lowers_no_limit() {
    let mut swarm = sized(&[(ALL, 128), (ALL, 512)]);
    swarm.peers[0] = Bench::sized(node(10), ALL, SURELY_SLOWER_MS * 20.0, 128);
    // No search for holders ends, as when a node is silent.
    (swarm.dht, swarm.sampling) = (None, Duration::from_millis(1));
    let mut has_left = false;
    let outcome = ask_while(&mut swarm, unlimited(100), |swarm, tokens, it| {
        if tokens >= 2 && !std::mem::replace(&mut has_left, true) {
            crate::disputants::farewell(swarm, 1);
        }
        !matches!(it.message, Message::SyncReply { .. }) || swarm.now - Time::ZERO > Duration::from_secs(60)
    });
    assert!(outcome.error.is_some() || outcome.tokens == 413, "{outcome:?}");
}

#[test]
fn the_restart_of_a_smaller_witness_lifts_no_limit() {
    let (mut swarm, mut left_at) = (sized(&[(ALL, 512), (ALL, 128)]), None);
    let outcome = ask_while(&mut swarm, unlimited(20).verifying(Verify::Always), |swarm, tokens, _| {
        if tokens >= 60 && left_at.is_none() {
            let mut double = Bench::sized(SECOND, ALL, 5.0, 128);
            double.wait_until(swarm.now);
            double.peer.leave(double.now);
            swarm.gossip([double.peer.advert().clone()]);
            left_at = Some(swarm.now);
        }
        true
    });
    assert_eq!((outcome.tokens, outcome.error), (109, None));
}
