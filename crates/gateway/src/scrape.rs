//! A gateway's `/metrics`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::app::App;
use crate::keys::usage;
use crate::metrics::exposition;
use crate::surveyor::holders;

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
    gateway.register("trips", "Trips through the chain, of sessions with drafts", metrics.trips.clone());
    gateway.register("trip_tokens", "Tokens that those have yielded", metrics.trip_tokens.clone());
    gateway.register("trip_rows", "Rows that they have taken, wrong drafts too", metrics.trip_rows.clone());
    gateway.register("repairs", "Changes of chain after a first token", metrics.repairs.clone());
    gateway.register("stalls", "Notices of a stall", metrics.stalls.clone());
    gateway.register("first_token_seconds", "The wait for a first token", metrics.first_token.clone());
    gateway.register("pace_seconds", "The wait for each later token", metrics.pace.clone());
    let keys = &app.access.keys;
    let is_stale = gauge(keys.is_stale.load(Relaxed).into());
    gateway.register(
        "keys_file_stale",
        "1 while the keys file cannot be read, and its last good keys hold",
        is_stale,
    );
    usage::register(&keys.accounts(), registry.sub_registry_with_prefix("key"));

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
