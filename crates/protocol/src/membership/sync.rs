//! How a peer answers those who ask whom it knows.

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::shard_contacts::CONTACTS_PER_SHARD;
use crate::peer::Own;
use crate::*;

/// A referral names the peer to ask, and one to spare.
const REFERRED: usize = 2;
/// After about so many referrals it asks for other peers to name, or its callers would all land on the same few.
const REFERRALS_A_VISIT: u32 = 3;
/// An answer has signposts to this many other shards at most.
const FAR_SIGNPOSTS: usize = 16;
/// Another shard is told of this many holders at most, those that serve first.
const MOST_LENT: usize = 96;

impl Own {
    pub(crate) fn on_survey(&mut self, now: Time, from: NodeId, scope: Scope) {
        let is_foreign = !self.membership.shard().contains(from);
        if is_foreign && matches!(scope, Scope::Home { .. }) && self.refer(now, from) {
            return;
        }
        let mut news = vec![self.news()];
        let cursor = match scope {
            Scope::Home { since } | Scope::Shard { since } => {
                news.extend(self.membership.changes(now, since, None));
                Some(self.membership.cursor())
            }
            Scope::Blocks(span) if is_foreign => {
                news.extend(self.lend(now, span));
                None
            }
            Scope::Blocks(span) => {
                news.extend(self.membership.changes(now, 0, Some(span)));
                None
            }
        };
        let depth = self.membership.shard().depth();
        if !matches!(scope, Scope::Shard { since: 1.. }) {
            let signposts = self.membership.shard_contacts.one_of_each(now, depth, &mut self.rng);
            news.extend(signposts.into_iter().take(FAR_SIGNPOSTS));
        }
        self.outbox.reply(now, from, Message::SyncReply { depth, cursor, entries: news });
    }

    /// Sends a stranger on towards its own shard. False if it knows no way there.
    fn refer(&mut self, now: Time, from: NodeId) -> bool {
        let depth = self.membership.shard().depth();
        let mut news =
            self.membership.shard_contacts.nearest(now, from, self.advert.contact.id, depth, &mut self.rng);
        news.truncate(REFERRED);
        let Some(first) = news.first() else { return false };
        if self.rng.random_ratio(1, REFERRALS_A_VISIT) {
            self.outbox.send(now, &first.advert.contact, Message::Sync(Scope::Blocks(Span::EMPTY)));
        }
        self.outbox.reply(now, from, Message::Redirect { depth, entries: news });
        true
    }

    /// Holders of `span`, and signposts to this shard.
    fn lend(&mut self, now: Time, span: Span) -> Vec<GossipEntry> {
        let mut news: Vec<GossipEntry> = self.membership.changes(now, 0, Some(span)).collect();
        news.shuffle(&mut self.rng);
        news.sort_by_key(|news| (news.silent, news.advert.state != PeerState::Serving));
        news.truncate(MOST_LENT);
        let serving = self.membership.entries().filter(|entry| entry.is_serving());
        news.extend(
            serving.sample(&mut self.rng, CONTACTS_PER_SHARD).into_iter().map(|entry| entry.news(now)),
        );
        news
    }
}
