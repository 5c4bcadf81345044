//! Finding swarms on the local network, by multicast DNS. Anyone there can claim anything, so a record is only a hint
//! of where to call, and is followed only when the user asks.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail};
use mdns_sd::{IfKind, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};
use relay_net::{JoinAddress, JoinTarget, NodeOptions, peer_name};
use tokio::time::{Instant, timeout_at};

use crate::failure::BadInput;
use crate::output::{Event, Output, count};

const SERVICE: &str = "_relay-chain._tcp.local.";
/// Long enough for the question to be asked twice, since multicast on Wi-Fi is often lost.
const SEARCH_TIME: Duration = Duration::from_millis(2500);
/// The search ends early with this many nodes.
const MOST_NODES: usize = 64;
/// Of a model's name. At four bytes each, they still fit a record.
const MOST_CHARS: usize = 60;

/// Answers searches until it is dropped.
pub struct Beacon(ServiceDaemon);

/// The nodes that claim to run one model. Private swarms name none, and so all count as one.
#[derive(Default)]
struct Sighting {
    model: Option<String>,
    nodes: Vec<JoinTarget>,
}

impl Beacon {
    /// For `node`, which listens at `socket`.
    pub fn start(node: &NodeOptions, socket: SocketAddr) -> mdns_sd::Result<Beacon> {
        let (id, model) = (peer_name(node.identity.id()), node.model.info());
        let mut properties = vec![("id", id.clone())];
        if node.key.is_none() {
            properties.extend([("model", printable(&model.name)), ("swarm", format!("{:016x}", model.id))]);
        }
        let (beacon, host) = (Beacon(daemon()?), format!("{id}.local."));
        beacon.0.register(if socket.ip().is_unspecified() {
            ServiceInfo::new(SERVICE, &id, &host, (), socket.port(), &properties[..])?.enable_addr_auto()
        } else {
            ServiceInfo::new(SERVICE, &id, &host, socket.ip(), socket.port(), &properties[..])?
        })?;
        Ok(beacon)
    }
}

impl Drop for Beacon {
    fn drop(&mut self) {
        let _ = self.0.shutdown();
    }
}

fn daemon() -> mdns_sd::Result<ServiceDaemon> {
    let daemon = ServiceDaemon::new()?;
    daemon.disable_interface(vec![IfKind::IPv6, IfKind::LoopbackV4])?;
    Ok(daemon)
}

/// `relay nearby`.
pub async fn list(output: Output) -> anyhow::Result<()> {
    let sightings = search().await?;
    for Sighting { model, nodes } in &sightings {
        let how = match model {
            Some(_) => format!("relay serve --join {}", nodes[0]),
            None => "ask a member for an invitation".into(),
        };
        let what = model.as_deref().unwrap_or("private swarms");
        output.text(format_args!("{what}, on {}: {how}\n", count(nodes.len(), "node")))?;
        output.event(&Event::Nearby {
            model: model.clone(),
            addresses: nodes.iter().map(ToString::to_string).collect(),
        })?;
    }
    if sightings.is_empty() {
        output.note("no swarm answers on this network");
    }
    Ok(())
}

/// The nodes of the one public swarm on this network, or with a key those of all private ones.
pub async fn find(has_key: bool, output: Output) -> anyhow::Result<Vec<JoinTarget>> {
    let mut sightings = search().await?;
    sightings.retain(|it| it.model.is_none() == has_key);
    if sightings.len() > 1 {
        bail!(BadInput("several swarms are on this network; `relay nearby` shows how to join each".into()));
    }
    let kind = if has_key { "private" } else { "public" };
    let Sighting { nodes, .. } = sightings.pop().with_context(|| {
        format!("no {kind} swarm answers on this network; its nodes need --listen 0.0.0.0:4001, or give an invitation")
    })?;
    output.note(format_args!("found {} on this network", count(nodes.len(), "node")));
    Ok(nodes)
}

async fn search() -> anyhow::Result<Vec<Sighting>> {
    let searcher = Beacon(daemon().context("cannot search this network")?);
    let (events, end) = (searcher.0.browse(SERVICE)?, Instant::now() + SEARCH_TIME);
    let mut sightings = BTreeMap::<Option<String>, Sighting>::new();
    while sightings.values().map(|it| it.nodes.len()).sum::<usize>() < MOST_NODES && Instant::now() < end {
        let Ok(Ok(event)) = timeout_at(end, events.recv_async()).await else { break };
        let ServiceEvent::ServiceResolved(service) = event else { continue };
        let Some(node) = target_of(&service) else { continue };
        let text = |key| service.get_property_val_str(key).map(printable);
        let sighting = sightings.entry(text("swarm")).or_default();
        sighting.model = text("swarm").map(|id| text("model").unwrap_or(id));
        if sighting.nodes.iter().all(|known| known.id() != node.id()) {
            sighting.nodes.push(node);
        }
    }
    Ok(sightings.into_values().collect())
}

fn target_of(service: &ResolvedService) -> Option<JoinTarget> {
    let ip = service.get_addresses_v4().into_iter().filter(|ip| !ip.is_loopback()).min()?;
    let text = format!("/ip4/{ip}/tcp/{}/p2p/{}", service.get_port(), service.get_property_val_str("id")?);
    Some(JoinTarget::from(&text.parse::<JoinAddress>().ok()?))
}

/// A record is small, and a stranger's must not steer a terminal.
fn printable(text: &str) -> String {
    text.chars().filter(|c| !c.is_control()).take(MOST_CHARS).collect()
}
