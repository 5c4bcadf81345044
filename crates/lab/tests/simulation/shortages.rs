//! The simulator's own account of what is short, and clients that share a core.

use relay_lab::history::{End, Shortage};
use relay_lab::scenario::Fault;

use crate::story::Story;

/// A peer for each half of the blocks, each with room for 4,096 positions.
fn story(settings: &[&str]) -> Story {
    Story::with(&[[0, 4], [4, 8]], &[&["expect.capacity_stalls=true"], settings].concat())
}

fn sample_at(mut story: Story, seconds: usize) -> Shortage {
    story.simulation.run_for(seconds as f64 + 1.0);
    story.judge().0.shortages.swap_remove(seconds)
}

#[test]
fn a_node_is_busy_if_its_compute_or_a_link_was_nearly_always_in_use() {
    let busy = |setting| Vec::from_iter(sample_at(story(&[setting, "load.prompt_tokens.max=1"]), 8).busy);
    // The rest of a token's way takes about 40 ms.
    assert_eq!(busy("peers.0.step_ms=100"), ["p0"]);
    assert_eq!(busy("peers.0.step_ms=20"), [""; 0]);
    assert_eq!(busy("peers.0.up_mbit=0.2"), ["p0"]);
    assert_eq!(busy("peers.1.down_mbit=0.2"), ["p1"]);
}

#[test]
fn room_is_what_open_sessions_leave_on_holders_that_are_in_reach_and_not_busy() {
    let room = |story, seconds| sample_at(story, seconds).room["here"];
    assert!((4096 - 232..4096 - 32).contains(&room(story(&[]), 3)));
    assert_eq!(room(story(&[]), 20), 4096, "the session has ended, and its KV cache is only retained");
    assert_eq!(room(story(&["peers.0.step_ms=100"]), 15), 0);

    let mut cut_off = story(&[]);
    cut_off.run_until_delivered(1);
    cut_off.strike_server_of(0, Fault::Cut { for_s: 5.0, one_way: false });
    assert_eq!(room(cut_off, 3), 0);
}

#[test]
fn clients_that_share_too_few_cores_find_their_timers_late_and_refuse_newcomers() {
    let refused = |clients_per_core: u32| {
        let sharing = format!("network.clients_per_core={clients_per_core}");
        let crowd =
            ["network.real_transport=true", "clients.0.count=4", "events.0.sessions=16", "events.0.for_s=8"];
        let mut story = story(&[&crowd[..], &[&sharing]].concat());
        story.simulation.run_for(9.0);
        story.judge().0.sessions.iter().filter(|session| session.end == End::Refused).count()
    };
    assert_eq!(refused(1), 0);
    assert!(refused(400) > 0);
}
