//! The emulation charges what `docs/SCENARIOS.md` says. A busy machine makes things late, never early, so
//! each test takes off the lateness that the stage itself recorded, or checks only order and lower bounds.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::{AsyncReadExt, AsyncWriteExt, FutureExt, StreamExt};
use relay_model::{Model, ModelSpec, Reference, Sampling};
use relay_net::{Busy, Client, Edge, Peer, PeerOptions, Substream};
use relay_protocol::{
    Cost, Holding, Kind, Link, Message, PeerEvent, ReplicaId, Request, Rows, SessionEvent, SessionId, Span,
    Spent,
};
use tokio_util::compat::TokioAsyncReadCompatExt;

use super::*;
use relay_lab::world::Offer;

const CACHE_POSITIONS: u32 = 100;
/// Takes 100 ms at 10 Mbit/s.
const BYTES: u32 = 125_000;

struct World {
    stage: Stage,
    model: Arc<Model>,
    nodes: u32,
}

impl World {
    /// Two regions, 200 ms apart and 20 ms across.
    fn new(jitter: f64, dht_lag: Duration) -> World {
        let rtt_ms = vec![vec![20.0, 200.0], vec![200.0, 20.0]];
        let stage =
            Stage::new(Network { rtt_ms, jitter, dht_lag, position_bytes: BYTES, ..Network::default() })
                .unwrap();
        World { stage, model: Arc::new(Model::open(&ModelSpec::Hashed(4)).unwrap()), nodes: 0 }
    }

    fn attach(&mut self, region: u8, up_mbit: f32, down_mbit: f32) -> (Arc<NodeEdge>, NodeOptions, Place) {
        self.nodes += 1;
        let place = Place { node: Node(self.nodes), region };
        let mut options = NodeOptions::new(self.model.clone(), Vec::new());
        options.link = Link { up_mbit, down_mbit };
        (self.stage.attach(place, &mut options), options, place)
    }

    fn edge(&mut self, region: u8, up_mbit: f32, down_mbit: f32) -> Arc<NodeEdge> {
        self.attach(region, up_mbit, down_mbit).0
    }

    /// A peer with the whole model, and a client beside it. The peer is told neither its cost nor how small its cache is.
    async fn swarm(&mut self, cost: Cost, up_mbit: f32) -> (Peer, Arc<NodeEdge>, Client) {
        let (edge, node, place) = self.attach(0, up_mbit, 1e3);
        edge.set_offer(offer(cost));
        let mut options = PeerOptions::new(node, offer(cost).holding);
        options.listen = (place.ip(), 0).into();
        let mut peer = Peer::start(options).await.unwrap();
        while !matches!(peer.next_event().await.unwrap(), PeerEvent::Serving(_)) {}
        let (_, mut options, _) = self.attach(0, 1e3, 1e3);
        options.join.push(peer.address().clone());
        (peer, edge, Client::start(options).unwrap())
    }

    /// Asserts that `expected_ms` have passed since `start`, or as much more as the machine was late.
    fn assert_took(&self, start: Instant, expected_ms: f64) {
        let (took, late) = (elapsed_ms(start), self.stage.take_lateness().quantile_ms(1.0));
        assert!(took >= expected_ms && took - late < expected_ms + 45.0, "{took} ms, {late} of them late");
    }
}

fn offer(cost: Cost) -> Offer {
    let holding = Holding::Pinned(Span::new(0, 4));
    Offer { holding, cache_positions: CACHE_POSITIONS, cost, load_s: 0.0, boasts: false, told_up_mbit: None }
}

fn elapsed_ms(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1e3
}

fn connect(a: &NodeEdge, b: &NodeEdge) -> (Substream, Substream) {
    let (near, far) = tokio::io::duplex(1 << 16);
    (a.wrap(Substream::new(near.compat())), b.wrap(Substream::new(far.compat())))
}

async fn send(edge: &NodeEdge, stream: &mut Substream, byte: u8, charged: u32) {
    edge.charge(charged, Kind::Control);
    stream.write_all(&[byte]).await.unwrap();
}

/// `None` at the stream's end.
async fn receive(stream: &mut Substream) -> Option<u8> {
    let mut byte = [0];
    (stream.read(&mut byte).await.unwrap() == 1).then_some(byte[0])
}

async fn generate(client: &Client, tokens: u32) -> (Vec<Instant>, SessionEvent) {
    let mut session = client.generate(Request::new(vec![1], tokens, Sampling::default()));
    let mut times = Vec::new();
    loop {
        match session.next().await.unwrap() {
            SessionEvent::Token { .. } => times.push(Instant::now()),
            end @ (SessionEvent::Done(_) | SessionEvent::Failed(_)) => return (times, end),
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_message_pays_half_the_round_trip_and_the_slower_link() {
    let mut world = World::new(0.0, Duration::ZERO);
    for (up, down) in [(10.0, 20.0), (20.0, 10.0)] {
        let (a, b) = (world.edge(0, up, 1e3), world.edge(1, 1e3, down));
        let ((mut from, mut to), start) = (connect(&a, &b), Instant::now());
        send(&a, &mut from, 7, BYTES).await;
        assert_eq!(receive(&mut to).await, Some(7));
        world.assert_took(start, 100.0 + 100.0);
    }
}

#[tokio::test]
async fn all_connections_share_the_uplink_and_the_downlink() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (hub, spokes) = (world.edge(0, 10.0, 10.0), [(); 3].map(|()| world.edge(0, 1e3, 1e3)));
    let (mut inner, mut outer): (Vec<_>, Vec<_>) = spokes.iter().map(|spoke| connect(&hub, spoke)).unzip();

    let start = Instant::now();
    for stream in &mut inner {
        send(&hub, stream, 1, BYTES).await;
    }
    futures::future::join_all(outer.iter_mut().map(receive)).await;
    world.assert_took(start, 10.0 + 300.0);

    let start = Instant::now();
    for (spoke, stream) in spokes.iter().zip(&mut outer) {
        send(spoke, stream, 2, BYTES).await;
    }
    futures::future::join_all(inner.iter_mut().map(receive)).await;
    world.assert_took(start, 10.0 + 300.0);
}

/// A stream to a peer that is busy for an hour, on which a row has been sent, and when that was.
async fn row_for_a_busy_peer(world: &mut World) -> (Arc<NodeEdge>, Substream, Substream, Instant) {
    let (a, b) = (world.edge(0, 1e3, 1e3), world.edge(0, 1e3, 1e3));
    let ((mut from, to), start) = (connect(&a, &b), Instant::now());
    b.set_busy(Some(Busy { since: start, steps_wait_from: start, until: start + Duration::from_secs(3600) }));
    a.charge(1, Kind::Replay);
    from.write_all(&[7]).await.unwrap();
    (b, from, to, start)
}

#[tokio::test]
async fn rows_wait_for_a_batch_but_not_for_long_and_count_that_as_queueing() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (peer, _from, mut to, start) = row_for_a_busy_peer(&mut world).await;
    assert_eq!(receive(&mut to).await, Some(7));
    world.assert_took(start, 10.0 + 30.0);

    let rows = Rows {
        start: 0,
        prefixes: Default::default(),
        values: Default::default(),
        hash: Default::default(),
        drafts: 0,
    };
    let to = ReplicaId { session: SessionId(0), epoch: 0, nonce: 0 };
    let mut message = Message::Inputs { to, serial: 0, rows, spent: Spent::default() };
    peer.received(&mut message);
    assert!(matches!(message, Message::Inputs { spent: Spent { queue_ms: 30.0, .. }, .. }));
}

#[tokio::test]
async fn rows_that_have_waited_are_read_before_the_batch_is_answered() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (peer, _from, mut to, _) = row_for_a_busy_peer(&mut world).await;
    assert!(receive(&mut to).now_or_never().is_none());
    // The timer's task gets no turn.
    std::thread::sleep(Duration::from_millis(11));
    assert_eq!([peer.end_busy(), peer.end_busy()], [true, false]);
    assert_eq!(receive(&mut to).now_or_never(), Some(Some(7)));
}

#[tokio::test]
async fn jitter_stretches_delays_but_keeps_order() {
    let mut world = World::new(1.0, Duration::ZERO);
    let (a, b) = (world.edge(0, 1e3, 1e3), world.edge(1, 1e3, 1e3));
    let ((mut from, mut to), start) = (connect(&a, &b), Instant::now());
    for byte in 0..=255 {
        send(&a, &mut from, byte, 1).await;
    }
    for byte in 0..=255 {
        assert_eq!(receive(&mut to).await, Some(byte));
    }
    // The odds that none of 256 draws is in the top tenth are 2 in 10^12.
    world.assert_took(start, 190.0);
}

#[tokio::test]
async fn a_crash_loses_what_had_not_left_and_is_heard_of_after_the_delay() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (a, b) = (world.edge(0, 10.0, 1e3), world.edge(1, 1e3, 1e3));
    let (mut from, mut to) = connect(&a, &b);
    send(&a, &mut from, 1, 0).await;
    send(&a, &mut from, 2, 1000 * BYTES).await;
    let start = Instant::now();
    drop(from);
    assert_eq!([receive(&mut to).await, receive(&mut to).await], [Some(1), None]);
    world.assert_took(start, 100.0);
}

#[tokio::test]
async fn a_one_way_cut_is_silent_outwards_until_it_heals() {
    let mut world = World::new(0.0, Duration::ZERO);
    let ((inside, _, place), outside) = (world.attach(0, 1e3, 1e3), world.edge(0, 1e3, 1e3));
    let (mut within, mut without) = connect(&inside, &outside);
    world.stage.set_cuts(vec![Cut { inside: vec![place.node], one_way: true }]);

    send(&inside, &mut within, 1, 1).await;
    let mut dial = outside.dial(SocketAddr::from((place.ip(), 1)));
    for byte in 0..5 {
        assert!(receive(&mut without).now_or_never().is_none() && (&mut dial).now_or_never().is_none());
        send(&outside, &mut without, byte, 1).await;
        assert_eq!(receive(&mut within).await, Some(byte));
    }

    world.stage.set_cuts(Vec::new());
    let start = Instant::now();
    dial.await;
    assert!(elapsed_ms(start) >= 20.0, "a dial takes a round trip");
    assert_eq!(receive(&mut without).await, Some(1));
}

#[tokio::test]
async fn tokens_pay_for_compute_and_for_charged_positions() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (_peer, edge, client) =
        world.swarm(Cost { step_ms: 2.0, position_ms: 3.0, context_ms: 0.0 }, 1e3).await;
    edge.set_slow(5.0);
    let start = Instant::now();
    assert_eq!(generate(&client, 4).await.0.len(), 4);
    assert!(elapsed_ms(start) >= 4.0 * 5.0 * 4.0 * (2.0 + 3.0));

    let (_peer, _, client) = world.swarm(Cost::default(), 10.0).await;
    let start = Instant::now();
    assert_eq!(generate(&client, 6).await.0.len(), 6);
    assert!(elapsed_ms(start) >= 6.0 * 100.0);
}

#[tokio::test]
async fn a_peer_that_caches_more_than_it_has_room_for_is_caught() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (_peer, edge, client) = world.swarm(Cost::default(), 1e3).await;
    generate(&client, CACHE_POSITIONS / 2).await;
    assert_eq!(edge.foul().now_or_never(), None);
    generate(&client, 2 * CACHE_POSITIONS).await;
    assert!(edge.foul().now_or_never().unwrap().to_string().contains("with room for 100"));
}

#[tokio::test]
async fn a_peer_that_saves_more_activations_than_it_has_room_for_is_caught() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (_peer, edge, client) = world.swarm(Cost::default(), 1e3).await;
    generate(&client, CACHE_POSITIONS / 2).await;
    assert_eq!(edge.foul().now_or_never(), None);
    // An honest peer fills its cache first, so its machine is swapped for a smaller one while it keeps that session.
    edge.set_offer(Offer { cache_positions: 1, ..offer(Cost::default()) });
    let foul = tokio::time::timeout(Duration::from_secs(30), edge.foul()).await.expect("no foul was called");
    assert!(foul.to_string().ends_with("activations, and may keep 2"), "{foul}");
}

#[tokio::test]
async fn a_lie_changes_the_digest() {
    let mut world = World::new(0.0, Duration::ZERO);
    let (_peer, edge, client) = world.swarm(Cost::default(), 1e3).await;
    let truth = Reference::new(world.model.clone()).unwrap().run(&[1], &Sampling::default(), 3).digest;
    assert_eq!(generate(&client, 3).await.1, SessionEvent::Done(truth));
    edge.set_lie(Some(1));
    assert_ne!(generate(&client, 3).await.1, SessionEvent::Done(truth));
}
