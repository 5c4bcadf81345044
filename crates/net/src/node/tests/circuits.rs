//! Relayed peers on loopback, where nothing keeps anyone from dialing them but the address that they give.

use libp2p::swarm::{FromSwarm, NetworkBehaviour, NewExternalAddrCandidate};
use relay_protocol::Contact;

use super::strangers::{hello, third_party};
use super::*;
use crate::circuit::messages::{Hop, NO_RESERVATION, NO_ROOM, OK, Punch, Reservation, Stop};
use crate::circuit::{HOP, PUNCH, STOP};
use crate::reach::{RelayedPeer, start_relaying};
use crate::requests::{receive, send};
use crate::transport::stranger::{Stranger, pose_as_peer};
use crate::wire::PROTOCOL;

impl TestSwarm {
    /// Its first node takes relayed peers.
    async fn with_relay() -> TestSwarm {
        let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
        let socket = test_swarm.adverts[0].contact.address.0.parse().unwrap();
        start_relaying(&mut test_swarm.node(0).swarm, socket, 64);
        test_swarm
    }

    async fn add_relayed_peer(&mut self) -> usize {
        let relayed_peer = self.add_as(Reachability::RelayedPeer(RelayedPeer::new())).await;
        self.adverts[relayed_peer].contact.address =
            self.until(|test_swarm, _| test_swarm.node(relayed_peer).reach.relayed_peer()?.news()).await.0;
        relayed_peer
    }
}

#[tokio::test]
async fn messages_keep_their_order_while_a_guest_leaves_its_circuit() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relayed_peer, caller) = (test_swarm.add_relayed_peer().await, test_swarm.add().await);
    stream_until_direct(test_swarm, caller, relayed_peer).await;
}

#[tokio::test]
async fn messages_keep_their_order_though_two_direct_connections_replace_a_circuit() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relayed_peer, caller) = (test_swarm.add_relayed_peer().await, test_swarm.add().await);
    // With an address to name, the caller punches a hole as well as being dialed back.
    let seen = NewExternalAddrCandidate { addr: &multiaddr(third_party().await.0) };
    let circuits = &mut test_swarm.node(caller).swarm.behaviour_mut().circuits;
    circuits.on_swarm_event(FromSwarm::NewExternalAddrCandidate(seen));
    stream_until_direct(test_swarm, caller, relayed_peer).await;
}

async fn stream_until_direct(mut test_swarm: TestSwarm, caller: usize, relayed_peer: usize) {
    let (id, mut sent, mut ways) = (test_swarm.id(relayed_peer), 0, Vec::new());
    let stream = |test_swarm: &mut TestSwarm, cx: &mut Context<'_>| {
        // More than a circuit's window, so that it is still full when the direct way opens.
        for _ in 0..2000 {
            test_swarm.send(caller, relayed_peer, sent);
            sent += 1;
        }
        cx.waker().wake_by_ref();
        ways.push(test_swarm.node(caller).wire.is_relayed(id));
        (ways.contains(&true) && ways.ends_with(&[false; 3])).then_some(sent)
    };
    for stamp in 0..test_swarm.until(stream).await {
        assert_eq!(test_swarm.receive(relayed_peer).await, stamp);
    }
}

#[tokio::test]
async fn a_crowd_reaches_one_guest_at_the_first_attempt() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let relayed_peer = test_swarm.add_relayed_peer().await;
    let mut crowd = Vec::new();
    for _ in 0..30 {
        crowd.push(test_swarm.add().await);
    }
    crowd.iter().for_each(|&caller| test_swarm.send(caller, relayed_peer, 7));
    for _ in crowd {
        assert_eq!(test_swarm.receive(relayed_peer).await, 7);
    }
}

/// Asks for a reservation, and gives the status of the answer.
async fn reserve(stranger: &mut Stranger) -> Option<u32> {
    let mut stream = stranger.open(HOP).await;
    send(&mut stream, Hop::reserve(false)).await.unwrap();
    receive::<Hop>(&mut stream).await.unwrap().status
}

/// A relay that grants any request, with a reservation that ends at that date, and then passes nothing on.
async fn false_relay(expires_unix_s: u64) -> Contact {
    let serve = move |protocol, mut stream, _| async move {
        if protocol == PROTOCOL {
            return pose_as_peer(stream, hello(None)).await;
        }
        receive::<Hop>(&mut stream).await?;
        let addresses = vec![multiaddr(([127, 0, 0, 1], 9).into()).to_vec()];
        send(
            &mut stream,
            Hop { reservation: Some(Reservation { expires_unix_s, addresses }), ..Hop::answer(OK) },
        )
        .await?;
        stream.read_to_end(&mut Vec::new()).await.map(drop)
    };
    Stranger::listen(Identity::random(), vec![PROTOCOL, HOP], serve).await
}

impl TestSwarm {
    /// A relayed peer that knows only `relay`, once it has a reservation there.
    async fn add_guest_of(&mut self, relay: &Contact) -> usize {
        let guest = self.add_as(Reachability::RelayedPeer(RelayedPeer::new())).await;
        self.node(guest).joined_by = vec![JoinAddress(relay.clone())];
        assert_eq!(self.next_relay(guest).await, *relay);
        guest
    }

    async fn next_relay(&mut self, guest: usize) -> Contact {
        let (address, _) = self.until(|it, _| it.node(guest).reach.relayed_peer()?.news()).await;
        self.adverts[guest].contact.address = address.clone();
        crate::circuit_relay(&address).unwrap().0
    }
}

#[tokio::test]
async fn a_guest_takes_no_notice_of_the_date_at_which_its_relay_says_that_the_reservation_ends() {
    for expires_unix_s in [u64::MAX, crate::clock_offset::unix_s() - 3600, 0] {
        TestSwarm::default().add_guest_of(&false_relay(expires_unix_s).await).await;
    }
}

#[tokio::test]
async fn a_relay_that_passes_nothing_on_is_left_for_one_that_does() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (honest, caller) = (test_swarm.adverts[0].contact.clone(), test_swarm.add().await);
    let guest = test_swarm.add_guest_of(&false_relay(u64::MAX).await).await;
    test_swarm.node(guest).joined_by.push(JoinAddress(honest.clone()));
    assert_eq!(test_swarm.next_relay(guest).await, honest);
    test_swarm.send(caller, guest, 7);
    assert_eq!(test_swarm.receive(guest).await, 7);
}

#[tokio::test]
async fn an_idle_guest_stays_with_a_relay_that_works() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relay, guest) = (test_swarm.id(0), test_swarm.add_relayed_peer().await);
    test_swarm.run_for(Duration::from_secs(10)).await;
    assert!(!test_swarm.node(guest).reach.relayed_peer().unwrap().has_failed(relay));
}

/// An address that leads to `to`, with this delay in each direction.
async fn far_from(to: SocketAddr, delay: Duration) -> SocketAddr {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream, tcp};

    let carry = move |mut from: tcp::OwnedReadHalf, mut to: tcp::OwnedWriteHalf| async move {
        let (sender, mut line) = tokio::sync::mpsc::unbounded_channel::<(tokio::time::Instant, Vec<u8>)>();
        tokio::spawn(async move {
            while let Some((sent, bytes)) = line.recv().await {
                tokio::time::sleep_until(sent + delay).await;
                let _ = to.write_all(&bytes).await;
            }
        });
        let mut bytes = [0; 4096];
        while let Ok(count @ 1..) = from.read(&mut bytes).await {
            let _ = sender.send((tokio::time::Instant::now(), bytes[..count].to_vec()));
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let (Ok((near, _)), Ok(far)) = (listener.accept().await, TcpStream::connect(to).await) {
            let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
            tokio::spawn(futures::future::join(carry(near_in, far_out), carry(far_in, near_out)));
        }
    });
    socket
}

#[tokio::test]
async fn an_idle_guest_stays_with_a_relay_that_works_and_is_far_away() {
    let new_places = async |round_trip_ms: u64| {
        let mut test_swarm = TestSwarm::with_relay().await;
        let (relay, socket) = (test_swarm.id(0), test_swarm.adverts[0].contact.address.0.parse().unwrap());
        let far = JoinAddress::new(relay, far_from(socket, Duration::from_millis(round_trip_ms / 2)).await);
        let guest = test_swarm.add_as(Reachability::RelayedPeer(RelayedPeer::new())).await;
        // Its only way to the relay is the long one.
        test_swarm.node(guest).joined_by = vec![far.clone()];
        test_swarm.node(0).wire.on_own_move(None);
        assert_eq!(test_swarm.next_relay(guest).await, far.0);
        let mut count = 0;
        for _ in 0..40 {
            test_swarm.run_for(Duration::from_secs(1)).await;
            count += test_swarm.node(guest).reach.relayed_peer().unwrap().news().iter().count();
        }
        count
    };
    // Beyond a second, it takes one change to find out that all relays are so far.
    let counts = futures::future::join_all([800, 1300].map(new_places)).await;
    assert!(matches!(counts[..], [0, 0..=1]), "{counts:?}");
}

#[tokio::test]
async fn so_does_one_that_once_had_a_near_relay() {
    let new_places = async |round_trip_ms: u64| {
        let mut test_swarm = TestSwarm::with_relay().await;
        let (relay, socket) = (test_swarm.id(0), test_swarm.adverts[0].contact.address.0.parse().unwrap());
        let far = JoinAddress::new(relay, far_from(socket, Duration::from_millis(round_trip_ms / 2)).await);
        test_swarm.node(0).wire.on_own_move(None);
        let guest = test_swarm.add_guest_of(&false_relay(u64::MAX).await).await;
        test_swarm.node(guest).joined_by = vec![far.clone()];
        while test_swarm.next_relay(guest).await != far.0 {}
        let mut count = 0;
        for _ in 0..40 {
            test_swarm.run_for(Duration::from_secs(1)).await;
            count += test_swarm.node(guest).reach.relayed_peer().unwrap().news().iter().count();
        }
        (count, test_swarm.node(guest).reach.relayed_peer().unwrap().has_failed(relay))
    };
    assert_eq!(futures::future::join_all([1300, 1800].map(new_places)).await, [(0, false); 2]);
}

#[tokio::test]
async fn far_relays_that_pass_nothing_on_are_left_one_after_the_other() {
    let mut test_swarm = TestSwarm::default();
    let guest = test_swarm.add_as(Reachability::RelayedPeer(RelayedPeer::new())).await;
    for _ in 0..2 {
        let relay = false_relay(u64::MAX).await;
        let far = far_from(relay.address.0.parse().unwrap(), Duration::from_millis(550)).await;
        test_swarm.node(guest).joined_by = vec![JoinAddress::new(relay.id, far)];
        while test_swarm.next_relay(guest).await.id != relay.id {}
        test_swarm
            .until(|it, _| it.node(guest).reach.relayed_peer()?.has_failed(relay.id).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn a_full_relay_renews_its_guests_and_takes_them_back_as_often_as_they_are_cut_off() {
    let mut test_swarm = TestSwarm::of(1, Duration::ZERO).await;
    let (relay, identity) = (test_swarm.adverts[0].contact.clone(), Identity::random());
    start_relaying(&mut test_swarm.node(0).swarm, relay.address.0.parse().unwrap(), 1);
    for _ in 0..20 {
        let story = async {
            let mut guest = Stranger::dial(&identity, &relay).await;
            let mut other = Stranger::dial(&Identity::random(), &relay).await;
            [reserve(&mut guest).await, reserve(&mut guest).await, reserve(&mut other).await]
        };
        assert_eq!(test_swarm.during(story).await, [OK, OK, NO_ROOM].map(Some));
        test_swarm.until(|it, _| (it.node(0).swarm.connected_peers().count() == 0).then_some(())).await;
    }
}

#[tokio::test]
async fn an_answer_to_a_renewal_that_is_kept_waiting_is_given_up() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let relay = test_swarm.adverts[0].contact.clone();
    let story = async {
        let mut stranger = Stranger::dial(&Identity::random(), &relay).await;
        assert_eq!(reserve(&mut stranger).await, Some(OK));
        let mut renewal = stranger.open_with_no_room(HOP).await;
        send(&mut renewal, Hop::reserve(false)).await.unwrap();
        // Writing nothing is the only way to see a reset without reading, which would make room.
        while renewal.write(&[]).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        reserve(&mut stranger).await
    };
    assert_eq!(test_swarm.during(story).await, Some(OK));
}

#[tokio::test]
async fn a_relay_passes_circuits_only_to_its_guests_and_cannot_read_them() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relay, guest) = (test_swarm.adverts[0].contact.clone(), test_swarm.add_relayed_peer().await);
    let (guest, other) = (peer_id(test_swarm.id(guest)), test_swarm.add().await);
    test_swarm.send(other, 0, 7);
    test_swarm.receive(0).await;
    let other = peer_id(test_swarm.id(other));
    let story = async {
        let mut stranger = Stranger::dial(&Identity::random(), &relay).await;
        for (to, status) in [(other, NO_RESERVATION), (guest, OK)] {
            let mut stream = stranger.open(HOP).await;
            send(&mut stream, Hop::connect(to)).await.unwrap();
            assert_eq!(receive::<Hop>(&mut stream).await.unwrap().status, Some(status));
            let handshake = Stranger::over(stream, &Identity::random(), true).await;
            assert_eq!(handshake.ok().map(|circuit| circuit.other), (status == OK).then_some(guest));
        }
    };
    test_swarm.during(story).await;
}

#[tokio::test]
async fn a_prober_is_dialed_only_at_the_address_that_it_came_from() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relay, identity) = (test_swarm.adverts[0].contact.clone(), Identity::random());
    let story = async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let third_party = multiaddr(([127, 0, 0, 2], listener.local_addr().unwrap().port()).into());
        let field = |tag: u8, value: Vec<u8>| [vec![tag << 3 | 2, value.len() as u8], value].concat();
        let prober = [field(1, peer_id(identity.id()).to_bytes()), field(2, third_party.to_vec())].concat();
        let request = [vec![1 << 3, 0], field(2, field(1, prober))].concat();
        let mut stranger = Stranger::dial(&identity, &relay).await;
        let mut stream = stranger.open(libp2p::autonat::DEFAULT_PROTOCOL_NAME).await;
        stream.write_all(&[vec![request.len() as u8], request].concat()).await.unwrap();
        stream.flush().await.unwrap();
        listener.accept().await.unwrap();
    };
    test_swarm.during(story).await;
}

#[tokio::test]
async fn a_guest_cannot_make_its_caller_dial_a_third_party_more_than_a_few_times() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (relay, caller) = (test_swarm.adverts[0].contact.clone(), test_swarm.add().await);
    let (identity, (victim, _)) = (Identity::random(), third_party().await);
    let mut guest = test_swarm.during(Stranger::dial(&identity, &relay)).await;
    test_swarm.during(reserve(&mut guest)).await;
    let (address, message) =
        (Some(crate::address::through(&relay)), Message::Ping { stamp: 7, advert: None });
    test_swarm.node(caller).machine.outputs.push_back(Output::Send { to: identity.id(), address, message });
    let story = async {
        let (_, mut stream) = guest.accept(&[STOP]).await.unwrap();
        receive::<Stop>(&mut stream).await.unwrap();
        send(&mut stream, Stop::answer(OK)).await.unwrap();
        let (mut circuit, mut followed) = (Stranger::over(stream, &identity, false).await.unwrap(), 0);
        for _ in 0..20 {
            let (mut stream, addresses) = (circuit.open(PUNCH).await, vec![multiaddr(victim).to_vec()]);
            send(&mut stream, Punch { kind: Punch::CONNECT, addresses }).await.unwrap();
            followed += usize::from(receive::<Punch>(&mut stream).await.is_ok());
            let _ = send(&mut stream, Punch { kind: Punch::SYNC, addresses: Vec::new() }).await;
        }
        followed
    };
    assert_eq!(test_swarm.during(story).await, 3);
}

#[tokio::test]
async fn callers_by_circuit_cannot_take_a_guest_s_files_by_being_dialed_back() {
    let mut test_swarm = TestSwarm::with_relay().await;
    let (guest, (silent, _)) = (test_swarm.add_relayed_peer().await, third_party().await);
    let node = test_swarm.node(guest);
    for _ in 0..600 {
        let circuit = libp2p::swarm::dial_opts::DialOpts::from(multiaddr(silent)).connection_id();
        let caller = NodeId(rand::random());
        node.wire.on_connected(caller, SourceIp::default(), circuit, false, None);
        node.dial_back_if_relayed(caller, silent);
    }
    let pending = node.swarm.network_info().connection_counters().num_pending_outgoing();
    assert!((1..550).contains(&pending), "{pending} dials are under way");
}

#[tokio::test]
async fn no_damaged_request_for_a_circuit_a_probe_or_the_dht_harms_a_relay() {
    use prost::Message as _;
    use rand::{RngExt, SeedableRng};

    let mut test_swarm = TestSwarm::with_relay().await;
    let (relay, guest) = (test_swarm.adverts[0].contact.clone(), test_swarm.add_relayed_peer().await);
    let field = |tag: u8, value: Vec<u8>| [vec![tag << 3 | 2, value.len() as u8], value].concat();
    let address = multiaddr(third_party().await.0).to_vec();
    let record = field(3, [field(1, vec![7; 32]), field(2, vec![7; 60])].concat());
    let requests = [
        (HOP, Hop::reserve(false).encode_to_vec()),
        (HOP, Hop::connect(peer_id(test_swarm.id(guest))).encode_to_vec()),
        // Its last bytes are the port that is dialed, and they are never damaged.
        (
            libp2p::autonat::DEFAULT_PROTOCOL_NAME,
            [vec![8, 0], field(2, field(1, field(2, address)))].concat(),
        ),
        (dht::DHT_PROTOCOL, [vec![8, 0], field(2, vec![7; 32]), record].concat()),
        (dht::DHT_PROTOCOL, [vec![8, 1], field(2, vec![7; 32])].concat()),
    ];
    let story = async {
        let (mut stranger, mut rng) =
            (Stranger::dial(&Identity::random(), &relay).await, rand::rngs::StdRng::seed_from_u64(1));
        for (protocol, request) in requests.iter().cycle().take(3000) {
            let mut bytes = [&[request.len() as u8], &request[..]].concat();
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(0..bytes.len() - 2);
                bytes[at] = if rng.random() { rng.random() } else { bytes[at] ^ 1 << rng.random_range(0..8) };
            }
            let mut stream = stranger.open(protocol.clone()).await;
            let _ = stream.write_all(&bytes).await.and(stream.close().await);
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    };
    test_swarm.during(story).await;
    let caller = test_swarm.add().await;
    test_swarm.send(caller, 0, 7);
    assert_eq!(test_swarm.receive(0).await, 7);
}
