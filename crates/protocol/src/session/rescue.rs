//! A second replay, raced against one that crawls.
//!
//! A replay depends on the uplink of the hop before it, which all the lost peer's sessions may share, and on a
//! replacement that may have turned slow. The second starts further upstream, and so needs neither.

use std::time::Duration;

use super::Session;
use super::choice::Purpose;
use super::hop::Hop;
use crate::client::Shared;
use crate::time::to_ms;
use crate::*;

/// How long a replay is given to show its speed.
const JUDGE_AFTER_MS: f32 = 1500.0;
/// A second takes a while itself, and loads the swarm when it is busiest. So the first must have this long to go.
const LONGEST_REST_MS: f32 = 4000.0;
/// How many healthy hops the second may replace, to reach a faster uplink.
const MOST_HOPS_BACK: usize = 2;
const RESCUE_EVERY: Duration = Duration::from_secs(1);

impl Session {
    pub(super) fn rescue(&mut self, now: Time, shared: &mut Shared) {
        let Some(span) =
            self.slow_replay(now).filter(|&span| now >= self.next_rescue && !self.is_moving(span))
        else {
            return;
        };
        self.next_rescue = now + RESCUE_EVERY;
        let uplink_into = |start: u16| {
            self.chain().find(|up| up.span.end == start).map_or(f32::INFINITY, |up| up.advert.link.up_mbit)
        };
        let before: Vec<u16> =
            self.chain().map(|hop| hop.span.start).filter(|&start| start < span.start).collect();
        let mut starts: Vec<u16> = before.into_iter().rev().take(MOST_HOPS_BACK).collect();
        starts.sort_by(|&a, &b| uplink_into(b).total_cmp(&uplink_into(a)));
        for span in starts.into_iter().chain([span.start]).map(|start| Span::new(start, span.end)) {
            if !self.is_moving(span)
                && let Ok(choice) = self.choose(shared, span, Purpose::Rescue)
            {
                return self.open_escape(now, shared, span, choice);
            }
        }
    }

    /// The blocks of the first replay, if it is far from done at the speed that it has shown.
    fn slow_replay(&self, now: Time) -> Option<Span> {
        let replay = || self.chain().skip_while(|hop| hop.is_filled).take_while(|hop| !hop.is_filled);
        let crawls = |hop: &Hop| {
            let (taken_ms, left) = (to_ms(now - hop.since), self.confirmed().saturating_sub(hop.computed));
            taken_ms >= JUDGE_AFTER_MS && left as f32 * taken_ms > LONGEST_REST_MS * hop.computed as f32
        };
        let span = Span::new(replay().next()?.span.start, replay().last()?.span.end);
        (self.delivery.is_stalled() && replay().any(crawls)).then_some(span)
    }
}
