//! Promise 3: no session fails, or waits over `resume_s` without an excuse.

use super::violation::Seconds;
use super::{Allowance, Facts, Promise, Violation};
use crate::history::{End, Ms, Periods, Reason, Session, Wait};
use crate::scenario::to_ms;

pub(super) fn check(facts: &Facts, session: &Session, allowance: &Allowance) -> Vec<Violation> {
    let broken = |(ms, problem)| facts.broken(Promise::Survives, session, ms, problem);
    let failure = failure(facts, session).map(|problem| broken((session.ended_ms, problem)));
    let limit = to_ms(facts.scenario.expect.resume_s);
    let long_waits = session.waits().filter(|wait| wait.length() > limit);
    // A block's only holder may be too slow, or a link too thin for the replays.
    long_waits
        .filter_map(|wait| overrun(facts, wait, limit.max(allowance(wait))))
        .map(broken)
        .map(Violation::maybe_forced)
        .chain(failure)
        .collect()
}

/// Calling a failure by another name does not make it less of one.
fn failure(facts: &Facts, session: &Session) -> Option<String> {
    let how = match session.end {
        End::Failed => "failed",
        End::Refused if !session.tokens.is_empty() => "was refused",
        End::Cancelled if session.ended_ms < facts.history.run.end_ms => "was cancelled before the run's end",
        _ => return None,
    };
    let error = session.error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
    Some(format!("it {how} after {} tokens{error}", session.tokens.len()))
}

/// When the clock ran out, if it did. It stands still in a hole, and starts again after it and at each loss.
fn overrun(facts: &Facts, wait: Wait, limit: Ms) -> Option<(Ms, String)> {
    let excused =
        if facts.scenario.expect.capacity_stalls { wait.under(Reason::Capacity) } else { Periods::default() };
    let mut losses = facts.timeline.losses(wait.session, wait.period());
    losses.sort_unstable();

    for covered in facts.holes(wait.session).any.gaps(wait.period()) {
        let restarts = losses.iter().copied().filter(|ms| covered.contains(ms));
        let starts = std::iter::once(covered.start).chain(restarts.clone());
        for (start, end) in starts.zip(restarts.chain([covered.end])) {
            let mut left = limit;
            for counted in excused.gaps(start..end) {
                if counted.end - counted.start > left {
                    let (length, index, start) = (Seconds(wait.length()), wait.index, Seconds(start));
                    let limit_s = limit as f64 / 1e3;
                    let problem =
                        format!("it waited {length} for token {index}, over {limit_s} s from {start} on");
                    return Some((counted.start + left, problem));
                }
                left -= counted.end - counted.start;
            }
        }
    }
    None
}
