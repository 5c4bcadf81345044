//! The processes of a local swarm. None outlives `relay up`.

use std::net::SocketAddr;
use std::process::Stdio;

use anyhow::{Context, bail, ensure};
use relay_net::{JoinAddress, peer_name};
use relay_protocol::NodeId;
use tokio::io::{self, AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::args::Args;
use crate::flags::Capacity;
use crate::output::{Event, Output};
use crate::system;

/// So many may run beyond `--peers`. Each is a process, and whoever has a key to the gateway can ask for one.
const MOST_ADDED: usize = 16;

pub struct Peers {
    most: usize,
    serve_args: Vec<String>,
    /// It is no argument, since a URL may hold a password.
    model: String,
    output: Output,
    /// Each with its name, once it has said it.
    running: Vec<(Child, Option<NodeId>)>,
}

#[derive(serde::Deserialize)]
struct Listening {
    address: String,
}

impl Peers {
    pub fn new(join: &JoinAddress, args: &Args, span: u16, output: Output) -> Peers {
        let Capacity { cache_positions, step_ms, position_ms } = args.capacity;
        let mut serve_args = vec![
            format!("--join={join}"),
            format!("--listen={}", SocketAddr::new(args.listen.ip(), 0)),
            format!("--span={span}"),
            format!("--device={}", args.device.device),
            // Their user is waiting for them, and not giving spare time to others.
            "--priority=normal".to_owned(),
            format!("--step-ms={step_ms}"),
            format!("--position-ms={position_ms}"),
        ];
        serve_args.extend(cache_positions.map(|positions| format!("--cache-positions={positions}")));
        serve_args
            .extend(args.private.swarm_key.iter().map(|file| format!("--swarm-key={}", file.display())));
        let (most, model) = (usize::from(args.peers) + MOST_ADDED, args.model.to_string());
        Peers { most, serve_args, model, output, running: Vec::new() }
    }

    /// Starts a peer, and waits until it listens.
    pub async fn start_one(&mut self) -> anyhow::Result<()> {
        let alive = self
            .running
            .iter_mut()
            .filter_map(|(child, _)| child.try_wait().ok())
            .filter(Option::is_none)
            .count();
        ensure!(alive < self.most, "{alive} peers run already; kill one, or start again with more --peers");
        let mut command = Command::new(system::own_program()?);
        #[cfg(unix)]
        command.arg0(std::env::args_os().next().unwrap_or_default());
        command.args(["serve", "--json", "--quiet", "--die-with-parent"]).args(&self.serve_args);
        command.arg(format!("--name=peer-{}", self.running.len() + 1)).env("RELAY_MODEL", &self.model);
        // These would give all peers one identity, one span or one port.
        for name in ["RELAY_DATA", "RELAY_BLOCKS", "RELAY_ANNOUNCE", "RELAY_METRICS"] {
            command.env_remove(name);
        }
        // In a group of its own, a peer does not hear the terminal's Ctrl-C and begin to hand over.
        system::in_own_process_group(&mut command);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot start a peer")?;
        let pid = child.id().expect("it has not been reaped");
        let mut stdout = BufReader::new(child.stdout.take().expect("it was piped"));
        let (_, id) = self.running.push_mut((child, None));

        let mut line = String::new();
        stdout.read_line(&mut line).await?;
        let Ok(Listening { address }) = serde_json::from_str(&line) else { bail!("a peer failed to start") };
        let peer = peer_name(*id.insert(address.parse::<JoinAddress>()?.0.id));
        tokio::spawn(async move { io::copy(&mut stdout, &mut io::sink()).await });
        Ok(self.output.event(&Event::Started { peer, pid })?)
    }

    pub fn check_alive(&mut self) -> anyhow::Result<()> {
        for (child, _) in &mut self.running {
            if let Some(status) = child.try_wait()? {
                bail!("a peer ended before the swarm was ready ({status})");
            }
        }
        Ok(())
    }

    pub async fn kill(&mut self, name: &str) -> anyhow::Result<()> {
        let found = self.running.iter_mut().find(|(_, id)| id.is_some_and(|id| peer_name(id) == name));
        Ok(found.context("that peer was not started here")?.0.kill().await?)
    }

    /// A peer keeps nothing worth saving, and has nobody to hand over to when all go.
    pub async fn kill_all(self) {
        for (mut child, _) in self.running {
            let _ = child.kill().await;
        }
    }
}
