//! What a peer can be made to believe of others.

use std::sync::Arc;

use relay_protocol::*;

use crate::bench::*;

const HONEST: NodeId = node(1);
const LIAR: NodeId = node(2);

impl Bench {
    fn tell(&mut self, card: &Arc<Card>, silent: bool) {
        self.say(LIAR, Message::News(vec![News { card: card.clone(), age_s: 0, silent }]));
    }

    fn meet(&mut self, card: &Arc<Card>) {
        self.say(card.contact.id, Message::Hello { stamp: 0, card: Some(card.clone()) });
    }

    /// What it would tell a client of `id`.
    fn word_of(&mut self, id: NodeId) -> Option<News> {
        let answer = self.say(node(3), Message::Survey(Scope::Cell { since: 0 })).pop();
        let Some((_, Message::Surveyed { news, .. })) = answer else { panic!("{answer:?}") };
        news.into_iter().find(|news| news.card.contact.id == id)
    }
}

fn card_of(id: NodeId) -> Arc<Card> {
    Bench::of(id).peer.card().clone()
}

fn forge(card: &Card, change: impl FnOnce(&mut Card)) -> Arc<Card> {
    let mut card = Card { version: card.version + 1000, ..card.clone() };
    change(&mut card);
    Arc::new(card)
}

#[test]
fn no_forgery_takes_a_peer_s_blocks_or_address_or_outlasts_its_own_cards() {
    let changes: [fn(&mut Card); 4] = [
        |card| card.state = PeerState::Gone,
        |card| card.span = Span::new(4, 8),
        |card| card.contact.address = contact(LIAR).address,
        |card| card.version += 3_600_000,
    ];
    for change in changes {
        let (mut bench, card) = (Bench::new(), card_of(HONEST));
        bench.tell(&card, false);
        bench.tell(&forge(&card, change), false);
        assert_eq!(bench.word_of(HONEST).unwrap().card, card);
    }
}

#[test]
fn a_forgery_that_came_first_gives_way_to_the_true_card() {
    let changes: [fn(&mut Card); 2] = [|card| card.state = PeerState::Gone, |card| card.version = u64::MAX];
    for change in changes {
        let (mut bench, card) = (Bench::new(), card_of(HONEST));
        bench.tell(&forge(&card, change), false);
        bench.tell(&card, false);
        assert_eq!(bench.word_of(HONEST).unwrap().card, card);
    }
}

#[test]
fn a_peer_s_own_word_outranks_false_figures() {
    let (mut bench, card) = (Bench::new(), card_of(HONEST));
    bench.tell(&forge(&card, |card| card.free_positions = 0), false);
    bench.meet(&card);
    assert_eq!(bench.word_of(HONEST).unwrap().card, card);
}

#[test]
fn false_figures_for_many_are_soon_caught_and_all_undone() {
    let mut bench = Bench::new();
    let cards: Vec<_> = (100..500).map(|other| card_of(node(other))).collect();
    for card in &cards {
        bench.tell(&forge(card, |card| card.free_positions = 0), false);
    }
    assert!(cards.iter().all(|card| bench.word_of(card.contact.id).is_none()));
}

#[test]
fn a_forgery_of_its_own_card_does_not_drag_its_version_into_the_far_future() {
    let mut bench = Bench::new();
    let card = bench.peer.card().clone();
    bench.tell(&forge(&card, |card| card.version = u64::MAX / 4), false);
    assert_eq!(*bench.peer.card(), card);
}

#[test]
fn an_oversized_card_is_refused() {
    let mut bench = Bench::new();
    bench.meet(&forge(&card_of(HONEST), |card| card.contact.address = Address("x".repeat(1000).into())));
    assert_eq!(bench.word_of(HONEST), None);
}

#[test]
fn an_old_card_does_not_bring_back_a_dead_peer_but_a_new_one_does() {
    let (mut bench, mut dead, mut alive) = (Bench::new(), Bench::of(HONEST), Bench::of(node(4)));
    let old = dead.peer.card().clone();
    bench.tell(&old, false);
    for _ in 0..4 {
        bench.meet(alive.peer.card());
        for swarm in [&mut bench, &mut dead, &mut alive] {
            swarm.wait(50.0);
        }
    }
    bench.tell(&old, false);
    assert_eq!(bench.word_of(HONEST), None);
    bench.tell(dead.peer.card(), false);
    assert!(bench.word_of(HONEST).is_some());
}

#[test]
fn a_peer_can_be_called_silent_only_twice() {
    let (mut bench, mut subject) = (Bench::new(), Bench::of(HONEST));
    let mut is_believed = || {
        let card = subject.peer.card().clone();
        bench.tell(&card, false);
        bench.tell(&card, true);
        subject.tell(&card, true);
        bench.word_of(HONEST).unwrap().silent
    };
    assert_eq!([(); 4].map(|()| is_believed()), [true, true, false, false]);
}

#[test]
fn one_machine_s_many_identities_do_not_keep_an_honest_peer_out_of_a_view() {
    let (mut bench, template) = (Bench::new(), card_of(LIAR));
    for alias in 1000..4000 {
        let contact = Contact { id: node(alias), address: Address(format!("192.0.2.1:{alias}").into()) };
        // From their own hands they need no signatures.
        bench.meet(&forge(&template, |card| card.contact = contact));
        if alias == 3500 {
            bench.tell(&card_of(HONEST), false);
        }
    }
    assert!(bench.word_of(HONEST).is_some());
    assert!(bench.peer.cards_kept() <= 2048);
}
