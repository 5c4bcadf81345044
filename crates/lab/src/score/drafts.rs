//! What drafts have yielded.

use super::Scored;

#[derive(Clone, Copy)]
pub(super) struct Yield {
    pub tokens_per_trip: f64,
    pub rows_per_token: f64,
}

impl Yield {
    /// Over all the sessions that had a drafter, if any had.
    pub fn of(scored: &[Scored<'_>]) -> Option<Yield> {
        let counts = scored.iter().filter_map(|it| {
            it.session.trips.map(|[trips, rows]| [it.session.tokens.len() as f64, trips.into(), rows.into()])
        });
        let [tokens, trips, rows] = counts.reduce(|a, b| std::array::from_fn(|nth| a[nth] + b[nth]))?;
        Some(Yield { tokens_per_trip: tokens / trips, rows_per_token: rows / tokens })
    }
}
