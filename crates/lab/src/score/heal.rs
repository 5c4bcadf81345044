//! How soon sessions resume once a cut has ended.
//!
//! It concerns each session, scored or not, that has had a token, has waited 1 s or more when a cut ends, and is not in a
//! region that is still cut off. Its *heal* is its longest wait that lies in or begins in the next 10 s, counted from the cut's
//! end at the earliest.

use crate::history::{History, Ms, Session};

/// A session that has waited this long when a cut ends counts as held up by the cut.
const HELD_UP: Ms = 1_000;

/// Waits that begin this soon after the cut's end count too, so one lucky token does not end the measure.
const AFTERMATH: Ms = 10_000;

/// The worst heal of any session, scored or not. `None` if there were no cuts.
pub(super) fn heal_max(history: &History) -> Option<Ms> {
    let worst_after = |healed: Ms| {
        let in_force = || history.cuts.iter().filter(|cut| (cut.ms..cut.until_ms).contains(&healed));
        let free =
            history.sessions.iter().filter(|session| !in_force().any(|cut| cut.holds(&session.region)));
        free.filter_map(|session| heal(session, healed)).max().unwrap_or(0)
    };
    history.cuts.iter().map(|cut| worst_after(cut.until_ms)).max()
}

/// `None` if the session was not held up at `healed`.
fn heal(session: &Session, healed: Ms) -> Option<Ms> {
    let mut waits = session.waits().skip_while(|wait| wait.end < healed).peekable();
    waits.peek().filter(|wait| wait.start <= healed - HELD_UP)?;
    let aftermath = waits.take_while(|wait| wait.start < healed + AFTERMATH);
    aftermath.map(|wait| wait.end - wait.start.max(healed)).max()
}
