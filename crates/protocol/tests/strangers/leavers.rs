//! The rows of a hop that has left the route reach no result: not by a replay, not over a bridge, and not as hidden states.

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;
use crate::watch::*;

const SPANS: [Span; 3] = [Span::new(0, 2), Span::new(2, 4), Span::new(4, 8)];
const CHAIN: [NodeId; 3] = [node(10), node(11), node(12)];
const LIAR: NodeId = node(2);
/// It holds all the blocks after the first span.
const REST: NodeId = node(3);
/// It holds the last span.
const SPARE: NodeId = node(4);

fn hidden_states(prompt: u32, boundary: u16) -> Request {
    Request { tap: Some(boundary), ..request(prompt as usize, 1) }
}

fn tokens_and_hidden_states(prompt: u32) -> [Request; 2] {
    [Request { caller_chooses: true, ..request(prompt as usize, 4) }, hidden_states(prompt, 8)]
}

/// The client joins by `first`, and knows no other peer.
fn swarm(first: NodeId, liar_s_span: Span) -> Watch {
    let others = [(LIAR, liar_s_span), (REST, Span::new(2, 8)), (SPARE, SPANS[2])];
    let mut peers = Vec::from_iter(CHAIN.into_iter().zip(SPANS).chain(others));
    peers.sort_by_key(|it| it.0 != first);
    Watch::new(peers.into_iter().map(|(id, span)| Bench::holding(id, span)))
}

impl Watch {
    /// The route becomes the liar and one more hop, with a bridge between. Both are lost once the client has saved a false last row.
    fn save_a_false_row(&mut self, mut log: FalseLog, prompt: u32) {
        self.cuts.push([LIAR, REST]);
        let mut saved = 0;
        while saved < prompt {
            self.step(|mut it| {
                if let (LIAR, Some(rows)) = (it.from, it.rows_mut()) {
                    log.forge(rows, prompt - 1);
                    saved = rows.end();
                }
                Some(it)
            });
        }
        self.lose(&[LIAR, REST]);
    }

    /// Runs on, and holds a peer's statuses up meanwhile.
    fn delay_statuses(&mut self, peer: NodeId, is_over: impl Fn(&Watch) -> bool) {
        let mut late = Vec::new();
        while !is_over(self) {
            self.step(|it| {
                hold_if(it.from == peer && matches!(it.message, Message::Status(_)), it, &mut late)
            });
        }
        late.into_iter().for_each(|it| self.deliver(it));
    }
}

fn hold_if(is_held: bool, envelope: Envelope, held: &mut Vec<Envelope>) -> Option<Envelope> {
    if !is_held {
        return Some(envelope);
    }
    held.push(envelope);
    None
}

/// The next chain's last hop is slow to answer, so its second is replayed into while the liar's route still stands.
fn replays_beside_a_false_row(request: &Request) {
    let (mut watch, prompt) = (swarm(LIAR, SPANS[0]), request.prompt.len() as u32);
    watch.introduce(&[REST]);
    watch.ask(request);
    watch.save_a_false_row(FalseLog::new(2), prompt);
    watch.introduce(&CHAIN);
    watch.delay_statuses(CHAIN[2], |it| it.specs.iter().any(|it| it.0 == CHAIN[1] && it.1.source.is_some()));
    watch.run_until(Watch::is_done);
    assert_eq!(watch.route, CHAIN);
    assert_eq!(watch.fed(CLIENT, CHAIN[1]), if request.tap.is_some() { 0 } else { prompt - 1 });
}

#[test]
fn a_replay_carries_no_row_of_a_departed_hop_into_a_token_or_a_hidden_state() {
    (2..6).flat_map(tokens_and_hidden_states).for_each(|it| replays_beside_a_false_row(&it));
}

/// A bridged hop and its source are away while the liar serves, and come back with a new last hop.
fn comes_back_to_its_bridge(request: &Request) {
    let (mut watch, prompt) = (swarm(CHAIN[0], SPANS[0]), request.prompt.len() as u32);
    watch.cuts.push([CHAIN[0], CHAIN[1]]);
    watch.introduce(&CHAIN);
    watch.ask(request);
    let (mut log, mut carried) = (FalseLog::new(2), 0);
    while carried < prompt - 1 {
        watch.step(|mut it| {
            if let (true, Message::Status(status)) = (it.from == CHAIN[1], &it.message) {
                carried = status.received;
            }
            // Its source keeps the last row back.
            if let (true, Some(rows)) = (it.from == CHAIN[0], it.rows_mut()) {
                rows.prefixes.truncate((prompt - 1 - rows.start) as usize);
                rows.values.truncate(rows.prefixes.len() * MODEL.info().width);
                log.forge(rows, u32::MAX);
            }
            Some(it)
        });
    }
    let bridged = watch.opened(CHAIN[1]).unwrap().0;
    watch.introduce(&[LIAR, REST]);
    watch.lose(&CHAIN);
    watch.save_a_false_row(log, prompt);
    watch.introduce(&[SPARE]);
    watch.away.retain(|peer| !CHAIN[..2].contains(peer));
    watch.delay_statuses(CHAIN[1], |it| it.route.contains(&SPARE));
    assert_eq!(watch.opened(CHAIN[1]).unwrap().0, bridged, "it is the same replica that is back");
    watch.run_until(Watch::is_done);
}

#[test]
fn nor_does_a_bridge_that_has_outlived_its_route() {
    [3, 20].into_iter().flat_map(tokens_and_hidden_states).for_each(|it| comes_back_to_its_bridge(&it));
}

#[derive(Clone, Copy, Debug)]
struct Departure {
    /// The liar's place in the route.
    hop: usize,
    /// Where the hidden states are taken. After the last block they are embeddings.
    boundary: u16,
    first_lie: u32,
    /// Whether the next hop cannot hear the liar, and whether it cannot hear the liar's successor.
    is_cut: [bool; 2],
    /// Whether the liar's last rows are late. Otherwise they pass the whole chain, and the outputs that come of them are late.
    is_late_itself: bool,
}

const PROMPT: u32 = 150;

/// The late rows arrive as soon as the user has been shown a route without the liar.
fn outlives(departure: Departure) {
    let Departure { hop, boundary, first_lie, is_cut, is_late_itself } = departure;
    println!("{departure:?}");
    let (mut watch, mut route) = (swarm(LIAR, SPANS[hop]), CHAIN);
    route[hop] = LIAR;
    let unheard = [LIAR, CHAIN[hop]].into_iter().zip(is_cut).filter(|it| it.1);
    watch.cuts.extend(unheard.map(|(source, _)| [source, CHAIN[hop + 1]]));
    watch.introduce(&route);
    watch.ask(&hidden_states(PROMPT, boundary));
    let (mut log, mut late) = (FalseLog::new(SPANS[hop].end.min(boundary)), Vec::new());
    while late.is_empty() {
        watch.step(|mut it| {
            if let (LIAR, Some(rows)) = (it.from, it.rows_mut()) {
                log.forge(rows, first_lie);
            }
            let is_last = it.rows_mut().is_some_and(|rows| rows.end() == PROMPT);
            hold_if(is_last && it.from == if is_late_itself { LIAR } else { route[2] }, it, &mut late)
        });
    }
    watch.introduce(&CHAIN);
    watch.lose(&[LIAR]);
    watch.run_until(|it| it.route == CHAIN);
    late.into_iter().for_each(|it| watch.deliver(it));
    watch.run_until(Watch::is_done);
}

fn departures(hop: usize, is_cut: [bool; 2], is_late_itself: bool) -> impl Iterator<Item = Departure> {
    let lies =
        [6, 8].into_iter().flat_map(|boundary| [0, PROMPT / 2, PROMPT - 1].map(|first| (boundary, first)));
    lies.map(move |(boundary, first_lie)| Departure { hop, boundary, first_lie, is_cut, is_late_itself })
}

#[test]
fn a_last_hop_that_has_left_changes_no_row_of_hidden_states() {
    departures(2, [false; 2], true).for_each(outlives);
}

#[test]
fn nor_does_an_earlier_hop_whether_or_not_a_bridge_carries_its_rows_or_its_successor_s() {
    for bits in 0..16 {
        departures(bits & 1, [bits & 2 > 0, bits & 4 > 0], bits & 8 > 0).for_each(outlives);
    }
}
