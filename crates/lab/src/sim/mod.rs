//! The simulator: the protocol's own state machines in virtual time. One seed gives one history.
//!
//! ```
//! use relay_lab::{scenario::Scenario, sim};
//!
//! let scenario = Scenario::parse(include_str!("../../../../scenarios/smoke.toml"), &[])?;
//! let history = sim::Simulation::new(&scenario, &sim::Options::default())?.finish();
//! assert!(history.sessions.len() > 24);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod commands;
mod dht;
mod driver;
mod identity;
mod meter;
mod network;
mod process;
mod queue;
mod store;
mod tap;
mod trace;

use std::sync::Arc;

use relay_model::{Model, ModelError, ModelSpec};
use relay_protocol::{Message, Span};

use self::dht::{Dht, Packet, Wave};
use self::identity::Identity;
use self::meter::Meter;
use self::network::{Delivery, Network, Wake};
use self::process::Process;
use self::queue::Queue;
pub use self::tap::{Mischief, Tap};
use self::trace::Trace;
use crate::history::{History, Mode};
use crate::link::Nanos;
use crate::scenario::{BOOTSTRAP_NODES, Fault, Scenario};
use crate::world::draw::Key;
use crate::world::{Director, Node, RunOptions, Swarm, nanos};

/// How to simulate.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// What holds for either mode.
    pub run: RunOptions,
    /// Compute `seeded:N` in place of `hashed:N`. It takes far longer, and the times come out the same.
    pub seeded: bool,
    /// Nodes and sessions, named as in the history, whose messages and events are printed to stderr.
    pub trace: Vec<String>,
}

/// A run under way.
pub struct Simulation {
    queue: Queue<Event>,
    director: Director,
    /// When the director's wake-up is set for.
    director_armed: Nanos,
    network: Network<Payload>,
    dht: Dht,
    /// By node.
    processes: Vec<Option<Box<Process>>>,
    model: Arc<Model>,
    swarm: Swarm,
    /// Of all that the software draws. The world's draws are the director's.
    key: Key,
    meter: Meter,
    tap: Option<Box<dyn Tap>>,
    mischief: Vec<Mischief>,
    trace: Option<Trace>,
}

enum Event {
    Network(Wake),
    /// For the process that is on a node now. It ignores what was meant for an earlier one.
    Timer(Node),
    Computed(Node),
    Remind(Node, Wave),
    Direct,
    Mischief(u32),
    /// Only moves the clock.
    Tick,
}

impl From<Wake> for Event {
    fn from(wake: Wake) -> Event {
        Event::Network(wake)
    }
}

enum Payload {
    Protocol(Message),
    Dht(Packet),
}

/// Something that a process must take in, which waits while it is frozen.
enum Stimulus {
    Delivery(Delivery<Payload>),
    Timer,
    Computed,
    Remind(Wave),
    Terminate,
}

impl Simulation {
    /// A world in which no node has started yet.
    pub fn new(scenario: &Scenario, options: &Options) -> Result<Simulation, ModelError> {
        let family = if options.seeded { ModelSpec::Seeded } else { ModelSpec::Hashed };
        let model = Arc::new(Model::open(&family(scenario.model.blocks))?);
        let key = Key(scenario.seed).child("simulation", 0);
        let bootstrap = (0..BOOTSTRAP_NODES).map(|nth| Identity { node: Node(nth), disk: 0 }.contact(key.0));
        let swarm = Swarm {
            model: model.info().clone(),
            bootstrap: bootstrap.collect(),
            position_bytes: scenario.model.position_bytes,
            strategy: options.run.strategy.clone(),
        };
        let mut simulation = Simulation {
            queue: Queue::new(),
            director: Director::new(scenario, model.info(), &options.run),
            director_armed: Nanos::MAX,
            network: Network::new(&scenario.network, key.child("jitter", 0).0),
            dht: Dht::new(key.child("dht", 0), nanos(scenario.network.dht_lag_s)),
            processes: Vec::new(),
            model,
            swarm,
            key,
            meter: Meter::default(),
            tap: None,
            mischief: Vec::new(),
            trace: Trace::of(&options.trace, key.0),
        };
        simulation.obey();
        Ok(simulation)
    }

    /// The world as it stands.
    pub fn director(&self) -> &Director {
        &self.director
    }

    /// Seconds since time 0, once it has come.
    pub fn seconds(&self) -> Option<f64> {
        self.director.time_zero().map(|zero| (self.queue.now() - zero) as f64 / 1e9)
    }

    /// Runs until `condition` holds, which is asked after every event. False if the run ends first.
    pub fn run_until(&mut self, mut condition: impl FnMut(&Simulation) -> bool) -> bool {
        while !condition(self) {
            if self.director.is_over() {
                return false;
            }
            self.step();
        }
        true
    }

    /// Lets virtual time pass. False if the run ends first.
    pub fn run_for(&mut self, seconds: f64) -> bool {
        let until = self.queue.now() + nanos(seconds);
        self.queue.push(until, Event::Tick);
        self.run_until(|simulation| simulation.queue.now() >= until)
    }

    /// Runs to the end.
    pub fn finish(mut self) -> History {
        self.run_until(|_| false);
        let mut history = self.director.into_history(Mode::Simulated);
        history.run.traffic = self.meter.into_traffic();
        history
    }

    /// Puts `tap` between the machines and their driver, in place of any other.
    pub fn set_tap(&mut self, tap: Option<Box<dyn Tap>>) {
        self.tap = tap;
    }

    /// Strikes a node now.
    pub fn strike(&mut self, node: Node, fault: Fault) {
        self.director.strike(self.queue.now(), node, fault);
        self.obey();
    }

    /// See [`Director::add_peer`].
    pub fn add_peer(&mut self, blocks: Span) {
        self.director.add_peer(self.queue.now(), blocks);
        self.obey();
    }

    /// See [`Director::calm`].
    pub fn calm(&mut self) {
        self.director.calm(self.queue.now());
    }

    fn step(&mut self) {
        let event = self.queue.pop().expect("the director always has an end planned");
        let now = self.queue.now();
        let is_due = |node: Node, due: fn(&Process) -> Nanos| {
            self.processes[node.index()].as_ref().is_some_and(|process| due(process) == now)
        };
        match event {
            Event::Network(wake) => {
                if let Some(delivery) = self.network.wake(&mut self.queue, wake) {
                    self.stimulate(delivery.to, Stimulus::Delivery(delivery));
                }
            }
            Event::Timer(node) if is_due(node, |process| process.armed) => {
                self.stimulate(node, Stimulus::Timer)
            }
            Event::Computed(node) if is_due(node, |process| process.busy_until) => {
                self.stimulate(node, Stimulus::Computed);
            }
            Event::Remind(node, wave) => self.stimulate(node, Stimulus::Remind(wave)),
            Event::Direct if self.director_armed == now => {
                self.director_armed = Nanos::MAX;
                self.director.advance(now);
                self.obey();
            }
            Event::Mischief(index) => match self.mischief[index as usize] {
                Mischief::Strike(node, fault) => self.strike(node, fault),
                Mischief::Reset(a, b) => self.network.reset(&mut self.queue, a, b),
            },
            Event::Timer(_) | Event::Computed(_) | Event::Direct | Event::Tick => {}
        }
    }
}
