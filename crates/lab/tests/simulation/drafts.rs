//! Drafts make a session faster, and change nothing else. The checker holds every token and digest to the reference's.

use relay_lab::fuzz::Options;
use relay_lab::history::Session;
use relay_lab::scenario::Fault;

use crate::storms::{are_outlived, ordinary};
use crate::story::*;

const FAR: &str = "network.rtt_ms=[[80]]";

fn drafted(guesser: &str, draft_ms: u32, settings: &[&str]) -> Story {
    let drafts = format!("drafts={{ draft_ms = {draft_ms}, prompt_ms = 1, guesser = '{guesser}' }}");
    Story::with(TWO_OF_EACH, &[&[FAR, &drafts], settings].concat())
}

fn answer_ms(session: &Session) -> f64 {
    (session.ended_ms - session.tokens[0].ms) as f64
}

fn plain_ms(settings: &[&str]) -> f64 {
    answer_ms(&Story::with(TWO_OF_EACH, &[&[FAR], settings].concat()).ends_well())
}

#[test]
fn a_trained_drafter_makes_a_far_session_much_faster_whether_or_not_it_is_verified() {
    for verified in ["expect.verified=false", "expect.verified=true"] {
        let session = drafted("recorded", 2, &[verified]).ends_well();
        let [trips, rows] = session.trips.unwrap();
        assert!(answer_ms(&session) < 0.75 * plain_ms(&[verified]), "{verified}");
        assert!(trips < 130 && (200..600).contains(&rows), "{verified}: {trips} trips, {rows} rows");
    }
}

#[test]
fn a_drafter_that_is_wrong_broken_or_slow_costs_under_a_twentieth() {
    let plain_ms = plain_ms(&[]);
    for (guesser, draft_ms) in [("wrong", 1), ("wild", 1), ("recorded", 3000)] {
        let session = drafted(guesser, draft_ms, &[]).ends_well();
        assert!(answer_ms(&session) < 1.05 * plain_ms, "{guesser}");
        assert!(session.trips.unwrap()[1] < 600, "{guesser}");
    }
}

#[test]
fn a_session_outlives_the_loss_of_either_hop_among_its_drafts_and_drafts_again() {
    for (block, guesser) in [(0, "right"), (0, "recorded"), (4, "right"), (4, "recorded")] {
        let mut story = drafted(guesser, 2, &[]);
        story.run_until_delivered(40);
        story.strike_server_of(block, Fault::Vanish);
        let session = story.ends_well();
        assert!(session.routes.len() > 1 && pause_ms(&session.tokens) < 2000, "{block}, {guesser}");
        assert!(session.trips.unwrap()[0] < 140, "{block}, {guesser}");
    }
}

#[test]
fn every_drafted_session_outlives_random_storms() {
    are_outlived(0..100, &Options { drafts: true, ..ordinary() });
    are_outlived(100..140, &Options { drafts: true, liars: true, ..ordinary() });
    are_outlived(140..180, &Options { drafts: true, caller_chooses: true, ..ordinary() });
}
