//! An answer that stands still keeps the room that it will grow into, for a while.

use relay_protocol::*;

use crate::bench::*;

const OWNER: NodeId = node(1);
const OTHER: NodeId = node(2);

impl Bench {
    /// A short prompt, whose answer will fill most of the KV cache.
    fn long_answer(&mut self, claim: Claim) -> ReplicaSpec {
        let mut spec = self.spec(CACHE - 1000, claim);
        spec.demand.length = 8;
        spec
    }

    fn takes_another(&mut self, claim: Claim) -> bool {
        let spec = self.long_answer(claim);
        let is_taken = self.give(OTHER, &spec).is_some();
        self.close(OTHER, spec.id);
        is_taken
    }
}

/// A peer with such an answer, which has come to so many rows.
fn answering(rows: u32) -> (Bench, ReplicaSpec) {
    let mut bench = Bench::new();
    let spec = bench.long_answer(NEWCOMER);
    let spec = bench.start(OWNER, spec, rows).unwrap();
    (bench, spec)
}

#[test]
fn an_answer_whose_caller_does_not_read_keeps_its_room_from_newcomers_but_not_from_repairs() {
    let (mut bench, spec) = answering(300);
    for second in (10..=120).step_by(10) {
        bench.wait(10.0);
        bench.give(OWNER, &spec);
        assert_eq!([NEWCOMER, REPAIR].map(|claim| bench.takes_another(claim)), [false, true], "{second} s");
    }
    bench.wait(15.0);
    assert!(bench.takes_another(NEWCOMER));
}

#[test]
fn so_does_one_whose_client_is_cut_off_until_it_has_been_silent_for_a_whole_lease() {
    let (mut bench, _) = answering(300);
    bench.wait(8.0);
    bench.feed(Input::Lost(OWNER));
    bench.wait(20.0);
    assert!(!bench.takes_another(NEWCOMER));
    bench.wait(4.0);
    assert!(bench.takes_another(NEWCOMER));
}

#[test]
fn no_room_is_kept_for_a_client_that_has_died_or_a_prompt_that_was_never_answered() {
    let (mut died, mut unanswered) = (answering(300).0, answering(8).0);
    died.feed(Input::Lost(OWNER));
    for bench in [&mut died, &mut unanswered] {
        bench.wait(8.0);
        assert!(bench.takes_another(NEWCOMER));
    }
}

fn goes_on_after(seconds: f32, (mut bench, spec): (Bench, ReplicaSpec)) {
    bench.wait(seconds);
    let newer = bench.long_answer(NEWCOMER);
    bench.start(OTHER, newer, 300);
    assert!(bench.give(OWNER, &spec).is_some(), "the older answer has lost its room");
}

#[test]
fn a_frozen_client_s_answer_goes_on_at_any_time_within_its_lease() {
    (1..30).for_each(|seconds| goes_on_after(seconds as f32, answering(300)));
}

#[test]
fn a_frozen_client_keeps_newcomers_out_for_its_lease_and_no_longer() {
    for seconds in (1..30).chain(31..=60) {
        let (mut bench, _) = answering(300);
        bench.wait(seconds as f32);
        assert_eq!(bench.takes_another(NEWCOMER), seconds > 30, "{seconds} s");
    }
}

// Known issue: journal/bugs/admission-a-long-silent-client-loses-its-room.md
#[test]
#[should_panic(expected = "the older answer has lost its room")]
fn an_answer_goes_on_when_its_client_is_back_after_a_minute() {
    goes_on_after(60.0, answering(300));
}

// Known issue: journal/bugs/admission-a-long-silent-client-loses-its-room.md
#[test]
#[should_panic(expected = "the older answer has lost its room")]
fn so_does_it_if_their_connection_has_ended_meanwhile() {
    let (mut bench, spec) = answering(300);
    bench.wait(8.0);
    bench.feed(Input::Lost(OWNER));
    goes_on_after(60.0, (bench, spec));
}
