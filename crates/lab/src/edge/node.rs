//! One node's edge, as `relay_net` sees it.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use relay_model::Model;
use relay_net::{Edge, Substream};
use relay_protocol::{Cost, Job, Message};

use super::arrivals::Arrivals;
use super::packet::{Framing, Header};
use super::stream::EdgeStream;
use super::{Place, Stage, is_cut, lock, now};
use crate::link::Uplink;
use crate::world::{Cut, skew};

/// One node's link and hardware.
pub struct NodeEdge {
    stage: Stage,
    place: Place,
    model: Arc<Model>,
    departures: Arc<Departures>,
    arrivals: Arc<Arrivals>,
    slowness: Mutex<f64>,
    lie: Mutex<Option<u32>>,
    true_cost: OnceLock<Cost>,
}

impl NodeEdge {
    pub(super) fn new(
        stage: Stage,
        place: Place,
        model: Arc<Model>,
        up_mbit: f64,
        arrivals: Arc<Arrivals>,
    ) -> NodeEdge {
        let departures = Arc::new(Departures {
            place,
            framing: Framing::on(&stage.0.network),
            uplink: Mutex::new(Uplink::new(up_mbit)),
            charge: Mutex::default(),
        });
        NodeEdge {
            stage,
            place,
            model,
            departures,
            arrivals,
            slowness: Mutex::new(1.0),
            lie: Mutex::default(),
            true_cost: OnceLock::new(),
        }
    }

    /// Its batches now take `factor` times their nominal cost.
    pub fn set_slow(&self, factor: f64) {
        *lock(&self.slowness) = factor;
    }

    /// Its batches take this long, whatever its software believes.
    pub fn set_true_cost(&self, cost: Cost) {
        self.true_cost.get_or_init(|| cost);
    }

    /// From now on, what is sent to it piles up at the senders.
    pub fn stop_reading(&self) {
        self.arrivals.is_ignored.store(true, Ordering::Relaxed);
    }

    /// With a salt, its outputs are now slightly wrong, and unlike those of any other salt.
    pub fn set_lie(&self, salt: Option<u32>) {
        *lock(&self.lie) = salt;
    }
}

impl Edge for NodeEdge {
    /// A handshake takes one round trip, and needs both directions.
    fn dial(&self, to: SocketAddr) -> BoxFuture<'static, ()> {
        let (stage, from) = (self.stage.clone(), self.place);
        let to = stage.place_at(to.ip()).expect("every node of a stage listens at its place");
        async move {
            let is_open = |cuts: &Vec<Cut>| !is_cut(cuts, from, to) && !is_cut(cuts, to, from);
            stage.0.cuts.subscribe().wait_for(is_open).await.expect("the stage holds the sender");
            stage
                .0
                .timer
                .sleep_until(Instant::now() + Duration::from_secs_f64(stage.rtt_ms(from, to) / 1e3))
                .await;
        }
        .boxed()
    }

    fn wrap(&self, stream: Substream) -> Substream {
        Substream::new(EdgeStream::new(stream, self.departures.clone(), self.arrivals.clone()))
    }

    fn weigh(&self, message: &Message) -> u32 {
        message.charged_bytes(self.stage.0.network.position_bytes)
    }

    fn charge(&self, bytes: u32) {
        *lock(&self.departures.charge) = Some(bytes);
    }

    fn dht_lag(&self) -> Duration {
        self.stage.0.network.dht_lag
    }

    fn batch(&self, jobs: &mut [Job], nominal: Duration) -> Duration {
        if let Some(salt) = *lock(&self.lie) {
            jobs.iter_mut().for_each(|job| skew(job, salt, &self.model));
        }
        self.true_cost.get().map_or(nominal, |cost| cost.of_batch(jobs)).mul_f64(*lock(&self.slowness))
    }

    fn batch_ended(&self, due: Instant) {
        self.stage.0.stopwatch.record(due);
    }
}

/// The uplink that all of a node's streams share.
pub(super) struct Departures {
    place: Place,
    pub framing: Framing,
    uplink: Mutex<Uplink>,
    /// What the next write counts for, if not its true size.
    charge: Mutex<Option<u32>>,
}

impl Departures {
    pub fn take_charge(&self) -> Option<u32> {
        lock(&self.charge).take()
    }

    pub fn depart(&self, length: u32, charged: u32) -> Header {
        Header { from: self.place, sent: lock(&self.uplink).send(now(), charged.into()), charged, length }
    }
}
