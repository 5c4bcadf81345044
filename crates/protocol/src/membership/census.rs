//! Looking at the whole swarm, for a user who wants to see it.
//!
//! The DHT keeps a dead peer's last advert, which gossip may never have carried. So a peer that is known only from
//! there is asked whether it lives.

use std::time::Duration;

use crate::client::Shared;
use crate::{Contact, Time};

/// For a dial and an answer from across the world.
const ANSWER_WAIT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Census {
    Over,
    Reading,
    /// Until then at most.
    Checking(Time),
}

impl Census {
    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        if *self == Census::Over || *self == Census::Reading && shared.discovery.is_busy() {
            return;
        }
        let unconfirmed: Vec<Contact> = shared.membership.only_read().cloned().collect();
        match *self {
            Census::Checking(due) if now >= due || unconfirmed.is_empty() => {
                unconfirmed.iter().for_each(|contact| _ = shared.membership.silence(contact.id));
                *self = Census::Over;
            }
            Census::Reading if unconfirmed.is_empty() => *self = Census::Over,
            Census::Reading => {
                unconfirmed.iter().for_each(|contact| shared.ping(now, contact));
                *self = Census::Checking(now + ANSWER_WAIT);
            }
            _ => {}
        }
    }

    pub fn wake(self) -> Option<Time> {
        if let Census::Checking(due) = self { Some(due) } else { None }
    }
}
