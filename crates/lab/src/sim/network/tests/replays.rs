//! A replay from a busy peer, against the same workload on real sockets (journal/slow-start.md).

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;

const STEP: u32 = 16_500;
const STEP_EVERY: Nanos = 300 * MS;
/// The replay is 8 MiB, in 64 pieces.
const PIECE: u32 = 128 << 10;
const PIECES: u32 = 64;
const SEEDS: u64 = 40;

/// `A` sends `C` a step now and then, and at some time the replay. All else that it sends goes to `B`.
#[derive(Clone)]
struct Case {
    /// When the replay begins, after the connection was made.
    begins: Nanos,
    /// A batch ends every 20 to 60 ms, with up to so many steps.
    most_steps: u32,
    /// Other bulk takes every other turn on the uplink, and every turn that the replay does not use.
    is_herd: bool,
    cut: Range<Nanos>,
    loss: f64,
    down_mbit: f32,
}

const NEW: Case =
    Case { begins: 20 * MS, most_steps: 8, is_herd: false, cut: 0..0, loss: 0.0, down_mbit: 100.0 };
const OLD: Case = Case { begins: 30 * SECOND, ..NEW };

struct Replay {
    took_ms: u64,
    /// On `C`'s downlink.
    longest_queue_ms: u64,
}

/// `A`, which paces what it sends to its uplink.
struct Peer {
    case: Case,
    bench: Bench,
    rng: Pcg64Mcg,
    connected: Nanos,
    /// These three count from `connected`.
    free_at: Nanos,
    batch_ends: Nanos,
    step_due: Nanos,
    pieces_sent: u32,
    is_backpressured: bool,
    has_had_turn: bool,
}

/// As in the measurements, nobody dials beside the connection when it falls silent. Only messages make a node do that.
fn send_on_a_plain_socket(bench: &mut Bench, to: Node, bytes: u32, payload: char) {
    let parcel = Parcel {
        payload,
        bytes,
        dial: true,
        is_message: false,
        is_from_client: false,
        repeat: None,
        linger: IDLE,
    };
    bench.network.send(&bench.terrain, A, Identity { node: to, disk: 0 }, parcel);
}

impl Peer {
    fn new(case: Case, rtt_ms: f64, seed: u64) -> Peer {
        let rtt_ms = vec![vec![0.1, rtt_ms], vec![rtt_ms, 0.1]];
        let network = scenario::Network { rtt_ms, real_transport: true, loss: case.loss, ..ideal() };
        let mut bench = Bench::with_link_of_c(&network, Link { down_mbit: case.down_mbit, ..LINK });
        bench.send(A, B, 8 * PIECE, '.');
        send_on_a_plain_socket(&mut bench, C, 0, '.');
        bench.run();
        Peer {
            case,
            rng: Pcg64Mcg::seed_from_u64(seed),
            connected: bench.network.queue.now(),
            bench,
            free_at: 0,
            batch_ends: 0,
            step_due: STEP_EVERY,
            pieces_sent: 0,
            is_backpressured: false,
            has_had_turn: false,
        }
    }

    fn now(&self) -> Nanos {
        self.bench.network.queue.now() - self.connected
    }

    fn send(&mut self, to: Node, bytes: u32, payload: char) {
        send_on_a_plain_socket(&mut self.bench, to, bytes, payload);
        self.free_at = self.free_at.max(self.now()) + Nanos::from(bytes) * 80 * 1514 / 1448;
    }

    fn send_steps(&mut self) {
        let now = self.now();
        // A filler, as `KeepWarm` sends one.
        if now + 130 * MS == self.step_due {
            self.send(C, 5, '.');
        }
        if now < self.batch_ends {
            return;
        }
        self.batch_ends += self.rng.random_range(20 * MS..60 * MS);
        let steps = self.rng.random_range(0..=self.case.most_steps);
        self.send(B, steps * STEP, '.');
        if now >= self.step_due {
            self.step_due += STEP_EVERY;
            self.send(C, STEP, '.');
        }
        if now < self.case.begins && self.rng.random_bool(0.3) {
            self.send(B, PIECE, '.');
        }
    }

    fn send_bulk(&mut self) {
        if self.free_at > self.now() + 15 * MS {
            return;
        }
        let is_due = self.now() >= self.case.begins && self.pieces_sent < PIECES;
        if is_due && !self.is_backpressured && !self.has_had_turn {
            self.pieces_sent += 1;
            self.has_had_turn = self.case.is_herd;
            self.send(C, PIECE, if self.pieces_sent == PIECES { 'z' } else { '.' });
        } else if self.case.is_herd {
            self.has_had_turn = false;
            self.send(B, PIECE, '.');
        }
    }

    fn replay(mut self) -> Replay {
        let mut longest_queue = 0;
        loop {
            let is_cut = self.case.cut.contains(&self.now());
            if is_cut == self.bench.terrain.cuts.is_empty() {
                self.bench.set_cuts(Vec::from_iter(is_cut.then(|| Cut { inside: vec![C], one_way: false })));
            }
            self.send_steps();
            self.send_bulk();
            let now = self.bench.network.queue.now();
            longest_queue =
                longest_queue.max(self.bench.terrain.site(C).downlink_free_at.saturating_sub(now));
            for (_, payload, _) in self.bench.run_until(now + MS) {
                match payload {
                    'z' => {
                        let took_ms = (self.now() - self.case.begins) / MS;
                        return Replay { took_ms, longest_queue_ms: longest_queue / MS };
                    }
                    '+' | '-' => self.is_backpressured = payload == '+',
                    _ => {}
                }
            }
        }
    }
}

/// The means of `figure` over some seeds, at round trips of 20, 80 and 200 ms or the first of them, are within `tolerance`
/// of those that were `measured`.
#[track_caller]
fn assert_near(case: Case, figure: fn(Replay) -> u64, measured: &[u64], tolerance: f64) {
    let mean = |rtt_ms| {
        (1..=SEEDS).map(|seed| figure(Peer::new(case.clone(), rtt_ms, seed).replay())).sum::<u64>() / SEEDS
    };
    let simulated: Vec<u64> = [20.0, 80.0, 200.0].into_iter().take(measured.len()).map(mean).collect();
    let is_near = |(&a, &b): (&u64, &u64)| (a as f64 / b as f64 - 1.0).abs() <= tolerance;
    assert!(simulated.iter().zip(measured).all(is_near), "{simulated:?} against {measured:?}");
}

#[test]
fn a_queue_on_the_uplink_does_not_end_the_slow_start_of_a_new_connection() {
    assert_near(NEW, |it| it.took_ms, &[882, 1249, 2172], 0.05);
    assert_near(Case { most_steps: 16, ..NEW }, |it| it.took_ms, &[1047, 1387, 2274], 0.05);
    assert_near(Case { is_herd: true, ..NEW }, |it| it.took_ms, &[1718, 2038, 2842], 0.05);
}

#[test]
fn nor_that_of_one_that_has_long_carried_steps() {
    assert_near(OLD, |it| it.took_ms, &[872, 1141, 1887], 0.05);
    assert_near(Case { most_steps: 16, ..OLD }, |it| it.took_ms, &[1008, 1272, 2000], 0.05);
    assert_near(Case { is_herd: true, ..OLD }, |it| it.took_ms, &[1677, 1926, 2567], 0.05);
}

#[test]
fn a_replay_crawls_after_a_cut() {
    let case = Case { begins: 10 * SECOND, cut: 3 * SECOND..8 * SECOND, ..NEW };
    assert_near(case, |it| it.took_ms, &[1313, 4385, 10_190], 0.1);
}

#[test]
fn and_on_a_lossy_path() {
    assert_near(Case { begins: 15 * SECOND, loss: 0.003, ..NEW }, |it| it.took_ms, &[6013, 23_132], 0.1);
}

/// Reno alone queued over 2 s there.
#[test]
fn a_long_queue_on_a_slower_link_ends_slow_start() {
    let case = Case { begins: 6 * SECOND, down_mbit: 20.0, ..NEW };
    assert_near(case.clone(), |it| it.took_ms, &[3607, 3758, 4260], 0.05);
    assert_near(case, |it| it.longest_queue_ms, &[591, 648, 896], 0.3);
}
