//! A small swarm keeps room for the sessions that it has let in.

use relay_lab::history::{End, Reason, Session};
use relay_lab::scenario::Fault;

use crate::story::Story;

/// A class of peers, with `holding` as a scenario writes it. A token takes them `step_ms` a block.
fn class(name: &str, count: u32, holding: &str, cache: u32, step_ms: u32) -> String {
    format!(
        "{{ class = '{name}', count = {count}, {holding}, cache_positions = {cache}, step_ms = {step_ms}, \
         position_ms = 0.05, regions = [1], load_s = 0.2, up_mbit = 100, down_mbit = 100 }}"
    )
}

/// These peers, and a crowd that asks over 5 s. Each session needs 231 positions.
fn crowded(classes: &[String], sessions: u32) -> Story {
    let peers = format!("peers=[{}]", classes.join(", "));
    let events = format!("events=[{{ at_s = 0, do = 'surge', sessions = {sessions}, for_s = 5 }}]");
    Story::with(&[], &[&peers, &events, "expect.refused_max=1"])
}

#[test]
fn three_holders_let_in_no_more_than_two_could_carry() {
    // The sessions are at their largest together just before the first of them ends, after some 38 s.
    for (crash_s, most) in [(22.0, 34), (26.0, 36), (30.0, 36), (34.0, 36), (37.0, 36)] {
        let mut story = crowded(&[class("whole", 3, "pin = [0, 8]", 4096, 20)], 60);
        story.simulation.run_for(crash_s);
        story.strike_server_of(0, Fault::Crash);
        let (history, violations) = story.judge();
        assert_eq!(violations, [], "{crash_s} s");

        let done = history.sessions.iter().filter(|session| session.end == End::Done).count();
        let was_short =
            |session: &Session| session.notices.iter().any(|it| it.reason() == Some(Reason::Capacity));
        assert!((30..=most).contains(&done), "two holders have room for {most}, and {done} were let in");
        assert!(!history.sessions.iter().any(was_short), "{crash_s} s");
    }
}

/// The blocks that the peer of class `free` serves before a small crowd comes, and 35 s later.
fn free_peer_s_blocks(classes: &[String]) -> [std::ops::Range<u16>; 2] {
    let mut story = crowded(classes, 15);
    story.simulation.run_for(35.0);
    let (history, violations) = story.judge();
    assert_eq!(violations, []);
    [0, 35_000]
        .map(|ms| history.peers.iter().rfind(|line| line.class == "free" && line.ms <= ms).unwrap().served())
}

#[test]
fn a_peer_takes_the_blocks_that_have_least_cache_though_they_have_more_holders() {
    let classes = [
        class("small", 3, "pin = [0, 4]", 2048, 20),
        class("large", 2, "pin = [4, 8]", 16384, 20),
        class("free", 1, "span = [4, 4]", 2048, 100),
    ];
    assert_eq!(free_peer_s_blocks(&classes), [0..4, 0..4], "it should not wait for the crowd");
}

#[test]
fn an_idle_peer_moves_to_the_blocks_that_a_crowd_makes_short_of_cache_though_they_have_more_holders() {
    // Each half would keep as much without its largest holder, but only the first depends on one.
    let classes = [
        class("large", 1, "pin = [0, 4]", 4096, 20),
        class("small", 7, "pin = [0, 4]", 600, 20),
        class("even", 7, "pin = [4, 8]", 700, 20),
        class("free", 1, "span = [4, 4]", 2048, 100),
    ];
    assert_eq!(free_peer_s_blocks(&classes), [4..8, 0..4]);
}
