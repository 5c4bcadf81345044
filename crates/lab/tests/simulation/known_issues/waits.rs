//! A session resumes within 10 s wherever every block has a live holder.

use relay_lab::check::Breach;
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_protocol::Work;

use super::{runs, runs_of_seeds};
use crate::cuts::{FLAPPING, heals_in_three_seconds};
use crate::story::{LONG, Story, TWO_OF_EACH, pause_ms};

const LONG_WAIT: &str = "a session waited too long";

// Known issue: journal/bugs/p6-long-waits-after-faults.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn long_sessions_resume_in_time_when_their_holders_come_back_empty() {
    for run in runs(include_str!("worlds/heavy.toml")) {
        run.patient().must_not(Breach::LongWait, LONG_WAIT);
    }
}

// Known issue: journal/bugs/w1-k8-herds.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_herd_resumes_in_time_though_a_full_uplink_has_kept_its_copies_from_filling() {
    let world = include_str!("worlds/herd.toml").replace("up_mbit = 1000", "up_mbit = 100");
    runs(&world).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/verifying-a-herd-loses-two-of-three-replicas.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_verified_herd_resumes_in_time_though_its_witnesses_were_lost_with_its_hops() {
    let world = include_str!("worlds/verified-herd.toml");
    // Beside far slower holders every seed shows it, and otherwise few do.
    let slower = world.replace("step_ms = 3.5", "step_ms = 10");
    runs(&slower).chain(runs(world)).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/copies-a-long-context-is-uncovered-while-it-is-copied.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_long_context_resumes_in_time_though_its_copy_has_only_begun() {
    runs(include_str!("worlds/long-context.toml")).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/copies-a-loss-between-two-turns.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_follow_up_whose_peer_was_lost_starts_within_ten_seconds() {
    for run in runs(include_str!("worlds/cold-follow-ups.toml")) {
        for session in run.finish().sessions.iter().filter(|it| it.turn > Some(0)) {
            let waited_ms = session.tokens.first().map_or(0, |first| first.ms - session.asked_ms);
            assert!(waited_ms <= 10_000, "{LONG_WAIT}: {waited_ms} ms");
        }
    }
}

// Known issue: journal/bugs/k7-cold-replay.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_large_model_s_session_resumes_in_time_on_a_cold_holder() {
    runs(include_str!("worlds/large-model.toml")).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

#[test]
fn a_standby_that_once_computed_wrongly_costs_no_second_replay() {
    let world = include_str!("worlds/spoilt-standby.toml");
    let honest = Vec::from_iter(world.lines().filter(|line| !line.contains(r#""lie""#))).join("\n");
    runs(&honest).take(2).for_each(|run| run.must_not(Breach::LongWait, "one replay alone is too long"));
    runs(world).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k10-real-cuts.md
#[test]
#[should_panic(expected = "a heal took")]
fn so_do_cuts_that_flap() {
    heals_in_three_seconds(FLAPPING);
}

// Known issue: journal/bugs/k11-late-clients.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_client_that_is_short_of_cpu_replaces_a_dead_peer_in_time() {
    // Few seeds show it, so those that last did come first.
    runs_of_seeds(include_str!("worlds/late-clients.toml"), [823, 904].into_iter().chain(1..1001))
        .for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k12-stuck-batches-and-dead-neighbours.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_slow_spell_that_is_over_holds_no_repair_up() {
    runs(include_str!("worlds/slow-spell.toml")).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k12-stuck-batches-and-dead-neighbours.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_repair_gets_past_a_row_of_dead_peers_in_time() {
    runs(include_str!("worlds/row-of-dead-peers.toml"))
        .for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k17-admitted-limits.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_verified_session_gets_past_eleven_liars_that_pass_the_exam_in_time() {
    /// Hops of all eight blocks lie from the twentieth token on, each time in another way. Their exams are far shorter.
    struct Sly(f32);
    impl Tap for Sly {
        fn work(&mut self, work: &mut Work) {
            let Work::Batch(jobs) = work else { return };
            for job in jobs.iter_mut().filter(|job| job.span.len() == 8 && job.start + job.positions > 3020) {
                self.0 += 1.0;
                job.values[0] = (job.values[0] + 1.0 + self.0 % 199.0) % 200.0;
            }
        }
    }

    let pins = [TWO_OF_EACH, &[[0, 8]; 11]].concat();
    let mut story = Story::with(&pins, &[LONG, &["expect={ verified = true }"]].concat()).tapped(Sly(0.0));
    story.run_until_delivered(100);
    let pause_ms = pause_ms(&story.session().tokens);
    assert!(pause_ms <= 10_000, "{LONG_WAIT}: {pause_ms} ms");
}

// Known issue: journal/bugs/migration-a-standby-is-held-back-as-a-newcomer.md
#[test]
#[should_panic(expected = "the migration paused it")]
fn a_verified_migration_costs_no_pause_after_a_holder_of_all_blocks_has_crashed() {
    // The standby has to be level with the session when a review picks it, as it is in about one run of twenty.
    for seed in 1..300 {
        let seed = format!("seed={seed}");
        let settings = [&["expect.verified=true", &seed], LONG].concat();
        let mut story = Story::with(&[[0, 8], [0, 8], [0, 4], [0, 4], [4, 8], [4, 8]], &settings);
        story.run_until_delivered(400);
        story.strike_server_of(0, Fault::Crash);
        let pause_ms = pause_ms(&story.ends_well().tokens[450..]);
        assert!(pause_ms < 300, "the migration paused it for {pause_ms} ms, with {seed}");
    }
}
