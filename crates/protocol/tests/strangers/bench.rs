//! A peer that holds the first half of a model, with the test as all the rest of the swarm.

use std::sync::Arc;
use std::time::Duration;

use relay_model::{Model, ModelSpec, Sampling};
use relay_protocol::*;

pub const CACHE: u32 = 8192;
pub const BLOCKS: Span = Span::new(0, 4);
pub const PEER: NodeId = node(0);

pub const fn node(number: u16) -> NodeId {
    let mut id = [7; 32];
    [id[0], id[1]] = number.to_le_bytes();
    NodeId(id)
}

pub fn contact(id: NodeId) -> Contact {
    Contact { id, address: Address(format!("{id:?}").into()) }
}

pub struct Bench {
    pub peer: Peer,
    pub now: Time,
    /// Everybody has an address of their own, unless this is set.
    pub source: Option<SourceIp>,
    /// While this is set, work waits here, as if a batch were taking its time.
    pub held_work: Option<Vec<Work>>,
    model: Arc<Model>,
    worker: Worker,
    sent: Vec<(NodeId, Message)>,
    serial: u32,
}

impl Bench {
    pub fn new() -> Bench {
        Bench::of(PEER)
    }

    pub fn of(id: NodeId) -> Bench {
        let model = Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap());
        let config = PeerConfig {
            node: node_config(&model, id, Vec::new()),
            address: contact(id).address,
            holding: Holding::Pinned(BLOCKS),
            cache_positions: CACHE,
            cost: Cost { step_ms: 1.0, position_ms: 0.05, context_ms: 0.0 },
            started_ms: 1_000_000,
        };
        let (peer, worker) = (Peer::new(Time::ZERO, config), Worker::new(model.clone()));
        let mut bench = Bench {
            peer,
            now: Time::ZERO,
            source: None,
            held_work: None,
            model,
            worker,
            sent: Vec::new(),
            serial: 0,
        };
        while bench.peer.advert().state != PeerState::Serving || bench.peer.advert().free_positions == 0 {
            bench.wait(1.0);
        }
        bench
    }

    /// Returns what the peer then sends, and to whom.
    pub fn say(&mut self, from: NodeId, message: Message) -> Vec<(NodeId, Message)> {
        self.feed(Input::Message { from, source: self.source.unwrap_or(SourceIp(from.short())), message })
    }

    pub fn feed(&mut self, input: Input) -> Vec<(NodeId, Message)> {
        self.handle(input);
        std::mem::take(&mut self.sent)
    }

    pub fn wait(&mut self, seconds: f32) -> Vec<(NodeId, Message)> {
        let end = self.now + Duration::from_secs_f32(seconds);
        while let Some(due) = self.peer.poll_timeout().filter(|&due| due <= end) {
            self.now = self.now.max(due);
            self.handle(Input::Timeout);
        }
        self.now = end;
        std::mem::take(&mut self.sent)
    }

    pub fn hold_work(&mut self) {
        self.held_work = Some(Vec::new());
    }

    pub fn release_work(&mut self) {
        self.held_work.take().into_iter().flatten().for_each(|work| self.run(work));
        self.handle(Input::Timeout);
    }

    /// An order for a new hop that sends nothing anywhere.
    pub fn order(&mut self, positions: u32, claim: Claim) -> Order {
        self.serial += 1;
        Order {
            key: HopKey { session: SessionId(self.serial.into()), epoch: 1, secret: self.serial.into() },
            serial: 1,
            open: Some(self.model.info().id),
            seal: Seal([self.serial as u8; 16]),
            need: need(positions, claim),
            outputs_from: 0,
            revocable: false,
            cut: None,
            duty: Duty { urgency: Urgency::Prompt, outlets: Vec::new(), ring: None, lacking: None },
        }
    }

    /// How the hop is, unless it is refused.
    pub fn give(&mut self, client: NodeId, order: &Order) -> Option<Status> {
        self.say(client, Message::Order(Box::new(order.clone()))).into_iter().find_map(|sent| match sent {
            (to, Message::Status(status)) if to == client => Some(*status),
            _ => None,
        })
    }

    /// Opens a hop, and pays for it if there are `rows`.
    pub fn open(&mut self, client: NodeId, positions: u32, claim: Claim, rows: u32) -> Option<Order> {
        let order = self.order(positions, claim);
        self.give(client, &order)?;
        if rows > 0 {
            self.say(client, self.prompt(order.key, rows));
        }
        Some(Order { open: None, ..order })
    }

    /// A real client, which knows of no blocks but the peer's and sends a prompt in one piece.
    pub fn client(&self) -> Client {
        let mut config = node_config(&self.model, node(1), vec![contact(PEER)]);
        (config.model.blocks, config.strategy.chunking) = (BLOCKS.end, false);
        Client::new(config)
    }

    /// Gives the peer a message of that client's, and the client all that the peer then sends.
    pub fn answer(&mut self, client: &mut Client, now: Time, message: Message) {
        let from = self.peer.advert().contact.id;
        for (_, message) in self.say(node(1), message) {
            client.handle(now, Input::Message { from, source: SourceIp(0), message });
        }
    }

    /// The first piece of a prompt of `count` tokens for a hop, which is all of a short one.
    pub fn prompt(&self, key: HopKey, count: u32) -> Message {
        self.pieces(key, count).swap_remove(0)
    }

    /// Sends a hop all of such a prompt.
    pub fn fill(&mut self, client: NodeId, key: HopKey, count: u32) {
        for piece in self.pieces(key, count) {
            self.say(client, piece);
        }
    }

    /// A prompt as a real client sends it.
    fn pieces(&self, key: HopKey, count: u32) -> Vec<Message> {
        let (mut swarm, mut client) = (Bench::new(), self.client());
        let (mut now, mut pieces) = (Time::ZERO, Vec::new());
        client.ask(now, Request::new(vec![1; count as usize], 1, Sampling::new(1, 0.0)));
        loop {
            match client.poll_output() {
                Some(Output::Send { message: Message::Inputs { rows, spent, .. }, .. }) => {
                    let is_last = rows.end() == count;
                    pieces.push(Message::Inputs { key, rows, spent });
                    if is_last {
                        return pieces;
                    }
                }
                Some(Output::Send { message, .. }) => swarm.answer(&mut client, now, message),
                Some(_) => {}
                None => {
                    now = client.poll_timeout().expect("the client sends its prompt");
                    client.handle(now, Input::Timeout);
                }
            }
        }
    }

    fn handle(&mut self, input: Input) {
        self.peer.handle(self.now, input);
        while let Some(output) = self.peer.poll_output() {
            match output {
                Output::Send { to, message, .. } => self.sent.push((to, message)),
                Output::Work(work) => self.run(work),
                _ => {}
            }
        }
    }

    fn run(&mut self, work: Work) {
        if let Some(held) = &mut self.held_work {
            held.push(work);
        } else if let Some(computed) = self.worker.run(work).unwrap() {
            self.peer.handle(self.now, Input::Computed(computed));
        }
    }
}

pub fn need(positions: u32, claim: Claim) -> Need {
    let catch_up = CatchUp { rows: 8, wait_ms: 1000, ..CatchUp::default() };
    Need { span: BLOCKS, positions, steps_per_s: 3.0, catch_up, claim, rank: 1 }
}

pub fn node_config(model: &Model, id: NodeId, bootstrap: Vec<Contact>) -> NodeConfig {
    NodeConfig {
        id,
        keys: Arc::new(ToyKeys(id)),
        model: model.info().clone(),
        bootstrap,
        link: Link { up_mbit: 100.0, down_mbit: 100.0 },
        position_bytes: 16384,
        strategy: Strategy::default(),
        seed: id.short(),
    }
}

/// How many rows of all that was `sent` went to `receiver`.
pub fn rows_to(receiver: NodeId, sent: &[(NodeId, Message)]) -> u32 {
    let rows = |(to, message): &(NodeId, Message)| match message {
        Message::Inputs { rows, .. } | Message::Outputs { rows, .. } if *to == receiver => rows.count(),
        _ => 0,
    };
    sent.iter().map(rows).sum()
}
