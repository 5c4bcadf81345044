//! The state machines, in a small swarm whose network the input commands.
//!
//! Random messages would name no open replica and carry no right hash. So honest nodes make the traffic, and the input
//! turns some of them hostile: it forges their messages from real ones (`forgery`), and times those with batches and
//! faults. An input fails if a node panics or spins, keeps too much memory (`nodes`), needs weights that it does not hold
//! (`blocks`), or gives an honest user a wrong token (`promises`).

mod blocks;
mod forgery;
mod model;
mod nodes;
mod promises;
mod shapes;
#[cfg(test)]
mod tests;
mod traffic;
mod tree;

use std::ops::Range;
use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use relay_model::Sampling;
use relay_protocol::{Computed, Input, MAX_FRAME_BYTES, Message, Request, SessionId};

use self::forgery::{Forger, Forgery};
use self::nodes::{CLIENTS, Event, NODES, PEERS, Swarm, id, trace};
use self::traffic::{Captured, Traffic};

/// What the last act set off has this many steps to go wrong in.
const LAST_STEPS: u32 = 60;
/// Sessions are the user's doing and each takes memory, so only with few of them does a limit show a leak.
const MOST_ASKS: u32 = 6;
/// An original that is at most this far back is one of the actor's own messages to its victim, if there are any.
const OWN_AGES: usize = 4;
/// An input ends once it has forged so many messages, or so many bytes.
const FORGERY_BUDGET: (usize, usize) = (128, MAX_FRAME_BYTES / 4);

#[derive(Arbitrary, Debug)]
enum Act {
    /// So many steps, with all going well.
    Pass(u8),
    Strike(Strike, Forgery),
    /// The same strike again and again, each time with a variation of its forgery, and with a few steps between or none. Some
    /// bugs take several messages, of which only the last shows anything new.
    Barrage {
        strike: Strike,
        forgery: Forgery,
        seed: u8,
        count: u8,
        gap: u8,
    },
    /// The next message of some kind is lost, or goes to the back of the queue.
    Lose(u8),
    Delay(u8),
    Mishap(Mishap),
}

/// A way to deliver a forgery. Each names the kind of message that it starts from.
#[derive(Arbitrary, Clone, Copy, Debug)]
enum Strike {
    /// An earlier message comes again. Those of the same sender and receiver that followed it may come with it.
    Resend { actor: Actor, kind: u8, victim: u8, followers: u8, times: u8 },
    /// The same, to a peer that has a batch in flight.
    InBatch { actor: Actor, kind: u8 },
    /// A hostile node changes its next message.
    Alter(u8),
    /// It gets in first, with its own copy of a message between others.
    Preempt(Actor, u8),
    /// It acts as if it had been told something else. What it then sends is well formed and has true hashes, with no
    /// knowledge of either here.
    Misread(u8),
}

#[derive(Arbitrary, Debug)]
enum Mishap {
    /// Nobody runs for so many quarters of a second.
    Freeze(u8),
    Ask {
        client: u8,
        prompt: u8,
        max_tokens: u16,
        caller_chooses: bool,
        verified: bool,
    },
    Cancel(u8),
    Hold(u8, bool),
    Survey(u8),
    /// The next batch comes out wrong, so that its activations have right hashes over wrong values.
    Miscompute(f32),
    Disconnect(u8, u8),
    Silence(u8),
    Slow(u8),
    Restart(u8),
    Leave(u8),
}

/// One of the hostile nodes. It knows the secrets in its own messages, and may speak under a new identity.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Actor(u8);

pub fn attack_peers(input: &[u8]) {
    let first_client = CLIENTS.start..CLIENTS.start + 1;
    Attack::run(input, PEERS, |choice| if choice < 128 { first_client } else { some_peers(choice) });
}

pub fn attack_clients(input: &[u8]) {
    Attack::run(input, CLIENTS, some_peers);
}

/// Mostly only one, since a token can be wrong only while the peers that were shown are honest.
fn some_peers(choice: u8) -> Range<usize> {
    let peer = among(&PEERS, choice);
    if choice < 224 { peer..peer + 1 } else { PEERS }
}

struct Attack {
    swarm: Swarm,
    traffic: Traffic,
    victims: Range<usize>,
    hostile: Range<usize>,
    asks: u32,
    /// How many more messages may be forged, and how many more bytes.
    budget: (usize, usize),
}

impl Attack {
    fn run(input: &[u8], victims: Range<usize>, hostile: impl FnOnce(u8) -> Range<usize>) {
        let mut input = Unstructured::new(input);
        let [designs, who, sessions, lead]: [u8; 4] = input.arbitrary().unwrap_or_default();
        let mut attack = Attack::new(designs, sessions, victims, hostile(who));
        attack.pass((lead / 2).into());
        while !input.is_empty()
            && attack.may_go_on()
            && let Ok(act) = input.arbitrary()
        {
            trace(format_args!("{act:?}"));
            attack.act(act);
        }
        attack.finish();
    }

    /// The bits of `sessions` say what the first sessions are like.
    fn new(designs: u8, sessions: u8, victims: Range<usize>, hostile: Range<usize>) -> Attack {
        let (swarm, traffic) = (Swarm::new(designs), Traffic::default());
        let mut attack = Attack { swarm, traffic, victims, hostile, asks: 0, budget: FORGERY_BUDGET };
        // The longer prompts get standbys at once. The second client's is the same, or begins the same.
        let prompt = [3, 12][usize::from(sessions % 2)];
        for client in 0..=u8::from(attack.victims == PEERS) {
            let (prompt, verified) =
                (prompt + client * (sessions >> 1 & 1), sessions >> (2 + 2 * client) & 3 >= 2 + client);
            attack.suffer(Mishap::Ask { client, prompt, max_tokens: 300, caller_chooses: false, verified });
        }
        attack
    }

    fn finish(mut self) {
        self.swarm.nodes.iter_mut().for_each(|node| node.is_slow = false);
        self.swarm.allow(LAST_STEPS);
        self.pass(LAST_STEPS);
        CLIENTS.for_each(|client| self.swarm.promises.settle(id(client)));
    }

    fn may_go_on(&self) -> bool {
        !self.swarm.is_spent() && self.budget.0 > 0 && self.budget.1 > 0
    }

    fn act(&mut self, act: Act) -> Option<()> {
        match act {
            Act::Pass(steps) => self.pass(steps.into()),
            Act::Strike(strike, forgery) => self.strike(strike, forgery)?,
            Act::Barrage { strike, forgery, seed, count, gap } => {
                let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.into());
                for _ in 0..count / 4 {
                    let forgery = forgery.vary(&mut rng);
                    self.may_go_on().then(|| self.strike(strike, forgery))??;
                    self.pass((gap % 16).saturating_sub(8).into());
                }
            }
            Act::Lose(kind) => drop(self.intercept(kind, 0..NODES, self.victims.clone())),
            Act::Delay(kind) => {
                let Captured { from, to, bytes, .. } =
                    self.intercept(kind, 0..NODES, self.victims.clone())?;
                self.swarm.queue.push_back((to, Event::Message { from, bytes }));
            }
            Act::Mishap(mishap) => self.suffer(mishap)?,
        }
        Some(())
    }

    fn strike(&mut self, strike: Strike, forgery: Forgery) -> Option<()> {
        let (hostile, victims) = (self.hostile.clone(), self.victims.clone());
        let forge = |traffic: &Traffic, actor, other, original: &Captured| {
            Forger::new(traffic, actor, other, forgery).forge(&[original], 1)
        };
        match strike {
            Strike::Resend { actor, kind, victim, followers, times } => {
                let counts = [followers.saturating_sub(248), times.saturating_sub(232)];
                self.resend(
                    actor,
                    among(&victims, victim),
                    kind,
                    counts.map(|more| usize::from(more) + 1),
                    forgery,
                )?
            }
            Strike::InBatch { actor, kind } => {
                let computing =
                    |swarm: &Swarm| swarm.queue.iter().find(|(_, event)| is_batch(event)).map(|it| it.0);
                while computing(&self.swarm).is_none() {
                    let (to, event) = self.swarm.next()?;
                    self.deliver(to, event);
                }
                self.resend(actor, computing(&self.swarm)?, kind, [1, 1], forgery)?
            }
            Strike::Alter(kind) => {
                let original @ Captured { from, to, .. } = self.intercept(kind, hostile, victims)?;
                self.deliver_forged([from; 2], from, to, forge(&self.traffic, from, to, &original));
            }
            Strike::Misread(kind) => {
                let original @ Captured { from, to, .. } = self.intercept(kind, 0..NODES, hostile)?;
                self.deliver_forged([to; 2], from, to, forge(&self.traffic, to, from, &original));
            }
            Strike::Preempt(actor, kind) => {
                let original @ Captured { from, to, .. } = self.intercept(kind, 0..NODES, victims)?;
                let (actor, sender) = self.cast(actor);
                self.deliver_forged([actor, sender], sender, to, forge(&self.traffic, actor, to, &original));
                self.swarm.queue.push_back((to, Event::Message { from, bytes: original.bytes }));
            }
        }
        Some(())
    }

    /// Forges a `run` of earlier messages `times` over.
    fn resend(
        &mut self,
        actor: Actor,
        victim: usize,
        kind: u8,
        [run, times]: [usize; 2],
        forgery: Forgery,
    ) -> Option<()> {
        let ((actor, sender), is_sought) = (self.cast(actor), self.traffic.kind_filter(kind, &self.victims));
        let sought =
            self.traffic.newest_first().enumerate().filter(|(_, captured)| is_sought(&captured.bytes));
        let mut sought: Vec<_> = sought.collect();
        let is_own = |(_, captured): &(usize, &Captured)| (captured.from, captured.to) == (actor, victim);
        if forgery.age() < OWN_AGES && sought.iter().any(is_own) {
            sought.retain(is_own);
        }
        let &(age, first) = sought.iter().cycle().nth(forgery.age())?;
        let later: Vec<_> = self.traffic.newest_first().take(age + 1).collect();
        let dialogue = later.into_iter().rev().filter(|it| (it.from, it.to) == (first.from, first.to));
        let originals: Vec<_> = dialogue.take(run).collect();
        let forged = Forger::new(&self.traffic, actor, victim, forgery).forge(&originals, times);
        self.deliver_forged([actor, sender], sender, victim, forged);
        Some(())
    }

    /// Runs on until a message of some kind is about to pass between these nodes, and takes it off the network.
    fn intercept(&mut self, kind: u8, senders: Range<usize>, receivers: Range<usize>) -> Option<Captured> {
        let is_sought = self.traffic.kind_filter(kind, &receivers);
        let is_wanted = |to, event: &Event| {
            let is_sought =
                |from, bytes| senders.contains(from) && receivers.contains(&to) && is_sought(bytes);
            matches!(event, Event::Message { from, bytes } if is_sought(from, bytes))
        };
        let (to, Event::Message { from, bytes }) = self.pass_until(is_wanted)? else { return None };
        Some(Captured::new(from, to, &bytes))
    }

    fn suffer(&mut self, mishap: Mishap) -> Option<()> {
        let (swarm, node) = (&mut self.swarm, |number| among(&(0..NODES), number));
        let session = |number: u8| (among(&CLIENTS, number), SessionId((number / 2 % 4).into()));
        match mishap {
            Mishap::Freeze(quarters) => swarm.now += Duration::from_millis(250) * quarters.into(),
            Mishap::Ask { .. } if self.asks == MOST_ASKS => {}
            Mishap::Ask { client, prompt, max_tokens, caller_chooses, verified } => {
                self.asks += 1;
                let request = Request::new(
                    (0..prompt.into()).collect(),
                    (max_tokens % 1200).into(),
                    Sampling::new(7, 0.8),
                );
                swarm.ask(among(&CLIENTS, client), Request { caller_chooses, verified, ..request });
            }
            Mishap::Cancel(n) => {
                swarm.on_client(session(n).0, |client, now| client.cancel(now, session(n).1))
            }
            Mishap::Hold(n, held) => {
                swarm.on_client(session(n).0, |client, now| client.hold(now, session(n).1, held))
            }
            Mishap::Survey(n) => swarm.on_client(among(&CLIENTS, n), |client, now| client.survey(now)),
            Mishap::Miscompute(value) => {
                let hostile = self.hostile.clone();
                let (to, mut event) =
                    self.pass_until(|to, event| hostile.contains(&to) && is_batch(event))?;
                if let Event::Other(Input::Computed(Computed::Batch(jobs))) = &mut event {
                    jobs.iter_mut().filter_map(|job| job.values.last_mut()).for_each(|last| *last = value);
                }
                self.swarm.promises.dishonest.insert(id(to));
                self.swarm.feed(to, event);
            }
            Mishap::Disconnect(from, to) => swarm.feed(node(to), Event::Other(Input::Lost(id(node(from))))),
            Mishap::Silence(number) => swarm.nodes[node(number)].is_silent ^= true,
            Mishap::Slow(number) => swarm.nodes[node(number)].is_slow ^= true,
            Mishap::Restart(number) => swarm.restart(node(number)),
            Mishap::Leave(number) => swarm.leave(node(number)),
        }
        Some(())
    }

    /// The node that acts, and the identity that it speaks under.
    fn cast(&self, Actor(number): Actor) -> (usize, usize) {
        let actor = among(&self.hostile, number);
        (actor, if number / 8 % 8 == 7 { NODES + usize::from(number % 8) } else { actor })
    }

    fn deliver_forged(&mut self, culprits: [usize; 2], from: usize, to: usize, messages: Vec<Message>) {
        self.swarm.promises.dishonest.extend(culprits.map(id));
        for message in messages {
            let bytes = postcard::to_stdvec(&message).expect("a message always encodes");
            self.budget = (self.budget.0.saturating_sub(1), self.budget.1.saturating_sub(bytes.len()));
            // The transport would drop a longer one, and no node has a connection to itself.
            if bytes.len() <= MAX_FRAME_BYTES && from != to {
                self.traffic.record(if from < NODES { from } else { culprits[0] }, to, &bytes);
                self.swarm.feed_forgery(from, to, bytes);
            }
        }
    }

    fn deliver(&mut self, to: usize, event: Event) {
        if let Event::Message { from, bytes } = &event {
            self.traffic.record(*from, to, bytes);
        }
        self.swarm.feed(to, event);
    }

    fn pass(&mut self, steps: u32) {
        for _ in 0..steps {
            let Some((to, event)) = self.swarm.next() else { return };
            self.deliver(to, event);
        }
    }

    fn pass_until(&mut self, is_wanted: impl Fn(usize, &Event) -> bool) -> Option<(usize, Event)> {
        loop {
            match self.swarm.next()? {
                (to, event) if is_wanted(to, &event) => return Some((to, event)),
                (to, event) => self.deliver(to, event),
            }
        }
    }
}

fn among(nodes: &Range<usize>, number: u8) -> usize {
    nodes.start + usize::from(number) % nodes.len()
}

fn is_batch(event: &Event) -> bool {
    matches!(event, Event::Other(Input::Computed(Computed::Batch(_))))
}
