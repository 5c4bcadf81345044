//! A broken promise, told so that one line is enough to start debugging.

use std::fmt;
use std::ops::Range;

use super::{Breach, Facts, Promise};
use crate::history::{FaultKind, Hop, Ms, NoticeKind, Reason, Session};

/// A violation tells of what happened this long before it: the longest that any promise waits.
const LOOK_BACK: Ms = 30_000;

/// It tells of the last few such things only, to stay one line.
const MOST_CIRCUMSTANCES: usize = 12;

/// One broken promise.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// In what way.
    pub kind: Breach,
    /// To whom, unless to everyone.
    pub session: Option<String>,
    /// When it was broken.
    pub ms: Ms,
    /// The same in words, with the figures.
    pub problem: String,
    /// What led up to it, in order of time.
    pub circumstances: Vec<(Ms, String)>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {} ({}) broken at {}", self.promise as u8, self.promise, Seconds(self.ms))?;
        if let Some(session) = &self.session {
            write!(f, " for {session}")?;
        }
        write!(f, ": {}", self.problem)?;
        self.circumstances.iter().try_for_each(|(ms, what)| write!(f, " | {} {what}", Seconds(*ms)))
    }
}

/// Shows an instant or a duration.
pub(super) struct Seconds(pub Ms);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.3} s", self.0 as f64 / 1e3)
    }
}

impl Facts<'_> {
    /// A promise broken to `session`, with what had befallen the session and its peers by then.
    pub(super) fn broken(&self, kind: Breach, session: &Session, ms: Ms, problem: String) -> Violation {
        let window = (ms - LOOK_BACK).max(session.asked_ms)..ms + 1;
        let mut all = self.mishaps(session, window.clone());
        all.extend(seen_by_user(session, window.clone()));
        let holes = self.holes(session);
        for hole in holes.any.within(window.clone()) {
            all.push((hole.start, format!("no holder of {:?} in reach", holes.blocks_at(hole.start))));
            all.extend((hole.end <= ms).then(|| (hole.end, "every block in reach again".into())));
        }
        all.sort();
        all.dedup();
        let circumstances = all.split_off(all.len().saturating_sub(MOST_CIRCUMSTANCES));
        Violation {
            promise: kind.promise(),
            kind,
            session: Some(session.id.clone()),
            ms,
            problem,
            circumstances,
        }
    }

    /// Whatever kept a peer from doing its part while it was in the route in force or its witness, during `window`.
    pub(super) fn mishaps(&self, session: &Session, window: Range<Ms>) -> Vec<(Ms, String)> {
        let mut mishaps = Vec::new();
        for (route, in_force) in session.routes_in(window) {
            let meets = |period: &Range<Ms>| period.start <= in_force.end && in_force.start < period.end;
            let witness = session.witnesses.iter().rfind(|witness| witness.ms <= in_force.start);
            for hop in route.chain.iter().chain(witness.into_iter().flat_map(|witness| &witness.chain)) {
                let peer = &hop.peer;
                for (line, _) in self.timeline.states(peer).filter(|(_, period)| meets(period)) {
                    if hop.start < line.served().start || line.served().end < hop.end {
                        mishaps.push((line.ms, line.to_string()));
                    }
                }
                for cut in self.timeline.cut_off(peer, &session.region).iter().filter(meets) {
                    mishaps.push((cut.start, format!("{peer} cut off until {}", Seconds(cut.end))));
                }
                let faults = self.history.faults.iter().filter(|fault| meets(&(fault.ms..fault.until_ms)));
                for fault in faults.filter(|fault| fault.peer == *peer) {
                    let what = match fault.kind {
                        FaultKind::Slow { factor } => &format!("{factor} times slower"),
                        FaultKind::Delay { by_s } => &format!("delayed by {by_s} s"),
                        FaultKind::Lie => "lying",
                    };
                    mishaps.push((fault.ms, format!("{peer} {what} until {}", Seconds(fault.until_ms))));
                }
            }
        }
        mishaps
    }
}

/// Notices and routes. Of each route after the first, only the hops that are new.
fn seen_by_user(session: &Session, window: Range<Ms>) -> impl Iterator<Item = (Ms, String)> {
    let mut before: &[Hop] = &[];
    let routes = session.routes_in(window.clone()).map(move |(route, _)| {
        let new = route.chain.iter().filter(|hop| !before.contains(hop));
        let hops: String = new.map(|hop| format!(" {}:{}..{}", hop.peer, hop.start, hop.end)).collect();
        let verb = if before.is_empty() { "route" } else { "rerouted" };
        before = &route.chain;
        (route.ms, format!("{verb}{hops}"))
    });
    let notices = session.notices.iter().filter(move |notice| window.contains(&notice.ms)).map(|notice| {
        let what = match notice.kind {
            NoticeKind::Stalled { reason: Reason::Repairing, .. } => "repairing",
            NoticeKind::Stalled { reason: Reason::NoHolder, .. } => "no_holder",
            NoticeKind::Stalled { reason: Reason::Capacity, .. } => "capacity",
            NoticeKind::Resumed => "resumed",
            NoticeKind::Progress { done, total } => &format!("{done} of {total}"),
        };
        (notice.ms, format!("told {what}"))
    });
    routes.chain(notices)
}
