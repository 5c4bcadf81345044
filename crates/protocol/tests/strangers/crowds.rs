//! One machine that poses as hundreds of holders, which answer pings and serve nobody.

use std::sync::Arc;
use std::time::Duration;

use relay_protocol::*;

use crate::bench::*;
use crate::false_adverts::signed;
use crate::swarm::{CLIENT, Envelope, Seen, Swarm};

/// The fastest holder, which is honest, and crashes.
const QUICK: NodeId = node(2);
/// A bootstrap node that holds nothing.
const DOOR: NodeId = node(3);
const CROWD: std::ops::Range<u16> = 100..400;

#[derive(Clone, Copy, Debug)]
enum Manner {
    Ignores,
    Refuses,
    GrantsAndComputesNothing,
}

/// An honest holder that takes `step_ms` for each block, a crowd that says it is faster, and [`QUICK`].
struct World {
    swarm: Swarm,
    crowd: Vec<Bench>,
    address: fn(u16) -> String,
    /// The address that each of the crowd names once it has reached the client, all from one source.
    later_address: Option<fn(u16) -> String>,
}

impl World {
    fn new(step_ms: f32, manner: Manner, address: fn(u16) -> String) -> World {
        let mut swarm =
            Swarm::new(vec![Bench::costing(PEER, BLOCKS, step_ms), Bench::costing(QUICK, BLOCKS, 0.01)]);
        swarm.latency = Duration::from_millis(40);
        let crowd = CROWD.map(|nth| Bench::costing(node(nth), BLOCKS, 5.0)).collect();
        let advert = Some(swarm.peers[1].peer.advert().clone());
        swarm.deliver(Envelope { from: QUICK, to: PEER, message: Message::Ping { stamp: 0, advert } });
        let mut world = World { swarm, crowd, address, later_address: None };
        let entries = world.crowd.iter().map(|it| GossipEntry::new(world.moved(it.peer.advert()))).collect();
        world.swarm.deliver(Envelope { from: node(100), to: PEER, message: Message::Gossip(entries) });
        if let Manner::GrantsAndComputesNothing = manner {
            world.crowd.iter_mut().for_each(Bench::hold_work);
        }
        world
    }

    /// The same, but the client joins by [`DOOR`], and so has not heard from the honest holder.
    fn entered_by_door(mut self) -> World {
        let sync = Message::Sync { scope: Scope::Shard, known: Default::default() };
        let Some((_, Message::SyncReply { entries, .. })) = self.swarm.peers[0].say(DOOR, sync).pop() else {
            panic!("a sync is answered")
        };
        let mut door = Bench::holding(DOOR, Span::EMPTY);
        door.say(PEER, Message::Gossip(entries));
        let latency = self.swarm.latency;
        self.swarm = Swarm::new([door].into_iter().chain(self.swarm.peers).collect());
        self.swarm.latency = latency;
        self
    }

    /// An advert of the crowd's, at its machine.
    fn moved(&self, advert: &Advert) -> Arc<Advert> {
        let id = advert.contact.id;
        let address = Address((self.address)(u16::from_le_bytes([id.0[0], id.0[1]])).into());
        signed(Advert { contact: Contact { id, address }, ..advert.clone() })
    }

    /// The longest wait for one of a session's 20 tokens, if [`QUICK`] crashes after so many. None if it fails, or waits for 25 s.
    fn longest_wait(&mut self, manner: Manner, crash_after: u32) -> Option<Duration> {
        self.swarm.ask(8, 20);
        let (mut last, mut longest, mut tokens) = (self.swarm.now, Duration::ZERO, 0);
        while (self.swarm.now - last).as_secs() < 25 {
            match self.swarm.next() {
                Seen::Message(it) if tokens >= crash_after && [it.from, it.to].contains(&QUICK) => {}
                Seen::Message(envelope) => self.pass(envelope, manner),
                Seen::Event(SessionEvent::Token { .. }) => {
                    longest = longest.max(self.swarm.now - last);
                    (last, tokens) = (self.swarm.now, tokens + 1);
                }
                Seen::Event(SessionEvent::Done(_)) => return Some(longest),
                Seen::Event(SessionEvent::Failed(_)) => return None,
                _ => {}
            }
        }
        None
    }

    fn pass(&mut self, Envelope { from, to, message }: Envelope, manner: Manner) {
        let is_elsewhere = |it: &Bench| {
            let address = self.moved(it.peer.advert()).contact.address.0.to_string();
            address == honest_address() || address.starts_with(NOWHERE)
        };
        if ![PEER, DOOR].contains(&from)
            && self.crowd.iter().find(|it| it.id() == to).is_some_and(is_elsewhere)
        {
            // It answers only the peers that it has called itself.
            return;
        }
        let Some(poser) = self.crowd.iter_mut().find(|it| it.id() == to) else {
            return self.swarm.deliver(Envelope { from, to, message });
        };
        poser.wait_until(self.swarm.now);
        let sent = match (manner, message) {
            (_, message @ Message::Ping { .. }) | (Manner::GrantsAndComputesNothing, message) => {
                poser.say(from, message)
            }
            (Manner::Refuses, Message::Spec(mut spec)) => {
                spec.open.iter_mut().for_each(|open| open.span = Span::new(4, 8));
                poser.say(from, Message::Spec(spec))
            }
            _ => Vec::new(),
        };
        for (_, answer) in sent.into_iter().filter(|it| it.0 == from) {
            let message = match answer {
                Message::Pong { stamp, depth, advert } => {
                    Message::Pong { stamp, depth, advert: self.moved(&advert) }
                }
                Message::Gossip(_) => continue,
                other => other,
            };
            match self.later_address.filter(|_| from == CLIENT) {
                Some(address) => self.answer_from_source(to, message, address),
                None => self.swarm.deliver(Envelope { from: to, to: from, message }),
            }
        }
    }

    fn answer_from_source(&mut self, from: NodeId, mut message: Message, address: fn(u16) -> String) {
        if let Message::Pong { advert, .. } = &mut message {
            let address = Address(address(u16::from_le_bytes([from.0[0], from.0[1]])).into());
            let (contact, version) = (Contact { id: from, address }, advert.version + 1);
            *advert = signed(Advert { contact, version, ..Advert::clone(advert) });
        }
        self.swarm.client.handle(self.swarm.now, Input::Message { from, source: SourceIp(7), message });
    }
}

/// How the addresses begin at which nobody answers.
const NOWHERE: &str = "198.18.";

fn nowhere(nth: u16) -> String {
    format!("{NOWHERE}{}.{}:4001", nth / 256, nth % 256)
}

fn at_home(nth: u16) -> String {
    format!("192.0.2.7:{nth}")
}

fn honest_address() -> String {
    format!("{PEER:?}")
}

/// Holds each kind of crowd to a `limit`, beside honest holders of several speeds.
fn check(crash_after: u32, limit: Duration) {
    let addresses: [fn(u16) -> String; 3] = [
        |port| format!("192.0.2.7:{port}"),
        |host| format!("[2001:db8::{host:x}]:4001"),
        |relay| format!("relay{relay}@192.0.2.7:4001"),
    ];
    for manner in [Manner::Ignores, Manner::Refuses, Manner::GrantsAndComputesNothing] {
        for (step_ms, address) in [10.0, 100.0, 30.0].into_iter().zip(addresses) {
            let wait = World::new(step_ms, manner, address).longest_wait(manner, crash_after);
            assert!(wait.is_some_and(|it| it < limit), "{manner:?} at {}: {wait:?}", address(1));
        }
    }
}

#[test]
fn a_crowd_on_one_machine_does_not_keep_a_request_from_its_first_token() {
    check(0, Duration::from_secs(25));
}

#[test]
fn a_crowd_on_one_machine_does_not_hold_a_repair_up_for_ten_seconds() {
    check(5, Duration::from_secs(10));
}

#[test]
fn nor_does_one_that_says_half_of_it_is_on_the_honest_holder_s_machine() {
    let address = |nth| if nth % 2 == 0 { honest_address() } else { format!("192.0.2.7:{nth}") };
    for (crash_after, limit_s) in [(0, 25), (5, 10)] {
        let wait = World::new(30.0, Manner::Refuses, address).longest_wait(Manner::Refuses, crash_after);
        assert!(wait.is_some_and(|it| it.as_secs() < limit_s), "the crowd held the session up: {wait:?}");
    }
}

/// Holds a crowd of each manner to 25 s for a first token and 10 s for a repair, whatever else its `world` is like.
fn check_each_manner(world: impl Fn(Manner) -> World) {
    for manner in [Manner::Ignores, Manner::Refuses, Manner::GrantsAndComputesNothing] {
        for (crash_after, limit_s) in [(5, 10), (0, 25)] {
            let wait = world(manner).longest_wait(manner, crash_after);
            assert!(
                wait.is_some_and(|it| it.as_secs() < limit_s),
                "the crowd held the session up: {manner:?}, {wait:?}"
            );
        }
    }
}

fn half_nowhere(nth: u16) -> String {
    if nth.is_multiple_of(2) { nowhere(nth) } else { at_home(nth) }
}

#[test]
fn nor_does_one_that_makes_up_an_address_for_each_identity_or_for_half_of_them() {
    for address in [nowhere, half_nowhere] {
        check_each_manner(|manner| World::new(100.0, manner, address));
    }
}

#[test]
fn nor_does_one_that_names_other_addresses_once_it_has_answered() {
    for address in [nowhere, |_| honest_address()] {
        check_each_manner(|manner| World {
            later_address: Some(address),
            ..World::new(100.0, manner, at_home)
        });
    }
}

#[test]
fn a_crowd_at_its_own_address_does_not_hide_a_holder_that_the_client_has_never_heard() {
    check_each_manner(|manner| World::new(100.0, manner, at_home).entered_by_door());
}

// Known issue: journal/bugs/s13c-a-crowd-that-answers-pings.md
#[test]
#[should_panic(expected = "the crowd held the session up")]
fn nor_does_one_that_makes_up_addresses_hide_such_a_holder() {
    check_each_manner(|manner| World::new(100.0, manner, half_nowhere).entered_by_door());
}

#[test]
fn a_crowd_in_all_the_ipv6_networks_of_one_home_is_one_machine() {
    check_each_manner(|manner| {
        World::new(100.0, manner, |nth| format!("[2001:db8:0:1{:02x}::1]:{nth}", nth % 256))
    });
}

// Known issue: journal/bugs/s13c-a-crowd-that-answers-pings.md
#[test]
#[should_panic(expected = "the crowd held the session up")]
fn a_crowd_on_three_machines_holds_no_session_up() {
    check_each_manner(|manner| World::new(100.0, manner, |nth| format!("192.0.2.{}:{nth}", nth % 3)));
}
