//! Who can start from the KV cache of a closed replica, and with which tokens.

use relay_model::PAGE_POSITIONS;
use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const STRANGER: NodeId = node(3);
const LENGTH: u32 = 2 * PAGE_POSITIONS + 5;

impl Bench {
    /// Computes a prompt for `CLIENT`, and closes its replica.
    fn finish_session(&mut self, retain: bool) -> ReplicaSpec {
        let spec = self.spec(1000, NEWCOMER);
        self.start(CLIENT, spec.clone(), LENGTH).unwrap();
        self.say(CLIENT, Message::Close { id: spec.id, retain });
        spec
    }

    /// The spec of a child whose client reads what it computes.
    fn child_of(&mut self, id: ReplicaId, positions: u32) -> ReplicaSpec {
        let (spec, parent) = (self.spec(1000, NEWCOMER), Some(Parent { id, positions, is_kept: false }));
        let copy = Some(Subscription { from: positions, ..subscription(1, Class::Repair) });
        ReplicaSpec { open: spec.open.map(|open| Open { parent, ..open }), copy, ..spec }
    }
}

#[test]
fn only_its_client_can_start_from_a_replica_and_only_if_it_asked_to_retain_it() {
    for (retain, forker, reused) in [(true, CLIENT, PAGE_POSITIONS), (true, STRANGER, 0), (false, CLIENT, 0)]
    {
        let mut bench = Bench::new();
        let parent = bench.finish_session(retain);
        let child = bench.child_of(parent.id, PAGE_POSITIONS + 2);
        assert_eq!(bench.give(forker, &child).unwrap().computed, reused);

        bench.say(CLIENT, prompt(parent.id, LENGTH + 4));
        assert_eq!(bench.give(forker, &child).unwrap().computed, reused, "late rows name the parent");
    }
}

#[test]
fn a_replica_that_is_still_open_is_not_taken_by_a_child() {
    let mut bench = Bench::new();
    let parent = bench.open(CLIENT, 1000, NEWCOMER, LENGTH).unwrap();
    let child = bench.child_of(parent.id, LENGTH);
    assert_eq!(bench.give(STRANGER, &child).unwrap().computed, 0);
    assert_eq!(bench.give(CLIENT, &parent).unwrap().computed, LENGTH);
}

#[test]
fn a_stranger_who_knows_a_retained_replica_s_name_and_tokens_can_neither_detect_nor_close_it() {
    let answers = |retain| {
        let mut bench = Bench::new();
        let parent = bench.finish_session(retain);
        bench.wait(1.0);
        let child = bench.child_of(parent.id, LENGTH);
        let probes = [
            message(&ReplicaSpec { open: None, ..parent.clone() }),
            message(&child),
            inputs(child.id, tokens(1, LENGTH..LENGTH + 1)),
            prompt(child.id, LENGTH + 1),
            prompt(parent.id, LENGTH + 1),
            Message::Subscribe(Box::new(subscribe(&parent, STRANGER))),
            Message::Close { id: parent.id, retain: false },
        ];
        let answers = probes.map(|probe| [bench.say(STRANGER, probe), bench.wait(1.0)].concat());

        let own = bench.child_of(parent.id, LENGTH);
        assert_eq!(bench.give(CLIENT, &own).unwrap().computed, if retain { LENGTH } else { 0 });
        answers
    };
    assert_eq!(answers(true), answers(false));
}

#[test]
fn a_child_whose_tokens_do_not_continue_its_parent_s_reports_a_mismatch_and_computes_nothing() {
    for common in [PAGE_POSITIONS, LENGTH] {
        for (token, from, is_continued) in [(1, common, true), (2, common, false), (2, 0, false)] {
            let mut bench = Bench::new();
            let parent = bench.finish_session(true);
            let child = bench.child_of(parent.id, common);
            assert_eq!(bench.give(CLIENT, &child).unwrap().computed, common);

            let sent =
                [bench.say(CLIENT, inputs(child.id, tokens(token, from..common + 1))), bench.wait(1.0)];
            let (status, added) = (bench.give(CLIENT, &child).unwrap(), u32::from(is_continued));
            assert_eq!((status.has_mismatch, status.computed), (!is_continued, common + added));
            assert_eq!(rows_to(CLIENT, &sent.concat()), added);
        }
    }
}

#[test]
fn a_child_computes_the_same_rows_as_a_replica_that_starts_from_nothing() {
    let last_output = |retain| {
        let mut bench = Bench::new();
        let parent = bench.finish_session(retain);
        let child = bench.child_of(parent.id, PAGE_POSITIONS + 2);
        bench.give(CLIENT, &child).unwrap();
        let sent = [bench.say(CLIENT, prompt(child.id, LENGTH + 9)), bench.wait(1.0)].concat();
        sent.into_iter().rev().find_map(|(_, message)| match message {
            Message::Outputs { rows, .. } => Some((rows.end(), rows.hash)),
            _ => None,
        })
    };
    assert_eq!(last_output(true).unwrap(), last_output(false).unwrap());
}
