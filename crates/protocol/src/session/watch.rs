//! Keeping hops to their orders, and noticing when one has failed.

use std::time::Duration;

use super::Session;
use crate::client::Shared;
use crate::*;

/// How often a hop's lease is renewed while tokens flow.
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// How often hops are asked how they are while a token is overdue.
const INQUIRE_EVERY: Duration = Duration::from_millis(500);
/// The same, while the session is stalled on blocks that they do not hold.
const STALLED_INQUIRE_EVERY: Duration = Duration::from_secs(2);

impl Session {
    /// Sends each hop its order, if that has changed or is due again. Says when the next is due.
    pub(super) fn send_orders(&mut self, now: Time, shared: &mut Shared) -> Time {
        let lacking = self.delivery.lacking();
        let every = match lacking {
            Some(_) => STALLED_INQUIRE_EVERY,
            None if self.delivery.is_overdue(now) => INQUIRE_EVERY,
            None => RENEW_EVERY,
        };
        let mut next = now + every;
        for index in 0..self.chain.len() {
            let need = self.need(self.chain[index].span);
            let hop = &mut self.chain[index];
            let is_due = hop.ordered.as_ref().is_none_or(|(last, at)| {
                now - *at >= every || last.outlet != hop.outlet || last.lacking != lacking
            });
            if is_due {
                self.epoch += 1;
                let order = Order {
                    key: hop.key,
                    serial: self.epoch,
                    open: (!hop.is_granted).then_some(shared.config.model.id),
                    need,
                    outputs_from: self.tapes[&hop.span.end].base(),
                    outlet: hop.outlet,
                    lacking,
                };
                shared.outbox.send(now, &hop.card.contact, Message::Order(Box::new(order.clone())));
                (hop.ordered, hop.fed_before_order) = (Some((order, now)), hop.feed.next);
                hop.owes_since.get_or_insert(now);
            }
            let renewal = hop.ordered.as_ref().map(|(_, at)| *at + every);
            let overdue = hop.owes_since.map(|since| since + shared.view.patience(hop.peer()));
            next = [next].into_iter().chain(renewal).chain(overdue).min().expect("not empty");
        }
        next
    }

    pub(super) fn on_status(&mut self, now: Time, shared: &mut Shared, index: usize, status: &Status) {
        let hop = &mut self.chain[index];
        let asked =
            hop.ordered.as_ref().filter(|(order, _)| order.serial == status.serial).map(|&(_, at)| at);
        shared.view.answered(now, hop.peer(), asked.map(|at| now - at));
        (hop.is_granted, hop.was_lost) = (true, false);
        hop.owes_since = asked.is_none().then_some(now);
        // A connection keeps its order, so rows that were sent before a question, or before its answer, and
        // that have not arrived with it are lost.
        if asked.is_some() {
            if status.received < hop.fed_before_order {
                hop.feed.next = status.received;
            }
            let saved = self.tapes[&hop.span.end].end();
            if status.sent > saved {
                hop.outlet = Outlet { serial: hop.outlet.serial + 1, from: saved };
            }
        }
    }

    pub(super) fn on_refused(&mut self, now: Time, shared: &mut Shared, index: usize, reason: Refusal) {
        let hop = self.chain.remove(index);
        match reason {
            Refusal::Mismatch => {
                self.fail(now, shared, GenerateError::Contradiction { boundary: hop.span.start })
            }
            Refusal::Full | Refusal::NotHeld => self.search.on_refusal(now, hop.peer()),
            Refusal::Unknown => {}
        }
    }

    /// A broken connection may be only that, so its hops get one more dial.
    pub fn on_lost(&mut self, now: Time, shared: &mut Shared, peer: NodeId) {
        self.search.on_lost(&mut shared.view, peer);
        if self.chain.iter().any(|hop| hop.peer() == peer && (hop.was_lost || !hop.is_granted)) {
            self.chain.retain(|hop| hop.peer() != peer);
            self.search.on_silence(&mut shared.view, peer);
        }
        for hop in self.chain.iter_mut().filter(|hop| hop.peer() == peer) {
            (hop.was_lost, hop.ordered) = (true, None);
        }
        self.next_tend = now;
    }

    /// Gives all who owe an answer their full time again, after the client was not listening.
    pub fn excuse(&mut self, now: Time) {
        self.chain.iter_mut().filter_map(|hop| hop.owes_since.as_mut()).for_each(|since| *since = now);
    }

    pub(super) fn drop_silent_hops(&mut self, now: Time, shared: &mut Shared) {
        let is_silent =
            |peer, since: Option<Time>| since.is_some_and(|since| now - since >= shared.view.patience(peer));
        let silent: Vec<_> = self.chain.extract_if(.., |hop| is_silent(hop.peer(), hop.owes_since)).collect();
        for hop in silent {
            self.search.on_silence(&mut shared.view, hop.peer());
            hop.close(now, shared);
        }
    }

    /// Leaves peers that are about to go, if others hold their blocks.
    pub(super) fn drop_leaving_hops(&mut self, now: Time, shared: &mut Shared) {
        let view = &shared.view;
        let is_leaving = |peer| {
            view.get(peer).is_some_and(|e| matches!(e.card.state, PeerState::Draining | PeerState::Gone))
        };
        let others = || view.entries().filter(|entry| entry.is_serving()).map(|entry| entry.card.span);
        let can_go = |span| route::first_hole(span, others()).is_none();
        let leaving: Vec<_> =
            self.chain.extract_if(.., |hop| is_leaving(hop.peer()) && can_go(hop.span)).collect();
        leaving.into_iter().for_each(|hop| hop.close(now, shared));
        let is_gone = |peer| shared.view.get(peer).is_some_and(|entry| !entry.is_serving());
        if let Some(hop) = self.chain.iter().find(|hop| is_gone(hop.peer())) {
            shared.ask_about(now, hop.span, std::iter::once(hop.card.contact.clone()), false);
        }
    }
}
