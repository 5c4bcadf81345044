//! What a user is told is true, and is told in time. Each world in `worlds/` is run on forty seeds.

use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use relay_lab::check::Breach;
use relay_lab::fuzz::{self, Symptom};
use relay_lab::history::{Ms, Notice, Reason, Session};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_lab::world::Node;
use relay_protocol::{Request, SessionEvent, Span, Stall};

use crate::known_issues::{Patient, Run, runs, runs_of_seeds, waits};
use crate::story::Story;

pub fn was_told(session: &Session, reason: Reason) -> Option<&Notice> {
    session.notices.iter().find(|notice| notice.reason() == Some(reason))
}

#[test]
fn a_link_that_flaps_is_not_taken_for_a_hole() {
    for run in runs(include_str!("worlds/flapping.toml")) {
        run.must_not(Breach::FalseNoHolder, "no_holder was said with no hole");
    }
}

#[test]
fn a_second_hole_among_many_holders_is_told_within_five_seconds() {
    for run in runs(include_str!("worlds/second-hole.toml")) {
        run.must_not(Breach::HiddenHole, "a hole was not called no_holder");
    }
}

#[test]
fn so_is_a_first_one_to_a_client_that_is_short_of_cpu() {
    for run in runs(include_str!("worlds/hole-and-late-clients.toml")) {
        run.must_not(Breach::HiddenHole, "a hole was not called no_holder");
    }
}

#[test]
fn a_hole_that_a_cut_makes_is_named_within_five_seconds() {
    crate::known_issues::seeds::never_show(Symptom::HiddenHole, &[(611867, fuzz::Options::default())]);
}

#[test]
fn a_full_swarm_refuses_verified_requests_as_busy() {
    /// Only every other session is verified.
    struct Mixed(bool);
    impl Tap for Mixed {
        fn request(&mut self, request: &mut Request) {
            (request.verified, self.0) = (self.0, !self.0);
        }
    }

    for run in runs(include_str!("worlds/uneven-spans.toml")) {
        let mut errors =
            run.tapped(Mixed(true)).finish().sessions.into_iter().filter_map(|session| session.error);
        let untrue = errors.find(|error| error.contains("one more holder"));
        assert!(untrue.is_none(), "a full swarm was said to lack a holder: {untrue:?}");
    }
}

#[test]
fn the_reason_for_one_wait_does_not_flip_to_and_fro() {
    for history in runs(include_str!("known_issues/worlds/heavy.toml")).map(|run| run.patient().finish()) {
        for session in &history.sessions {
            for wait in waits(session).filter(|wait| wait.end - wait.start > 5000) {
                let told = session
                    .notices
                    .iter()
                    .filter(|it| wait.contains(&it.ms) && it.reason().is_some())
                    .count();
                // A repair, a hole, a repair again and a shortage make four.
                assert!(told <= 6, "the reason changed {told} times in one wait");
            }
        }
    }
}

#[test]
fn a_replay_takes_roughly_as_long_as_was_said() {
    replays_take_as_long_as_was_said(include_str!("worlds/queued-replays.toml"));
}

fn replays_take_as_long_as_was_said(world: &str) {
    /// Reports the length of each session that is being replayed, and the time that is said to be left.
    struct Estimates(Sender<(usize, Duration)>);
    impl Tap for Estimates {
        fn request(&mut self, request: &mut Request) {
            Patient.request(request);
        }

        fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
            if let SessionEvent::Replaying { total, left, .. } = event {
                self.0.send((total as usize, left)).unwrap();
            }
            vec![event]
        }
    }

    for run in runs(world) {
        let (sender, estimates) = channel();
        let (mut run, mut said) = (run.tapped(Estimates(sender)), Vec::new());
        while run.simulation.run_for(0.1) {
            let now_ms = (run.simulation.seconds().unwrap_or(0.0) * 1e3) as Ms;
            said.extend(estimates.try_iter().map(|(length, left)| (now_ms, length, left.as_millis() as Ms)));
        }
        let history = run.finish();
        for (at_ms, length, left_ms) in said {
            // The sessions of that length may be several, and the estimate needs to fit only one.
            let next_tokens =
                history.sessions.iter().filter_map(|it| it.tokens.get(length - it.prompt.len()));
            // An estimate is dated to the end of its step of 100 ms, in which its token may have come too.
            let took: Vec<Ms> = next_tokens.map(|token| token.ms - at_ms).filter(|&ms| ms >= -100).collect();
            let fits = |&took_ms: &Ms| took_ms.max(left_ms) <= 2 * took_ms.min(left_ms) + 5000;
            assert!(
                took.is_empty() || took.iter().any(fits),
                "an estimate was wild: {left_ms} ms, for one of {took:?}"
            );
        }
    }
}

#[test]
fn a_prompt_is_told_of_a_hole_within_five_seconds() {
    const HOLE_MS: Ms = 3000;
    for history in runs(include_str!("worlds/hole-in-a-prefill.toml")).map(Run::finish) {
        let session = &history.sessions[0];
        let after_ms =
            was_told(session, Reason::NoHolder).map_or(session.ended_ms, |notice| notice.ms) - HOLE_MS;
        assert!(after_ms <= 5000, "a hole was kept from a prompt for {after_ms} ms");
    }
}

#[test]
fn a_prompt_that_a_hole_has_left_too_little_time_is_not_told_that_the_swarm_is_full() {
    for history in runs(include_str!("worlds/hole-until-the-last-chance.toml")).map(Run::finish) {
        let error = history.sessions[0].error.as_deref();
        assert!(error.is_none_or(|it| it.starts_with("no peer holds blocks 4..8")), "{error:?}");
    }
}

#[test]
fn a_verified_session_that_waits_to_start_anew_is_not_told_that_room_is_short() {
    for history in runs(include_str!("worlds/starting-anew.toml")).map(Run::finish) {
        let untrue = history.sessions.iter().find_map(|session| was_told(session, Reason::Capacity));
        assert!(untrue.is_none(), "capacity was said beside ample room: {untrue:?}");
    }
}

#[test]
fn a_cut_between_peers_is_not_called_a_shortage() {
    cut_between_peers_is_no_shortage(include_str!("worlds/roomy.toml"));
}

pub fn cut_between_peers_is_no_shortage(world: &str) {
    /// Nothing passes between these two groups.
    struct Apart([Vec<Node>; 2]);
    impl Tap for Apart {
        fn loses(&mut self, from: Node, to: Node) -> bool {
            [(from, to), (to, from)].iter().any(|(a, b)| self.0[0].contains(a) && self.0[1].contains(b))
        }
    }

    for mut run in runs(world) {
        run.run_to(10.0);
        let groups = [0, 4].map(|block| run.simulation.director().holders_of(block).collect());
        let history = run.tapped(Apart(groups)).finish();
        let untrue = history.sessions.iter().find_map(|session| was_told(session, Reason::Capacity));
        assert!(untrue.is_none(), "capacity was said of a cut between peers: {untrue:?}");
        let longest_ms = history.sessions.iter().flat_map(waits).map(|wait| wait.end - wait.start).max();
        assert!(longest_ms <= Some(10_000), "a session waited for {longest_ms:?} ms");
    }
}

#[test]
fn a_verified_session_whose_holder_restarts_is_not_told_that_room_is_short() {
    let world =
        include_str!("worlds/starting-anew.toml").replace(r#"do = "crash""#, r#"do = "restart", for_s = 3"#);
    // About one seed in twelve shows it.
    for history in runs_of_seeds(&world, 1..201).map(Run::finish) {
        let untrue = history.sessions.iter().find_map(|session| was_told(session, Reason::Capacity));
        assert!(untrue.is_none(), "capacity was said beside ample room: {untrue:?}");
    }
}

#[test]
fn a_cut_between_distant_peers_is_not_called_a_shortage() {
    let world = include_str!("worlds/roomy.toml").replace("sessions = 30", "sessions = 8");
    cut_between_peers_is_no_shortage(&world.replace("[[20]]", "[[150]]"));
}

#[test]
fn a_cut_between_very_distant_peers_is_bridged_within_ten_seconds() {
    let world = include_str!("worlds/roomy.toml").replace("sessions = 30", "sessions = 8");
    cut_between_peers_is_no_shortage(&world.replace("[[20]]", "[[400]]"));
}

#[test]
fn a_cut_between_distant_peers_is_bridged_in_time_for_long_sessions_too() {
    let world = include_str!("worlds/roomy.toml")
        .replace("sessions = 30", "sessions = 6")
        .replace("[[20]], jitter = 0.1", "[[200]], jitter = 0.1, real_transport = true")
        .replace("median = 32, sigma = 0, max = 32", "median = 600, sigma = 0.5, max = 1500")
        .replace("up_mbit = 1000", "up_mbit = 40");
    cut_between_peers_is_no_shortage(&world);
}

#[test]
fn a_cut_between_peers_is_bridged_in_time_although_the_client_s_uplink_is_thin() {
    let world = include_str!("worlds/roomy.toml")
        .replace("sessions = 30", "sessions = 2")
        .replace("position_bytes = 16384", "position_bytes = 4096")
        .replace("median = 32, sigma = 0, max = 32", "median = 500, sigma = 0, max = 500")
        .replace("share = 1, regions = [1], up_mbit = 1000", "share = 1, regions = [1], up_mbit = 2");
    cut_between_peers_is_no_shortage(&world);
}

/// Passes on each stall that a user is told of.
struct Stalls(Sender<Stall>);

impl Tap for Stalls {
    fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
        if let SessionEvent::Stalled(stall) = event {
            self.0.send(stall).unwrap();
        }
        vec![event]
    }
}

#[test]
fn a_verified_session_that_lacks_a_witness_is_not_told_that_room_is_short() {
    const LACK: Stall = Stall::NoWitness(Span::new(4, 8));
    for run in runs(include_str!("worlds/lost-witness.toml")) {
        let (sender, stalls) = channel();
        let sessions = run.tapped(Stalls(sender)).finish().sessions.len();
        let stalls = Vec::from_iter(stalls.try_iter().filter(|&stall| stall != Stall::Repairing));
        assert_eq!(
            stalls,
            vec![LACK; sessions],
            "each is told once what it lacks, and never that it is room"
        );
    }
}

#[test]
fn a_verified_prompt_is_told_which_blocks_lack_a_second_holder() {
    let settings = ["expect.verified=true", "peers.0.position_ms=60", "peers.1.position_ms=60"];
    for fault in [Fault::Crash, Fault::Vanish] {
        let (sender, stalls) = channel();
        let mut story = Story::with(&[[0, 8], [0, 8]], &settings).tapped(Stalls(sender));
        story.simulation.run_for(2.0);
        story.strike_server_of(0, fault);
        story.simulation.run_for(8.0);
        assert_eq!(stalls.try_iter().last(), Some(Stall::NoWitness(Span::new(0, 8))));
    }
}

/// Fails with `complaint` if any of these storms of the fuzzer has one of the `symptoms`.
#[track_caller]
pub fn storms_lack(seeds: &[u64], symptoms: &[Symptom], complaint: &str) {
    let failures = fuzz::run(seeds.to_vec(), &fuzz::Options::default()).unwrap().failures;
    let mut problems = failures.iter().flat_map(|failure| &failure.problems);
    assert!(problems.all(|it| !symptoms.contains(&it.symptom)), "{complaint}");
}

#[test]
fn notices_are_true_and_in_time_where_holders_come_and_go() {
    let seeds = [
        5741, 1_007_701, 1_009_337, 1_012_582, 1_016_505, 1_017_595, 2_100_810, 2_101_194, 2_102_506,
        2_105_114, 2_105_684, 2_106_069, 2_111_491, 2_116_900,
    ];
    storms_lack(&seeds, &[Symptom::NotExplicit, Symptom::HiddenHole], "a notice was false or late");
}

#[test]
fn a_hole_among_many_distant_holders_is_told_within_five_seconds() {
    let world = include_str!("worlds/second-hole.toml")
        .replace("[[20, 200], [200, 30]], jitter = 0.1", "[[20, 500], [500, 30]], jitter = 0.5");
    for run in runs(&world) {
        run.must_not(Breach::HiddenHole, "a hole was not called no_holder");
    }
}

#[test]
fn a_hole_is_told_in_time_to_a_client_whose_downlink_is_seconds_behind() {
    for run in runs(include_str!("worlds/thin-downlink.toml")) {
        run.must_not(Breach::HiddenHole, "a hole was not called no_holder");
    }
}

#[test]
fn so_is_one_behind_a_thin_downlink_on_real_connections() {
    let world = include_str!("worlds/thin-downlink.toml")
        .replace("dht_lag_s = 30", "dht_lag_s = 30, real_transport = true");
    runs_of_seeds(&world, 1..201)
        .for_each(|run| run.must_not(Breach::HiddenHole, "a hole was not called no_holder"));
}

#[test]
fn a_replay_among_those_of_other_clients_takes_roughly_as_long_as_was_said() {
    let world = include_str!("worlds/queued-replays.toml");
    replays_take_as_long_as_was_said(&world.replace("count = 1, share", "count = 6, share"));
}
