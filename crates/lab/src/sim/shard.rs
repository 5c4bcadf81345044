//! A share of the nodes, with a clock of its own.
//!
//! No message takes less than half the shortest round trip. So within a window of that length nothing that
//! one shard does can reach another, and all may run at once, on as many cores as there are.

use super::driver::{Driver, Report};
use super::ground::Ground;
use super::layout::Layout;
use super::meter::Meter;
use super::network::Network;
use super::process::{Alarm, Payload, Process, Stimulus};
use super::tap::Tapping;
use crate::link::Nanos;
use crate::world::Node;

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
