//! `relay gateway`: a swarm over HTTP.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PathBufValueParser, StringValueParser, TypedValueParser};
use futures::future::join_all;
use relay_gateway::{Gateway, KeysFile, Options, listen};
use relay_net::{Identity, NodeOptions, Peer, PeerOptions};
use relay_protocol::Holding;
use tokio::net::TcpListener;

use crate::device::DeviceFlag;
use crate::draft_flag::DraftFlag;
use crate::failure::BadInput;
use crate::flags;
use crate::output::{Event, Output};
use crate::serve::{REVIEW_EVERY, default_socket};
use crate::swarm::{Invited, Memory, Swarm, WAYS_IN, WayIn};
use crate::system::StopSignals;
use crate::verify_flags::VerifyFlags;
use crate::watch::Watch;

const DEFAULT_PORT: u16 = 8080;

#[derive(clap::Args)]
#[command(mut_arg("join", |join| join.required_unless_present_any(WAYS_IN)))]
pub struct Args {
    #[command(flatten)]
    swarm: Invited,
    /// Serve this further swarm too, to requests that name its model. It is an address or an invitation, and may repeat
    #[arg(long, env = "RELAY_ALSO", value_name = "ADDRESS", value_delimiter = ',', hide_env_values = true)]
    also: Vec<WayIn>,
    #[command(flatten)]
    device: DeviceFlag,
    /// Where to listen for other nodes, which can join the swarm through it [default: it only dials out]
    #[arg(long, env = "RELAY_LISTEN", value_name = "HOST:PORT", value_parser = flags::socket)]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    http: Http,
}

/// A header loses the spaces around its value, so a key that had any could never be sent.
fn api_key(text: &str) -> Result<String, &'static str> {
    Some(text.trim().to_owned()).filter(|key| !key.is_empty()).ok_or("a key cannot be empty")
}

/// The flags of a gateway, here and under `up`.
#[derive(clap::Args)]
#[command(next_help_heading = "Gateway")]
pub struct Http {
    /// Where to serve the API and the dashboard [default: 127.0.0.1:8080, or a free port if that is taken]
    #[arg(long, env = "RELAY_HTTP", value_name = "HOST:PORT", value_parser = flags::socket)]
    http: Option<SocketAddr>,
    /// Answer only callers who send this key. May repeat; different keys never share KV cache. It is safer in the variable, which other users cannot read
    #[arg(long, env = "RELAY_API_KEY", value_name = "KEY", hide_env_values = true, value_delimiter = ',')]
    #[arg(value_parser = api_key)]
    api_key: Vec<String>,
    /// Take keys from this TOML file too, and follow its changes. Each user has a table [NAME] with a `key`, and perhaps `max_sessions`
    #[arg(long, env = "RELAY_KEYS_FILE", value_name = "FILE")]
    #[arg(value_parser = PathBufValueParser::new().try_map(|path| KeysFile::read(&path)))]
    keys_file: Option<KeysFile>,
    /// Let this web site's pages use the API, such as https://chat.example, or * for all. May repeat
    #[arg(long, env = "RELAY_CORS_ORIGIN", value_name = "ORIGIN", value_delimiter = ',')]
    #[arg(value_parser = StringValueParser::new().map(|text| text.trim().to_owned()))]
    cors_origin: Vec<String>,
    /// Answer under this host name, and under no other but localhost and addresses; * allows all. May repeat
    #[arg(long, env = "RELAY_ALLOW_HOST", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = StringValueParser::new().map(|text| text.trim().to_owned()))]
    allow_host: Vec<String>,
    /// Serve the swarm's model to requests that ask for this one, or * for any. May repeat
    #[arg(long, env = "RELAY_MODEL_ALIAS", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = StringValueParser::new().map(|text| text.trim().to_owned()))]
    model_alias: Vec<String>,
    /// Refuse sessions beyond this many at once
    #[arg(long, env = "RELAY_MAX_SESSIONS", value_name = "N", default_value_t = Options::default().max_sessions)]
    max_sessions: usize,
    /// Fail a request after waiting this long with no progress, for a holder, for room or in a queue
    #[arg(long, env = "RELAY_STALL_TIMEOUT", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = flags::duration)]
    stall_timeout: Duration,
    #[command(flatten)]
    pub verify: VerifyFlags,
    #[command(flatten)]
    pub draft: DraftFlag,
}

pub async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let (listener, url) = args.http.listen(output)?;
    let swarm = args.swarm.resolve(output).await?;
    let mut swarms = vec![find(&swarm, args.device, &args.http.draft, output).await?];
    let mut usage = usage(&url, &swarms[0].0.model.info().name);
    for (way, number) in args.also.iter().zip(2..) {
        let swarm = args.swarm.resolve_other(way, output).await?;
        let (node, memory) = find(&swarm, args.device, &args.http.draft.without_model(), output)
            .await
            .with_context(|| format!("cannot serve swarm {number}, of --also"))?;
        let name = &node.model.info().name;
        ensure!(
            swarms.iter().all(|(earlier, _)| earlier.model.info().name != *name),
            BadInput(format!(
                "two of the swarms run `{name}`; give --also one address of each further swarm"
            ))
        );
        usage += &format!("Also        the model {name}, with its dashboard at {url}/swarms/{number}/\n");
        swarms.push((node, memory));
    }
    let mut signals = StopSignals::catch()?;

    let (mut nodes, mut remembering) = (Vec::new(), Vec::new());
    for (mut node, memory) in swarms {
        let member = become_member(&mut node, args.listen.filter(|_| nodes.is_empty())).await?;
        if nodes.is_empty() {
            output.event(&Event::listening(&member))?;
        }
        remembering.push(remember_peers(member, memory));
        nodes.push(node);
    }
    let watch = Watch::start(&nodes[0])?;
    let gateway = Gateway::start_with_others(listener, nodes.remove(0), nodes, args.http.options()).await?;
    output.event(&Event::Ready { http: url })?;
    output.text(usage)?;

    let tell_gaps = async {
        // That nobody reads its output is no reason to stop serving.
        let _ = watch.tell_gaps(output).await;
        std::future::pending().await
    };
    let mut remembering = join_all(remembering);
    tokio::select! {
        _ = &mut remembering => {}
        () = tell_gaps => {}
        () = signals.next() => {}
    }
    gateway.stop().await;
    Ok(())
}

async fn find(
    swarm: &Swarm,
    device: DeviceFlag,
    draft: &DraftFlag,
    output: Output,
) -> anyhow::Result<(NodeOptions, Memory)> {
    let mut memory = swarm.cached_memory();
    let mut node = swarm.client_options(&memory, device, output).await?;
    memory.pin(swarm, &node)?;
    node.drafter = draft.load(&node.model, output)?;
    Ok((node, memory))
}

/// As a member that holds nothing, a gateway keeps in touch with the swarm even if those it joined by go.
async fn become_member(node: &mut NodeOptions, listen: Option<SocketAddr>) -> anyhow::Result<Peer> {
    let only_dials_out = listen.is_none() && !default_socket(&node.join).ip().is_loopback();
    let listen = listen.unwrap_or((Ipv4Addr::LOCALHOST, 0).into());
    let mut member = NodeOptions { identity: Identity::random(), ..node.clone() };
    // If a named node has answered, no stranger is asked whether it can be dialed.
    if node.named().next() == node.join.first() {
        (member.join, member.remembered) = (node.named().cloned().collect(), Vec::new());
    }
    node.companion = Some(member.identity.id());
    let member =
        Peer::start(PeerOptions { listen, only_dials_out, ..PeerOptions::new(member, Holding::Any(0)) })
            .await?;
    node.join.push(member.address().clone());
    Ok(member)
}

async fn remember_peers(member: Peer, memory: Memory) {
    while let Some(report) = member.monitor().report().await {
        memory.remember(report.acquaintances).await;
        tokio::time::sleep(REVIEW_EVERY).await;
    }
    std::future::pending().await
}

impl Http {
    /// Opens the socket, and says its URL.
    pub fn listen(&self, output: Output) -> anyhow::Result<(TcpListener, String)> {
        let address = self.http.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into());
        let listener = match listen(address) {
            Err(error) if self.http.is_none() && error.kind() == ErrorKind::AddrInUse => {
                listen((address.ip(), 0).into())
            }
            result => result,
        };
        let listener = listener
            .with_context(|| format!("cannot serve HTTP on {address}; choose another with --http"))?;
        if !address.ip().is_loopback() && self.api_key.is_empty() && self.keys_file.is_none() {
            output
                .warn(format_args!("anyone who can reach {address} may use it; put a key in RELAY_API_KEY"));
        }
        let url = format!("http://{}", listener.local_addr()?);
        Ok((listener, url))
    }

    pub fn options(&self) -> Options {
        let Http { max_sessions, stall_timeout, .. } = *self;
        Options {
            api_keys: self.api_key.clone(),
            keys_file: self.keys_file.clone(),
            cors_origins: self.cors_origin.clone(),
            allowed_hosts: self.allow_host.clone(),
            model_aliases: self.model_alias.clone(),
            max_sessions,
            stall_timeout,
            verify: self.verify.0,
            buttons: None,
            responses: relay_disk::state_dir().ok().map(|dir| dir.join("responses")),
        }
    }
}

/// What a gateway offers.
pub fn usage(url: &str, model: &str) -> String {
    format!("Dashboard   {url}\nOpenAI API  {url}/v1, with the model {model}\nOllama API  {url}\n")
}
