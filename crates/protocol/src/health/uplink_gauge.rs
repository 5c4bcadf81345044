//! How fast a peer's uplink really is. What the peer was told is only the most that it believes.
//!
//! A slow reader and a thin uplink both hold rows back. But a queue on the uplink delays the packets to *every* node, so the estimate falls
//! only while nobody gets any promptly, not even a neighbour that is pinged to find out. It rises while the link is full and has no queue.
//!
//! A delay, as on poor Wi-Fi or a longer route, looks like a jam too. So the estimate rises quickly again, unless the link was surely given
//! more than it carried. And a queue drains once the estimate has fallen, so lateness that stays level is no queue.
//!
//! The driver reports what each connection has had acknowledged, and the peer advertises the estimate. `journal/thin-links.md`
//! has the figures.

use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::config::transfer_ms;
use crate::time::{from_ms, to_ms};
use crate::{Delivery, SourceIp, Time};

/// Packets that wait for longer have met a queue. A peer keeps less bulk on its link, and acknowledgements are delayed for less.
const LONG_QUEUE: Duration = Duration::from_millis(60);
/// A jam is believed after so many reports. Neighbours are pinged after the first.
const JAM_REPORTS: u32 = 3;
/// A link that carries this share of the estimate is being kept full.
const FULL: f32 = 0.75;
/// The estimate falls to this share of what a jammed link carried, so that its queue drains.
const AFTER_JAM: f32 = 0.9;
/// Near a proven limit, it rises by `n²` times this with the `n`th report of a full link since the last jam: a fifth in 10 s.
const GROWTH: f32 = 1e-5;
/// Elsewhere it rises by this factor with each: tenfold in little over 2 s.
const QUICK_GROWTH: f32 = 1.3;
/// Rates that differ by less than this factor are the same limit.
const SAME_LIMIT: f32 = 1.3;
/// A link was surely too slow if it was given this many times what it carried.
const OVERLOAD: f32 = 1.15;
/// TCP holds back a few packets for other reasons than a lack of room.
const BACKLOG_BYTES: u32 = 4 << 10;
/// Packets that have been equally late for this long, with none held back, meet no queue of this peer's making.
const STANDING: Duration = Duration::from_secs(3);
/// If they are so for this long, the estimate's falls have not helped, and are undone when that ends.
const FELL_IN_VAIN: Duration = Duration::from_secs(12);
/// Clients shun a thin link, and may never fill it. So the estimate also doubles in this time.
const DOUBLING: Duration = Duration::from_secs(300);
const LEAST_MBIT: f32 = 0.1;
/// A link that has shown nothing yet is handed this much bulk at a time.
const LEAST_BURST_BYTES: u32 = 16 << 10;

pub(crate) struct UplinkGauge {
    told_mbit: f32,
    mbit: f32,
    /// The most that one report has counted since the last jam. `None` where the system reports nothing.
    shown_bytes: Option<u32>,
    reported: Time,
    /// For how long the link had been kept busy by then, at the estimate's speed.
    busy: Duration,
    spell: Option<Spell>,
    /// The estimate goes back to this while no packet is late, even if the link is not full.
    former_mbit: f32,
    jam: Option<Jam>,
    limit: Option<Limit>,
    full_reports: u32,
}

/// Reports in a row in which every machine's packets have been late.
#[derive(Clone, Copy)]
struct Spell {
    since: Time,
    least_queue: Duration,
    /// The estimate before it.
    former_mbit: f32,
    /// See [`FELL_IN_VAIN`].
    is_delay: bool,
}

/// What the link carried in its last jam.
#[derive(Clone, Copy)]
struct Limit {
    mbit: f32,
    is_proven: bool,
}

/// Reports in a row in which the link was given more than it carried.
#[derive(Default)]
struct Jam {
    reports: u32,
    best_mbit: f32,
    /// The sum of what it was given beyond [`OVERLOAD`], and whether TCP always held more.
    overload_mbit: f32,
    has_backlog: bool,
    /// One machine alone could be slow by itself.
    first_witness: SourceIp,
    has_second_witness: bool,
}

/// What the peer must do about a report.
#[derive(Debug, PartialEq)]
pub(crate) enum Finding {
    /// Send something to nodes that no reader has chosen.
    Doubt,
    /// The estimate has fallen. What the link has been given will take this long.
    Thin { backlog: Duration },
}

impl UplinkGauge {
    pub fn new(now: Time, told_mbit: f32) -> UplinkGauge {
        let (shown_bytes, busy, spell, former_mbit, jam, limit, full_reports) = Default::default();
        UplinkGauge {
            told_mbit,
            mbit: told_mbit,
            shown_bytes,
            reported: now,
            busy,
            spell,
            former_mbit,
            jam,
            limit,
            full_reports,
        }
    }

    pub fn mbit(&self) -> f32 {
        self.mbit
    }

    /// The most bulk to hand over at a time. However wrong the estimate is, an answer waits behind that for one report's time.
    pub fn burst_bytes(&self) -> Option<u32> {
        self.shown_bytes.map(|bytes| bytes.max(LEAST_BURST_BYTES))
    }

    /// Takes what each connection has delivered since the last report, and for how long the link has been kept `busy` in all.
    pub fn observe(&mut self, now: Time, deliveries: &[Delivery], busy: Duration) -> Option<Finding> {
        let period = now - std::mem::replace(&mut self.reported, now);
        let given_mbit =
            self.mbit * to_ms(busy - std::mem::replace(&mut self.busy, busy)) / to_ms(period).max(1.0);
        self.raise(period.div_duration_f32(DOUBLING).exp2());
        let bytes = deliveries.iter().map(|it| it.bytes).fold(0, u32::saturating_add);
        let unsent_bytes = deliveries.iter().map(|it| it.unsent_bytes).fold(0, u32::saturating_add);
        let mbit = transfer_ms(bytes, 1.0) / to_ms(period).max(1.0);
        let is_full = mbit >= FULL * self.mbit;
        self.shown_bytes = self.shown_bytes.max((bytes > 0).then_some(bytes));
        let (jam, last_spell) = (self.jam.take(), self.spell);
        let since = last_spell.map_or(now.saturating_sub(period), |spell| spell.since);
        let Some(queue) = common_queue(deliveries, now - since + period) else {
            if !deliveries.is_empty() {
                self.spell = None;
                self.mbit = self.mbit.max(self.former_mbit.min(QUICK_GROWTH * self.mbit));
            }
            if is_full {
                self.on_full(mbit);
            }
            return None;
        };
        let former_mbit = self.mbit.max(std::mem::take(&mut self.former_mbit));
        let spell =
            self.spell.get_or_insert(Spell { since, least_queue: queue, former_mbit, is_delay: false });
        spell.least_queue = spell.least_queue.min(queue);
        let has_grown = queue > spell.least_queue + LONG_QUEUE;
        let level_for = if has_grown { Duration::ZERO } else { now - since };
        spell.is_delay |= level_for >= FELL_IN_VAIN;
        if spell.is_delay {
            (self.former_mbit, self.limit) = (spell.former_mbit, None);
        }
        let has_backlog = unsent_bytes > BACKLOG_BYTES;
        if level_for >= STANDING && is_full && !has_backlog && given_mbit > FULL * mbit {
            self.limit = None;
            self.on_full(mbit);
            return None;
        }
        // Acknowledgements also wait on a busy downlink. Then TCP still takes all that it is given.
        if last_spell.is_none() || !is_full && !has_backlog || mbit >= FULL * self.told_mbit {
            return None;
        }
        let witnesses = || deliveries.iter().filter(|it| it.queue > LONG_QUEUE).map(|it| it.to);
        let first_witness = witnesses().next()?;
        let mut jam = jam.unwrap_or(Jam { has_backlog, first_witness, ..Jam::default() });
        jam.reports += 1;
        jam.best_mbit = jam.best_mbit.max(mbit);
        jam.overload_mbit += given_mbit - OVERLOAD * mbit;
        jam.has_backlog &= has_backlog;
        jam.has_second_witness |= witnesses().any(|to| to != jam.first_witness);
        if jam.reports < JAM_REPORTS || !jam.has_second_witness {
            return (self.jam.insert(jam).reports == 1).then_some(Finding::Doubt);
        }
        let is_proven = self.is_proven_by(&jam, has_grown);
        self.limit = Some(Limit { mbit: jam.best_mbit, is_proven });
        self.mbit = (AFTER_JAM * jam.best_mbit).max(LEAST_MBIT).min(self.mbit);
        (self.shown_bytes, self.full_reports) = (Some(bytes), 0);
        tracing::debug!(mbit = self.mbit, ?queue, is_proven, "the uplink carries less than was believed");
        Some(Finding::Thin { backlog: queue + from_ms(transfer_ms(unsent_bytes, self.mbit)) })
    }

    /// Whether a `jam`, whose queue `has_grown` or not, shows the true limit of the link.
    fn is_proven_by(&self, jam: &Jam, has_grown: bool) -> bool {
        let same =
            self.limit.filter(|it| (it.mbit / jam.best_mbit).max(jam.best_mbit / it.mbit) < SAME_LIMIT);
        let is_overloaded = jam.overload_mbit > 0.0;
        jam.has_backlog && (is_overloaded || has_grown)
            || same.is_some_and(|it| it.is_proven || jam.has_backlog || is_overloaded)
    }

    /// The link has carried so many `mbit`, which is about all that it was believed to, and has no queue.
    fn on_full(&mut self, mbit: f32) {
        self.full_reports = self.full_reports.saturating_add(1);
        self.limit.take_if(|limit| mbit.min(self.mbit) > SAME_LIMIT * limit.mbit && limit.is_proven);
        if self.limit.is_some_and(|limit| limit.is_proven) {
            self.raise(1.0 + GROWTH * (self.full_reports as f32).powi(2));
        } else {
            self.raise(QUICK_GROWTH.max(mbit / self.mbit));
        }
    }

    fn raise(&mut self, factor: f32) {
        self.mbit = (self.mbit * factor).min(self.told_mbit);
    }
}

/// The shortest of the long queues, if every machine's packets have met one. A connection that is younger than the queue takes that
/// for part of its round trip, and so may show none.
fn common_queue(deliveries: &[Delivery], queue_age: Duration) -> Option<Duration> {
    let queued = || deliveries.iter().filter(|it| it.queue > LONG_QUEUE);
    let machines = FxHashSet::from_iter(queued().map(|it| it.to));
    let is_common = deliveries.iter().all(|it| it.age < queue_age || machines.contains(&it.to));
    queued().map(|it| it.queue).min().filter(|_| is_common)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DELIVERY_PERIOD;

    const PERIOD_MS: f32 = DELIVERY_PERIOD.as_millis() as f32;

    fn delivery(to: u64, mbit: f32, queue_ms: f32, unsent_bytes: u32) -> Delivery {
        let bytes = (mbit * PERIOD_MS * 125.0) as u32;
        Delivery { to: SourceIp(to), age: DOUBLING, bytes, queue: from_ms(queue_ms), unsent_bytes }
    }

    fn report(gauge: &mut UplinkGauge, deliveries: &[Delivery]) -> Option<Finding> {
        gauge.observe(gauge.reported + DELIVERY_PERIOD, deliveries, gauge.busy + DELIVERY_PERIOD)
    }

    /// Sends bulk at the estimate, and a trickle to a second node, over a link with 200 ms of buffer. Gives the share that was used.
    fn fill(gauge: &mut UplinkGauge, real_mbit: f32, reports: u32) -> f32 {
        let (mut queue_ms, mut used_ms) = (0.0_f32, 0.0);
        for _ in 0..reports {
            let given_ms = queue_ms + PERIOD_MS * gauge.mbit() / real_mbit;
            let sent_ms = given_ms.min(PERIOD_MS);
            (queue_ms, used_ms) = ((given_ms - sent_ms).min(200.0), used_ms + sent_ms);
            let bulk =
                delivery(1, real_mbit * sent_ms / PERIOD_MS, queue_ms, 30_000 * u32::from(queue_ms == 200.0));
            report(gauge, &[bulk, delivery(2, 0.001, queue_ms, 0)]);
        }
        used_ms / PERIOD_MS / reports as f32
    }

    #[test]
    fn the_estimate_follows_a_link_down_and_up_but_not_beyond_what_was_told() {
        let mut gauge = UplinkGauge::new(Time::ZERO, 100.0);
        for (real_mbit, reports) in [(1.0, 4), (20.0, 110), (5.0, 4)] {
            fill(&mut gauge, real_mbit, reports);
            assert!((0.8..1.3).contains(&(gauge.mbit() / real_mbit)), "{} for {real_mbit}", gauge.mbit());
            assert!(fill(&mut gauge, real_mbit, 200) > 0.9);
        }
        fill(&mut gauge, 1000.0, 100);
        assert_eq!(gauge.mbit(), 100.0);
    }

    /// A wide link carries all of so many `mbit`, each packet `late_ms` late.
    fn carry(gauge: &mut UplinkGauge, mbit: f32, late_ms: f32, unsent_bytes: u32) {
        let busy = gauge.busy + DELIVERY_PERIOD.mul_f32(mbit / gauge.mbit());
        let deliveries = [1, 2].map(|to| delivery(to, mbit / 2.0, late_ms, unsent_bytes));
        gauge.observe(gauge.reported + DELIVERY_PERIOD, &deliveries, busy);
    }

    #[test]
    fn a_wide_link_whose_packets_are_often_late_soon_carries_a_replay() {
        // Steps alone, and in each second out of two a delay. TCP's window falls short in the first.
        let (mut gauge, steps_mbit) = (UplinkGauge::new(Time::ZERO, 100.0), 0.3);
        let late_ms = |report: u32| if report % 8 < 4 { 150.0 } else { 0.0 };
        for report in 0..80 {
            carry(&mut gauge, steps_mbit, late_ms(report), if report < 4 { 30_000 } else { 100 });
        }
        let mut replayed_mbit = 0.0;
        for report in 0..24 {
            let mbit = gauge.mbit().max(steps_mbit);
            carry(&mut gauge, mbit, late_ms(report), 100);
            replayed_mbit += (mbit - steps_mbit) * DELIVERY_PERIOD.as_secs_f32();
        }
        assert!(replayed_mbit > 5.0, "{replayed_mbit} Mbit in 6 s");
    }

    #[test]
    fn a_thin_link_that_nobody_uses_is_slowly_forgotten_but_is_still_given_little_at_a_time() {
        let mut gauge = UplinkGauge::new(Time::ZERO, 100.0);
        assert_eq!(gauge.burst_bytes(), None);
        fill(&mut gauge, 1.0, 4);
        gauge.observe(gauge.reported + 1000 * DOUBLING, &[], gauge.busy);
        assert_eq!(gauge.mbit(), 100.0);
        assert!(gauge.burst_bytes().is_some_and(|bytes| bytes < 32_000));
    }

    #[test]
    fn a_connection_that_was_made_in_a_jam_does_not_hide_it() {
        let mut gauge = UplinkGauge::new(Time::ZERO, 100.0);
        for reports in 0..4 {
            let new = Delivery { age: reports * DELIVERY_PERIOD, ..delivery(3, 0.001, 0.0, 0) };
            report(&mut gauge, &[delivery(1, 0.5, 200.0, 30_000), delivery(2, 0.5, 200.0, 0), new]);
        }
        assert!(gauge.mbit() < 1.0);
    }

    #[test]
    fn a_route_that_has_become_longer_is_soon_filled_again() {
        let mut gauge = UplinkGauge::new(Time::ZERO, 18.0);
        // TCP's window is too small for the new round trip at first.
        (0..4).for_each(|_| carry(&mut gauge, 1.0, 100.0, 30_000));
        for _ in 0..24 {
            let mbit = gauge.mbit();
            carry(&mut gauge, mbit, 100.0, 0);
        }
        assert_eq!(gauge.mbit(), 18.0);
    }

    #[test]
    fn a_spell_of_delay_and_loss_is_forgotten_within_ten_seconds() {
        let mut gauge = UplinkGauge::new(Time::ZERO, 18.0);
        for (ms, delay_ms, unsent_bytes) in [(20_000.0, 120.0, 8000), (10_000.0, 0.0, 0)] {
            for _ in 0..(ms / PERIOD_MS) as u32 {
                report(
                    &mut gauge,
                    &[delivery(1, 0.25, delay_ms, unsent_bytes), delivery(2, 0.001, delay_ms, 0)],
                );
            }
        }
        assert!(gauge.mbit() > 9.0, "a spell of delay has left {} of 18 Mbit/s", gauge.mbit());
    }

    #[test]
    fn slow_readers_do_not_lower_it() {
        for (readers, has_neighbour) in [(1, false), (1, true), (50, true)] {
            let (mut gauge, mut finding) = (UplinkGauge::new(Time::ZERO, 100.0), None);
            for _ in 0..100 {
                let is_pinged = has_neighbour && finding == Some(Finding::Doubt);
                let neighbour = is_pinged.then(|| delivery(99, 0.001, 0.0, 0));
                let readers = (0..readers).map(|to| delivery(to, 0.1, 900.0, 30_000));
                finding = report(&mut gauge, &Vec::from_iter(readers.chain(neighbour)));
            }
            assert_eq!(gauge.mbit(), 100.0);
        }
    }

    #[test]
    fn nor_do_late_acknowledgements_or_a_link_that_is_full_at_the_told_speed() {
        for (mbit, unsent_bytes) in [(1.0, 0), (48.0, 30_000)] {
            let mut gauge = UplinkGauge::new(Time::ZERO, 100.0);
            for _ in 0..100 {
                assert_eq!(
                    report(&mut gauge, &[1, 2].map(|to| delivery(to, mbit, 300.0, unsent_bytes))),
                    None
                );
            }
        }
    }
}
