//! Each charge of `real_transport`, against an answer worked out by hand or measured on real sockets.

use super::*;
use crate::sim::network::sender::{HEADER_BYTES, SEGMENT_BYTES};

/// One activation of the main job, which takes 12 packets.
const ACTIVATION: u32 = 16_500;

impl Bench {
    fn real(loss: f64) -> Bench {
        Bench::on(&scenario::Network { real_transport: true, loss, ..ideal() })
    }

    /// `A` has dialed `C`, and all is quiet.
    fn dialed(mut self) -> Bench {
        self.send(A, C, 0, '.');
        self.run();
        self.wait(SECOND);
        self
    }

    fn wait(&mut self, time: Nanos) -> Vec<(Node, char, u64)> {
        let got = self.run_until(self.network.queue.now() + time);
        got.into_iter().map(|(to, payload, after)| (to, payload, after / MS)).collect()
    }

    fn cut_off(&mut self, node: Node) {
        self.set_cuts(vec![Cut { inside: vec![node], one_way: false }]);
    }

    /// How many ms so many bytes take from `A` to `C`.
    fn time(&mut self, bytes: u32) -> u64 {
        self.send(A, C, bytes, 'a');
        self.run().into_iter().find(|&(to, ..)| to == C).unwrap().2
    }
}

#[test]
fn a_dial_takes_two_round_trips_and_a_handshake_s_cpu_at_each_end() {
    let mut bench = Bench::real(0.0);
    bench.send(A, C, 0, 'a');
    let header = Nanos::from(HEADER_BYTES) * 80;
    let expected = 2 * 60 * MS + 30 * MS + header + 2 * HANDSHAKE_CPU + 3 * MESSAGE_CPU;
    assert_eq!(bench.run_until(SECOND), [(C, 'a', expected)]);
}

#[test]
fn messages_and_timers_queue_for_one_core() {
    let mut bench = Bench::real(0.0).dialed();
    (0..8).for_each(|_| bench.send(A, C, 0, 'a'));
    bench.network.queue.push(bench.network.queue.now(), Wake::Owner(A, ()));
    let got = bench.run_until(Nanos::MAX);
    assert_eq!(got[0], (A, '@', 8 * MESSAGE_CPU));
    assert_eq!(got[8].2, 30 * MS + Nanos::from(HEADER_BYTES) * 80 + 9 * MESSAGE_CPU);
}

#[test]
fn slow_start_doubles_a_window_of_ten_segments() {
    let round_trips = |segments: u32| (Bench::real(0.0).dialed().time(segments * SEGMENT_BYTES) - 30) / 60;
    assert_eq!([10, 11, 30, 31, 70, 71].map(round_trips), [0, 1, 1, 2, 2, 3]);
}

#[test]
fn a_long_transfer_fills_the_link_and_pays_for_its_headers() {
    let mut bench = Bench::real(0.0).dialed();
    bench.time(100 * BYTES);
    let with_headers = 1000 * u64::from(SEGMENT_BYTES + HEADER_BYTES) / u64::from(SEGMENT_BYTES);
    assert!(bench.time(100 * BYTES).abs_diff(30 + with_headers) < 10);
}

/// On plain sockets 96 ms apart, an activation and its answer took 97 ms when sent every 0.15 s, and 192 and 194 ms
/// when sent every 0.6 and 1.5 s (journal/hosts.md).
#[test]
fn an_idle_window_shrinks_as_it_did_on_real_sockets() {
    let exchange_ms = |every_ms: u64| {
        let rtt_ms = vec![vec![96.0; 2]; 2];
        let mut bench = Bench::on(&scenario::Network { rtt_ms, real_transport: true, ..ideal() }).dialed();
        let exchange = |_| {
            bench.send(A, C, ACTIVATION, 'a');
            bench.wait(every_ms * MS).last().map(|got| got.2 + 48)
        };
        (0..20).map(exchange).last().flatten().unwrap()
    };
    assert_eq!([150, 600, 1500].map(exchange_ms), [97, 192, 192]);
}

#[test]
fn a_connection_is_backpressured_while_more_waits_than_its_buffers_hold() {
    let fits = settings::BUFFERED_BYTES as u32 + 10 * SEGMENT_BYTES;
    let notices = |bytes| {
        let mut bench = Bench::real(0.0).dialed();
        bench.send(A, C, bytes, 'a');
        bench.run().into_iter().filter(|&(to, ..)| to == A).collect::<Vec<_>>()
    };
    assert_eq!(notices(fits), []);
    assert_eq!(notices(fits + 1), [(A, '+', 0), (A, '-', 60)]);
}

#[test]
fn a_queue_on_the_receiver_s_downlink_holds_back_the_sender() {
    let mut bench = Bench::real(0.0).dialed();
    let alone = bench.time(BYTES);
    bench.wait(10 * SECOND);
    bench.send(B, C, 0, '.');
    bench.run();
    let free_at = bench.network.queue.now() + 530 * MS;
    bench.terrain.set_downlink_free_at(C, free_at);
    assert!(bench.time(BYTES) >= alone + 500);
}

#[test]
fn a_lost_packet_costs_a_timeout_and_only_between_regions() {
    let mut bench = Bench::real(0.1).dialed();
    let delays: Vec<u64> = (0..2000).map(|_| bench.time(100)).collect();
    let count = |ms| delays.iter().filter(|&&delay| delay == ms).count();
    assert!(count(30).abs_diff(1800) < 50 && count(30 + 260).abs_diff(180) < 50, "{delays:?}");

    bench.send(A, B, 0, '.');
    bench.run();
    for _ in 0..200 {
        bench.send(A, B, 100, 'a');
        assert_eq!(bench.run(), [(B, 'a', 5)]);
    }
}

/// By Mathis's formula, TCP carries 1.22 segments a round trip over the square root of the loss.
#[test]
fn loss_limits_throughput_as_it_does_tcp_s() {
    let segments = 20_000;
    let round_trips = Bench::real(0.01).dialed().time(segments * SEGMENT_BYTES) as f64 / 60.0;
    let share_of_formula = f64::from(segments) / round_trips / 12.2;
    assert!((0.75..1.25).contains(&share_of_formula), "{share_of_formula}");
}

#[test]
fn after_a_short_cut_a_connection_waits_for_its_next_retransmission() {
    let mut bench = Bench::real(0.0).dialed();
    bench.cut_off(C);
    bench.send(A, C, 0, 'a');
    assert_eq!(bench.wait(4 * SECOND), []);
    bench.set_cuts(Vec::new());
    assert_eq!(bench.run(), [(C, 'a', 260 + 520 + 4 * 1000 - 4000 + 30)]);
}

#[test]
fn a_far_connection_that_falls_silent_is_replaced_as_soon_as_a_dial_gets_through() {
    let rtt_ms = vec![vec![200.0; 2]; 2];
    let mut bench = Bench::on(&scenario::Network { rtt_ms, real_transport: true, ..ideal() }).dialed();
    bench.cut_off(C);
    bench.send(A, C, 50_000, 'a');
    bench.send(A, C, 0, '?');
    assert_eq!(bench.wait(3300 * MS), []);
    bench.set_cuts(Vec::new());
    // The dial began at the second retransmission, after 1.2 s. Its third SYN is answered at 3.4 s.
    assert_eq!(bench.run(), [(A, '!', 300), (C, '!', 400), (C, '?', 401)]);
}

#[test]
fn a_long_cut_ends_a_connection_and_the_other_end_learns_of_it_from_a_reset() {
    let mut bench = Bench::real(0.0).dialed();
    bench.cut_off(C);
    bench.send(A, C, BYTES, 'a');
    let timeout_ms = settings::USER_TIMEOUT.as_millis() as u64;
    assert_eq!(bench.run(), [(A, '+', 0), (A, '-', timeout_ms), (A, '!', timeout_ms)]);
    bench.send(A, C, 0, 'b');
    assert_eq!(bench.run(), [(A, '!', DIAL_TIMEOUT / MS)]);

    bench.set_cuts(Vec::new());
    bench.send(C, A, 0, 'c');
    assert_eq!(bench.run(), [(C, '!', 60)]);
}

#[test]
fn a_new_connection_supersedes_the_one_that_its_dialer_gave_up() {
    let mut bench = Bench::real(0.0).dialed();
    bench.cut_off(C);
    bench.send(A, C, 0, 'a');
    bench.run();
    bench.set_cuts(Vec::new());
    bench.send(A, C, 0, 'b');
    assert_eq!(bench.run(), [(C, '!', 151), (C, 'b', 151)]);
    bench.send(C, A, 0, 'c');
    assert_eq!(bench.run(), [(A, 'c', 30)]);
}

#[test]
fn a_message_that_joins_a_dial_too_late_gets_a_dial_of_its_own() {
    let mut bench = Bench::real(0.0);
    bench.cut_off(C);
    bench.send(A, C, 0, 'a');
    bench.wait(4500 * MS);
    bench.set_cuts(Vec::new());
    bench.send(A, C, 0, 'b');
    assert_eq!(bench.run(), [(A, '!', 500), (C, 'b', 500 + 151)]);
}

#[test]
fn a_frozen_process_takes_only_what_its_kernel_has_room_for() {
    let mut bench = Bench::real(0.0).dialed();
    bench.terrain.set_presence(C, Presence::Frozen);
    bench.send(A, C, 100_000, 'a');
    bench.send(A, C, 200_000, 'b');
    let got: String = bench.run().into_iter().map(|(_, payload, _)| payload).collect();
    assert_eq!(got, "+a-!");
}
