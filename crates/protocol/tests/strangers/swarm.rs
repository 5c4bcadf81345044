//! A real client and a few peers. Each message passes through the test's hands, which may deliver, change or drop it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Model, Sampling};
use relay_protocol::*;

use crate::bench::*;

pub const CLIENT: NodeId = node(1);

pub struct Swarm {
    pub client: Client,
    /// The client joins by the first.
    pub peers: Vec<Bench>,
    pub now: Time,
    /// How late the client's timers fire.
    pub lag: Duration,
    /// How long a message is on its way.
    pub latency: Duration,
    /// How long the client takes to pick a token. Nothing else happens meanwhile.
    pub sampling: Duration,
    /// How long it takes to pick one on another thread, while all else goes on.
    pub background_sampling: Duration,
    /// What every lookup finds. With None, no lookup ends.
    pub dht: Option<Vec<Arc<Advert>>>,
    /// A test that runs for longer than this is stuck.
    pub patience: Duration,
    picked: VecDeque<(Time, Computed)>,
    /// The client's own, which picks tokens.
    worker: Worker,
    network: VecDeque<(Time, Envelope)>,
}

pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

pub enum Seen {
    /// It is lost unless the test delivers it.
    Message(Envelope),
    Event(SessionEvent),
    /// A timer has fired.
    Nothing,
}

impl Swarm {
    /// The client takes the model to end with the last of the peers' blocks. Short of the real end no peer has the
    /// output head, so there is no ring and the client picks every token.
    pub fn new(peers: Vec<Bench>) -> Swarm {
        Swarm::with_head(peers, MODEL.head_blocks())
    }

    /// The client also takes the output head to cost as much as so many blocks.
    pub fn with_head(peers: Vec<Bench>, head_blocks: f32) -> Swarm {
        let mut config = NodeConfig { head_blocks, ..node_config(CLIENT, vec![contact(peers[0].id())]) };
        config.model.blocks = peers.iter().map(|bench| bench.peer.advert().span.end).max().unwrap();
        Swarm::computing(config, MODEL.clone(), peers)
    }

    pub fn computing(config: NodeConfig, model: Arc<Model>, peers: Vec<Bench>) -> Swarm {
        Swarm {
            client: Client::new(config),
            now: peers.iter().map(|bench| bench.now).max().unwrap(),
            peers,
            lag: Duration::ZERO,
            latency: Duration::ZERO,
            sampling: Duration::ZERO,
            background_sampling: Duration::ZERO,
            dht: None,
            patience: Duration::from_secs(90),
            picked: VecDeque::new(),
            worker: Worker::new(model),
            network: VecDeque::new(),
        }
    }

    pub fn ask(&mut self, prompt: usize, max_tokens: u32) -> SessionId {
        self.client.ask(self.now, request(prompt, max_tokens))
    }

    /// Has the first peer tell the client of others.
    pub fn gossip(&mut self, adverts: impl IntoIterator<Item = Arc<Advert>>) {
        let message = Message::Gossip(adverts.into_iter().map(GossipEntry::new).collect());
        self.deliver(Envelope { from: self.peers[0].id(), to: CLIENT, message });
    }

    /// Replaces a peer by one that has forgotten all its replicas.
    pub fn restart(&mut self, index: usize) {
        self.peers[index] = Bench::holding(self.peers[index].id(), self.peers[index].peer.advert().span);
        self.peers[index].wait_until(self.now);
    }

    /// Gives a message to its peer, or else to the client.
    pub fn deliver(&mut self, Envelope { from, to, message }: Envelope) {
        match self.peers.iter_mut().find(|bench| bench.id() == to) {
            Some(bench) => {
                let sent = [bench.wait_until(self.now), bench.say(from, message)].concat();
                self.post(to, sent);
            }
            None if to == CLIENT => {
                self.client.handle(self.now, Input::Message { from, source: SourceIp(0), message })
            }
            None => {}
        }
    }

    /// Runs a healthy swarm until the client has delivered so many tokens.
    pub fn run_for_tokens(&mut self, count: u32) {
        loop {
            match self.next() {
                Seen::Message(envelope) => self.deliver(envelope),
                Seen::Event(SessionEvent::Token { index, .. }) if index + 1 == count => return,
                _ => {}
            }
        }
    }

    /// The next thing that happens.
    pub fn next(&mut self) -> Seen {
        assert!(self.now - Time::ZERO < self.patience, "the session is stuck");
        while let Some(output) = self.client.poll_output() {
            match output {
                Output::Send { to, message, .. } => self.post(CLIENT, vec![(to, message)]),
                Output::Event((_, event)) => return Seen::Event(event),
                Output::Work(work) if !self.background_sampling.is_zero() => {
                    let sampled = self.worker.run(work).unwrap().unwrap();
                    self.picked.push_back((self.now + self.background_sampling, sampled));
                }
                Output::Work(work) => {
                    let sampled = self.worker.run(work).unwrap().unwrap();
                    self.now += self.sampling;
                    self.client.handle(self.now, Input::Computed(sampled));
                }
                Output::Lookup(dht_key) if self.dht.is_some() => {
                    self.client.handle(self.now, Input::Found { dht_key, adverts: self.dht.clone() })
                }
                Output::Announce { .. } | Output::Lookup(_) | Output::Interrupt => {}
            }
        }
        if let Some((_, envelope)) = self.network.pop_front_if(|(arrival, _)| *arrival <= self.now) {
            return Seen::Message(envelope);
        }
        if let Some((_, sampled)) = self.picked.pop_front_if(|(at, _)| *at <= self.now) {
            self.client.handle(self.now, Input::Computed(sampled));
            return Seen::Nothing;
        }
        let client_wakes = self.client.poll_timeout().map(|due| due + self.lag);
        let peers_wake = self.peers.iter().filter_map(|bench| bench.peer.poll_timeout());
        let arrivals = [self.network.front().map(|it| it.0), self.picked.front().map(|it| it.0)];
        let next = peers_wake.chain(client_wakes).chain(arrivals.into_iter().flatten()).min();
        self.now = self.now.max(next.expect("peers always have a timer"));
        for index in 0..self.peers.len() {
            let sent = self.peers[index].wait_until(self.now);
            self.post(self.peers[index].id(), sent);
        }
        if client_wakes.is_some_and(|due| due <= self.now) {
            self.client.handle(self.now, Input::Timeout);
        }
        Seen::Nothing
    }

    fn post(&mut self, from: NodeId, sent: Sent) {
        let arrival = self.now + self.latency;
        self.network.extend(sent.into_iter().map(|(to, message)| (arrival, Envelope { from, to, message })));
    }
}

impl Envelope {
    /// The spec in it, if that opens a replica.
    pub fn opening(&self) -> Option<&ReplicaSpec> {
        match &self.message {
            Message::Spec(spec) if spec.open.is_some() => Some(spec),
            _ => None,
        }
    }

    /// Whether it is the client's, and its receiver must answer it.
    pub fn is_question(&self) -> bool {
        self.from == CLIENT
            && matches!(self.message, Message::Spec(_) | Message::Ping { .. } | Message::Starving(_))
    }
}

pub fn request(prompt: usize, max_tokens: u32) -> Request {
    Request { ignore_eos: true, ..Request::new(vec![1; prompt], max_tokens, Sampling::new(1, 0.8)) }
}

/// As a chat asks that names no limit.
pub fn unlimited(prompt: usize) -> Request {
    Request { is_cut_to_fit: true, ..request(prompt, MODEL.info().context - prompt as u32) }
}

/// What an event tells its user of the model's outputs.
pub fn result(event: &SessionEvent) -> Option<SessionEvent> {
    match *event {
        SessionEvent::Token { index, id, digest, .. } => {
            Some(SessionEvent::Token { index, id, digest, spent: Spent::default() })
        }
        SessionEvent::Activations { .. } | SessionEvent::Done(_) | SessionEvent::Failed(_) => {
            Some(event.clone())
        }
        _ => None,
    }
}

/// The results of a request on one honest peer.
pub fn right_results(request: &Request) -> VecDeque<SessionEvent> {
    let (mut swarm, mut results) =
        (Swarm::new(vec![Bench::holding(PEER, Span::new(0, MODEL.info().blocks))]), VecDeque::new());
    swarm.client.ask(swarm.now, Request { verified: false, ..request.clone() });
    while !matches!(results.back(), Some(SessionEvent::Done(_))) {
        match swarm.next() {
            Seen::Message(envelope) => swarm.deliver(envelope),
            Seen::Event(event) => results.extend(result(&event)),
            Seen::Nothing => {}
        }
    }
    results
}
