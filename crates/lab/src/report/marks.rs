//! Everything that befell a peer, to be drawn under the throughput.

use serde::Serialize;

use crate::history::{FaultKind, Ms, PeerState, Timeline};

#[derive(Serialize)]
pub(super) struct Mark {
    /// The row that it is drawn in.
    lane: &'static str,
    ms: Ms,
    until_ms: Ms,
    text: String,
}

pub(super) fn all(timeline: &Timeline) -> Vec<Mark> {
    let history = timeline.history;
    let mut marks = Vec::new();
    let mut mark = |lane, ms, until_ms: Ms, text| {
        if until_ms >= 0 {
            marks.push(Mark { lane, ms, until_ms: until_ms.min(history.run.end_ms), text });
        }
    };
    for (line, period) in timeline.peers().flat_map(|peer| timeline.states(peer)) {
        match line.state {
            PeerState::Down => mark("down", line.ms, line.ms, line.to_string()),
            PeerState::Frozen => mark("frozen", line.ms, period.end, line.to_string()),
            PeerState::Loading | PeerState::Serving => {}
        }
    }
    for fault in &history.faults {
        let (lane, text) = match fault.kind {
            FaultKind::Slow { factor } => ("slow", format!("{} {factor} times slower", fault.peer)),
            FaultKind::Delay { by_s } => ("slow", format!("{} delayed by {by_s} s", fault.peer)),
            FaultKind::Lie => ("lying", format!("{} lied", fault.peer)),
        };
        mark(lane, fault.ms, fault.until_ms, text);
    }
    for cut in &history.cuts {
        let inside = if cut.regions.is_empty() { &cut.peers } else { &cut.regions };
        mark("cut off", cut.ms, cut.until_ms, format!("{} cut off", inside.join(", ")));
    }
    for (before, moved) in timeline.moves() {
        mark("moved", moved.ms, moved.ms, format!("{} moved from {:?}", moved.peer, before.served()));
    }
    marks
}
