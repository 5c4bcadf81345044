//! What the parts of a member work on.

use super::own_advert::OwnAdvert;
use crate::membership::actions::Actions;
use crate::membership::table::Membership;
use crate::random::{Mechanism, Streams};
use crate::{Contact, Message, NodeId, Scope, Time};

pub(in crate::membership) struct Local {
    pub(super) id: NodeId,
    pub(super) blocks: u16,
    pub(super) bootstrap: Vec<Contact>,
    pub(super) own: OwnAdvert,
    pub table: Membership,
    pub(super) actions: Actions,
    pub(super) random: Streams,
}

impl Local {
    /// Sends a ping that carries this peer's advert.
    pub(super) fn introduce(&mut self, now: Time, to: &Contact) {
        let advert = Some(self.own.published().clone());
        self.actions.send(to, Message::Ping { stamp: now.as_nanos(), advert });
    }

    pub(super) fn sync(&mut self, now: Time, to: &Contact, scope: Scope) {
        let known = self.table.filter(
            now,
            scope.blocks(),
            Some(self.own.published()),
            self.random.of(Mechanism::SyncFilters),
        );
        self.actions.send(to, Message::Sync { scope, known });
    }
}
