//! Looks at every node now and then in the scored window, to see what belonging to the swarm costs it.

use relay_protocol::Holding;

use super::Simulation;
use super::process::Software;
use super::shortage::Used;
use crate::history::{Role, Upkeep};
use crate::link::Nanos;
use crate::scenario::Scenario;
use crate::world::{Node, NodeSpec, nanos};

/// Shorter than a connection lingers, so that no burst of them goes unseen.
const COUNT_EVERY: Nanos = 4_000_000_000;

pub(super) struct Census {
    /// The scored window, from time 0.
    window: std::ops::Range<Nanos>,
    next: Nanos,
    /// By node, for those that ran in the window.
    lines: Vec<Option<Upkeep>>,
    /// By node, when it was first seen running, and what it had used by then.
    first_seen: Vec<Option<(Nanos, Used)>>,
}

impl Census {
    pub fn new(scenario: &Scenario) -> Census {
        let window = nanos(scenario.warmup_s)..nanos(scenario.warmup_s + scenario.measure_s);
        Census { next: window.start, window, lines: Vec::new(), first_seen: Vec::new() }
    }
}

impl Simulation {
    /// Between two windows.
    pub(super) fn take_census(&mut self) {
        let Some(since_zero) = self.director().time_zero().map(|zero| self.now - zero) else { return };
        self.ground.is_scored = self.census.window.contains(&since_zero);
        if !self.ground.is_scored || since_zero < self.census.next {
            return;
        }
        self.census.next = since_zero + COUNT_EVERY;
        self.census.lines.resize(self.ground.terrain.site_count(), None);
        for ((node, spec), line) in self.ground.director.nodes().zip(&mut self.census.lines) {
            let shard = &self.shards[self.layout.shard(node)];
            let Some(process) = &shard.processes[self.layout.seat(node)] else { continue };
            let adverts = match &process.software {
                Software::Peer(peer) => peer.adverts_kept(),
                Software::Client(client, _) => client.adverts_kept(),
                Software::Rogue(_) => continue,
            };
            let line = line.get_or_insert_with(|| Upkeep::new(spec.name.clone(), role(spec)));
            line.adverts = line.adverts.max(adverts as u32);
            line.connections = line.connections.max(shard.network.open_connections(node) as u32);
        }
        self.note_busy_shares();
    }

    fn note_busy_shares(&mut self) {
        self.census.first_seen.resize(self.census.lines.len(), None);
        for node in (0..self.census.lines.len() as u32).map(Node) {
            if self.census.lines[node.index()].is_none() || self.running(node).is_none() {
                continue;
            }
            let used = self.used(node);
            let (since, before) = *self.census.first_seen[node.index()].get_or_insert((self.now, used));
            let share = |part: usize| {
                used[part].saturating_sub(before[part]) as f32 / (self.now - since).max(1) as f32
            };
            if let Some(line) = &mut self.census.lines[node.index()] {
                (line.computing, line.sending) = (share(0), share(2));
            }
        }
    }

    /// What the census and the meters have found.
    pub(super) fn upkeep(&mut self) -> Vec<Upkeep> {
        let lines = (0..).map(Node).zip(std::mem::take(&mut self.census.lines));
        let metered = |(node, line): (Node, Option<Upkeep>)| {
            let mut line = line?;
            self.shards.iter().for_each(|shard| shard.meter.add_control(node, &mut line));
            Some(line)
        };
        lines.filter_map(metered).collect()
    }
}

fn role(spec: &NodeSpec) -> Role {
    match spec.offer {
        None => Role::Client,
        Some(offer) if offer.holding == Holding::Any(0) => Role::Bootstrap,
        Some(_) => Role::Peer,
    }
}
