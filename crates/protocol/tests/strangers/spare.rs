//! Spare work ends when others need its room, and never in vain.

use relay_protocol::*;

use crate::bench::*;
use crate::swarm::{self, Seen, Swarm};

const BATCH: NodeId = node(7);
const PERSON: NodeId = node(8);
const OTHER: NodeId = node(9);

impl Bench {
    /// A session that is 20 tokens short of its `end`. The higher its `rank`, the older it is.
    fn open_for(&mut self, client: NodeId, end: u32, claim: Claim, rank: u64) -> Option<ReplicaSpec> {
        let mut spec = self.spec(end, claim);
        spec.demand = Demand { length: end - 20, rank: rank << 32, is_spare: client == BATCH, ..spec.demand };
        self.start(client, spec, end - 20)
    }

    fn with_batch(&mut self, count: u64) -> Vec<ReplicaSpec> {
        (1..=count).map(|rank| self.open_for(BATCH, 1000, NEWCOMER, rank).unwrap()).collect()
    }

    fn kept<const N: usize>(&mut self, batch: &[ReplicaSpec]) -> [bool; N] {
        std::array::from_fn(|index| self.give(BATCH, &batch[index]).is_some())
    }
}

#[test]
fn only_as_much_spare_work_ends_as_a_newcomer_needs_and_the_youngest_first() {
    let mut bench = Bench::new();
    let batch = bench.with_batch(6);
    assert!(bench.open_for(BATCH, 3000, NEWCOMER, 9).is_none(), "spare work ends none of its like");
    assert!(bench.open_for(PERSON, 3000, NEWCOMER, 0).is_some());
    assert_eq!(bench.kept(&batch), [false, false, true, true, true, true]);
}

#[test]
fn no_spare_work_ends_for_a_session_that_would_not_fit_anyway_or_for_a_migration() {
    let mut bench = Bench::new();
    let batch = bench.with_batch(2);
    bench.open_for(OTHER, 4000, NEWCOMER, 0).unwrap();
    assert!(bench.open_for(PERSON, 5000, NEWCOMER, 0).is_none());
    assert!(bench.open_for(PERSON, 2500, (Role::Active, Class::Background), 1).is_none());
    assert_eq!(bench.kept(&batch), [true, true]);
    assert!(bench.open_for(PERSON, 2500, NEWCOMER, 0).is_some());
}

#[test]
fn spare_work_leaves_the_room_that_was_made_for_a_while() {
    let mut bench = Bench::new();
    bench.with_batch(6);
    let person = bench.open_for(PERSON, 3000, NEWCOMER, 0).unwrap();
    bench.close(PERSON, person.id);
    assert!(bench.open_for(BATCH, 1000, REPAIR, 1).is_none());
    bench.wait(5.0);
    assert!(bench.open_for(BATCH, 1000, REPAIR, 1).is_some());
}

#[test]
fn spare_work_takes_no_reserve_and_its_starving_keeps_nobody_out() {
    let mut bench = Bench::new();
    bench.open_for(OTHER, 7000, NEWCOMER, 1).unwrap();
    assert!(bench.open_for(BATCH, 1000, REPAIR, 5).is_none());
    let demand = Demand { is_spare: true, rank: 5 << 32, ..demand(2000) };
    bench.say(BATCH, Message::Starving(Starving { span: BLOCKS, demand }));
    assert!(bench.open_for(PERSON, 120, NEWCOMER, 0).is_some());
    assert!(bench.open_for(node(10), 1000, REPAIR, 5).is_some());
}

#[test]
fn a_session_that_outgrows_its_grant_takes_spare_work_s_room() {
    let mut bench = Bench::new();
    let mut spare = bench.spec(5000, NEWCOMER);
    spare.demand.is_spare = true;
    let spare = bench.start(BATCH, spare, 5000).unwrap();
    let mut modest = bench.spec(CACHE, NEWCOMER);
    modest.demand = demand(8);
    let person = bench.start(PERSON, modest, 4000).unwrap();
    assert_eq!(bench.give(PERSON, &person).unwrap().computed, 4000);
    assert!(bench.give(BATCH, &spare).is_none());
}

#[test]
fn a_spare_session_that_has_lost_its_room_ends_as_busy() {
    let mut swarm = Swarm::new(vec![Bench::new()]);
    swarm.client.ask(swarm.now, Request { is_spare: true, ..swarm::request(20, 1000) });
    swarm.run_for_tokens(3);
    swarm.peers[0].open_for(PERSON, CACHE - 200, NEWCOMER, 0).unwrap();
    loop {
        match swarm.next() {
            Seen::Event(SessionEvent::Failed(error)) => {
                break assert!(matches!(error, GenerateError::Busy { .. }));
            }
            Seen::Event(SessionEvent::Done(_)) => panic!("it kept its room"),
            Seen::Message(envelope) => {
                assert!(!matches!(envelope.message, Message::Starving(_)));
                swarm.deliver(envelope);
            }
            _ => {}
        }
    }
}
