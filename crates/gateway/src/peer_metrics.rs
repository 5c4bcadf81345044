//! A peer's `/metrics`.

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use relay_net::{Monitor, Report};
use relay_protocol::PeerState;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::metrics::exposition;
use crate::server;

/// Scrapers are few.
const MOST_CONNECTIONS: usize = 64;

/// Answers Prometheus for one peer, until it is dropped.
pub async fn serve_peer_metrics(listener: TcpListener, peer: Monitor) {
    let router = Router::new().route("/metrics", get(scrape)).with_state(peer);
    server::serve(listener, router, MOST_CONNECTIONS, CancellationToken::new()).await
}

async fn scrape(State(peer): State<Monitor>) -> Result<Response, StatusCode> {
    let Report { advert, about, tally, .. } = peer.report().await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let mut registry = Registry::with_prefix("relay_peer");
    let gauges: [(_, _, i64); _] = [
        ("serving", "1 while it takes sessions", (advert.state == PeerState::Serving).into()),
        ("first_block", "Where its span starts", advert.span.start.into()),
        ("blocks", "The length of its span", advert.span.len().into()),
        ("hops", "Hops of sessions that it serves, as last announced", advert.load.sessions.into()),
        ("cache_positions", "Its cache, in each block", advert.cache_positions.into()),
        (
            "free_positions",
            "What a new session may reserve, as last announced",
            advert.load.free_positions.into(),
        ),
    ];
    let counters = [
        ("batches", "Batches computed", tally.batches),
        ("block_positions", "Positions computed, once for each block passed", about.block_positions),
        ("messages_sent", "Messages sent", tally.messages_sent),
        ("messages_received", "Messages received", tally.messages_received),
        ("connections_lost", "Dials that failed, and connections that broke", tally.connections_lost),
        ("weights_given_bytes", "Weights sent to other nodes", about.given_bytes),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    Ok(exposition(&registry))
}
