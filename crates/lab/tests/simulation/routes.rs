//! The simulator sees which peers each token came through, so it finds false routes that no timing gives away.

use relay_lab::check::false_routes;
use relay_lab::fuzz::{self, Symptom};
use relay_lab::history::History;
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_protocol::SessionEvent;

use crate::story::{Story, TWO_OF_EACH};

/// Shows each route but the first this many tokens late.
struct Tardy {
    tokens: usize,
    has_begun: bool,
    held: Option<(SessionEvent, usize)>,
}

impl Tap for Tardy {
    fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
        let mut events = Vec::new();
        match event {
            SessionEvent::Route(_) if self.has_begun => self.held = Some((event, self.tokens)),
            SessionEvent::Token { .. } => {
                self.has_begun = true;
                self.held.iter_mut().for_each(|(_, left)| *left -= 1);
                events.push(event);
            }
            _ => events.push(event),
        }
        events.extend(self.held.take_if(|(_, left)| *left == 0).map(|(route, _)| route));
        events
    }
}

/// Swaps the peers of the two hops in one of the chains that are shown.
struct Muddled {
    in_witness: bool,
}

impl Tap for Muddled {
    fn event(&mut self, mut event: SessionEvent) -> Vec<SessionEvent> {
        if let (SessionEvent::Route(chain), false) | (SessionEvent::Witness(chain), true) =
            (&mut event, self.in_witness)
        {
            (chain[0].0, chain[1].0) = (chain[1].0, chain[0].0);
        }
        vec![event]
    }
}

/// What is found in the history as it is written to a file.
fn found(story: Story) -> Vec<String> {
    let (scenario, mut text) = (story.scenario.clone(), Vec::new());
    story.judge().0.write_to(&mut text).unwrap();
    let history = History::parse(std::str::from_utf8(&text).unwrap()).unwrap();
    false_routes(&scenario, &history).into_iter().map(|violation| violation.problem).collect()
}

/// The first token after a move may have come through both chains.
#[test]
fn a_move_that_is_shown_two_tokens_late_is_caught_whichever_hop_has_changed() {
    for block in [0, 7] {
        let found = [0, 2].map(|tokens| {
            let mut story = Story::new(TWO_OF_EACH).tapped(Tardy { tokens, has_begun: false, held: None });
            story.run_until_delivered(20);
            story.strike_server_of(block, Fault::Leave);
            found(story).len()
        });
        assert_eq!(found, [0, 1], "block {block}");
    }
}

#[test]
fn a_false_route_or_witness_is_caught_at_its_first_token_and_the_true_one_is_named() {
    for in_witness in [false, true] {
        let story = Story::with(TWO_OF_EACH, &["expect.verified=true"]).tapped(Muddled { in_witness });
        let found = found(story);
        assert!(
            found[0].starts_with("token 0 did not come through") && found[0].ends_with(" 4:8]"),
            "{found:?}"
        );
    }
}

/// In this storm a hop is paired with a new source on its own peer, and the next row reaches the client before that peer's word does.
#[test]
fn a_later_row_through_the_route_stands_for_those_before_it() {
    let options = fuzz::Options { real_transport: true, ..fuzz::Options::default() };
    let problems = fuzz::trial(1_106_383, &options).unwrap().problems;
    assert!(problems.iter().all(|it| it.symptom != Symptom::FalseRoute), "{problems:?}");
}

#[test]
fn no_token_comes_sooner_than_its_route_could_give_it() {
    let failures = fuzz::run(vec![1_007_829], &fuzz::Options::default()).unwrap().failures;
    let mut problems = failures.iter().flat_map(|failure| &failure.problems);
    assert!(problems.all(|it| it.symptom != Symptom::FalseRoute), "a route was false");
}

/// As if the simulator had charged for only a part of the peers' work.
#[test]
fn tokens_that_come_through_the_right_peers_but_too_fast_are_caught() {
    let story = Story::new(TWO_OF_EACH);
    let (mut scenario, history) = (story.scenario.clone(), story.judge().0);
    assert!(false_routes(&scenario, &history).is_empty());
    scenario.peers.iter_mut().for_each(|class| class.step_ms *= 3.0);
    let found = false_routes(&scenario, &history);
    assert!(found.first().is_some_and(|it| it.problem.contains("sooner than its peers")), "{found:?}");
}
