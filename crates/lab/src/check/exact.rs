//! Promise 1: tokens and digest are those of the single-machine run.

use relay_model::{ModelInfo, Reference, Sampling};

use super::{Breach, Facts, Violation};
use crate::history::{End, Session};

pub(super) fn check(
    facts: &Facts,
    session: &Session,
    model: &ModelInfo,
    reference: &Reference,
) -> Option<Violation> {
    let broken = |ms, problem| Some(facts.broken(Breach::WrongToken, session, ms, problem));
    let Session { tokens, max_tokens, ended_ms, .. } = session;
    let delivered = tokens.len() as u32;
    let stopped = tokens.last().is_some_and(|last| model.end_tokens.contains(&last.id));
    if delivered > *max_tokens || (session.end == End::Done && delivered < *max_tokens && !stopped) {
        return broken(*ended_ms, format!("it ended with {delivered} tokens, having asked for {max_tokens}"));
    }
    let first = tokens.first()?;
    if let Err(error) = model.check_prompt(&session.prompt, delivered) {
        return broken(first.ms, format!("it got tokens that the reference has not: {error}"));
    }

    let ids: Vec<u32> = tokens.iter().map(|token| token.id).collect();
    let right = reference.rerun(&session.prompt, &Sampling::new(session.seed, session.temperature), &ids);
    let mut compared =
        tokens.iter().enumerate().map(|(place, token)| (place, token, right.tokens.get(place)));
    if let Some((place, token, id)) = compared.find(|(_, token, id)| *id != Some(&token.id)) {
        let id = id.map_or("none".into(), u32::to_string);
        return broken(token.ms, format!("token {place} is {}, but the reference's is {id}", token.id));
    }
    if session.digest != right.digest.to_string() {
        let (digest, right) = (&session.digest, right.digest);
        return broken(*ended_ms, format!("its tokens are right, but its digest is {digest}, not {right}"));
    }
    None
}
