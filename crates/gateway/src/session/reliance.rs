//! Which peers a result rests on, since no witness has confirmed their work.
//!
//! The swarm's client fails a session whose tokens rest on a peer that it convicts. But a request's earlier choices and the cached scores
//! outlast their sessions, and a stop string or a grammar ends a choice before the client is asked. So the gateway keeps count too.

use std::sync::{Mutex, MutexGuard};

use relay_protocol::{GenerateError, NodeId, SessionEvent, Span};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Beyond this, the one that was named first is forgotten.
const MOST_LIARS: usize = 4096;

/// When each peer was last named a liar, by any session of this gateway.
#[derive(Default)]
pub struct Liars(Mutex<FxHashMap<NodeId, Instant>>);

/// The peers that some results rest on, and from when.
#[derive(Clone, Default)]
pub struct Reliance(FxHashMap<NodeId, Instant>);

/// Follows one session's events.
pub struct Tracker {
    pub reliance: Reliance,
    pub route: Vec<(NodeId, Span)>,
    has_witnesses: bool,
    unverified: Vec<Span>,
    /// What the client knew against a peer before this, it has dealt with.
    since: Instant,
    /// Whether the next output may rest on further peers.
    has_news: bool,
}

impl Liars {
    pub fn name(&self, peer: NodeId) {
        let mut liars = self.lock();
        liars.insert(peer, Instant::now());
        if liars.len() > MOST_LIARS
            && let Some((_, first)) = liars.iter().map(|(&peer, &at)| (at, peer)).min()
        {
            liars.remove(&first);
        }
    }

    /// Fails if one of those peers has been named since.
    pub fn check(&self, reliance: &Reliance) -> Result<(), GenerateError> {
        let liars = self.lock();
        let is_named = |(peer, since)| liars.get(peer).is_some_and(|named| named > since);
        if reliance.0.iter().any(is_named) { Err(GenerateError::Disproved) } else { Ok(()) }
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<NodeId, Instant>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

impl Reliance {
    pub fn extend(&mut self, other: &Reliance) {
        for (&peer, &since) in &other.0 {
            self.0.entry(peer).and_modify(|it| *it = since.min(*it)).or_insert(since);
        }
    }

    /// Whether all its peers are hops of `route`.
    pub fn is_within(&self, route: &[(NodeId, Span)]) -> bool {
        self.0.keys().all(|&peer| route.iter().any(|hop| hop.0 == peer))
    }
}

impl Tracker {
    pub fn new() -> Tracker {
        Tracker {
            reliance: Reliance::default(),
            route: Vec::new(),
            has_witnesses: false,
            unverified: Vec::new(),
            since: Instant::now(),
            has_news: false,
        }
    }

    pub fn note(&mut self, event: &SessionEvent, liars: &Liars) {
        match event {
            SessionEvent::Route(route) => (self.route, self.has_news) = (route.clone(), true),
            SessionEvent::Witness(_) => self.has_witnesses = true,
            SessionEvent::Unverified(spans) => (self.unverified, self.has_news) = (spans.clone(), true),
            // The session goes on only once other peers have reproduced what rested on this one.
            &SessionEvent::Liar(peer) => {
                liars.name(peer);
                self.reliance.0.remove(&peer);
                self.route.retain(|hop| hop.0 != peer);
                self.since = Instant::now();
            }
            SessionEvent::Token { .. } | SessionEvent::Activations { .. } if self.has_news => {
                self.has_news = false;
                for &(peer, span) in &self.route {
                    let is_alone = |block| self.unverified.iter().any(|it| it.contains(block));
                    if !self.has_witnesses || span.blocks().any(is_alone) {
                        self.reliance.0.entry(peer).or_insert(self.since);
                    }
                }
            }
            _ => {}
        }
    }
}
