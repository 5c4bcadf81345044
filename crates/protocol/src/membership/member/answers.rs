//! How a peer answers a sync.

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::local::Local;
use crate::membership::shard_contacts::CONTACTS_PER_SHARD;
use crate::membership::table::Entry;
use crate::random::Mechanism;
use crate::{AdvertFilter, Message, NodeId, Scope, Span, Time};

/// A redirect names the peer to ask, and one to spare.
const REDIRECT_CONTACTS: usize = 2;
/// After about this many redirects a peer asks for other contacts to name, or its callers would all land on the same few.
const REDIRECTS_PER_VISIT: u32 = 3;
/// An answer has contacts in at most this many other shards.
const MAX_SHARDS_NAMED: usize = 16;
/// A node of another shard is told of at most this many holders.
const MAX_HOLDERS_SHARED: usize = 96;

/// Answers with the entries in `scope` that are not in `known`.
pub(super) fn answer_sync(now: Time, local: &mut Local, from: NodeId, scope: Scope, known: &AdvertFilter) {
    let is_outsider = !local.table.shard().contains(from);
    if is_outsider && scope == Scope::Home && redirect(now, local, from) {
        return;
    }
    let (own, table, rng) = (&local.own, &local.table, local.random.of(Mechanism::SyncAnswers));
    let is_in_scope = |entry: &&Entry| scope.blocks().is_none_or(|span| span.overlaps(entry.advert.span));
    let mut chosen: Vec<&Entry> = table.entries().filter(is_in_scope).collect();
    let mut entries = Vec::new();
    if is_outsider && scope.blocks().is_some() {
        // The asker has picked a near peer if it could, and these are near that.
        let distance = |entry: &Entry| table.round_trip(entry.advert.contact.id);
        chosen.shuffle(rng);
        chosen.sort_by_cached_key(|entry| (!entry.is_serving(), distance(entry)));
        chosen.truncate(MAX_HOLDERS_SHARED);

        // Contacts in this shard: half of them near, and half anywhere.
        let mut contacts =
            table.entries().filter(|entry| entry.is_serving()).sample(rng, 4 * CONTACTS_PER_SHARD);
        contacts.shuffle(rng);
        let anywhere = contacts.len().min(CONTACTS_PER_SHARD / 2);
        contacts[anywhere..].sort_by_key(|entry| distance(entry));
        entries.extend(contacts.iter().take(CONTACTS_PER_SHARD).map(|entry| entry.to_gossip(now)));
    }
    if is_outsider || !known.has(own.published()) {
        entries.insert(0, own.to_gossip(now));
    }
    entries.extend(chosen.into_iter().filter(|entry| !entry.is_in(known)).map(|entry| entry.to_gossip(now)));

    let depth = table.shard().depth();
    // A gossip partner visits the other shards by itself.
    if scope != Scope::Shard || known.is_empty() {
        let contacts = table.contact_per_shard(rng).into_iter().take(MAX_SHARDS_NAMED);
        entries.extend(contacts.map(|contact| contact.to_gossip(now)));
    }
    local.actions.reply(from, Message::SyncReply { depth, is_complete: scope.blocks().is_none(), entries });
}

/// Sends a node on towards its own shard. False if this peer knows no way there.
fn redirect(now: Time, local: &mut Local, from: NodeId) -> bool {
    let depth = local.table.shard().depth();
    let mut entries =
        local.table.shard_contacts.towards(now, from, local.id, depth, local.random.of(Mechanism::Shards));
    entries.truncate(REDIRECT_CONTACTS);
    let Some(first) = entries.first() else { return false };
    if local.random.of(Mechanism::Shards).random_ratio(1, REDIRECTS_PER_VISIT) {
        local.sync(now, &first.advert.contact, Scope::Blocks(Span::EMPTY));
    }
    local.actions.reply(from, Message::Redirect { depth, entries });
    true
}
