//! One fault at a time. Each story ends with all six promises checked.

use relay_lab::history::End;
use relay_lab::scenario::Fault;

use crate::story::{Story, TWO_OF_EACH};

#[test]
fn a_session_outlives_any_fault_of_any_hop() {
    for block in [0, 7] {
        for fault in [
            Fault::Crash,
            Fault::Vanish,
            Fault::Leave,
            Fault::Freeze { for_s: 20.0 },
            Fault::Restart { for_s: 0.1, wipe: false },
            Fault::Restart { for_s: 0.1, wipe: true },
            Fault::Cut { for_s: 20.0, one_way: false },
            Fault::Cut { for_s: 20.0, one_way: true },
        ] {
            let mut story = Story::new(TWO_OF_EACH);
            story.run_until_delivered(20);
            story.strike_server_of(block, fault);
            story.ends_well();
        }
    }
}

#[test]
fn two_peers_share_the_blocks_of_one_that_is_lost() {
    // The client may or may not have heard of them by then.
    for since_s in [1.5, 1.75, 2.0, 2.25, 2.5, 3.0, 3.5, 4.0, 4.25, 4.5, 5.0, 5.5, 6.0] {
        // A ring of one peer gets through the usual 200 tokens before the crash.
        let mut story = Story::with(&[[0, 8]], &["load.output_tokens=[1000, 1000]"]);
        story.run_until_delivered(20);
        story.add_peer([0, 5]);
        story.add_peer([3, 8]);
        story.simulation.run_for(since_s);

        story.strike_server_of(0, Fault::Crash);
        assert_eq!(story.ends_well().routes.last().unwrap().chain.len(), 2);
    }
}

#[test]
fn a_session_resumes_when_coverage_returns_though_the_dht_lags() {
    let mut story = Story::new(&[[0, 4], [4, 8]]);
    story.run_until_delivered(20);

    story.strike_server_of(4, Fault::Vanish);
    assert_eq!(story.run_until_no_holder(), [4, 8]);

    story.simulation.run_for(20.0);
    story.add_peer([4, 8]);
    story.expect_token_within(10.0);
    story.ends_well();
}

#[test]
fn the_only_holder_wakes_from_a_freeze_and_carries_on() {
    let mut story = Story::new(&[[0, 4], [4, 8]]);
    story.run_until_delivered(20);

    story.strike_server_of(0, Fault::Freeze { for_s: 40.0 });
    assert_eq!(story.run_until_no_holder(), [0, 4]);
    story.ends_well();
}

#[test]
fn a_full_swarm_refuses_newcomers_and_finishes_what_it_began() {
    let crowd = ["events.0.sessions=12", "events.0.for_s=2", "peers.0.cache_positions=1000"];
    let mut story = Story::with(&[[0, 8]], &[&crowd[..], &["expect.refused_max=1"]].concat());
    story.simulation.run_for(3.0);

    let (history, violations) = story.judge();
    assert_eq!(violations, []);
    assert_eq!(history.sessions[0].end, End::Done);
    assert!(history.sessions.iter().any(|session| session.end == End::Refused));
}
