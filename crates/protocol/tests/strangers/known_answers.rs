//! What asking a peer to show its arithmetic can cost it.

use relay_protocol::*;

use crate::bench::*;

#[test]
fn a_flood_of_known_answer_tests_gets_few_answers_and_crowds_nobody_out() {
    let (mut bench, flooder, honest) = (Bench::new(), node(1), node(2));
    let mut sent: Vec<_> =
        (0..3000).flat_map(|stamp| bench.say(flooder, Message::KnownAnswerTest { stamp })).collect();
    sent.extend([bench.say(honest, Message::KnownAnswerTest { stamp: 0 }), bench.wait(1.0)].concat());

    let answers = |asker| {
        sent.iter().filter(|sent| sent.0 == asker && matches!(sent.1, Message::Answers { .. })).count()
    };
    assert_eq!([flooder, honest].map(answers), [2, 1]);
}

fn is_answered(sent: &Sent) -> bool {
    sent.iter().any(|it| matches!(it.1, Message::Answers { .. }))
}

#[test]
fn a_peer_that_was_frozen_in_a_test_soon_takes_the_next() {
    let (mut bench, client) = (Bench::new(), node(1));
    bench.wait(1.0);
    bench.hold_work();
    bench.say(client, Message::KnownAnswerTest { stamp: 1 });
    bench.wait(60.0);
    bench.release_work();
    assert!(is_answered(&bench.wait(0.0)));
    bench.say(client, Message::KnownAnswerTest { stamp: 2 });
    assert!(is_answered(&bench.wait(10.0)));
}

#[test]
fn a_peer_that_is_leaving_stays_for_the_test_that_ends_its_last_answer() {
    let (mut bench, client) = (Bench::new(), node(1));
    let receipts = Some(Receipting { from: 0, slack_ms: None });
    let spec = ReplicaSpec { receipts, ..bench.spec(100, NEWCOMER) };
    let spec = bench.start(client, spec, 4).unwrap();
    bench.wait(1.0);
    bench.peer.leave(bench.now);
    bench.hold_work();
    bench.say(client, Message::KnownAnswerTest { stamp: 1 });
    bench.close(client, spec.id);
    bench.wait(1.0);
    assert!(!bench.has_left);
    bench.release_work();
    assert!(is_answered(&bench.wait(1.0)) && bench.has_left);
}
