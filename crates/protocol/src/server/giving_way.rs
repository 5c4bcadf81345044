//! For how long a repair that has room gives way to older sessions that starve.
//!
//! An older session asks again every second or two, so it soon takes the room that is kept for it. One that has not is too large for
//! that room, or does not exist. It loses little by being passed: no newcomer gets in while it starves, so the repairs come to an end.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, SessionId, Time};

/// When the table is full, further repairs give way to nobody.
const MOST_REPAIRS: usize = 4096;
/// A repair leaves room that it could take to older sessions for this long. Each of them asks again sooner, and the repair still
/// resumes within the 10 s that are promised.
const GIVING_WAY: Duration = Duration::from_secs(3);
/// It has to wait anew if it has not asked for this long.
const GIVING_WAY_MEMORY: Duration = Duration::from_secs(15);

pub(super) type Repair = (NodeId, SessionId);

/// Since when each repair would have had room, and when it last asked.
#[derive(Default)]
pub(super) struct GivingWay(FxHashMap<Repair, (Time, Time)>);

impl GivingWay {
    /// Notes that only the sessions that starve stand in a repair's way. True if it must still wait for them.
    pub fn must_wait(&mut self, now: Time, repair: Repair) -> bool {
        if self.0.len() >= MOST_REPAIRS && !self.0.contains_key(&repair) {
            return false;
        }
        let (since, asked) = self.0.entry(repair).or_insert((now, now));
        *asked = now;
        now - *since < GIVING_WAY
    }

    /// Notes that a repair has no room anyway. The next room goes to the oldest again.
    pub fn on_no_room(&mut self, repair: Repair) {
        self.0.remove(&repair);
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, (_, asked)| now - *asked < GIVING_WAY_MEMORY);
    }
}
