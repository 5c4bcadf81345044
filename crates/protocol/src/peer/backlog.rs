//! The catching up that a peer has taken on.
//!
//! Adverts are seconds old, so many sessions may pick one peer at once, each bringing a prompt or a replay. Room in
//! the cache says nothing of how long the last of them would wait. This does, and lets the peer send them on.

use std::time::Duration;

use crate::config::transfer_ms;
use crate::time::from_ms;
use crate::{Advert, Claim, Need, Time};

/// Bulk gets about this share of a busy peer's compute and downlink.
const BULK_SHARE: f32 = 0.6;
/// And at least this share of its uplink.
const LEAST_UPLINK: f32 = 0.2;

/// Prompts pass the rows that nobody waits for, but would starve them. So those deter a newcomer that has other peers
/// to try, and not one that would wait longer than this.
const LONGEST_DETERRENT_MS: f32 = 4000.0;

/// The uplink's share is an average over about this long.
const MEASURED_OVER_S: f32 = 6.0;

#[derive(Default)]
pub(super) struct Backlog {
    /// When all will be done that goes before a further repair, prompt, move, twin and staged standby.
    done_at: [Time; 5],
    /// The share of the time that the uplink has lately been busy.
    pub uplink_share: f32,
    /// When that was last measured, and for how long in all it had been busy then.
    measured: (Time, Duration),
}

/// What one hop added to each of those.
#[derive(Clone, Copy, Default)]
pub(super) struct Promise {
    times: [Duration; 5],
    /// For how many rows, and the position after the last.
    rows: u32,
    end: u32,
}

impl Promise {
    /// What is left of it once its hop has `reached` a position.
    fn left(self, reached: u32) -> [Duration; 5] {
        let share = self.end.saturating_sub(reached).min(self.rows) as f32 / self.rows.max(1) as f32;
        self.times.map(|time| time.mul_f32(share))
    }
}

impl Backlog {
    /// Whether a hop would have to wait longer than it is willing to.
    pub fn is_too_long(&self, now: Time, need: &Need) -> bool {
        let line = |claim| self.done_at[level(claim)] - now;
        let wait = match need.claim {
            // A prompt passes copies, so those that earlier replays have left behind count only as a deterrent.
            Claim::New => line(Claim::Behind).min(from_ms(LONGEST_DETERRENT_MS).max(2 * line(Claim::New))),
            claim => line(claim),
        };
        wait > Duration::from_millis(need.catch_up.wait_ms.into())
    }

    /// Takes on the catching up of a hop that has `begun` so many positions already.
    pub fn take_on(
        &mut self,
        now: Time,
        advert: &Advert,
        position_bytes: u32,
        need: &Need,
        begun: u32,
    ) -> Promise {
        let blocks = if need.claim == Claim::Staged { 0 } else { need.span.len() };
        let compute = f32::from(blocks) * advert.cost.position_ms / BULK_SHARE;
        let receive = transfer_ms(position_bytes, advert.link.down_mbit) / BULK_SHARE;
        let row_ms = advert.link.up_ms(position_bytes);
        let spare_uplink = (1.0 - 2.0 * row_ms * advert.steps_per_s / 1e3).max(LEAST_UPLINK);
        let send = if need.catch_up.passes_on { row_ms / spare_uplink } else { 0.0 };
        let end = need.catch_up.rows.min(need.positions);
        let rows = end.saturating_sub(begun);
        // What is passed on is also copied to the client, which only moves and standbys wait for.
        let time = |copies: f32| from_ms(rows as f32 * compute.max(receive).max(copies * send));
        let mut times = [
            time(1.0),
            time(1.0),
            time(2.0),
            time(if need.claim.is_standby() { 1.0 } else { 2.0 }),
            from_ms(rows as f32 * receive),
        ];
        // A move's rows are sent after prompts, but hold up their computing.
        let first = if need.claim == Claim::Behind { Claim::New } else { need.claim };
        times[..level(first)].fill(Duration::ZERO);
        self.done_at.iter_mut().zip(times).for_each(|(done_at, time)| *done_at = now.max(*done_at) + time);
        Promise { times, rows, end }
    }

    /// The estimates assume a busy peer, and an idle one is done sooner. So they are cut to what is left of the open
    /// hops' promises, each given with the position that its hop has reached.
    pub fn limit_to(&mut self, now: Time, open: impl Iterator<Item = (Promise, u32)>) {
        let mut latest = [now; 5];
        for (promise, reached) in open {
            latest.iter_mut().zip(promise.left(reached)).for_each(|(at, left)| *at += left);
        }
        self.done_at.iter_mut().zip(latest).for_each(|(done_at, latest)| *done_at = latest.min(*done_at));
    }

    /// Corrects the estimates by what the uplink has really done, and by the time that it needs for the rows that
    /// are `unsent`: those that repairs wait behind, those that prompts do, and all.
    pub fn measure(&mut self, now: Time, busy: Duration, unsent: [Duration; 3]) {
        let (then, busy_then) = std::mem::replace(&mut self.measured, (now, busy));
        let window = MEASURED_OVER_S + (now - then).as_secs_f32();
        self.uplink_share = (self.uplink_share * MEASURED_OVER_S + (busy - busy_then).as_secs_f32()) / window;
        let deterrent = unsent[2].min(from_ms(LONGEST_DETERRENT_MS));
        for (done_at, unsent) in
            self.done_at.iter_mut().zip([unsent[0], unsent[1], unsent[1].max(deterrent), unsent[2]])
        {
            *done_at = (*done_at).max(now + unsent);
        }
    }

    /// Forgets the rest of the catching up of a hop that has `reached` a position, and that nobody waits for.
    pub fn let_off(&mut self, promise: Promise, reached: u32) {
        for (done_at, time) in self.done_at.iter_mut().zip(promise.left(reached)) {
            *done_at = Time::ZERO + (*done_at - Time::ZERO).saturating_sub(time);
        }
    }
}

fn level(claim: Claim) -> usize {
    match claim {
        Claim::Repair => 0,
        Claim::New => 1,
        Claim::Behind => 2,
        Claim::Twin => 3,
        Claim::Staged => 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CatchUp, Span};

    #[test]
    fn a_long_line_of_copies_sends_a_newcomer_on_but_does_not_shut_it_out() {
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let backlog = Backlog { done_at: [0, 1, 20, 20, 0].map(at), ..Backlog::default() };
        let is_refused = |claim, wait_ms| {
            let catch_up = CatchUp { rows: 100, passes_on: true, wait_ms, replaces: 0 };
            let need =
                Need { span: Span::new(0, 8), positions: 200, steps_per_s: 5.0, catch_up, claim, rank: 0 };
            backlog.is_too_long(Time::ZERO, &need)
        };
        assert!(is_refused(Claim::New, 2000) && !is_refused(Claim::New, 8000));
        assert!(is_refused(Claim::Behind, 8000));
    }
}
