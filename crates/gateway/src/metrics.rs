//! A gateway's `/metrics`.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use relay_protocol::Stall;

use crate::App;
use crate::session::stall_reason;
use crate::surveyor::holders;

type CountsByLabel = Family<[(&'static str, &'static str); 1], Counter>;

/// What is counted as it happens. The rest is read at each scrape.
pub struct Metrics {
    pub tokens: Counter,
    pub repairs: Counter,
    pub first_token: Histogram,
    pub pace: Histogram,
    ends: CountsByLabel,
    stalls: CountsByLabel,
}

impl Metrics {
    pub fn new() -> Metrics {
        // From 1 ms to 33 s: loopback, to the longest wait for a first token.
        let seconds = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        Metrics {
            tokens: Counter::default(),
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

pub fn routes() -> Router<Arc<App>> {
    Router::new().route("/metrics", get(scrape))
}

async fn scrape(State(app): State<Arc<App>>) -> Response {
    let (metrics, now, peers) = (&app.activity.metrics, app.activity.summary(), app.surveyor.peers());
    let holders = holders(&peers, app.client.model().info().blocks);
    let gauge = |count: usize| ConstGauge::new(count as i64);
    let mut registry = Registry::with_prefix("relay");

    let gateway = registry.sub_registry_with_prefix("gateway");
    gateway.register("open_sessions", "Sessions under way", gauge(now.sessions));
    gateway.register("stalled_sessions", "Of those, the stalled", gauge(now.stalled));
    gateway.register("sessions", "Sessions that have ended", metrics.ends.clone());
    gateway.register("tokens", "Tokens delivered", metrics.tokens.clone());
    gateway.register("repairs", "Changes of chain after a first token", metrics.repairs.clone());
    gateway.register("stalls", "Notices of a stall", metrics.stalls.clone());
    gateway.register("first_token_seconds", "The wait for a first token", metrics.first_token.clone());
    gateway.register("pace_seconds", "The wait for each later token", metrics.pace.clone());

    let swarm = registry.sub_registry_with_prefix("swarm");
    swarm.register("peers", "Peers that hold or load blocks", gauge(peers.len()));
    swarm.register(
        "unheld_blocks",
        "Blocks that nobody serves",
        gauge(holders.iter().filter(|&&n| n == 0).count()),
    );
    swarm.register(
        "fewest_holders",
        "Holders of the scarcest block",
        gauge(holders.into_iter().min().unwrap_or(0)),
    );
    exposition(&registry)
}

/// What Prometheus reads.
pub fn exposition(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("a string takes any text");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text).into_response()
}
