//! Counts the hops that could be replaced without a replay, by what peers have and not by what clients believe.

use relay_protocol::{SessionId, Span, Standby};
use rustc_hash::FxHashMap;

use super::Simulation;
use super::identity::Identity;
use super::process::Software;
use crate::history::Copies;
use crate::world::Node;

/// A copy is current if it lacks no more rows than this. They go several at a time, and a ring runs ahead of its client.
const MOST_LACKING: u32 = 32;

impl Simulation {
    /// Of the sessions that have had a token.
    pub(super) fn count_copies(&self) -> Copies {
        let mut standbys = FxHashMap::<(Node, SessionId), Vec<(Node, Standby)>>::default();
        let mut sessions = Vec::new();
        let nodes = self.director().nodes().take(self.ground.terrain.site_count());
        for (node, process) in nodes.filter_map(|(node, _)| Some((node, self.running(node)?))) {
            match &process.software {
                Software::Peer(peer) => peer.standbys().for_each(|it| {
                    standbys.entry((Identity::of(&it.client).node, it.session)).or_default().push((node, it));
                }),
                Software::Client(_, open) => sessions.extend(open.iter().map(|(&id, &it)| ((node, id), it))),
                Software::Rogue(_) => {}
            }
        }
        let mut copies = Copies::default();
        for (key, session) in sessions {
            let Some(line) = self.director().session(session).filter(|it| !it.tokens.is_empty()) else {
                continue;
            };
            let length = (line.prompt.len() + line.tokens.len()) as u32;
            let hops = line.routes.last().into_iter().flat_map(|route| &route.chain);
            for (hop, peer) in hops.zip(self.director().chain(session)) {
                let others = || standbys.get(&key).into_iter().flatten().filter(|(node, _)| node != peer);
                let has = |rows: u32| {
                    let spans = others().filter(|(_, it)| it.rows >= rows).map(|(_, it)| it.span);
                    u32::from(leads_through(&Vec::from_iter(spans), hop.start, hop.end))
                };
                copies.hops += 1;
                copies.begun += has(0);
                copies.current += has(length.saturating_sub(MOST_LACKING));
            }
        }
        copies
    }
}

/// Whether some of `spans`, each beginning where the last ends, reach from one boundary to another.
fn leads_through(spans: &[Span], start: u16, end: u16) -> bool {
    start >= end || spans.iter().any(|span| span.start == start && leads_through(spans, span.end, end))
}
