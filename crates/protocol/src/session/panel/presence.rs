//! A strand that is ahead of the other has a say only while its chain is still there.
//!
//! It may be up to a window of tokens ahead, and since it waits for nothing, it would not notice the loss of a hop.
//! Its user would then learn that a block lacks a second holder only once those tokens had trickled out.

use std::time::Duration;

use super::strand::Strand;
use crate::*;

/// A chain that has given no sign for this long is asked how it is.
const ASK_AFTER: Duration = Duration::from_secs(1);
/// And then its outputs are set aside, in time for the notice that is promised within 5 s.
const ABSENT_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Presence {
    /// When its whole chain last showed itself: by a new output, or by an answer from each hop.
    seen: Time,
    asked: Time,
    /// How far its outputs reached at the last look.
    confirmed: u32,
    is_absent: bool,
}

impl Strand {
    /// An absent strand waits as if its next output had yet to come, so it finds its fault and tells of it.
    pub fn check_presence(&mut self, now: Time) {
        let (session, presence) = (&mut self.session, &mut self.presence);
        if std::mem::replace(&mut presence.confirmed, session.confirmed()) < session.confirmed() {
            presence.seen = now;
        } else if session.is_whole() {
            let oldest_answer = session.chain().map(|hop| hop.answered).min().flatten();
            presence.seen = presence.seen.max(oldest_answer.unwrap_or_default());
        }
        let is_ahead = session.confirmed() > session.awaited();
        if is_ahead && now - presence.seen.max(presence.asked) >= ASK_AFTER {
            (presence.asked, session.next_renewal) = (now, now);
            session.tend_by(now);
        }
        let is_absent = is_ahead && now - presence.seen >= ABSENT_AFTER;
        if is_absent {
            session.delivery.is_sampling = false;
        }
        if std::mem::replace(&mut presence.is_absent, is_absent) != is_absent {
            if !is_absent {
                session.offer_next();
            }
            session.tend_by(now);
        }
    }
}
