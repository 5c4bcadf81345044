//! How a replay is split between its two senders: the client sends the front, and the hop upstream the rest.
//!
//! The first split is a guess at two busy links. So whichever sender is done takes on part of what the other has left.

use std::time::Duration;

use super::Session;
use super::hop::{Hop, Inlet};
use crate::client::Shared;
use crate::time::to_ms;
use crate::*;

/// The share of a busy peer's uplink that a replay can count on.
const SPARE_UPLINK: f32 = 0.6;
/// Nothing behind the client's part is computed until that is in, so it takes only this much of its even share.
const FRONT_SHARE: f32 = 0.6;
/// How long the client may upload to spare an uplink that is only feared to be crowded.
const LONGEST_EXTRA_UPLOAD_MS: f32 = 1500.0;
/// How long a split is given to show its speed, and what a new one must promise to save.
const SPLIT_ANEW_AFTER: Duration = Duration::from_millis(700);
const LEAST_SAVING_MS: f32 = 400.0;

/// The split that a hop's replay now has.
#[derive(Clone, Copy, Default)]
pub(super) struct Stripe {
    /// When it was made, and how many rows the hop then had.
    pub began: (Time, u32),
    /// The hop upstream says that it has sent all before this.
    pub source_reached: u32,
    /// Rows from here on were sent under an earlier split.
    pub sent_from: Option<u32>,
    /// Where the next split is to be.
    pub wanted: Option<u32>,
}

impl Session {
    /// Where the hop `upstream` is to start, so that it and the client finish together. The hop has `reached` rows.
    pub(super) fn split(&self, shared: &Shared, upstream: &Hop, hop: &Hop, reached: u32) -> u32 {
        // A second replay has the client's uplink only if the first has no use for it.
        let is_uploading = || self.chain().any(|it| it.span.start > 0 && it.feed.next < it.feed.until);
        let is_awaited =
            hop.is_main() || hop.feed.urgency == Urgency::Stalled && upstream.is_main() && !is_uploading();
        // Where the hop upstream is replaying too, its outputs come at no further cost.
        if !is_awaited || hop.is_filled || !upstream.is_filled || upstream.peer() == hop.peer() {
            return reached;
        }
        let saved = self.tapes[&hop.span.start].end().max(reached);
        if shared.config.strategy.recovery == Recovery::Cold {
            return saved;
        }
        if let Some(wanted) = hop.stripe.wanted {
            return wanted.clamp(reached, saved);
        }
        let rows = self.confirmed().saturating_sub(reached) as f32;
        let (mine, its) = (shared.config.link.up_mbit, SPARE_UPLINK * upstream.advert.link.up_mbit);
        // Chains line up, so many of the lost peer's other sessions may draw on the same uplink. That is only a
        // fear, and not worth a long upload.
        let crowded = its / (1.0 + f32::from(hop.herd) / 4.0);
        let quick = LONGEST_EXTRA_UPLOAD_MS / shared.config.link.up_ms(shared.config.position_bytes);
        saved.min(
            reached
                + (rows * mine / (mine + crowded)).min(quick).max(FRONT_SHARE * rows * mine / (mine + its))
                    as u32,
        )
    }

    /// Has a hop wired anew if one of its senders is idle while the other holds it up.
    pub(super) fn split_anew(&mut self, now: Time, shared: &Shared, index: usize) -> bool {
        let hop = &self.hops[index];
        let Inlet::Hop { epoch, stream, .. } = hop.inlet else { return false };
        let Some(source) = self.chain().find(|source| source.key.epoch == epoch && source.is_filled) else {
            return false;
        };
        let Stripe { began: (began, had), source_reached, sent_from, .. } = hop.stripe;
        let is_lagging = hop.is_main() && !hop.is_filled && now - began >= SPLIT_ANEW_AFTER;
        if !is_lagging || shared.config.strategy.recovery == Recovery::Cold {
            return false;
        }
        let row_ms = |link: Link| link.up_ms(shared.config.position_bytes);
        let measured_ms = |from: u32| to_ms(now - began) / (1 + hop.received.saturating_sub(from)) as f32;
        let end = sent_from.unwrap_or(self.confirmed());
        let is_clients_turn = hop.received < hop.feed.until;
        let (until, client_ms, source_ms) = match is_clients_turn {
            true if source_reached < end => return false,
            true => (hop.feed.until, measured_ms(had), row_ms(source.advert.link) / SPARE_UPLINK),
            false => (end, row_ms(shared.config.link), measured_ms(stream.from)),
        };
        let left = until.saturating_sub(hop.received) as f32;
        let saved = self.tapes.get(&hop.span.start).map_or(0, |tape| tape.end().saturating_sub(hop.received));
        let clients = (left * source_ms / (source_ms + client_ms)).min(saved as f32);
        let saving_ms = if is_clients_turn { (left - clients) * client_ms } else { clients * source_ms };
        if saving_ms < LEAST_SAVING_MS {
            return false;
        }
        let hop = &mut self.hops[index];
        hop.stripe.sent_from = if is_clients_turn { Some(until) } else { sent_from };
        (hop.stripe.wanted, hop.inlet) = (Some(hop.received + clients as u32), Inlet::Nobody);
        true
    }
}
