//! A client that is short of CPU starts no session, and slows down those that it has.

use std::time::Duration;

use relay_model::Sampling;
use relay_protocol::*;

use crate::bench::*;

/// When a client first orders a hop, or why it gives up, if until `recovered` it wakes 50 ms late.
fn start(recovered: Duration) -> Result<Duration, GenerateError> {
    let (mut bench, mut now) = (Bench::new(), Time::ZERO);
    let mut client = bench.client();
    let mut wake = |client: &mut Client| {
        now = client.poll_timeout().unwrap();
        now += Duration::from_millis(if now - Time::ZERO < recovered { 50 } else { 0 });
        client.handle(now, Input::Timeout);
        now
    };
    client.ask(Time::ZERO, Request::new(vec![1], 1, Sampling::new(1, 0.0)));
    let mut now = wake(&mut client);
    loop {
        match client.poll_output() {
            Some(Output::Send { message: Message::Order(_), .. }) => return Ok(now - Time::ZERO),
            Some(Output::Send { message, .. }) => {
                bench.answer(&mut client, now, message);
            }
            Some(Output::Event((_, SessionEvent::Failed(error)))) => return Err(error),
            Some(_) => {}
            None => now = wake(&mut client),
        }
    }
}

#[test]
fn a_newcomer_waits_for_its_client_to_catch_up_and_is_refused_if_that_lasts() {
    let seconds = Duration::from_secs;
    assert!(start(Duration::ZERO).unwrap() < seconds(1));
    assert!((seconds(3)..seconds(10)).contains(&start(seconds(3)).unwrap()));
    assert!(matches!(start(seconds(60)), Err(GenerateError::Overwhelmed { .. })));
}

/// How far the ring may run ahead after twenty tokens, if from the first on its client wakes so `late`.
fn lead(late: Duration) -> u32 {
    let (mut bench, mut now) = (Bench::new(), Time::ZERO);
    let (mut client, mut end) = (bench.client(), 0);
    client.ask(now, Request::new(vec![1], 100, Sampling::new(1, 0.0)));
    let mut sampled = None;
    loop {
        match client.poll_output() {
            Some(Output::Send { mut message, .. }) => {
                // The peer is not told of the ring, so that the test picks every token.
                if let Message::Order(order) = &mut message {
                    end = order.duty.ring.take().map_or(end, |ring| ring.until);
                }
                bench.answer(&mut client, now, message);
            }
            Some(Output::Work(Work::Sample { position: 20, .. })) => return end.saturating_sub(20),
            Some(Output::Work(Work::Sample { session, position, .. })) => {
                sampled = Some(Computed::Sampled { session, position, token: 1 });
            }
            Some(_) => {}
            None => {
                now = client.poll_timeout().unwrap() + late;
                client.handle(now, sampled.take().map_or(Input::Timeout, Input::Computed));
            }
        }
    }
}

#[test]
fn a_ring_does_not_run_ahead_of_a_client_that_cannot_follow() {
    assert!(lead(Duration::ZERO) >= 16);
    assert_eq!(lead(Duration::from_millis(30)), 0);
}

/// A peer that is not told of the ring leaves every token for the test to pick.
fn without_ring(mut message: Message) -> Message {
    if let Message::Order(order) = &mut message {
        order.duty.ring = None;
    }
    message
}

/// How many orders and seeks a client sends to a peer that is silent for a minute, if after five tokens it always wakes
/// so `late`. The peer then comes back empty, and the session must finish.
fn orders_to_the_silent(late: Duration) -> u32 {
    let (mut bench, mut now) = (Bench::new(), Time::ZERO);
    let mut client = bench.client();
    client.ask(now, Request::new(vec![1], 10, Sampling::new(1, 0.0)));
    let (mut back_at, mut orders) = (None, 0);
    loop {
        assert!(now - Time::ZERO < Duration::from_secs(90), "the session is stuck");
        match client.poll_output() {
            Some(Output::Send { message, .. }) if back_at.is_some_and(|at| now < at) => {
                orders += u32::from(matches!(message, Message::Order(_) | Message::Seek { .. }));
            }
            Some(Output::Send { message, .. }) => bench.answer(&mut client, now, without_ring(message)),
            Some(Output::Work(Work::Sample { session, position, .. })) => {
                if position == 5 {
                    (bench, back_at) = (Bench::new(), Some(now + Duration::from_secs(60)));
                }
                client.handle(now, Input::Computed(Computed::Sampled { session, position, token: 1 }));
            }
            Some(Output::Event((_, SessionEvent::Done(_)))) => return orders,
            Some(_) => {}
            None => {
                now = client.poll_timeout().unwrap() + back_at.map_or(Duration::ZERO, |_| late);
                client.handle(now, Input::Timeout);
            }
        }
    }
}

#[test]
fn a_client_that_is_drowning_asks_far_less_and_still_repairs() {
    let [on_time, drowning] = [0, 150].map(Duration::from_millis).map(orders_to_the_silent);
    assert!(2 * drowning < on_time, "{drowning} questions against {on_time}");
}

#[test]
fn a_session_that_starves_keeps_its_place_in_line_though_its_client_is_drowning() {
    let (mut bench, mut now) = (Bench::new(), Time::ZERO);
    let mut client = bench.client();
    client.ask(now, Request::new(vec![1], 10, Sampling::new(1, 0.0)));
    // After five tokens the peer has forgotten the session, and is full.
    let (mut full_at, mut in_line) = (None, Vec::new());
    while now - Time::ZERO < Duration::from_secs(40) {
        match client.poll_output() {
            Some(Output::Send { message, .. }) => {
                if matches!(message, Message::Seek { waiting: true, .. }) {
                    in_line.push(now);
                }
                bench.answer(&mut client, now, without_ring(message));
            }
            Some(Output::Work(Work::Sample { session, position, .. })) => {
                if position == 5 {
                    (bench, full_at) = (Bench::new(), Some(now));
                    let hoard = bench.open(node(2), CACHE, Claim::Repair, 0).unwrap();
                    bench.fill(node(2), hoard.key, CACHE);
                }
                client.handle(now, Input::Computed(Computed::Sampled { session, position, token: 1 }));
            }
            Some(_) => {}
            None => {
                now = client.poll_timeout().unwrap() + Duration::from_millis(full_at.map_or(0, |_| 150));
                client.handle(now, Input::Timeout);
            }
        }
    }
    let starved_at = full_at.unwrap() + Duration::from_secs(12);
    in_line.push(now);
    assert!(in_line[0] < starved_at, "{in_line:?}");
    let lapses = |pair: &[Time]| pair[1] > starved_at && pair[1] - pair[0] >= Duration::from_secs(4);
    assert!(!in_line.windows(2).any(lapses), "{in_line:?}");
}

#[test]
fn a_late_client_does_not_wait_out_a_silent_stranger_when_another_has_offered_room() {
    let mut benches = [PEER, node(2), node(3)].map(Bench::of);
    let (mut client, mut now) = (benches[0].client(), Time::ZERO);
    client.ask(now, Request::new(vec![1], 100, Sampling::new(1, 0.0)));
    // The peer falls silent at the fiftieth token, and so does the first that is ordered to replace it.
    let mut silent: Vec<(NodeId, Time)> = Vec::new();
    loop {
        let mut inputs = Vec::new();
        match client.poll_output() {
            Some(Output::Send { to, .. }) if silent.iter().any(|&(id, _)| id == to) => {}
            Some(Output::Send { to, message: Message::Order(order), .. })
                if order.need.claim == Claim::Repair =>
            {
                silent.push((to, now));
                if let [_, (_, first), _] = silent[..] {
                    return assert!(now - first < Duration::from_millis(1500), "{:?}", now - first);
                }
            }
            Some(Output::Send { to, message, .. }) => {
                let bench = benches.iter_mut().find(|bench| bench.peer.advert().contact.id == to).unwrap();
                bench.answer(&mut client, now, without_ring(message));
            }
            Some(Output::Work(Work::Sample { session, position, .. })) => {
                if position == 50 {
                    silent.push((PEER, now));
                    let news = |bench: &Bench| GossipEntry {
                        advert: bench.peer.advert().clone(),
                        age_s: 0,
                        down_for_ms: None,
                    };
                    let message = Message::Gossip(benches[1..].iter().map(news).collect());
                    inputs.push(Input::Message { from: PEER, source: SourceIp(0), message });
                }
                inputs.push(Input::Computed(Computed::Sampled { session, position, token: 1 }));
            }
            Some(_) => {}
            None => {
                now = client.poll_timeout().unwrap()
                    + Duration::from_millis(if silent.is_empty() { 0 } else { 40 });
                assert!(now - Time::ZERO < Duration::from_secs(90), "the session is stuck");
                inputs.push(Input::Timeout);
            }
        }
        inputs.into_iter().for_each(|input| client.handle(now, input));
    }
}
