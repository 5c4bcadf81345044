//! A share of the nodes, with a clock of its own.
//!
//! No message takes less than half the shortest round trip. So within a window of that length nothing that
//! one shard does can reach another, and all may run at once, on as many cores as there are.

use relay_protocol::DhtKey;

use super::Ground;
use super::driver::Driver;
use super::meter::Meter;
use super::network::Network;
use super::process::{Alarm, Payload, Process, Stimulus};
use super::tap::Tapping;
use crate::link::Nanos;
use crate::world::{Node, Observation};

/// Smaller shards have too little to do in a window to be worth waking a thread for.
const PEERS_A_SHARD: u32 = 32;
const MOST_SHARDS: u32 = 64;

/// Which shard has which node. It follows from the scenario alone, so the history is the same on any machine.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    bits: u32,
}

impl Layout {
    pub fn for_peers(peers: u32) -> Layout {
        Layout { bits: (peers / PEERS_A_SHARD).clamp(1, MOST_SHARDS).ilog2() }
    }

    pub fn shards(self) -> usize {
        1 << self.bits
    }

    pub fn shard(self, node: Node) -> usize {
        node.index() & (self.shards() - 1)
    }

    /// The node's place within its shard.
    pub fn seat(self, node: Node) -> usize {
        node.index() >> self.bits
    }
}

/// Aligned, since neighbours in a list are written by different cores.
#[repr(align(128))]
pub(super) struct Shard {
    pub layout: Layout,
    pub network: Network<Payload, Alarm>,
    /// By seat.
    pub processes: Vec<Option<Box<Process>>>,
    /// For the simulation to take up when the window ends.
    pub reports: Vec<Report>,
    pub meter: Meter,
}

/// Something that reaches beyond a shard.
pub(super) enum Report {
    Observed(Nanos, Observation),
    /// A peer has found the DHT.
    Joined(Node),
    /// A DHT key is written to for the first time.
    Opened(DhtKey),
}

impl Shard {
    pub fn new(layout: Layout, seed: u64) -> Shard {
        let network = Network::new(layout, seed);
        Shard { layout, network, processes: Vec::new(), reports: Vec::new(), meter: Meter::default() }
    }

    /// Does all that happens before `limit`.
    pub fn run(&mut self, ground: &Ground, mut tapping: Option<&mut Tapping>, limit: Nanos) {
        self.network.collect_mail();
        while let Some((node, arrival)) = self.network.next(&ground.terrain, limit) {
            if let Some(driver) = self.driver(ground, tapping.as_deref_mut(), node) {
                driver.stimulate(Stimulus::Arrival(arrival));
            }
        }
    }

    /// For the process on `node`, if there is one.
    pub fn driver<'a>(
        &'a mut self,
        ground: &'a Ground,
        tapping: Option<&'a mut Tapping>,
        node: Node,
    ) -> Option<Driver<'a>> {
        let Shard { layout, network, processes, reports, meter } = self;
        let process = processes[layout.seat(node)].as_deref_mut()?;
        Some(Driver { now: network.queue.now(), node, process, ground, network, reports, meter, tapping })
    }
}
