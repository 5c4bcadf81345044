//! The client saves each hop's inputs, and replays them when no peer is left that could.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use relay_lab::check::Breach;
use relay_lab::link::Nanos;
use relay_lab::scenario::Fault;
use relay_lab::sim::{Mischief, Tap};
use relay_lab::world::Node;
use relay_protocol::{Message, Strategy};

use crate::known_issues::runs;
use crate::story::{LONG, Story, TWO_OF_EACH, without_standbys};

/// Counts the rows before the 3,000th that each node sends to each other: those of the prompt of a `LONG` session.
#[derive(Clone, Default)]
struct PromptRows(Arc<Mutex<BTreeMap<(Node, Node), u32>>>);

impl Tap for PromptRows {
    fn send(&mut self, from: Node, to: Node, message: &Message) -> Option<(Nanos, Mischief)> {
        if let Message::Inputs { rows, .. } = message {
            *self.0.lock().unwrap().entry((from, to)).or_default() +=
                rows.end().min(3000).saturating_sub(rows.start);
        }
        None
    }
}

impl PromptRows {
    /// How many the peer of `block` was sent by the client, and how many by other peers.
    fn sent_to_server_of(&self, story: &Story, block: u16) -> [u32; 2] {
        let (server, counts) = (story.server_of(block), self.0.lock().unwrap());
        let is_client = |node| story.simulation.director().spec(node).offer.is_none();
        [true, false].map(|by_client| {
            let sent = counts.iter().filter(|&(&(from, to), _)| to == server && is_client(from) == by_client);
            sent.map(|(_, rows)| rows).sum()
        })
    }
}

#[test]
fn the_client_feeds_a_replacement_from_its_saved_copy() {
    let (mut story, rows) = (Story::following(without_standbys(), TWO_OF_EACH, LONG), PromptRows::default());
    story.run_until_delivered(800);
    story.simulation.set_tap(Some(Box::new(rows.clone())));
    story.strike_server_of(7, Fault::Crash);
    story.run_until_delivered(900);
    assert_eq!(rows.sent_to_server_of(&story, 7), [3000, 0]);
    assert_eq!(rows.sent_to_server_of(&story, 0), [0, 0], "the first hop keeps its KV cache");
    story.ends_well();
}

#[test]
fn a_session_is_rebuilt_from_what_its_client_saved_once_its_chain_and_all_standbys_are_gone() {
    // Where standbys cover a hop, the client saves only the tokens, and the new peers compute the rest.
    for (strategy, last_hop) in [(without_standbys(), [3000, 0]), (Strategy::default(), [0, 3000])] {
        let (mut story, rows) = (Story::following(strategy, TWO_OF_EACH, LONG), PromptRows::default());
        story.run_until_delivered(800);
        let peers: Vec<Node> =
            [0, 7].iter().flat_map(|&block| story.simulation.director().holders_of(block)).collect();
        peers.into_iter().for_each(|peer| story.simulation.strike(peer, Fault::Crash));
        assert_eq!(story.run_until_no_holder(), [0, 8]);

        story.simulation.set_tap(Some(Box::new(rows.clone())));
        [[0, 4], [4, 8]].into_iter().for_each(|pin| story.add_peer(pin));
        story.run_until_delivered(900);
        assert_eq!([0, 7].map(|block| rows.sent_to_server_of(&story, block)), [[3000, 0], last_hop]);
        story.ends_well();
    }
}

#[test]
fn newcomers_prompts_leave_a_downlink_to_the_replays_that_need_it() {
    for run in runs(include_str!("worlds/prompts-beside-replays.toml")).take(12) {
        run.must_not(Breach::LongWait, "a replay waited behind prompts");
    }
}
