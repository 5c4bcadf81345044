//! A drafting session goes on soon after each fault, however many changes of route fall into one wait.
//!
//! `WORLDS=1000..50000` runs other seeds.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use relay_protocol::*;

use crate::bench::*;
use crate::draft_confirmations::{ask_drafted, draft};
use crate::swarm::*;
use crate::watch::Watch;

const HOLDERS: usize = 4;
const STORM: Duration = Duration::from_secs(20);
const TOKENS: u32 = 600;

/// Until its end, messages wait in their connections.
#[derive(Clone, Copy, Debug)]
struct Outage {
    peer: NodeId,
    way: Way,
    end: Time,
}

#[derive(Clone, Copy, Debug)]
enum Way {
    Both,
    In,
    Out,
    OtherPeers,
    Client,
}

impl Outage {
    fn holds(&self, &Envelope { from, to, .. }: &Envelope) -> bool {
        let has = |node| [from, to].contains(&node);
        match self.way {
            Way::Both => has(self.peer),
            Way::In => to == self.peer,
            Way::Out => from == self.peer,
            Way::OtherPeers => has(self.peer) && !has(CLIENT),
            Way::Client => has(self.peer) && has(CLIENT),
        }
    }
}

/// The longest time in which a session has had neither a token nor a new fault.
fn longest_standstill(seed: u64) -> Duration {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let cuts = *[&[0, 4, 8][..], &[0, 3, 5, 8], &[0, 2, 4, 6, 8]].choose(&mut rng).unwrap();
    let spans = cuts.windows(2).flat_map(|ends| [Span::new(ends[0], ends[1]); HOLDERS]);
    let mut watch = Watch::new((10..).zip(spans).map(|(number, span)| Bench::holding(node(number), span)));
    let peers = Vec::from_iter(watch.swarm.peers.iter().map(Bench::id));
    watch.swarm.latency = Duration::from_millis(rng.random_range(20..=80));
    watch.introduce(&peers);
    let mut request = Request {
        verified: rng.random_ratio(1, 4),
        caller_chooses: rng.random_ratio(1, 4),
        ..request(*[8, 70, 400].choose(&mut rng).unwrap(), TOKENS)
    };
    let misses = rng.random_range(0..8);
    if rng.random() {
        let truth = ask_drafted(&mut watch, Request { max_tokens: 60, ..request.clone() });
        while !watch.is_done() {
            draft(&mut watch, |position| Some(truth[position] ^ u32::from(rng.random_ratio(misses, 10))));
            watch.step(Some);
        }
        request.prompt = truth;
    }
    let truth = ask_drafted(&mut watch, request);
    watch.run_until(|it| it.tokens > 0);
    watch.swarm.lag = Duration::from_millis(*[0, 10, 30, 100].choose(&mut rng).unwrap());
    let lost = *[0, 0, 1].choose(&mut rng).unwrap();

    let (mut outages, mut held) = (Vec::<Outage>::new(), Vec::new());
    let (mut since, mut longest) = (watch.swarm.now, Duration::ZERO);
    let (mut fault_at, end) = (since + Duration::from_secs(1), since + STORM);
    while !watch.is_done() && since < end {
        let (now, tokens) = (watch.swarm.now, watch.tokens);
        draft(&mut watch, |position| Some(truth[position] ^ u32::from(rng.random_ratio(misses, 10))));
        if (fault_at..end).contains(&now) {
            fault_at = now + Duration::from_millis(rng.random_range(0..1500));
            let peer = *watch.route.choose(&mut rng).unwrap();
            let index = peers.iter().position(|&it| it == peer).unwrap();
            let holders = &peers[index / HOLDERS * HOLDERS..][..HOLDERS];
            if rng.random_ratio(1, 5) {
                watch.swarm.restart(index);
                watch.swarm.client.handle(now, Input::Lost(peer));
                since = now;
            } else if outages.iter().filter(|it| holders.contains(&it.peer)).count() < HOLDERS - 2 {
                let way =
                    *[Way::Both, Way::In, Way::Out, Way::OtherPeers, Way::Client].choose(&mut rng).unwrap();
                outages.push(Outage {
                    peer,
                    way,
                    end: now + Duration::from_millis(rng.random_range(200..8000)),
                });
                since = now;
            }
        }
        if outages.extract_if(.., |it| it.end <= now).count() > 0 {
            let freed = held.extract_if(.., |it| !outages.iter().any(|outage| outage.holds(it)));
            freed.for_each(|it| watch.deliver(it));
        }
        watch.step(|envelope| {
            if outages.iter().any(|it| it.holds(&envelope)) {
                held.push(envelope);
                return None;
            }
            Some(envelope).filter(|_| !rng.random_ratio(lost, 100))
        });
        longest = longest.max(now - since);
        if watch.tokens > tokens {
            since = now;
        }
    }
    longest
}

#[test]
fn a_drafting_session_goes_on_within_ten_seconds_of_the_last_of_many_faults() {
    let seeds = std::env::var("WORLDS").unwrap_or("0..30".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let standstill = longest_standstill(seed);
        assert!(standstill < Duration::from_secs(10), "seed {seed}: {standstill:?}");
    }
}
