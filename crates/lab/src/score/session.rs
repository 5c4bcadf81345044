//! What one session scores, and where the time of several went.

use serde::Serialize;

use super::Figure;
use crate::history::{End, History, Ms, Session};
use crate::scenario::Scenario;

/// A scored session that was not refused.
pub(crate) struct Scored<'a> {
    pub session: &'a Session,
    pub pace: f64,
    /// Without a token there is no pause.
    pub pause: Option<f64>,
    pub first_token: f64,
}

impl<'a> Scored<'a> {
    /// All of them, the slowest first.
    pub fn all(scenario: &Scenario, history: &'a History) -> Vec<Scored<'a>> {
        let mut all: Vec<_> = (history.sessions.iter())
            .filter(|session| scenario.scored_ms().contains(&session.asked_ms) && session.end != End::Refused)
            .map(|session| Scored::new(session, history.run.end_ms))
            .collect();
        all.sort_by(|one, other| other.pace.total_cmp(&one.pace));
        all
    }

    fn new(session: &'a Session, end_ms: Ms) -> Scored<'a> {
        let (Some(first), Some(last)) = (session.tokens.first(), session.tokens.last()) else {
            return Scored { session, pace: f64::INFINITY, pause: None, first_token: f64::INFINITY };
        };
        let (tokens, max_tokens) = (session.tokens.len() as f64, f64::from(session.max_tokens));
        let first_token = (first.ms - session.asked_ms) as f64;
        let pace = match session.end {
            End::Cancelled if tokens < 2.0 => f64::INFINITY,
            End::Cancelled => {
                let rate = (end_ms - first.ms) as f64 / (tokens - 1.0);
                (first_token + rate * (max_tokens - 1.0)) / max_tokens
            }
            _ => (last.ms - session.asked_ms) as f64 / tokens,
        };
        let between = session.tokens.windows(2).map(|pair| pair[1].ms - pair[0].ms);
        let pause = between.chain((session.end != End::Done).then_some(end_ms - last.ms)).fold(0, Ms::max);
        Scored { session, pace, pause: Some(pause as f64), first_token }
    }
}

/// The slowest 1% of sessions that are ordered slowest first, rounded up.
pub(crate) fn slowest<'s, 'a>(scored: &'s [Scored<'a>]) -> &'s [Scored<'a>] {
    &scored[..scored.len().div_ceil(100)]
}

/// The mean time of a delivered token in ms, by where it went.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Parts {
    /// In batches.
    pub compute: Figure,
    /// Waiting for a batch.
    pub queue: Figure,
    /// Waiting for uplinks, and on them.
    pub link: Figure,
    /// What the others leave over.
    pub distance: Figure,
    /// Finding or mending the chain.
    pub repair: Figure,
}

impl Parts {
    /// Over those of the sessions that say where their time went, if any do.
    pub(crate) fn of(sessions: &[Scored]) -> Option<Parts> {
        let (mut tokens, mut sums) = (0, [0.0; 5]);
        for Scored { session, .. } in sessions {
            let (Some(spent), Some(last)) = (session.spent, session.tokens.last()) else { continue };
            let total = (last.ms - session.asked_ms) as f32;
            let parts = [total, spent.compute_ms, spent.queue_ms, spent.link_ms, spent.repair_ms];
            sums.iter_mut().zip(parts).for_each(|(sum, part)| *sum += f64::from(part));
            tokens += session.tokens.len();
        }
        let [total, compute, queue, link, repair] = sums.map(|sum| sum / tokens as f64);
        (tokens > 0).then(|| Parts {
            compute: Figure(compute),
            queue: Figure(queue),
            link: Figure(link),
            distance: Figure((total - compute - queue - link - repair).max(0.0)),
            repair: Figure(repair),
        })
    }
}
