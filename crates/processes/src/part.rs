//! What changes for a run that is one host's part of a larger one.

use std::net::SocketAddr;
use std::time::Duration;

use super::Error;
use crate::edge::{self, Network};
use relay_lab::hosts::{Part, RealDelays};
use relay_lab::scenario::Scenario;
use relay_lab::world::{Director, Node};

/// How often a host writes down that it runs.
pub(super) const PULSE: Duration = Duration::from_millis(100);

/// Peers outlast the end by this much, since the clients' hosts may be a little behind.
pub(super) const LINGER: Duration = Duration::from_secs(2);

/// The common start on this machine's monotonic clock. It is negative if the machine has since been booted.
#[expect(clippy::disallowed_methods, reason = "the lab's hosts agree on a start by their dates")]
pub(super) fn start(part: &Part) -> i64 {
    let now = edge::now() as i64;
    match part.start_at.duration_since(relay_clock::date()) {
        Ok(ahead) => now + ahead.as_nanos() as i64,
        Err(behind) => now - behind.duration().as_nanos() as i64,
    }
}

/// Leaves to the real network what the hosts file says.
pub(super) fn span_hosts(part: &Part, scenario: &Scenario, network: &mut Network) {
    let hosts = &part.hosts;
    network.hosts = hosts.hosts.iter().map(|host| (host.address, host.region_in(scenario) as u8)).collect();
    network.real_links = hosts.real_links;
    for (from, row) in network.rtt_ms.iter_mut().enumerate() {
        for (to, rtt_ms) in row.iter_mut().enumerate() {
            match hosts.real_delays {
                RealDelays::None => {}
                RealDelays::BetweenRegions if from == to => {}
                RealDelays::BetweenRegions | RealDelays::All => *rtt_ms = 0.0,
            }
        }
    }
}

/// Where a bootstrap node or peer listens.
pub(super) fn address(part: &Part, node: Node, director: &Director) -> Result<SocketAddr, Error> {
    let host = &part.hosts.hosts[director.home(node).unwrap_or(part.index)];
    let port = u32::from(part.hosts.port) + director.listener_number(node);
    Ok((host.address, port.try_into().map_err(|_| Error::PortTooHigh(port))?).into())
}

/// The secret key of a bootstrap node, which every host must know without being told.
pub(super) fn founder(seed: u64, node: Node) -> [u8; 32] {
    let mut secret = [node.0 as u8; 32];
    secret[..8].copy_from_slice(&seed.to_le_bytes());
    secret
}
