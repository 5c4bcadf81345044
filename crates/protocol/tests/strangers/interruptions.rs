//! When a peer has a batch interrupted, and what becomes of the jobs that are then part of the way through.

use std::time::Duration;

use relay_model::PAGE_POSITIONS;
use relay_protocol::*;

use crate::bench::*;

const CLIENT: NodeId = node(1);
const REST: Span = Span::new(1, BLOCKS.end);
/// For idle time.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

impl Bench {
    /// A session that has computed its prompt of one token.
    pub fn decoding(&mut self) -> ReplicaSpec {
        let spec = self.spec(1000, NEWCOMER);
        self.start(CLIENT, ReplicaSpec { demand: Demand { length: 1, ..spec.demand }, ..spec }, 1).unwrap()
    }

    /// The blocks that each job of the batch under way is to pass.
    pub fn passes(&self) -> Vec<Span> {
        let jobs = self.held_work.iter().flatten().flat_map(|work| match work {
            Work::Batch(jobs) => jobs.as_slice(),
            _ => &[],
        });
        jobs.map(|job| job.pass).collect()
    }

    /// A standby that has computed one page, and whose next rows are under way.
    fn backfilling(&mut self) -> ReplicaSpec {
        let standby = self.open(CLIENT, 1000, STANDBY, PAGE_POSITIONS).unwrap();
        self.wait(1.0);
        self.hold_work();
        self.say(CLIENT, prompt(standby.id, PAGE_POSITIONS + 30));
        assert_eq!((self.passes(), self.interrupts), (vec![BLOCKS], 0));
        standby
    }

    /// The same, once a step of `session` has interrupted those rows after one block, and is under way itself.
    fn parking(&mut self, session: &ReplicaSpec) -> ReplicaSpec {
        let standby = self.backfilling();
        self.step(CLIENT, session);
        self.run_held_to(1);
        assert_eq!((self.passes(), self.interrupts), (vec![BLOCKS], 1));
        standby
    }

    fn computed(&mut self, spec: &ReplicaSpec) -> u32 {
        self.give(CLIENT, spec).unwrap().computed
    }
}

#[test]
fn a_step_catches_up_with_a_batch_that_has_only_begun_if_that_can_be_interrupted() {
    for (stride, after_ms, interrupts) in [(1, 0.5, 1), (1, 2.5, 0), (BLOCKS.len(), 0.5, 0)] {
        let mut bench = Bench::striding(PEER, BLOCKS, 1.0, CACHE, stride);
        let sessions = [bench.decoding(), bench.decoding()];
        bench.hold_work();
        bench.step(CLIENT, &sessions[0]);
        bench.wait(after_ms / 1e3);
        bench.step(CLIENT, &sessions[1]);
        assert_eq!(bench.interrupts, interrupts);
        if interrupts > 0 {
            bench.run_held_to(1);
            assert_eq!(bench.passes(), [REST, BLOCKS]);
        }
        bench.release_work();
        assert_eq!(sessions.map(|session| bench.computed(&session)), [2, 2]);
    }
}

#[test]
fn a_peer_that_waits_for_a_core_interrupts_no_batch() {
    for (late_ms, interrupts) in [(0, 1), (2, 0)] {
        let mut bench = Bench::striding(PEER, BLOCKS, 10.0, CACHE, 1);
        for _ in 0..30 {
            bench.now = bench.peer.poll_timeout().unwrap() + Duration::from_millis(late_ms);
            bench.feed(Input::Timeout);
        }
        let sessions = [bench.decoding(), bench.decoding()];
        bench.hold_work();
        sessions.iter().for_each(|session| bench.step(CLIENT, session));
        assert_eq!(bench.interrupts, interrupts);
    }
}

#[test]
fn backfill_gives_way_to_a_step_and_goes_on_where_it_stopped() {
    let mut bench = Bench::new();
    let session = bench.decoding();
    let standby = bench.parking(&session);
    bench.say(CLIENT, prompt(standby.id, PAGE_POSITIONS + 60));
    bench.run_held_to(BLOCKS.end);
    assert_eq!((bench.computed(&session), bench.passes()), (2, vec![REST]));
    bench.release_work();
    assert_eq!(bench.computed(&standby), PAGE_POSITIONS + 60);
}

#[test]
fn backfill_rides_with_steps_that_leave_no_idle_time() {
    let mut bench = Bench::new();
    let sessions = [(); 6].map(|()| bench.decoding());
    let (standby, began) = (bench.parking(&sessions[0]), bench.now);
    for session in sessions.iter().cycle().skip(1) {
        bench.wait(0.004);
        bench.step(CLIENT, session);
        bench.run_held_to(BLOCKS.end);
        if bench.computed(&standby) > PAGE_POSITIONS {
            break;
        }
        assert!(bench.now - began < 2 * LONGEST_WAIT, "the standby goes cold");
    }
    assert!(bench.now - began >= LONGEST_WAIT, "it had time to wait for idle time");
}

#[test]
fn backfill_counts_in_the_load_that_a_busy_peer_reports() {
    let mut bench = Bench::new();
    let sessions = [(); 6].map(|()| bench.decoding());
    let standby = bench.open(CLIENT, 1000, STANDBY, 1).unwrap();
    bench.wait(0.6);
    let before = bench.give(CLIENT, &sessions[0]).unwrap().load.bulk_share;
    bench.say(CLIENT, prompt(standby.id, 500));
    bench.wait(0.3);
    assert!(bench.give(CLIENT, &sessions[0]).unwrap().load.bulk_share > before);
}

#[test]
fn a_standby_that_is_called_on_finishes_its_blocks_with_the_next_steps() {
    let mut bench = Bench::new();
    let sessions = [bench.decoding(), bench.decoding()];
    let standby = bench.parking(&sessions[0]);
    bench.give(CLIENT, &ReplicaSpec { role: Role::Active, class: Class::Repair, ..standby }).unwrap();
    bench.step(CLIENT, &sessions[1]);
    bench.run_held_to(BLOCKS.end);
    assert_eq!(bench.passes(), [BLOCKS, REST]);
}

#[test]
fn a_replica_that_is_closed_half_way_leaves_a_child_only_what_passed_all_blocks() {
    let mut bench = Bench::new();
    let session = bench.decoding();
    let standby = bench.parking(&session);
    bench.say(CLIENT, Message::Close { id: standby.id, retain: true });
    bench.run_held_to(BLOCKS.end);
    assert_eq!(bench.passes(), []);
    bench.release_work();

    let child = bench.spec(1000, NEWCOMER);
    let parent = Some(Parent { id: standby.id, positions: PAGE_POSITIONS + 30, is_kept: false });
    let child = ReplicaSpec { open: child.open.map(|open| Open { parent, ..open }), ..child };
    assert_eq!(bench.computed(&child), PAGE_POSITIONS);
    bench.say(CLIENT, prompt(child.id, 2 * PAGE_POSITIONS));
    assert_eq!(bench.computed(&child), 2 * PAGE_POSITIONS);
}

#[test]
fn a_new_replica_of_the_same_name_gets_no_job_of_the_old_one() {
    let mut bench = Bench::new();
    let session = bench.decoding();
    let standby = bench.parking(&session);
    bench.close(CLIENT, standby.id);
    let namesake = ReplicaSpec { id: standby.id, ..bench.spec(1000, STANDBY) };
    bench.give(CLIENT, &namesake).unwrap();
    bench.release_work();
    assert_eq!(bench.computed(&namesake), 0);
}
