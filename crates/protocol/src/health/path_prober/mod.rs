//! How a few peers of each swarm measure what a path between regions carries, for clients' [`FarPaths`](super::FarPaths).
//!
//! A probe offers filler to one far peer at a steady rate, and times the backpressure, which every system reports. Real
//! transfers will not do: the first long one is usually the replay that should not have been sent.

#[cfg(test)]
mod tests;

use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::config::transfer_ms;
use crate::limits::{FIRST_PATH_SURVEY, LONGEST_PATH_PROBE, PATH_MEMORY, PATH_SURVEY_PERIOD};
use crate::outbox::Outbox;
use crate::time::{from_ms, to_ms};
use crate::{Advert, Contact, Coordinates, Message, NodeConfig, NodeId, Output, Rng, Time};

/// How many adverts of a shard should carry a figure.
const WANTED_FIGURES: f32 = 7.0;
/// A shorter path shows too little of the window.
const LEAST_FAR_MS: f32 = 40.0;
/// A step may find one piece ahead of it on the uplink, so a piece is no larger than a step of a large model.
const PIECE_BYTES: u32 = 16 << 10;
/// The most that a peer sends in [`PATH_MEMORY`]. The first half of a probe is not timed: the window that slow start reaches
/// takes several losses to shrink, and those may be thousands of packets apart.
const MOST_BYTES: u32 = 32 << 20;
/// A probe takes this share of the slower link, up to a rate that matters to no plan. A peer may have less than it claims.
const LINK_SHARE: f32 = 0.25;
const MOST_MBIT: f32 = 25.0;
/// The first piece may have to wait this many round trips for a dial. Others that waited with it would then all arrive at once.
const DIAL_ROUND_TRIPS: f32 = 4.0;
/// That a path took all that it was offered means something only if that was this much in each round trip.
const TELLING_WINDOW_BYTES: f32 = 65536.0;

pub(crate) struct PathProber {
    rng: Rng,
    position_bytes: u32,
    next_survey: Time,
    probe: Option<Probe>,
    /// The round trips that a row took, and when that was measured.
    figure: Option<(f32, Time)>,
}

struct Probe {
    to: Contact,
    round_trip_ms: f32,
    /// The time between two pieces.
    spacing: Duration,
    began: Time,
    last_sent: Time,
    bytes: u32,
    /// When the second half began, and the bytes before it.
    timed_from: Option<(Time, u32)>,
    /// The time of the second half's pieces that the connection held up for longer than their spacing.
    held_up: Duration,
}

impl PathProber {
    pub fn new(now: Time, config: &NodeConfig) -> PathProber {
        PathProber {
            rng: Rng::seed_from_u64(config.seed.rotate_left(16)),
            position_bytes: config.position_bytes,
            next_survey: now + FIRST_PATH_SURVEY,
            probe: None,
            figure: None,
        }
    }

    /// What the peer should advertise.
    pub fn far_row_trips(&self) -> Option<f32> {
        self.figure.map(|(trips, _)| trips)
    }

    /// Starts a probe if the lot falls on this peer. The more figures the swarm lacks, the likelier that is. Others' figures
    /// never make it impossible, since they may be lies.
    pub fn tick<'a>(&mut self, now: Time, own: &Advert, others: impl Iterator<Item = &'a Advert>) {
        self.figure.take_if(|(_, at)| now - *at > PATH_MEMORY);
        if now < self.next_survey || self.probe.is_some() || self.figure.is_some() || !is_measurable(own) {
            return;
        }
        self.next_survey = now + PATH_SURVEY_PERIOD.mul_f32(self.rng.random_range(0.5..1.5));
        let others: Vec<&Advert> = others.collect();
        let figures = others.iter().filter(|it| it.far_row_trips.is_some()).count();
        let expiring = WANTED_FIGURES * PATH_SURVEY_PERIOD.div_duration_f32(PATH_MEMORY);
        let wanted = (WANTED_FIGURES - figures as f32).max(expiring);
        if self.rng.random::<f32>() * (others.len() + 1) as f32 <= wanted {
            self.probe = others.iter().filter_map(|it| Probe::new(now, own, it)).choose(&mut self.rng);
        }
    }

    /// Gives a probe up if rows come to share its connection, where they would wait behind the filler.
    pub fn on_output<E>(&mut self, output: &Output<E>) {
        if let Output::Send { to, message: Message::Inputs { .. } | Message::Outputs { .. }, .. } = output {
            self.on_lost(*to);
        }
    }

    pub fn on_lost(&mut self, node: NodeId) {
        if self.probe.as_ref().is_some_and(|probe| probe.to.id == node) {
            self.give_up();
        }
    }

    /// Ends any probe without a figure. The peer rests in proportion to what it has sent, so that a far peer which spoils
    /// every probe is sent no more than one that spoils none.
    pub fn give_up(&mut self) {
        if let Some(probe) = self.probe.take() {
            let rest = PATH_MEMORY.mul_f32(probe.bytes as f32 / MOST_BYTES as f32);
            self.next_survey = self.next_survey.max(probe.last_sent + rest);
        }
    }

    pub fn on_drained(&mut self, now: Time, node: NodeId) {
        if let Some(probe) = &mut self.probe
            && probe.to.id == node
            && probe.timed_from.is_some()
            && now - probe.last_sent > probe.spacing
        {
            probe.held_up += now - probe.last_sent;
            // Another message may fill the connection before the next piece does, and this wait must count only once.
            probe.last_sent = now.saturating_sub(probe.spacing);
        }
    }

    /// Sends the next piece of a probe, or ends it. All other work must have been offered the uplink first.
    pub fn advance<E>(&mut self, now: Time, outbox: &mut Outbox<E>) {
        let is_due = self.wake(outbox).is_some_and(|at| at <= now);
        let Some(probe) = &mut self.probe else { return };
        if probe.bytes >= MOST_BYTES || now - probe.began > LONGEST_PATH_PROBE {
            self.figure = probe.row_trips(self.position_bytes).map(|trips| (trips, now));
            tracing::debug!(peer = ?probe.to.id, probe.bytes, figure = ?self.figure, "measured a far path");
            self.give_up();
        } else if is_due {
            if probe.bytes >= MOST_BYTES / 2 || now - probe.began > LONGEST_PATH_PROBE / 2 {
                probe.timed_from.get_or_insert((now, probe.bytes));
            }
            (probe.last_sent, probe.bytes) = (now, probe.bytes + PIECE_BYTES);
            outbox.send(now, &probe.to, Message::Filler(vec![0; PIECE_BYTES as usize]));
        }
    }

    /// When the next piece can go. It takes the uplink only while that is idle.
    pub fn wake<E>(&self, outbox: &Outbox<E>) -> Option<Time> {
        let probe = self.probe.as_ref().filter(|it| !outbox.backpressured.contains(&it.to.id))?;
        let dial_ms = if probe.bytes == PIECE_BYTES { DIAL_ROUND_TRIPS * probe.round_trip_ms } else { 0.0 };
        Some(outbox.free_at().max(probe.last_sent + probe.spacing + from_ms(dial_ms)))
    }
}

impl Probe {
    /// A probe of the path to `other`, if that is long, and both links are fast enough to tell.
    fn new(now: Time, own: &Advert, other: &Advert) -> Option<Probe> {
        let round_trip_ms = Coordinates::far_ms(own.coordinates, other.coordinates);
        let mbit = MOST_MBIT.min(LINK_SHARE * own.link.up_mbit.min(other.link.down_mbit));
        let is_telling = transfer_ms(TELLING_WINDOW_BYTES as u32, mbit) <= round_trip_ms;
        (is_measurable(other) && round_trip_ms >= LEAST_FAR_MS && is_telling).then(|| Probe {
            to: other.contact.clone(),
            round_trip_ms,
            spacing: from_ms(transfer_ms(PIECE_BYTES, mbit)),
            began: now,
            last_sent: now,
            bytes: 0,
            timed_from: None,
            held_up: Duration::ZERO,
        })
    }

    /// Nothing if the other side has stopped reading, or the uplink was too busy to offer the path much.
    fn row_trips(&self, position_bytes: u32) -> Option<f32> {
        let (since, untimed_bytes) = self.timed_from?;
        let (time, bytes) = (self.last_sent - since, (self.bytes - untimed_bytes) as f32);
        let was_offered_enough = bytes * self.round_trip_ms >= TELLING_WINDOW_BYTES * to_ms(time);
        let is_telling = !time.is_zero() && (was_offered_enough || 2 * self.held_up > time);
        is_telling.then(|| to_ms(self.held_up) / self.round_trip_ms * position_bytes as f32 / bytes)
    }
}

/// The most filler that a peer which keeps to the protocol sends in `time`.
pub fn most_filler_bytes(time: Duration) -> u64 {
    (f64::from(MOST_BYTES) * (2.0 + time.div_duration_f64(PATH_MEMORY))) as u64
}

/// A path through a relay would measure the relay, and use up its owner's link.
fn is_measurable(advert: &Advert) -> bool {
    advert.coordinates.is_some() && advert.circuit.is_none()
}
