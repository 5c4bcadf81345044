//! Gossip between peers: push for speed, and pull for completeness.
//!
//! A peer has a few partners. It *pushes* to them and to its successor, within a tick, any change in who holds what, and they push it
//! on. It also *syncs* with one partner in turn, which brings changes of load and whatever the pushes missed.

use std::time::Duration;

use rand::RngExt;

use super::local::Local;
use crate::limits::{GOSSIP_PERIOD, GOSSIP_ROTATION_PERIOD, GOSSIP_SPREAD_TIME, GOSSIP_TIMEOUT};
use crate::random::Mechanism;
use crate::{Contact, GossipEntry, Message, NodeId, Scope, Time};

const PARTNERS: usize = 3;
/// A partner that does not answer is replaced by the nearest of this many random peers. If the peer's region has been
/// cut off, that one is likely to be on the same side of the cut.
const REPLACEMENT_CHOICES: usize = 16;
/// The bound on one push. Further changes travel by sync.
const MAX_PUSHED: usize = 256;
/// How much longer a newcomer's first sync may take than a later one.
const FIRST_SYNC_SLACK: Duration = Duration::from_secs(2);

pub(super) struct Gossip {
    /// Oldest first.
    partners: Vec<Partner>,
    turn: usize,
    /// The peers whose entries are to be pushed at the next tick.
    to_push: Vec<NodeId>,
    started: Time,
    last_reply: Option<Time>,
    next_sync: Time,
    next_rotation: Time,
}

struct Partner {
    contact: Contact,
    /// Set while a sync is unanswered.
    reply_due: Option<Time>,
}

impl Gossip {
    /// Starts with the bootstrap nodes as partners.
    pub fn join(now: Time, local: &mut Local) -> Gossip {
        let mut gossip = Gossip {
            partners: Vec::new(),
            turn: 0,
            to_push: Vec::new(),
            started: now,
            last_reply: None,
            next_sync: now + GOSSIP_PERIOD,
            next_rotation: now + GOSSIP_ROTATION_PERIOD.mul_f32(local.random.of(Mechanism::Gossip).random()),
        };
        local.bootstrap.clone().into_iter().for_each(|node| gossip.add_partner(now, local, node));
        gossip
    }

    pub fn has_synced(&self) -> bool {
        self.last_reply.is_some()
    }

    /// Whether some partner has answered lately, or it is too early to tell.
    pub fn is_working(&self, now: Time) -> bool {
        now - self.last_reply.unwrap_or(self.started) < GOSSIP_TIMEOUT
    }

    pub fn is_partner(&self, id: NodeId) -> bool {
        self.partners.iter().any(|partner| partner.contact.id == id)
    }

    /// Queues the entry of `id`, which may be this peer, for the next push.
    pub fn push(&mut self, id: NodeId) {
        if self.to_push.len() < MAX_PUSHED && !self.to_push.contains(&id) {
            self.to_push.push(id);
        }
    }

    pub fn on_reply(&mut self, now: Time, from: NodeId) {
        self.last_reply = Some(now);
        self.partners
            .iter_mut()
            .filter(|partner| partner.contact.id == from)
            .for_each(|it| it.reply_due = None);
    }

    /// Replaces a partner of another shard by the peer that it names. Each step must lead nearer to this peer's own
    /// shard, so that nobody can send it round in circles.
    pub fn on_redirect(&mut self, now: Time, local: &mut Local, from: NodeId, next: Option<&Contact>) {
        self.partners.retain(|partner| partner.contact.id != from);
        if let Some(next) = next.filter(|next| next.id != local.id && next.id.is_nearer_to(local.id, from)) {
            self.add_partner(now, local, next.clone());
        }
    }

    pub fn on_new_shard(&mut self, local: &Local) {
        self.partners.retain(|partner| local.table.shard().contains(partner.contact.id));
    }

    /// Makes a partner of a peer that was lost and answers again. After a cut, this joins the two sides' gossip.
    pub fn adopt(&mut self, now: Time, local: &mut Local, contact: Contact) {
        // A lost bootstrap node has restarted, or the cut has outlasted all adverts. Either way it knows nobody here.
        if local.bootstrap.iter().any(|node| node.id == contact.id)
            && local.table.shard().contains(contact.id)
        {
            let live = local.table.entries().filter(|entry| entry.is_live());
            let entries = live.take(MAX_PUSHED).map(|entry| entry.to_gossip(now)).collect();
            local.actions.send(&contact, Message::Gossip(entries));
        }
        if self.partners.len() >= PARTNERS && !self.is_partner(contact.id) {
            self.partners.remove(0);
        }
        self.add_partner(now, local, contact);
    }

    /// `late` is how much later than planned this tick runs.
    pub fn tick(&mut self, now: Time, late: Duration, local: &mut Local, successor: Option<&Contact>) {
        self.partners.iter_mut().flat_map(|partner| &mut partner.reply_due).for_each(|due| *due += late);
        if now >= self.next_sync {
            self.sync_round(now, local);
        }
        if !self.to_push.is_empty() && !self.partners.is_empty() {
            let entry_of = |id| {
                if id == local.id {
                    Some(local.own.to_gossip(now))
                } else {
                    Some(local.table.get(id)?.to_gossip(now))
                }
            };
            let entries: Vec<GossipEntry> = self.to_push.drain(..).filter_map(entry_of).collect();
            // Some peers are nobody's partner, but every peer is somebody's successor. It takes the oldest partner's turn.
            let successor = successor.filter(|successor| !self.is_partner(successor.id));
            let skipped = usize::from(successor.is_some() && self.partners.len() >= PARTNERS);
            for contact in self.partners[skipped..].iter().map(|partner| &partner.contact).chain(successor) {
                local.actions.send(contact, Message::Gossip(entries.clone()));
            }
        }
    }

    /// Replaces the partners that are silent or old, and syncs with the next in turn.
    pub fn sync_round(&mut self, now: Time, local: &mut Local) {
        self.next_sync = now + GOSSIP_PERIOD + 2 * local.table.lag;
        let silent =
            self.partners.extract_if(.., |partner| partner.reply_due.is_some_and(|due| due <= now)).count();
        if now >= self.next_rotation && self.has_synced() {
            self.next_rotation = now + GOSSIP_ROTATION_PERIOD;
            self.partners.drain(..usize::from(self.partners.len() >= PARTNERS));
        }
        let kept = self.partners.len();
        for nth in 0..PARTNERS.saturating_sub(kept) {
            let choices = if nth < silent { REPLACEMENT_CHOICES } else { 1 };
            let is_new = |contact: &Contact| !self.is_partner(contact.id);
            let member = local.table.near_member(
                choices,
                |advert| is_new(&advert.contact),
                local.random.of(Mechanism::Gossip),
            );
            let bootstrap = || local.bootstrap.iter().find(|node| is_new(node));
            let Some(contact) = member.map(|advert| &advert.contact).or_else(bootstrap).cloned() else {
                break;
            };
            self.add_partner(now, local, contact);
        }
        if kept > 0 {
            self.turn += 1;
            self.sync(now, local, self.turn % kept);
        }
    }

    fn add_partner(&mut self, now: Time, local: &mut Local, contact: Contact) {
        if !self.is_partner(contact.id) {
            local.actions.send(&contact, Message::Gossip(vec![local.own.to_gossip(now)]));
            self.partners.push(Partner { contact, reply_due: None });
            self.sync(now, local, self.partners.len() - 1);
        }
    }

    fn sync(&mut self, now: Time, local: &mut Local, index: usize) {
        // A newcomer that has not been led to its own shard in time joins through any, since its own may have died out.
        let wants_their_shard = match self.last_reply {
            None => now - self.started >= GOSSIP_SPREAD_TIME - GOSSIP_PERIOD,
            Some(_) => local.table.shard().contains(self.partners[index].contact.id),
        };
        // A first reply is a whole table, and a bootstrap node may have many newcomers to answer.
        let extra = if self.has_synced() { Duration::ZERO } else { FIRST_SYNC_SLACK };
        let partner = &mut self.partners[index];
        partner.reply_due.get_or_insert(now + local.table.answer_timeout(partner.contact.id) + extra);
        local.sync(now, &partner.contact, if wants_their_shard { Scope::Shard } else { Scope::Home });
    }
}
