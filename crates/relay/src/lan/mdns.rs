//! Finding swarms on the local network, by multicast DNS. Anyone there can claim anything, so a record is only a hint
//! of where to call, and is followed only when the user asks. A node that answers keeps nothing that it hears.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::{self, TryRecvError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use relay_model::ModelInfo;
use relay_net::{JoinAddress, JoinTarget, NodeOptions, peer_name};

use super::dns::{self, Instance};
use super::multicast::Multicast;
use crate::comeback::{Nearby, comeback};
use crate::failure::{BadInput, Silence};
use crate::output::{Event, Output, count};

/// Long enough for the question to be asked three times, since multicast on Wi-Fi is often lost.
const SEARCH_TIME: Duration = Duration::from_millis(2500);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// All who search hear every answer, so a node need not answer on one link more often, however often it is asked.
const ANSWER_EVERY: Duration = Duration::from_millis(250);
/// The search ends early with this many nodes.
const MOST_NODES: usize = 64;
/// Of a model's name. At four bytes each, they still fit a record.
const MOST_CHARS: usize = 60;

/// Answers searches until it is dropped.
pub struct Beacon {
    _keeps_it_answering: mpsc::Sender<()>,
}

/// The nodes that claim to run one model. Private swarms name none, and so all count as one.
#[derive(Default)]
struct Sighting {
    swarm: Option<String>,
    model: Option<String>,
    nodes: Vec<JoinTarget>,
}

impl Beacon {
    /// For `node`, which listens at `socket`.
    pub fn start(node: &NodeOptions, socket: SocketAddr) -> io::Result<Beacon> {
        let (id, model) = (peer_name(node.identity.id()), node.model.info());
        let mut properties = vec![format!("id={id}")];
        if node.key.is_none() {
            properties
                .extend([format!("model={}", printable(&model.name)), format!("swarm={:016x}", model.id)]);
        }
        let (mut multicast, (owner, owned)) = (Multicast::open()?, mpsc::channel::<()>());
        // On a thread of its own, where a flood takes no time from sessions.
        std::thread::Builder::new().name("mdns".into()).spawn(move || {
            let mut answered = BTreeMap::<Ipv4Addr, Instant>::new();
            while owned.try_recv() == Err(TryRecvError::Empty) {
                let Some((packet, ip)) = multicast.receive(socket.ip()) else { continue };
                answered.retain(|_, at| at.elapsed() < ANSWER_EVERY);
                if !answered.contains_key(&ip) && dns::is_question(packet) {
                    answered.insert(ip, Instant::now());
                    let instance = Instance { ip, port: socket.port(), properties: properties.clone() };
                    let answer =
                        dns::answer(&id, &instance).expect("the id and the properties fit their records");
                    multicast.send(ip, &answer);
                }
            }
        })?;
        Ok(Beacon { _keeps_it_answering: owner })
    }
}

/// `relay nearby`.
pub async fn list(output: Output) -> anyhow::Result<()> {
    let sightings = search().await?;
    for Sighting { model, nodes, .. } in &sightings {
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
/// After a pause they are those that were found at first, and any others of that same swarm.
pub async fn find(has_key: bool, output: Output) -> anyhow::Result<Vec<JoinTarget>> {
    let earlier = comeback().nearby.clone();
    if let Some(Nearby { swarm, nodes }) = earlier {
        let mut nodes = Vec::<JoinTarget>::from_iter(nodes.iter().filter_map(|node| node.parse().ok()));
        let same = search().await.into_iter().flatten().filter(|it| it.swarm == swarm);
        nodes.extend(Vec::from_iter(same.flat_map(|it| it.nodes).filter(|node| !nodes.contains(node))));
        return Ok(nodes);
    }
    let mut sightings = search().await?;
    sightings.retain(|it| it.model.is_none() == has_key);
    if sightings.len() > 1 {
        bail!(BadInput("several swarms are on this network; `relay nearby` shows how to join each".into()));
    }
    let kind = if has_key { "private" } else { "public" };
    let Sighting { swarm, nodes, .. } = sightings.pop().ok_or_else(|| {
        Silence(format!(
            "no {kind} swarm answers on this network; its nodes need --listen 0.0.0.0:4001, or give an invitation"
        ))
    })?;
    comeback().nearby = Some(Nearby { swarm, nodes: nodes.iter().map(ToString::to_string).collect() });
    output.note(format_args!("found {} on this network", count(nodes.len(), "node")));
    Ok(nodes)
}

async fn search() -> anyhow::Result<Vec<Sighting>> {
    let multicast = Multicast::open().context("cannot search this network")?;
    Ok(tokio::task::spawn_blocking(move || ask_and_listen(multicast)).await?)
}

fn ask_and_listen(mut multicast: Multicast) -> Vec<Sighting> {
    let (end, mut next_question) = (Instant::now() + SEARCH_TIME, Instant::now());
    let (mut sightings, mut nodes) = (BTreeMap::<Option<String>, Sighting>::new(), 0);
    while nodes < MOST_NODES && Instant::now() < end {
        if Instant::now() >= next_question {
            next_question += ASK_EVERY;
            multicast.own_ips().for_each(|ip| multicast.send(ip, &dns::question()));
        }
        let Some((packet, _)) = multicast.receive(Ipv4Addr::UNSPECIFIED.into()) else { continue };
        for instance in dns::instances(packet) {
            let Some(node) = target_of(&instance).filter(|_| nodes < MOST_NODES) else { continue };
            let text = |key| instance.property(key).map(printable);
            let sighting = sightings.entry(text("swarm")).or_default();
            sighting.swarm = text("swarm");
            sighting.model = text("swarm").map(|id| text("model").unwrap_or(id));
            if sighting.nodes.iter().all(|known| known.id() != node.id()) {
                sighting.nodes.push(node);
                nodes += 1;
            }
        }
    }
    sightings.into_values().collect()
}

fn target_of(instance: &Instance) -> Option<JoinTarget> {
    let ip = Some(instance.ip).filter(|ip| !ip.is_loopback())?;
    let text = format!("/ip4/{ip}/tcp/{}/p2p/{}", instance.port, instance.property("id")?);
    Some(JoinTarget::from(&text.parse::<JoinAddress>().ok()?))
}

/// A record is small, and a stranger's must not steer a terminal.
fn printable(text: &str) -> String {
    text.chars().filter(|&c| ModelInfo::is_printable(c)).take(MOST_CHARS).collect()
}
