//! The lab can fail. Each bug is planted between the machines and their driver, into a story that passes
//! without it.

use relay_lab::check::{Promise, false_routes};
use relay_lab::fuzz::{self, Symptom};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_lab::world::Node;
use relay_protocol::{Floats, Job, SessionEvent, Slot, Work};

use crate::story::{Story, TWO_OF_EACH};

/// The last hop freezes for long enough to owe a notice, then crashes and is replayed on its return.
fn broken_promises(bug: impl Tap + 'static) -> Vec<Promise> {
    let mut story = Story::with(&[[0, 4], [4, 8]], &["events.0.sessions=2"]).tapped(bug);
    story.run_until_delivered(20);
    let victim = story.server_of(7);
    story.simulation.strike(victim, Fault::Freeze { for_s: 7.0 });
    story.simulation.run_for(10.0);
    story.simulation.strike(victim, Fault::Restart { for_s: 0.1, wipe: false });
    story.judge().1.iter().map(|violation| violation.promise).collect()
}

/// The last hop's jobs that hold several positions, and each one's floats a position.
fn bulk_jobs(work: &mut Work) -> impl Iterator<Item = (usize, &mut Job)> {
    let jobs = match work {
        Work::Batch(jobs) => jobs.as_mut_slice(),
        _ => &mut [],
    };
    let bulk = jobs.iter_mut().filter(|job| job.span.end == 8 && job.positions > 2);
    bulk.map(|job| (job.values.len() / job.positions as usize, job))
}

#[test]
fn without_a_bug_every_promise_is_kept() {
    struct Honest;
    impl Tap for Honest {}
    assert_eq!(broken_promises(Honest), []);
}

#[test]
fn a_replay_that_skips_a_position_is_caught() {
    struct Skipping;
    impl Tap for Skipping {
        fn work(&mut self, work: &mut Work) {
            // Only a replay passes many positions beyond the prompt's 32 at once.
            for (width, job) in bulk_jobs(work).filter(|(_, job)| job.start + job.positions > 40) {
                job.values.copy_within(width..2 * width, 0);
            }
        }
    }
    // The protocol audits replays itself, and would rather fail the session than go on.
    let broken = broken_promises(Skipping);
    assert!(broken.contains(&Promise::Exact) || broken.contains(&Promise::Survives), "{broken:?}");
}

#[test]
fn a_stale_cache_that_is_accepted_is_caught() {
    /// Every cache begins with the position that the peer's first ever began with.
    struct Stale(Option<Floats>);
    impl Tap for Stale {
        fn work(&mut self, work: &mut Work) {
            // A cache's first job may hold any number of positions.
            let Work::Batch(jobs) = work else { return };
            for job in jobs.iter_mut().filter(|job| job.span.end == 8 && job.start == 0) {
                let width = job.values.len() / job.positions as usize;
                let stale = self.0.get_or_insert_with(|| job.values[..width].into());
                job.values[..width].copy_from_slice(stale);
            }
        }
    }
    assert!(broken_promises(Stale(None)).contains(&Promise::Exact));
}

#[test]
fn a_token_delivered_twice_is_caught() {
    struct Stutter;
    impl Tap for Stutter {
        fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
            let times = if matches!(event, SessionEvent::Token { index: 20, .. }) { 2 } else { 1 };
            vec![event; times]
        }
    }
    assert!(broken_promises(Stutter).contains(&Promise::InOrder));
}

#[test]
#[should_panic(expected = "are cached in a block with room for 4096")]
fn caches_that_are_never_freed_are_caught() {
    struct Hoarder;
    impl Tap for Hoarder {
        fn work(&mut self, work: &mut Work) {
            if let Work::Free(slot) = work {
                // Slots count from 1, so this frees nothing.
                *slot = Slot(0);
            }
        }
    }
    // One at a time, these sessions need 232 positions each.
    Story::with(&[[0, 8]], &["load.open_sessions=1"]).tapped(Hoarder).simulation.finish();
}

#[test]
fn a_repair_that_is_never_shown_as_a_route_is_caught() {
    /// Shows only so many routes.
    struct Secretive(usize);
    impl Tap for Secretive {
        fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
            match (&event, self.0) {
                (SessionEvent::Route(_), 0) => return vec![],
                (SessionEvent::Route(_), _) => self.0 -= 1,
                _ => {}
            }
            vec![event]
        }
    }
    let caught = |shown| {
        let mut story = Story::new(TWO_OF_EACH);
        story.run_until_delivered(20);
        let mut story = story.tapped(Secretive(shown));
        story.strike_server_of(7, Fault::Crash);
        false_routes(&story.scenario.clone(), &story.judge().0).len()
    };
    assert_eq!((caught(usize::MAX), caught(0)), (0, 1));
}

#[test]
fn the_fuzzer_does_not_excuse_a_repair_that_takes_a_minute() {
    struct Deaf;
    impl Tap for Deaf {
        fn loses(&mut self, _: Node, _: Node) -> bool {
            true
        }
    }
    let is_caught = |deaf_s| {
        let mut story = Story::new(TWO_OF_EACH);
        story.run_until_delivered(20);
        story.strike_server_of(7, Fault::Crash);
        let mut story = story.tapped(Deaf);
        story.simulation.run_for(deaf_s);
        story.simulation.set_tap(None);
        let problems = fuzz::judge(&story.scenario.clone(), &story.judge().0, &Default::default());
        problems.iter().any(|problem| problem.symptom == Symptom::LongWait)
    };
    assert_eq!((is_caught(0.0), is_caught(60.0)), (false, true));
}

#[test]
fn a_missing_stall_notice_is_caught() {
    struct Mute;
    impl Tap for Mute {
        fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
            if matches!(event, SessionEvent::Stalled(_)) { vec![] } else { vec![event] }
        }
    }
    assert!(broken_promises(Mute).contains(&Promise::Explicit));
}
