//! The known-answer test that an answer's sole holders take after its last token.
//!
//! A fault that begins after a holder's previous test would otherwise go unseen until the answer had ended normally. The session's
//! replicas are closed meanwhile.

use std::sync::Arc;
use std::time::Duration;

use super::reputation;
use crate::client::shared::Shared;
use crate::limits::{LONGEST_REPAIR, RETRY_AFTER};
use crate::{Advert, Message, NodeId, Span, Time};

/// A peer answers after the batch that it is in, and a rest. A liar could pass as well as keep silent, so waiting longer would stop none.
const PATIENCE: Duration = LONGEST_REPAIR;

pub(in crate::client) struct LastTest {
    holders: Vec<(Arc<Advert>, Span)>,
    began: Time,
    ask_at: Time,
}

pub(in crate::client) enum Outcome {
    /// It should be looked at again by then.
    Open(Time),
    /// Each holder has passed, or has had its time.
    Passed,
    Failed(NodeId),
}

impl LastTest {
    /// Sets it to these `holders`, each with the blocks that it has served alone.
    pub(super) fn set(now: Time, shared: &mut Shared, holders: Vec<(Arc<Advert>, Span)>) -> LastTest {
        let mut test = LastTest { holders, began: now, ask_at: now };
        test.ask(now, shared);
        test
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) -> Outcome {
        for (advert, blocks) in &self.holders {
            reputation::judge_sole_holder(now, shared, advert.contact.id, *blocks);
            if shared.reputation.is_convicted(advert.contact.id) {
                return Outcome::Failed(advert.contact.id);
            }
        }
        let end = self.began + PATIENCE;
        if now >= end || self.awaited(shared).next().is_none() {
            return Outcome::Passed;
        }
        if now >= self.ask_at {
            self.ask(now, shared);
        }
        Outcome::Open(self.ask_at.min(end))
    }

    fn ask(&mut self, now: Time, shared: &mut Shared) {
        self.ask_at = now + RETRY_AFTER;
        for advert in Vec::from_iter(self.awaited(shared).cloned()) {
            shared.outbox.send(now, &advert.contact, Message::KnownAnswerTest { stamp: now.as_nanos() });
        }
    }

    /// A suspect is among them, since it may only be frozen or cut off.
    fn awaited(&self, shared: &Shared) -> impl Iterator<Item = &Arc<Advert>> {
        let holders = self.holders.iter().map(|it| &it.0);
        holders.filter(|it| !shared.reputation.has_answered_since(it.contact.id, self.began))
    }
}
