//! What a peer's uplink owes to copies, and when it pays.

use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const READER: NodeId = node(2);
const COPY: NodeId = node(3);
const NEXT_HOP: NodeId = node(4);

impl Bench {
    /// Gives a new replica so many `rows`, which a `reader` then asks for.
    fn stream(&mut self, rows: u32, reader: NodeId, subscription: Subscription) -> ReplicaSpec {
        let spec = self.spec(rows, REPAIR);
        self.start(CLIENT, spec.clone(), rows).unwrap();
        self.say(
            reader,
            Message::Subscribe(Box::new(Subscribe { subscription, ..subscribe(&spec, reader) })),
        );
        spec
    }

    /// A peer whose uplink has a replay to send for over a second.
    fn replaying() -> Bench {
        let mut bench = Bench::new();
        bench.stream(900, READER, Subscription { mbit: 1e4, ..subscription(1, Class::Repair) });
        bench
    }
}

#[test]
fn only_a_copy_that_is_about_to_fall_behind_passes_a_replay() {
    let is_sent = [(4, 8), (4, 20), (20, 20), (4, 200)].map(|(at_first, later)| {
        let mut bench = Bench::replaying();
        let mut spec = bench.spec(200, REPAIR);
        spec.demand.length = at_first;
        bench.start(CLIENT, spec.clone(), at_first).unwrap();
        let subscribe =
            Subscribe { subscription: subscription(1, Class::Background), ..subscribe(&spec, COPY) };
        bench.say(COPY, Message::Subscribe(Box::new(subscribe)));
        rows_to(COPY, &[bench.say(CLIENT, prompt(spec.id, later)), bench.wait(0.5)].concat()) > 0
    });
    assert_eq!(is_sent, [false, true, false, false]);
}

#[test]
fn a_peer_says_what_it_owes_a_copy_until_it_has_paid() {
    let mut bench = Bench::replaying();
    let spec = bench.stream(200, COPY, subscription(1, Class::Background));
    let owed_ms = [0.5, 3.0].map(|seconds| {
        bench.wait(seconds);
        bench.give(CLIENT, &spec).unwrap().load.uplink_owed_ms
    });
    assert!((262.0..300.0).contains(&owed_ms[0]) && owed_ms[1] == 0.0, "{owed_ms:?}");
}

#[test]
fn a_reader_that_takes_its_rows_slowly_cannot_make_an_uplink_look_indebted() {
    let mut bench = Bench::new();
    let spec = bench.stream(900, COPY, Subscription { mbit: 0.01, ..subscription(1, Class::Background) });
    bench.wait(1.0);
    assert_eq!(bench.give(CLIENT, &spec).unwrap().load.uplink_owed_ms, 0.0);
}

#[test]
fn newcomers_are_refused_once_steps_and_copies_claim_most_of_the_uplink() {
    let admitted = [0, 3].map(|copies| {
        let mut bench = Bench::sized(PEER, BLOCKS, 1.0, 100_000);
        let admit = |_: &u32| {
            let spec = bench.spec(4, NEWCOMER);
            let is_admitted = bench.start(CLIENT, spec.clone(), 4).is_some();
            for reader in (2..=2 + copies).map(node) {
                bench.say(reader, Message::Subscribe(Box::new(subscribe(&spec, reader))));
            }
            bench.wait(0.03);
            is_admitted
        };
        (0..60).take_while(admit).count()
    });
    assert!(admitted[1] < admitted[0], "{admitted:?}");
}

#[test]
fn a_replay_that_was_announced_and_then_closed_is_in_nobody_s_quote() {
    let is_queued = [false, true].map(|is_closed| {
        let mut bench = Bench::new();
        let [mut first, mut second] = [(); 2].map(|()| bench.spec(200, REPAIR));
        for spec in [&mut first, &mut second] {
            bench.start(CLIENT, spec.clone(), 200).unwrap();
            (spec.serial, spec.demand.owed_rows) = (spec.serial + 1, 200);
        }
        bench.wait(1.0);
        bench.give(CLIENT, &first).unwrap();
        if is_closed {
            bench.say(CLIENT, Message::Close { id: first.id, retain: false });
        }
        bench.give(CLIENT, &second).unwrap().queue_ms > 200
    });
    assert_eq!(is_queued, [true, false]);
}

/// What the peer asks for a draft, as the next hop of a running session hears it, in idle passes of a step.
fn price(mut bench: Bench) -> f32 {
    let mut spec = bench.spec(200, REPAIR);
    spec.demand.length = 1;
    let subscribe = subscribe(&spec, NEXT_HOP);
    bench.start(CLIENT, spec.clone(), 1).unwrap();
    bench.say(NEXT_HOP, Message::Subscribe(Box::new(subscribe)));
    bench.wait(0.6);
    let sent = [bench.say(CLIENT, prompt(spec.id, 2)), bench.wait(0.2)].concat();
    let price = sent.into_iter().find_map(|sent| match sent {
        (NEXT_HOP, Message::Inputs { spent, .. }) => Some(spent.price_ms),
        _ => None,
    });
    // A ms for each block, and a row at 100 Mbit/s.
    let pass_ms = f32::from(BLOCKS.len()) + 1.31;
    (price.expect("a step passes all bulk") / pass_ms).round()
}

#[test]
fn a_link_s_price_is_bounded_under_a_replay_and_high_while_its_copies_lag() {
    let mut lagging = Bench::replaying();
    for _ in 0..3 {
        lagging.stream(200, COPY, subscription(1, Class::Background));
    }
    assert_eq!([Bench::new(), Bench::replaying(), lagging].map(price), [0.0, 10.0, 110.0]);
}
