//! How a peer keeps its view fresher than the DHT can.
//!
//! It surveys a few partners in turn, and pushes to them at once any news of who holds what. It watches the
//! peers whose ids follow its own, so that a silent one is soon known to all. The DHT, read now and then,
//! joins up parts of the swarm that have lost sight of each other.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::peer::Own;
use crate::*;

const PARTNERS: usize = 3;
const SURVEY_EVERY: Duration = Duration::from_millis(1500);
/// How many peers each one watches, and so by how many it is watched.
const WATCHED: usize = 2;
const WATCH_EVERY: Duration = Duration::from_secs(2);
/// A rumour of silence costs its subject traffic, so it is started less readily than a repair.
const WATCH_SLACK: Duration = Duration::from_secs(1);
/// How often it swaps a partner and tries a lost peer again. After a cut heals, this mends the gossip.
const MINGLE_EVERY: Duration = Duration::from_secs(20);
const READ_DHT_EVERY: Duration = Duration::from_secs(300);
/// A newcomer that has not reached its own shard by then joins through any, since its own may have died out.
const HOMELESS_AFTER: Duration = Duration::from_secs(4);
/// How many holders on each side a new holder greets. The rest hear of it from them.
const GREETED: usize = 4;
/// Further news waits for a survey.
const MOST_PUSHED: usize = 256;

pub(crate) struct Gossip {
    partners: Vec<Partner>,
    turn: usize,
    stage: Stage,
    /// The peers of which there is news to push.
    pending: Vec<NodeId>,
    /// Greetings not yet answered, and when each is overdue.
    probes: Vec<(NodeId, Time)>,
    next_survey: Time,
    next_watch: Time,
    next_mingle: Time,
    next_read: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// It follows referrals to its own shard until then.
    Joining(Time),
    Joined,
}

struct Partner {
    contact: Contact,
    cursor: u64,
    owes_answer: bool,
}

impl Gossip {
    /// Asks the bootstrap nodes whom they know.
    pub fn join(now: Time, own: &mut Own) -> Gossip {
        let partners = own.config.node.bootstrap.iter().cloned().map(Partner::new).collect();
        let stage = if own.config.node.bootstrap.is_empty() {
            Stage::Joined
        } else {
            Stage::Joining(now + HOMELESS_AFTER)
        };
        let mut gossip = Gossip {
            partners,
            turn: 0,
            stage,
            pending: vec![own.advert.contact.id],
            probes: Vec::new(),
            next_survey: now + SURVEY_EVERY,
            next_watch: now + WATCH_EVERY,
            next_mingle: now + MINGLE_EVERY.mul_f32(own.rng.random()),
            next_read: now + READ_DHT_EVERY.mul_f32(own.rng.random()),
        };
        gossip.partners.iter_mut().for_each(|partner| partner.survey(now, own, stage));
        gossip
    }

    /// Whether it has seen the swarm.
    pub fn has_joined(&self) -> bool {
        self.stage == Stage::Joined
    }

    /// Pushes what is known of this peer at the next tick.
    pub fn spread(&mut self, id: NodeId) {
        if self.pending.len() < MOST_PUSHED && !self.pending.contains(&id) {
            self.pending.push(id);
        }
    }

    pub fn is_partner(&self, id: NodeId) -> bool {
        self.partners.iter().any(|partner| partner.contact.id == id)
    }

    /// Takes the peer that a partner of another shard names in its place.
    pub fn on_referred(&mut self, now: Time, own: &mut Own, from: NodeId, next: Option<Contact>) {
        self.partners.retain(|partner| partner.contact.id != from);
        let me = own.advert.contact.id;
        // Each step must lead nearer, so that nobody can send it round in circles.
        let is_nearer = |next: &Contact| next.id != me && next.id.is_nearer_to(me, from);
        if let Some(contact) = next.filter(|next| is_nearer(next) && !self.is_partner(next.id)) {
            let mut partner = Partner::new(contact);
            partner.survey(now, own, self.stage);
            self.partners.push(partner);
        }
    }

    /// Its partners may be outside it, or have told of peers that it did not keep then.
    pub fn on_new_shard(&mut self, own: &Own) {
        self.partners.retain(|partner| own.membership.shard().contains(partner.contact.id));
        self.partners.iter_mut().for_each(|partner| partner.cursor = 0);
    }

    /// True if this partner has answered before.
    pub fn on_surveyed(&mut self, from: NodeId, cursor: u64) -> bool {
        let Some(partner) = self.partners.iter_mut().find(|partner| partner.contact.id == from) else {
            return false;
        };
        self.stage = Stage::Joined;
        partner.owes_answer = false;
        std::mem::replace(&mut partner.cursor, cursor) > 0
    }

    pub fn on_answer(&mut self, from: NodeId) {
        self.probes.retain(|&(id, _)| id != from);
    }

    /// A broken connection may be only that, so the peer gets one more dial.
    pub fn on_lost(&mut self, now: Time, own: &mut Own, id: NodeId) {
        own.membership.shard_contacts.forget(id);
        if let Some(entry) = own.membership.get(id).filter(|entry| !entry.silent) {
            self.probe(now, own, &entry.advert.contact.clone());
        }
    }

    /// Forgets who owes an answer, after this peer was not listening.
    pub fn excuse(&mut self) {
        self.probes.clear();
        self.partners.iter_mut().for_each(|partner| partner.owes_answer = false);
    }

    /// Tells the holders of the blocks on either side, whose clients may be stalled for want of this peer.
    pub fn greet_neighbours(&mut self, now: Time, own: &mut Own) {
        if own.membership.shard() != Shard::ALL {
            own.ping_other_shard(now);
        }
        let span = own.advert.span;
        for block in [span.start.wrapping_sub(1), span.end] {
            let holders = own.membership.live().filter(|advert| advert.span.contains(block));
            for contact in holders.map(|advert| advert.contact.clone()).sample(&mut own.rng, GREETED) {
                own.ping(now, &contact);
            }
        }
    }

    pub fn tick(&mut self, now: Time, own: &mut Own) {
        for (id, _) in self.probes.extract_if(.., |&mut (_, due)| due <= now).collect::<Vec<_>>() {
            if own.membership.silence(id) {
                self.spread(id);
            }
        }
        if now >= self.next_watch {
            self.next_watch = now + WATCH_EVERY;
            self.watch(now, own);
        }
        if now >= self.next_mingle {
            self.next_mingle = now + MINGLE_EVERY;
            self.mingle(now, own);
        }
        if now >= self.next_survey {
            self.next_survey = now + SURVEY_EVERY.mul_f32(own.membership.strain.thrift().sqrt());
            self.survey(now, own);
        }
        if now >= self.next_read {
            self.next_read = now + READ_DHT_EVERY;
            let dht_key =
                DhtKey::all(own.membership.shard(), own.config.node.model.blocks).choose(&mut own.rng);
            dht_key.into_iter().for_each(|dht_key| own.outbox.push(Output::Lookup(dht_key)));
        }
        self.push(now, own);
    }

    fn probe(&mut self, now: Time, own: &mut Own, contact: &Contact) {
        if self.probes.iter().all(|&(id, _)| id != contact.id) {
            self.probes.push((contact.id, now + own.membership.patience(contact.id) + WATCH_SLACK));
            own.ping(now, contact);
        }
    }

    /// Greets the peers that follow this one, and the silent ones among them, which may be back.
    fn watch(&mut self, now: Time, own: &mut Own) {
        let me = own.advert.contact.id.short();
        let followers = || {
            own.membership
                .entries_of(own.membership.shard())
                .map(|(id, entry)| (id.short().wrapping_sub(me), entry))
        };
        let mut reach = [u64::MAX; WATCHED];
        for (distance, entry) in followers() {
            if distance < reach[WATCHED - 1] && !entry.silent && entry.advert.state != PeerState::Gone {
                reach[WATCHED - 1] = distance;
                reach.sort_unstable();
            }
        }
        let within = followers().filter(|(distance, entry)| {
            *distance <= reach[WATCHED - 1] && entry.advert.state != PeerState::Gone
        });
        for contact in within.map(|(_, entry)| entry.advert.contact.clone()).sample(&mut own.rng, 2 * WATCHED)
        {
            self.probe(now, own, &contact);
        }
    }

    fn mingle(&mut self, now: Time, own: &mut Own) {
        if self.has_joined() && self.partners.len() >= PARTNERS {
            self.partners.remove(0);
        }
        // A bootstrap node that came back knows nobody until it is greeted.
        let lost = own
            .config
            .node
            .bootstrap
            .iter()
            .filter(|node| own.membership.get(node.id).is_none_or(|e| e.silent));
        let (lost, shard) = (lost.choose(&mut own.rng).cloned(), own.membership.shard());
        // One of another shard always seems lost, so all the shards together greet it as often as its own would.
        let is_turn = |node: &Contact| shard.contains(node.id) || own.rng.random_ratio(1, 1 << shard.depth());
        if let Some(contact) = lost.filter(is_turn) {
            own.ping(now, &contact);
        }
    }

    fn survey(&mut self, now: Time, own: &mut Own) {
        self.turn += 1;
        let turn = self.turn % PARTNERS.max(self.partners.len());
        if self.partners.get(turn).is_some_and(|partner| partner.owes_answer) {
            self.partners.remove(turn);
        }
        if turn < self.partners.len() {
            self.partners[turn].survey(now, own, self.stage);
        }
        while self.partners.len() < PARTNERS {
            let is_new =
                |contact: &&Contact| self.partners.iter().all(|partner| partner.contact.id != contact.id);
            let live =
                own.membership.members().map(|advert| &advert.contact).filter(is_new).choose(&mut own.rng);
            let bootstrap = || own.config.node.bootstrap.iter().find(is_new);
            let Some(contact) = live.or_else(bootstrap) else { break };
            let mut partner = Partner::new(contact.clone());
            partner.survey(now, own, self.stage);
            self.partners.push(partner);
        }
    }

    fn push(&mut self, now: Time, own: &mut Own) {
        if self.pending.is_empty() || !self.has_joined() {
            return;
        }
        let news_of = |id| own.membership.get(id).map_or_else(|| own.news(), |entry| entry.news(now));
        let news: Vec<GossipEntry> = self.pending.drain(..).map(news_of).collect();
        for partner in &self.partners {
            own.outbox.send(now, &partner.contact, Message::Gossip(news.clone()));
        }
    }
}

impl Partner {
    fn new(contact: Contact) -> Partner {
        Partner { contact, cursor: 0, owes_answer: false }
    }

    fn survey(&mut self, now: Time, own: &mut Own, stage: Stage) {
        self.owes_answer = true;
        let wants_its_shard = match stage {
            Stage::Joining(until) => now >= until,
            Stage::Joined => own.membership.shard().contains(self.contact.id),
        };
        let since = self.cursor;
        let scope = if wants_its_shard { Scope::Shard { since } } else { Scope::Home { since } };
        own.outbox.send(now, &self.contact, Message::Gossip(vec![own.news()]));
        own.outbox.send(now, &self.contact, Message::Sync(scope));
    }
}
