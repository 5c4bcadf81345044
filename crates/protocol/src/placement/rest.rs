//! Whether anything has happened that could make a move worth more.
//!
//! Worth rests on coordinates, which never stop drifting. In a swarm that is idle and unchanged nothing else does, so a gain that
//! appears there is their noise.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use crate::{Advert, Time};

/// For this long after a change, coordinates may still be finding their places.
const SETTLING: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Rest {
    /// A hash of who holds what, and since when it has been so with no session.
    since: Option<(u64, Time)>,
}

impl Rest {
    pub fn observe<'a>(&mut self, now: Time, mut peers: impl Iterator<Item = &'a Advert>) {
        let layout = peers.try_fold(0, |sum: u64, peer| {
            let place = FxBuildHasher.hash_one((peer.contact.id, peer.span.start, peer.span.end));
            (peer.load.sessions == 0).then(|| sum.wrapping_add(place))
        });
        self.since = layout.map(|layout| self.since.filter(|it| it.0 == layout).unwrap_or((layout, now)));
    }

    pub fn has_lasted(&self, now: Time) -> bool {
        self.since.is_some_and(|(_, since)| now - since >= SETTLING)
    }
}
