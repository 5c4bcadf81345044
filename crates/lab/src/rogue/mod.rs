//! Hostile clients. Each is a state machine like any other node, so the simulator and real sockets both drive it.

mod deaf;
mod flood;
mod hoard;
mod slander;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_pcg::Pcg64Mcg;
use relay_protocol::*;

use self::deaf::Deaf;
use crate::scenario::Vice;

const TICKS_A_SECOND: u64 = 10;

/// It has stopped reading its connections, for good.
#[derive(Debug)]
pub struct StopsReading;

/// A hostile node's state machine.
pub struct Rogue {
    vice: Vice,
    config: NodeConfig,
    /// The serving peers that it has heard of.
    adverts: BTreeMap<NodeId, Arc<Advert>>,
    victims: Vec<Contact>,
    deaf: Option<Deaf>,
    outputs: VecDeque<Output<StopsReading>>,
    rng: Pcg64Mcg,
    ticks: u64,
    next_tick: Time,
}

impl Rogue {
    /// One that has not yet heard of any peer.
    pub fn new(vice: Vice, config: NodeConfig) -> Rogue {
        Rogue {
            vice,
            adverts: BTreeMap::new(),
            victims: Vec::new(),
            deaf: (vice == Vice::Deaf).then(|| Deaf::new(config.clone())),
            outputs: VecDeque::new(),
            rng: Pcg64Mcg::seed_from_u64(config.seed),
            config,
            ticks: 0,
            next_tick: Time::ZERO,
        }
    }

    fn tick(&mut self) {
        if self.every(10)
            && let Some(node) = self.config.bootstrap.iter().choose(&mut self.rng).cloned()
        {
            self.send(&node, survey());
        }
        match self.vice {
            Vice::Flood => self.flood(),
            Vice::Hoard => self.hoard(),
            Vice::Deaf => self.ask_again(),
            Vice::Slander => self.slander(),
        }
        self.ticks += 1;
    }

    fn every(&self, seconds: u64) -> bool {
        self.ticks.is_multiple_of(seconds * TICKS_A_SECOND)
    }

    fn send(&mut self, to: &Contact, message: Message) {
        self.outputs.push_back(Output::Send { to: to.id, address: Some(to.address.clone()), message });
    }
}

fn survey() -> Message {
    Message::Sync { scope: Scope::Shard, known: Default::default() }
}

impl Machine for Rogue {
    type Event = StopsReading;

    fn handle(&mut self, now: Time, input: Input) {
        if let Some(deaf) = &mut self.deaf {
            deaf.handle(now, input, &mut self.outputs);
        } else if let Input::Message { message: Message::SyncReply { entries: news, .. }, .. } = input {
            let serving = news.into_iter().filter(|news| !news.advert.span.is_empty());
            self.adverts.extend(serving.map(|news| (news.advert.contact.id, news.advert)));
        }
        if now >= self.next_tick {
            self.next_tick = now + Duration::from_secs(1) / TICKS_A_SECOND as u32;
            self.tick();
        }
    }

    fn poll_output(&mut self) -> Option<Output<StopsReading>> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.deaf.as_ref().and_then(Deaf::poll_timeout).into_iter().chain([self.next_tick]).min()
    }
}
