//! Who can reach a hop, and whom it can be made to reach.

use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const NAMED: NodeId = node(2);
const STRANGER: NodeId = node(3);

fn outlet(to: Option<Target>) -> Outlet {
    Outlet { serial: 1, to, from: 0, urgency: Urgency::Replay, mbit: 100.0 }
}

#[test]
fn a_hop_s_name_and_another_s_pass_let_nobody_write_to_it() {
    let mut bench = Bench::new();
    let order = bench.order(100, Claim::New);
    let (key, pass) = (order.key, order.seal.pass(NAMED));
    bench.give(CLIENT, &order).unwrap();

    for (feeder, received) in [(STRANGER, 0), (NAMED, 5)] {
        let answer = bench.say(feeder, Message::Knock { key, pass });
        assert_eq!(answer, [(feeder, Message::Door { key, is_open: feeder == NAMED })]);
        bench.say(feeder, bench.prompt(key, 5));
        assert_eq!(bench.give(CLIENT, &order).unwrap().received, received);
    }
}

#[test]
fn only_its_client_can_read_or_close_a_hop() {
    let mut bench = Bench::new();
    let mut order = bench.order(100, Claim::New);
    bench.give(CLIENT, &order).unwrap();
    bench.say(CLIENT, bench.prompt(order.key, 5));
    order.open = None;

    let mut tapped = order.clone();
    (tapped.serial, tapped.duty.outlets) = (2, vec![outlet(None)]);
    let Message::Inputs { key, rows, spent } = bench.prompt(order.key, 6) else { unreachable!() };
    let poison = Message::Inputs { key, rows: Rows { hash: 0, ..rows }, spent };
    let mut sent = bench.say(STRANGER, Message::Order(Box::new(tapped)));
    sent.extend(
        [bench.say(STRANGER, poison), bench.say(STRANGER, Message::Close(key)), bench.wait(1.0)].concat(),
    );

    assert_eq!(sent, [(STRANGER, Message::Door { key, is_open: false })]);
    assert_eq!(bench.give(CLIENT, &order).unwrap().computed, 5);
}

#[test]
fn a_clogged_connection_gets_no_bulk_until_it_clears() {
    let mut bench = Bench::new();
    let mut order = bench.order(100, Claim::New);
    order.duty.outlets = vec![outlet(None)];
    bench.give(CLIENT, &order).unwrap();
    bench.feed(Input::Clogged(CLIENT));

    assert_eq!(
        rows_to(CLIENT, &[bench.say(CLIENT, bench.prompt(order.key, 40)), bench.wait(1.0)].concat()),
        0
    );
    assert_eq!(rows_to(CLIENT, &[bench.feed(Input::Cleared(CLIENT)), bench.wait(1.0)].concat()), 40);
}

#[test]
fn rows_go_to_another_peer_only_while_it_wants_them() {
    let mut bench = Bench::new();
    let mut order = bench.order(100, Claim::New);
    let key = HopKey { epoch: 2, ..order.key };
    order.duty.outlets = vec![outlet(Some(Target { contact: contact(NAMED), key, pass: 0 }))];
    bench.give(CLIENT, &order).unwrap();
    let mut prompt = 0;
    let mut rows_after = |event: Input| {
        prompt += 5;
        let sent = [bench.feed(event), bench.say(CLIENT, bench.prompt(order.key, prompt)), bench.wait(1.0)];
        rows_to(NAMED, &sent.concat())
    };
    let door =
        |from, is_open| Input::Message { from, source: SourceIp(1), message: Message::Door { key, is_open } };

    assert_eq!(rows_after(Input::Timeout), 0);
    assert_eq!(rows_after(door(CLIENT, true)), 0, "only the receiver can agree");
    assert_eq!(rows_after(door(NAMED, true)), 15);
    assert_eq!(rows_after(door(NAMED, false)), 0);
    assert_eq!(rows_after(door(NAMED, true)), 10);
    assert_eq!(rows_after(Input::Lost(NAMED)), 0, "the address may be anybody's");
}
