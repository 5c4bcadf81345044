//! The peers on a client's own machine. Their adverts may name a router that this machine cannot call from within.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use relay_model::ModelInfo;
use relay_net::{JoinAddress, JoinTarget, SwarmKey, find_swarm};
use tokio::time::timeout;

use super::{MOST_CALLED, Memory};

/// One that has stopped refuses at once, so only a frozen one takes this long.
const PATIENCE: Duration = Duration::from_secs(1);

/// Those that are running, if the swarm that is joined by `join` is on other machines.
pub async fn answering(
    memory: &Memory,
    join: &[JoinAddress],
    key: Option<SwarmKey>,
    model: &ModelInfo,
) -> Vec<JoinAddress> {
    let is_near =
        |node: &JoinAddress| node.0.address.0.parse::<SocketAddr>().is_ok_and(|at| at.ip().is_loopback());
    if join.iter().all(is_near) {
        return Vec::new();
    }
    let peers = memory.local_peers_running(model);
    let greet = async |peer: &JoinAddress| {
        let target = [JoinTarget::from(peer)];
        Some(timeout(PATIENCE, find_swarm(&target, key, Some(model))).await.ok()?.ok()?.0)
    };
    let asked = peers.iter().filter(|peer| !join.contains(peer)).take(MOST_CALLED);
    join_all(asked.map(greet)).await.into_iter().flatten().collect()
}
