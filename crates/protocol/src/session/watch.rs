//! Keeping hops to their orders, and noticing when one has failed.
//!
//! While tokens come in their usual rhythm nobody is asked anything. Once one is late every hop is, and the one
//! that does not answer is the culprit.

use std::time::Duration;

use super::Session;
use super::drowning::DROWNING_TICK;
use super::hop::{Asked, Hop, Inlet, Role};
use crate::client::Shared;
use crate::*;

/// How often leases are renewed while tokens flow.
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// How often a hop is asked how it is: while a token is overdue or the hop is filling, and otherwise when in doubt.
const INQUIRE_EVERY: Duration = Duration::from_millis(400);
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// A hop is suspected once its answer is this much later than its round trip: some bulk on each link.
const SUSPICION_SLACK: Duration = Duration::from_millis(100);
/// After this many, it goes by its own questions only.
const MOST_FALSE_ALARMS: u32 = 3;
/// A standby that is this far behind, or has half its rows, is better than a stranger.
const WARM_LAG: u32 = 64;

impl Session {
    /// Sends each hop its order, if that has changed or is due again. Says when something is next due.
    pub(super) fn send_orders(&mut self, now: Time, shared: &mut Shared) -> Time {
        let is_renewal = now >= self.next_renewal;
        if is_renewal {
            self.next_renewal = now + RENEW_EVERY;
        }
        let mut next = self.next_renewal;
        self.hops.iter_mut().for_each(|hop| hop.follow(&shared.membership));
        for index in 0..self.hops.len() {
            let hop = &self.hops[index];
            let (duty, every) = (self.duty(now, shared, hop), self.inquire_every(now, shared, hop));
            let is_due = |asked: &Asked| {
                asked.duty != duty || is_renewal || every.is_some_and(|e| now - asked.at >= e)
            };
            if hop.asked.as_ref().is_none_or(is_due) {
                self.order(now, shared, index, duty);
            }
            let hop = &self.hops[index];
            let inquiry = hop
                .asked
                .as_ref()
                .zip(self.inquire_every(now, shared, hop))
                .map(|(asked, every)| asked.at + every);
            let verdicts = [self.suspicion(shared, hop), self.patience(shared, hop)];
            let verdicts = hop.owes_since.into_iter().flat_map(|since| verdicts.map(|wait| since + wait));
            next = verdicts.chain(inquiry).chain([hop.bypass.0]).filter(|&at| at > now).fold(next, Time::min);
        }
        next
    }

    pub(super) fn on_status(&mut self, now: Time, shared: &mut Shared, index: usize, status: &Status) {
        self.note_sent(now, index, status);
        self.note_prefill(now, index, status.computed);
        let hop = &mut self.hops[index];
        let asked = hop.asked.as_ref().filter(|asked| asked.serial == status.serial);
        let asked = asked.map(|asked| (asked.at, asked.fed, asked.confirmed));
        shared.membership.answered(now, hop.peer(), asked.map(|(at, ..)| at));
        (hop.answered, hop.took) = (Some(now), hop.owes_since.map_or(Duration::ZERO, |since| now - since));
        let mut is_news = !std::mem::replace(&mut hop.is_granted, true) | hop.cut.take().is_some();
        (hop.received, hop.was_lost, hop.owes_since) =
            (status.received, false, asked.is_none().then_some(now));
        hop.computed = status.computed;
        match hop.role {
            Role::Suspect => return self.acquit(now, shared, index),
            Role::Resting => return self.tend_by(now),
            _ => {}
        }
        if let Some((at, fed, confirmed)) = asked {
            let is_filled =
                confirmed > 0 && status.computed + 1 >= confirmed && !matches!(hop.role, Role::Standby(_));
            if is_filled && !std::mem::replace(&mut hop.is_filled, true) {
                is_news = true;
                // Its source may still be repeating rows that came before the new split, and steps would wait for that.
                if hop.stripe.sent_from.take().is_some() {
                    hop.inlet = Inlet::Nobody;
                }
            }
            let rows = confirmed.max(self.request.prompt.len() as u32);
            hop.is_warm = status.received + (rows / 2).max(WARM_LAG) >= rows;
            is_news |=
                self.find_lost_copies(index, status) | self.find_lost_inputs(now, shared, index, at, fed);
        }
        if is_news || self.split_anew(now, shared, index) {
            self.tend_by(now);
        }
    }

    pub(super) fn on_refused(&mut self, now: Time, index: usize, reason: Refusal) {
        let hop = self.hops.remove(index);
        self.moves.on_refused(&hop);
        self.standbys.on_refused(now, &hop);
        self.search.rebuffs += 1;
        match reason {
            Refusal::Mismatch => self.doubt = self.doubt.or(Some(hop.span.start)),
            Refusal::Full | Refusal::NotHeld => {
                self.search.on_refusal(now, hop.peer(), hop.is_main() && hop.claim == Claim::Repair)
            }
            Refusal::Swamped => self.search.on_swamped(
                now,
                hop.peer(),
                hop.claim,
                hop.is_main() || matches!(hop.claim, Claim::Repair | Claim::Behind),
            ),
            Refusal::Unknown => {}
        }
        self.tend_by(now);
    }

    /// A broken connection may be only that, so its hops get one more dial.
    pub fn on_lost(&mut self, now: Time, shared: &mut Shared, peer: NodeId) {
        self.search.on_lost(now, &mut shared.membership, peer);
        let on_peer = || self.hops.iter().filter(|hop| hop.peer() == peer);
        if on_peer().next().is_none() {
            return;
        }
        if on_peer().any(|hop| hop.was_lost || !hop.is_granted) {
            self.search.on_silence(&mut shared.membership, peer, on_peer().any(Hop::is_main));
            self.hops.retain(|hop| hop.peer() != peer);
        }
        for index in 0..self.hops.len() {
            if self.hops[index].peer() == peer {
                (self.hops[index].was_lost, self.hops[index].answered) = (true, None);
                self.order(now, shared, index, self.duty(now, shared, &self.hops[index]));
            }
        }
        self.tend_by(now);
    }

    /// A hop says that its feeder has stopped. That is raced at once, and asked, so that it can clear itself.
    pub(super) fn on_alarm(&mut self, now: Time, shared: &mut Shared, witness: usize, feeder: NodeId) {
        let start = self.hops[witness].span.start;
        let boundary = if start == 0 { self.blocks } else { start };
        let is_accused =
            |hop: &Hop| hop.is_main() && hop.is_filled && hop.span.end == boundary && hop.peer() == feeder;
        let is_heeded = shared.config.strategy.races
            && self.false_alarms < MOST_FALSE_ALARMS
            && !shared.membership.strain.is_drowning()
            && (!shared.membership.strain.is_severe() || self.delivery.is_overdue(now))
            && self.hops[witness].is_main();
        if let Some(index) = self.hops.iter().position(is_accused).filter(|_| is_heeded) {
            self.order(now, shared, index, self.duty(now, shared, &self.hops[index]));
            self.search.on_suspicion(&shared.membership, feeder);
            self.hops[index].take_role(now, Role::Suspect);
            self.tend_by(now);
        }
    }

    /// The client was `late` and not listening. Unless that is usual, all who owe an answer get their full time again.
    pub fn excuse(&mut self, now: Time, late: Duration, is_usual: bool) {
        self.roll.excuse(late);
        if !is_usual {
            self.hops.iter_mut().filter_map(|hop| hop.owes_since.as_mut()).for_each(|since| *since = now);
        }
    }

    /// Takes hops that do not answer out of the chain.
    pub(super) fn judge_silence(&mut self, now: Time, shared: &mut Shared) {
        let races = shared.config.strategy.races && self.delivery.delivered > 0;
        // When most hops are late at once, the fault is probably the client's own.
        let owing = self.chain().filter(|hop| hop.owes_since.is_some()).count();
        let may_suspect = races && self.delivery.is_overdue(now) && owing <= self.chain().count().div_ceil(2);
        for index in (0..self.hops.len()).rev() {
            let hop = &self.hops[index];
            let owed = hop.owes_since.filter(|_| hop.role != Role::Resting);
            let Some(waited) = owed.map(|since| now - (since + shared.downlink.lag(now))) else {
                continue;
            };
            let is_silent =
                waited >= self.patience(shared, hop) || !hop.is_granted && self.search.is_dead(hop.peer());
            let is_late = may_suspect && hop.is_filled && waited >= self.suspicion(shared, hop);
            if is_silent {
                // A new session has the whole swarm to choose from, so one dead peer is no reason to doubt it.
                let is_serious =
                    hop.is_main() && (self.delivery.delivered > 0 || self.delivery.hops_given_up > 1);
                self.search.on_silence(&mut shared.membership, hop.peer(), is_serious);
            }
            if races && hop.is_main() && hop.is_filled && (is_silent || is_late || hop.was_lost) {
                if !is_silent {
                    self.search.on_suspicion(&shared.membership, hop.peer());
                }
                self.hops[index].take_role(now, Role::Suspect);
            } else if is_silent && hop.role != Role::Suspect {
                self.delivery.hops_given_up += 1;
                self.hops.remove(index).close(now, shared);
            } else if self.is_outbid(shared, hop, waited) {
                self.search.pass_over(now, hop.peer());
                self.hops.remove(index).close(now, shared);
            }
        }
    }

    /// Whether a repair has `waited` long enough for a stranger's first answer, given that others have offered room.
    /// A client that runs late is slow to call that silence, but it need not wait to find out.
    fn is_outbid(&self, shared: &Shared, hop: &Hop, waited: Duration) -> bool {
        self.delivery.is_stalled()
            && hop.is_main()
            && !hop.is_granted
            && waited + 2 * shared.membership.strain.slack() >= self.patience(shared, hop)
            && !self.search.has_offered(&shared.membership, hop.peer())
            && self.search.is_on_offer(&shared.membership, hop.span, &self.shunned)
    }

    /// The more peers seem silent, the likelier that it is the network which is slow.
    fn patience(&self, shared: &Shared, hop: &Hop) -> Duration {
        shared.membership.patience(hop.peer())
            * (1 + self.delivery.hops_given_up / self.chain().count().max(4) as u32).min(16)
            + hop.replay_lag()
    }

    /// Each false alarm makes the session slower to raise the next, which is the budget of races.
    fn suspicion(&self, shared: &Shared, hop: &Hop) -> Duration {
        shared.membership.round_trip(hop.peer()) * 6 / 5
            + shared.membership.strain.slack()
            + SUSPICION_SLACK * (1 << self.false_alarms.min(4))
    }

    fn inquire_every(&self, now: Time, shared: &Shared, hop: &Hop) -> Option<Duration> {
        let strain = &shared.membership.strain;
        let slack = strain.slack();
        // These questions go by the clock, so the brake would not slow them.
        let is_spared =
            strain.brake() > 0.0 && hop.is_filled && hop.answered > Some(self.delivery.waiting_since);
        let every = match hop.role {
            Role::Resting => return None,
            _ if hop.owes_since.is_some() => RETRY_EVERY + slack,
            // Any less often, and its blocks would drop off the roll.
            Role::Main | Role::Filling(_) if self.delivery.lacking().is_some() => 2 * RETRY_EVERY,
            // A crowd's prompts take many seconds, and a strained client has better things to do than ask after them.
            Role::Main if self.delivery.delivered == 0 => RETRY_EVERY + 3 * slack,
            Role::Main if self.delivery.is_overdue(now) && is_spared => RETRY_EVERY + slack,
            Role::Main if self.delivery.is_overdue(now) => INQUIRE_EVERY + slack,
            Role::Main | Role::Filling(_) if !hop.is_filled && !self.delivery.is_held => {
                INQUIRE_EVERY + slack
            }
            Role::Standby(_) if !hop.is_warm => 3 * RETRY_EVERY + slack,
            _ => return None,
        };
        Some(if strain.is_drowning() { DROWNING_TICK } else { every })
    }

    fn order(&mut self, now: Time, shared: &mut Shared, index: usize, duty: Duty) {
        let (serial, confirmed) = (self.next_serial(), self.confirmed());
        let hop = &self.hops[index];
        let mut need = self.need(hop.span, hop.claim);
        need.catch_up.passes_on = match hop.role.detour() {
            Some(detour) => hop.span.end < detour.end,
            None => self.chain().any(|next| next.span.start == hop.span.end && !next.is_filled),
        };
        let replaced = self.chain().find(|main| hop.claim.is_standby() && main.span.overlaps(hop.span));
        need.catch_up.replaces = replaced.map_or(0, |main| main.peer().short() as u32);
        let order = Order {
            key: hop.key,
            serial,
            open: (!hop.is_granted).then_some(shared.config.model.id),
            seal: shared.seal.of_hop(hop.key),
            need,
            outputs_from: if hop.span.end == self.blocks { self.tapes[&self.blocks].base() } else { 0 },
            duty: duty.clone(),
            revocable: self.request.verified,
            cut: hop.cut,
        };
        shared.outbox.send(now, &hop.advert.contact, Message::Order(Box::new(order)));
        let hop = &mut self.hops[index];
        hop.asked = Some(Asked { serial, at: now, duty, fed: hop.feed.next, confirmed });
        hop.owes_since.get_or_insert(shared.outbox.free_at());
    }

    /// A suspect has answered. It goes back into the chain, unless its replacement has won the race.
    fn acquit(&mut self, now: Time, shared: &mut Shared, index: usize) {
        let Hop { span, key, .. } = self.hops[index];
        self.false_alarms += 1;
        if self.can_replace(span) && !self.tiles(span, |hop| hop.is_main() && hop.is_filled) {
            let is_stand_in = |hop: &Hop| hop.is_main() && span.covers(hop.span);
            self.close_where(now, shared, |hop| is_stand_in(hop) && !hop.is_warm);
            self.hops.iter_mut().filter(|hop| is_stand_in(hop)).for_each(|hop| hop.stand_down(now, span));
            self.hops.iter_mut().filter(|hop| hop.key == key).for_each(|hop| hop.take_role(now, Role::Main));
        } else {
            self.hops[index].rest(now);
        }
        self.tend_by(now);
    }
}
