//! Promise 3: no session fails, or waits over `resume_s` without an excuse.

use std::ops::Range;

use super::violation::Seconds;
use super::{Allowance, Breach, Facts, Violation};
use crate::history::{End, Ms, Periods, Reason, Session, Wait};
use crate::scenario::to_ms;

pub(super) fn check(facts: &Facts, session: &Session, allowance: &Allowance) -> Vec<Violation> {
    let failure = failure(facts, session)
        .map(|problem| facts.broken(Breach::Failed, session, session.ended_ms, problem));
    let limit = to_ms(facts.scenario.expect.resume_s);
    let long_waits = session.waits().filter(|wait| wait.length() > limit);
    // A block's only holder may be too slow, or a link too thin for the replays.
    long_waits.filter_map(|wait| overrun(facts, wait, limit.max(allowance(wait)))).chain(failure).collect()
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

fn overrun(facts: &Facts, wait: Wait, limit: Ms) -> Option<Violation> {
    let (start, ms) = Clock::of(facts, wait).runs_out(limit)?;
    let (length, index, start, limit_s) =
        (Seconds(wait.length()), wait.index, Seconds(start), limit as f64 / 1e3);
    let problem = format!("it waited {length} for token {index}, over {limit_s} s from {start} on");
    Some(facts.broken(Breach::LongWait, wait.session, ms, problem))
}

/// How one wait is timed. The clock stands still in a hole, and starts again after it and at each loss.
pub(crate) struct Clock {
    /// From each start of the clock until the next, or until a hole.
    laps: Vec<Range<Ms>>,
    /// The time under `capacity`, where the scenario does not count that.
    excused: Periods,
}

impl Clock {
    pub(super) fn of(facts: &Facts, wait: Wait) -> Clock {
        let excused = if facts.scenario.expect.capacity_stalls {
            wait.under(Reason::Capacity)
        } else {
            Periods::default()
        };
        let mut losses = facts.timeline.losses(wait.session, wait.period());
        losses.sort_unstable();
        let mut laps = Vec::new();
        for covered in facts.holes(wait.session).any.gaps(wait.period()) {
            let restarts = losses.iter().copied().filter(|ms| covered.contains(ms));
            let starts = std::iter::once(covered.start).chain(restarts.clone());
            laps.extend(starts.zip(restarts.chain([covered.end])).map(|(start, end)| start..end));
        }
        Clock { laps, excused }
    }

    /// The most that it ever showed.
    pub fn counted(&self) -> Ms {
        let counted =
            |lap: &Range<Ms>| self.excused.gaps(lap.clone()).map(|part| part.end - part.start).sum();
        self.laps.iter().map(counted).max().unwrap_or(0)
    }

    /// The same, had no notice excused anything.
    pub fn unexcused(&self) -> Ms {
        self.laps.iter().map(|lap| lap.end - lap.start).max().unwrap_or(0)
    }

    /// If it passed `limit`: when it had started, and when it did.
    fn runs_out(&self, limit: Ms) -> Option<(Ms, Ms)> {
        for lap in &self.laps {
            let mut left = limit;
            for counted in self.excused.gaps(lap.clone()) {
                if counted.end - counted.start > left {
                    return Some((lap.start, counted.start + left));
                }
                left -= counted.end - counted.start;
            }
        }
        None
    }
}
