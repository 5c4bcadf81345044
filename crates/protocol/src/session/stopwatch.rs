//! Holding peers to their adverts.
//!
//! A client gets a copy of every hop's outputs, but lazily. When tokens come much more slowly than the adverts promise,
//! or not at all, it asks for the copies at once for a moment. Their arrivals show where the time goes, whatever
//! the peers say.

use std::time::Duration;

use super::Session;
use super::hop::{Hop, Inlet};
use crate::client::Shared;
use crate::membership::Membership;
use crate::price::Price;
use crate::route::first_hole;
use crate::time::{from_ms, to_ms};
use crate::*;

/// A chain is timed if it is this much slower than its adverts, for so many tokens.
const SLOWER: f32 = 1.3;
const LAPS: u32 = 8;
/// How soon it is looked at again. That grows fourfold whenever a timing finds nobody to blame.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
/// A hop is marked if it usually takes this many times its price, and so many ms more. A busy honest peer often takes twice.
const TOO_SLOW: f32 = 3.0;
const SLACK_MS: f32 = 90.0;
/// A copy that is further behind is not hurried just to be timed.
const MOST_LAG: u32 = 64;
/// After so long a wait on a whole chain, it looks for the hop that holds the token up.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// If it says that it lacks its input, the client feeds it. Either way it has so long to show some progress.
const FED_FOR: Duration = Duration::from_secs(8);
const STEP_PATIENCE: Duration = Duration::from_millis(2500);
const BULK_PATIENCE: Duration = Duration::from_secs(9);
/// And beside that, the time that its advert gives for a batch of so many positions.
const LONGEST_BATCH: f32 = 1024.0;
/// What it costs a peer to refuse room that its advert, in the same breath, says that it has.
const FALSE_ROOM_MS: f32 = 100.0;

#[derive(Default)]
pub(super) struct Stopwatch {
    /// While a chain is being timed: the first position, and when each row of each boundary came.
    run: Option<(u32, Vec<Arrival>)>,
    next_run: Time,
    fruitless: u32,
    /// While a token is held up: how far each hop says that it has computed, by epoch.
    computed: Vec<(u32, u32)>,
    /// The epoch of the hop that holds it up, how far that has come, and since when.
    holdup: Option<((u32, u32), Time)>,
    wants_all: bool,
}

struct Arrival {
    boundary: u16,
    position: u32,
    at: Time,
}

impl Stopwatch {
    pub fn on_outputs(&mut self, now: Time, boundary: u16, rows: &Rows) {
        let Some((first, arrivals)) = &mut self.run else { return };
        let is_wanted = rows.count() == 1 && (*first..first.saturating_add(LAPS)).contains(&rows.start);
        if is_wanted && find(arrivals, boundary, rows.start).is_none() {
            arrivals.push(Arrival { boundary, position: rows.start, at: now });
        }
    }

    pub fn on_status(&mut self, status: &Status) {
        if self.holdup.is_some() {
            self.computed.retain(|&(epoch, _)| epoch != status.key.epoch);
            self.computed.push((status.key.epoch, status.computed));
        }
    }
}

fn find(arrivals: &[Arrival], boundary: u16, position: u32) -> Option<Time> {
    arrivals.iter().find(|it| (it.boundary, it.position) == (boundary, position)).map(|it| it.at)
}

impl Session {
    /// Whether a hop's copies should come at once, to be timed.
    pub(super) fn is_timed(&self, hop: &Hop) -> bool {
        let is_close = || self.saved(hop.span.end) + MOST_LAG >= self.confirmed();
        hop.is_main() && (self.stopwatch.wants_all || self.stopwatch.run.is_some() && is_close())
    }

    pub(super) fn time_hops(&mut self, now: Time, shared: &mut Shared) {
        let is_waiting = self.is_whole() && self.delivery.alarm().is_some();
        if is_waiting && now - self.delivery.waiting_since >= STUCK_AFTER {
            self.find_holdup(now, shared);
        } else if std::mem::take(&mut self.stopwatch.holdup).is_some() {
            (self.stopwatch.wants_all, self.stopwatch.computed) = (false, Vec::new());
        }
        let confirmed = self.confirmed();
        if !self.is_whole() || !self.chain().all(|hop| hop.is_filled) {
            (self.stopwatch.run, self.stopwatch.next_run) = (None, now + FIRST_PAUSE);
        } else if let Some((first, arrivals)) = self.stopwatch.run.take_if(|run| confirmed >= run.0 + LAPS) {
            let has_found = self.judge_laps(now, shared, first, &arrivals);
            self.stopwatch.fruitless = if has_found { 0 } else { self.stopwatch.fruitless + 1 };
            self.stopwatch.next_run = now + FIRST_PAUSE * (1 << (2 * self.stopwatch.fruitless).min(6));
        } else if self.stopwatch.run.is_none() && now >= self.stopwatch.next_run {
            self.stopwatch.next_run = now + FIRST_PAUSE;
            let promised = |(before, hop): (&Hop, &Hop)| {
                hop.promised_ms(shared)
                    + shared.membership.record.drag_ms(hop.peer())
                    + self.travel_ms(&shared.membership, before, hop)
            };
            let promised_ms: f32 = self.links().map(promised).sum();
            if 1e3 / self.delivery.steps_per_s() > SLOWER * promised_ms + SLACK_MS {
                self.stopwatch.run = Some((confirmed + 1, Vec::new()));
            }
        }
    }

    /// Marks a peer that says no to a hop although its advert, which comes with the answer, says yes.
    pub(super) fn check_refusal(&self, now: Time, membership: &mut Membership, hop: &Hop, reason: Refusal) {
        let Some(advert) =
            membership.get(hop.peer()).filter(|entry| entry.is_serving()).map(|entry| &entry.advert)
        else {
            return;
        };
        let has_room = advert.span.covers(hop.span)
            && advert.has_room(advert.free_positions, &self.need(hop.span, hop.claim));
        if has_room && !hop.claim.is_standby() && matches!(reason, Refusal::Full | Refusal::NotHeld) {
            let drag_ms = membership.record.drag_ms(hop.peer()) + FALSE_ROOM_MS;
            membership.record.mark(now, hop.peer(), drag_ms, false);
        }
    }

    /// Marks the hops that were too slow. True if there were any.
    fn judge_laps(&mut self, now: Time, shared: &mut Shared, first: u32, arrivals: &[Arrival]) -> bool {
        let mut verdicts = Vec::new();
        for (before, hop) in self.links() {
            let lap = |position: u32| {
                let input = find(arrivals, before.span.end, position - u32::from(hop.span.start == 0))?;
                let output = find(arrivals, hop.span.end, position)?;
                Some(to_ms(output - input) - to_ms(input - output))
            };
            let mut laps: Vec<f32> = (first..first + LAPS).filter_map(lap).collect();
            laps.sort_by(f32::total_cmp);
            let Some(usual) = laps.get(laps.len() / 2).filter(|_| laps.len() >= LAPS as usize / 2) else {
                continue;
            };
            let [its, befores] = [hop, before].map(|hop| to_ms(shared.membership.round_trip(hop.peer())));
            let took = usual - (its - befores) / 2.0 - self.travel_ms(&shared.membership, before, hop);
            let promised = hop.promised_ms(shared);
            if took > TOO_SLOW * promised + SLACK_MS {
                verdicts.push((hop.peer(), hop.span, took - promised));
            }
        }
        for &(peer, span, drag_ms) in &verdicts {
            let is_most_of_the_wait = 2.0 * drag_ms * self.delivery.steps_per_s() > 1e3;
            // Where all holders are crowded, each is found slow in turn, and sessions would only swing between them.
            let is_unmarked = |advert: &Advert| {
                advert.contact.id != peer && shared.membership.record.drag_ms(advert.contact.id) == 0.0
            };
            let others =
                shared.membership.live().filter(|advert| is_unmarked(advert)).map(|advert| advert.span);
            let has_better = first_hole(span, others).is_none();
            shared.membership.record.mark(now, peer, drag_ms, is_most_of_the_wait && has_better);
            self.moves.review_soon(now, &mut shared.rng);
        }
        !verdicts.is_empty()
    }

    /// Watches the first hop that has not passed on what it was given, and marks it if it gets nowhere.
    fn find_holdup(&mut self, now: Time, shared: &mut Shared) {
        // A hop that catches up has no outputs to show yet, so there its word must do.
        let is_stepping = self.chain().all(|hop| hop.is_filled);
        let progress = |hop: &Hop| match is_stepping {
            true => self.saved(hop.span.end),
            false => self.stopwatch.computed.iter().find(|it| it.0 == hop.key.epoch).map_or(0, |it| it.1),
        };
        let is_behind = |hop: &&Hop| (is_stepping || !hop.is_filled) && progress(hop) < self.saved(0);
        let Some(hop) = self.chain().find(is_behind) else { return };
        let (state, peer, cost) = ((hop.key.epoch, progress(hop)), hop.peer(), hop.advert.cost);
        let lacks_input = hop.span.start > 0 && hop.received < self.saved(hop.span.start);
        let batch = from_ms(f32::from(hop.advert.span.len()) * cost.block_ms(LONGEST_BATCH));
        let since = self.stopwatch.holdup.filter(|&(was, _)| was == state).map_or(now, |(_, since)| since);
        (self.stopwatch.holdup, self.stopwatch.wants_all) = (Some((state, since)), is_stepping);
        if now - since >= batch + if is_stepping { STEP_PATIENCE } else { BULK_PATIENCE } {
            shared.membership.record.mark(now, peer, to_ms(now - self.delivery.waiting_since), true);
            self.stopwatch.holdup = Some((state, now));
        } else if lacks_input && is_stepping && now - since >= STEP_PATIENCE / 2 {
            let hop = self.hops.iter_mut().find(|hop| hop.key.epoch == state.0).expect("just found");
            hop.bypass.0 = hop.bypass.0.max(now + FED_FOR);
        }
    }

    /// Each hop of the chain, after the one that it follows.
    fn links(&self) -> impl Iterator<Item = (&Hop, &Hop)> {
        self.chain().last().into_iter().chain(self.chain()).zip(self.chain())
    }

    /// How long a step is on its way between them.
    fn travel_ms(&self, membership: &Membership, before: &Hop, hop: &Hop) -> f32 {
        let closes_ring = hop.span.start == 0 && self.path == Path::Ring;
        if hop.inlet == Inlet::Client && !closes_ring {
            to_ms(membership.round_trip(before.peer()) + membership.round_trip(hop.peer())) / 2.0
        } else {
            Coordinates::round_trip_ms(before.advert.coordinates, hop.advert.coordinates) / 2.0
        }
    }

    /// The end of the client's tape of a boundary.
    fn saved(&self, boundary: u16) -> u32 {
        self.tapes.get(&boundary).map_or(0, |tape| tape.end())
    }
}

impl Hop {
    /// What its peer's advert now says that a step takes.
    fn promised_ms(&self, shared: &Shared) -> f32 {
        Price::promised_ms(self.latest_advert(shared), self.span, shared.config.position_bytes)
    }
}
