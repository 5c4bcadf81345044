//! What a client knows of one hop.

use std::sync::Arc;
use std::time::Duration;

use super::shown::Unshown;
use super::stripe::Stripe;
use crate::client::{LATELY, Shared};
use crate::feed::Feed;
use crate::membership::Membership;
use crate::*;

/// Leaves time for a second repair, should the first's peer die.
const LONGEST_REPLAY_LAG: Duration = Duration::from_millis(1500);

pub(super) struct Hop {
    pub key: HopKey,
    /// Its peer's advert when it was opened.
    pub advert: Arc<Advert>,
    pub span: Span,
    pub role: Role,
    /// When it took that role.
    pub since: Time,
    pub claim: Claim,
    /// How many sessions lost the same peer, if it replaces one.
    pub herd: u16,
    pub is_granted: bool,
    /// `None` once it has been in a route that the user was shown.
    pub unshown: Option<Unshown>,
    /// It has been cut back, and its peer may not know its new key yet.
    pub cut: Option<Cut>,
    /// It has been seen to have caught up with the chain.
    pub is_filled: bool,
    /// As a standby, it has been seen to have nearly all its inputs.
    pub is_warm: bool,
    /// As a standby, it copies to the client what it passes on.
    pub is_saved_ahead: bool,
    /// It is filling after a rest.
    pub is_home: bool,
    /// Once retired: the stretch of the new chain that it and its neighbours could stand by for.
    pub may_stand_by: Option<Span>,
    /// Inputs that it has said it has.
    pub received: u32,
    /// Positions that it has said it has computed.
    pub computed: u32,
    /// Who feeds it.
    pub inlet: Inlet,
    pub stripe: Stripe,
    /// The inputs that the client sends it.
    pub feed: Feed,
    /// The stream of its outputs to the client.
    pub copy: Option<Stream>,
    /// A position, and the input hash that it reported there, which the client cannot check yet.
    pub unchecked: Option<(u32, u64)>,
    /// Until then the client feeds it, because its neighbour could not. That has happened so many times.
    pub bypass: (Time, u32),
    pub asked: Option<Asked>,
    /// When it last said how it is.
    pub answered: Option<Time>,
    /// How long that answer took.
    pub took: Duration,
    /// Since when it has owed an answer.
    pub owes_since: Option<Time>,
    /// Its connection broke, and nothing has been heard from it since.
    pub was_lost: bool,
}

/// What a hop is to its session. A *detour* is a row of hops beside the chain, from one of its boundaries to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// In the chain.
    Main,
    /// In a detour through these blocks that is kept ready in case the chain breaks there.
    Standby(Span),
    /// In a detour through these blocks that the chain will take once it has caught up.
    Filling(Span),
    /// It was in the chain and went quiet. It stays wired, so if it wakes it races its replacement.
    Suspect,
    /// It was in the chain, and serves on until its replacement surely does.
    Retired,
    /// It was in the chain until its peer froze or turned slow, and waits for that to pass.
    Resting,
}

impl Role {
    /// The blocks of its detour.
    pub fn detour(self) -> Option<Span> {
        match self {
            Role::Standby(span) | Role::Filling(span) => Some(span),
            _ => None,
        }
    }

    pub fn is_former(self) -> bool {
        matches!(self, Role::Suspect | Role::Retired | Role::Resting)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Inlet {
    Nobody,
    Client,
    /// The hop of this epoch.
    Hop {
        epoch: u32,
        stream: Stream,
        /// A position that it says it has sent up to, and when it said so.
        sent: Option<(u32, Time)>,
    },
}

/// One run of an outlet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Stream {
    pub serial: u32,
    pub from: u32,
}

/// The last order that a hop was sent, and how things stood then.
pub(super) struct Asked {
    pub serial: u32,
    pub at: Time,
    pub duty: Duty,
    pub fed: u32,
    pub confirmed: u32,
}

impl Hop {
    pub fn new(now: Time, key: HopKey, advert: Arc<Advert>, span: Span, role: Role, claim: Claim) -> Hop {
        Hop {
            key,
            span,
            role,
            since: now,
            claim,
            herd: 0,
            is_granted: false,
            unshown: Some(Unshown::default()),
            cut: None,
            is_filled: false,
            is_warm: false,
            is_home: false,
            is_saved_ahead: false,
            may_stand_by: None,
            received: 0,
            computed: 0,
            inlet: Inlet::Nobody,
            feed: Feed { until: 0, ..Feed::new(0, Urgency::Lazy, advert.link.down_mbit) },
            stripe: Stripe::default(),
            copy: None,
            unchecked: None,
            bypass: (Time::ZERO, 0),
            asked: None,
            answered: None,
            took: Duration::ZERO,
            owes_since: None,
            was_lost: false,
            advert,
        }
    }

    /// A peer that is reached through a host may have moved to another.
    pub fn follow(&mut self, membership: &Membership) {
        if self.advert.circuit.is_some()
            && let Some(entry) =
                membership.get(self.peer()).filter(|entry| entry.advert.contact != self.advert.contact)
        {
            self.advert = entry.advert.clone();
        }
    }

    pub fn peer(&self) -> NodeId {
        self.advert.contact.id
    }

    /// What its peer now says of itself.
    pub fn latest_advert<'a>(&'a self, shared: &'a Shared) -> &'a Advert {
        shared.membership.get(self.peer()).map_or(&self.advert, |entry| &entry.advert)
    }

    pub fn is_main(&self) -> bool {
        self.role == Role::Main
    }

    /// Whether the client saves its outputs.
    pub fn is_saved(&self) -> bool {
        self.is_main()
            || self.is_saved_ahead && self.role.detour().is_some_and(|detour| self.span.end < detour.end)
    }

    /// Whether it is part of a move that the session could do without.
    pub fn is_improvement(&self) -> bool {
        matches!(self.role, Role::Filling(_)) && self.claim != Claim::Repair && !self.is_home
    }

    /// Whether it is part of a repair, and is not known to have begun its replay.
    pub fn is_unused_repair(&self) -> bool {
        self.is_main() && self.claim == Claim::Repair && !self.is_filled && self.received == 0
    }

    /// Whether it has said how it is as recently as a hop of a waiting session does.
    pub fn has_answered_lately(&self, now: Time) -> bool {
        self.answered.is_some_and(|at| now - at < LATELY)
    }

    /// How much later than usual its next answer may be. Questions wait behind its own replay, in a line that may grow.
    pub fn replay_lag(&self) -> Duration {
        if self.is_filled || self.received == 0 {
            Duration::ZERO
        } else {
            (2 * self.took).min(LONGEST_REPLAY_LAG)
        }
    }

    pub fn take_role(&mut self, now: Time, role: Role) {
        (self.role, self.since) = (role, now);
    }

    /// What `feeder` needs to write to it.
    pub fn target(&self, shared: &Shared, feeder: &Hop) -> Target {
        let pass = shared.seal.of_hop(self.key).pass(feeder.peer());
        Target { contact: self.advert.contact.clone(), key: self.key, pass }
    }

    pub fn close(self, now: Time, shared: &mut Shared) {
        if !self.was_lost {
            shared.outbox.send(now, &self.advert.contact, Message::Close(self.key));
        }
    }
}
