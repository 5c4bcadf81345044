//! What a peer does about the things that it hears of itself.
//!
//! Anybody may say that a peer is silent, and nobody can prove it. The peer answers with a newer advert. If that has to
//! go on, its advert asks all to ignore such rumours, at the price of being missed later if it does die.

use std::time::Duration;

use super::signatures::VERSION_SLACK_MS;
use crate::peer::Own;
use crate::*;

/// So many rumours, each within a while of the last, are slander.
const RUMOURS: u32 = 2;
const A_WHILE: Duration = Duration::from_secs(60);
const SLANDERED_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Repute {
    rumours: u32,
    last_rumour: Time,
}

impl Repute {
    pub fn is_slandered(&self, now: Time) -> bool {
        self.rumours >= RUMOURS && now - self.last_rumour < SLANDERED_FOR
    }

    /// Issues an advert that beats a rumour of its silence, a forgery, or one from before its clock was set back.
    /// True if it did.
    pub fn outbid(&mut self, now: Time, own: &mut Own, news: &GossipEntry) -> bool {
        let (theirs, mine) = (news.advert.version, own.advert.version);
        if (theirs, news.silent && !own.advert.is_slandered) <= (mine, false) {
            return false;
        }
        // Others check a version that is far ahead, so a false one needs no answer.
        if theirs > mine
            && !own.membership.is_genuine(now, &news.advert)
            && theirs - mine > 2 * VERSION_SLACK_MS
        {
            return false;
        }
        if news.silent {
            let goes_on = now - self.last_rumour < A_WHILE || self.is_slandered(now);
            (self.rumours, self.last_rumour) =
                (if goes_on { self.rumours.saturating_add(1) } else { 1 }, now);
        }
        own.revise(now, |advert| {
            (advert.version, advert.is_slandered) = (theirs.min(u64::MAX / 2), self.is_slandered(now))
        });
        true
    }
}
