//! Sessions that distance alone keeps from finishing in time.

use crate::history::{History, Session};
use crate::scenario::Scenario;

/// It must have kept its pace for so many tokens, and so much of that must be spent on the wires.
const TOKENS: usize = 100;
const LEAST_SHARE: f64 = 0.9;

/// Whether a session whose steps all pass through its client is still streaming at the end, with no stall or change
/// of chain, as fast as the round trips to its hops let it; and those alone would have taken the whole tail.
/// A verified session goes at the pace of the longer of its two chains.
pub(super) fn is_held_back(scenario: &Scenario, history: &History, session: &Session) -> bool {
    let (Some(tokens), Some(route)) = (session.tokens.last_chunk::<TOKENS>(), session.routes.last()) else {
        return false;
    };
    let network = &scenario.network;
    let region = |name: &str| network.regions.iter().position(|region| region == name);
    let round_trip = |peer: &str| {
        let line = history.peers.iter().find(|line| line.peer == peer)?;
        Some(network.rtt_ms[region(&session.region)?][region(&line.region)?] * (1.0 + network.jitter / 2.0))
    };
    let chains = session.witnesses.last().into_iter().chain([route]);
    let lengths = chains.map(|route| route.chain.iter().filter_map(|hop| round_trip(&hop.peer)).sum());
    let wires_ms = lengths.fold(0.0, f64::max);
    let (since, tail_ms) = (tokens[0].ms, scenario.tail_s * 1e3);
    let before_tail = session.tokens.iter().filter(|token| (history.run.end_ms - token.ms) as f64 >= tail_ms);
    let owed = session.max_tokens as usize - before_tail.count();
    wires_ms * owed as f64 >= LEAST_SHARE * tail_ms
        && route.ms < since
        && session.notices.iter().all(|notice| notice.ms < since)
        && wires_ms * TOKENS as f64 >= LEAST_SHARE * (history.run.end_ms - since) as f64
}
