//! Carrying out the director's commands.

use relay_protocol::{Client, NodeConfig, Peer, Request};

use super::network::Ending;
use super::process::{Process, Software};
use super::{Event, Simulation, Stimulus};
use crate::scenario::BOOTSTRAP_NODES;
use crate::world::{Command, Node, Observation, Session, Signal};

impl Simulation {
    pub(super) fn obey(&mut self) {
        for (_, spec) in self.director.nodes().skip(self.processes.len()) {
            self.network.add_site(spec.region, spec.link);
            self.processes.push(None);
        }
        while let Some(command) = self.director.poll_command() {
            if let Some(trace) = &mut self.trace {
                trace.command(&self.director, self.queue.now(), &command);
            }
            match command {
                Command::Start { node, wipe } => self.start(node, wipe),
                Command::Signal(node, signal) => self.signal(node, signal),
                Command::Cuts(cuts) => self.network.set_cuts(&mut self.queue, cuts),
                Command::Ask { client, session, request } => self.ask(client, session, request),
            }
        }
        self.arm_director();
    }

    pub(super) fn observe(&mut self, observation: Observation) {
        if let Some(trace) = &mut self.trace {
            trace.observation(&observation);
        }
        self.director.observe(self.queue.now(), observation);
        self.arm_director();
    }

    fn arm_director(&mut self) {
        if let Some(at) = self.director.poll_timeout().filter(|&at| at < self.director_armed) {
            self.director_armed = at.max(self.queue.now());
            self.queue.push(at, Event::Direct);
        }
    }

    fn start(&mut self, node: Node, wipe: bool) {
        let now = self.queue.now();
        self.network.start(node, wipe);
        let identity = self.network.identity(node);
        let contact = identity.contact(self.key.0);
        self.director.identify(node, contact.id);
        let spec = self.director.spec(node);
        let seed = self.key.child("node", node.0.into()).child("start", now).0;
        let config: NodeConfig = self.swarm.node_config(spec, contact.id, seed);
        let software = match spec.offer {
            Some(offer) => {
                let config = offer.peer_config(config, contact, now / 1_000_000);
                Software::Peer(Peer::new(relay_protocol::Time::ZERO, config))
            }
            None => Software::Client(Client::new(config), Default::default()),
        };
        if node.0 < BOOTSTRAP_NODES {
            self.dht.join(identity, true);
        }
        let process = Process::new(now, software, &self.model, spec.offer);
        self.drive(node, Box::new(process));
    }

    fn ask(&mut self, node: Node, session: Session, request: Request) {
        if self.processes[node.index()].is_none() {
            self.start(node, false);
        }
        let mut process = self.processes[node.index()].take().expect("clients never stop");
        let now = process.clock(self.queue.now());
        let Software::Client(client, sessions) = &mut process.software else {
            unreachable!("only clients ask")
        };
        sessions.insert(client.ask(now, request), session);
        self.drive(node, process);
    }

    fn signal(&mut self, node: Node, signal: Signal) {
        // It may have left of its own accord since the director gave the order.
        let Some(process) = &mut self.processes[node.index()] else { return };
        match signal {
            Signal::Kill => self.stop(node, Ending::Kill),
            Signal::Vanish => self.stop(node, Ending::Vanish),
            Signal::Terminate => self.stimulate(node, Stimulus::Terminate),
            Signal::Slow(factor) => process.processor.slow = factor,
            Signal::Lie(salt) => process.processor.lie = salt,
            Signal::Stop => {
                process.frozen = Some(Vec::new());
                self.network.set_frozen(node, true);
            }
            Signal::Continue => {
                let missed = process.frozen.take().unwrap_or_default();
                self.network.set_frozen(node, false);
                missed.into_iter().for_each(|stimulus| self.stimulate(node, stimulus));
            }
        }
    }

    pub(super) fn stop(&mut self, node: Node, ending: Ending) {
        self.processes[node.index()] = None;
        self.network.stop(&mut self.queue, node, ending);
        self.dht.forget(node);
    }
}
