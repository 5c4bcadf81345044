//! What a client knows of one hop.

use std::sync::Arc;

use crate::client::Shared;
use crate::feed::Feed;
use crate::*;

pub(super) struct Hop {
    pub key: HopKey,
    pub card: Arc<Card>,
    pub span: Span,
    pub is_granted: bool,
    /// The inputs that the client has sent it.
    pub feed: Feed,
    /// The outputs that it is to send the client.
    pub outlet: Outlet,
    /// The last order sent, and when.
    pub ordered: Option<(Order, Time)>,
    /// Since when it has owed an answer.
    pub owes_since: Option<Time>,
    /// How many inputs had been sent before the last order.
    pub fed_before_order: u32,
    /// Its connection broke, and nothing has been heard from it since.
    pub was_lost: bool,
}

impl Hop {
    pub fn new(key: HopKey, card: Arc<Card>, span: Span, outputs_wanted_from: u32) -> Hop {
        Hop {
            key,
            card,
            span,
            is_granted: false,
            feed: Feed { next: 0 },
            outlet: Outlet { serial: 0, from: outputs_wanted_from },
            ordered: None,
            owes_since: None,
            fed_before_order: 0,
            was_lost: false,
        }
    }

    pub fn peer(&self) -> NodeId {
        self.card.contact.id
    }

    pub fn close(self, now: Time, shared: &mut Shared) {
        if !self.was_lost {
            shared.outbox.send(now, &self.card.contact, Message::Close(self.key));
        }
    }
}
