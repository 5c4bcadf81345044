//! What honest users are promised, whatever the attacker does.
//!
//! Tokens come in order, and are the single-machine run's to the last bit. Only a dishonest peer in a route that the
//! user has been shown excuses a wrong one, and in a verified session it takes two.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use relay_model::{Generated, Reference};
use relay_protocol::{NodeId, Request, SessionEvent, SessionId};

use super::model::MODEL;

static REFERENCE: LazyLock<Reference> = LazyLock::new(|| Reference::new(MODEL.clone()).unwrap());

#[derive(Default)]
pub struct Promises {
    /// The nodes that have forged a message or miscomputed.
    pub dishonest: BTreeSet<NodeId>,
    sessions: BTreeMap<(NodeId, SessionId), Told>,
}

/// What one session's user has been told.
#[derive(Default)]
struct Told {
    request: Option<Request>,
    shown: BTreeSet<NodeId>,
    tokens: u32,
    /// The tokens that came before there was any excuse.
    unexcused: Generated,
}

impl Promises {
    pub fn on_asked(&mut self, client: NodeId, session: SessionId, request: Request) {
        self.sessions.entry((client, session)).or_default().request = Some(request);
    }

    pub fn on_event(&mut self, client: NodeId, session: SessionId, event: &SessionEvent) {
        let told = self.sessions.entry((client, session)).or_default();
        match *event {
            SessionEvent::Route(ref chain) | SessionEvent::Witness(ref chain) => {
                told.shown.extend(chain.iter().map(|hop| hop.0))
            }
            SessionEvent::Token { index, id, digest, .. } => {
                assert!(index == told.tokens && id < MODEL.info().vocabulary, "token {index} is out of turn");
                told.tokens += 1;
                let tolerated = usize::from(told.request.as_ref().is_some_and(|request| request.verified));
                if !self.dishonest.contains(&client)
                    && told.shown.intersection(&self.dishonest).count() <= tolerated
                {
                    told.unexcused.tokens.push(id);
                    told.unexcused.digest = digest;
                }
            }
            _ => {}
        }
    }

    /// Holds all of a client's sessions against the reference, and forgets them.
    pub fn settle(&mut self, client: NodeId) {
        for (_, Told { request, unexcused, .. }) in self.sessions.extract_if(.., |key, _| key.0 == client) {
            if let Some(request) = request.filter(|_| !unexcused.tokens.is_empty()) {
                let right = REFERENCE.run(&request.prompt, &request.sampling, unexcused.tokens.len() as u32);
                assert!(unexcused == right, "a peer outside the shown routes has changed a token");
            }
        }
    }
}
