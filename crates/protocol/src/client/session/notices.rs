//! What a user has been told of the present wait, and the clocks that decide what they are told next.

use std::time::Duration;

use super::replay_progress::ReplayProgress;
use super::stall::{self, Wait};
use crate::client::progress::WaitReason;
use crate::limits::{HOLE_NOTICE, LONGEST_REPAIR, NOTICE_AFTER, WHOLE_FOR};
use crate::{SessionEvent, Span, Stall, Time};

/// After this long under a capacity stall a session keeps newcomers out, in good time for the 10 s that are promised.
const STARVING_AFTER: Duration = Duration::from_secs(6);
/// When a hole ends, its holder may have been back for this long. [`LONGEST_REPAIR`](crate::limits::LONGEST_REPAIR) leaves a margin for a
/// longer time.
const UNNOTICED_RETURN: Duration = Duration::from_secs(2);

pub(super) struct Notices {
    /// The stall that is in force.
    stall: Option<Stall>,
    /// When the user was last told anything.
    told: Time,
    /// The stall that this was of, if any.
    told_stall: Option<Stall>,
    /// The last hole that the session has waited in, and when it last did.
    hole: Option<(Span, Time)>,
    /// The blocks that last had too few holders for a second opinion, and from when until when they were seen to.
    lack: Option<(Span, Time, Time)>,
    /// Since when other blocks than those of a lasting `lack` have been wanted in their place.
    other_lack_since: Option<Time>,
    /// The user has heard of a stall, and must hear of its end.
    owes_resumption: bool,
    pub replay: ReplayProgress,
    /// When the present repair could begin: at the last token or the end of a hole, but for the time spent short of capacity.
    repairable_since: Time,
    /// From when a notice of `capacity` stands until the next token or hole: once the repair is overdue, or one has been taken back.
    shortage_stands_from: Time,
    /// How much of this wait has been for lack of capacity, and when that was last added to.
    starved: (Duration, Time),
}

impl Notices {
    pub fn new(now: Time) -> Notices {
        Notices {
            stall: None,
            told: now,
            told_stall: None,
            hole: None,
            lack: None,
            other_lack_since: None,
            owes_resumption: false,
            replay: ReplayProgress::default(),
            repairable_since: now,
            shortage_stands_from: now + LONGEST_REPAIR,
            starved: (Duration::ZERO, now),
        }
    }

    pub fn stall(&self) -> Option<Stall> {
        self.stall
    }

    pub fn set_stall(&mut self, stall: Option<Stall>) {
        self.stall = stall;
    }

    /// Whether the user has heard nothing for long enough to wonder.
    pub fn is_due(&self, now: Time) -> bool {
        now - self.told >= NOTICE_AFTER
    }

    pub fn was_told_of_hole(&self) -> bool {
        matches!(self.told_stall, Some(Stall::NoHolder(_)))
    }

    pub fn was_told_of_lack(&self) -> bool {
        matches!(self.told_stall, Some(Stall::NoWitness(_)))
    }

    /// The blocks that have only just got a holder again, if any.
    pub fn recent_hole(&self, now: Time) -> Option<Span> {
        self.hole.filter(|&(_, at)| now - at < HOLE_NOTICE).map(|(blocks, _)| blocks)
    }

    /// The same for a second holder that was long lacking.
    pub fn recent_lack(&self, now: Time) -> Option<Span> {
        let (blocks, since, seen) = self.lack?;
        (seen - since >= HOLE_NOTICE && now - seen < HOLE_NOTICE).then_some(blocks)
    }

    pub fn on_told(&mut self, now: Time, event: &SessionEvent) {
        self.told = now;
        self.told_stall = if let SessionEvent::Stalled(stall) = event { Some(*stall) } else { None };
        self.owes_resumption |= matches!(event, SessionEvent::Stalled(_));
    }

    /// The session goes on after its reader has held it back.
    pub fn on_released(&mut self, now: Time) {
        self.begin_repair(now);
    }

    /// Two hops were cut off from each other until then. The wait for a bridge between them was no wait for room.
    pub fn on_cut(&mut self, until: Time) {
        self.repairable_since = self.repairable_since.max(until.saturating_sub(UNNOTICED_RETURN));
    }

    /// Ends the wait. True if the user must be told that the session has resumed.
    pub fn on_token(&mut self, now: Time) -> bool {
        (self.stall, self.starved, self.lack) = (None, (Duration::ZERO, now), None);
        self.begin_repair(now);
        if self.owes_resumption {
            self.replay = ReplayProgress::default();
        }
        std::mem::take(&mut self.owes_resumption)
    }

    /// Stops the clocks that do not run while the session waits for this `reason`.
    pub fn observe(&mut self, now: Time, reason: WaitReason) {
        if let WaitReason::Hole(blocks) = reason {
            self.hole = Some((blocks, now));
            self.begin_repair(now.saturating_sub(UNNOTICED_RETURN));
        }
        if matches!(reason, WaitReason::Hole(_) | WaitReason::Refused { .. }) {
            // This time says nothing of a replay's speed.
            self.replay.restart();
        }
    }

    /// Takes the blocks of which one more holder is `wanted` now. A holder that is back only for a moment does not end the lack,
    /// and one that is suspected only for a moment does not move it to other blocks.
    pub fn observe_lack(&mut self, now: Time, wanted: Option<Span>) {
        let other_since = self.other_lack_since.take().unwrap_or(now);
        let Some(mut blocks) = wanted else { return };
        if let Some(told) = self.lasting_lack(now)
            && !told.overlaps(blocks)
            && now - other_since < WHOLE_FOR
        {
            (blocks, self.other_lack_since) = (told, Some(other_since));
        }
        let since = self.lack.filter(|&(.., seen)| now - seen < WHOLE_FOR).map_or(now, |(_, since, _)| since);
        self.lack = Some((blocks, since, now));
        if self.lasting_lack(now).is_some() {
            self.begin_repair(now.saturating_sub(UNNOTICED_RETURN));
        }
    }

    /// The blocks that have had too few holders for as long as a hole may go untold.
    pub fn lasting_lack(&self, now: Time) -> Option<Span> {
        let (blocks, since, seen) = self.lack?;
        (seen - since >= HOLE_NOTICE && now - seen < WHOLE_FOR).then_some(blocks)
    }

    /// What a wait is called now. `queue` is the pipeline's, if it has met a shortage.
    pub fn name(&self, now: Time, reason: WaitReason, queue: Option<Duration>) -> Stall {
        if let Some(blocks) = self.lasting_lack(now).filter(|_| !matches!(reason, WaitReason::Hole(_))) {
            return Stall::NoWitness(blocks);
        }
        // Each new quote could otherwise change the verdict.
        if let WaitReason::Repair(blocks, _) = reason
            && self.is_short_of_room()
            && now >= self.shortage_stands_from
        {
            return Stall::Capacity(blocks);
        }
        let repairable_for = now - self.repairable_since;
        stall::name(Wait { reason, repairable_for, queue, was_short_of_capacity: self.is_short_of_room() })
    }

    /// Counts the time since the last call. True once the session has starved for so long that newcomers should be kept out.
    pub fn count_starvation(&mut self, now: Time) -> bool {
        let (starved, counted) = self.starved;
        let is_starving = matches!(self.stall, Some(Stall::Capacity(_) | Stall::NoWitness(_)));
        let more = if is_starving { now - counted } else { Duration::ZERO };
        self.starved = (starved + more, now);
        // A repair that finds room at last has the rest of its time.
        self.repairable_since = (self.repairable_since + more).min(now);
        self.starved.0 >= STARVING_AFTER
    }

    /// Puts a stall in force, and says whether that is news. The blocks that first held a step up are to blame, not those that it
    /// passes next.
    pub fn announce(&mut self, stall: Stall) -> bool {
        let is_news =
            self.stall != Some(stall) && !(self.is_short_of_room() && matches!(stall, Stall::Capacity(_)));
        if self.is_short_of_room() && stall == Stall::Repairing {
            self.shortage_stands_from = Time::ZERO;
        }
        if is_news {
            self.stall = Some(stall);
        }
        is_news
    }

    fn begin_repair(&mut self, at: Time) {
        (self.repairable_since, self.shortage_stands_from) = (at, at + LONGEST_REPAIR);
    }

    fn is_short_of_room(&self) -> bool {
        matches!(self.stall, Some(Stall::Capacity(_)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Span;

    const BLOCKS: Span = Span::new(4, 8);

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn a_stall_is_told_once_and_so_is_its_end() {
        let mut notices = Notices::new(Time::ZERO);
        let stalls =
            [Stall::Repairing, Stall::Repairing, Stall::Capacity(BLOCKS), Stall::Capacity(Span::new(0, 4))];
        assert_eq!(stalls.map(|stall| notices.announce(stall)), [true, false, true, false]);
        notices.on_told(at(2), &SessionEvent::Stalled(Stall::Repairing));
        assert_eq!([3, 4].map(|second| notices.on_token(at(second))), [true, false]);
    }

    #[test]
    fn a_repair_s_time_starts_when_the_hole_ends() {
        let mut notices = Notices::new(Time::ZERO);
        let name = |notices: &Notices| {
            notices.name(at(61), WaitReason::Repair(BLOCKS, Duration::ZERO), Some(Duration::ZERO))
        };
        assert_eq!(name(&notices), Stall::Capacity(BLOCKS));
        notices.observe(at(60), WaitReason::Hole(BLOCKS));
        assert_eq!(name(&notices), Stall::Repairing);
    }

    /// The stalls that are told while a holder is wanted for each of these blocks in turn, for so many milliseconds.
    fn told_while_lacking(spells: &[(Span, u64)]) -> Vec<Stall> {
        let (mut notices, mut now, mut told) = (Notices::new(Time::ZERO), Time::ZERO, Vec::new());
        for &(blocks, ms) in spells {
            for _ in 0..ms / 100 {
                now += Duration::from_millis(100);
                notices.observe_lack(now, Some(blocks));
                let stall = notices.name(now, WaitReason::Repair(blocks, Duration::ZERO), None);
                told.extend(notices.announce(stall).then_some(stall));
            }
        }
        told
    }

    #[test]
    fn a_lack_moves_to_other_blocks_only_once_they_have_lacked_a_holder_for_a_while() {
        let other = Span::new(0, 2);
        let blinking = [(BLOCKS, 5000), (other, 800), (BLOCKS, 200), (other, 800), (BLOCKS, 200)];
        assert_eq!(told_while_lacking(&blinking), [Stall::Repairing, Stall::NoWitness(BLOCKS)]);
        assert_eq!(
            told_while_lacking(&[(BLOCKS, 5000), (other, 1200)]),
            [Stall::Repairing, Stall::NoWitness(BLOCKS), Stall::NoWitness(other)]
        );
    }

    #[test]
    fn only_time_under_a_capacity_notice_counts_as_starving() {
        let mut notices = Notices::new(Time::ZERO);
        notices.announce(Stall::Repairing);
        assert!(!notices.count_starvation(at(60)));
        notices.announce(Stall::Capacity(BLOCKS));
        assert!(notices.count_starvation(at(60) + STARVING_AFTER));
    }
}
