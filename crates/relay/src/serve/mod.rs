//! `relay serve`: volunteers this machine.

mod budget;
mod contribution;
mod data;
mod offer;
mod relayed;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;
use std::{io, process, thread};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use relay_net::{JoinAddress, Peer, PeerOptions};
use relay_protocol::{Cost, Holding, PeerEvent, Span};

use self::budget::Budget;
pub use self::budget::free_bytes;
use self::contribution::Contribution;
use self::data::Data;
use self::offer::Offer;
use self::relayed::Relayed;
use crate::failure::BadInput;
use crate::fetches::Fetches;
use crate::flags::{self, Capacity};
use crate::output::{Event, Output, ends};
use crate::swarm::{Memory, Swarm};
use crate::system::{self, StopSignals};

/// How often the peer is asked what it has done and whom it knows.
pub const REVIEW_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    swarm: Swarm,
    /// What to call this peer on dashboards and in `relay status`
    #[arg(long, env = "RELAY_NAME", value_parser = flags::name)]
    name: Option<String>,
    /// Where to listen [default: its last port or a free one, on loopback unless the swarm is on other machines]
    #[arg(long, env = "RELAY_LISTEN", value_name = "HOST:PORT", value_parser = flags::socket)]
    listen: Option<SocketAddr>,
    /// Where others should dial, if not where it listens: a router's forwarded port, say [default: found out]
    #[arg(long, env = "RELAY_ANNOUNCE", value_name = "HOST:PORT", value_parser = flags::socket)]
    announce: Option<SocketAddr>,
    /// Pass on the traffic of at most this many peers that cannot be dialed
    #[arg(long, env = "RELAY_GUESTS", value_name = "N", default_value_t = PeerOptions::GUESTS)]
    guests: usize,
    /// Use at most this much memory, such as 4GB [default: half of what is free]
    #[arg(long, env = "RELAY_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Send at most this many Mbit/s, and receive at most as many
    #[arg(long, env = "RELAY_BANDWIDTH", value_name = "MBIT", value_parser = flags::mbit)]
    bandwidth: Option<f32>,
    /// At `low`, this machine's other programs get the CPU first
    #[arg(long, env = "RELAY_PRIORITY", value_enum, default_value_t = Priority::Low)]
    priority: Priority,
    /// Hold this many blocks, wherever the swarm needs them; 0 makes a bootstrap node [default: what memory allows]
    #[arg(long, env = "RELAY_SPAN", value_name = "N")]
    span: Option<u16>,
    /// Hold exactly these blocks
    #[arg(long, env = "RELAY_BLOCKS", value_name = "A..B", conflicts_with = "span")]
    blocks: Option<Span>,
    #[command(flatten)]
    capacity: Capacity,
    /// Keep this peer's identity, swarm, model and weights here, to come back with [default: a new identity at each start]
    #[arg(long, env = "RELAY_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
    /// How often to say what it contributes
    #[arg(long, env = "RELAY_REPORT_EVERY", value_name = "TIME", default_value = "1m")]
    #[arg(value_parser = flags::duration)]
    report_every: Duration,
    /// Serve Prometheus metrics here, at /metrics
    #[arg(long, env = "RELAY_METRICS", value_name = "HOST:PORT", value_parser = flags::socket)]
    metrics: Option<SocketAddr>,
    /// Exit when stdin closes, which it does however the parent process ends
    #[arg(long, hide = true)]
    die_with_parent: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Priority {
    Low,
    Normal,
}

pub async fn run(mut args: Args, output: Output) -> anyhow::Result<()> {
    if args.die_with_parent {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(0)
        });
    }
    let metrics = args.metrics.map(relay_gateway::listen).transpose();
    let metrics = metrics.context("cannot serve metrics there; choose another place with --metrics")?;
    let data = args.data.as_deref().map(Data::lock).transpose()?;
    let mut memory = match &args.data {
        Some(dir) => Memory::binding(dir.clone()),
        None if args.die_with_parent => Memory::default(),
        None => args.swarm.cached_memory(),
    };
    args.swarm.weights = args.swarm.weights.or(args.data.as_ref().map(|dir| dir.join("weights")));
    let mut relayed = Relayed::default();
    let mut contribution = Contribution::new(args.report_every, output);
    let mut options = args.peer_options(&memory, output).await?;
    if let Some(data) = &data {
        options.node.identity = data.identity(&options.node, output).await?;
    }
    memory.pin(&args.swarm, &options.node)?;
    let node = options.node.clone();
    let mut fetches = Fetches::of(&mut options.node, output);
    let (model, offer) = (options.node.model.info().name.clone(), Offer::of(&options));
    let key = if options.node.key.is_some() { " --swarm-key FILE" } else { "" };
    let mut peer = Peer::start(options).await?;
    memory.pin_place(&peer)?;
    let mut signals = StopSignals::catch()?;

    let address = peer.join_address();
    output.event(&Event::listening(&peer))?;
    output.note(format_args!("In a swarm that runs {model}. Others can join it, or use it:"));
    output.note(format_args!("  relay serve --join {address}{key}\n  relay chat --join {address}{key}"));
    offer.tell(output)?;
    if let Some(listener) = metrics {
        let http = format!("http://{}/metrics", listener.local_addr()?);
        output.note(format_args!("metrics at {http}"));
        output.event(&Event::Metrics { http })?;
        tokio::spawn(relay_gateway::serve_peer_metrics(listener, peer.monitor()));
    }

    let monitor = peer.monitor();
    let mut twin = pin!(async {
        match &data {
            Some(data) => data.until_twin(node, monitor).await,
            None => std::future::pending().await,
        }
    });
    let (mut leaving, mut reviews) = (false, tokio::time::interval(REVIEW_EVERY));
    loop {
        tokio::select! {
            // A fetch is told of before the serving that follows it.
            biased;
            event = fetches.next() => fetches.show(event)?,
            event = peer.next_event() => match event? {
                PeerEvent::Loading(span) => {
                    output.event(&Event::Loading { blocks: ends(span) })?;
                    output.note(format_args!("loading blocks {span}"));
                }
                PeerEvent::Serving(span) => {
                    output.event(&Event::Serving { blocks: ends(span) })?;
                    output.note(format_args!("serving blocks {span}"));
                }
                PeerEvent::Left => return Ok(contribution.tell()?),
            },
            _ = reviews.tick() => {
                let Some(report) = peer.monitor().report().await else { continue };
                memory.remember(&report.acquaintances);
                relayed.update(&report.advert, output)?;
                contribution.update(report)?;
            }
            error = &mut twin => return Err(error),
            () = signals.next() => {
                if std::mem::replace(&mut leaving, true) {
                    bail!("stopped before all sessions were handed over");
                }
                output.note("handing over sessions; Ctrl-C again stops at once");
                // An idle peer is gone before the next review, and its farewell must count all that it did.
                if let Some(report) = peer.monitor().report().await {
                    contribution.note(report);
                }
                peer.leave();
            }
        }
    }
}

impl Args {
    /// Call it before any thread is started.
    pub fn set_priority(&self, output: Output) {
        if self.priority == Priority::Low
            && let Err(error) = system::lower_priority()
        {
            output.warn(format_args!("cannot lower this peer's priority: {error}"));
        }
    }

    async fn peer_options(&self, memory: &Memory, output: Output) -> anyhow::Result<PeerOptions> {
        // If all peers waited for another to answer, none would come back from a power cut. But only one that
        // knows where it is dialed can start alone: the others must ask the swarm.
        let own_ip = memory.own_ip();
        let may_start_alone = own_ip.is_some() || self.announce.is_some();
        let (mut node, is_alone) = self.swarm.find(memory, may_start_alone, output).await?;
        node.name = self.name.clone();
        if let Some(mbit) = self.bandwidth {
            node.limit_bandwidth(mbit);
        }

        let (all, name) = (Span::new(0, node.model.info().blocks), &node.model.info().name);
        if let Some(span) = self.blocks {
            ensure!(
                all.covers(span),
                BadInput(format!("{name} has no blocks {span}; give --blocks within {all}"))
            );
        }
        let Capacity { cache_positions, step_ms, position_ms } = self.capacity;
        let budget = Budget::new(self.memory, node.model.footprint(), all.end);
        let (holding, cache_positions) =
            budget.size(self.blocks.map(Holding::Pinned).or(self.span.map(Holding::Any)), cache_positions)?;
        Ok(PeerOptions {
            listen: self.listen.unwrap_or_else(|| socket_for(&node.join, memory)),
            announce: self.announce.or(own_ip.filter(|_| is_alone).map(|ip| (ip, 0).into())),
            guests: self.guests,
            cache_positions,
            measured: offer::measure(&node.model, holding),
            cost: Cost { step_ms, position_ms, context_ms: 0.0 },
            ..PeerOptions::new(node, holding)
        })
    }
}

/// The port of the last run if it is free, so that the peers who remember this one find it again.
fn socket_for(join: &[JoinAddress], memory: &Memory) -> SocketAddr {
    let mut socket = default_socket(join);
    // A founder has no --join to show that its swarm is on other machines.
    if let Some(ip) = memory.own_ip().filter(|_| join.is_empty()) {
        socket.set_ip(ip);
    }
    let last = memory.port().map(|port| SocketAddr::new(socket.ip(), port));
    last.filter(|last| TcpListener::bind(last).is_ok()).unwrap_or(socket)
}

/// Nothing is opened to the network unless the swarm is out there, and must be able to dial back.
pub fn default_socket(join: &[JoinAddress]) -> SocketAddr {
    let mut sockets = join.iter().filter_map(|join| join.0.address.0.parse::<SocketAddr>().ok());
    match sockets.find(|socket| !socket.ip().is_loopback()) {
        None => (Ipv4Addr::LOCALHOST, 0).into(),
        Some(SocketAddr::V4(_)) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}
