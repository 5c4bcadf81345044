//! What a peer can be made to believe of others.

use std::sync::Arc;

use relay_protocol::*;

use crate::bench::*;

const HONEST: NodeId = node(1);
const LIAR: NodeId = node(2);

impl Bench {
    fn tell(&mut self, advert: &Arc<Advert>, silent: bool) {
        self.say(
            LIAR,
            Message::Gossip(vec![GossipEntry {
                advert: advert.clone(),
                age_s: 0,
                down_for_ms: silent.then_some(0),
            }]),
        );
    }

    fn meet(&mut self, advert: &Arc<Advert>) {
        self.say(advert.contact.id, Message::Ping { stamp: 0, advert: Some(advert.clone()) });
    }

    /// What it would tell a client of `id`.
    fn word_of(&mut self, id: NodeId) -> Option<GossipEntry> {
        let answer =
            self.say(node(3), Message::Sync { scope: Scope::Shard, known: Default::default() }).pop();
        let Some((_, Message::SyncReply { entries: news, .. })) = answer else { panic!("{answer:?}") };
        news.into_iter().find(|news| news.advert.contact.id == id)
    }
}

fn advert_of(id: NodeId) -> Arc<Advert> {
    Bench::of(id).peer.advert().clone()
}

fn forge(advert: &Advert, change: impl FnOnce(&mut Advert)) -> Arc<Advert> {
    let mut advert = Advert { version: advert.version + 1000, ..advert.clone() };
    change(&mut advert);
    Arc::new(advert)
}

#[test]
fn no_forgery_takes_a_peer_s_blocks_or_address_or_outlasts_its_own_adverts() {
    let changes: [fn(&mut Advert); 4] = [
        |advert| advert.state = PeerState::Gone,
        |advert| advert.span = Span::new(4, 8),
        |advert| advert.contact.address = contact(LIAR).address,
        |advert| advert.version += 3_600_000,
    ];
    for change in changes {
        let (mut bench, advert) = (Bench::new(), advert_of(HONEST));
        bench.tell(&advert, false);
        bench.tell(&forge(&advert, change), false);
        assert_eq!(bench.word_of(HONEST).unwrap().advert, advert);
    }
}

#[test]
fn a_forgery_that_came_first_gives_way_to_the_true_advert() {
    let changes: [fn(&mut Advert); 2] =
        [|advert| advert.state = PeerState::Gone, |advert| advert.version = u64::MAX];
    for change in changes {
        let (mut bench, advert) = (Bench::new(), advert_of(HONEST));
        bench.tell(&forge(&advert, change), false);
        bench.tell(&advert, false);
        assert_eq!(bench.word_of(HONEST).unwrap().advert, advert);
    }
}

#[test]
fn a_peer_s_own_word_outranks_false_figures() {
    let (mut bench, advert) = (Bench::new(), advert_of(HONEST));
    bench.tell(&forge(&advert, |advert| advert.load.free_positions = 0), false);
    bench.meet(&advert);
    assert_eq!(bench.word_of(HONEST).unwrap().advert, advert);
}

#[test]
fn false_figures_for_many_are_soon_caught_and_all_undone() {
    let mut bench = Bench::new();
    let adverts: Vec<_> = (100..500).map(|other| advert_of(node(other))).collect();
    for advert in &adverts {
        bench.tell(&forge(advert, |advert| advert.load.free_positions = 0), false);
    }
    assert!(adverts.iter().all(|advert| bench.word_of(advert.contact.id).is_none()));
}

#[test]
fn a_forgery_of_its_own_advert_does_not_drag_its_version_into_the_far_future() {
    let mut bench = Bench::new();
    let advert = bench.peer.advert().clone();
    bench.tell(&forge(&advert, |advert| advert.version = u64::MAX / 4), false);
    assert_eq!(*bench.peer.advert(), advert);
}

#[test]
fn an_oversized_advert_is_refused() {
    let mut bench = Bench::new();
    bench
        .meet(&forge(&advert_of(HONEST), |advert| advert.contact.address = Address("x".repeat(1000).into())));
    assert_eq!(bench.word_of(HONEST), None);
}

#[test]
fn an_old_advert_does_not_bring_back_a_dead_peer_but_a_new_one_does() {
    let (mut bench, mut dead, mut alive) = (Bench::new(), Bench::of(HONEST), Bench::of(node(4)));
    let old = dead.peer.advert().clone();
    bench.tell(&old, false);
    // The replay is tried all through the advert's lifetime, and after it has expired.
    for _ in 0..6 {
        bench.meet(alive.peer.advert());
        for swarm in [&mut bench, &mut dead, &mut alive] {
            swarm.wait(50.0);
        }
        bench.tell(&old, false);
        assert!(bench.word_of(HONEST).is_none_or(|entry| entry.is_down()));
    }
    assert_eq!(bench.word_of(HONEST), None);
    bench.tell(dead.peer.advert(), false);
    assert!(bench.word_of(HONEST).is_some());
}

#[test]
fn a_peer_can_be_called_silent_only_twice() {
    let (mut bench, mut subject) = (Bench::new(), Bench::of(HONEST));
    let mut is_believed = || {
        let advert = subject.peer.advert().clone();
        bench.tell(&advert, false);
        bench.tell(&advert, true);
        subject.tell(&advert, true);
        bench.word_of(HONEST).unwrap().is_down()
    };
    assert_eq!([(); 4].map(|()| is_believed()), [true, true, false, false]);
}

#[test]
fn one_machine_s_many_identities_do_not_keep_an_honest_peer_out_of_a_membership() {
    let (mut bench, template) = (Bench::new(), advert_of(LIAR));
    for alias in 1000..4000 {
        let contact = Contact { id: node(alias), address: Address(format!("192.0.2.1:{alias}").into()) };
        // From their own hands they need no signatures.
        bench.meet(&forge(&template, |advert| advert.contact = contact));
        if alias == 3500 {
            bench.tell(&advert_of(HONEST), false);
        }
    }
    assert!(bench.word_of(HONEST).is_some());
    assert!(bench.peer.adverts_kept() <= 2048);
}
