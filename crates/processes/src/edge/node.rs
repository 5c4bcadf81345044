//! One node's edge, as `relay_net` sees it.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use relay_model::Model;
use relay_net::{Busy, Edge, Substream};
use relay_protocol::{Job, Kind, Message, Stop, Work};
use tokio::sync::watch;

use super::arrivals::Arrivals;
use super::departures::Departures;
use super::hold::{Cargo, Hold};
use super::packet::Framing;
use super::stream::EdgeStream;
use super::{Place, Stage, is_cut, lock, now};
use relay_lab::link::Nanos;
use relay_lab::link::Uplink;
use relay_lab::prices::{Foul, Hardware, Tariff};
use relay_lab::world::{Cut, Offer, skew};

/// One node's link and hardware.
pub struct NodeEdge {
    stage: Stage,
    place: Place,
    model: Arc<Model>,
    departures: Arc<Departures>,
    arrivals: Arc<Arrivals>,
    tariff: Tariff,
    hardware: Mutex<Hardware>,
    /// The first breach of the rules of fair play.
    foul: watch::Sender<Option<Foul>>,
    lie: Mutex<Option<u32>>,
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
            tariff: Tariff::new(model.info(), stage.0.network.position_bytes),
            hardware: Mutex::new(Hardware::new(None, model.info().blocks)),
            foul: watch::Sender::default(),
            stage,
            place,
            model,
            departures,
            arrivals,
            lie: Mutex::default(),
        }
    }

    /// Its batches now take `factor` times their nominal cost.
    pub fn set_slow(&self, factor: f64) {
        lock(&self.hardware).slowdown = factor;
    }

    /// Makes all that is sent to the node from now on come this much later.
    pub fn set_delay(&self, delay: Nanos) {
        self.arrivals.set_delay(delay);
    }

    /// Gives a peer that has yet to start its machine. The costs and limits hold whatever its software believes.
    pub fn set_offer(&self, offer: Offer) {
        *lock(&self.hardware) = Hardware::new(Some(offer), self.model.info().blocks);
    }

    /// Ends once the node has broken the rules of fair play.
    pub async fn foul(&self) -> Foul {
        let mut fouls = self.foul.subscribe();
        let foul = fouls.wait_for(Option::is_some).await.expect("the edge holds the sender");
        foul.clone().expect("it was waited for")
    }

    fn call_foul(&self, foul: Foul) {
        self.foul.send_modify(|first| _ = first.get_or_insert(foul));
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
        self.tariff.bytes(message)
    }

    fn pads(&self) -> bool {
        self.stage.0.network.real_links
    }

    fn emulates_links(&self) -> bool {
        !self.stage.0.network.real_links
    }

    fn charge(&self, bytes: u32, kind: Kind) {
        *lock(&self.departures.charge) = Some((bytes, Cargo::of(kind)));
    }

    /// The time for which rows were held is part of their wait for a batch.
    fn received(&self, message: &mut Message) {
        if let Message::Inputs { spent, .. } = message {
            spent.queue_ms += self.arrivals.last_held.load(Ordering::Relaxed) as f32 / 1e6;
        }
    }

    fn set_busy(&self, busy: Option<Busy>) {
        // Several hosts are there to show what real machines do.
        let busy = busy.filter(|_| self.stage.0.network.hosts.is_empty());
        self.arrivals.set_hold(busy.map(Hold::during).unwrap_or_default());
    }

    fn end_busy(&self) -> bool {
        self.arrivals.end_hold()
    }

    fn dht_lag(&self) -> Duration {
        self.stage.0.network.dht_lag
    }

    fn work(&self, work: &Work, _nominal: Duration) -> Duration {
        lock(&self.hardware).charge(work).unwrap_or_else(|foul| {
            self.call_foul(foul);
            Duration::ZERO
        })
    }

    fn saved_activations(&self, count: &dyn Fn() -> u64) {
        lock(&self.hardware).check_saved(now(), count).unwrap_or_else(|foul| self.call_foul(foul));
    }

    fn stop(&self, jobs: &[Job], elapsed: Duration, _nominal: Stop) -> Stop {
        lock(&self.hardware).stop(jobs, elapsed)
    }

    fn batch(&self, jobs: &mut [Job]) {
        if let Some(salt) = *lock(&self.lie) {
            jobs.iter_mut().for_each(|job| skew(job, salt, &self.model));
        }
    }

    fn batch_ended(&self, due: Instant) {
        self.stage.0.stopwatch.record(due);
    }
}
