//! A scenario's world, emulated at the edge of each real node: distance, links, cuts, the DHT's lag, and
//! slow or lying hardware.
//!
//! A sender works out when its bytes would leave its uplink, stamps them with that time on the machine's
//! monotonic clock, and writes them to the real socket at once. The receiver adds the flight and its own
//! downlink, and holds the bytes until then. So a message costs one timer however many queues it passes,
//! and the real trip through the kernel hides inside the emulated one.

mod arrivals;
mod clock;
mod departures;
mod hold;
mod lateness;
mod lock;
mod nap;
mod network;
mod node;
mod packet;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};

use arrivals::Arrivals;
use clock::instant;
pub use clock::now;
pub use lateness::Lateness;
use lateness::Stopwatch;
use lock::lock;
pub use nap::take_naps;
pub use network::{Network, Place};
pub use node::NodeEdge;
use relay_net::{NodeOptions, Timer};
use tokio::sync::watch;

use relay_lab::world::{Cut, Node};

/// What all the nodes of one process share: the world's network, a timer, and a record of its lateness.
#[derive(Clone)]
pub struct Stage(Arc<Shared>);

struct Shared {
    network: Network,
    timer: Timer,
    cuts: watch::Sender<Vec<Cut>>,
    nodes: Mutex<Vec<Weak<Arrivals>>>,
    stopwatch: Stopwatch,
}

impl Stage {
    /// A stage on the current runtime.
    pub fn new(network: Network) -> io::Result<Stage> {
        let (timer, stopwatch) = (Timer::start()?, Stopwatch::new()?);
        Ok(Stage(Arc::new(Shared {
            network,
            timer,
            cuts: Default::default(),
            nodes: Mutex::default(),
            stopwatch,
        })))
    }

    /// Puts the node that `options` will start at `place`, behind the link that they name.
    pub fn attach(&self, place: Place, options: &mut NodeOptions) -> Arc<NodeEdge> {
        nap::allow(&self.0.timer, &self.0.network, place);
        let emulated = |mbit: f32| if self.0.network.real_links { f64::INFINITY } else { mbit.into() };
        let arrivals = Arrivals::new(self.clone(), place, emulated(options.link.down_mbit));
        lock(&self.0.nodes).push(Arc::downgrade(&arrivals));
        let up_mbit = emulated(options.link.up_mbit);
        let edge = Arc::new(NodeEdge::new(self.clone(), place, options.model.clone(), up_mbit, arrivals));
        options.position_bytes = self.0.network.position_bytes;
        options.timer = Some(self.0.timer.clone());
        options.edge = Some(edge.clone());
        edge
    }

    /// These cuts, and no others, are now in force. What a healed one held back arrives, as TCP would resend it.
    pub fn set_cuts(&self, cuts: Vec<Cut>) {
        self.0.cuts.send_replace(cuts);
        lock(&self.0.nodes).iter().filter_map(Weak::upgrade).for_each(|node| node.readmit());
    }

    /// How late deliveries and batches have been, since this was last asked.
    pub fn take_lateness(&self) -> Lateness {
        self.0.stopwatch.take()
    }

    /// Only cuts need to know the node, and several hosts have none.
    fn place_at(&self, ip: IpAddr) -> Option<Place> {
        let host = self.0.network.hosts.iter().find(|host| host.0 == ip);
        host.map(|&(_, region)| Place { node: Node(0), region }).or_else(|| Place::at(ip))
    }

    fn rtt_ms(&self, from: Place, to: Place) -> f64 {
        self.0.network.rtt_ms[usize::from(from.region)][usize::from(to.region)]
    }
}

fn is_cut(cuts: &[Cut], from: Place, to: Place) -> bool {
    cuts.iter().any(|cut| cut.blocks(from.node, to.node))
}
