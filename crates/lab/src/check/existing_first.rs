//! Promise 5: few are refused, and nobody is admitted past a session that starves.

use super::violation::Seconds;
use super::{Breach, Facts, Promise, Violation};
use crate::history::{End, Ms, Periods, Reason, Wait};

const STARVES_AFTER: Ms = 10_000;

pub(super) fn check(facts: &Facts) -> Vec<Violation> {
    let waits =
        facts.history.sessions.iter().flat_map(|session| session.waits().chain([session.first_wait()]));
    let long_waits = waits.filter(|wait| wait.length() > STARVES_AFTER);
    long_waits.filter_map(|wait| overtaken(facts, wait)).chain(refusals(facts)).collect()
}

fn refusals(facts: &Facts) -> Option<Violation> {
    let window = facts.scenario.scored_ms();
    let scored = facts.history.sessions.iter().filter(|session| window.contains(&session.asked_ms));
    let refused = scored.clone().filter(|session| session.end == End::Refused);
    let first = refused.clone().min_by_key(|session| session.ended_ms)?;
    let (refused, scored, most) = (refused.count(), scored.count(), facts.scenario.expect.refused_max);
    (refused as f64 / scored as f64 > most).then(|| Violation {
        promise: Promise::ExistingFirst,
        kind: Breach::Refusals,
        session: None,
        ms: first.ended_ms,
        problem: format!("{refused} of {scored} scored sessions were refused, and refused_max is {most}"),
        circumstances: vec![(
            first.ended_ms,
            format!("{} was the first: {}", first.id, first.error.as_deref().unwrap_or("no reason given")),
        )],
    })
}

fn overtaken(facts: &Facts, wait: Wait) -> Option<Violation> {
    let starving = starving(wait);
    let since = Seconds(starving.iter().next()?.start);
    let (newcomer, admitted_ms) = facts.history.sessions.iter().find_map(|other| {
        let instants = [other.asked_ms, other.tokens.first()?.ms];
        let overtook = instants.iter().all(|&ms| starving.contains(ms)) && {
            let apart = facts.timeline.apart(&wait.session.region, &other.region);
            apart.within(instants[0]..instants[1] + 1).next().is_none()
        };
        overtook.then_some((other, instants[1]))
    })?;
    let (id, asked) = (&newcomer.id, Seconds(newcomer.asked_ms));
    let problem =
        format!("it had been 10 s under capacity by {since}, yet {id} asked at {asked} and got a token");
    Some(facts.broken(Breach::Overtaken, wait.session, admitted_ms, problem))
}

/// The time under `capacity`, less its first 10 s.
fn starving(wait: Wait) -> Periods {
    let mut patience = STARVES_AFTER;
    let under = wait.under(Reason::Capacity);
    let beyond_patience = under.iter().map(|period| {
        let borne = patience.min(period.end - period.start);
        patience -= borne;
        period.start + borne..period.end
    });
    beyond_patience.collect()
}
