//! A client that is short of CPU starts no session, asks less, and still sees through those that it has.

use std::collections::BTreeMap;
use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;
use crate::watch::Watch;

/// When a client that has a session under way opens a replica for another, or why it gives that up, if for `shortage` more
/// it wakes 50 ms late.
fn start(shortage: Duration) -> Result<Duration, GenerateError> {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    let first = swarm.ask(1, 100);
    swarm.run_for_tokens(1);
    swarm.client.hold(swarm.now, first, true);
    swarm.lag = Duration::from_millis(if shortage.is_zero() { 0 } else { 50 });
    let asked = swarm.now + Duration::from_secs(12);
    while swarm.now < asked {
        if let Seen::Message(envelope) = swarm.next() {
            swarm.deliver(envelope);
        }
    }
    let (asked, newcomer) = (swarm.now, swarm.ask(1, 1));
    loop {
        if swarm.now - asked >= shortage {
            swarm.lag = Duration::ZERO;
        }
        match swarm.next() {
            Seen::Message(envelope) if envelope.opening().is_some_and(|spec| spec.id.session == newcomer) => {
                return Ok(swarm.now - asked);
            }
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Failed(error)) => return Err(error),
            _ => {}
        }
    }
}

/// The same for a client that has no session yet, and has woken late only once.
fn first_start(shortage: Duration) -> Result<Duration, GenerateError> {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    let asked = swarm.now;
    let lag = |now: Time| Duration::from_millis(if now - asked < shortage { 50 } else { 0 });
    swarm.ask(1, 1);
    swarm.now = swarm.client.poll_timeout().unwrap() + lag(asked);
    swarm.client.handle(swarm.now, Input::Timeout);
    loop {
        swarm.lag = lag(swarm.now);
        match swarm.next() {
            Seen::Message(envelope) if envelope.opening().is_some() => return Ok(swarm.now - asked),
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Failed(error)) => return Err(error),
            _ => {}
        }
    }
}

#[test]
fn a_newcomer_waits_for_its_client_to_catch_up_and_is_refused_if_that_lasts() {
    let seconds = Duration::from_secs;
    for start in [start, first_start] {
        assert!(start(Duration::ZERO).unwrap() < seconds(1));
        assert!((seconds(3)..seconds(10)).contains(&start(seconds(3)).unwrap()));
        assert!(matches!(start(seconds(60)), Err(GenerateError::Overwhelmed { .. })));
    }
}

#[test]
fn a_ring_runs_only_a_window_ahead_of_a_client_that_stops_reading() {
    let mut swarm = Swarm::new(vec![Bench::holding(PEER, Span::new(0, 8))]);
    swarm.ask(1, 1000);
    swarm.run_for_tokens(20);
    // From now on the client reads nothing, though what it has sent still arrives.
    let (deaf_since, mut sent, mut computed) = (swarm.now, 0, 0);
    while swarm.now - deaf_since < Duration::from_secs(5) {
        let Seen::Message(envelope) = swarm.next() else { continue };
        match &envelope.message {
            Message::Outputs { rows, .. } => computed = rows.end(),
            Message::Inputs { rows, .. } => sent = rows.end(),
            _ => {}
        }
        if envelope.from == CLIENT {
            swarm.deliver(envelope);
        }
    }
    assert!((16..=32).contains(&(computed - sent)), "{computed} computed, {sent} sent");
}

/// How far a ring runs ahead of its twentieth token, if from the first on its client handles all input so `late`. Unless it
/// `has_head_start`, its peer hears of the ring only then, and has no lead from before the client was late.
fn lead(late: Duration, has_head_start: bool) -> u32 {
    let mut swarm = Swarm::new(vec![Bench::holding(PEER, Span::new(0, 8))]);
    swarm.latency = Duration::from_millis(10);
    swarm.ask(1, 1000);
    let (mut delivered, mut computed, mut latest) = (0, 0, None);
    while delivered < 20 {
        swarm.lag = if delivered > 0 { late } else { Duration::ZERO };
        match swarm.next() {
            Seen::Message(mut envelope) => {
                if let Message::Spec(spec) = &mut envelope.message {
                    latest = Some(spec.clone());
                    spec.sampler.take_if(|_| !has_head_start);
                }
                if envelope.to == CLIENT && !swarm.lag.is_zero() {
                    swarm.now = swarm.now.max(swarm.client.poll_timeout().unwrap()) + swarm.lag;
                }
                swarm.deliver(envelope);
            }
            Seen::Event(SessionEvent::Token { index, .. }) => delivered = index + 1,
            _ => {}
        }
    }
    swarm.deliver(Envelope { from: CLIENT, to: PEER, message: Message::Spec(latest.unwrap()) });
    // From now on the client reads nothing, though what it has sent still arrives.
    let deaf_since = swarm.now;
    while swarm.now - deaf_since < Duration::from_secs(5) {
        let Seen::Message(envelope) = swarm.next() else { continue };
        if let Message::Outputs { rows, .. } = &envelope.message {
            computed = rows.end();
        } else if envelope.from == CLIENT {
            swarm.deliver(envelope);
        }
    }
    // The client has the prompt's token and twenty more.
    computed.checked_sub(21).expect("the newest token is computed")
}

#[test]
fn a_ring_does_not_run_ahead_of_a_client_that_cannot_follow() {
    assert!(lead(Duration::ZERO, false) >= 16);
    assert_eq!(lead(Duration::from_millis(30), false), 0);
    assert!(lead(Duration::from_millis(30), true) <= 14, "the lead that it had is used up, and not renewed");
}

/// How many questions a client asks of a peer that is silent for a minute, if after five tokens it always wakes so `late`.
/// The peer then comes back empty, and the session must finish.
fn questions_to_the_silent(late: Duration) -> u32 {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.ask(1, 10);
    swarm.run_for_tokens(5);
    swarm.restart(0);
    swarm.lag = late;
    let (back_at, mut questions) = (swarm.now + Duration::from_secs(60), 0);
    loop {
        match swarm.next() {
            Seen::Message(envelope) if swarm.now < back_at => questions += u32::from(envelope.is_question()),
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(SessionEvent::Done(_)) => return questions,
            _ => {}
        }
    }
}

#[test]
fn a_client_that_is_overloaded_asks_far_less_and_still_repairs() {
    let [on_time, overloaded] = [0, 150].map(Duration::from_millis).map(questions_to_the_silent);
    assert!(2 * overloaded < on_time, "{overloaded} questions against {on_time}");
}

#[test]
fn a_session_that_starves_keeps_its_place_in_line_though_its_client_is_overloaded() {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.ask(1, 10);
    swarm.run_for_tokens(5);
    // The peer has forgotten the session, and is full with an older one.
    swarm.restart(0);
    let mut older = swarm.peers[0].spec(CACHE, REPAIR);
    older.demand.rank = u64::MAX;
    let older = swarm.peers[0].start(node(2), older, CACHE).unwrap();
    swarm.lag = Duration::from_millis(150);
    let (full_at, mut in_line) = (swarm.now, Vec::new());
    while swarm.now - full_at < Duration::from_secs(40) {
        if let Seen::Message(envelope) = swarm.next() {
            if matches!(envelope.message, Message::Starving(_)) {
                in_line.push(swarm.now);
            }
            swarm.deliver(envelope);
            swarm.peers[0].give(node(2), &older).unwrap();
        }
    }
    let starved_at = full_at + Duration::from_secs(12);
    in_line.push(swarm.now);
    assert!(in_line[0] < starved_at, "{in_line:?}");
    let lapses = |pair: &[Time]| pair[1] > starved_at && pair[1] - pair[0] >= Duration::from_secs(4);
    assert!(!in_line.windows(2).any(lapses), "{in_line:?}");
}

#[test]
fn a_late_client_does_not_wait_long_for_a_silent_stranger_when_there_is_another_holder() {
    let mut swarm = Swarm::new([PEER, node(2), node(3)].map(Bench::of).into());
    swarm.ask(1, 100);
    swarm.run_for_tokens(50);
    // The peer falls silent, and so does the first that is asked to replace it.
    let mut silent = vec![(PEER, swarm.now)];
    swarm.gossip([1, 2].map(|index| swarm.peers[index].peer.advert().clone()));
    swarm.lag = Duration::from_millis(40);
    while silent.len() < 3 {
        match swarm.next() {
            Seen::Message(Envelope { from, to, .. })
                if silent.iter().any(|it| [from, to].contains(&it.0)) => {}
            Seen::Message(envelope) if envelope.opening().is_some_and(|spec| spec.class == Class::Repair) => {
                silent.push((envelope.to, swarm.now));
            }
            Seen::Message(envelope) => swarm.deliver(envelope),
            _ => {}
        }
    }
    let waited = silent[2].1 - silent[1].1;
    assert!(waited < Duration::from_millis(1500), "{waited:?}");
}

/// How many of 400 silent holders a client dials in the first ten seconds of a stall, if it always wakes so `late`.
fn dials(late: Duration) -> usize {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.ask(1, 100);
    swarm.run_for_tokens(5);
    swarm.lag = late;
    let advert = swarm.peers[0].peer.advert().clone();
    swarm.gossip((10..410).map(|number| Bench::of(node(number)).peer.advert().clone()));
    let (silent_since, mut dialed) = (swarm.now, std::collections::BTreeSet::new());
    while swarm.now - silent_since < Duration::from_secs(10) {
        if let Seen::Message(envelope) = swarm.next() {
            dialed.extend(Some(envelope.to).filter(|&to| envelope.from == CLIENT && to != advert.contact.id));
        }
    }
    dialed.len()
}

#[test]
fn a_search_widens_only_while_its_client_keeps_up() {
    let [on_time, late] = [0, 50].map(Duration::from_millis).map(dials);
    assert!(
        on_time >= 9 * 16 && (1..=3 * 16).contains(&late) && 3 * late < on_time,
        "{late} against {on_time}"
    );
}

/// When a client gives up a peer that has fallen silent, if it is `busy` for so long after its first unanswered spec.
fn patience(busy: Duration) -> Duration {
    let mut swarm = Swarm::new([PEER, node(2)].map(Bench::of).into());
    swarm.ask(1, 100);
    swarm.run_for_tokens(50);
    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
    let mut asked = None;
    loop {
        let Seen::Message(envelope) = swarm.next() else { continue };
        if envelope.opening().is_some_and(|spec| spec.class == Class::Repair) {
            return swarm.now - asked.unwrap();
        } else if envelope.to == PEER && envelope.is_question() && asked.is_none() {
            asked = Some(swarm.now);
            swarm.client.on_busy(busy);
        } else if ![envelope.from, envelope.to].contains(&PEER) {
            swarm.deliver(envelope);
        }
    }
}

#[test]
fn the_time_that_a_client_spends_on_its_own_work_does_not_count_against_a_peer() {
    let busy = Duration::from_millis(400);
    assert!(patience(busy) > patience(Duration::ZERO) + busy / 2);
}

#[test]
fn a_late_peer_keeps_a_standbys_inputs_and_computes_them_once_it_has_time() {
    let mut bench = Bench::new();
    bench.wait(5.0);
    let standby = bench.open(node(2), 1000, STANDBY, 0).unwrap();
    for _ in 0..30 {
        bench.now = bench.peer.poll_timeout().unwrap() + Duration::from_millis(15);
        bench.feed(Input::Timeout);
    }
    bench.say(node(2), prompt(standby.id, 500));
    assert_eq!(bench.give(node(2), &standby).unwrap().computed, 0);
    let repair = bench.open(node(3), 1000, REPAIR, 500).unwrap();
    assert_eq!(bench.give(node(3), &repair).unwrap().computed, 500);
    bench.wait(10.0);
    assert_eq!(bench.give(node(2), &standby).unwrap().computed, 500);
}

/// Late clients ask only for the standbys that a promise depends on.
#[test]
fn a_peer_that_is_only_a_little_late_keeps_its_standbys_warm() {
    let mut bench = Bench::new();
    let standby = bench.open(node(2), 1000, STANDBY, 0).unwrap();
    for nth in 0..60 {
        bench.now = bench.peer.poll_timeout().unwrap() + Duration::from_millis(2);
        bench.feed(Input::Timeout);
        if nth == 30 {
            bench.say(node(2), prompt(standby.id, 500));
        }
    }
    assert_eq!(bench.give(node(2), &standby).unwrap().computed, 500);
}

#[test]
fn a_late_peer_puts_off_its_standbys_and_takes_no_more_but_still_repairs() {
    let mut bench = Bench::new();
    let standby = bench.open(node(2), 1000, STANDBY, 0).unwrap();
    for _ in 0..30 {
        bench.now = bench.peer.poll_timeout().unwrap() + Duration::from_millis(15);
        bench.feed(Input::Timeout);
    }
    bench.say(node(2), prompt(standby.id, 500));
    assert_eq!(bench.give(node(2), &standby).unwrap().computed, 0);
    assert!(bench.open(node(3), 1000, STANDBY, 0).is_none());
    assert!(bench.open(node(4), 1000, REPAIR, 0).is_some());
    bench.wait(10.0);
    assert_eq!(bench.give(node(2), &standby).unwrap().computed, 500);
}

/// The wait for a token after a hop has vanished, where the client gets its core only once in each `turn`.
fn repair_in_turns(turn: Duration) -> Duration {
    let spans = [Span::new(0, 4), Span::new(4, 8)];
    let mut watch = Watch::new((0..4).map(|nth| Bench::holding(node(10 + nth), spans[usize::from(nth % 2)])));
    watch.introduce(&[node(11), node(12), node(13)]);
    watch.ask(&Request { caller_chooses: true, ..request(8, 12) });
    watch.run_until(|it| it.tokens == 2);
    let (mut next_turn, mut unread) = (watch.swarm.now + turn, Vec::new());
    while !watch.is_done() {
        if watch.tokens == 6 && watch.away.is_empty() {
            watch.away.push(watch.route[1]);
        }
        // It picks a token within its turn.
        watch.swarm.background_sampling = Duration::ZERO;
        watch.swarm.lag = next_turn - watch.swarm.client.poll_timeout().unwrap_or(next_turn);
        watch.step(|it| {
            if it.to == CLIENT {
                unread.push(it);
                None
            } else {
                Some(it)
            }
        });
        if watch.swarm.now >= next_turn {
            unread.drain(..).for_each(|it| watch.deliver(it));
            next_turn = watch.swarm.now + turn;
        }
    }
    watch.longest_wait
}

// Known issue: journal/bugs/k11-late-clients.md
#[test]
#[should_panic(expected = "a late client's session waited for")]
fn a_client_that_gets_its_core_only_in_turns_replaces_a_dead_peer_in_time() {
    let wait = repair_in_turns(Duration::from_millis(1700));
    assert!(wait <= Duration::from_secs(10), "a late client's session waited for {wait:?}");
}

#[test]
fn a_late_peer_takes_a_newcomer_as_soon_as_its_sessions_have_been_hung_up() {
    let mut bench = Bench::new();
    for _ in 0..100 {
        bench.now = bench.peer.poll_timeout().unwrap().max(bench.now) + Duration::from_millis(100);
        bench.feed(Input::Timeout);
    }
    let sessions = Vec::from_iter(std::iter::from_fn(|| bench.open(node(1), 8, NEWCOMER, 8)));
    assert_eq!(sessions.len(), 16);
    sessions.iter().for_each(|spec| drop(bench.close(node(1), spec.id)));
    assert!((0..16).all(|_| bench.open(node(1), 8, NEWCOMER, 8).is_some()));
}

/// When a client first says that some blocks have no holder, if it does, after its hop there has vanished. A dozen others hold them, or
/// are gone too. From the loss on its timers are `lag_ms` late, it reads `slowness` times as slowly as messages come, and a dial takes `dial_ms`.
fn hole_told(lag_ms: u64, slowness: u32, dial_ms: u64, are_others_gone: bool) -> Option<Duration> {
    let holder = |number, span| Bench::holding(node(number), span);
    let (lost, back) = (node(2), Span::new(BLOCKS.end, 8));
    let mut peers = vec![holder(0, back), Bench::of(lost)];
    peers.extend((10..34).map(|number| holder(number, if number % 2 == 0 { BLOCKS } else { back })));
    let is_gone = |it: &&Bench| it.id() == lost || are_others_gone && it.peer.advert().span == BLOCKS;
    let gone = Vec::from_iter(peers.iter().filter(is_gone).map(Bench::id));
    let mut swarm = Swarm::new(peers);
    swarm.ask(1, 1000);
    swarm.gossip([swarm.peers[1].peer.advert().clone()]);
    swarm.run_for_tokens(50);
    swarm.gossip(Vec::from_iter(swarm.peers[2..].iter().map(|it| it.peer.advert().clone())));
    swarm.lag = Duration::from_millis(lag_ms);
    let (lost_at, dial, mut unread) = (swarm.now, Duration::from_millis(dial_ms), Vec::new());
    let mut connected_at = BTreeMap::from([(PEER, lost_at)]);
    while swarm.now - lost_at < Duration::from_secs(15) {
        match swarm.next() {
            Seen::Message(it) if gone.contains(&it.from) || gone.contains(&it.to) => {}
            Seen::Message(it) if it.to == CLIENT => {
                let comes = swarm.now.max(*connected_at.entry(it.from).or_insert(swarm.now + dial));
                unread.push((comes + ((slowness - 1) * (comes - lost_at)).min(Duration::from_secs(5)), it));
            }
            Seen::Message(it) => swarm.deliver(it),
            Seen::Event(SessionEvent::Stalled(Stall::NoHolder(_))) => return Some(swarm.now - lost_at),
            _ => {}
        }
        let now = swarm.now;
        unread.extract_if(.., |(at, _)| *at <= now).for_each(|(_, it)| swarm.deliver(it));
    }
    None
}

#[test]
fn a_late_client_takes_neither_its_slow_dials_nor_unread_answers_for_a_hole() {
    for lag_ms in [20, 100, 200] {
        for (slowness, dial_ms) in [(1, 2400), (1, 4000), (2, 0), (3, 0)] {
            let told = hole_told(lag_ms, slowness, dial_ms, false);
            assert_eq!(told, None, "{lag_ms} ms late, {slowness} times as slow, with dials of {dial_ms} ms");
        }
    }
}

#[test]
fn it_tells_a_true_hole_within_five_seconds_or_one_dial_after_three_and_a_half() {
    for lag_ms in [20, 100, 200] {
        for dial_ms in [0, 800, 2400, 4000] {
            let told = hole_told(lag_ms, 1, dial_ms, true).expect("the hole was never told");
            let latest = Duration::from_millis((3500 + dial_ms).max(5000));
            assert!(told < latest, "{told:?}, {lag_ms} ms late and with dials of {dial_ms} ms");
        }
    }
}

#[test]
fn a_client_whose_inputs_queue_starts_no_session_although_its_timers_are_punctual() {
    let is_started = [0, 200].map(|backlog_ms| {
        let mut swarm = Swarm::new(vec![Bench::new()]);
        swarm.latency = Duration::from_millis(10);
        swarm.ask(1, 2000);
        swarm.client.on_backlog(Duration::from_millis(backlog_ms));
        swarm.run_for_tokens(300);
        let (asked, newcomer) = (swarm.now, swarm.ask(1, 1));
        while swarm.now - asked < Duration::from_secs(5) {
            match swarm.next() {
                Seen::Message(it) if it.opening().is_some_and(|spec| spec.id.session == newcomer) => {
                    return true;
                }
                Seen::Message(envelope) => swarm.deliver(envelope),
                _ => {}
            }
        }
        false
    });
    assert_eq!(is_started, [true, false]);
}
