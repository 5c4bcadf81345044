//! The state machines, in a small swarm whose network the input commands.
//!
//! Random messages would name no open hop and carry no right hash. So honest nodes make the traffic, and the
//! input forges it field by field, replays it under any name, and times it with faults.

mod blocks;
mod forgery;
mod nodes;

use std::ops::Range;
use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use relay_model::Sampling;
use relay_protocol::{Computed, Input, Kind, Message, NodeId, Request, SessionId};

use self::forgery::Forgeries;
use self::nodes::{CLIENT, NODES, Swarm, id, said};

/// What the last act set off has this many steps to go wrong in.
const LAST_STEPS: u32 = 40;
/// Sessions are the user's doing and each takes memory, so only with few of them does a limit show a leak.
const MOST_ASKS: u32 = 6;

#[derive(Arbitrary)]
enum Act {
    /// So many steps, with all going well.
    Pass(u8),
    /// Nobody runs for so many quarters of a second.
    Freeze(u8),
    Ask {
        prompt: u8,
        max_tokens: u16,
        caller_chooses: bool,
        verified: bool,
    },
    Cancel(u8),
    Hold(u8, bool),
    Survey,
    /// These meet the next message to a victim that is of some kinds.
    Forge(Kinds, Forgeries),
    Lose(Kinds),
    Delay(Kinds),
    /// An earlier message to a victim comes again, forged once more for each time.
    Replay {
        kinds: Kinds,
        back: u8,
        from: Option<u8>,
        to: Option<u8>,
        forgeries: Forgeries,
        times: u8,
    },
    Invent {
        from: u8,
        to: u8,
        bytes: Vec<u8>,
    },
    /// The next batch comes out wrong, so that its rows have right hashes over wrong values.
    Miscompute(f32),
    Disconnect(u8, u8),
    Silence(u8),
    Restart(u8),
    Leave(u8),
}

/// One kind of message, or all. Most messages are steps, and most of the rules are elsewhere.
#[derive(Arbitrary, Clone, Copy)]
struct Kinds(u8);

impl Kinds {
    fn has(self, message: &Message) -> bool {
        self.0 % 8 > Kind::Control as u8 || self.0 % 8 == message.kind() as u8
    }
}

pub fn attack_peers(input: &[u8]) {
    attack(input, CLIENT + 1..NODES);
}

pub fn attack_client(input: &[u8]) {
    attack(input, CLIENT..CLIENT + 1);
}

fn attack(input: &[u8], victims: Range<usize>) {
    let mut input = Unstructured::new(input);
    let mut attack =
        Attack { swarm: Swarm::new(input.arbitrary().unwrap_or(0)), victims, heard: Vec::new(), asks: 0 };
    while !input.is_empty()
        && !attack.swarm.is_spent()
        && let Ok(act) = input.arbitrary()
    {
        attack.act(act);
    }
    attack.swarm.allow(LAST_STEPS);
    attack.pass(LAST_STEPS);
}

struct Attack {
    swarm: Swarm,
    victims: Range<usize>,
    /// Every honest message that a victim got, with its sender and receiver.
    heard: Vec<(NodeId, usize, Message)>,
    asks: u32,
}

impl Attack {
    fn act(&mut self, act: Act) -> Option<()> {
        let node = |number: u8| usize::from(number) % NODES;
        let victim = |number: u8| self.victims.start + usize::from(number) % self.victims.len();
        let swarm = &mut self.swarm;
        match act {
            Act::Pass(steps) => self.pass(steps.into()),
            Act::Freeze(quarters) => swarm.now += Duration::from_millis(250) * quarters.into(),
            Act::Ask { .. } if self.asks == MOST_ASKS => {}
            Act::Ask { prompt, max_tokens, caller_chooses, verified } => {
                self.asks += 1;
                let request =
                    Request::new((0..prompt.into()).collect(), max_tokens.into(), Sampling::new(7, 0.8));
                swarm.on_client(|client, now| {
                    _ = client.ask(now, Request { caller_chooses, verified, ..request })
                });
            }
            Act::Cancel(n) => swarm.on_client(|client, now| client.cancel(now, SessionId((n % 4).into()))),
            Act::Hold(n, held) => {
                swarm.on_client(|client, now| client.hold(now, SessionId((n % 4).into()), held))
            }
            Act::Survey => swarm.on_client(|client, now| client.survey(now)),
            Act::Forge(kinds, forgeries) => {
                let (to, Input::Message { from, message, .. }) = self.next_to_victim(kinds)? else {
                    return None;
                };
                let message = forgeries.apply(&message, self.heard.iter().map(|heard| &heard.2));
                self.swarm.feed(to, said(from, message));
            }
            Act::Lose(kinds) => drop(self.next_to_victim(kinds)),
            Act::Delay(kinds) => {
                let delayed = self.next_to_victim(kinds)?;
                self.swarm.queue.push_back(delayed);
            }
            Act::Replay { kinds, back, from, to, forgeries, times } => {
                let earlier = self.heard.iter().rev().filter(|heard| kinds.has(&heard.2));
                let (sender, receiver, mut message) = earlier.cycle().nth(back.into())?.clone();
                let (from, to) = (from.map_or(sender, |from| id(from.into())), to.map_or(receiver, victim));
                for _ in 0..=times.saturating_sub(224) {
                    message = forgeries.apply(&message, self.heard.iter().map(|heard| &heard.2));
                    swarm.feed(to, said(from, message.clone()));
                }
            }
            Act::Invent { from, to, bytes } => {
                let message = postcard::from_bytes(&bytes).ok()?;
                swarm.feed(victim(to), said(id(from.into()), message));
            }
            Act::Miscompute(value) => {
                let is_batch = |_, input: &Input| matches!(input, Input::Computed(Computed::Batch(_)));
                let (to, Input::Computed(Computed::Batch(mut jobs))) = self.pass_until(is_batch)? else {
                    return None;
                };
                *jobs.first_mut()?.values.last_mut()? = value;
                self.swarm.feed(to, Input::Computed(Computed::Batch(jobs)));
            }
            Act::Disconnect(from, to) => swarm.feed(victim(to), Input::Lost(id(node(from)))),
            Act::Silence(number) => swarm.is_silent[node(number)] ^= true,
            Act::Restart(number) => swarm.restart(node(number)),
            Act::Leave(number) => swarm.leave(node(number)),
        }
        Some(())
    }

    fn pass(&mut self, steps: u32) {
        for _ in 0..steps {
            let Some((to, input)) = self.next() else { return };
            self.swarm.feed(to, input);
        }
    }

    fn next_to_victim(&mut self, kinds: Kinds) -> Option<(usize, Input)> {
        let victims = self.victims.clone();
        self.pass_until(|to, input| {
            victims.contains(&to) && matches!(input, Input::Message { message, .. } if kinds.has(message))
        })
    }

    fn pass_until(&mut self, is_wanted: impl Fn(usize, &Input) -> bool) -> Option<(usize, Input)> {
        loop {
            match self.next()? {
                (to, input) if is_wanted(to, &input) => return Some((to, input)),
                (to, input) => self.swarm.feed(to, input),
            }
        }
    }

    fn next(&mut self) -> Option<(usize, Input)> {
        let (to, input) = self.swarm.next()?;
        if let Input::Message { from, message, .. } = &input
            && self.victims.contains(&to)
        {
            self.heard.push((*from, to, message.clone()));
        }
        Some((to, input))
    }
}
