//! A peer is sent drafts, corrections and commits in any order, while its batches are held and interrupted, and its replica changes
//! its role, is closed and is forked. Each row that it sends is that of the tokens which the row names.

use std::collections::HashMap;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use relay_model::{History, Reference, Sampling};
use relay_protocol::*;

use crate::bench::*;
use crate::drafts::{READER, rows};
use crate::swarm::CLIENT;

const ALL: Span = Span::new(0, 8);
const TAP: u16 = 3;
const LIMIT: u32 = 160;
const FIRST_HOP: NodeId = node(3);

struct Script {
    rng: Xoshiro256PlusPlus,
    bench: Bench,
    spec: ReplicaSpec,
    /// Whether all that the client calls committed is true.
    is_honest: bool,
    sampling: Sampling,
    truth: Vec<u32>,
    /// How much of it the client has called committed.
    length: usize,
    /// Each text that has been sent, by its prefix.
    texts: HashMap<RunningHash, Vec<u32>>,
    /// The prefix of each row that the present replica has called committed.
    committed: HashMap<u32, RunningHash>,
    worker: Worker,
    checked: u32,
}

impl Script {
    fn new(seed: u64) -> Script {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let repetition_penalty = if rng.random() { 1.0 } else { 1.5 };
        let sampling = Sampling { repetition_penalty, ..Sampling::new(seed, 0.8) };
        let picked = Reference::new(MODEL.clone()).unwrap().run(&[1], &sampling, LIMIT - 1).tokens;
        let (mut bench, mut worker) = (Bench::holding(PEER, ALL), Worker::new(MODEL.clone()));
        worker.run(Work::Load(ALL)).unwrap();
        let mut script = Script {
            spec: bench.spec(LIMIT, REPAIR),
            is_honest: rng.random_ratio(2, 3),
            truth: [&[1], &picked[..]].concat(),
            length: 1,
            texts: HashMap::new(),
            committed: HashMap::new(),
            checked: 0,
            rng,
            bench,
            sampling,
            worker,
        };
        script.open(None);
        script
    }

    fn open(&mut self, parent: Option<Parent>) {
        let spec = self.bench.spec(LIMIT, REPAIR);
        let open = spec.open.map(|it| Open { span: ALL, tap: Some(TAP), parent, ..it });
        self.spec = ReplicaSpec { open, ..spec };
        self.committed.clear();
        self.renew(REPAIR);
    }

    fn renew(&mut self, (role, class): Claim) {
        let history = History { tokens: self.truth[..self.length].to_vec(), prompt_len: 1 };
        self.spec = ReplicaSpec {
            serial: self.spec.serial + 1,
            role,
            class,
            demand: Demand { length: self.length as u32, ..self.spec.demand },
            copy: Some(subscription(1, class)),
            sampler: Some(Sampler { sampling: self.sampling.clone(), history }),
            ..self.spec.clone()
        };
        self.say(CLIENT, message(&self.spec));
    }

    fn subscribe(&mut self) {
        let (reader, boundary) =
            *[(READER, ALL.end), (READER, TAP), (FIRST_HOP, 0)].choose(&mut self.rng).unwrap();
        let class = if self.rng.random() { Class::Repair } else { Class::Background };
        let from = self.length.saturating_sub(self.rng.random_range(0..4)) as u32;
        let mut it = Subscribe { boundary, ..subscribe(&self.spec, reader) };
        it.subscription = Subscription { from, ..subscription(self.rng.random_range(1..4), class) };
        it.reader.epoch = boundary.into();
        if boundary == TAP {
            it.capability ^= self.spec.open.unwrap().secret.tap_mask(reader);
        }
        self.say(reader, Message::Subscribe(Box::new(it)));
    }

    /// Up to some recent token it is true, and so are most of its drafts.
    fn text(&mut self) -> (Vec<u32>, usize) {
        let sure = self.length.saturating_sub(*[0, 0, 0, 1, 5].choose(&mut self.rng).unwrap()).max(1);
        let end = (sure + self.rng.random_range(0..=MOST_DRAFTS as usize)).min(self.truth.len());
        let mut text = self.truth[..end].to_vec();
        text[sure..].iter_mut().for_each(|token| *token ^= u32::from(self.rng.random_ratio(1, 5)));
        let drafts = if self.is_honest { end - sure } else { self.rng.random_range(0..=end - sure) };
        (text, drafts)
    }

    fn send(&mut self, text: &[u32], start: usize, drafts: usize) {
        for (end, prefix) in (1..).zip(rows(text, 0, 0).prefixes) {
            self.texts.entry(prefix).or_insert_with(|| text[..end].to_vec());
        }
        self.say(CLIENT, inputs(self.spec.id, rows(text, start, drafts as u8)));
    }

    fn act(&mut self) {
        let (text, drafts) = self.text();
        match self.rng.random_range(0..40) {
            0..6 => self.length = (self.length + self.rng.random_range(1..5)).min(self.truth.len()),
            6..12 => self.send(&text, 0, drafts),
            12..20 => self.send(&text, (text.len() - drafts).saturating_sub(1), drafts),
            20..23 => self.send(&text, text.len() - 1, drafts),
            23..26 if text.len() - drafts >= 2 => {
                let length = text.len() - drafts;
                let prefixes = rows(&text[..length], length - 2, 0).prefixes[..].try_into().unwrap();
                self.say(CLIENT, Message::Commit { id: self.spec.id, length: length as u32, prefixes });
            }
            26..28 => self.subscribe(),
            28..30 => {
                let claim = *[REPAIR, REPAIR, NEWCOMER, STANDBY].choose(&mut self.rng).unwrap();
                self.renew(claim);
            }
            30..36 if self.bench.held_work.is_some() => self.bench.run_held_to(self.rng.random_range(0..12)),
            30..34 => self.bench.hold_work(),
            36 => self.bench.release_work(),
            37 if self.rng.random() => {
                let (id, positions) = (self.spec.id, self.length.saturating_sub(self.rng.random_range(0..3)));
                self.say(CLIENT, Message::Close { id, retain: true });
                let is_kept = self.rng.random();
                self.open(Some(Parent { id, positions: positions.max(1) as u32, is_kept }));
            }
            _ => {}
        }
        self.wait(0.01);
    }

    fn say(&mut self, from: NodeId, message: Message) {
        let sent = self.bench.say(from, message);
        self.check(sent);
    }

    fn wait(&mut self, seconds: f32) {
        let sent = self.bench.wait(seconds);
        self.check(sent);
    }

    fn check(&mut self, sent: Sent) {
        for (to, message) in sent {
            match message {
                Message::Inputs { rows, .. } if to == FIRST_HOP && self.is_honest && rows.count() > 0 => {
                    assert_eq!(rows, self::rows(&self.truth[..rows.end() as usize], rows.start as usize, 0));
                }
                Message::Inputs { to: reader, rows, .. } if to == READER => {
                    self.check_rows(reader.epoch as u16, &rows)
                }
                Message::Outputs { rows, .. } => self.check_rows(ALL.end, &rows),
                Message::Status(status) => assert!(!(self.is_honest && status.has_mismatch)),
                _ => {}
            }
        }
    }

    fn check_rows(&mut self, boundary: u16, sent: &Rows) {
        let width = MODEL.info().width;
        for ((position, prefix), row) in (sent.start..).zip(&sent.prefixes).zip(sent.values.chunks(width)) {
            let text = &self.texts[prefix];
            assert_eq!(text.len() as u32, position + 1);
            let tokens = text.iter().map(|&token| token as f32).collect();
            let job = Job::new(Slot(0), Span::new(0, boundary), 0, position + 1, tokens);
            let Ok(Some(Computed::Batch(jobs))) = self.worker.run(Work::Batch(vec![job])) else { panic!() };
            self.worker.run(Work::Free(Slot(0))).unwrap();
            assert_eq!(row, &jobs[0].values[position as usize * width..]);
            if position < sent.committed_end() {
                assert_eq!(
                    self.committed.entry(position).or_insert(*prefix),
                    prefix,
                    "a committed row stays"
                );
                assert!(!self.is_honest || self.truth.starts_with(text), "a wrong row is committed");
            }
            self.checked += 1;
        }
    }

    /// Whatever it has been through, the replica then computes all of the true text.
    fn finish(&mut self) {
        self.bench.release_work();
        self.length = self.truth.len();
        self.renew(REPAIR);
        self.send(&self.truth.clone(), 0, 0);
        self.wait(1.0);
        assert_eq!(self.bench.give(CLIENT, &self.spec).unwrap().computed, LIMIT);
    }
}

#[test]
fn each_row_is_that_of_its_tokens_whatever_the_order_of_drafts_corrections_batches_and_forks() {
    let seeds = std::env::var("WORLDS").unwrap_or("0..200".into());
    let [first, end] = <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse().unwrap());
    let checked = (first..end).map(|seed| {
        println!("seed {seed}");
        let mut script = Script::new(seed);
        (0..400).for_each(|_| script.act());
        let checked = script.checked;
        if script.is_honest {
            script.finish();
        }
        u64::from(checked)
    });
    assert!(checked.sum::<u64>() > 100 * (end - first));
}
