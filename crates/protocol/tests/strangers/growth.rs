//! An answer that may end at any token is let in only if there is room for the limit that it names.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::liar::*;
use crate::swarm::*;

/// One peer, and a client whose model has an end token that is never picked.
fn swarm() -> Swarm {
    let mut config = node_config(CLIENT, vec![contact(PEER)]);
    (config.model.blocks, config.model.end_tokens) = (BLOCKS.end, vec![config.model.vocabulary]);
    let mut swarm = Swarm::new(vec![Bench::new()]);
    (swarm.client, swarm.latency) = (Client::new(config), Duration::from_millis(4));
    swarm
}

fn ask(swarm: &mut Swarm, max_tokens: u32) {
    swarm
        .client
        .ask(swarm.now, Request { ignore_eos: false, is_cut_to_fit: true, ..request(20, max_tokens) });
}

fn next_event(swarm: &mut Swarm) -> SessionEvent {
    loop {
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(event) => return event,
            Seen::Nothing => {}
        }
    }
}

#[test]
fn answers_that_were_let_in_have_room_for_their_limits() {
    let (mut swarm, mut done, mut refused) = (swarm(), 0, 0);
    (0..7).for_each(|_| ask(&mut swarm, 3000));
    while done + refused < 7 {
        match next_event(&mut swarm) {
            SessionEvent::Stalled(stall) => panic!("an admitted session starved: {stall:?}"),
            SessionEvent::Done(_) => done += 1,
            SessionEvent::Failed(GenerateError::Busy { .. }) => refused += 1,
            _ => {}
        }
    }
    assert_eq!(done, CACHE / 3020);
}

#[test]
fn chats_with_no_limit_or_with_one_as_large_as_the_cache_run_side_by_side() {
    for max_tokens in [MODEL.info().context - 20, CACHE + 1 - 20] {
        let (mut swarm, mut begun) = (swarm(), 0);
        (0..6).for_each(|_| ask(&mut swarm, max_tokens));
        while begun < 6 {
            match next_event(&mut swarm) {
                SessionEvent::Token { index: 0, .. } => begun += 1,
                event @ (SessionEvent::Done(_) | SessionEvent::Failed(_)) => panic!("{event:?}"),
                _ => {}
            }
        }
    }
}

/// Has `count` chats with no limit ask at once, and stops them when all that have begun have so many `tokens`. Returns their number.
fn chats(swarm: &mut Swarm, count: usize, tokens: u32) -> usize {
    let chat = Request { ignore_eos: false, ..unlimited(20) };
    let sessions = Vec::from_iter((0..count).map(|_| swarm.client.ask(swarm.now, chat.clone())));
    let (mut begun, mut served) = (0, 0);
    while served < begun.max(1) {
        match next_event(swarm) {
            SessionEvent::Stalled(stall) => panic!("an admitted session starved: {stall:?}"),
            SessionEvent::Token { index: 0, .. } => begun += 1,
            SessionEvent::Token { index, .. } if index + 1 == tokens => served += 1,
            _ => {}
        }
    }
    sessions.into_iter().for_each(|session| swarm.client.cancel(swarm.now, session));
    served
}

#[test]
fn chats_with_no_limit_are_given_room_to_become_as_long_as_the_last_ones() {
    let mut swarm = swarm();
    (swarm.peers[0], swarm.latency) = (Bench::sized(PEER, BLOCKS, 1.0, 2 * CACHE), Duration::from_millis(1));
    swarm.patience = Duration::from_secs(600);
    assert_eq!(chats(&mut swarm, 1, 5000), 1);
    assert_eq!(chats(&mut swarm, 12, 50), 12, "one long answer is no rule");
    assert_eq!(chats(&mut swarm, 4, 1800), 4);
    assert!((7..=2 * CACHE as usize / 1820).contains(&chats(&mut swarm, 12, 50)));
    (0..3).for_each(|_| assert_eq!(chats(&mut swarm, 6, 50), 6));
    assert_eq!(chats(&mut swarm, 12, 50), 12, "the long ones are forgotten");
}

#[test]
fn chats_run_side_by_side_however_long_the_last_ones_were() {
    let mut swarm = swarm();
    swarm.patience = Duration::from_secs(600);
    (0..4).for_each(|_| assert_eq!(chats(&mut swarm, 1, CACHE / 2), 1));
    assert_eq!(chats(&mut swarm, 6, 50), 6);
}

#[test]
fn a_repair_that_finds_no_room_for_its_limit_goes_on_in_the_room_that_there_is() {
    let mut swarm = swarm();
    ask(&mut swarm, 6000);
    swarm.run_for_tokens(5);
    swarm.peers[0] = Bench::new();
    swarm.peers[0].wait_until(swarm.now);
    swarm.peers[0].open(node(3), 5000, REPAIR, 5000).unwrap();
    let restarted = swarm.now;
    swarm.run_for_tokens(10);
    assert!(swarm.now - restarted < Duration::from_secs(4), "{:?}", swarm.now - restarted);
}

/// Asks for a limit that fits only a further, larger holder, and runs until the first token.
fn begins_beside_one_large_holder(verified: bool, is_alive: bool) {
    let (mut swarm, mut large) = (swarm(), Bench::sized(node(2), BLOCKS, 1.0, 2 * CACHE));
    large.wait_until(swarm.now);
    swarm.gossip([&large, &swarm.peers[0]].map(|it| it.peer.advert().clone()));
    swarm.peers.extend(is_alive.then_some(large));
    swarm.client.ask(
        swarm.now,
        Request { ignore_eos: false, is_cut_to_fit: true, verified, ..request(20, CACHE + 1000) },
    );
    loop {
        match next_event(&mut swarm) {
            SessionEvent::Token { .. } => return,
            SessionEvent::Failed(error) => panic!("an idle swarm refused: {error:?}"),
            _ => {}
        }
    }
}

#[test]
fn a_verified_request_is_served_though_only_one_holder_has_room_for_its_limit() {
    begins_beside_one_large_holder(true, true);
}

#[test]
fn a_request_is_served_though_the_one_holder_with_room_for_its_limit_is_dead() {
    begins_beside_one_large_holder(false, false);
}

#[test]
fn a_request_is_served_though_the_one_holder_with_room_for_its_limit_denies_its_blocks_or_withholds_its_rows()
{
    for lie in [Lie::Refuses(Refusal::NotHeld), Lie::Withholds(Readers::All), Lie::DeniesComputing] {
        let (mut swarm, mut large) = (swarm(), Bench::sized(LIAR, BLOCKS, 1.0, 2 * CACHE));
        let mut liar = Liar::new(vec![(lie, 0, 1.0)], 0);
        large.wait_until(swarm.now);
        swarm.gossip([&large, &swarm.peers[0]].map(|it| it.peer.advert().clone()));
        swarm.peers.push(large);
        ask(&mut swarm, CACHE + 1000);
        loop {
            match swarm.next() {
                Seen::Message(envelope) => {
                    liar.meddle(0, envelope).into_iter().for_each(|it| swarm.deliver(it))
                }
                Seen::Event(SessionEvent::Token { .. }) => break,
                Seen::Event(SessionEvent::Failed(error)) => {
                    panic!("an idle swarm refused: {lie:?}, {error:?}")
                }
                _ => {}
            }
        }
    }
}

// Known issue: journal/bugs/p4c-a-stranger-with-the-largest-cache.md
#[test]
#[should_panic(expected = "an idle swarm refused")]
fn a_request_is_served_though_the_one_holder_with_room_for_its_limit_refuses_everyone() {
    let (mut swarm, mut large) = (swarm(), Bench::sized(LIAR, BLOCKS, 1.0, 2 * CACHE));
    let mut liar = Liar::new(vec![(Lie::Refuses(Refusal::Full(BLOCKS)), 0, 1.0)], 0);
    large.wait_until(swarm.now);
    swarm.gossip([&large, &swarm.peers[0]].map(|it| it.peer.advert().clone()));
    swarm.peers.push(large);
    ask(&mut swarm, CACHE + 1000);
    loop {
        match swarm.next() {
            Seen::Message(envelope) => liar.meddle(0, envelope).into_iter().for_each(|it| swarm.deliver(it)),
            Seen::Event(SessionEvent::Token { .. }) => return,
            Seen::Event(SessionEvent::Failed(error)) => panic!("an idle swarm refused: {error:?}"),
            _ => {}
        }
    }
}
