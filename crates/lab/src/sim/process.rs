//! One running node: its state machine, its worker, and the rules of fair play that bind them.

use std::collections::VecDeque;
use std::sync::Arc;

use relay_model::Model;
use relay_protocol::{
    Client, Computed, Holding, Input, Machine, Message, Peer, SessionId, Span, Time, Work, Worker,
};
use rustc_hash::FxHashMap;

use super::dht::{Dht, Packet, Wave};
use super::network::Arrival;
use crate::link::Nanos;
use crate::rogue::Rogue;
use crate::world::{Node, Offer, Session, nanos, skew};

/// Counting a peer's saved activations is too slow to do at every input.
const COUNT_SAVED_EVERY: Nanos = 200_000_000;

pub(super) struct Process {
    /// Its clock counts from here, so no two clocks agree.
    pub started: Nanos,
    /// When its timer is set for. Any other timer that fires is stale.
    pub armed: Nanos,
    /// When it last timed out, and how often it had already at that instant.
    pub timed_out: Nanos,
    pub spins: u32,
    next_count: Nanos,
    /// It has said its last, and is taken away when the window ends.
    pub has_left: bool,
    /// While it is frozen, all that has happened to it since.
    pub frozen: Option<Vec<Stimulus>>,
    pub software: Software,
    pub processor: Processor,
    pub dht: Dht,
}

#[allow(clippy::large_enum_variant, reason = "a process is boxed whole")]
pub(super) enum Software {
    Peer(Peer),
    /// With the run's numbers for its open sessions.
    Client(Client, FxHashMap<SessionId, Session>),
    Rogue(Rogue),
}

/// Something that a process must take in, which waits while it is frozen.
pub(super) enum Stimulus {
    Arrival(Arrival<Payload, Alarm>),
    Terminate,
}

pub(super) enum Payload {
    Protocol(Message),
    Dht(Packet),
}

/// What a process asks to be woken for. It may have gone by then, and another taken its place.
pub(super) enum Alarm {
    /// With the time that it was set for.
    Timer(Nanos),
    /// With the time at which the process started.
    Computed(Nanos),
    Remind(Wave),
}

impl Software {
    /// The run's number for a client's session, which is forgotten if it `ends`.
    pub fn session(&mut self, id: SessionId, ends: bool) -> Session {
        let Software::Client(_, sessions) = self else { panic!("only clients have sessions") };
        let session = if ends { sessions.remove(&id) } else { sessions.get(&id).copied() };
        session.expect("nothing follows the end of a session")
    }
}

impl Process {
    pub fn new(
        now: Nanos,
        node: Node,
        software: Software,
        model: &Arc<Model>,
        offer: Option<Offer>,
    ) -> Process {
        let processor = Processor {
            worker: Worker::new(model.clone()),
            waiting: VecDeque::new(),
            running: None,
            offer,
            slow: 1.0,
            lie: None,
            cached_at_most: 0,
        };
        Process {
            started: now,
            armed: Nanos::MAX,
            timed_out: 0,
            spins: 0,
            next_count: now,
            has_left: false,
            frozen: None,
            software,
            processor,
            dht: Dht::new(node),
        }
    }

    pub fn clock(&self, now: Nanos) -> Time {
        Time::from_nanos(now - self.started)
    }

    pub fn handle(&mut self, now: Nanos, input: Input) {
        if let Software::Peer(peer) = &self.software
            && now >= self.next_count
        {
            self.next_count = now + COUNT_SAVED_EVERY;
            self.processor.check_saved(peer.footprint().activations);
        }
        let now = self.clock(now);
        match &mut self.software {
            Software::Peer(peer) => peer.handle(now, input),
            Software::Client(client, _) => client.handle(now, input),
            Software::Rogue(rogue) => rogue.handle(now, input),
        }
    }

    /// When it next wants a timeout, on the simulation's clock.
    pub fn deadline(&self) -> Nanos {
        let time = match &self.software {
            Software::Peer(peer) => peer.poll_timeout(),
            Software::Client(client, _) => client.poll_timeout(),
            Software::Rogue(rogue) => rogue.poll_timeout(),
        };
        time.map_or(Nanos::MAX, |time| time.as_nanos().saturating_add(self.started))
    }
}

/// Does a node's work one piece at a time, and says how long each takes.
pub(super) struct Processor {
    worker: Worker,
    pub waiting: VecDeque<Work>,
    /// The answer to the piece under way, kept until its time is up.
    pub running: Option<Computed>,
    offer: Option<Offer>,
    pub slow: f64,
    pub lie: Option<u32>,
    /// A bound on the fullest block's cache. Counting is slow, so it waits until this passes the limit.
    cached_at_most: u32,
}

impl Processor {
    /// Starts the next piece that has an answer, if it is idle, and returns how long that takes.
    pub fn start_next(&mut self, model: &Model) -> Option<Nanos> {
        while self.running.is_none() {
            let work = self.waiting.pop_front()?;
            let duration = self.price(&work);
            self.running = self.worker.run(work).expect("the lab's models always load");
            if let Some(Computed::Batch(jobs)) = &mut self.running {
                self.cached_at_most += jobs.iter().map(|job| job.positions).sum::<u32>();
                if let Some(salt) = self.lie {
                    jobs.iter_mut().for_each(|job| skew(job, salt, model));
                }
                self.check_cache();
            }
            if self.running.is_some() {
                return Some(duration);
            }
        }
        None
    }

    /// In the fullest block.
    pub fn cached_positions(&self) -> u32 {
        self.worker.cached_positions()
    }

    fn offer(&self) -> &Offer {
        self.offer.as_ref().expect("fair play: only peers hold blocks")
    }

    fn price(&self, work: &Work) -> Nanos {
        match work {
            Work::Batch(jobs) => (self.offer().cost.of_batch(jobs).as_nanos() as f64 * self.slow) as Nanos,
            Work::Load(span) => {
                self.check_span(*span);
                nanos(self.worker.missing(*span) as f64 * self.offer().load_s)
            }
            Work::Sample { .. } => {
                assert!(self.offer.is_none(), "fair play: the head is free only on a client");
                0
            }
            Work::Free(_) | Work::Cut(..) => 0,
        }
    }

    fn check_span(&self, span: Span) {
        let holding = self.offer().holding;
        let fits = match holding {
            Holding::Any(room) => span.len() <= room,
            Holding::Pinned(pin) => span == pin,
        };
        assert!(fits, "fair play: a peer that offers {holding:?} loaded {span}");
    }

    fn check_saved(&self, saved: u64) {
        let room = self.offer.map_or(0, |offer| 2 * u64::from(offer.cache_positions));
        assert!(saved <= room, "fair play: a peer keeps {saved} activations, and may keep {room}");
    }

    fn check_cache(&mut self) {
        let room = self.offer().cache_positions;
        if self.cached_at_most > room {
            let cached = self.worker.cached_positions();
            assert!(
                cached <= room,
                "fair play: {cached} positions are cached in a block with room for {room}"
            );
            self.cached_at_most = cached;
        }
    }
}
