//! What the driver owes any state machine, shown with one that only does as it is told.

mod buckets;
mod circuits;
mod coded_rows;
mod costs;
#[cfg(target_os = "linux")]
mod heals;
mod lossy;
mod parting;
mod recovery;
mod silent;
mod strangers;
mod surplus;

use std::future::poll_fn;
use std::sync::Arc;

use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
use libp2p::kad::Mode;
use libp2p::swarm::dial_opts::DialOpts;
use relay_model::{Model, ModelSpec};
use relay_protocol::{Advert, DhtKey, Holding, Message, NodeId, PeerConfig, Shard, Span};

use super::*;
use crate::address::{dialable, peer_id};
use crate::behaviour::swarm;
use crate::peer::listen;
use crate::wire::{Opener, Outbox};
use crate::{Edge, Identity, JoinAddress, Substream, transport};

#[derive(Default)]
struct Puppet {
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output<()>>,
    /// How long it takes over each input, and for how long it has been told that it was busy.
    work: Duration,
    busy: Duration,
}

impl Machine for Puppet {
    type Event = ();

    fn handle(&mut self, _: Time, input: Input) {
        std::thread::sleep(self.work);
        self.inputs.push_back(input);
    }

    fn on_busy(&mut self, time: Duration) {
        self.busy += time;
    }

    fn poll_output(&mut self) -> Option<Output<()>> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Time> {
        None
    }
}

/// An edge that changes nothing but the DHT's lag.
struct Lag(Duration);

impl Edge for Lag {
    fn wrap(&self, stream: Substream) -> Substream {
        stream
    }
    fn dht_lag(&self) -> Duration {
        self.0
    }
}

/// Nodes that all join through the first one still alive. The test's task drives them.
#[derive(Default)]
struct TestSwarm {
    nodes: Vec<Option<Node<Puppet>>>,
    adverts: Vec<Advert>,
    lag: Duration,
    /// Of the nodes that are added, if not a new one for each.
    identity: Option<Identity>,
    /// The shard whose DHT key is written and read, if not the whole swarm.
    shard: Option<Shard>,
    /// Where they listen, if not on loopback.
    far: Option<SocketAddr>,
    /// Whether a client gets a client's behaviours, and not a peer's.
    has_real_clients: bool,
}

impl TestSwarm {
    async fn add(&mut self) -> usize {
        self.add_as(Reachability::Reachable).await
    }

    async fn add_as(&mut self, reachability: Reachability) -> usize {
        let first = self.nodes.iter().position(Option::is_some);
        let join = first.map(|first| JoinAddress(self.adverts[first].contact.clone()));
        let model = Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap());
        let mut options = NodeOptions::new(model, join.into_iter().collect());
        options.identity = self.identity.clone().unwrap_or(options.identity);
        options.edge = Some(Arc::new(Lag(self.lag)));
        let is_client = matches!(reachability, Reachability::Client { .. });
        let mut swarm =
            swarm(&options, if is_client && self.has_real_clients { Mode::Client } else { Mode::Server });
        let socket = listen(&mut swarm, self.far.unwrap_or(([127, 0, 0, 1], 0).into())).await.unwrap();
        let config = PeerConfig {
            node: options.config(),
            address: JoinAddress::new(options.identity.id(), socket).0.address,
            holding: Holding::Pinned(Span::new(0, 8)),
            cache_positions: 1,
            cost: Default::default(),
            stride: 1,
            started_ms: 0,
            has_run_before: false,
        };
        self.adverts.push(Advert::clone(relay_protocol::Peer::new(Time::ZERO, config).advert()));
        self.nodes.push(Some(
            Node::new(Puppet::default(), swarm, options, Some(socket), reachability, Default::default())
                .unwrap(),
        ));
        self.nodes.len() - 1
    }

    async fn of(nodes: usize, lag: Duration) -> TestSwarm {
        let mut test_swarm = TestSwarm { lag, ..TestSwarm::default() };
        for _ in 0..nodes {
            let node = test_swarm.add().await;
            test_swarm.lookup(node).await;
        }
        test_swarm
    }

    fn dht_key(&self) -> DhtKey {
        DhtKey { shard: self.shard.unwrap_or(Shard::ALL), number: 0 }
    }

    fn node(&mut self, node: usize) -> &mut Node<Puppet> {
        self.nodes[node].as_mut().unwrap()
    }

    fn id(&self, node: usize) -> NodeId {
        self.adverts[node].contact.id
    }

    async fn until<T>(&mut self, mut done: impl FnMut(&mut TestSwarm, &mut Context<'_>) -> Option<T>) -> T {
        let run = poll_fn(|cx| {
            self.nodes.iter_mut().flatten().for_each(|node| node.drive(cx).unwrap());
            done(self, cx).map_or(Poll::Pending, Poll::Ready)
        });
        tokio::time::timeout(Duration::from_secs(30), run).await.expect("it never happened")
    }

    async fn run_for(&mut self, time: Duration) {
        let mut pause = Box::pin(tokio::time::sleep(time));
        self.until(|_, cx| pause.poll_unpin(cx).is_ready().then_some(())).await;
    }

    async fn with_a_client() -> TestSwarm {
        let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
        test_swarm.add_as(Reachability::Client { has_port: false }).await;
        test_swarm
    }

    async fn input(&mut self, node: usize) -> Input {
        self.until(|test_swarm, _| test_swarm.node(node).machine.inputs.pop_front()).await
    }

    fn send(&mut self, from: usize, to: usize, stamp: u64) {
        let (to, address) = (self.id(to), Some(self.adverts[to].contact.address.clone()));
        let message = Message::Ping { stamp, advert: None };
        self.node(from).machine.outputs.push_back(Output::Send { to, address, message });
    }

    async fn receive(&mut self, node: usize) -> u64 {
        match self.input(node).await {
            Input::Message { message: Message::Ping { stamp, .. }, .. } => stamp,
            other => panic!("{other:?}"),
        }
    }

    /// `node` signs and files the advert of `owner`.
    async fn announce(&mut self, node: usize, owner: usize, version: u64) {
        let advert = Arc::new(Advert { version, ..self.adverts[owner].clone() });
        let dht_key = self.dht_key();
        self.node(node).machine.outputs.push_back(Output::Announce { dht_key, advert });
        self.until(|test_swarm, _| (!test_swarm.node(node).dht.is_announcing()).then_some(())).await;
    }

    /// The versions of the adverts that `node` finds, in order.
    async fn lookup(&mut self, node: usize) -> Vec<u64> {
        let dht_key = self.dht_key();
        self.node(node).machine.outputs.push_back(Output::Lookup(dht_key));
        let Input::Found { adverts: Some(adverts), .. } = self.input(node).await else { panic!("no answer") };
        let mut versions: Vec<u64> = adverts.iter().map(|advert| advert.version).collect();
        versions.sort();
        versions
    }

    async fn until_found(&mut self, node: usize, versions: &[u64]) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while self.lookup(node).await != versions {
            assert!(Instant::now() < deadline, "{versions:?} never showed");
        }
    }
}

#[tokio::test]
async fn messages_keep_their_order_though_both_sides_dial_at_once() {
    let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
    let (a, b) = (test_swarm.add().await, test_swarm.add().await);
    for stamp in 0..2000 {
        test_swarm.send(a, b, stamp);
        test_swarm.send(b, a, stamp);
    }
    for stamp in 0..2000 {
        assert_eq!([test_swarm.receive(a).await, test_swarm.receive(b).await], [stamp; 2]);
    }
}

#[tokio::test]
async fn a_connection_that_falls_behind_is_backpressured_until_it_catches_up() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    test_swarm.send(1, 0, 0);
    test_swarm.receive(0).await;
    (1..20_000).for_each(|stamp| test_swarm.send(1, 0, stamp));

    assert!(matches!(test_swarm.input(1).await, Input::Backpressured(node) if node == test_swarm.id(0)));
    assert!(matches!(test_swarm.input(1).await, Input::Drained(node) if node == test_swarm.id(0)));
    for stamp in 1..20_000 {
        assert_eq!(test_swarm.receive(0).await, stamp);
    }
}

#[tokio::test]
async fn an_idle_close_is_no_loss_but_a_reset_and_a_failed_dial_are() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    test_swarm.send(1, 0, 1);
    assert_eq!(test_swarm.receive(0).await, 1);

    // This message crosses the bye.
    test_swarm.send(0, 1, 2);
    for seconds in [0, 90] {
        test_swarm.node(1).wire.sweep(Instant::now() + Duration::from_secs(seconds), false);
    }
    assert_eq!(test_swarm.receive(1).await, 2);
    test_swarm.until(|test_swarm, _| test_swarm.node(1).wire.is_closed().then_some(())).await;
    test_swarm
        .until(|test_swarm, _| (test_swarm.node(1).swarm.connected_peers().count() == 0).then_some(()))
        .await;
    test_swarm.send(1, 0, 3);
    assert_eq!(test_swarm.receive(0).await, 3);
    assert!(test_swarm.node(1).machine.inputs.is_empty());

    test_swarm.nodes[0] = None;
    assert!(matches!(test_swarm.input(1).await, Input::Lost(node) if node == test_swarm.id(0)));
    test_swarm.send(1, 0, 4);
    assert!(matches!(test_swarm.input(1).await, Input::Lost(node) if node == test_swarm.id(0)));
}

#[tokio::test]
async fn a_bad_frame_costs_only_its_own_connection() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    let mut unintroduced = Vec::new();
    let mut outbox = Outbox::default();
    outbox.push(&crate::wire::Frame::Message(Message::Ping { stamp: 9, advert: None }), None).unwrap();
    poll_fn(|cx| outbox.poll_write(cx, &mut unintroduced, None)).await.unwrap();

    for bytes in [vec![3, 0, 0, 0, 0xff, 0xff, 0xff], vec![0xff; 4], unintroduced] {
        let contact = test_swarm.adverts[0].contact.clone();
        let mut vandal = Box::pin(async move {
            let mut swarm = transport::swarm(&Identity::random(), None, None, Opener::new(crate::PROTOCOL));
            let addresses = dialable(&contact.address).into_iter().collect();
            swarm.dial(DialOpts::peer_id(peer_id(contact.id)).addresses(addresses).build()).unwrap();
            let mut stream = loop {
                if let SwarmEvent::Behaviour(opened) = swarm.select_next_some().await {
                    break opened.stream;
                }
            };
            stream.write_all(&bytes).await.unwrap();
            let _ = stream.read_to_end(&mut Vec::new()).await;
        });
        test_swarm.until(|_, cx| vandal.poll_unpin(cx).is_ready().then_some(())).await;
        test_swarm.send(1, 0, 1);
        assert_eq!(test_swarm.receive(0).await, 1);
    }
}

#[tokio::test]
async fn a_connection_ends_once_it_has_brought_more_filler_than_any_probe() {
    const PIECE_BYTES: usize = 512 << 10;
    let mut test_swarm = TestSwarm::with_a_client().await;
    let mut taken = 0;
    loop {
        let (to, address) = (test_swarm.id(0), Some(test_swarm.adverts[0].contact.address.clone()));
        let message = Message::Filler(vec![0; PIECE_BYTES]);
        test_swarm.node(1).machine.outputs.push_back(Output::Send { to, address, message });
        let Input::Message { .. } = test_swarm.input(0).await else { break };
        taken += PIECE_BYTES as u64;
        assert!(taken <= relay_protocol::most_filler_bytes(Duration::from_secs(600)));
    }
    assert!(taken >= relay_protocol::most_filler_bytes(Duration::ZERO));
}

#[tokio::test]
async fn a_dht_key_merges_the_newest_advert_of_each_writer_and_no_forgery() {
    let mut test_swarm = TestSwarm::of(30, Duration::ZERO).await;
    for (node, owner, version) in [(1, 1, 10), (2, 2, 21), (2, 2, 20), (1, 1, 11), (3, 4, 99)] {
        test_swarm.announce(node, owner, version).await;
    }
    for node in 5..30 {
        assert_eq!(test_swarm.lookup(node).await, [11, 21]);
    }
}

#[tokio::test]
async fn a_shard_has_dht_keys_of_its_own_on_which_no_outsider_can_write() {
    let mut test_swarm = TestSwarm::of(4, Duration::ZERO).await;
    test_swarm.announce(1, 1, 1).await;
    let shard = Shard::of(test_swarm.id(2), 16);
    test_swarm.shard = Some(shard);
    let outsider = [0, 1].into_iter().find(|&node| !shard.contains(test_swarm.id(node))).unwrap();
    test_swarm.announce(outsider, outsider, 9).await;
    test_swarm.announce(2, 2, 2).await;
    test_swarm.until_found(3, &[2]).await;
    test_swarm.shard = None;
    assert_eq!(test_swarm.lookup(3).await, [1]);
}

#[tokio::test]
async fn a_new_replica_catches_up_so_that_adverts_outlive_the_old_ones() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    test_swarm.announce(1, 1, 5).await;
    let heir = test_swarm.add().await;
    test_swarm.until(|test_swarm, _| test_swarm.node(heir).dht.is_settled().then_some(())).await;
    (test_swarm.nodes[0], test_swarm.nodes[1]) = (None, None);

    let reader = test_swarm.add().await;
    assert_eq!(test_swarm.lookup(reader).await, [5]);
}

#[tokio::test]
async fn a_lagging_write_shows_late_and_the_old_advert_until_then() {
    let lag = Duration::from_millis(500);
    let mut test_swarm = TestSwarm::of(3, lag).await;
    test_swarm.announce(1, 1, 1).await;
    test_swarm.until_found(2, &[1]).await;

    let written = Instant::now();
    test_swarm.announce(1, 1, 2).await;
    while test_swarm.lookup(2).await == [1] {}
    assert!(written.elapsed() >= lag);
    assert_eq!(test_swarm.lookup(2).await, [2]);
}

#[tokio::test]
async fn readers_that_stop_are_dropped_once_too_much_waits_for_them_all() {
    let mut test_swarm = TestSwarm::of(5, Duration::ZERO).await;
    for reader in 1..5 {
        test_swarm.send(reader, 0, 1);
        test_swarm.receive(0).await;
    }
    let deaf = [2, 3, 4].map(|reader| (test_swarm.id(reader), test_swarm.nodes[reader].take()));
    let news = relay_protocol::GossipEntry {
        advert: Arc::new(test_swarm.adverts[0].clone()),
        age_s: 0,
        down_for_ms: None,
    };
    let message = Message::Gossip(vec![news; 3000]);
    // Each is sent less than one connection may hold.
    for _ in 0..(56 << 20) / message.wire_bytes(0) {
        for (to, _) in &deaf {
            let send = Output::Send { to: *to, address: None, message: message.clone() };
            test_swarm.node(0).machine.outputs.push_back(send);
        }
    }
    for (id, _) in &deaf {
        assert!(
            matches!(test_swarm.input(0).await, Input::Backpressured(backpressured) if backpressured == *id)
        );
    }
    assert!(matches!(test_swarm.input(0).await, Input::Lost(lost) if deaf.iter().any(|(id, _)| *id == lost)));
    test_swarm.send(0, 1, 2);
    assert_eq!(test_swarm.receive(1).await, 2);
}

#[tokio::test]
async fn a_machine_is_told_how_long_it_has_kept_the_sockets_waiting() {
    let (mut test_swarm, work) = (TestSwarm::with_a_client().await, Duration::from_millis(200));
    (test_swarm.node(0).machine.work, test_swarm.node(0).machine.busy) = (work, Duration::ZERO);
    test_swarm.send(1, 0, 1);
    test_swarm.receive(0).await;
    assert!(test_swarm.node(0).machine.busy >= work);
}
