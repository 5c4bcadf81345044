//! A scenario's world, emulated at the edge of each real node: distance, links, cuts, the DHT's lag, and
//! slow or lying hardware.
//!
//! A sender works out when its bytes would leave its uplink, stamps them with that time on the machine's
//! monotonic clock, and writes them to the real socket at once. The receiver adds the flight and its own
//! downlink, and holds the bytes until then. So a message costs one timer however many queues it passes,
//! and the real trip through the kernel hides inside the emulated one.

mod arrivals;
mod lateness;
mod nap;
mod node;
mod packet;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use arrivals::Arrivals;
pub use lateness::Lateness;
use lateness::Stopwatch;
pub use nap::nap;
use nix::time::{ClockId, clock_gettime};
pub use node::NodeEdge;
use relay_net::{NodeOptions, Timer};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::link::Nanos;
use crate::world::{Cut, Node};

/// What lies between the nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Network {
    /// The round trip between two regions.
    pub rtt_ms: Vec<Vec<f64>>,
    /// Each delay is stretched by up to this share.
    pub jitter: f64,
    /// How long a write to the DHT takes to show.
    pub dht_lag: Duration,
    /// What one position's activation is charged.
    pub position_bytes: u32,
    /// Each host's address and region, if there are several. They share no clock, so stamps then count from
    /// the write, and the real trip is added to the emulated one.
    pub hosts: Vec<(IpAddr, u8)>,
    /// Messages are padded to their charged size, and links are not emulated.
    pub real_links: bool,
}

/// Who and where a node is, in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// As cuts name it.
    pub node: Node,
    /// An index into [`Network::rtt_ms`].
    pub region: u8,
}

impl Place {
    /// The loopback address that the node must listen on. It tells a dialer's edge where the dial goes.
    pub fn ip(self) -> Ipv4Addr {
        let [.., high, low] = self.node.0.to_be_bytes();
        Ipv4Addr::new(127, 1 + self.region, high, low)
    }

    fn at(ip: IpAddr) -> Option<Place> {
        let IpAddr::V4(ip) = ip else { return None };
        let [_, region, high, low] = ip.octets();
        Some(Place { node: Node(u32::from_be_bytes([0, 0, high, low])), region: region.checked_sub(1)? })
    }
}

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
        nap::allow(timer.clone(), &network);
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

/// One moment on two faces of the same clock. An `Instant` cannot be sent to another process.
static ORIGIN: LazyLock<(Instant, Nanos)> = LazyLock::new(|| {
    let read = || {
        let before = Instant::now();
        let nanos = Duration::from(clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock"));
        (before.elapsed(), (before, nanos.as_nanos() as Nanos))
    };
    // The process may be preempted between two readings, but hardly in each of several tries.
    (0..4).map(|_| read()).min().expect("it tried").1
});

/// The machine's monotonic clock, which all its processes share.
pub fn now() -> Nanos {
    ORIGIN.1 + ORIGIN.0.elapsed().as_nanos() as Nanos
}

fn instant(at: Nanos) -> Instant {
    ORIGIN.0 + Duration::from_nanos(at.saturating_sub(ORIGIN.1))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the edge does not outlive a panic")
}
