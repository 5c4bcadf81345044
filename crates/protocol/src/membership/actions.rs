//! What membership asks its owner to do.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::{Address, Advert, Contact, DhtKey, Message, NodeId, Output, Time};

/// The variants mean the same as those of [`Output`](crate::Output).
#[derive(Debug)]
pub(crate) enum Action {
    Send { to: NodeId, address: Option<Address>, message: Message },
    Announce { dht_key: DhtKey, advert: Arc<Advert> },
    Lookup(DhtKey),
}

/// The queue of actions. Its owner empties it after every input.
#[derive(Default)]
pub(super) struct Actions(VecDeque<Action>);

impl Actions {
    pub fn push(&mut self, action: Action) {
        self.0.push_back(action);
    }

    pub fn pop(&mut self) -> Option<Action> {
        self.0.pop_front()
    }

    /// Sends to a peer, which is dialed if need be.
    pub fn send(&mut self, to: &Contact, message: Message) {
        self.push(Action::Send { to: to.id, address: Some(to.address.clone()), message });
    }

    /// Sends over a connection that is already open.
    pub fn reply(&mut self, to: NodeId, message: Message) {
        self.push(Action::Send { to, address: None, message });
    }

    /// Sends a ping that does not introduce its sender.
    pub fn ping(&mut self, now: Time, to: &Contact) {
        self.send(to, Message::Ping { stamp: now.as_nanos(), advert: None });
    }
}

impl<E> From<Action> for Output<E> {
    fn from(action: Action) -> Output<E> {
        match action {
            Action::Send { to, address, message } => Output::Send { to, address, message },
            Action::Announce { dht_key, advert } => Output::Announce { dht_key, advert },
            Action::Lookup(dht_key) => Output::Lookup(dht_key),
        }
    }
}
