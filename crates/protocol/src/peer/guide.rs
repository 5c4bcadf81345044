//! How a peer answers those who ask whom it knows.

use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::Own;
use crate::view::SIGNPOSTS_A_CELL;
use crate::*;

/// A referral names the peer to ask, and one to spare.
const REFERRED: usize = 2;
/// After about so many referrals it asks for other peers to name, or its callers would all land on the same few.
const REFERRALS_A_VISIT: u32 = 3;
/// An answer has signposts to this many other cells at most.
const FAR_SIGNPOSTS: usize = 16;
/// Another cell is told of this many holders at most, those that serve first.
const MOST_LENT: usize = 96;

impl Own {
    pub(super) fn on_survey(&mut self, now: Time, from: NodeId, scope: Scope) {
        let is_foreign = !self.view.cell().contains(from);
        if is_foreign && matches!(scope, Scope::Home { .. }) && self.refer(now, from) {
            return;
        }
        let mut news = vec![self.news()];
        let cursor = match scope {
            Scope::Home { since } | Scope::Cell { since } => {
                news.extend(self.view.changes(now, since, None));
                Some(self.view.cursor())
            }
            Scope::Blocks(span) if is_foreign => {
                news.extend(self.lend(now, span));
                None
            }
            Scope::Blocks(span) => {
                news.extend(self.view.changes(now, 0, Some(span)));
                None
            }
        };
        let depth = self.view.cell().depth();
        if !matches!(scope, Scope::Cell { since: 1.. }) {
            let signposts = self.view.abroad.one_of_each(now, depth, &mut self.dice);
            news.extend(signposts.into_iter().take(FAR_SIGNPOSTS));
        }
        self.outbox.reply(now, from, Message::Surveyed { depth, cursor, news });
    }

    /// Sends a stranger on towards its own cell. False if it knows no way there.
    fn refer(&mut self, now: Time, from: NodeId) -> bool {
        let depth = self.view.cell().depth();
        let mut news = self.view.abroad.nearest(now, from, self.card.contact.id, depth, &mut self.dice);
        news.truncate(REFERRED);
        let Some(first) = news.first() else { return false };
        if self.dice.random_ratio(1, REFERRALS_A_VISIT) {
            self.outbox.send(now, &first.card.contact, Message::Survey(Scope::Blocks(Span::EMPTY)));
        }
        self.outbox.reply(now, from, Message::Referred { depth, news });
        true
    }

    /// Holders of `span`, and signposts to this cell.
    fn lend(&mut self, now: Time, span: Span) -> Vec<News> {
        let mut news: Vec<News> = self.view.changes(now, 0, Some(span)).collect();
        news.shuffle(&mut self.dice);
        news.sort_by_key(|news| (news.silent, news.card.state != PeerState::Serving));
        news.truncate(MOST_LENT);
        let serving = self.view.entries().filter(|entry| entry.is_serving());
        news.extend(
            serving.sample(&mut self.dice, SIGNPOSTS_A_CELL).into_iter().map(|entry| entry.news(now)),
        );
        news
    }
}
