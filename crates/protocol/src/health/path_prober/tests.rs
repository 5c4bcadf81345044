use std::sync::Arc;

use relay_model::{Model, ModelSpec};

use super::*;
use crate::{
    Address, Circuit, Cost, Floats, Holding, Link, PeerConfig, ReplicaId, Rows, RunningHash, SessionId, Span,
    Spent, Strategy, ToyKeys,
};

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(100);
/// What a connection takes before it pushes back.
const BUFFER_BYTES: u32 = 96 << 10;

fn config(name: u8) -> PeerConfig {
    let id = NodeId([name; 32]);
    let node = NodeConfig {
        id,
        keys: Arc::new(ToyKeys(id)),
        model: Model::open(&ModelSpec::Hashed(8)).unwrap().info().clone(),
        bootstrap: Vec::new(),
        link: Link { up_mbit: 1000.0, down_mbit: 1000.0 },
        position_bytes: 16384,
        head_blocks: 0.0,
        strategy: Strategy::default(),
        seed: name.into(),
    };
    let (address, holding) = (Address("peer".into()), Holding::Pinned(Span::new(0, 8)));
    PeerConfig {
        node,
        address,
        holding,
        cache_positions: 1,
        cost: Cost::default(),
        stride: 1,
        started_ms: 0,
        has_run_before: false,
    }
}

/// A peer whose round trip to the prober is `round_trip_ms`.
fn advert(name: u8, round_trip_ms: f32) -> Advert {
    let coordinates = Some(Coordinates { point: [round_trip_ms - 10.0, 0.0, 0.0], height: 5.0 });
    Advert { coordinates, ..Advert::new(&config(name), 0) }
}

/// One prober, and a path that carries a window in each round trip.
struct Bench {
    now: Time,
    prober: PathProber,
    own: Advert,
    others: Vec<Advert>,
    outbox: Outbox<()>,
    window_bytes: u32,
    waiting_bytes: u32,
    sent_bytes: u32,
}

impl Bench {
    fn new(window_bytes: u32) -> Bench {
        let config = config(0).node;
        Bench {
            now: Time::ZERO,
            prober: PathProber::new(Time::ZERO, &config),
            own: advert(0, 10.0),
            others: vec![advert(1, to_ms(ROUND_TRIP))],
            outbox: Outbox::new(&config),
            window_bytes,
            waiting_bytes: 0,
            sent_bytes: 0,
        }
    }

    fn step(&mut self) {
        self.now += MS;
        let (now, far) = (self.now, self.others[0].contact.id);
        if now.as_nanos() % ROUND_TRIP.as_nanos() as u64 == 0 {
            self.waiting_bytes = self.waiting_bytes.saturating_sub(self.window_bytes);
            if self.waiting_bytes <= BUFFER_BYTES && self.outbox.backpressured.remove(&far) {
                self.prober.on_drained(now, far);
            }
            self.prober.tick(now, &self.own, self.others.iter());
        }
        self.prober.advance(now, &mut self.outbox);
        while let Some(output) = self.outbox.pop() {
            let Output::Send { message: Message::Filler(bytes), .. } = output else { continue };
            self.sent_bytes += bytes.len() as u32;
            self.waiting_bytes += bytes.len() as u32;
            if self.waiting_bytes > BUFFER_BYTES.max(self.window_bytes) {
                self.outbox.backpressured.insert(far);
            }
        }
    }

    fn run_for(&mut self, time: Duration) -> &mut Bench {
        (0..time.as_millis()).for_each(|_| self.step());
        self
    }

    fn figure_after_a_probe(&mut self) -> Option<f32> {
        self.run_for(FIRST_PATH_SURVEY + LONGEST_PATH_PROBE + ROUND_TRIP).prober.far_row_trips()
    }

    fn rows_for(&self, to: NodeId) -> Output<()> {
        let from = ReplicaId { session: SessionId(0), epoch: 0, nonce: 0 };
        let rows = Rows {
            start: 0,
            prefixes: vec![RunningHash::ZERO; 64].into(),
            values: Floats::default(),
            hash: RunningHash::ZERO,
            drafts: 0,
        };
        let message =
            Message::Outputs { from, serial: 0, rows, is_forwarded: false, spent: Spent::default() };
        Output::Send { to, address: None, message }
    }
}

#[test]
fn the_figure_is_a_rows_share_of_the_window_or_zero_if_the_path_keeps_up() {
    for (window_bytes, trips) in [(16 << 10, 1.0), (32 << 10, 0.5)] {
        let figure = Bench::new(window_bytes).figure_after_a_probe().unwrap();
        assert!((0.9..1.1).contains(&(figure / trips)), "{figure}");
    }
    assert_eq!(Bench::new(1 << 20).figure_after_a_probe(), Some(0.0));
}

#[test]
fn a_far_peer_that_stops_reading_yields_no_figure() {
    assert_eq!(Bench::new(0).figure_after_a_probe(), None);
}

#[test]
fn nothing_is_sent_to_a_peer_that_is_near_or_relayed_or_has_a_thin_link() {
    let far = advert(1, 100.0);
    let circuit = Some(Circuit { round_trip_ms: 1, relayed_percent: 0 });
    let link = Link { up_mbit: 1000.0, down_mbit: 10.0 };
    for other in [advert(1, 30.0), Advert { circuit, ..far.clone() }, Advert { link, ..far }] {
        let mut bench = Bench { others: vec![other], ..Bench::new(1 << 20) };
        assert_eq!(bench.run_for(4 * PATH_SURVEY_PERIOD).sent_bytes, 0);
    }
}

#[test]
fn a_probe_takes_a_quarter_of_the_uplink_at_most() {
    let mut bench = Bench::new(1 << 20);
    bench.own.link.up_mbit = 40.0;
    let dialed_bytes = bench.run_for(FIRST_PATH_SURVEY + 1000 * MS).sent_bytes;
    let sent_bytes = bench.run_for(1000 * MS).sent_bytes - dialed_bytes;
    assert!(transfer_ms(dialed_bytes, 40.0) < 260.0, "{dialed_bytes}");
    assert!((200.0..260.0).contains(&transfer_ms(sent_bytes, 40.0)), "{sent_bytes}");
}

#[test]
fn a_probe_yields_to_other_work_on_the_uplink_and_then_says_nothing_of_the_path() {
    let mut bench = Bench::new(1 << 20);
    bench.run_for(FIRST_PATH_SURVEY);
    for _ in 0..LONGEST_PATH_PROBE.as_secs() {
        while bench.outbox.free_at() < bench.now + 980 * MS {
            bench.outbox.push(bench.now, bench.rows_for(NodeId([9; 32])));
        }
        let sent_bytes = bench.sent_bytes;
        assert_eq!(bench.run_for(970 * MS).sent_bytes, sent_bytes);
        assert!(bench.run_for(30 * MS).sent_bytes > sent_bytes);
    }
    assert_eq!(bench.run_for(ROUND_TRIP).prober.far_row_trips(), None);
}

#[test]
fn rows_for_the_same_peer_end_a_probe() {
    let mut bench = Bench::new(32 << 10);
    let sent_bytes = bench.run_for(FIRST_PATH_SURVEY + 1000 * MS).sent_bytes;
    bench.prober.on_output(&bench.rows_for(NodeId([1; 32])));
    assert_eq!(bench.run_for(LONGEST_PATH_PROBE).sent_bytes, sent_bytes);
    assert_eq!(bench.prober.far_row_trips(), None);
}

#[test]
fn a_far_peer_that_spoils_every_probe_is_sent_no_more_for_it() {
    let mut bench = Bench::new(1 << 20);
    for _ in 0..PATH_MEMORY.as_secs() / 8 {
        bench.run_for(8000 * MS).prober.on_lost(NodeId([1; 32]));
    }
    assert_eq!(bench.prober.far_row_trips(), None);
    assert!((MOST_BYTES / 2..2 * MOST_BYTES).contains(&bench.sent_bytes), "{}", bench.sent_bytes);
    assert!(u64::from(bench.sent_bytes) < most_filler_bytes(PATH_MEMORY));
}

#[test]
fn a_few_peers_of_many_probe_even_if_others_claim_to_have_done_so() {
    let probers = |claims: usize, surveys: u32| {
        let others: Vec<Advert> = (1..=250)
            .map(|name| Advert {
                far_row_trips: (name <= claims).then_some(0.0),
                ..advert(name as u8, 100.0)
            })
            .collect();
        let own = advert(0, 10.0);
        let does_probe = |&name: &u8| {
            let mut prober = PathProber::new(Time::ZERO, &config(name).node);
            let ticks = (0..surveys).map(|nth| Time::ZERO + FIRST_PATH_SURVEY + 2 * nth * PATH_SURVEY_PERIOD);
            ticks.for_each(|now| prober.tick(now, &own, others.iter()));
            prober.probe.is_some()
        };
        (0..250).filter(does_probe).count()
    };
    let surveys_in_memory = PATH_MEMORY.div_duration_f32(PATH_SURVEY_PERIOD) as u32;
    assert!((3..15).contains(&probers(0, 1)));
    assert!(probers(20, 1) < 3);
    assert!((3..15).contains(&probers(20, surveys_in_memory)));
}

#[test]
fn filler_does_not_pile_up_behind_a_dial() {
    let mut bench = Bench::new(1 << 20);
    assert_eq!(bench.run_for(FIRST_PATH_SURVEY + 3 * ROUND_TRIP).sent_bytes, PIECE_BYTES);
    assert!(bench.run_for(3 * ROUND_TRIP).sent_bytes > PIECE_BYTES);
}
