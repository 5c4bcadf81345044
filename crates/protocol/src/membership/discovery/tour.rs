//! A *tour* reads the shards beyond a client's own, for a user who wants to see the whole swarm.
//!
//! One peer of each shard sends its table, which also names peers in other shards. A shard in which nobody has answered is
//! read from the DHT. What a tour finds is only shown, and never enters the table that sessions are routed by.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::membership::actions::{Action, Actions};
use crate::membership::signatures::SignatureChecks;
use crate::membership::table::Membership;
use crate::{
    Advert, AdvertFilter, Contact, DhtKey, GossipEntry, Message, NodeConfig, NodeId, PeerState, Scope, Shard,
    Time,
};

/// Each answer is a whole table, and together they must cross a home's downlink before they are overdue.
const ASKED_AT_ONCE: usize = 8;
/// A tour ends with what it has after this long, or once it has found so many peers.
const LONGEST_TOUR: Duration = Duration::from_secs(20);
const MOST_PEERS: usize = 1 << 17;
/// Further names of peers to ask are dropped.
const MOST_LEADS: usize = 4096;
/// A tour's findings serve for this long for each peer in them, so that watching any swarm takes 40 kB/s.
const FRESH_FOR_EACH_PEER: Duration = Duration::from_millis(5);

pub(super) struct Tour {
    model: u64,
    blocks: u16,
    uses_gossip: bool,
    signatures: SignatureChecks,
    /// When it is given up, and once it is over, when its findings are stale. `None` until it has set out.
    ends: Option<Time>,
    is_over: bool,
    is_partial: bool,
    leads: VecDeque<Contact>,
    /// Every peer that has been asked, so that none is asked twice.
    asked: FxHashSet<NodeId>,
    /// Those that have yet to answer, and when another is asked instead, unless that has passed. A late answer still counts.
    awaited: Vec<(NodeId, Option<Time>)>,
    lookups: Vec<DhtKey>,
    /// The shard that the lookups are for.
    in_dht: Shard,
    /// Peers may disagree on the depth, so these can differ in theirs.
    read: Vec<Shard>,
    found: BTreeMap<NodeId, Arc<Advert>>,
}

impl Tour {
    pub fn new(config: &NodeConfig) -> Tour {
        Tour {
            model: config.model.id,
            blocks: config.model.blocks,
            uses_gossip: config.strategy.gossip,
            signatures: SignatureChecks::new(config),
            ends: None,
            is_over: false,
            is_partial: false,
            leads: VecDeque::new(),
            asked: FxHashSet::default(),
            awaited: Vec::new(),
            lookups: Vec::new(),
            in_dht: Shard::ALL,
            read: Vec::new(),
            found: BTreeMap::new(),
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether some shard could not be read.
    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    pub fn is_stale(&self, now: Time) -> bool {
        self.is_over && Some(now) >= self.ends
    }

    pub fn found(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.found.values().filter(|advert| advert.state != PeerState::Gone)
    }

    pub fn due(&self) -> Option<Time> {
        let answers = self.awaited.iter().filter_map(|&(_, due)| due);
        answers.chain(self.ends).min().filter(|_| !self.is_over)
    }

    pub fn awaits(&self, id: NodeId) -> bool {
        self.awaited.iter().any(|&(peer, _)| peer == id)
    }

    /// Notes that a peer of the client's own shard has answered the survey before the tour.
    pub fn on_home_read(&mut self, home: Shard) {
        if self.ends.is_none() {
            self.read = vec![home];
        }
    }

    pub fn on_lost(&mut self, id: NodeId) {
        self.awaited.retain(|&(peer, _)| peer != id);
    }

    /// Takes the table of a peer that it [awaits](Tour::awaits). `home` is the client's own shard.
    pub fn on_table(&mut self, now: Time, home: Shard, from: NodeId, depth: u8, entries: Vec<GossipEntry>) {
        self.on_lost(from);
        let is_forged = |entry: &GossipEntry| {
            self.signatures.is_due(now, &entry.advert, None) && !self.signatures.is_genuine(&entry.advert)
        };
        if entries.iter().any(is_forged) {
            return;
        }
        // Shards split at slightly different times, but no peer speaks for many of them.
        let shard = Shard::of(from, depth.clamp(home.depth().saturating_sub(1), home.depth() + 1));
        self.read.push(shard);
        for entry in entries.into_iter().filter(|entry| !entry.is_down()) {
            self.take(shard, entry.advert);
        }
    }

    /// Takes the result of a lookup. False if it was none of the tour's.
    pub fn on_lookup(&mut self, key: DhtKey, adverts: Option<&[Arc<Advert>]>) -> bool {
        let is_own = self.lookups.extract_if(.., |pending| *pending == key).count() > 0;
        if is_own && !self.is_over {
            self.is_partial |= adverts.is_none();
            adverts.into_iter().flatten().for_each(|advert| self.take(self.in_dht, advert.clone()));
        }
        is_own
    }

    /// Asks whoever is next. The first call sets out from the contacts in `table`.
    pub fn advance(&mut self, now: Time, table: &Membership, actions: &mut Actions) {
        if self.is_over {
            return;
        }
        if self.ends.is_none() {
            self.ends = Some(now + LONGEST_TOUR);
            self.read.extend(Some(table.shard()).filter(|&home| home == Shard::ALL));
            let known =
                table.shard_contacts.all().chain(table.members().map(|it| &it.contact).take(ASKED_AT_ONCE));
            self.leads.extend(known.filter(|_| self.uses_gossip).cloned());
        }
        if Some(now) >= self.ends || self.found.len() >= MOST_PEERS {
            self.is_partial = true;
            return self.finish(now);
        }
        let depth = table.shard().depth();
        self.awaited.iter_mut().for_each(|(_, due)| _ = due.take_if(|due| *due <= now));
        let in_time = self.awaited.iter().filter(|(_, due)| due.is_some());
        let mut under_way: Vec<_> = in_time.map(|&(peer, _)| Shard::of(peer, depth)).collect();
        let is_among = |shards: &[Shard], id| shards.iter().any(|shard| shard.contains(id));
        self.leads.retain(|lead| {
            if is_among(&self.read, lead.id) || self.asked.contains(&lead.id) {
                return false;
            }
            let must_wait = under_way.len() >= ASKED_AT_ONCE || is_among(&under_way, lead.id);
            if !must_wait {
                under_way.push(Shard::of(lead.id, depth));
                self.asked.insert(lead.id);
                self.awaited.push((lead.id, Some(now + table.answer_timeout(lead.id))));
                actions.send(lead, Message::Sync { scope: Scope::Shard, known: AdvertFilter::default() });
            }
            must_wait
        });
        if !under_way.is_empty() || !self.lookups.is_empty() {
            return;
        }
        let is_read = |half: Shard| self.read.iter().any(|shard| shard.covers(half));
        let Some(unread) = Shard::all(depth).find(|shard| !shard.halves().into_iter().all(is_read)) else {
            return self.finish(now);
        };
        self.read.push(unread);
        // Its peers write under the keys of the depth that they believe in.
        let depths = BTreeSet::from_iter(unread.halves().into_iter().chain([unread, unread.parent()]));
        self.lookups.extend(depths.into_iter().flat_map(|shard| DhtKey::all(shard, self.blocks)));
        self.in_dht = unread;
        self.lookups.iter().for_each(|&key| actions.push(Action::Lookup(key)));
    }

    /// Keeps a member of `shard`. Any other peer is a lead.
    fn take(&mut self, shard: Shard, advert: Arc<Advert>) {
        let id = advert.contact.id;
        if advert.model != self.model || !advert.is_sane(self.blocks) {
            return;
        }
        if !shard.contains(id) {
            self.leads.extend(self.uses_gossip.then(|| advert.contact.clone()));
            self.leads.truncate(MOST_LEADS);
        } else if self.found.get(&id).is_none_or(|known| known.version < advert.version) {
            self.found.insert(id, advert);
        }
    }

    fn finish(&mut self, now: Time) {
        (self.is_over, self.ends) = (true, Some(now + FRESH_FOR_EACH_PEER * self.found.len() as u32));
        self.awaited.clear();
    }
}
