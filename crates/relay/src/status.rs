//! `relay status`: the holders and the free room of each block.

use std::fmt;
use std::sync::Arc;

use relay_model::ModelInfo;
use relay_net::{Client, circuit_host, peer_name};
use relay_protocol::{Advert, Circuit, Cost, PeerState, Span};
use serde::Serialize;

use crate::output::{Output, ends, json_line};
use crate::swarm::Swarm;

#[derive(clap::Args)]
#[command(mut_arg("join", |join| join.required(true)))]
pub struct Args {
    #[command(flatten)]
    swarm: Swarm,
}

pub async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = Client::start(args.swarm.node_options(&args.swarm.cached_memory(), output).await?)?;
    let status = Status::of(client.model().info(), client.survey().await);
    if output.json { json_line(&status) } else { output.text(&status) }?;
    client.close().await;
    Ok(())
}

/// What the peers' adverts say of a swarm.
#[derive(Serialize)]
#[serde(tag = "event", rename = "status")]
pub struct Status {
    model: String,
    blocks: Vec<Block>,
    peers: Vec<Peer>,
}

#[derive(Serialize)]
struct Block {
    block: u16,
    holders: usize,
    free_positions: u64,
}

#[derive(Serialize)]
struct Peer {
    peer: String,
    state: &'static str,
    blocks: [u16; 2],
    free_positions: u32,
    cost: Cost,
    /// The host of one that cannot be dialed.
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    circuit: Option<Circuit>,
}

impl Status {
    pub fn of(model: &ModelInfo, mut adverts: Vec<Arc<Advert>>) -> Status {
        adverts.retain(|advert| advert.state != PeerState::Gone && !advert.span.is_empty());
        adverts.sort_by_key(|advert| (advert.span, advert.contact.id));
        let blocks = (0..model.blocks).map(|block| {
            let holders = adverts
                .iter()
                .filter(|advert| advert.state == PeerState::Serving && advert.span.contains(block));
            let free_positions = holders.clone().map(|advert| u64::from(advert.free_positions)).sum();
            Block { block, holders: holders.count(), free_positions }
        });
        let peers = adverts.iter().map(|advert| Peer {
            peer: peer_name(advert.contact.id),
            state: advert.state.word(),
            blocks: ends(advert.span),
            free_positions: advert.free_positions,
            cost: advert.cost,
            host: circuit_host(&advert.contact.address).map(|host| peer_name(host.0.id)),
            circuit: advert.circuit,
        });
        Status { model: model.name.clone(), blocks: blocks.collect(), peers: peers.collect() }
    }

    /// Whether at least `peers` peers serve, and every block has a holder.
    pub fn is_ready(&self, peers: usize) -> bool {
        self.peers.iter().filter(|peer| peer.state == "serving").count() >= peers
            && self.blocks.iter().all(|block| block.holders > 0)
    }
}

/// A table, with one row for each run of blocks that are alike.
impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} on {} peers", self.model, self.peers.len())?;
        writeln!(f, "  blocks    holders  free positions")?;
        for run in self.blocks.chunk_by(|a, b| (a.holders, a.free_positions) == (b.holders, b.free_positions))
        {
            let Block { block, holders, free_positions } = run[0];
            let span = Span::new(block, block + run.len() as u16).to_string();
            write!(f, "  {span:<9} {holders:>7} {free_positions:>15}")?;
            if holders == 0 {
                write!(f, "  host them with `relay serve --blocks {span}`")?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
