//! Promise 2: indices run 0, 1, 2, … in time as well as on the line.

use super::violation::Seconds;
use super::{Breach, Facts, Violation};
use crate::history::Session;

pub(super) fn check(facts: &Facts, session: &Session) -> Option<Violation> {
    let mut last_ms = session.asked_ms;
    for (due, token) in (0..).zip(&session.tokens) {
        let broken = |problem| Some(facts.broken(Breach::OutOfOrder, session, token.ms, problem));
        if token.index != due {
            return broken(format!("token {} came when token {due} was due", token.index));
        }
        if token.ms < last_ms {
            return broken(format!("token {due} came {} before its turn", Seconds(last_ms - token.ms)));
        }
        last_ms = token.ms;
    }
    None
}
