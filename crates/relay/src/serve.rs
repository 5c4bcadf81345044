//! `relay serve`: volunteers this machine.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::{io, process, thread};

use anyhow::{Context, bail, ensure};
use relay_net::{Identity, JoinAddress, Peer, PeerOptions};
use relay_protocol::{Cost, Holding, PeerEvent, Span};

use crate::failure::BadInput;
use crate::flags::{self, Capacity};
use crate::output::{Event, Output, ends};
use crate::runtime::StopSignals;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    swarm: flags::Swarm,
    /// Where to listen [default: a free port, on loopback unless the swarm is on other machines]
    #[arg(long, env = "RELAY_LISTEN", value_name = "HOST:PORT", value_parser = flags::socket)]
    listen: Option<SocketAddr>,
    /// Where others should dial, if not where it listens: a router's forwarded port, say
    #[arg(long, env = "RELAY_ANNOUNCE", value_name = "HOST:PORT", value_parser = flags::socket)]
    announce: Option<SocketAddr>,
    /// Hold this many blocks, wherever the swarm needs them; 0 makes a bootstrap node
    #[arg(long, env = "RELAY_SPAN", value_name = "N", default_value_t = 8)]
    span: u16,
    /// Hold exactly these blocks
    #[arg(long, env = "RELAY_BLOCKS", value_name = "A..B", conflicts_with = "span")]
    blocks: Option<Span>,
    #[command(flatten)]
    capacity: Capacity,
    /// Keep this peer's identity here [default: a new identity at each start]
    #[arg(long, env = "RELAY_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
    /// Serve Prometheus metrics here, at /metrics
    #[arg(long, env = "RELAY_METRICS", value_name = "HOST:PORT", value_parser = flags::socket)]
    metrics: Option<SocketAddr>,
    /// Exit when stdin closes, which it does however the parent process ends
    #[arg(long, hide = true)]
    die_with_parent: bool,
}

pub async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    if args.die_with_parent {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(0)
        });
    }
    let metrics = args.metrics.map(relay_gateway::listen).transpose();
    let metrics = metrics.context("cannot serve metrics there; choose another place with --metrics")?;
    let options = args.peer_options().await?;
    let model = options.node.model.info().name.clone();
    let mut peer = Peer::start(options).await?;
    let mut signals = StopSignals::catch()?;

    let address = peer.address();
    output.event(&Event::listening(address))?;
    output.note(format_args!("In a swarm that runs {model}. Others can join it, or use it:"));
    output.note(format_args!("  relay serve --join {address}\n  relay generate --join {address} TEXT"));
    if let Some(listener) = metrics {
        let http = format!("http://{}/metrics", listener.local_addr()?);
        output.note(format_args!("metrics at {http}"));
        output.event(&Event::Metrics { http })?;
        tokio::spawn(relay_gateway::serve_peer_metrics(listener, peer.monitor()));
    }

    let mut leaving = false;
    loop {
        tokio::select! {
            event = peer.next_event() => match event? {
                PeerEvent::Loading(span) => {
                    output.event(&Event::Loading { blocks: ends(span) })?;
                    output.note(format_args!("loading blocks {span}"));
                }
                PeerEvent::Serving(span) => {
                    output.event(&Event::Serving { blocks: ends(span) })?;
                    output.note(format_args!("serving blocks {span}"));
                }
                PeerEvent::Left => return Ok(()),
            },
            () = signals.next() => {
                if std::mem::replace(&mut leaving, true) {
                    bail!("stopped before all sessions were handed over");
                }
                output.note("handing over sessions; Ctrl-C again stops at once");
                peer.leave();
            }
        }
    }
}

impl Args {
    async fn peer_options(self) -> anyhow::Result<PeerOptions> {
        let listen = self.listen.unwrap_or_else(|| default_socket(&self.swarm.join));
        let mut node = self.swarm.node_options().await?;
        let model = node.model.info();
        let holding = match self.blocks {
            Some(span) => {
                let all = Span::new(0, model.blocks);
                let name = &model.name;
                ensure!(
                    all.covers(span),
                    BadInput(format!("{name} has no blocks {span}; give --blocks within {all}"))
                );
                Holding::Pinned(span)
            }
            None => Holding::Any(self.span.min(model.blocks)),
        };
        if let Some(dir) = &self.data {
            node.identity = Identity::load_or_create(dir)?;
        }
        let Capacity { cache_positions, step_ms, position_ms } = self.capacity;
        let cost = Cost { step_ms, position_ms };
        Ok(PeerOptions {
            listen,
            announce: self.announce,
            cache_positions,
            cost,
            ..PeerOptions::new(node, holding)
        })
    }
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
