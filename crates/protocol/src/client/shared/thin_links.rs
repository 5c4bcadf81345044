//! Peers whose links are so thin that TCP's buffers hold seconds. Backpressure comes too late for them.
//!
//! A question to such a peer would wait behind all the bulk that the client has sent it, and the peer would seem dead. So all sessions
//! share one small window of bulk for it, which opens again when it answers something that was asked later.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Shared;
use crate::config::transfer_ms;
use crate::limits::{LONGEST_ROW_BURST, POLL_PERIOD, REPLY_SLACK, SUSPICION_MEMORY};
use crate::time::{from_ms, to_ms};
use crate::{Advert, Class, Link, Message, NodeId, Time};

/// What a few senders can put on a link before anything stops them: two of TCP's first windows.
const UNCHECKED_BYTES: u32 = 32 << 10;

#[derive(Default)]
pub(super) struct BulkWindows(FxHashMap<NodeId, Window>);

struct Window {
    /// How long the bulk that may not have arrived takes on the peer's downlink.
    used_ms: f32,
    last_sent: Time,
    pinged: Option<Time>,
}

impl BulkWindows {
    pub fn on_answer(&mut self, peer: NodeId, asked: Option<Time>) {
        if self.0.get(&peer).is_some_and(|window| Some(window.last_sent) < asked) {
            self.0.remove(&peer);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, window| now - window.last_sent < SUSPICION_MEMORY);
    }
}

/// How much longer than [`REPLY_SLACK`] a question or its answer may queue on a peer's link, however small the rows are.
pub(super) fn unchecked_queue(link: Link) -> Duration {
    excess(link.up_mbit.min(link.down_mbit))
}

fn excess(mbit: f32) -> Duration {
    from_ms(transfer_ms(UNCHECKED_BYTES, mbit)).saturating_sub(REPLY_SLACK)
}

impl Shared {
    /// How many rows of bulk a peer may be sent now. If none, it is asked whether the last have arrived.
    pub fn bulk_window(&mut self, now: Time, advert: &Advert, class: Class, row_bytes: u32) -> u32 {
        if excess(advert.link.down_mbit).is_zero() {
            return u32::MAX;
        }
        // Rows that nobody waits for leave half of it to others.
        let size_ms = to_ms(LONGEST_ROW_BURST) / if class == Class::Background { 2.0 } else { 1.0 };
        let size_ms = size_ms + self.detector.least_round_trip(advert.contact.id).map_or(0.0, to_ms);
        let rows = |ms: f32| (ms / transfer_ms(row_bytes, advert.link.down_mbit)).ceil() as u32;
        let Some(window) = self.bulk_windows.0.get_mut(&advert.contact.id) else { return rows(size_ms) };
        let room = rows(size_ms - window.used_ms);
        if room == 0 && now > window.last_sent && window.pinged.is_none_or(|at| now - at > *POLL_PERIOD.end())
        {
            window.pinged = Some(now);
            self.ask(now, advert, Message::Ping { stamp: now.as_nanos(), advert: None });
        }
        room
    }

    pub fn on_bulk_sent(&mut self, now: Time, advert: &Advert, bytes: u32) {
        let (peer, mbit) = (advert.contact.id, advert.link.down_mbit);
        if !excess(mbit).is_zero() {
            let used_ms =
                self.bulk_windows.0.get(&peer).map_or(0.0, |it| it.used_ms) + transfer_ms(bytes, mbit);
            self.bulk_windows.0.insert(peer, Window { used_ms, last_sent: now, pinged: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::testing::*;

    #[test]
    fn a_thin_peer_is_sent_more_only_once_it_has_answered_a_later_question() {
        let (fat, mut shared) = (holder(1, ALL), Shared::knowing([holder(1, ALL)]));
        let thin = Advert { link: Link { down_mbit: 0.25, ..fat.link }, ..Advert::clone(&fat) };
        shared.on_bulk_sent(at(0), &fat, 1 << 20);
        assert_eq!(shared.bulk_window(at(0), &fat, Class::Repair, 1000), u32::MAX);
        assert_eq!(
            [Class::Repair, Class::Background].map(|it| shared.bulk_window(at(0), &thin, it, 1000)),
            [10, 5]
        );

        shared.on_bulk_sent(at(10), &thin, 10_000);
        let rooms = [10, 20].map(|asked| {
            shared.on_answer(at(asked + 10), id(1), Some(at(asked)));
            (
                shared.bulk_window(at(asked + 10), &thin, Class::Repair, 1000),
                shared.detector.is_expecting(id(1)),
            )
        });
        assert_eq!(rooms, [(0, true), (10, false)]);
    }
}
