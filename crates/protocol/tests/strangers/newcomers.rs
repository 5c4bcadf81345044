//! A session that has had no token is let in only if its prefill can be seen through.

use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

const SECOND: Duration = Duration::from_secs(1);

/// A peer on which a prefill of 1,500 positions takes 3 s, and none ever ends.
fn slow_peer() -> Bench {
    let mut bench = Bench::sized(PEER, BLOCKS, 1000.0, 1 << 20);
    bench.hold_work();
    bench
}

#[test]
fn a_herd_is_not_let_in_for_being_ever_shorter() {
    let mut bench = slow_peer();
    let admitted = (1..=8).filter_map(|nth| bench.open(node(nth), 1600 - 100 * u32::from(nth), NEWCOMER, 0));
    assert!((3..=5).contains(&admitted.count()), "the first has agreed to wait for 10 s");
}

#[test]
fn a_peer_whose_batch_is_long_overdue_takes_no_newcomer_until_that_ends() {
    let mut bench = Bench::new();
    bench.hold_work();
    bench.open(node(1), 100, NEWCOMER, 10).unwrap();
    bench.wait(15.0);
    assert!(bench.open(node(2), 100, NEWCOMER, 0).is_none());
    bench.release_work();
    assert!(bench.open(node(2), 100, NEWCOMER, 0).is_some());
}

impl Swarm {
    /// Runs for some `time`, in which one peer may be `absent`. Returns the first route or end of a session.
    fn outcome_within(&mut self, time: Duration, absent: Option<NodeId>) -> Option<SessionEvent> {
        let end = self.now + time;
        while self.now < end {
            match self.next() {
                Seen::Message(it) if absent != Some(it.to) && absent != Some(it.from) => self.deliver(it),
                Seen::Event(event @ (SessionEvent::Route(_) | SessionEvent::Failed(_))) => {
                    return Some(event);
                }
                _ => {}
            }
        }
        None
    }

    /// Runs until a message that `is_wanted` has been delivered, and returns it.
    fn first_message(&mut self, is_wanted: impl Fn(&Envelope) -> bool) -> Message {
        loop {
            let Seen::Message(envelope) = self.next() else { continue };
            let wanted = is_wanted(&envelope).then(|| envelope.message.clone());
            self.deliver(envelope);
            if let Some(message) = wanted {
                return message;
            }
        }
    }

    /// Has a session ask while the peer of the back half is away.
    fn in_a_hole(front_step_ms: f32) -> Swarm {
        let back = Bench::sized(BACK, Span::new(4, 8), 1.0, 1 << 20);
        let mut swarm = Swarm::new(vec![Bench::costing(PEER, BLOCKS, front_step_ms), back]);
        swarm.gossip([swarm.peers[1].peer.advert().clone()]);
        swarm.ask(100, 4);
        swarm
    }
}

const BACK: NodeId = node(2);

#[test]
fn one_that_has_waited_long_in_a_hole_is_quoted_the_repairs_that_follow_its_end() {
    let mut swarm = Swarm::in_a_hole(1.0);
    assert!(swarm.outcome_within(20 * SECOND, Some(BACK)).is_none());
    swarm.peers[1].hold_work();
    swarm.first_message(|it| (it.from, it.to) == (BACK, CLIENT));
    assert!(swarm.outcome_within(SECOND * 2 / 3, None).is_none());
    let back = &mut swarm.peers[1];
    for client in [3, 4] {
        let mut spec = back.spec(30_000, REPAIR);
        spec.open.iter_mut().for_each(|open| open.span = Span::new(4, 8));
        back.give(node(client), &spec).unwrap();
    }
    assert!(matches!(swarm.outcome_within(3 * SECOND, None), Some(SessionEvent::Failed(_))));
}

#[test]
fn one_that_has_only_just_met_a_hole_lets_the_repairs_go_first() {
    let mut swarm = Swarm::in_a_hole(1.0);
    assert!(swarm.outcome_within(4 * SECOND, Some(BACK)).is_none());
    swarm.first_message(|it| (it.from, it.to) == (BACK, CLIENT));
    assert!(swarm.outcome_within(SECOND * 2 / 3, None).is_none());
    assert!(matches!(swarm.outcome_within(2 * SECOND, None), Some(SessionEvent::Route(_))));
}

#[test]
fn one_that_other_blocks_would_make_late_does_not_wait_for_a_hole_to_close() {
    let is_refused = |front_step_ms| Swarm::in_a_hole(front_step_ms).outcome_within(12 * SECOND, Some(BACK));
    assert_eq!([1.0, 800.0].map(|ms| is_refused(ms).is_some()), [false, true]);
}

#[test]
fn one_that_has_lost_time_leaves_some_for_its_own_prefill() {
    let mut swarm = Swarm::in_a_hole(250.0);
    let last_chance = swarm.now + 28 * SECOND;
    assert!(swarm.outcome_within(10 * SECOND, Some(BACK)).is_none());
    let opening = swarm.first_message(|it| it.to == BACK && it.opening().is_some());
    let Message::Spec(spec) = opening else { unreachable!() };
    let queue = Duration::from_secs_f32(spec.demand.max_queue_ms / 1e3);
    assert!(2 * queue + SECOND < last_chance - swarm.now, "{queue:?}");
}

/// Peers keep newcomers out for a starving session only if they would refuse it as a repair.
#[test]
fn one_that_starves_when_it_can_no_longer_be_refused_asks_as_a_repair() {
    let mut swarm = Swarm::new(vec![Bench::costing(PEER, BLOCKS, 10_000.0)]);
    swarm.peers[0].hold_work();
    swarm.ask(100, 4);
    assert!(matches!(swarm.outcome_within(SECOND, None), Some(SessionEvent::Route(_))));
    assert!(swarm.outcome_within(35 * SECOND, None).is_none());
    swarm.restart(0);
    let restarted = swarm.now;
    loop {
        let Seen::Message(envelope) = swarm.next() else { continue };
        match envelope.opening() {
            Some(spec) if spec.class == Class::Repair => break,
            Some(spec) => {
                let load = swarm.peers[0].peer.advert().load;
                let message = Message::Refused { id: spec.id, reason: Refusal::backlogged(BLOCKS), load };
                swarm.deliver(Envelope { from: PEER, to: CLIENT, message });
            }
            None => swarm.deliver(envelope),
        }
    }
    assert!(swarm.now - restarted < 10 * SECOND);
}

#[test]
fn a_session_whose_repair_finds_no_room_keeps_newcomers_out_without_first_starving_for_long() {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.latency = Duration::from_millis(10);
    swarm.ask(100, 100);
    swarm.run_for_tokens(5);
    swarm.restart(0);
    let restarted = swarm.now;
    loop {
        let Seen::Message(envelope) = swarm.next() else { continue };
        match envelope.opening() {
            Some(spec) => {
                let load = swarm.peers[0].peer.advert().load;
                let message = Message::Refused { id: spec.id, reason: Refusal::Full(BLOCKS), load };
                swarm.deliver(Envelope { from: PEER, to: CLIENT, message });
            }
            None if matches!(envelope.message, Message::Starving(_)) => break swarm.deliver(envelope),
            None => swarm.deliver(envelope),
        }
    }
    assert!(swarm.now - restarted < 2 * SECOND, "{:?}", swarm.now - restarted);
    assert!(swarm.peers[0].open(node(3), 10, NEWCOMER, 0).is_none());
}

#[test]
fn one_whose_user_would_sit_out_a_long_queue_does_not_wait_as_long_for_a_holder_that_is_away() {
    let mut swarm = Swarm::new(vec![Bench::new(), Bench::of(BACK)]);
    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
    let asked = swarm.now;
    swarm.client.ask(asked, request(100, 4).waiting_up_to(600 * SECOND));
    loop {
        match swarm.next() {
            Seen::Message(it) if it.to == BACK => swarm.client.handle(swarm.now, Input::Lost(BACK)),
            Seen::Message(envelope) => match envelope.opening() {
                Some(spec) => {
                    let load = swarm.peers[0].peer.advert().load;
                    let message = Message::Refused { id: spec.id, reason: Refusal::Full(BLOCKS), load };
                    swarm.deliver(Envelope { from: PEER, to: CLIENT, message });
                }
                None => swarm.deliver(envelope),
            },
            Seen::Event(SessionEvent::Failed(GenerateError::Busy { .. })) => break,
            _ => {}
        }
    }
    assert!((10 * SECOND..17 * SECOND).contains(&(swarm.now - asked)), "{:?}", swarm.now - asked);
}
