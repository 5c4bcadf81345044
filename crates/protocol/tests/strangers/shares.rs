//! What a greedy client gets when others want the same peer, and when nobody does.

use relay_protocol::*;

use crate::bench::*;

const GREEDY: NodeId = node(1);
const MODEST: NodeId = node(2);

impl Bench {
    fn has_room_for(&mut self, client: NodeId) -> bool {
        let spec = self.open(client, 500, NEWCOMER, 0);
        spec.map(|spec| self.close(client, spec.id)).is_some()
    }

    fn starve(&mut self, client: NodeId, positions: u32) {
        let demand = Demand { rank: u64::MAX, ..demand(positions) };
        self.say(client, Message::Starving(Starving { span: BLOCKS, demand }));
    }

    /// Asks for all of a replica's outputs, once more.
    fn replay(&mut self, client: NodeId, spec: &mut ReplicaSpec, class: Class) -> Sent {
        spec.serial += 1;
        spec.copy = Some(subscription(spec.serial, class));
        self.say(client, message(spec))
    }

    fn answers_sync(&mut self, from: NodeId) -> bool {
        self.say(from, Message::Sync { scope: Scope::Shard, known: Default::default() })
            .iter()
            .any(|(to, _)| *to == from)
    }
}

#[test]
fn room_that_is_used_is_kept_and_room_that_is_hoarded_is_not() {
    for (rows, is_kept) in [(100, true), (0, false)] {
        let mut bench = Bench::new();
        let spec = bench.open(GREEDY, CACHE, REPAIR, rows).unwrap();
        assert!(!bench.has_room_for(MODEST));
        for _ in 0..4 {
            bench.wait(5.0);
            bench.give(GREEDY, &spec).expect("a replica that is in nobody's way stays");
            if is_kept {
                bench.step(GREEDY, &spec);
            }
        }
        assert_eq!(bench.peer.advert().load.free_positions, if is_kept { 0 } else { CACHE });
        assert_eq!(bench.has_room_for(MODEST), !is_kept);
    }
}

/// Other holders size their reserves by that figure, and would go on refusing newcomers after the claim has lapsed.
#[test]
fn room_is_advertised_as_taken_only_once_its_session_has_begun() {
    for (rows, spare_positions) in [(100, 0), (0, CACHE)] {
        let mut bench = Bench::new();
        let spec = bench.open(GREEDY, CACHE, REPAIR, rows).unwrap();
        bench.wait(0.6);
        assert_eq!(bench.give(GREEDY, &spec).unwrap().load.spare_positions, spare_positions);
    }
}

#[test]
fn a_hoarder_gains_nothing_by_starting_afresh_but_is_forgiven_once_it_computes() {
    let mut bench = Bench::new();
    let first = bench.open(GREEDY, CACHE, REPAIR, 0).unwrap();
    bench.wait(3.0);
    bench.close(GREEDY, first.id);
    bench.wait(60.0);
    let second = bench.open(GREEDY, CACHE, REPAIR, 0).unwrap();
    assert!(bench.has_room_for(MODEST));

    bench.say(GREEDY, prompt(second.id, 100));
    bench.wait(1.0);
    bench.give(GREEDY, &second).unwrap();
    assert!(!bench.has_room_for(MODEST));
}

#[test]
fn hoarders_that_take_turns_soon_hoard_nothing() {
    let mut bench = Bench::new();
    let mut kept_out = 0;
    for hoarder in 100..150 {
        bench.open(node(hoarder), CACHE, REPAIR, 0).unwrap();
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
        bench.open(node(hoarder), CACHE, REPAIR, 0).unwrap();
        bench.wait(2.0);
    }
    let mut spec = bench.open(MODEST, 500, STANDBY, 100).unwrap();
    (spec.role, spec.class) = REPAIR;
    bench.give(MODEST, &spec).unwrap();
    bench.wait(1.0);
    assert_eq!(bench.give(MODEST, &spec).unwrap().computed, 100);
}

#[test]
fn new_identities_at_one_address_soon_hoard_nothing() {
    let mut bench = Bench::new();
    let mut kept_out = 0;
    for alias in 100..300 {
        bench.source = Some(SourceIp(1));
        let spec = bench.open(node(alias), CACHE, REPAIR, 0).unwrap();
        bench.wait(1.0);
        bench.source = None;
        kept_out += u32::from(!bench.has_room_for(MODEST));
        bench.close(node(alias), spec.id);
    }
    assert!(kept_out < 30, "{kept_out}");
}

#[test]
fn the_biggest_holder_makes_way_as_its_sessions_end_but_only_if_another_wants_in() {
    /// The sessions of 500 positions that fit beside the least reserve.
    const FULL: usize = 15;
    // One identity, and then many at one address.
    for aliases in [1, 100] {
        let mut bench = Bench::new();
        let (mut held, mut opened) = (Vec::new(), 0);
        let mut renew = |bench: &mut Bench, held: &mut Vec<(NodeId, ReplicaSpec)>| {
            held.pop().map(|(client, spec)| bench.close(client, spec.id));
            bench.source = Some(SourceIp(1));
            while let Some(spec) = bench.open(node(100 + opened % aliases), 500, NEWCOMER, 100) {
                held.push((node(100 + opened % aliases), spec));
                opened += 1;
            }
            bench.source = None;
            held.len()
        };
        assert_eq!([(); 2].map(|()| renew(&mut bench, &mut held)), [FULL, FULL]);

        assert!(!bench.has_room_for(MODEST));
        assert_eq!(renew(&mut bench, &mut held), FULL - 1);
        assert!(bench.has_room_for(MODEST));
        for _ in 0..20 {
            bench.wait(1.0);
            held.iter().for_each(|(client, spec)| bench.step(*client, spec));
        }
        assert_eq!(renew(&mut bench, &mut held), FULL);
    }
}

#[test]
fn strangers_who_say_they_starve_keep_newcomers_out_for_long_only_where_room_is_short() {
    for (taken, is_short) in [(0, false), (CACHE / 2, true)] {
        let mut bench = Bench::new();
        let held = (taken > 0).then(|| bench.open(node(3), taken, NEWCOMER, 100).unwrap());
        for second in 0..20 {
            bench.starve(node(100 + second), CACHE * 3 / 4);
            assert!(second > 0 || !bench.has_room_for(MODEST), "at first anybody is believed");
            bench.wait(1.0);
            held.iter().for_each(|spec| bench.step(node(3), spec));
        }
        assert_eq!(bench.has_room_for(MODEST), !is_short);
        assert!(bench.open(MODEST, 500, REPAIR, 0).is_some(), "repairs are not kept out");
    }
}

#[test]
fn a_claim_of_many_steps_does_not_price_a_peer_out() {
    let mut bench = Bench::new();
    let mut spec = bench.spec(100, NEWCOMER);
    spec.demand.pace_ms = 1000.0 / 9000.0;
    bench.give(GREEDY, &spec).unwrap();
    bench.wait(1.0);
    let steps_per_s = bench.give(GREEDY, &spec).unwrap().load.steps_per_s;
    assert!(steps_per_s <= 10.0, "{steps_per_s}");
}

#[test]
fn a_replica_cannot_be_made_to_send_its_rows_over_and_over() {
    for reader in [GREEDY, node(3)] {
        let mut bench = Bench::new();
        let first = bench.spec(1000, NEWCOMER);
        let mut greedy = bench.start(GREEDY, first.clone(), 100).unwrap();
        let (mut ahead, mut behind) = (0, 0);
        for serial in 2..200 {
            let mut modest = bench.open(MODEST, 300, NEWCOMER, 300).unwrap();
            bench.replay(MODEST, &mut modest, Class::Prefill);
            let sent = if reader == GREEDY {
                bench.replay(GREEDY, &mut greedy, Class::Repair)
            } else {
                let subscription = subscription(serial, Class::Repair);
                bench.say(
                    reader,
                    Message::Subscribe(Box::new(Subscribe { subscription, ..subscribe(&first, reader) })),
                )
            };
            ahead += rows_to(reader, &[sent, bench.wait(0.3)].concat());
            behind += rows_to(reader, &[bench.close(MODEST, modest.id), bench.wait(0.2)].concat());
            bench.give(GREEDY, &greedy).unwrap();
        }
        assert!((300..1000).contains(&(ahead + behind)), "{ahead} rows ahead, and {behind} behind");
    }
}

#[test]
fn a_client_that_keeps_the_uplink_busy_lets_another_s_replay_go_first() {
    let mut bench = Bench::new();
    let mut modest = bench.open(MODEST, 200, NEWCOMER, 200).unwrap();
    for _ in 0..6 {
        let mut greedy = bench.open(GREEDY, 1500, NEWCOMER, 1500).unwrap();
        bench.replay(GREEDY, &mut greedy, Class::Repair);
        bench.wait(2.0);
        bench.close(GREEDY, greedy.id);
    }
    let mut greedy = bench.open(GREEDY, 1500, NEWCOMER, 1500).unwrap();
    bench.replay(GREEDY, &mut greedy, Class::Repair);
    let sent = [bench.replay(MODEST, &mut modest, Class::Repair), bench.wait(0.5)];
    assert_eq!(rows_to(MODEST, &sent.concat()), 200);
}

#[test]
fn rows_that_a_client_asks_for_again_go_behind_another_s_longer_replay() {
    let mut bench = Bench::new();
    let mut modest = bench.open(MODEST, 300, NEWCOMER, 300).unwrap();
    let mut greedy = bench.open(GREEDY, 200, NEWCOMER, 200).unwrap();
    bench.replay(GREEDY, &mut greedy, Class::Repair);
    bench.wait(1.0);
    bench.replay(GREEDY, &mut greedy, Class::Repair);
    bench.replay(MODEST, &mut modest, Class::Repair);
    let sent = bench.wait(0.3);
    assert!(rows_to(GREEDY, &sent) == 0 && rows_to(MODEST, &sent) > 150);
    assert!(rows_to(GREEDY, &bench.wait(1.0)) > 150, "they do come");
}

#[test]
fn a_flood_of_syncs_takes_a_tenth_of_the_uplink_and_from_one_address_under_half() {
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
                    Message::Sync { scope: Scope::Shard, known: Default::default() },
                );
                let answered: u32 = answers.iter().map(|(_, answer)| answer.wire_bytes(0)).sum();
                bytes += if tenth < 200 { 0 } else { answered };
            }
            bench.source = None;
            assert!(tenth % 50 > 0 || bench.answers_sync(MODEST));
            bench.wait(0.1);
        }
        let share = bytes as f32 * 8.0 / 100e6 / 20.0;
        assert!(share > 0.05 && share < most, "{share}");
    }
}
