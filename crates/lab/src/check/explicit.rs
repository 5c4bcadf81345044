//! Promise 4: nobody waits long without being told why, and what they are told is true.

use super::violation::Seconds;
use super::{Allowance, Breach, Facts, Violation};
use crate::history::{End, Ms, NoticeKind, Reason, Session, Wait};
use crate::scenario::to_ms;

/// How long a user may be kept in the dark. So it is also how stale the truth of a notice may be.
const NOTICE_WITHIN: Ms = 5_000;

/// A refusal comes this soon or never. A session that waits longer is kept informed.
const REFUSAL_WITHIN: Ms = 30_000;

type Problem = (Ms, String);

pub(super) fn check(facts: &Facts, session: &Session, allowance: &Allowance) -> Vec<Violation> {
    let broken = |kind, problem: Option<Problem>| {
        problem.map(|(ms, problem)| facts.broken(kind, session, ms, problem))
    };
    let of_long_waits = session.waits().filter(|wait| wait.length() > NOTICE_WITHIN).filter_map(|wait| {
        broken(Breach::SilentWait, silence(wait))
            .or_else(|| broken(Breach::HiddenHole, hidden_hole(facts, wait)))
            .or_else(|| broken(Breach::FalseRepairing, false_repair(facts, wait)))
    });
    [
        broken(Breach::LateAnswer, unanswered(facts, session, allowance)),
        broken(Breach::SilentPrefill, silent_prefill(session)),
        broken(Breach::FalseProgress, false_progress(session)),
        broken(Breach::FalseNoHolder, false_hole(facts, session)),
    ]
    .into_iter()
    .flatten()
    .chain(of_long_waits)
    .collect()
}

/// Neither a first token within `first_token_s`, nor a refusal within 30 s.
fn unanswered(facts: &Facts, session: &Session, allowance: &Allowance) -> Option<Problem> {
    let (wait, stated) = (session.first_wait(), to_ms(facts.scenario.expect.first_token_s));
    let waited = wait.length();
    let first_token_within = if waited > stated { stated.max(allowance(wait)) } else { stated };
    let (limit, what) = match session.end {
        _ if !session.tokens.is_empty() => (first_token_within, "its first token came after"),
        End::Refused => (REFUSAL_WITHIN, "it was refused after"),
        _ => (first_token_within.max(REFUSAL_WITHIN), "it had neither a first token nor a refusal for"),
    };
    (waited > limit).then(|| (session.asked_ms + limit, format!("{what} {}", Seconds(waited))))
}

/// From 30 s until the first token, 5 s with no new `progress` or `stalled` notice.
fn silent_prefill(session: &Session) -> Option<Problem> {
    let wait = session.first_wait();
    let mut last = wait.start + REFUSAL_WITHIN;
    let told = wait.notices().filter(|notice| notice.kind != NoticeKind::Resumed).map(|notice| notice.ms);
    for ms in told.chain([wait.end]) {
        if ms - last > NOTICE_WITHIN {
            let problem =
                format!("it had no notice for {} while it waited for its first token", Seconds(ms - last));
            return Some((last + NOTICE_WITHIN, problem));
        }
        last = last.max(ms);
    }
    None
}

/// A `progress` notice that cannot be true, that falls, or that follows the first token.
fn false_progress(session: &Session) -> Option<Problem> {
    let mut reached = 0;
    session.notices.iter().find_map(|notice| {
        let NoticeKind::Progress { done, total } = notice.kind else { return None };
        let before = std::mem::replace(&mut reached, done);
        let fault = if total as usize != session.prompt.len() || done > total {
            format!("its prompt has {} positions", session.prompt.len())
        } else if done < before {
            format!("it had been told of {before} already")
        } else if notice.ms > session.first_wait().end {
            "it already had a token".into()
        } else {
            return None;
        };
        Some((notice.ms, format!("it was told that {done} of {total} positions were done, but {fault}")))
    })
}

fn silence(wait: Wait) -> Option<Problem> {
    let due = wait.start + NOTICE_WITHIN;
    let told = wait.notices().any(|notice| notice.ms <= due && notice.reason().is_some());
    let (length, index) = (Seconds(wait.length()), wait.index);
    (!told).then(|| (due, format!("it waited {length} for token {index}, with no notice in the first 5 s")))
}

/// `no_holder` with no hole behind it, however short the wait.
fn false_hole(facts: &Facts, session: &Session) -> Option<Problem> {
    let mut claims = session.notices.iter().filter(|notice| notice.reason() == Some(Reason::NoHolder));
    let claim = claims.find(|claim| {
        let last_token = session.tokens.iter().rev().find(|token| token.ms < claim.ms);
        let since = last_token.map_or(session.asked_ms, |token| token.ms).max(claim.ms - NOTICE_WITHIN);
        facts.holes(session).any.within(since..claim.ms + 1).next().is_none()
    })?;
    Some((claim.ms, "it was told no_holder while every block had a serving holder in its reach".into()))
}

/// Once a session has waited 5 s in a hole, `no_holder` is the only true reason.
fn hidden_hole(facts: &Facts, wait: Wait) -> Option<Problem> {
    let (holes, told) = (facts.holes(wait.session), wait.under(Reason::NoHolder));
    let mut untold =
        holes.any.within(wait.period()).flat_map(|hole| told.gaps(hole.start + NOTICE_WITHIN..hole.end));
    let ms = untold.next()?.start;
    let blocks = holes.blocks_at(ms);
    Some((ms, format!("after 5 s with no holder of {blocks:?} in reach, its notice was not no_holder")))
}

/// `repairing`, in a long wait in which nothing was wrong with the chain and nothing was done to it.
fn false_repair(facts: &Facts, wait: Wait) -> Option<Problem> {
    let claim = wait.notices().find(|notice| notice.reason() == Some(Reason::Repairing))?;
    // Tokens that were already past a peer still arrive after it has failed.
    let window = wait.start - NOTICE_WITHIN..wait.end + 1;
    let rerouted = wait.session.routes.iter().skip(1).any(|route| window.contains(&route.ms));
    let sound = !rerouted && facts.mishaps(wait.session, window).is_empty();
    let length = Seconds(wait.length());
    sound.then(|| {
        (claim.ms, format!("it was told repairing, but its chain stayed sound and the same for {length}"))
    })
}
