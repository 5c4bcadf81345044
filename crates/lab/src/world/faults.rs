//! Choosing victims, striking them, and letting them recover.

use std::cmp::Reverse;

use relay_protocol::Span;

use super::cast::Life;
use super::draw::Key;
use super::{Command, Cut, Director, Due, Node, Signal, nanos};
use crate::link::Nanos;
use crate::scenario::{Fault, Group, Who};

/// A peer that is told to leave is killed this much later.
const GRACE_S: f64 = 10.0;

/// A node's passing faults, which may overlap.
#[derive(Default)]
pub(super) struct Ailments {
    frozen_until: Nanos,
    lying_until: Nanos,
    /// Ends and factors. While several last, the worst counts.
    slow_spells: Vec<(Nanos, f64)>,
    /// Likewise, ends and delays.
    delays: Vec<(Nanos, Nanos)>,
    /// What its present process has been told.
    told: Told,
}

#[derive(Default)]
struct Told {
    frozen: bool,
    lying: bool,
    slow: Option<f64>,
    delay: Nanos,
}

impl Ailments {
    pub fn is_frozen(&self) -> bool {
        self.told.frozen
    }
}

/// Why a node went down.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Removal {
    Crashed,
    Vanished,
    Left,
    Restarting,
    /// Of its own accord, which is a bug.
    Died,
}

pub(super) struct ActiveCut {
    pub cut: Cut,
    /// The region that it follows, if any. Peers that arrive there are inside too.
    pub region: Option<usize>,
    /// That region's peers that the event left alone.
    pub spared: Vec<Node>,
    pub from: Nanos,
    pub until: Nanos,
}

impl Director {
    /// Strikes one node now, outside the scenario's events, for a driver that times faults by what it sees.
    pub fn strike(&mut self, now: Nanos, node: Node, fault: Fault) {
        self.advance(now);
        self.afflict(node, fault);
    }

    /// Has a peer of the scenario's first class join now, pinned to `blocks`.
    pub fn add_peer(&mut self, now: Nanos, blocks: Span) {
        self.advance(now);
        self.join(
            self.root.child("added", self.members.len() as u64),
            0,
            Some([blocks.start, blocks.end]),
            false,
        );
    }

    pub(super) fn strike_group(&mut self, key: Key, who: &Who, fault: Fault) {
        let mut victims = self.choose(key, who);
        if let Fault::Cut { for_s, one_way } = fault {
            let region = match &who.group {
                Group::Region(name) => self.region_index(name),
                _ => None,
            };
            let others = (0..self.first_peer).map(Node);
            victims.extend(others.filter(|&node| Some(self.spec(node).region) == region));
            return self.cut(victims, region, for_s, one_way);
        }
        victims.into_iter().for_each(|node| self.afflict(node, fault));
    }

    fn region_index(&self, name: &str) -> Option<usize> {
        self.scenario.network.regions.iter().position(|region| region == name)
    }

    fn choose(&self, key: Key, who: &Who) -> Vec<Node> {
        // Each peer draws its own lot, so the choice does not hang on who else is there.
        let lot = |purpose: &str, node: Node| key.child(purpose, self.member(node).key.0);
        let mut matches: Vec<Node> =
            self.peers().filter(|&node| self.member(node).life != Life::Gone).collect();
        matches.sort_by_cached_key(|&node| lot("victim", node));
        match &who.group {
            Group::Random(count) | Group::Busiest(count) => {
                matches.retain(|&node| self.member(node).life == Life::Up);
                if matches!(who.group, Group::Busiest(_)) {
                    let chains = self.chains_by_node();
                    matches.sort_by_key(|node| Reverse(chains[node.index()]));
                }
                matches.truncate(*count as usize);
            }
            Group::HoldersOf(block) => matches.retain(|&node| self.member(node).blocks.contains(*block)),
            Group::Region(name) => {
                matches.retain(|&node| Some(self.spec(node).region) == self.region_index(name))
            }
            Group::Class(name) => matches.retain(|&node| self.spec(node).class == *name),
            Group::Bootstrap(count) => matches = (0..*count).map(Node).collect(),
        }
        // To spare a peer that is going anyway would spare nobody.
        matches.sort_by_cached_key(|&node| (self.member(node).life == Life::Up, lot("spared", node)));
        matches.truncate(matches.len().saturating_sub(who.spare as usize));
        matches
    }

    pub(super) fn afflict(&mut self, node: Node, fault: Fault) {
        let now = self.now;
        let member = self.member_mut(node);
        let (life, ailments) = (member.life, &mut member.ailments);
        let for_s = match fault {
            _ if life == Life::Gone => return,
            Fault::Crash => return self.remove(node, Removal::Crashed),
            Fault::Vanish => return self.remove(node, Removal::Vanished),
            Fault::Leave => return self.dismiss(node),
            Fault::Restart { .. } if life == Life::Leaving => return self.remove(node, Removal::Crashed),
            Fault::Restart { for_s, wipe } => {
                self.remove(node, Removal::Restarting);
                return self.plan_in(for_s, Due::Start { node, wipe });
            }
            Fault::Cut { for_s, one_way } => return self.cut(vec![node], None, for_s, one_way),
            Fault::Freeze { .. } if life == Life::Off => return,
            Fault::Freeze { for_s } => {
                ailments.frozen_until = ailments.frozen_until.max(now + nanos(for_s));
                for_s
            }
            Fault::Slow { factor, for_s } => {
                ailments.slow_spells.push((now + nanos(for_s), factor));
                for_s
            }
            Fault::Delay { by_s, for_s } => {
                ailments.delays.push((now + nanos(for_s), nanos(by_s)));
                for_s
            }
            Fault::Lie { for_s } => {
                ailments.lying_until = ailments.lying_until.max(now + nanos(for_s));
                for_s
            }
        };
        self.record_spell(node, fault, now + nanos(for_s));
        self.plan_in(for_s, Due::Recover(node));
        self.recover(node);
    }

    /// Tells a running node how its ailments now stand.
    pub(super) fn recover(&mut self, node: Node) {
        let (now, member) = (self.now, &mut self.members[node.index()]);
        if !member.is_running() {
            return;
        }
        let ailments = &mut member.ailments;
        ailments.slow_spells.retain(|&(until, _)| until > now);
        let frozen = ailments.frozen_until > now;
        let lying = ailments.lying_until > now;
        let slow = ailments.slow_spells.iter().map(|&(_, factor)| factor).reduce(f64::max);
        ailments.delays.retain(|&(until, _)| until > now);
        let delay = ailments.delays.iter().map(|&(_, delay)| delay).max().unwrap_or(0);
        let before = std::mem::replace(&mut ailments.told, Told { frozen, lying, slow, delay });
        if slow != before.slow {
            self.signal(node, Signal::Slow(slow.unwrap_or(1.0)));
        }
        if delay != before.delay {
            self.signal(node, Signal::Delay(delay));
        }
        if lying != before.lying {
            self.lies_told += u32::from(lying);
            self.signal(node, Signal::Lie(lying.then_some(self.lies_told)));
        }
        if frozen != before.frozen {
            self.signal(node, if frozen { Signal::Stop } else { Signal::Continue });
            self.record_state(now, node);
        }
    }

    fn signal(&mut self, node: Node, signal: Signal) {
        self.commands.push_back(Command::Signal(node, signal));
    }

    fn dismiss(&mut self, node: Node) {
        match self.member(node).life {
            Life::Up => {
                self.member_mut(node).life = Life::Leaving;
                self.signal(node, Signal::Terminate);
                self.plan_in(GRACE_S, Due::Kill(node));
            }
            Life::Off => self.remove(node, Removal::Left),
            Life::Leaving | Life::Gone => {}
        }
    }

    pub(super) fn remove(&mut self, node: Node, why: Removal) {
        if self.member(node).is_running() {
            self.signal(node, if why == Removal::Vanished { Signal::Vanish } else { Signal::Kill });
        }
        self.take_down(self.now, node, why);
    }

    pub(super) fn on_exit(&mut self, at: Nanos, node: Node) {
        let why = if self.member(node).life == Life::Leaving { Removal::Left } else { Removal::Died };
        self.take_down(at, node, why);
    }

    fn take_down(&mut self, at: Nanos, node: Node, why: Removal) {
        if self.member(node).is_running() {
            self.record_down(at, node, why);
        }
        let member = self.member_mut(node);
        let returns = why == Removal::Restarting && member.life != Life::Gone;
        member.life = if returns { Life::Off } else { Life::Gone };
        member.blocks = Span::EMPTY;
        (member.ailments.frozen_until, member.ailments.told) = (0, Told::default());
    }

    fn cut(&mut self, mut inside: Vec<Node>, region: Option<usize>, for_s: f64, one_way: bool) {
        inside.sort();
        let stays =
            |&node: &Node| self.member(node).life != Life::Gone && inside.binary_search(&node).is_err();
        let spared =
            self.peers().filter(|&node| Some(self.spec(node).region) == region).filter(stays).collect();
        let until = self.now + nanos(for_s);
        self.cuts.push(ActiveCut { cut: Cut { inside, one_way }, region, spared, from: self.now, until });
        self.plan(until, Due::Heal);
        self.publish_cuts();
    }

    pub(super) fn admit_to_cuts(&mut self, node: Node) {
        let region = Some(self.spec(node).region);
        if self.cuts.iter().any(|active| active.region == region) {
            for active in self.cuts.iter_mut().filter(|active| active.region == region) {
                active.cut.inside.push(node);
            }
            self.publish_cuts();
        }
    }

    pub(super) fn heal(&mut self) {
        let now = self.now;
        self.record.healed.extend(self.cuts.extract_if(.., |active| active.until <= now));
        self.publish_cuts();
    }

    fn publish_cuts(&mut self) {
        self.commands.push_back(Command::Cuts(self.cuts.iter().map(|active| active.cut.clone()).collect()));
    }
}
