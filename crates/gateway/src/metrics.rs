//! What a gateway counts, and the text in which Prometheus reads it.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use relay_protocol::Stall;

type CountsByLabel = Family<[(&'static str, &'static str); 1], Counter>;

/// What is counted as it happens. The rest is read at each scrape.
pub struct Metrics {
    pub tokens: Counter,
    /// Of sessions with drafts: their trips through the chain, and the tokens and rows of those.
    pub trips: Counter,
    pub trip_tokens: Counter,
    pub trip_rows: Counter,
    pub repairs: Counter,
    pub first_token: Histogram,
    pub pace: Histogram,
    pub ends: CountsByLabel,
    pub stalls: CountsByLabel,
}

impl Metrics {
    pub fn new() -> Metrics {
        // From 1 ms to 33 s: loopback, to the longest wait for a first token.
        let seconds = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        Metrics {
            tokens: Counter::default(),
            trips: Counter::default(),
            trip_tokens: Counter::default(),
            trip_rows: Counter::default(),
            repairs: Counter::default(),
            first_token: seconds(),
            pace: seconds(),
            ends: Family::default(),
            stalls: Family::default(),
        }
    }

    pub fn count_end(&self, outcome: &'static str) {
        self.ends.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn count_stall(&self, stall: Stall) {
        self.stalls.get_or_create(&[("reason", stall_reason(stall))]).inc();
    }
}

/// A stall's name in events and metrics.
pub fn stall_reason(stall: Stall) -> &'static str {
    match stall {
        Stall::Repairing => "repairing",
        Stall::NoHolder(_) => "no_holder",
        Stall::Capacity(_) | Stall::NoWitness(_) => "capacity",
    }
}

/// What Prometheus reads.
pub fn exposition(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("a string takes any text");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text).into_response()
}
