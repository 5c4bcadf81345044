//! Strangers who try to take a node's memory, files or log, or to aim its dials at others.

use std::sync::atomic::{AtomicUsize, Ordering};

use libp2p::Multiaddr;
use prost::Message as _;
use relay_protocol::Contact;
use tokio::net::TcpListener;

use super::*;
use crate::dht::{Closer, DHT_PROTOCOL};
use crate::requests::send;
use crate::transport::stranger::{Stranger, Stream, pose_as_peer, say};
use crate::wire::{Frame, PROTOCOL};

impl TestSwarm {
    pub(super) async fn during<T>(&mut self, story: impl Future<Output = T>) -> T {
        let mut story = Box::pin(story);
        self.until(|_, cx| if let Poll::Ready(end) = story.poll_unpin(cx) { Some(end) } else { None }).await
    }

    async fn alone() -> (TestSwarm, Contact) {
        let test_swarm = TestSwarm::of(1, Duration::ZERO).await;
        let contact = test_swarm.adverts[0].contact.clone();
        (test_swarm, contact)
    }
}

pub(super) fn hello(listens: Option<SocketAddr>) -> Hello {
    Hello {
        model: Some(Model::open(&ModelSpec::Hashed(8)).unwrap().info().clone()),
        listens,
        caller_port: None,
        reads_coded: false,
    }
}

/// An address that hangs up on all callers, and how many there have been.
pub(super) async fn third_party() -> (SocketAddr, Arc<AtomicUsize>) {
    let (listener, calls) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicUsize>::default());
    let (socket, counted) = (listener.local_addr().unwrap(), calls.clone());
    tokio::spawn(async move {
        while let Ok(_call) = listener.accept().await {
            counted.fetch_add(1, Ordering::Relaxed);
        }
    });
    (socket, calls)
}

async fn rest_of(mut stream: Stream) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = stream.read_to_end(&mut bytes).await;
    bytes
}

fn find_node() -> dht::Message {
    dht::Message { kind: dht::Message::FIND_NODE, key: b"any".to_vec(), ..Default::default() }
}

#[tokio::test]
async fn a_large_dht_request_is_refused_by_its_length_alone() {
    let (mut test_swarm, contact) = TestSwarm::alone().await;
    let story = async {
        let mut stranger = Stranger::dial(&Identity::random(), &contact).await;
        let mut stream = stranger.open(DHT_PROTOCOL).await;
        let request = dht::Message { key: vec![0; 4096], ..find_node() }.encode_length_delimited_to_vec();
        stream.write_all(&request).await.unwrap();
        rest_of(stream).await
    };
    assert!(test_swarm.during(story).await.is_empty());
}

#[tokio::test]
async fn dht_answers_that_nobody_reads_make_way() {
    const ANSWER_BYTES: usize = 1 << 20;
    let identity = Identity::random();
    let mut server = transport::swarm(&identity, None, None, dht::Server::new(true));
    server.listen_on(multiaddr(([127, 0, 0, 1], 0).into())).unwrap();
    let SwarmEvent::NewListenAddr { address, .. } = server.select_next_some().await else { panic!() };
    let contact = JoinAddress::new(identity.id(), crate::address::socket_of(&address).unwrap()).0;
    let ask = async {
        let (mut stranger, mut streams) = (Stranger::dial(&Identity::random(), &contact).await, Vec::new());
        for _ in 0..64 {
            streams.push(stranger.open(DHT_PROTOCOL).await);
            send(streams.last_mut().unwrap(), find_node()).await.unwrap();
        }
        (stranger, streams)
    };
    let answer = async {
        let mut answered = 0;
        while answered < 64 {
            if let SwarmEvent::Behaviour(request) = server.select_next_some().await {
                let answer = dht::Message { key: vec![0; ANSWER_BYTES], ..find_node() };
                server.behaviour().send(request.asker, request.source, answer);
                answered += 1;
            }
        }
    };
    let ((_stranger, streams), ()) = tokio::join!(ask, answer);
    let answers = futures::future::join_all(streams.into_iter().map(rest_of)).await;
    assert_eq!(answers.iter().filter(|answer| answer.len() > ANSWER_BYTES).count(), 31);
}

#[tokio::test]
async fn unfinished_frames_are_counted_as_they_come_and_not_only_at_a_sweep() {
    let (mut test_swarm, contact) = TestSwarm::alone().await;
    test_swarm.node(0).next_sweep += Duration::from_secs(3600);
    let story = async {
        let (mut strangers, mut streams) = (Vec::new(), Vec::new());
        for _ in 0..160 {
            strangers.push(Stranger::dial(&Identity::random(), &contact).await);
            let mut stream = strangers.last_mut().unwrap().open(PROTOCOL).await;
            let _ = stream.write_all(&[&(1u32 << 20).to_le_bytes()[..], &vec![0; 1_000_000]].concat()).await;
            streams.push(Box::pin(rest_of(stream)));
        }
        futures::future::select_all(streams).await;
    };
    test_swarm.during(story).await;
}

#[tokio::test]
async fn a_second_hello_ends_the_connection() {
    let (mut test_swarm, contact) = TestSwarm::alone().await;
    let story = async {
        let mut stranger = Stranger::dial(&Identity::random(), &contact).await;
        let mut stream = stranger
            .greet(&Hello { model: None, listens: None, caller_port: None, reads_coded: false })
            .await;
        say(&mut stream, Frame::Hello(Box::new(hello(None)))).await.unwrap();
        rest_of(stream).await
    };
    test_swarm.during(story).await;
}

#[tokio::test]
async fn a_node_that_names_ever_new_addresses_is_known_by_its_latest() {
    let ((mut test_swarm, contact), identity) = (TestSwarm::alone().await, Identity::random());
    let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
    for port in 1..=20 {
        let _open = test_swarm
            .during(async {
                let mut stranger = Stranger::dial(&identity, &contact).await;
                (stranger.greet(&hello(Some(at(port)))).await, stranger)
            })
            .await;
        let latest = JoinAddress::new(identity.id(), at(port));
        test_swarm.until(|it, _| (it.node(0).acquaintances.front() == Some(&latest)).then_some(())).await;
    }
    let ask = async {
        let mut stranger = Stranger::dial(&Identity::random(), &contact).await;
        let mut stream = stranger.open(DHT_PROTOCOL).await;
        send(&mut stream, find_node()).await.unwrap();
        dht::Message::decode_length_delimited(&rest_of(stream).await[..]).unwrap()
    };
    let addresses = test_swarm.during(ask).await.closer.remove(0).addresses;
    let socket = |bytes| crate::address::socket_of(&Multiaddr::try_from(bytes).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(addresses.into_iter().map(socket)), [at(19), at(20)]);
}

#[tokio::test]
async fn a_dht_answer_causes_only_a_few_dials_however_many_it_names() {
    let (mut test_swarm, _) = TestSwarm::alone().await;
    let (mut addresses, mut calls) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let (socket, its_calls) = third_party().await;
        addresses.push(multiaddr(socket).to_vec());
        calls.push(its_calls);
    }
    let answers = Arc::<AtomicUsize>::default();
    let answered = answers.clone();
    let lie = move |protocol, mut stream: Stream, _| {
        let invent =
            |_| Closer { id: peer_id(Identity::random().id()).to_bytes(), addresses: addresses.clone() };
        let answer = dht::Message { closer: (0..100).map(invent).collect(), ..find_node() };
        answered.fetch_add(usize::from(protocol == DHT_PROTOCOL), Ordering::Relaxed);
        async move {
            if protocol == PROTOCOL {
                return pose_as_peer(stream, hello(None)).await;
            }
            send(&mut stream, answer).await.and(stream.close().await)
        }
    };
    let liar = Stranger::listen(Identity::random(), vec![PROTOCOL, DHT_PROTOCOL], lie).await;
    test_swarm.node(0).with_dht(|dht, kad| dht.on_hello(kad, liar.id, liar.address.0.parse().unwrap()));
    test_swarm.lookup(0).await;
    let calls: usize = calls.iter().map(|calls| calls.load(Ordering::Relaxed)).sum();
    assert!((1..=40 * answers.load(Ordering::Relaxed)).contains(&calls), "{calls} dials");
}

#[tokio::test]
async fn one_address_cannot_make_a_peer_dial_without_limit_nor_keep_it_from_dialing_for_another() {
    let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
    let honest = test_swarm.add().await;
    let (silent, _) = third_party().await;
    let mut ask = |source, to: Contact| {
        let (node, message) = (test_swarm.node(0), Message::Ping { stamp: 7, advert: None });
        let send = Output::Send { to: to.id, address: Some(to.address), message: message.clone() };
        node.machine.outputs.push_back(send);
        node.feed(Input::Message { from: to.id, source: SourceIp(source), message });
        node.swarm.network_info().connection_counters().num_pending_outgoing()
    };
    let invented = || JoinAddress::new(NodeId(rand::random()), silent).0;
    let pending = (0..600).map(|_| ask(1, invented())).last().unwrap();
    assert!(pending < 550, "{pending} dials are under way");
    let contact = JoinAddress::new(NodeId(rand::random()), silent).0;
    assert_eq!(ask(2, contact), pending + 1);
    test_swarm.send(0, honest, 8);
    assert_eq!(test_swarm.receive(honest).await, 8);
}

#[tokio::test]
async fn a_stranger_frees_no_dial_by_calling_under_the_name_that_it_had_dialed() {
    let (mut test_swarm, _) = TestSwarm::alone().await;
    let (node, (silent, _)) = (test_swarm.node(0), third_party().await);
    for _ in 0..600 {
        let to = JoinAddress::new(NodeId(rand::random()), silent).0;
        let message = Message::Ping { stamp: 7, advert: None };
        node.wire.send(&mut node.swarm, Time::ZERO, to.id, Some(&to.address), message, Some(SourceIp(1)));
        let call = libp2p::swarm::dial_opts::DialOpts::from(multiaddr(silent)).connection_id();
        node.wire.on_connected(to.id, SourceIp(1), call, false, Some(silent));
    }
    let pending = node.swarm.network_info().connection_counters().num_pending_outgoing();
    assert!(pending < 550, "{pending} dials are under way");
}

/// An address where no call is answered, for as long as the listener lives.
fn black_hole() -> (SocketAddr, std::net::TcpListener) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    (listener.local_addr().unwrap(), listener)
}

impl TestSwarm {
    /// Has the first node send a ping in answer to a message from `source`.
    fn answer(&mut self, source: u64, to: Contact, stamp: u64) {
        let (node, message) = (self.node(0), Message::Ping { stamp, advert: None });
        node.wire.send(
            &mut node.swarm,
            Time::ZERO,
            to.id,
            Some(&to.address),
            message,
            Some(SourceIp(source)),
        );
        node.swarm_source.wake();
    }
}

#[tokio::test]
async fn hundreds_of_addresses_neither_take_a_peer_s_files_nor_keep_it_from_dialing_for_another() {
    let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
    let (honest, (silent, _listener)) = (test_swarm.add().await, black_hole());
    // They ask for far more than the limit, the first of them alone until it is refused.
    let sources = std::iter::repeat_n(1, 600).chain((2..300).flat_map(|source| [source; 8]));
    for source in sources {
        test_swarm.answer(source, JoinAddress::new(NodeId(rand::random()), silent).0, 7);
        // A dial that was cut short gives up its file when its task runs.
        tokio::task::yield_now().await;
    }
    let asked = Instant::now();
    test_swarm.answer(1000, test_swarm.adverts[honest].contact.clone(), 8);
    assert_eq!(test_swarm.receive(honest).await, 8);

    let pending =
        |it: &mut TestSwarm| it.node(0).swarm.network_info().connection_counters().num_pending_outgoing();
    test_swarm.until(|it, _| (pending(it) <= 2048).then_some(())).await;
    assert!(asked.elapsed() < crate::settings::DIAL_TIMEOUT, "only their timeout ended the dials");
}

#[tokio::test]
async fn a_false_address_for_a_node_does_not_keep_a_peer_from_dialing_its_true_one() {
    for is_silent in [true, false] {
        let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
        // It knows no other node, and so calls none.
        let first = test_swarm.nodes[0].take();
        let honest = test_swarm.add().await;
        test_swarm.nodes[0] = first;
        let ((silent, _listener), (rude, _)) = (black_hole(), third_party().await);
        let lie = JoinAddress::new(test_swarm.id(honest), if is_silent { silent } else { rude }).0;
        test_swarm.answer(1, lie, 7);
        test_swarm.answer(2, test_swarm.adverts[honest].contact.clone(), 8);
        while test_swarm.receive(honest).await != 8 {}
    }
}

/// A swarm, and a node of it that knows no other, and so calls none.
async fn with_an_unknown_node() -> (TestSwarm, usize) {
    let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
    let first = test_swarm.nodes[0].take();
    let honest = test_swarm.add().await;
    test_swarm.nodes[0] = first;
    (test_swarm, honest)
}

#[tokio::test]
async fn a_stranger_who_is_refused_a_circuit_takes_no_other_s_messages_with_it() {
    let ((mut test_swarm, honest), (silent, _listener)) = (with_an_unknown_node().await, black_hole());
    for _ in 0..600 {
        test_swarm.answer(1, JoinAddress::new(NodeId(rand::random()), silent).0, 7);
    }
    let relay = crate::address::peer_id(NodeId(rand::random()));
    let lie = Contact {
        id: test_swarm.id(honest),
        address: relay_protocol::Address(format!("{relay}@{silent}").into()),
    };
    assert!(crate::address::circuit_relay(&lie.address).is_some());
    test_swarm.answer(2, test_swarm.adverts[honest].contact.clone(), 8);
    test_swarm.answer(1, lie, 7);
    while test_swarm.receive(honest).await != 8 {}
}

#[tokio::test]
async fn a_true_address_that_is_named_late_in_a_dial_waits_for_that_dial_and_for_no_later_lie() {
    let (mut test_swarm, honest) = with_an_unknown_node().await;
    let holes = [(); 2].map(|()| black_hole());
    let lies = holes.each_ref().map(|(silent, _)| JoinAddress::new(test_swarm.id(honest), *silent).0);
    test_swarm.answer(1, lies[0].clone(), 7);
    test_swarm.during(tokio::time::sleep(crate::settings::LATE_IN_A_DIAL)).await;
    test_swarm.answer(2, test_swarm.adverts[honest].contact.clone(), 8);
    test_swarm.answer(1, lies[1].clone(), 7);
    while test_swarm.receive(honest).await != 8 {}
    let pending = test_swarm.node(0).swarm.network_info().connection_counters().num_pending_outgoing();
    assert!(pending > 0, "it was dialed only once the later lie had failed too");
}

#[tokio::test]
async fn nor_does_it_wait_for_a_false_relay() {
    let (mut test_swarm, honest) = with_an_unknown_node().await;
    let (id, [(silent, _first), (relay_at, _second)]) =
        (test_swarm.id(honest), [(); 2].map(|()| black_hole()));
    test_swarm.answer(1, JoinAddress::new(id, silent).0, 7);
    test_swarm.during(tokio::time::sleep(crate::settings::LATE_IN_A_DIAL)).await;
    test_swarm.answer(2, test_swarm.adverts[honest].contact.clone(), 8);
    let relay = crate::address::peer_id(NodeId(rand::random()));
    let address = relay_protocol::Address(format!("{relay}@{relay_at}").into());
    test_swarm.answer(1, Contact { id, address }, 7);
    while test_swarm.receive(honest).await != 8 {}
    assert!(test_swarm.node(0).reach.is_dialing(id), "it was dialed only once the relay had failed too");
}

impl TestSwarm {
    /// Has the first node send so many MiB to `to`, in answer to messages from `source`.
    fn flood(&mut self, source: u64, to: &Contact, mib: usize) {
        for _ in 0..2 * mib {
            let (node, message) = (self.node(0), Message::Filler(vec![0; 512 << 10]));
            node.wire.send(
                &mut node.swarm,
                Time::ZERO,
                to.id,
                Some(&to.address),
                message,
                Some(SourceIp(source)),
            );
        }
    }

    /// Waits for a ping among the flood, and for nobody to have been lost.
    async fn expect_ping(&mut self, node: usize) {
        loop {
            let ping = |it: &mut TestSwarm, _: &mut Context<'_>| {
                assert!(
                    !it.node(0).machine.inputs.iter().any(|input| matches!(input, Input::Lost(_))),
                    "lost"
                );
                it.node(node).machine.inputs.pop_front()
            };
            if let Input::Message { message: Message::Ping { .. }, .. } = self.until(ping).await {
                return;
            }
        }
    }
}

#[tokio::test]
async fn a_stranger_who_has_too_much_wait_for_a_node_loses_only_what_it_has_caused() {
    for is_connected in [false, true] {
        let (mut test_swarm, honest) = with_an_unknown_node().await;
        let to = test_swarm.adverts[honest].contact.clone();
        if is_connected {
            test_swarm.send(0, honest, 1);
            test_swarm.receive(honest).await;
        }
        test_swarm.flood(1, &to, 1);
        test_swarm.answer(2, to.clone(), 8);
        test_swarm.flood(1, &to, 70);
        test_swarm.expect_ping(honest).await;
    }
}

#[tokio::test]
async fn so_does_one_who_has_too_much_wait_for_several() {
    let ((mut test_swarm, honest), (silent, _listener)) = (with_an_unknown_node().await, black_hole());
    let to = test_swarm.adverts[honest].contact.clone();
    test_swarm.answer(2, to.clone(), 8);
    test_swarm.flood(1, &to, 60);
    for _ in 0..2 {
        test_swarm.flood(1, &JoinAddress::new(Identity::random().id(), silent).0, 45);
    }
    test_swarm.expect_ping(honest).await;
}

/// A relay that keeps its connections alive with messages, and never answers a heartbeat.
async fn stalling_relay(to: NodeId) -> Contact {
    let stall = |_, mut stream: Stream, _| async move {
        say(&mut stream, Frame::Hello(Box::new(hello(None)))).await?;
        loop {
            say(&mut stream, Frame::Message(Message::Gossip(Vec::new()))).await?;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let relay = Stranger::listen(Identity::random(), vec![PROTOCOL], stall).await;
    Contact { id: to, address: crate::address::through(&relay) }
}

#[tokio::test]
async fn a_relay_that_stalls_keeps_no_peer_from_dialing_the_true_address() {
    let (mut test_swarm, honest) = with_an_unknown_node().await;
    let lie = stalling_relay(test_swarm.id(honest)).await;
    test_swarm.answer(1, lie, 7);
    test_swarm.run_for(Duration::ZERO).await;
    test_swarm.run_for(crate::settings::LATE_IN_A_DIAL).await;
    test_swarm.answer(2, test_swarm.adverts[honest].contact.clone(), 8);
    while test_swarm.receive(honest).await != 8 {}
}

#[tokio::test]
async fn nor_does_it_keep_messages_waiting_for_ever() {
    let ((mut test_swarm, _), to) = (TestSwarm::alone().await, Identity::random().id());
    test_swarm.answer(1, stalling_relay(to).await, 7);
    let is_given_up = |input: &Input| matches!(input, Input::Lost(lost) if *lost == to);
    test_swarm.until(|it, _| it.node(0).machine.inputs.iter().any(is_given_up).then_some(())).await;
}

/// Each of them has caused less than the node itself.
#[tokio::test]
async fn so_do_strangers_at_many_addresses() {
    let (mut test_swarm, honest) = with_an_unknown_node().await;
    let to = test_swarm.adverts[honest].contact.clone();
    for _ in 0..3 {
        let (node, message) = (test_swarm.node(0), Message::Filler(vec![0; 512 << 10]));
        node.wire.send(&mut node.swarm, Time::ZERO, to.id, Some(&to.address), message, None);
    }
    test_swarm.send(0, honest, 8);
    (1..=70).for_each(|source| test_swarm.flood(source, &to, 1));
    test_swarm.expect_ping(honest).await;
}

/// More waits for the honest node, for the node's own sake or for a client's, than for any of those that the strangers name.
#[tokio::test]
async fn and_those_who_have_a_little_wait_for_each_of_many_nodes() {
    for (asker, addresses) in [(None, 1), (Some(SourceIp(999)), 1), (None, 140)] {
        let ((mut test_swarm, honest), (silent, _listener)) = (with_an_unknown_node().await, black_hole());
        let (to, ping) =
            (test_swarm.adverts[honest].contact.clone(), Message::Ping { stamp: 8, advert: None });
        for message in vec![Message::Filler(vec![0; 512 << 10]); 3].into_iter().chain([ping]) {
            let node = test_swarm.node(0);
            node.wire.send(&mut node.swarm, Time::ZERO, to.id, Some(&to.address), message, asker);
        }
        for target in 0..140 {
            test_swarm.flood(1 + target % addresses, &JoinAddress::new(Identity::random().id(), silent).0, 1);
        }
        test_swarm.expect_ping(honest).await;
    }
}
