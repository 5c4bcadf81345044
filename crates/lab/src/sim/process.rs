//! One running node: its state machine, its worker, and the rules of fair play that bind them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use relay_model::Model;
use relay_protocol::transport::KeepWarm;
use relay_protocol::{Client, Computed, Draft, Input, Machine, Message, Peer, SessionId, Time, Work, Worker};
use rustc_hash::FxHashMap;

use super::dht::{Dht, Packet, Wave};
use super::drafter::Drafter;
use super::identity::Identity;
use super::network::Arrival;
use crate::link::{Nanos, Resource};
use crate::prices::Hardware;
use crate::rogue::Rogue;
use crate::world::{Node, Offer, Session, skew};

pub(super) struct Process {
    /// Its clock counts from here, so no two clocks agree.
    pub started: Nanos,
    /// When its timer is set for. Any other timer that fires is stale.
    pub armed: Nanos,
    /// When it last timed out, and how often it had already at that instant.
    pub timed_out: Nanos,
    pub spins: u32,
    /// It has said its last, and is taken away when the window ends.
    pub has_left: bool,
    /// While it is frozen, all that has happened to it since.
    pub frozen: Option<Vec<Stimulus>>,
    /// On a shared core, what has come since its timer fell due, and waits with that timer for its turn.
    pub behind_timer: Vec<Stimulus>,
    /// On a busy machine, what has come since it was woken, and waits with it for a core.
    pub awaiting_core: Vec<Stimulus>,
    pub software: Software,
    pub processor: Processor,
    pub drafter: Drafter,
    pub dht: Dht,
    pub keep_warm: KeepWarm<Identity>,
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
    /// See [`KeepWarm`].
    Filler,
}

/// What a process asks to be woken for. It may have gone by then, and another taken its place.
pub(super) enum Alarm {
    /// With the time that it was set for.
    Timer(Nanos),
    /// With the time that it was set for. An interruption leaves a stale one behind.
    Computed(Nanos),
    /// With the answer that a session's drafter has by then.
    Drafted(SessionId, Option<Draft>),
    Remind(Wave),
    /// For [`KeepWarm`].
    Filler,
    /// Its wait for a core is over.
    Core,
}

impl Software {
    /// The run's number for a session, if this is its client and it has not ended.
    pub fn open_session(&self, id: SessionId) -> Option<Session> {
        if let Software::Client(_, sessions) = self { sessions.get(&id).copied() } else { None }
    }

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
            hardware: Hardware::new(offer, model.info().blocks),
            compute: Resource::default(),
            lie: None,
        };
        Process {
            started: now,
            armed: Nanos::MAX,
            timed_out: 0,
            spins: 0,
            has_left: false,
            frozen: None,
            behind_timer: Vec::new(),
            awaiting_core: Vec::new(),
            software,
            processor,
            drafter: Drafter::default(),
            dht: Dht::new(node),
            keep_warm: KeepWarm::default(),
        }
    }

    pub fn clock(&self, now: Nanos) -> Time {
        Time::from_nanos(now - self.started)
    }

    pub fn handle(&mut self, now: Nanos, input: Input) {
        if let Software::Peer(peer) = &self.software {
            let verdict = self.processor.hardware.check_saved(now, || peer.footprint().activations);
            verdict.unwrap_or_else(|foul| panic!("{foul}"));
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
    running: Option<Running>,
    pub hardware: Hardware,
    /// The account of its time.
    pub compute: Resource,
    pub lie: Option<u32>,
}

/// The piece under way. It is really done only when its time is up, as an interruption may yet make it smaller.
struct Running {
    work: Work,
    began: Nanos,
    due: Nanos,
    /// As it was when the piece began.
    lie: Option<u32>,
}

impl Processor {
    /// Starts the next piece that has an answer, if it is idle, and returns when that ends.
    pub fn start_next(&mut self, now: Nanos) -> Option<Nanos> {
        while self.running.is_none() {
            let work = self.waiting.pop_front()?;
            let duration = self.hardware.charge(&work).unwrap_or_else(|foul| panic!("{foul}"));
            if matches!(work, Work::Free(_) | Work::Fork { .. }) {
                self.worker.run(work).expect("only loads and batches can fail");
                continue;
            }
            let due = self.compute.work(now, duration.as_nanos() as Nanos);
            self.running = Some(Running { work, began: now, due, lie: self.lie });
            return Some(due);
        }
        None
    }

    /// Ends the batch under way with the block that it is in, and returns when that is if it is sooner.
    pub fn interrupt(&mut self, now: Nanos) -> Option<Nanos> {
        let Some(Running { work: Work::Batch(jobs), began, due, .. }) = &mut self.running else {
            return None;
        };
        let stop = self.hardware.stop(jobs, Duration::from_nanos(now - *began));
        let sooner = Some(*began + stop.after.as_nanos() as Nanos).filter(|sooner| sooner < due)?;
        jobs.iter_mut().for_each(|job| job.stop_at(stop.block));
        self.compute.shorten(std::mem::replace(due, sooner) - sooner);
        Some(sooner)
    }

    /// How long the piece under way has taken, if it is `due` then.
    pub fn time_of(&self, due: Nanos) -> Option<Duration> {
        self.running.as_ref().filter(|it| it.due == due).map(|it| Duration::from_nanos(due - it.began))
    }

    /// The answer to the piece under way, if that is `due` then.
    pub fn finish(&mut self, due: Nanos, model: &Model) -> Option<Computed> {
        let Running { work, lie, .. } = self.running.take_if(|running| running.due == due)?;
        let mut computed = self.worker.run(work).expect("the lab's models always load");
        if let (Some(Computed::Batch(jobs)), Some(salt)) = (&mut computed, lie) {
            jobs.iter_mut().for_each(|job| skew(job, salt, model));
        }
        computed
    }
}
