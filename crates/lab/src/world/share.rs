//! One host's share of a world. Every host draws the whole cast, and takes the others' nodes to be gone.

use relay_protocol::NodeId;

use super::cast::Life;
use super::draw::Key;
use super::{Director, Node, SETTLE_MOST_S, nanos};
use crate::hosts::{Entry, Kind, Part};
use crate::link::Nanos;
use crate::scenario::{BOOTSTRAP_NODES, Group, Who};

pub(super) struct Share {
    part: Part,
    /// Time 0, which the hosts cannot agree on by watching their peers settle.
    pub zero: Nanos,
    /// The host of each node that is there from the start.
    homes: Vec<usize>,
}

/// What routes call a peer of another host, until the records are merged.
pub fn key_name(id: &NodeId) -> String {
    id.0[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

impl Director {
    /// Leaves this director only the nodes and slots of `part`. It must not have advanced yet.
    pub fn keep_to(&mut self, part: &Part) {
        let regions = &self.scenario.network.regions;
        let mut turns = vec![0; regions.len()];
        let mut homes = Vec::new();
        for member in &mut self.members {
            let kind = if member.spec.offer.is_some() { Kind::Peers } else { Kind::Clients };
            let hosts = part.hosts.running(kind, Some(&regions[member.spec.region]));
            // Peers are dealt in turn, so that each host has as many of each class.
            let turn = &mut turns[member.spec.region];
            *turn += u64::from(kind == Kind::Peers);
            let lot = if kind == Kind::Peers { *turn } else { member.key.child("host", 0).0 };
            homes.push(hosts[lot as usize % hosts.len()]);
            if homes.last() != Some(&part.index) {
                member.life = Life::Gone;
            }
        }
        let zero = nanos(*self.options.settle_s.get_or_insert(SETTLE_MOST_S));
        self.share = Some(Share { part: part.clone(), zero, homes });
    }

    /// For a host that starts late, or again: passes over what it missed, and starts those who are left.
    pub fn catch_up(&mut self, now: Nanos) {
        while let Some(due) = self.poll_timeout().filter(|&due| due < now) {
            self.advance(due);
        }
        (self.now, self.record) = (now, Default::default());
        self.commands.clear();
        for node in (0..self.members.len() as u32).map(Node) {
            if self.member(node).life == Life::Up && !self.is_over() {
                let member = self.member_mut(node);
                (member.life, member.ailments) = (Life::Off, Default::default());
                self.start(node, false);
            }
        }
    }

    /// The host of a node that is there from the start, in a world that has several.
    pub fn home(&self, node: Node) -> Option<usize> {
        self.share.as_ref()?.homes.get(node.index()).copied()
    }

    /// Whether this director runs `node`.
    pub fn is_mine(&self, node: Node) -> bool {
        self.home(node).zip(self.share.as_ref()).is_none_or(|(home, share)| home == share.part.index)
    }

    /// Counts bootstrap nodes and peers, which are those that listen.
    pub fn listener_number(&self, node: Node) -> u32 {
        if node.0 < self.first_peer { node.0 } else { node.0 - self.first_peer + BOOTSTRAP_NODES }
    }

    /// How many hops a peer says that it serves. A host sees no routes but those of its own clients.
    pub fn note_hops(&mut self, node: Node, hops: u16) {
        self.member_mut(node).hops = hops;
    }

    /// What has become of peers since this was last asked, and a pulse.
    pub fn take_entries(&mut self, now: Nanos) -> Vec<Entry> {
        let (changes, faults) = self.take_peer_lines();
        let changes = changes.into_iter().map(Entry::Peer);
        changes.chain(faults.into_iter().map(Entry::Fault)).chain([Entry::Pulse(self.ms(now))]).collect()
    }

    /// Names a peer that has just been cast, and says whether it is this host's to start. A successor
    /// stays on the host, and so in the region: no other host can know that there is a vacancy.
    pub(super) fn adopt(&mut self, node: Node, is_successor: bool) -> bool {
        let Some(Share { part, .. }) = &self.share else { return true };
        let member = &mut self.members[node.index()];
        member.spec.name += &format!("h{}", part.index);
        if is_successor {
            member.spec.region = part.host().region_in(&self.scenario);
            return true;
        }
        let hosts = part.hosts.running(Kind::Peers, Some(&self.scenario.network.regions[member.spec.region]));
        let is_mine = hosts[member.key.child("host", 0).0 as usize % hosts.len()] == part.index;
        if !is_mine {
            member.life = Life::Gone;
        }
        is_mine
    }

    /// `who`, with this host's part of its counts. They are dealt in turn, from a host that `key` draws.
    pub(super) fn my_part_of(&self, key: Key, who: &Who) -> Who {
        let Some(Share { part, .. }) = &self.share else { return who.clone() };
        let region = if let Group::Region(name) = &who.group { Some(name.as_str()) } else { None };
        let hosts = part.hosts.running(Kind::Peers, region);
        let first = key.child("host", 0).0 as usize % hosts.len();
        let deal = |count: u32| {
            hosts.iter().cycle().skip(first).take(count as usize).filter(|&&it| it == part.index).count()
                as u32
        };
        let group = match who.group {
            Group::Random(count) => Group::Random(deal(count)),
            Group::Busiest(count) => Group::Busiest(deal(count)),
            // Every host knows these by name, and so spares the same.
            Group::Bootstrap(_) => return who.clone(),
            _ => who.group.clone(),
        };
        Who { group, spare: deal(who.spare) }
    }
}
