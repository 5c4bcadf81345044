//! How a peer fits bulk between decode steps, in its batches and on its uplink.

use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const READER: NodeId = node(2);

/// A peer whose batches are so long that each gap on its uplink holds 19 rows.
fn slow_peer() -> Bench {
    Bench::costing(PEER, BLOCKS, 10.0)
}

impl Bench {
    /// Gives a new replica so many `rows` once its `readers` have subscribed, and returns how many each message then has.
    fn pieces(&mut self, rows: u32, copy: Option<Subscription>, readers: &[(NodeId, Class)]) -> Vec<u32> {
        let spec = ReplicaSpec { copy, ..self.spec(rows, REPAIR) };
        self.give(CLIENT, &spec).unwrap();
        for &(reader, class) in readers {
            let subscribe = Subscribe { subscription: subscription(1, class), ..subscribe(&spec, reader) };
            self.say(reader, Message::Subscribe(Box::new(subscribe)));
        }
        let sent = [self.say(CLIENT, prompt(spec.id, rows)), self.wait(0.3)].concat();
        sent.chunks(1).map(|one| rows_to(one[0].0, one)).filter(|&rows| rows > 0).collect()
    }
}

#[test]
fn a_prefill_rides_with_steps_only_if_they_come_too_often_to_leave_it_gaps() {
    let jobs = [1, 6].map(|count| {
        let mut bench = Bench::new();
        let sessions: Vec<_> = (0..count).map(|_| bench.decoding()).collect();
        bench.hold_work();
        bench.open(CLIENT, 100, NEWCOMER, 100).unwrap();
        bench.step(CLIENT, &sessions[0]);
        bench.run_held_to(BLOCKS.end);
        bench.passes().len()
    });
    assert_eq!(jobs, [1, 2]);
}

#[test]
fn bulk_goes_in_small_pieces_to_a_reader_that_is_sent_steps_too() {
    let mut bench = slow_peer();
    let mut largest = |rows| bench.pieces(rows, None, &[(READER, Class::Repair)]).into_iter().max().unwrap();
    let [alone, step, beside_steps] = [15, 1, 15].map(&mut largest);
    assert_eq!([alone, step, beside_steps], [15, 1, 8]);
}

#[test]
fn background_rows_wait_for_the_next_gap_rather_than_go_a_few_at_a_time() {
    let readers = [READER, node(3)].map(|reader| (reader, Class::Background));
    assert_eq!(slow_peer().pieces(15, None, &readers), [15, 15]);
}

#[test]
fn a_client_s_copy_starts_with_one_row_and_doubles() {
    assert_eq!(slow_peer().pieces(15, Some(subscription(1, Class::Repair)), &[]), [1, 2, 4, 8]);
}
