//! One strand of a session, who has had a part in it, and the two ways to rid it of wrong rows.

use std::collections::VecDeque;

use relay_model::Digest;
use rustc_hash::FxHashSet;

use super::presence::Presence;
use crate::client::Shared;
use crate::session::Session;
use crate::session::hop::{Hop, Inlet};
use crate::session::stripe::Stripe;
use crate::*;

/// How many of the hops that have been in its chain it remembers. The oldest are forgotten.
const MOST_MEMBERS: usize = 256;
/// So many rows may be past a hop's place in the chain, and not yet at the client, when it joins.
const IN_FLIGHT: u32 = 4;

pub(super) struct Strand {
    pub session: Session,
    /// In a verified session, the peers that may have left a trace in it, or that were dealt to it.
    pub own: FxHashSet<NodeId>,
    /// Its last whole chain.
    pub route: Vec<(NodeId, Span)>,
    /// The hops that have been in its chain, newest last, each with the first position that surely passed it.
    members: VecDeque<((NodeId, Span), u32)>,
    pub record: Record,
    pub presence: Presence,
}

/// How a strand stands to the tokens that were delivered before it began.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Record {
    Unchecked,
    Reproduced,
    Contradicted,
}

impl Strand {
    pub fn new(session: Session) -> Strand {
        let record = if session.delivery.delivered == 0 { Record::Reproduced } else { Record::Unchecked };
        Strand {
            session,
            own: FxHashSet::default(),
            route: Vec::new(),
            members: VecDeque::new(),
            record,
            presence: Presence::default(),
        }
    }

    /// A strand that has this one's tokens and nothing else, and so computes all again.
    pub fn afresh(&self, now: Time, shared: &mut Shared) -> Strand {
        let old = &self.session;
        let mut new = Session::new(now, shared, old.id, old.request.clone());
        let (tokens, copy) = (&old.tapes[&0], new.tapes.get_mut(&0).expect("the tokens stay"));
        for &token in tokens.values(copy.end(), tokens.end() - copy.end()) {
            copy.push_token(token as u32);
        }
        (new.delivery, new.roll, new.ticket) = (old.delivery.afresh(now), old.roll.clone(), old.ticket);
        // The ring stays open until the next token, or the last hop would pick those that were delivered anew.
        new.delivery.window.end = 0;
        Strand::new(new)
    }

    pub fn on_message(&mut self, now: Time, shared: &mut Shared, from: NodeId, message: Message) {
        let session = &mut self.session;
        let is_working = matches!(message, Message::Status(_) | Message::Outputs { .. });
        if session.request.verified && is_working && session.hops.iter().any(|hop| hop.peer() == from) {
            self.own.insert(from);
        }
        session.on_message(now, shared, from, message);
        if self.record == Record::Unchecked && session.delivery.is_sampling {
            self.check_record();
        }
    }

    pub fn on_route(&mut self, route: Vec<(NodeId, Span)>) {
        let joined = self.session.confirmed().max(self.session.awaited()) + IN_FLIGHT;
        self.members.extend(route.iter().filter(|hop| !self.route.contains(hop)).map(|&hop| (hop, joined)));
        self.members.drain(..self.members.len().saturating_sub(MOST_MEMBERS));
        self.route = route;
    }

    /// The peers that no other strand may use.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.own.iter().copied().chain(self.session.hops.iter().map(Hop::peer))
    }

    /// The peers that have computed `block` in its chain, newest first.
    pub fn servers_of(&self, block: u16) -> impl Iterator<Item = NodeId> {
        self.members
            .iter()
            .rev()
            .filter(move |((_, span), _)| span.contains(block))
            .map(|((peer, _), _)| *peer)
    }

    /// The output that it would have the next token picked from.
    pub fn vote(&self) -> Option<&[f32]> {
        let session = &self.session;
        let has_say =
            session.delivery.is_sampling && session.doubt.is_none() && self.record == Record::Reproduced;
        let first = if session.request.tap.is_some() { 0 } else { session.awaited() };
        has_say.then(|| session.tapes[&session.blocks].values(first, session.awaited() + 1 - first))
    }

    /// Whether it votes for exactly these bits.
    pub fn backs(&self, row: &[f32]) -> bool {
        let bits = bytemuck::cast_slice::<f32, u32>;
        self.vote().is_some_and(|own| bits(own) == bits(row))
    }

    /// Drops a liar's hops and all that came of them. The other hops keep their caches up to the last delivered
    /// token, so this costs little more than losing one peer.
    pub fn purge(&mut self, now: Time, shared: &mut Shared, liar: NodeId) {
        let on_liar = || self.session.hops.iter().filter(|hop| hop.peer() == liar);
        let detours: Vec<_> = on_liar().map(|hop| hop.role).filter(|role| role.detour().is_some()).collect();
        let has_served = on_liar().any(|hop| hop.role.detour().is_none());
        let newcomers = on_liar().filter(|hop| hop.is_main() && !self.is_proven(hop));
        let misled: Vec<Span> = newcomers.map(|hop| self.newcomers_from(hop.span.end)).collect();

        let session = &mut self.session;
        session.close_where(now, shared, |hop| {
            let source = hop.role.detour().unwrap_or(hop.span).start;
            hop.peer() == liar
                || detours.contains(&hop.role)
                || misled.iter().any(|span| span.contains(source))
        });
        for span in misled {
            session.tapes.range_mut(span.start..span.end).for_each(|(_, tape)| tape.truncate(0));
        }
        if has_served {
            session.search.note_herd(&shared.membership, liar);
            session.cut_back(now, shared);
            if self.record != Record::Reproduced {
                session.tapes.get_mut(&session.blocks).expect("the outputs stay").truncate(0);
                self.record = Record::Unchecked;
            }
        }
        session.tend_by(now);
    }

    /// Whether a delivered token has passed this hop, so that all which it had computed by then was right.
    fn is_proven(&self, hop: &Hop) -> bool {
        let member = self.members.iter().rfind(|(member, _)| *member == (hop.peer(), hop.span));
        member.is_some_and(|&(_, joined)| joined < self.session.awaited())
    }

    /// The blocks from `start` on whose hops are new too, and so had nothing to hold a wrong replay against.
    fn newcomers_from(&self, start: u16) -> Span {
        let is_next = |span: Span, hop: &Hop| hop.span.start == span.end && !self.is_proven(hop);
        let grow = |span, hop: &Hop| if is_next(span, hop) { Span::new(start, hop.span.end) } else { span };
        self.session.chain().fold(Span::new(start, start), grow)
    }

    fn check_record(&mut self) {
        let session = &mut self.session;
        let (outputs, mut digest) = (&session.tapes[&session.blocks], Digest::default());
        (outputs.base()..session.awaited()).for_each(|position| digest.update(outputs.values(position, 1)));
        if digest == session.delivery.digest {
            self.record = Record::Reproduced;
        } else {
            (self.record, session.doubt) = (Record::Contradicted, Some(session.blocks));
        }
    }
}

impl Session {
    /// Forgets all that no token has been delivered for. Wrong tokens went round the ring, so that is in every hop.
    fn cut_back(&mut self, now: Time, shared: &mut Shared) {
        let position = self.awaited();
        self.close_where(now, shared, |hop| hop.role.is_former());
        self.tapes.range_mut(1..).for_each(|(_, tape)| tape.truncate(position));
        for hop in &mut self.hops {
            let key = shared.next_key(self.id);
            hop.cut = Some(Cut { hop: std::mem::replace(&mut hop.key, key), position });
            (hop.received, hop.computed) = (hop.received.min(position), hop.computed.min(position));
            (hop.inlet, hop.feed.until, hop.stripe) = (Inlet::Nobody, 0, Stripe::default());
            (hop.asked, hop.copy, hop.unchecked) = (None, None, None);
            hop.unshown.iter_mut().for_each(|unshown| unshown.outputs.clear());
        }
        (self.delivery, self.doubt) = (self.delivery.afresh(now), None);
    }
}
