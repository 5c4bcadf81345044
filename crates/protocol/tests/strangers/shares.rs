//! What a greedy client gets when others want the same peer, and when nobody does.

use relay_protocol::*;

use crate::bench::*;

const GREEDY: NodeId = node(1);
const MODEST: NodeId = node(2);

impl Bench {
    fn has_room_for(&mut self, client: NodeId) -> bool {
        let order = self.open(client, 500, Claim::New, 0);
        order.map(|order| self.say(client, Message::Close(order.key))).is_some()
    }

    fn starve(&mut self, client: NodeId, positions: u32) {
        let need = Need { rank: u64::MAX, ..need(positions, Claim::Repair) };
        self.say(client, Message::Seek { session: SessionId(0), need, waiting: true });
    }

    fn answers_survey(&mut self, from: NodeId) -> bool {
        self.say(from, Message::Sync { scope: Scope::Shard, known: Default::default(), near: None })
            .iter()
            .any(|(to, _)| *to == from)
    }
}

#[test]
fn room_that_is_used_is_kept_and_room_that_is_hoarded_is_not() {
    for (rows, is_kept) in [(100, true), (0, false)] {
        let mut bench = Bench::new();
        let order = bench.open(GREEDY, CACHE, Claim::Repair, rows).unwrap();
        assert!(!bench.has_room_for(MODEST));
        for _ in 0..4 {
            bench.wait(5.0);
            bench.give(GREEDY, &order).expect("a hop that is in nobody's way stays");
        }
        assert_eq!(bench.peer.advert().free_positions, if is_kept { 0 } else { CACHE });
        assert_eq!(bench.has_room_for(MODEST), !is_kept);
    }
}

#[test]
fn a_hoarder_gains_nothing_by_starting_afresh_but_is_forgiven_once_it_pays() {
    let mut bench = Bench::new();
    let first = bench.open(GREEDY, CACHE, Claim::Repair, 0).unwrap();
    bench.wait(3.0);
    bench.say(GREEDY, Message::Close(first.key));
    bench.wait(60.0);
    let second = bench.open(GREEDY, CACHE, Claim::Repair, 0).unwrap();
    assert!(bench.has_room_for(MODEST));

    bench.say(GREEDY, bench.prompt(second.key, 100));
    bench.wait(1.0);
    bench.give(GREEDY, &second).unwrap();
    assert!(!bench.has_room_for(MODEST));
}

#[test]
fn hoarders_that_take_turns_soon_hoard_nothing() {
    let mut bench = Bench::new();
    let mut kept_out = 0;
    for hoarder in 100..150 {
        bench.open(node(hoarder), CACHE, Claim::Repair, 0).unwrap();
        for _ in 0..2 {
            kept_out += u32::from(!bench.has_room_for(MODEST));
            bench.wait(1.0);
        }
    }
    assert!(kept_out <= 4, "{kept_out}");
}

#[test]
fn a_standby_that_is_called_on_computes_though_hoarders_have_made_the_peer_wary() {
    let mut bench = Bench::new();
    for hoarder in 100..103 {
        bench.open(node(hoarder), CACHE, Claim::Repair, 0).unwrap();
        bench.wait(2.0);
    }
    let mut order = bench.open(MODEST, 500, Claim::Staged, 100).unwrap();
    order.need.claim = Claim::Repair;
    bench.give(MODEST, &order).unwrap();
    bench.wait(1.0);
    assert_eq!(bench.give(MODEST, &order).unwrap().computed, 100);
}

#[test]
fn new_identities_at_one_address_soon_hoard_nothing() {
    let mut bench = Bench::new();
    let mut kept_out = 0;
    for alias in 100..300 {
        bench.source = Some(SourceIp(1));
        let order = bench.open(node(alias), CACHE, Claim::Repair, 0).unwrap();
        bench.wait(1.0);
        bench.source = None;
        kept_out += u32::from(!bench.has_room_for(MODEST));
        bench.say(node(alias), Message::Close(order.key));
    }
    assert!(kept_out < 30, "{kept_out}");
}

#[test]
fn the_biggest_holder_makes_way_as_its_sessions_end_but_only_if_another_wants_in() {
    // One identity, and then many at one address.
    for aliases in [1, 100] {
        let mut bench = Bench::new();
        let (mut held, mut opened) = (Vec::new(), 0);
        let mut fill = |bench: &mut Bench, held: &mut Vec<(NodeId, HopKey)>| {
            bench.source = Some(SourceIp(1));
            while let Some(order) = bench.open(node(100 + opened % aliases), 500, Claim::New, 100) {
                held.push((node(100 + opened % aliases), order.key));
                opened += 1;
            }
            bench.source = None;
        };
        let mut renew = |bench: &mut Bench, held: &mut Vec<(NodeId, HopKey)>| {
            held.pop().map(|(client, key)| bench.say(client, Message::Close(key)));
            fill(bench, held);
            held.len()
        };
        assert_eq!([(); 2].map(|()| renew(&mut bench, &mut held)), [13, 13]);

        assert!(!bench.has_room_for(MODEST));
        assert_eq!(renew(&mut bench, &mut held), 12);
        assert!(bench.has_room_for(MODEST));
        bench.wait(20.0);
        assert_eq!(renew(&mut bench, &mut held), 13);
    }
}

#[test]
fn strangers_who_cry_hunger_keep_newcomers_out_for_long_only_where_room_is_short() {
    for (taken, is_short) in [(0, false), (CACHE / 2, true)] {
        let mut bench = Bench::new();
        let held = (taken > 0).then(|| bench.open(node(3), taken, Claim::New, 100).unwrap());
        for second in 0..20 {
            bench.starve(node(100 + second), CACHE * 3 / 4);
            assert!(second > 0 || !bench.has_room_for(MODEST), "at first anybody is believed");
            bench.wait(1.0);
        }
        assert_eq!(bench.has_room_for(MODEST), !is_short);
        assert!(bench.open(MODEST, 500, Claim::Repair, 0).is_some(), "{held:?}");
    }
}

#[test]
fn a_claim_of_many_steps_does_not_price_a_peer_out() {
    let mut bench = Bench::new();
    let mut order = bench.order(100, Claim::New);
    order.need.steps_per_s = 9000.0;
    bench.give(GREEDY, &order).unwrap();
    bench.wait(1.0);
    assert!(bench.peer.advert().steps_per_s <= 10.0);
}

#[test]
fn a_hop_cannot_be_made_to_send_its_rows_over_and_over() {
    let mut bench = Bench::new();
    let mut order = bench.open(GREEDY, 1000, Claim::New, 100).unwrap();
    let mut rows = 0;
    for serial in 2..200 {
        let outlet = Outlet { serial, to: None, from: 0, urgency: Urgency::Stalled, mbit: 100.0 };
        (order.serial, order.duty.outlets) = (serial, vec![outlet]);
        rows += rows_to(
            GREEDY,
            &[bench.say(GREEDY, Message::Order(Box::new(order.clone()))), bench.wait(0.5)].concat(),
        );
    }
    assert!((300..1000).contains(&rows), "{rows}");

    bench.open(GREEDY, CACHE, Claim::Repair, 100).unwrap();
    assert!(bench.has_room_for(MODEST), "and its client's next one reserves nothing");
}

#[test]
fn a_client_that_keeps_the_uplink_busy_lets_another_s_replay_go_first() {
    let mut bench = Bench::new();
    let stream = |bench: &mut Bench, client, order: &mut Order, urgency| {
        order.serial += 1;
        order.duty.outlets = vec![Outlet { serial: order.serial, to: None, from: 0, urgency, mbit: 1e3 }];
        bench.give(client, order).unwrap();
    };
    let mut modest = bench.open(MODEST, 2000, Claim::New, 200).unwrap();
    for _ in 0..6 {
        let mut greedy = bench.open(GREEDY, 2000, Claim::New, 1500).unwrap();
        stream(&mut bench, GREEDY, &mut greedy, Urgency::Stalled);
        bench.wait(2.0);
        bench.say(GREEDY, Message::Close(greedy.key));
    }
    let mut greedy = bench.open(GREEDY, 2000, Claim::New, 1500).unwrap();
    stream(&mut bench, GREEDY, &mut greedy, Urgency::Stalled);
    stream(&mut bench, MODEST, &mut modest, Urgency::Replay);
    assert_eq!(rows_to(MODEST, &bench.wait(0.5)), 200);
}

#[test]
fn rows_that_a_client_asks_for_again_go_behind_another_s_longer_replay() {
    let mut bench = Bench::new();
    let mut modest = bench.open(MODEST, 2000, Claim::New, 300).unwrap();
    let mut greedy = bench.open(GREEDY, 2000, Claim::New, 200).unwrap();
    let stream = |bench: &mut Bench, client, order: &mut Order, urgency| {
        order.serial += 1;
        order.duty.outlets = vec![Outlet { serial: order.serial, to: None, from: 0, urgency, mbit: 1e3 }];
        bench.give(client, order).unwrap();
    };
    stream(&mut bench, GREEDY, &mut greedy, Urgency::Stalled);
    bench.wait(1.0);
    stream(&mut bench, GREEDY, &mut greedy, Urgency::Stalled);
    stream(&mut bench, MODEST, &mut modest, Urgency::Replay);
    let sent = bench.wait(0.3);
    assert!(rows_to(GREEDY, &sent) == 0 && rows_to(MODEST, &sent) > 150);
    assert!(rows_to(GREEDY, &bench.wait(1.0)) > 150, "they do come");
}

#[test]
fn a_flood_of_surveys_takes_a_tenth_of_the_uplink_and_from_one_address_under_half() {
    for (aliases, most) in [(1, 0.15), (60_000, 0.5)] {
        let mut bench = Bench::new();
        for other in 1000..1100 {
            let advert = Bench::of(node(other)).peer.advert().clone();
            bench.say(node(other), Message::Ping { stamp: 0, advert: Some(advert) });
        }
        let (mut bytes, mut alias) = (0, 0);
        for tenth in 0..400 {
            bench.source = Some(SourceIp(1));
            for _ in 0..100 {
                alias = (alias + 1) % aliases;
                let answers = bench.say(
                    node(2000 + alias),
                    Message::Sync { scope: Scope::Shard, known: Default::default(), near: None },
                );
                let answered: u32 = answers.iter().map(|(_, answer)| answer.wire_bytes(0)).sum();
                bytes += if tenth < 200 { 0 } else { answered };
            }
            bench.source = None;
            assert!(tenth % 50 > 0 || bench.answers_survey(MODEST));
            bench.wait(0.1);
        }
        let share = bytes as f32 * 8.0 / 100e6 / 20.0;
        assert!(share > 0.05 && share < most, "{share}");
    }
}
