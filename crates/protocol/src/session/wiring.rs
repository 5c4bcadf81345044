//! Who feeds each hop, and so what each hop is told to do.
//!
//! Rows are the same whoever sends them, and repeats are harmless. So when a hop's source changes, the new one
//! just starts from a position that the hop is known to have reached.

use std::time::Duration;

use super::Session;
use super::hop::{Hop, Inlet, Role, Stream};
use super::stripe::Stripe;
use crate::client::Shared;
use crate::feed::Feed;
use crate::*;

/// How far ahead bulk rows may fill a client's uplink, and so how long they can hold up anything else.
const BULK_SLICE: Duration = Duration::from_millis(20);
/// A hop that has caught up is never further than this behind what has been confirmed.
const FILLED_LAG: u32 = 4;
/// How long the client may take to fill its standbys itself.
const STANDBY_FILL_S: f32 = 20.0;
/// The share of the client's downlink that the chain's copies together may take. Standbys' get less.
const COPIES_DOWNLINK: f32 = 0.5;
/// A peer with no sessions has no steps to hold up, so a stream may take this much more of its downlink.
const IDLE_DOWNLINK: f32 = 0.4;

impl Urgency {
    /// The share of its receiver's downlink that one stream may take.
    fn downlink_share(self) -> f32 {
        match self {
            Urgency::Stalled | Urgency::Replay => 0.5,
            Urgency::Prompt => 0.4,
            Urgency::Move => 0.15,
            Urgency::Lazy => 0.1,
        }
    }
}

impl Session {
    /// Gives every hop a source.
    pub(super) fn wire(&mut self, now: Time, shared: &Shared) {
        for index in 0..self.hops.len() {
            let urgency = self.urgency(now, &self.hops[index]);
            let hop = &mut self.hops[index];
            // A replay into the chain comes from two senders at once, unless recovery is cold.
            let is_sole_sender = !hop.is_main() || shared.config.strategy.recovery == Recovery::Cold;
            let idleness = if is_sole_sender { (1.0 + f32::from(hop.advert.hops)).powi(-2) } else { 0.0 };
            let share = urgency.downlink_share() + idleness * IDLE_DOWNLINK;
            (hop.feed.urgency, hop.feed.mbit) = (urgency, share * hop.advert.link.down_mbit);
            if hop.is_saved() && hop.copy.is_none() {
                self.restart_copy(index);
            }
            let Hop { role, is_granted, cut, .. } = self.hops[index];
            // Filling half a detour would be wasted if the other half is refused.
            let is_wanted =
                role.detour().is_none_or(|span| self.tiles(span, |hop| hop.role == role && hop.is_granted));
            if is_granted && cut.is_none() && is_wanted && !role.is_former() {
                self.connect(now, shared, index);
            }
        }
    }

    /// Has a hop send the client all that its tape lacks.
    pub(super) fn restart_copy(&mut self, index: usize) {
        let from = self.next_output(index).expect("a saved hop has a tape");
        self.hops[index].copy = Some(Stream { serial: self.next_serial(), from });
    }

    /// What a hop should be doing.
    pub(super) fn duty(&self, now: Time, shared: &Shared, hop: &Hop) -> Duty {
        if hop.role == Role::Resting {
            return Duty { urgency: Urgency::Lazy, outlets: Vec::new(), ring: None, lacking: None };
        }
        if let Some(asked) = hop.asked.as_ref().filter(|_| hop.role.is_former()) {
            return asked.duty.clone();
        }
        let sinks = || self.hops.iter().filter(|sink| sink.span.start == hop.span.end);
        let outlet_to = |sink: &Hop| match sink.inlet {
            Inlet::Hop { epoch, stream: Stream { serial, from }, .. } if epoch == hop.key.epoch => {
                Some(Outlet {
                    serial,
                    to: Some(sink.target(shared, hop)),
                    from,
                    urgency: sink.feed.urgency,
                    mbit: sink.feed.mbit,
                })
            }
            _ => None,
        };
        let mut outlets: Vec<Outlet> = sinks().filter_map(outlet_to).collect();
        outlets.sort_by_key(|outlet| outlet.urgency);
        outlets.truncate(MOST_OUTLETS - 1);
        let is_last = hop.span.end == self.blocks;
        if let Some(Stream { serial, from }) = hop.copy {
            let is_awaited = is_last
                || hop.is_main() && self.path == Path::Client
                || hop.is_main() && sinks().any(|sink| sink.is_main() && sink.inlet == Inlet::Client);
            let (urgency, share) = match is_awaited || self.is_timed(hop) {
                true => (hop.feed.urgency, hop.feed.urgency.downlink_share()),
                false => {
                    let share = if hop.is_main() { COPIES_DOWNLINK } else { COPIES_DOWNLINK / 3.0 };
                    (Urgency::Lazy, share * f32::from(hop.span.len()) / f32::from(self.blocks))
                }
            };
            outlets.push(Outlet {
                serial,
                to: None,
                from,
                urgency,
                mbit: share * shared.config.link.down_mbit,
            });
        }
        let closes_ring = |first: &&Hop| first.span.start == 0 && first.is_granted && first.bypass.0 <= now;
        let first = self
            .chain()
            .next()
            .filter(closes_ring)
            .filter(|_| is_last && hop.is_main() && self.path == Path::Ring);
        let until = self.delivery.window.end.min(self.request.positions());
        let ring = first.map(|first| Ring {
            first: first.target(shared, hop),
            sampling: self.request.sampling.clone(),
            until,
        });
        Duty { urgency: hop.feed.urgency, outlets, ring, lacking: self.delivery.lacking() }
    }

    /// Sends hops the inputs that are the client's to send. Says when there will be room for more.
    pub(super) fn feed(&mut self, now: Time, shared: &mut Shared) -> Option<Time> {
        // A prompt waits for a whole chain, as a session that is refused should cost nobody any work.
        if !self.delivery.is_routed() || self.delivery.is_held {
            return None;
        }
        if now < self.delivery.window.rested && self.chain().all(|hop| hop.is_filled) {
            return Some(self.delivery.window.rested);
        }
        // A client that wakes late has to leave its link enough to do until then.
        let horizon = now + BULK_SLICE + shared.membership.strain.lag();
        let mut more: Option<Time> = None;
        // Standbys get only what room the chain leaves.
        for is_lazy in [false, true] {
            let has_turn = |feed: &Feed| feed.next < feed.until && (feed.urgency == Urgency::Lazy) == is_lazy;
            for hop in self.hops.iter_mut().filter(|hop| has_turn(&hop.feed)) {
                let Some(tape) = self.tapes.get(&hop.span.start) else { continue };
                let (room, position_bytes) = (shared.outbox.room(now, horizon), shared.config.position_bytes);
                let is_clogged = shared.outbox.clogged.contains(&hop.advert.contact.id);
                let must_yield = is_lazy && more.is_some_and(|more| more <= shared.outbox.free_at());
                let room = if is_clogged || must_yield { 0 } else { room };
                if let Some(rows) =
                    hop.feed.take_step(tape).or_else(|| hop.feed.take_bulk(now, tape, room, position_bytes))
                {
                    let mut spent = if hop.span.start == 0 { Spent::default() } else { self.delivery.spent };
                    spent.link_ms += if hop.span.start == 0 { 0.0 } else { shared.outbox.wait_ms(now) };
                    shared.outbox.send(
                        now,
                        &hop.advert.contact,
                        Message::Inputs { key: hop.key, rows, spent },
                    );
                }
                if hop.feed.has_bulk(tape) && !is_clogged {
                    more = Some(more.map_or(hop.feed.rested, |more| more.min(hop.feed.rested)));
                }
            }
        }
        more.map(|rested| rested.max(shared.outbox.free_at()))
    }

    /// The connection to `id` can take bulk again.
    pub fn on_cleared(&mut self, now: Time, id: NodeId) {
        if self.hops.iter().any(|hop| hop.advert.contact.id == id) {
            self.due = self.due.min(now);
        }
    }

    fn urgency(&self, now: Time, hop: &Hop) -> Urgency {
        match hop.role {
            Role::Standby(_) => Urgency::Lazy,
            _ if (hop.is_home || hop.claim == Claim::Repair) && self.delivery.is_stalled() => {
                Urgency::Stalled
            }
            Role::Filling(_) if hop.claim != Claim::Repair => Urgency::Move,
            _ if self.delivery.is_patient(now) => Urgency::Prompt,
            Role::Main if self.delivery.is_stalled() => Urgency::Stalled,
            _ => Urgency::Replay,
        }
    }

    fn connect(&mut self, now: Time, shared: &Shared, index: usize) {
        let hop = &self.hops[index];
        let reached =
            hop.received.max(if hop.is_filled { self.confirmed().saturating_sub(FILLED_LAG) } else { 0 });
        let is_fed_by_client = match (hop.role, hop.inlet) {
            (Role::Main, _) => self.path == Path::Client || now < hop.bypass.0,
            (Role::Standby(_), Inlet::Client) => true,
            (Role::Standby(detour), Inlet::Nobody) => {
                detour.start == hop.span.start && self.can_feed_standbys(shared)
            }
            _ => false,
        };
        if hop.span.start == 0 || is_fed_by_client {
            let hop = &mut self.hops[index];
            if hop.inlet != Inlet::Client {
                (hop.inlet, hop.feed.next, hop.feed.until) = (Inlet::Client, reached, u32::MAX);
            }
            return;
        }
        let is_inside_detour = hop.role.detour().is_some_and(|detour| detour.start < hop.span.start);
        let role = if is_inside_detour { hop.role } else { Role::Main };
        let upstream =
            self.hops.iter().find(|up| up.role == role && up.span.end == hop.span.start && up.is_granted);
        let may_feed = |upstream: &&Hop| upstream.unshown.is_none() || hop.unshown.is_some();
        let Some(upstream) = upstream.filter(may_feed) else { return };
        if matches!(hop.inlet, Inlet::Hop { epoch, .. } if epoch == upstream.key.epoch) {
            return;
        }
        let (epoch, from) = (upstream.key.epoch, self.split(shared, upstream, hop, reached));
        let is_shown = upstream.unshown.is_none();
        let stream = Stream { serial: self.next_serial(), from };
        let hop = &mut self.hops[index];
        if let Some(unshown) = hop.unshown.as_mut().filter(|it| !is_shown && !it.feeders.contains(&epoch)) {
            unshown.feeders.push(epoch);
        }
        (hop.inlet, hop.feed.next, hop.feed.until) =
            (Inlet::Hop { epoch, stream, sent: None }, reached, from);
        hop.stripe = Stripe {
            began: (now, reached),
            sent_from: hop.stripe.wanted.and(hop.stripe.sent_from),
            ..Stripe::default()
        };
    }

    /// Whether the client's uplink, which a ring leaves idle, could soon fill a standby for every hop.
    fn can_feed_standbys(&self, shared: &Shared) -> bool {
        let row_ms = shared.config.link.up_ms(shared.config.position_bytes) * self.chain().count() as f32;
        let rows = self.tapes[&0].end() as f32 + STANDBY_FILL_S * self.delivery.steps_per_s();
        self.path != Path::Client && shared.sessions as f32 * rows * row_ms < STANDBY_FILL_S * 1e3
    }
}
