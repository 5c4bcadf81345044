//! How steps travel, and what happens when the short way between peers cannot be trusted.

use relay_lab::link::Nanos;
use relay_lab::scenario::Fault;
use relay_lab::sim::{Mischief, Tap};
use relay_lab::world::Node;
use relay_protocol::{Message, Request, Strategy, Work};

use crate::story::{Story, TWO_OF_EACH, pace_ms, pause_ms};

/// Legs of 50 ms and next to nothing else, so that a pace tells how many a token takes.
const FAR_APART: &[&str] = &["network.rtt_ms=[[100]]", "network.jitter=0"];

fn legs(tokens: &[relay_lab::history::Token]) -> i64 {
    pace_ms(tokens) / 50
}

#[test]
fn every_path_and_recovery_is_exact_through_a_lost_peer() {
    /// If the caller chooses the tokens, each goes through the client and not round the ring.
    struct CallerChooses(bool);
    impl Tap for CallerChooses {
        fn request(&mut self, request: &mut Request) {
            request.caller_chooses = self.0;
        }
    }

    // Long enough, on thin enough links, to have standbys where the strategy allows them.
    let long = ["load.prompt_tokens={ median = 1500, sigma = 0, max = 1500 }", "model.position_bytes=32768"];
    for (caller_chooses, legs_a_token) in [(true, 3), (false, 2)] {
        for standbys in [false, true] {
            for (block, fault) in
                [(0, Fault::Crash), (7, Fault::Crash), (0, Fault::Vanish), (7, Fault::Vanish)]
            {
                let strategy = Strategy { standbys, ..Strategy::default() };
                let mut story = Story::unstarted(strategy, TWO_OF_EACH, &[FAR_APART, &long].concat())
                    .tapped(CallerChooses(caller_chooses))
                    .started();
                story.run_until_delivered(120);
                story.strike_server_of(block, fault);

                let case =
                    format!("caller chooses: {caller_chooses}, standbys: {standbys}, {fault:?} at {block}");
                let session = story.ends_well();
                assert_ne!(session.routes[0].chain, session.routes.last().unwrap().chain, "{case}");
                assert_eq!(legs(&session.tokens[160..]), legs_a_token, "{case}");
            }
        }
    }
}

#[test]
fn two_peers_that_cannot_connect_are_bridged_by_the_client() {
    /// Between these two, connections are reset, or all is lost in silence.
    struct Wall {
        between: [Node; 2],
        resets: bool,
    }
    impl Tap for Wall {
        fn send(&mut self, from: Node, to: Node, _: &Message) -> Option<(Nanos, Mischief)> {
            (self.loses(from, to) && self.resets).then_some((0, Mischief::Reset(from, to)))
        }

        fn loses(&mut self, from: Node, to: Node) -> bool {
            self.between.contains(&from) && self.between.contains(&to)
        }
    }

    for resets in [true, false] {
        let mut story = Story::with(&[[0, 4], [4, 8]], FAR_APART);
        story.run_until_delivered(20);
        let between = [story.server_of(0), story.server_of(7)];
        let session = story.tapped(Wall { between, resets }).ends_well();
        assert_eq!((legs(&session.tokens[..20]), legs(&session.tokens[20..])), (2, 4), "resets: {resets}");
    }
}

#[test]
fn a_wrong_token_from_the_last_hop_costs_only_time() {
    /// From this position on, peers sample with a seed of their own.
    struct Wayward(u32);
    impl Tap for Wayward {
        fn work(&mut self, work: &mut Work) {
            let Work::Batch(jobs) = work else { return };
            let late = jobs.iter_mut().filter(|job| job.start >= self.0);
            late.filter_map(|job| job.sampler.as_mut()).for_each(|sampler| sampler.sampling.seed ^= 1);
        }
    }

    for pins in [&[[0, 8]][..], &[[0, 4], [4, 8]], &[[0, 3], [3, 6], [6, 8]]] {
        let honest = Story::with(pins, FAR_APART).ends_well();
        let misled = Story::with(pins, FAR_APART).tapped(Wayward(60)).ends_well();
        assert_eq!(misled.digest, honest.digest);
        assert!(misled.ended_ms > honest.ended_ms, "no wrong token went round {pins:?}");
        assert!(pause_ms(&misled.tokens) < 2000, "{} ms on {pins:?}", pause_ms(&misled.tokens));
    }
}
