//! What a user is told is true, and is told in time.

use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use relay_lab::check::Breach;
use relay_lab::history::{Ms, Notice, Reason, Session};
use relay_lab::sim::Tap;
use relay_lab::world::Node;
use relay_protocol::{Request, SessionEvent};

use super::{Patient, Run, runs};

fn was_told(session: &Session, reason: Reason) -> Option<&Notice> {
    session.notices.iter().find(|notice| notice.reason() == Some(reason))
}

// Known issue: journal/bugs/p9a-wrong-word-before-the-first-token.md
#[test]
#[should_panic(expected = "a hole was kept from a prompt")]
fn a_prompt_is_told_of_a_hole_within_five_seconds() {
    const HOLE_MS: Ms = 3000;
    for history in runs(include_str!("worlds/hole-in-a-prefill.toml")).map(Run::finish) {
        let session = &history.sessions[0];
        let after_ms =
            was_told(session, Reason::NoHolder).map_or(session.ended_ms, |notice| notice.ms) - HOLE_MS;
        assert!(after_ms <= 5000, "a hole was kept from a prompt for {after_ms} ms");
    }
}

// Known issue: journal/bugs/p9b-verified-capacity.md
#[test]
#[should_panic(expected = "capacity was said beside ample room")]
fn a_verified_session_that_lacks_a_witness_is_not_told_that_room_is_short() {
    for history in runs(include_str!("worlds/lost-witness.toml")).map(Run::finish) {
        let untrue = history.sessions.iter().find_map(|session| was_told(session, Reason::Capacity));
        assert!(untrue.is_none(), "capacity was said beside ample room: {untrue:?}");
    }
}

// Known issue: journal/bugs/p9c-cut-between-peers.md
#[test]
#[should_panic(expected = "capacity was said of a cut between peers")]
fn a_cut_between_peers_is_not_called_a_shortage() {
    /// Nothing passes between these two groups.
    struct Apart([Vec<Node>; 2]);
    impl Tap for Apart {
        fn loses(&mut self, from: Node, to: Node) -> bool {
            [(from, to), (to, from)].iter().any(|(a, b)| self.0[0].contains(a) && self.0[1].contains(b))
        }
    }

    for mut run in runs(include_str!("worlds/roomy.toml")) {
        run.run_to(10.0);
        let groups = [0, 4].map(|block| run.simulation.director().holders_of(block).collect());
        let history = run.tapped(Apart(groups)).finish();
        let untrue = history.sessions.iter().find_map(|session| was_told(session, Reason::Capacity));
        assert!(untrue.is_none(), "capacity was said of a cut between peers: {untrue:?}");
    }
}

// Known issue: journal/bugs/p9d-wild-estimates.md
#[test]
#[should_panic(expected = "an estimate was wild")]
fn a_replay_takes_roughly_as_long_as_was_said() {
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

    for run in runs(include_str!("worlds/queued-replays.toml")) {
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
            let took: Vec<Ms> = next_tokens.map(|token| token.ms - at_ms).filter(|&ms| ms >= 0).collect();
            let fits = |&took_ms: &Ms| took_ms.max(left_ms) <= 2 * took_ms.min(left_ms) + 5000;
            assert!(
                took.is_empty() || took.iter().any(fits),
                "an estimate was wild: {left_ms} ms, for one of {took:?}"
            );
        }
    }
}

// Known issue: journal/bugs/k14b-hole-behind-a-full-downlink.md
#[test]
#[should_panic(expected = "a hole was not called no_holder")]
fn a_hole_is_told_in_time_to_a_client_whose_downlink_is_seconds_behind() {
    for run in runs(include_str!("worlds/thin-downlink.toml")) {
        run.must_not(Breach::HiddenHole, "a hole was not called no_holder");
    }
}
