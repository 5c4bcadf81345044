//! `relay status`: the peers of a swarm, and the holders and free KV cache of each block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::{self, Display};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use futures::{StreamExt, stream};
use indicatif::HumanCount;
use relay_model::Model;
use relay_net::settings::DIAL_TIMEOUT;
use relay_net::{About, Client, Gap, Meter, SwarmKey, circuit_relay, peer_name};
use relay_protocol::{Advert, Circuit, Contact, Cost, Listing, NodeId, PeerState, Span};
use serde::Serialize;
use tokio::time::timeout;

use crate::failure::BadInput;
use crate::output::{Output, count, ends, json_line, short_name, table};
use crate::swarm::{Invited, WAYS_IN};
use crate::users;

#[derive(clap::Args)]
#[command(mut_arg("join", |join| join.required_unless_present_any(WAYS_IN)))]
pub struct Args {
    #[command(flatten)]
    swarm: Invited,
    /// List every peer and ask each for its name, which takes minutes among thousands
    #[arg(long)]
    all: bool,
    /// Show instead what each member has given and used, by day
    #[arg(long)]
    users: bool,
    /// For so many days, of which today is the last
    #[arg(long, value_name = "N", default_value_t = 7, requires = "users")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(Meter::MOST_DAYS)))]
    days: u16,
}

/// Of a larger swarm, the table lists this many peers: those with the most sessions.
const MOST_IN_TABLE: usize = 100;
/// JSON lists every peer, but only so many are asked for their names.
const MOST_ASKED: usize = 1024;
/// How many peers are asked for their names at once.
const ASKED_AT_ONCE: usize = 32;
/// Once no peer has answered for so long, the rest are listed without names. Frozen ones would take 5 s each.
/// A swarm that was slow to reach gets longer, and with `--all` every peer gets its full time.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

pub async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let swarm = args.swarm.resolve(output).await?;
    let advice = "only a swarm that was founded with --members knows its users; give a member's invitation";
    let members = args
        .users
        .then(|| swarm.key.and_then(SwarmKey::members).ok_or(BadInput(advice.into())))
        .transpose()?;
    let mut memory = swarm.cached_memory();
    let began = Instant::now();
    let options = swarm.node_options(&memory, output).await?;
    let patience =
        if args.all { Duration::MAX } else { (2 * began.elapsed()).clamp(LEAST_PATIENCE, DIAL_TIMEOUT) };
    let client = Client::start(options.clone())?;
    let listing = client.list_swarm().await;
    let is_partial = listing.is_partial;
    match members {
        Some(members) => users::show(members, &listing.adverts, args.days, output).await?,
        None => show(client.model(), listing, (options.key, patience), args.all, output).await?,
    }
    if is_partial {
        output.warn("a part of the swarm did not answer, so it has more peers than these; try again");
    }
    memory.pin_client(&swarm, &options, &client).await?;
    client.close().await;
    Ok(())
}

async fn show(
    model: &Model,
    Listing { mut adverts, is_partial }: Listing,
    (key, patience): (Option<SwarmKey>, Duration),
    all: bool,
    output: Output,
) -> anyhow::Result<()> {
    adverts.retain(|advert| !advert.span.is_empty());
    adverts.sort_by_key(|advert| (Reverse(advert.load.sessions), advert.contact.id));
    let most = if output.json { MOST_ASKED } else { MOST_IN_TABLE };
    let busiest = if all { &adverts[..] } else { &adverts[..most.min(adverts.len())] };
    let in_table = busiest.iter().map(|advert| advert.contact.id).collect();
    let mut answers = ask_peers(busiest, key, patience).await;
    // The swarm may take a while to forget a peer, above all after many have restarted together.
    let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    adverts.retain(|advert| {
        !answers.get(&advert.contact.id).is_some_and(|it| it.as_ref().is_err_and(is_absent))
    });
    let mut status = Status { partial: is_partial, ..Status::of(model, adverts) };
    for peer in &mut status.peers {
        peer.about = answers.remove(&peer.contact.id).and_then(Result::ok);
        let release = peer.about.as_ref().map_or("unknown", |about| &about.release);
        *status.releases.entry(release.to_owned()).or_default() += 1;
    }
    output.text(format_args!("{}\n{}", status.block_table(), status.peer_table(&in_table)))?;
    let releases =
        status.releases.iter().map(|(release, &peers)| format!("{release} on {}", count(peers, "peer")));
    if !status.releases.is_empty() {
        output.text(format_args!("releases: {}\n", Vec::from_iter(releases).join(", ")))?;
    }
    if output.json {
        json_line(&status)?;
    }
    Ok(())
}

/// What each holder says of itself, or why it could not be asked.
async fn ask_peers(
    adverts: &[Arc<Advert>],
    key: Option<SwarmKey>,
    patience: Duration,
) -> HashMap<NodeId, io::Result<About>> {
    let ask = async |advert: &Arc<Advert>| (advert.contact.id, About::ask(&advert.contact, key).await);
    let (mut asking, mut answers) =
        (stream::iter(adverts).map(ask).buffer_unordered(ASKED_AT_ONCE), HashMap::new());
    while let Ok(Some((peer, answer))) = timeout(patience, asking.next()).await {
        answers.insert(peer, answer);
    }
    answers
}

/// What the peers' adverts say of a swarm.
#[derive(Serialize)]
#[serde(tag = "event", rename = "status")]
pub struct Status {
    model: String,
    missing: Option<Gap>,
    /// Some shard could not be read.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    partial: bool,
    blocks: Vec<Block>,
    peers: Vec<Peer>,
    /// How many of `peers` run each.
    releases: BTreeMap<String, usize>,
}

#[derive(Serialize)]
struct Block {
    block: u16,
    holders: usize,
    free_positions: u64,
}

#[derive(Serialize)]
struct Peer {
    #[serde(skip)]
    contact: Contact,
    peer: String,
    /// Its name, version and contribution, if it answered.
    #[serde(flatten)]
    about: Option<About>,
    state: &'static str,
    blocks: [u16; 2],
    free_positions: u32,
    cost: Cost,
    /// The relay of a peer that cannot be dialed.
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    circuit: Option<Circuit>,
}

impl Status {
    pub fn of(model: &Model, mut adverts: Vec<Arc<Advert>>) -> Status {
        let (missing, model) = (Gap::of(model, &adverts), model.info());
        adverts.retain(|advert| advert.state != PeerState::Gone && !advert.span.is_empty());
        adverts.sort_by_key(|advert| (advert.span, advert.contact.id));
        let blocks = (0..model.blocks).map(|block| {
            let holders = adverts
                .iter()
                .filter(|advert| advert.state == PeerState::Serving && advert.span.contains(block));
            let free_positions = holders.clone().map(|advert| u64::from(advert.load.free_positions)).sum();
            Block { block, holders: holders.count(), free_positions }
        });
        let peers = adverts.iter().map(|advert| Peer {
            contact: advert.contact.clone(),
            about: None,
            peer: peer_name(advert.contact.id),
            state: advert.state.word(),
            blocks: ends(advert.span),
            free_positions: advert.load.free_positions,
            cost: advert.load.cost,
            host: circuit_relay(&advert.contact.address).map(|host| peer_name(host.0.id)),
            circuit: advert.circuit,
        });
        Status {
            model: model.name.clone(),
            missing,
            partial: false,
            blocks: blocks.collect(),
            peers: peers.collect(),
            releases: BTreeMap::new(),
        }
    }

    /// Whether at least `peers` peers serve, and every block has a holder.
    pub fn is_ready(&self, peers: usize) -> bool {
        self.peers.iter().filter(|peer| peer.state == "serving").count() >= peers
            && self.blocks.iter().all(|block| block.holders > 0)
    }

    /// One line for each run of blocks that are alike.
    pub fn block_table(&self) -> impl Display {
        fmt::from_fn(|f| {
            writeln!(f, "{} on {}", self.model, count(self.peers.len(), "peer"))?;
            writeln!(f, "  blocks    holders  free positions")?;
            let are_alike =
                |a: &Block, b: &Block| (a.holders, a.free_positions) == (b.holders, b.free_positions);
            for run in self.blocks.chunk_by(are_alike) {
                let Block { block, holders, free_positions } = run[0];
                let span = Span::new(block, block + run.len() as u16).to_string();
                write!(f, "  {span:<9} {holders:>7} {free_positions:>15}")?;
                if holders == 0 {
                    write!(f, "  host them with `relay serve --blocks {span} --join …`")?;
                }
                writeln!(f)?;
            }
            self.missing.map_or(Ok(()), |gap| writeln!(f, "{gap}"))
        })
    }

    fn peer_table(&self, shown: &HashSet<NodeId>) -> impl Display {
        let (shown, others): (Vec<_>, Vec<_>) =
            self.peers.iter().partition(|peer| shown.contains(&peer.contact.id));
        let heading = ["peer", "name", "blocks", "state", "device", "ms a block", "computed", "shared"]
            .map(String::from);
        let lines: Vec<_> = [heading].into_iter().chain(shown.into_iter().map(Peer::cells)).collect();
        fmt::from_fn(move |f| {
            write!(f, "{}", table(&lines, 5))?;
            if !others.is_empty() {
                writeln!(f, "  and {}: `--all` lists every one", count(others.len(), "less busy peer"))?;
            }
            Ok(())
        })
    }
}

impl Peer {
    fn cells(&self) -> [String; 8] {
        let told = |cell: fn(&About) -> String| self.about.as_ref().map_or("?".to_owned(), cell);
        [
            short_name(self.contact.id),
            told(|about| about.name.clone().unwrap_or("-".to_owned())),
            Span::new(self.blocks[0], self.blocks[1]).to_string(),
            self.state.to_owned(),
            told(|about| about.device.clone().unwrap_or("?".to_owned())),
            format!("{:.3}", self.cost.step_ms + self.cost.position_ms),
            told(|about| HumanCount(about.block_positions).to_string()),
            told(|about| ByteSize(about.given_bytes).display().si().to_string()),
        ]
    }
}
