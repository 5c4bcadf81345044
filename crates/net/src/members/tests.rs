use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use relay_model::{Model, ModelSpec, Sampling};
use relay_protocol::{Holding, PeerEvent, Request, SessionEvent};
use tokio::time::{timeout, timeout_at};

use super::catch_up::AWAY;
use super::handshake::Doorkeeper;
use super::papers::Statement;
use super::*;
use crate::address::peer_id;
use crate::transport::puppet::Puppet;
use crate::{About, Client, JoinTarget, NodeOptions, Peer, PeerOptions, SwarmKey};

fn founder() -> &'static Members {
    let founder = Members::founded_with(rand::random());
    founder.assume_current();
    founder
}

fn name(text: &str) -> MemberName {
    text.parse().unwrap()
}

fn invite(founder: &Members, who: &str) -> &'static Members {
    Members::of(founder.invite(name(who)).unwrap())
}

fn options(member: &'static Members, join: &[&Peer]) -> NodeOptions {
    let model = Arc::new(Model::open(&ModelSpec::Seeded(2)).unwrap());
    let join = join.iter().map(|peer| peer.address().clone()).collect();
    NodeOptions { key: Some(SwarmKey::of(member)), ..NodeOptions::new(model, join) }
}

async fn peer(member: &'static Members, blocks: u16, join: &[&Peer]) -> Peer {
    member.catch_up(&Vec::from_iter(join.iter().map(|peer| JoinTarget::from(peer.address()))), &[]).await;
    Peer::start(PeerOptions::new(options(member, join), Holding::Any(blocks))).await.unwrap()
}

async fn is_let_in(key: SwarmKey, peer: &Peer) -> bool {
    About::ask(&peer.address().0, Some(key)).await.is_ok()
}

async fn until(members: &Members, holds: impl Fn(&State) -> bool) {
    timeout(Duration::from_secs(60), members.until(holds)).await.unwrap();
}

#[tokio::test]
async fn nothing_that_all_members_have_lets_anybody_in() {
    let ada = founder();
    let (hers, eve) = (peer(ada, 0, &[]).await, invite(ada, "eve"));
    assert!(is_let_in(SwarmKey::of(eve), &hers).await);
    ada.remove(name("eve"), 0).unwrap();

    let altered = |alter: &dyn Fn(&mut Pass)| {
        let mut pass = eve.pass.clone();
        alter(&mut pass);
        SwarmKey::for_member(pass)
    };
    let (bob, other_founder) = (invite(ada, "bob"), invite(founder(), "eve"));
    for key in [
        SwarmKey::of(eve),
        SwarmKey::from_bytes(eve.shared_key()),
        altered(&|pass| pass.certificate.name = name("evy")),
        altered(&|pass| pass.certificate.follows_ms = u64::MAX),
        altered(&|pass| pass.certificate = bob.pass.certificate.clone()),
        altered(&|pass| *pass = other_founder.pass.clone()),
        altered(&|pass| {
            *pass = other_founder.pass.clone();
            pass.founder = ada.pass.founder;
        }),
    ] {
        assert!(!is_let_in(key, &hers).await, "{key:?}");
    }
    assert!(is_let_in(SwarmKey::of(bob), &hers).await);
    assert!(matches!(eve.check_own_pass(), Err(NetError::Removed(_))));
}

#[tokio::test]
async fn a_card_is_good_only_for_the_node_that_it_names() {
    let (ada, [own, bob_s, thief]) = (founder(), [(); 3].map(|()| Identity::random()));
    let mut visit = Doorkeeper::new(invite(ada, "bob"), bob_s.id()).begin();
    let admits = async |node: &Identity, card: Vec<u8>| {
        Doorkeeper::new(ada, own.id())
            .begin()
            .admit(&peer_id(node.id()), &card, Puppet::default(), false)
            .await
            .is_ok()
    };
    assert!(admits(&bob_s, visit.card()).await);
    assert!(!admits(&thief, visit.card()).await);
    visit.card.runs_node = Statement::RunsNode(thief.id()).sign(&thief);
    assert!(!admits(&thief, visit.card()).await);
}

#[test]
fn only_the_founder_removes_and_no_older_word_takes_that_back() {
    let ada = founder();
    let (bob, eve) = (invite(ada, "bob"), invite(ada, "eve"));
    assert!(eve.remove(name("bob"), 0).is_err() && eve.invite(name("evy")).is_err());
    assert!(bob.learn(Removal::issue(&eve.keys, name("bob"), u64::MAX)).is_err());
    assert!(ada.remove(MemberName::founder(), 0).is_err() && ada.invite(name("Founder")).is_err());

    // The founder's clock is set back after the first removal.
    ada.remove(name("bob"), unix_ms() + 3_600_000).unwrap();
    let (first, again) = (ada.removals().remove(0), invite(ada, "Bob"));
    [bob, again].into_iter().for_each(|pass| pass.learn(first.clone()).unwrap());
    assert!(bob.check_own_pass().is_err() && again.check_own_pass().is_ok());
    ada.remove(name("bob"), again.pass.follows_ms()).unwrap();
    [ada.removals().remove(0), first].into_iter().for_each(|removal| again.learn(removal).unwrap());
    assert!(again.check_own_pass().is_err());
}

#[test]
fn a_removal_voids_an_invitation_that_the_founder_has_no_note_of_however_slow_her_clock_is() {
    let ada = founder();
    let first = invite(ada, "eve");
    first.learn(Removal::issue(&ada.keys, name("eve"), 1)).unwrap();
    assert!(first.check_own_pass().is_err());

    // Her clock was a year ahead at one removal, and is right at the next.
    ada.learn(Removal::issue(&ada.keys, name("eve"), unix_ms() + 365 * 86_400_000)).unwrap();
    let second = invite(ada, "eve");
    ada.remove(name("eve"), 0).unwrap();
    second.learn(ada.removals().remove(0)).unwrap();
    assert!(second.check_own_pass().is_err());
}

#[tokio::test]
async fn a_newcomer_hears_of_thousands_of_removals_in_its_handshake() {
    let ada = founder();
    (0..2000).for_each(|number| ada.remove(name(&format!("{number:0>32}")), 0).unwrap());
    let (hers, bob) = (peer(ada, 0, &[]).await, invite(ada, "bob"));
    // A crowded machine may cut a handshake short, which keeps what it has learned.
    for _ in 0..20 {
        if is_let_in(SwarmKey::of(bob), &hers).await {
            break;
        }
    }
    assert_eq!(bob.removals(), ada.removals());
}

#[tokio::test]
async fn a_removal_passes_over_a_connection_that_is_open() {
    use crate::wire::{Frame, Hello, Inbox, Outbox, PROTOCOL};

    let ada = founder();
    let (hers, bob) = (peer(ada, 0, &[]).await, invite(ada, "bob"));
    let mut call =
        crate::call::Call::make(&hers.address().0, PROTOCOL, Some(SwarmKey::of(bob)), None).await.unwrap();
    let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
    let model = Some(options(bob, &[]).model.info().clone());
    outbox.greet(&Hello { model, listens: None, caller_port: None, reads_coded: false }).unwrap();
    let from_bob = Removal::issue(&ada.keys, name("mal"), 1);
    outbox.push(&Frame::Removal(from_bob.into()), None).unwrap();
    poll_fn(|cx| outbox.poll_write(cx, call.stream(), None)).await.unwrap();
    until(ada, |state| state.removals.len() == 1).await;

    ada.remove(name("eve"), 0).unwrap();
    loop {
        match poll_fn(|cx| inbox.poll_frame(cx, call.stream(), &mut [0; 256])).await.unwrap() {
            Frame::Removal(removal) if removal.name == name("eve") => break,
            _ => {}
        }
    }
    ada.remove(name("bob"), 0).unwrap();
    while let Ok(frame) = poll_fn(|cx| inbox.poll_frame(cx, call.stream(), &mut [0; 256])).await {
        assert!(matches!(frame, Frame::Removal(removal) if removal.name != name("bob")));
    }
}

#[tokio::test]
async fn a_peer_that_wakes_computes_nothing_until_two_members_have_answered() {
    let ada = founder();
    let [bob, carol, eve] = ["bob", "carol", "eve"].map(|who| invite(ada, who));
    let hers = peer(ada, 0, &[]).await;
    let mut his = peer(bob, 2, &[&hers]).await;
    while !matches!(his.next_event().await.unwrap(), PeerEvent::Serving(_)) {}
    drop(hers);
    bob.state.lock().unwrap().freshness.on_awake(relay_clock::since_boot() + 2 * AWAY);

    let token = async || {
        let client = Client::start(options(eve, &[&his])).unwrap();
        let mut session = client.generate(Request::new(vec![1, 2, 3], 1, Sampling::new(7, 0.0)));
        while !matches!(session.next().await.unwrap(), SessionEvent::Token { .. }) {}
    };
    assert!(timeout(Duration::from_secs(3), token()).await.is_err());
    assert_eq!(his.monitor().report().await.unwrap().tally.block_positions, 0);

    assert!(is_let_in(SwarmKey::of(carol), &his).await);
    token().await;
}

#[tokio::test]
async fn a_peer_that_waits_for_word_of_removals_is_no_holder_meanwhile() {
    let ada = founder();
    let [bob, carol, dave] = ["bob", "carol", "dave"].map(|who| invite(ada, who));
    let hers = peer(ada, 0, &[]).await;
    let mut his = peer(bob, 2, &[&hers]).await;
    while !matches!(his.next_event().await.unwrap(), PeerEvent::Serving(_)) {}
    drop(hers);
    let next = async |peer: &mut Peer| timeout(Duration::from_secs(60), peer.next_event()).await.unwrap();

    bob.state.lock().unwrap().freshness.on_awake(relay_clock::since_boot() + 2 * AWAY);
    assert!(matches!(next(&mut his).await.unwrap(), PeerEvent::Loading(_)));
    assert!(is_let_in(SwarmKey::of(carol), &his).await);
    assert!(his.monitor().report().await.unwrap().advert.state.is_loading());
    assert!(is_let_in(SwarmKey::of(dave), &his).await);
    assert!(matches!(next(&mut his).await.unwrap(), PeerEvent::Serving(_)));
}

#[tokio::test]
async fn a_peer_that_wakes_asks_the_members_that_it_cannot_dial_over_their_connections() {
    use crate::wire::{Frame, Hello, Inbox, Outbox, PROTOCOL};

    let ada = founder();
    let bob = invite(ada, "bob");
    let his = peer(bob, 0, &[]).await;
    let mut links = Vec::new();
    for member in ["carol", "dave"].map(|who| invite(ada, who)) {
        let key = Some(SwarmKey::of(member));
        let mut call = crate::call::Call::make(&his.address().0, PROTOCOL, key, None).await.unwrap();
        let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
        let model = Some(options(member, &[]).model.info().clone());
        outbox.greet(&Hello { model, listens: None, caller_port: None, reads_coded: false }).unwrap();
        // It keeps the connection from being closed as unused.
        outbox.push(&Frame::Filler, None).unwrap();
        poll_fn(|cx| outbox.poll_write(cx, call.stream(), None)).await.unwrap();
        poll_fn(|cx| inbox.poll_frame(cx, call.stream(), &mut [0; 256])).await.unwrap();
        links.push((member, call, outbox, inbox));
    }
    bob.state.lock().unwrap().freshness.on_awake(relay_clock::since_boot() + 2 * AWAY);
    assert!(!bob.may_serve());
    links[0].0.learn(Removal::issue(&ada.keys, name("eve"), 1)).unwrap();

    let (woken, deadline) =
        (bob.lock().freshness.absences, (Instant::now() + Duration::from_secs(60)).into());
    for (member, call, outbox, inbox) in &mut links {
        let question = loop {
            let frame = poll_fn(|cx| inbox.poll_frame(cx, call.stream(), &mut [0; 256]));
            let Frame::Compare(said) = timeout_at(deadline, frame).await.unwrap().unwrap() else { continue };
            if matches!(*said, Comparison::Question { absences, .. } if absences == woken) {
                break *said;
            }
        };
        let (removals, answer) = member.on_comparison(his.address().0.id, question).unwrap();
        for frame in
            removals.into_iter().map(|it| Frame::Removal(it.into())).chain([Frame::Compare(answer.into())])
        {
            outbox.push(&frame, None).unwrap();
        }
        poll_fn(|cx| outbox.poll_write(cx, call.stream(), None)).await.unwrap();
    }
    until(bob, |state| state.freshness.is_current() && state.removals.len() == 1).await;
}

#[tokio::test]
async fn a_peer_that_has_heard_from_nobody_asks_before_it_serves_but_needs_no_answer() {
    let ada = founder();
    let [bob, carol, dave, eve] = ["bob", "carol", "dave", "eve"].map(|who| invite(ada, who));
    let hers = peer(ada, 0, &[]).await;
    let his = peer(bob, 0, &[&hers]).await;
    drop(hers);
    // It is in no swarm, so that only Bob's asking can reach it.
    let dave_s = peer(dave, 0, &[]).await;
    bob.remember(dave_s.address());
    dave.learn(Removal::issue(&ada.keys, name("eve"), u64::MAX)).unwrap();

    bob.quiet_rests.store(1000, Relaxed);
    bob.on_heard();
    assert!(!bob.may_serve());
    until(bob, |state| state.freshness.is_current() && state.removals.len() == 1).await;
    assert!(!is_let_in(SwarmKey::of(eve), &his).await);

    drop(dave_s);
    bob.quiet_rests.store(1000, Relaxed);
    assert!(is_let_in(SwarmKey::of(carol), &his).await);
    assert!(bob.quiet_rests.load(Relaxed) < 1000);
    until(bob, |state| state.freshness.is_current()).await;
}

#[tokio::test]
async fn a_leaked_invitation_does_not_vouch_for_the_one_that_has_replaced_it() {
    let ada = founder();
    let thief = invite(ada, "bob");
    thief.assume_current();
    let thief_s = peer(thief, 0, &[]).await;
    thief.until_asked().await;
    assert!(thief.is_current());
    ada.remove(name("bob"), 0).unwrap();

    let bob = invite(ada, "bob");
    assert!(is_let_in(SwarmKey::of(bob), &thief_s).await);
    let _his = peer(bob, 0, &[&thief_s]).await;
    assert!(!bob.may_serve());
}

#[tokio::test]
async fn two_quick_members_do_not_spare_a_client_the_wait_for_the_founder() {
    let ada = founder();
    let [bob, eve, mal] = ["bob", "eve", "mal"].map(|who| invite(ada, who));
    let (hers, his) = (peer(eve, 0, &[]).await, peer(mal, 0, &[]).await);
    let slow = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let founder_s = JoinTarget::from(slow.local_addr().unwrap());
    bob.catch_up(&[founder_s, hers.address().into(), his.address().into()], &[]).await;
    assert!(!bob.lock().freshness.has_yet_to_ask());
}

#[tokio::test]
async fn a_member_who_turns_out_to_be_removed_is_no_witness() {
    let ada = founder();
    let [bob, carol, dave, eve] = ["bob", "carol", "dave", "eve"].map(|who| invite(ada, who));
    let his = peer(bob, 0, &[]).await;
    assert!(is_let_in(SwarmKey::of(eve), &his).await);
    ada.remove(name("eve"), 0).unwrap();
    carol.learn(ada.removals().remove(0)).unwrap();
    assert!(is_let_in(SwarmKey::of(carol), &his).await);
    assert!(!bob.may_serve());
    assert!(is_let_in(SwarmKey::of(dave), &his).await);
    assert!(bob.may_serve());
}
