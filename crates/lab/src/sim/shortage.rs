//! Samples what is short, so that a `capacity` notice can be held against the lab's own accounts.

use std::collections::VecDeque;

use super::Simulation;
use super::process::Process;
use crate::history::{Ms, Shortage};
use crate::link::Nanos;
use crate::scenario::Scenario;
use crate::world::{Node, Session};

const EVERY: Nanos = 1_000_000_000;
/// A node is busy if something of its own was in use for this share of the time since so many samples ago.
const BUSY_SHARE: f64 = 0.8;
const BUSY_OVER_SAMPLES: usize = 5;

/// For how long a node has used its compute, its core, its uplink and its downlink.
pub(super) type Used = [Nanos; 4];

pub(super) struct Shortages {
    regions: Vec<String>,
    blocks: u16,
    /// The last few samples of every node, each with its time.
    recent: VecDeque<(Nanos, Vec<Used>)>,
    /// From time 0.
    next: Nanos,
    pub lines: Vec<Shortage>,
}

impl Shortages {
    /// None where a `capacity` notice excuses nothing.
    pub fn new(scenario: &Scenario) -> Option<Shortages> {
        scenario.expect.capacity_stalls.then(|| Shortages {
            regions: scenario.network.regions.clone(),
            blocks: scenario.model.blocks,
            recent: VecDeque::new(),
            next: 0,
            lines: Vec::new(),
        })
    }

    /// Takes what every node has used by `now`, and says which are busy.
    fn busy(&mut self, now: Nanos, used: Vec<Used>) -> Vec<bool> {
        let (then, before) = self.recent.front().map_or((0, &[][..]), |(then, used)| (*then, used));
        let most = BUSY_SHARE * (now - then).max(BUSY_OVER_SAMPLES as Nanos * EVERY) as f64;
        let is_busy = |(node, used): (usize, &Used)| {
            let before = before.get(node).copied().unwrap_or_default();
            used.iter().zip(before).any(|(used, before)| used.saturating_sub(before) as f64 >= most)
        };
        let busy = used.iter().enumerate().map(is_busy).collect();
        if self.recent.len() == BUSY_OVER_SAMPLES {
            self.recent.pop_front();
        }
        self.recent.push_back((now, used));
        busy
    }
}

impl Simulation {
    /// Adds a line if one is due.
    pub(super) fn sample_shortage(&mut self) {
        let Some(since_zero) = self.director().time_zero().map(|zero| self.now - zero) else { return };
        let Some(mut shortages) = self.shortages.take_if(|it| since_zero >= it.next) else { return };
        shortages.next = (since_zero / EVERY + 1) * EVERY;
        let nodes = || self.director().nodes().take(self.ground.terrain.site_count());
        let busy = shortages.busy(self.now, nodes().map(|(node, _)| self.used(node)).collect());
        let room = self.room(&busy, &shortages);
        shortages.lines.push(Shortage {
            ms: (since_zero / 1_000_000) as Ms,
            busy: nodes().filter(|(node, _)| busy[node.index()]).map(|(_, spec)| spec.name.clone()).collect(),
            room: shortages.regions.iter().cloned().zip(room).collect(),
        });
        self.shortages = Some(shortages);
    }

    /// Tells the accounts of the peers that a session had that what they keep of it is free.
    pub(super) fn release_caches(&mut self, session: Session) {
        let Some(line) = self.director().session(session) else { return };
        let length = (line.prompt.len() + line.tokens.len()) as u32;
        for node in self.director().chain(session).to_vec() {
            if let Some(process) = self.process(node) {
                process.processor.hardware.on_session_ended(length);
            }
        }
    }

    pub(super) fn used(&self, node: Node) -> Used {
        let [core, up, down] = self.shards[self.layout.shard(node)].network.used(node, self.now);
        let compute = self.running(node).map_or(0, |process| process.processor.compute.used(self.now));
        [compute, core, up, down]
    }

    /// For each region, as [`Shortage::room`] defines it.
    fn room(&self, busy: &[bool], shortages: &Shortages) -> Vec<u64> {
        let mut best = vec![vec![0; shortages.blocks.into()]; shortages.regions.len()];
        for peer in self.director().peers().filter(|peer| busy.get(peer.index()) == Some(&false)) {
            let Some(process) = self.running(peer) else { continue };
            let room = process.processor.hardware.room();
            let reaching =
                best.iter_mut().enumerate().filter(|&(region, _)| self.director().reaches(region, peer));
            for (_, best) in reaching {
                for block in self.director().served_by(peer).blocks().map(usize::from) {
                    best[block] = room[block].max(best[block]);
                }
            }
        }
        best.into_iter().map(|blocks| blocks.into_iter().min().unwrap_or(0)).collect()
    }

    pub(super) fn running(&self, node: Node) -> Option<&Process> {
        let process = self.shards[self.layout.shard(node)].processes[self.layout.seat(node)].as_deref();
        process.filter(|process| process.frozen.is_none())
    }
}
