//! The inside of one of the lab's processes: one peer, or a crowd of clients, behind the emulated edge.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{LocalBoxStream, SelectAll};
use relay_model::Model;
use relay_net::{Client, Identity, JoinAddress, NetError, NodeOptions, Peer, PeerOptions};
use relay_protocol::{PeerEvent, Request};
use rustc_hash::FxHashMap;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{MissedTickBehavior, interval};

use super::messages::{Order, Setup};
use super::reporter::Reporter;
use super::{Error, child};
use crate::edge::{NodeEdge, Place, Stage};
use relay_lab::prices::Foul;
use relay_lab::rogue::{Rogue, StopsReading};
use relay_lab::world::{Node, NodeSpec, Observation, Session};

/// Runs one of the lab's processes, until the lab is done with it or its peer has left.
pub fn node_main() -> Result<(), Error> {
    runtime()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(Error::doing("catch SIGTERM"))?;
        let (lab, mut orders) = child::attach().map_err(Error::doing("reach the lab"))?;
        let Some(Order::Setup(setup)) = orders.next().await else { return Ok(()) };
        let mut host = Host::new(setup)?;
        let mut reporter = Reporter::new(lab);
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                order = orders.next() => match order {
                    Some(Order::Finish) | None => break,
                    Some(order) => host.obey(order, &reporter).await?,
                },
                Some(observation) = host.sessions.next() => reporter.see(observation),
                event = next_event(&mut host.served) => {
                    let (node, event) = event?;
                    let event = match event {
                        Ok(event) => event,
                        Err(foul) => break reporter.foul(node, foul),
                    };
                    reporter.see(Observation::Peer(node, event));
                    if event == PeerEvent::Left {
                        break;
                    }
                }
                _ = terminate.recv(), if host.served.is_some() => host.served().peer.leave(),
                _ = seconds.tick() => {
                    let lateness = host.stage.take_lateness();
                    if *relay_net::census::IS_ON {
                        let who = host.served.as_ref().map_or("clients", |_| "peer");
                        let at = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
                        let late = lateness.quantile_ms(0.99);
                        let line = format!("census {at:.3} {who} {} late.p99={late} {}\n", std::process::id(), relay_net::census::take());
                        std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes()).ok();
                    }
                    reporter.flush(lateness);
                    host.count_hops(&reporter).await;
                }
            }
        }
        reporter.flush(host.stage.take_lateness());
        reporter.close().await;
        Ok(())
    })
}

/// One thread is enough, and the kernel ties a child's life to the thread that started it.
pub(super) fn runtime() -> Result<tokio::runtime::Runtime, Error> {
    crate::edge::take_naps(tokio::runtime::Builder::new_current_thread().enable_all())
        .build()
        .map_err(Error::doing("start a runtime"))
}

/// Where the emulation puts a node.
pub(super) fn place(node: Node, spec: &NodeSpec) -> Place {
    Place { node, region: spec.region as u8 }
}

/// The nodes of this process.
struct Host {
    setup: Setup,
    model: Arc<Model>,
    stage: Stage,
    served: Option<Served>,
    clients: FxHashMap<Node, Client>,
    sessions: SelectAll<LocalBoxStream<'static, Observation>>,
}

struct Served {
    node: Node,
    peer: Peer,
    edge: Arc<NodeEdge>,
}

/// What the peer next tells its owner, unless it first breaks the rules of fair play.
async fn next_event(served: &mut Option<Served>) -> Result<(Node, Result<PeerEvent, Foul>), NetError> {
    let Some(Served { node, peer, edge }) = served else { return pending().await };
    tokio::select! {
        event = peer.next_event() => Ok((*node, Ok(event?))),
        foul = edge.foul() => Ok((*node, Err(foul))),
    }
}

impl Host {
    fn new(setup: Setup) -> Result<Host, Error> {
        Ok(Host {
            model: Arc::new(Model::open(&setup.model)?),
            stage: Stage::new(setup.network.clone()).map_err(Error::doing("start the emulation"))?,
            setup,
            served: None,
            clients: FxHashMap::default(),
            sessions: SelectAll::new(),
        })
    }

    async fn obey(&mut self, order: Order, reporter: &Reporter) -> Result<(), Error> {
        match order {
            Order::Serve { node, spec, listen, key } => {
                let identity = key.open()?;
                reporter.identify(node, identity.id());
                self.serve(node, &spec, listen, identity).await?;
            }
            Order::Slow(factor) => self.served().edge.set_slow(factor),
            Order::Delay(delay) => self.served().edge.set_delay(delay),
            Order::Lie(salt) => self.served().edge.set_lie(salt),
            Order::Cuts(cuts) => self.stage.set_cuts(cuts),
            Order::Ask { client, spec, session, request } => self.ask(client, &spec, session, request)?,
            Order::Attack { client, spec, vice } => {
                let (options, edge) = self.equip(client, &spec, Identity::random());
                let stop_reading = move |StopsReading| edge.stop_reading();
                tokio::spawn(relay_net::drive(options, move |config| Rogue::new(vice, config), stop_reading));
            }
            Order::Setup(_) | Order::Finish => unreachable!("these begin and end the orders"),
        }
        Ok(())
    }

    async fn count_hops(&self, reporter: &Reporter) {
        if let Some(Served { node, peer, .. }) = &self.served
            && !self.setup.network.hosts.is_empty()
            && let Some(report) = peer.monitor().report().await
        {
            reporter.count_hops(*node, report.advert.load.sessions);
        }
    }

    fn served(&mut self) -> &mut Served {
        self.served.as_mut().expect("only a peer's process is told this")
    }

    async fn serve(
        &mut self,
        node: Node,
        spec: &NodeSpec,
        listen: SocketAddr,
        identity: Identity,
    ) -> Result<(), Error> {
        let offer = spec.offer.expect("only peers are started");
        let (mut options, edge) = self.equip(node, spec, identity);
        options.link.up_mbit = offer.told_up_mbit.unwrap_or(options.link.up_mbit);
        edge.set_offer(offer);
        let options = PeerOptions {
            listen,
            // A scenario has no routers, and may start a peer while it is cut off.
            announce: Some(listen),
            cache_positions: offer.cache_positions,
            cost: offer.claimed_cost(),
            boasts: offer.boasts,
            ..PeerOptions::new(options, offer.holding)
        };
        self.served = Some(Served { node, peer: Peer::start(options).await?, edge });
        Ok(())
    }

    fn ask(
        &mut self,
        client: Node,
        spec: &NodeSpec,
        session: Session,
        request: Request,
    ) -> Result<(), Error> {
        if !self.clients.contains_key(&client) {
            let (options, _) = self.equip(client, spec, Identity::random());
            // Only the scenario says whether a request is verified, also in a run on several hosts.
            self.clients.insert(client, Client::start(options)?.verifying(Some(false)));
        }
        let events = self.clients[&client].generate(request);
        self.sessions
            .push(events.map(move |event| Observation::Session(session, event.into())).boxed_local());
        Ok(())
    }

    fn equip(&self, node: Node, spec: &NodeSpec, identity: Identity) -> (NodeOptions, Arc<NodeEdge>) {
        let others = self.setup.bootstrap.iter().filter(|contact| contact.id != identity.id());
        let join = others.cloned().map(JoinAddress).collect();
        let mut options = NodeOptions {
            identity,
            link: spec.link,
            strategy: self.setup.strategy.clone(),
            ..NodeOptions::new(self.model.clone(), join)
        };
        let edge = self.stage.attach(place(node, spec), &mut options);
        (options, edge)
    }
}
