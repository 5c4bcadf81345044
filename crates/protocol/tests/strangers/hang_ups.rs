//! A session that ends while its peer is out of reach leaves no room taken once that is back.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

/// Only one such answer fits.
const TOKENS: u32 = CACHE - 1000;

/// Returns how many messages the client has sent.
fn run_for(swarm: &mut Swarm, seconds: u64, is_cut: bool) -> usize {
    let (end, mut sent) = (swarm.now + Duration::from_secs(seconds), 0);
    while swarm.now < end {
        if let Seen::Message(envelope) = swarm.next() {
            sent += usize::from(envelope.from == CLIENT);
            if !is_cut {
                swarm.deliver(envelope);
            }
        }
    }
    sent
}

/// A cut of 12 s, in which the connection ends after 8 s, and the user hangs up at that `second`.
fn hung_up_in_a_cut(second: u32) -> Swarm {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.latency = Duration::from_millis(4);
    let session = swarm.ask(8, TOKENS);
    swarm.run_for_tokens(300);
    for now in 0..12 {
        if now == 8 {
            swarm.client.handle(swarm.now, Input::Lost(PEER));
            swarm.peers[0].feed(Input::Lost(CLIENT));
        }
        if now == second {
            swarm.client.cancel(swarm.now, session);
        }
        run_for(&mut swarm, 1, true);
    }
    swarm
}

#[test]
fn another_client_gets_the_room_soon_after_the_heal() {
    for second in [1, 10] {
        let mut swarm = hung_up_in_a_cut(second);
        run_for(&mut swarm, 4, false);
        assert!(swarm.peers[0].open(node(2), TOKENS, NEWCOMER, 0).is_some(), "hung up at {second} s");
    }
}

#[test]
fn its_own_client_gets_it_at_once() {
    for second in [1, 10] {
        let mut swarm = hung_up_in_a_cut(second);
        swarm.ask(9, TOKENS);
        loop {
            match swarm.next() {
                Seen::Message(envelope) => swarm.deliver(envelope),
                Seen::Event(SessionEvent::Token { .. }) => break,
                Seen::Event(SessionEvent::Failed(error)) => panic!("an empty swarm refused: {error:?}"),
                _ => {}
            }
        }
    }
}

#[test]
fn a_peer_that_stays_away_is_given_up() {
    let mut swarm = hung_up_in_a_cut(10);
    run_for(&mut swarm, 35, true);
    assert_eq!(run_for(&mut swarm, 20, true), 0);
}
