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
