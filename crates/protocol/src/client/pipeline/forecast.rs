//! What a pipeline expects of its route, by the cost model.

/// A prefill's own bulk makes a token take up to a fifth longer. This much more is others' doing.
const SLOWED: f32 = 1.5;

#[derive(Clone, Copy)]
pub(in crate::client) struct Forecast {
    /// The time that a token should take through the route.
    pub token_ms: f32,
    /// The time that the last chain to be planned should take to catch up.
    pub catch_up_ms: f32,
    /// The time that the prompt should take, through the slowest route that it has had.
    pub prefill_ms: f32,
    /// The same if its hops computed one after another.
    pub compute_ms: f32,
    /// The least that a token would have taken through any of its routes, on idle peers.
    pub idle_token_ms: Option<f32>,
}

impl Forecast {
    pub const NONE: Forecast =
        Forecast { token_ms: 0.0, catch_up_ms: 0.0, prefill_ms: 0.0, compute_ms: 0.0, idle_token_ms: None };

    /// Whether its peers are busy, or slower than they were.
    pub fn is_slowed(&self) -> bool {
        self.idle_token_ms.is_some_and(|idle_ms| self.token_ms > SLOWED * idle_ms)
    }

    pub fn on_route(&mut self, token_ms: f32, idle_token_ms: f32) {
        let least_ms = self.idle_token_ms.unwrap_or(f32::INFINITY).min(idle_token_ms);
        (self.token_ms, self.idle_token_ms) = (token_ms, least_ms.is_finite().then_some(least_ms));
    }
}
