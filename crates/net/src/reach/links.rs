//! The direct connections that a node has made to relayed peers.
//!
//! No new one can be made once every relay is gone, so they are kept open. A relayed peer then passes circuits on over its own
//! links, and a node whose relay does not answer tries those *detours*.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use libp2p::swarm::ConnectionId;
use relay_protocol::{Contact, NodeId};
use rustc_hash::FxHashMap;

use crate::peer_name;

/// Beyond so many, the oldest is treated like any other connection.
const MOST_LINKS: usize = 8;
/// Well within the time after which the other side, or a router, takes a connection for idle.
const REFRESH_EVERY: Duration = Duration::from_secs(25);
/// By now a relayed peer would have found another relay, if there were one.
const WARN_AFTER: Duration = Duration::from_secs(5);
/// When more peers are out of reach, all are forgotten.
const MOST_UNREACHED: usize = 64;

#[derive(Default)]
pub struct Links {
    /// The oldest first.
    links: VecDeque<(ConnectionId, Contact)>,
    refreshed: Option<Instant>,
    /// Since when each has had no way to it. `None` once the user has been told.
    unreached: FxHashMap<NodeId, Option<Instant>>,
}

impl Links {
    pub fn add(&mut self, connection: ConnectionId, peer: Contact) {
        self.links.push_back((connection, peer));
        self.links.drain(..self.links.len().saturating_sub(MOST_LINKS));
    }

    pub fn remove(&mut self, connection: ConnectionId) {
        self.links.retain(|&(other, _)| other != connection);
    }

    pub fn peers(&self) -> impl Iterator<Item = &Contact> {
        self.links.iter().rev().map(|(_, peer)| peer)
    }

    /// Those that are to be sent something now.
    pub fn take_due(&mut self, now: Instant) -> Vec<ConnectionId> {
        if self.refreshed.is_some_and(|last| now - last < REFRESH_EVERY) {
            return Vec::new();
        }
        self.refreshed = Some(now);
        self.links.iter().map(|&(connection, _)| connection).collect()
    }

    pub fn on_reached(&mut self, peer: NodeId) {
        self.unreached.remove(&peer);
    }

    /// Neither its relay nor any detour has led to `peer`.
    pub fn on_unreached(&mut self, now: Instant, peer: NodeId) {
        if self.unreached.len() >= MOST_UNREACHED {
            self.unreached.clear();
        }
        let since = self.unreached.entry(peer).or_insert(Some(now));
        if since.take_if(|since| now - *since >= WARN_AFTER).is_some() {
            tracing::warn!(
                "no path is left to {}: it is behind a router, its relay does not answer, and no member that can be reached \
                 has a link to it. If it still runs, bring the relay back, or have any member forward a port",
                peer_name(peer)
            );
        }
    }
}
