//! What all parts of a peer share: its advert, its membership table, and the way out.

use std::sync::Arc;

use crate::membership::Member;
use crate::outbox::Outbox;
use crate::*;

pub(crate) struct Own {
    pub config: PeerConfig,
    /// A copy of the member's.
    pub advert: Arc<Advert>,
    pub membership: Member,
    pub outbox: Outbox<PeerEvent>,
}

impl Own {
    pub fn new(now: Time, config: PeerConfig) -> Own {
        let (membership, outbox) = (Member::new(now, &config), Outbox::new(&config.node));
        Own { advert: membership.advert().clone(), membership, outbox, config }
    }

    /// Issues a new version of its advert.
    pub fn revise(&mut self, now: Time, change: impl FnOnce(&mut Advert)) {
        self.membership.update(now, change);
        self.flush(now);
    }

    /// Takes over what the member has done.
    pub fn flush(&mut self, now: Time) {
        self.advert.clone_from(self.membership.advert());
        while let Some(action) = self.membership.poll_action() {
            self.outbox.carry_out(now, action);
        }
    }
}
