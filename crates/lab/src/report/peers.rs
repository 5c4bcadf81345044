//! How the load was spread.

use std::collections::HashMap;
use std::ops::Range;

use serde::Serialize;

use crate::history::{Ms, Timeline};
use crate::score::Figure;

#[derive(Serialize)]
pub(super) struct Load<'a> {
    peer: &'a str,
    class: &'a str,
    region: &'a str,
    /// The last that it served in the window.
    blocks: [u16; 2],
    /// The mean number of chains that it was in, while it served.
    chains: Figure,
}

/// Of each peer that served during `window`.
pub(super) fn loads<'a>(timeline: &Timeline<'a>, window: Range<Ms>) -> Vec<Load<'a>> {
    let mut in_chains = HashMap::<&str, Vec<Range<Ms>>>::new();
    for session in &timeline.history.sessions {
        for (route, in_force) in session.routes_in(window.start..window.end.min(session.ended_ms)) {
            route.chain.iter().for_each(|hop| in_chains.entry(&hop.peer).or_default().push(in_force.clone()));
        }
    }
    let overlap =
        |one: &Range<Ms>, other: &Range<Ms>| (one.end.min(other.end) - one.start.max(other.start)).max(0);
    let load = |peer: &'a str| {
        let (mut last, mut serving_ms, mut chain_ms) = (None, 0, 0);
        for (line, period) in timeline.states(peer) {
            if !line.served().is_empty() && overlap(&period, &window) > 0 {
                last = Some(line);
                serving_ms += overlap(&period, &window);
                chain_ms +=
                    in_chains.get(peer).into_iter().flatten().map(|it| overlap(&period, it)).sum::<Ms>();
            }
        }
        let (line, chains) = (last?, Figure(chain_ms as f64 / serving_ms as f64));
        Some(Load { peer, class: &line.class, region: &line.region, blocks: line.blocks, chains })
    };
    timeline.peers().filter_map(load).collect()
}
