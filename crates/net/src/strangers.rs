//! Whether strangers may compute a client's sessions, which are then verified by default.
//!
//! A swarm is public if it has no key and reaches beyond this machine. The node that a client joins by does not show the
//! latter: one on loopback may lead to the whole internet. So the client watches for any sign of another machine, and never
//! forgets one. A stranger can add a sign, but cannot be in a route without leaving one, whatever its advert says.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use relay_protocol::{Address, Request, SessionEvent, Span};

use crate::{NodeOptions, SteeredEvent};

/// What a node and its handles know of how far their swarm reaches.
#[derive(Clone)]
pub(crate) struct Strangers {
    has_key: bool,
    is_beyond_loopback: Arc<AtomicBool>,
}

impl Strangers {
    pub fn new(options: &NodeOptions) -> Strangers {
        let strangers = Strangers { has_key: options.key.is_some(), is_beyond_loopback: Arc::default() };
        strangers.hear_of(options.join.iter().map(|node| &node.0.address));
        strangers
    }

    pub fn are_possible(&self) -> bool {
        !self.has_key && self.is_beyond_loopback.load(Ordering::Relaxed)
    }

    /// Notes where nodes are said to be.
    pub fn hear_of<'a>(&self, addresses: impl Iterator<Item = &'a Address>) {
        if !self.has_key && !self.are_possible() {
            addresses.for_each(|address| self.meet(address.0.parse().ok()));
        }
    }

    /// Notes the other end of a connection. A circuit or a tunnel has no socket, and may lead anywhere.
    pub fn meet(&self, socket: Option<SocketAddr>) {
        if socket.is_none_or(|socket| !socket.ip().to_canonical().is_loopback()) {
            self.is_beyond_loopback.store(true, Ordering::Relaxed);
        }
    }
}

/// A session that is unverified only because its swarm has not seemed public.
pub(crate) struct Provisional {
    /// Until the user has had a result.
    request: Option<Request>,
    blocks: Span,
    asked: Instant,
    waited: Duration,
    is_stalled: bool,
}

/// What becomes of a [`Provisional`] session whose swarm has turned out to be public.
pub(crate) enum Outcome {
    /// It starts again, verified.
    Restart { request: Box<Request>, waited: Duration, is_stalled: bool },
    /// Its answer has begun, so its user is told that these blocks are unverified.
    Tell(Span),
}

impl Provisional {
    pub fn new(request: &Request, waited: Duration, model_blocks: u16) -> Provisional {
        let blocks = Span::new(0, request.tap.unwrap_or(model_blocks));
        Provisional {
            request: Some(request.clone()),
            blocks,
            asked: Instant::now(),
            waited,
            is_stalled: false,
        }
    }

    /// Whether to look for strangers before the user gets `event`. In mid-answer only a new route can bring one in.
    pub fn is_due(&self, event: &SteeredEvent) -> bool {
        match event {
            SteeredEvent::Session(SessionEvent::Route(_)) => true,
            SteeredEvent::Session(SessionEvent::Failed(_)) => false,
            _ => self.request.is_some(),
        }
    }

    /// The user has been given `event`.
    pub fn note(&mut self, event: &SteeredEvent) {
        match event {
            SteeredEvent::Choose(_)
            | SteeredEvent::Session(
                SessionEvent::Cached { .. } | SessionEvent::Token { .. } | SessionEvent::Activations { .. },
            ) => self.request = None,
            SteeredEvent::Session(SessionEvent::Stalled(_)) => self.is_stalled = true,
            SteeredEvent::Session(SessionEvent::Resumed) => self.is_stalled = false,
            SteeredEvent::Session(_) => {}
        }
    }

    pub fn end(self) -> Outcome {
        let Provisional { request, blocks, asked, waited, is_stalled } = self;
        match request {
            Some(request) => {
                Outcome::Restart { request: request.into(), waited: waited + asked.elapsed(), is_stalled }
            }
            None => Outcome::Tell(blocks),
        }
    }
}
