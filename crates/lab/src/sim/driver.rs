//! The driver's loop, as `relay_protocol` asks for it: one input, then all outputs, then the timer.

use relay_protocol::{Input, Machine, Message, NodeId, Output, PeerEvent, SessionEvent};

use super::dht::{Errand, Packet};
use super::identity::Identity;
use super::network::{Delivery, Ending, Parcel};
use super::process::{Process, Processor, Software};
use super::{Event, Payload, Simulation, Stimulus};
use crate::link::Nanos;
use crate::world::{Node, Observation, Session};

/// How long the real transport keeps an idle connection that has carried messages.
const LINGER: Nanos = 60_000_000_000;
/// And one that only the DHT has used.
const DHT_LINGER: Nanos = 4_000_000_000;

/// A machine that asks for this many timeouts with no time passing would spin for ever.
const MOST_SPINS: u32 = 1000;

impl Simulation {
    pub(super) fn stimulate(&mut self, node: Node, stimulus: Stimulus) {
        let now = self.queue.now();
        let Some(mut process) = self.processes[node.index()].take() else { return };
        if let Some(missed) = &mut process.frozen {
            missed.push(stimulus);
            self.processes[node.index()] = Some(process);
            return;
        }
        let connects = &|a, b| self.network.connects(a, b);
        match stimulus {
            Stimulus::Delivery(Delivery { from, payload: Some(Payload::Dht(packet)), .. }) => {
                if matches!(packet, Packet::Answer(..)) {
                    self.dht.join(self.network.identity(node), matches!(process.software, Software::Peer(_)));
                }
                self.dht.receive(now, from, node, packet, connects);
            }
            Stimulus::Delivery(Delivery { from, payload: Some(Payload::Protocol(message)), .. }) => {
                self.feed(node, &mut process, Input::Message { from: from.id(self.key.0), message });
            }
            Stimulus::Delivery(Delivery { from, payload: None, .. }) => {
                self.feed(node, &mut process, Input::Lost(from.id(self.key.0)));
            }
            Stimulus::Remind(wave) => self.dht.remind(now, wave, connects),
            Stimulus::Timer => {
                process.armed = Nanos::MAX;
                if process.deadline() <= now {
                    process.spins = if process.timed_out == now { process.spins + 1 } else { 0 };
                    process.timed_out = now;
                    assert!(
                        process.spins < MOST_SPINS,
                        "{} spins on its timer",
                        self.director.spec(node).name
                    );
                    self.feed(node, &mut process, Input::Timeout);
                }
            }
            Stimulus::Computed => {
                process.busy_until = Nanos::MAX;
                if let Some(computed) = process.processor.running.take() {
                    self.feed(node, &mut process, Input::Computed(computed));
                }
            }
            Stimulus::Terminate => {
                let now = process.clock(now);
                if let Software::Peer(peer) = &mut process.software {
                    peer.leave(now);
                }
            }
        }
        self.drive(node, process);
    }

    /// Carries out all that `process` wants, and puts it back.
    pub(super) fn drive(&mut self, node: Node, mut process: Box<Process>) {
        let (now, mut left) = (self.queue.now(), false);
        loop {
            left |= self.drain(node, &mut process);
            if let Some(found) = self.run_errands() {
                self.feed(node, &mut process, found);
                continue;
            }
            if left {
                return self.stop(node, Ending::Exit);
            }
            match process.processor.start_next(&self.model) {
                None => break,
                Some(0) => {
                    let computed = process.processor.running.take().expect("it has just started");
                    self.feed(node, &mut process, Input::Computed(computed));
                }
                Some(duration) => {
                    process.busy_until = now + duration;
                    self.queue.push(process.busy_until, Event::Computed(node));
                    break;
                }
            }
        }
        // A deadline that moves later keeps its early timer, which saves an event for nearly every input.
        let deadline = process.deadline().max(now);
        if deadline < process.armed {
            process.armed = deadline;
            self.queue.push(deadline, Event::Timer(node));
        }
        self.processes[node.index()] = Some(process);
    }

    fn feed(&mut self, node: Node, process: &mut Process, input: Input) {
        if let Some(trace) = &self.trace {
            trace.input(&self.director, self.queue.now(), node, &input);
        }
        process.handle(self.queue.now(), input);
    }

    /// Says whether the process has left.
    fn drain(&mut self, node: Node, process: &mut Process) -> bool {
        let mut left = false;
        match &mut process.software {
            Software::Peer(peer) => {
                while let Some(output) = peer.poll_output() {
                    if let Some(event) = self.carry_out(node, &mut process.processor, output) {
                        left |= event == PeerEvent::Left;
                        self.observe(Observation::Peer(node, event));
                    }
                }
            }
            Software::Client(client, sessions) => {
                while let Some(output) = client.poll_output() {
                    if let Some((id, event)) = self.carry_out(node, &mut process.processor, output) {
                        let session = *sessions.get(&id).expect("nothing follows the end of a session");
                        if matches!(event, SessionEvent::Done(_) | SessionEvent::Failed(_)) {
                            sessions.remove(&id);
                        }
                        self.report(session, event);
                    }
                }
            }
        }
        left
    }

    /// Hands back what is for the node's owner.
    fn carry_out<E: std::fmt::Debug>(
        &mut self,
        node: Node,
        processor: &mut Processor,
        output: Output<E>,
    ) -> Option<E> {
        let now = self.queue.now();
        if let Some(trace) = &self.trace {
            trace.output(&self.director, now, node, &output);
        }
        match output {
            Output::Send { to, address, message } => self.send(node, &to, address.is_some(), message),
            Output::Announce { shelf, card } => {
                self.dht.query(now, self.network.identity(node), shelf, Some(card))
            }
            Output::Lookup(shelf) => self.dht.query(now, self.network.identity(node), shelf, None),
            Output::Work(mut work) => {
                if let Some(tap) = &mut self.tap {
                    tap.work(&mut work);
                }
                processor.waiting.push_back(work);
            }
            Output::Event(event) => return Some(event),
        }
        None
    }

    fn send(&mut self, from: Node, to: &NodeId, dial: bool, message: Message) {
        let to = Identity::of(to);
        let bytes = message.charged_bytes(self.swarm.position_bytes);
        self.meter.count(Some(message.kind()), bytes);
        if let Some((delay, mischief)) = self.tap.as_mut().and_then(|tap| tap.send(from, to.node, &message)) {
            self.queue.push(self.queue.now() + delay, Event::Mischief(self.mischief.len() as u32));
            self.mischief.push(mischief);
        }
        let parcel = Parcel { payload: Payload::Protocol(message), bytes, dial, linger: LINGER };
        self.network.send(&mut self.queue, from, to, parcel);
    }

    fn report(&mut self, session: Session, event: SessionEvent) {
        let Some(tap) = &mut self.tap else {
            return self.observe(Observation::Session(session, event.into()));
        };
        for event in tap.event(event) {
            self.observe(Observation::Session(session, event.into()));
        }
    }

    /// The DHT's errands are all for the node being driven. Stops at one that is an input for it.
    fn run_errands(&mut self) -> Option<Input> {
        while let Some(errand) = self.dht.errands.pop_front() {
            match errand {
                Errand::Send { from, to, bytes, packet } => {
                    self.meter.count(None, bytes);
                    let dial = !matches!(packet, Packet::Answer(..));
                    let parcel = Parcel { payload: Payload::Dht(packet), bytes, dial, linger: DHT_LINGER };
                    self.network.send(&mut self.queue, from, to, parcel);
                }
                Errand::Remind { at, node, wave } => self.queue.push(at, Event::Remind(node, wave)),
                Errand::Found { shelf, cards } => return Some(Input::Found { shelf, cards }),
            }
        }
        None
    }
}
