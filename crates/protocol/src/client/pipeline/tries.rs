//! The peers that a session has turned to without getting a token through them, by machine.
//!
//! Identities are free, so one machine can offer a session a thousand holders, each of which costs it a time-out or a refusal.
//! What the first few did is therefore held against the rest, and holders elsewhere get their turn.

use std::time::Duration;

use crate::{Advert, NodeId, Span, Time};

/// So many tries at one machine are not held against it. It may run a peer for each of its GPUs, or be a relay.
const FREE_TRIES: usize = 2;
/// After one more, the machine rests for this long if there is any other. Each further try doubles that.
const FIRST_REST: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 4;
const MEMORY: Duration = Duration::from_secs(120);
/// Beyond this many, the oldest is forgotten.
const MOST_TRIES: usize = 256;

#[derive(Default)]
pub(super) struct Tries {
    tries: Vec<Try>,
}

struct Try {
    peer: NodeId,
    machine: u64,
    span: Span,
    at: Time,
}

impl Tries {
    /// Notes that the session opens a replica of `span` on a peer, and will wait for it.
    pub fn add(&mut self, now: Time, advert: &Advert, span: Span) {
        let peer = advert.contact.id;
        // Once it has been dialed, a peer could name any address.
        let earlier = self.tries.iter().find(|it| it.peer == peer && now - it.at < MEMORY);
        let machine = earlier.map_or_else(|| advert.contact.address.machine(), |it| it.machine);
        self.tries.retain(|it| it.peer != peer && now - it.at < MEMORY);
        self.tries.drain(..self.tries.len().saturating_sub(MOST_TRIES - 1));
        self.tries.push(Try { peer, machine, span, at: now });
    }

    /// Notes that a token has come through `peer`.
    pub fn forgive(&mut self, peer: NodeId) {
        self.tries.retain(|it| it.peer != peer);
    }

    /// Whether any machine has had more than its free tries. It is seldom so, and then no holder needs a closer look.
    pub fn show_a_crowd(&self) -> bool {
        let at = |machine| self.tries.iter().filter(|it| it.machine == machine).count();
        self.tries.iter().any(|it| at(it.machine) > FREE_TRIES)
    }

    /// Until when a holder is to be passed over for those at other machines, going by the tries for its blocks at its own.
    pub fn rest(&self, now: Time, advert: &Advert) -> Option<Time> {
        let machine = advert.contact.address.machine();
        let counts =
            |it: &&Try| it.machine == machine && it.span.overlaps(advert.span) && now - it.at < MEMORY;
        let doublings = self.tries.iter().filter(counts).count().checked_sub(FREE_TRIES + 1)? as u32;
        let last = self.tries.iter().rfind(counts)?;
        Some(last.at + FIRST_REST * 2_u32.pow(doublings.min(MOST_DOUBLINGS))).filter(|&end| now < end)
    }
}
