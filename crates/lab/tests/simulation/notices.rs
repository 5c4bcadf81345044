//! What a user is told is true, and is told in time. Each world in `worlds/` is run on forty seeds.

use relay_lab::check::Breach;
use relay_lab::sim::Tap;
use relay_protocol::Request;

use crate::known_issues::{runs, waits};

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
