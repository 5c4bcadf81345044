//! A verified hop's second spares, which leave it two replicas after the loss of any two peers.
//!
//! A hop gets them if such a loss would otherwise mean a long pause: it has a long context, or two of its replicas are on a
//! [pair](crate::client::pipeline::pairs) that shares many sessions. They take only room that is plentiful, and give it back at the
//! next review once it is not, so that first spares and newcomers come before them. `journal/two-of-three.md` has the figures.

use super::Cover;
use crate::client::pipeline::pairs::Pairs;
use crate::client::pipeline::replicas::Chosen;
use crate::client::replica::Replica;

/// No session gets them for a pair whose pause is predicted to be shorter, and all do if it is twice as long.
const BEARABLE_PAUSE_MS: f32 = 1500.0;
/// They are begun only on an uplink whose steady streams claim less than this, and that owes other copies less than this time.
const STEADY_UPLINK: f32 = 0.35;
const OWED_MS: f32 = 4000.0;
/// And only on a peer that has claimed less than this share of its memory for rows, and of its KV cache if they must be warm.
const MEMORY: f32 = 0.5;
/// Those that exist stay until a share is this many times as large, or the pause so many times shorter. Filling one costs a history.
const KEPT: f32 = 1.4;

impl Cover<'_> {
    /// Further spares on other peers than the `first`, if the hop should have any.
    pub(super) fn second(&self, first: &[Chosen]) -> Option<Vec<Chosen>> {
        let (replicas, span, length) = (self.context.replicas, self.hop.span, self.progress.length());
        if !replicas.is_witnessed || self.shared.lag.is_busy() {
            return None;
        }
        let first = Vec::from_iter(first.iter().filter(|it| it.span.overlaps(span)));
        let taken = Vec::from_iter(first.iter().map(|it| it.advert.contact.id));
        let cover = Cover { taken: &taken, ..*self };
        let kept = cover.kept();
        let (is_new, slack) = (kept.is_none(), if kept.is_none() { 1.0 } else { KEPT });
        let can_feed = |source: &Replica| {
            let load = self.shared.cost_model.load(&source.advert);
            load.uplink_steady_share < slack * STEADY_UPLINK && !(is_new && load.uplink_owed_ms > OWED_MS)
        };
        let mut sources = replicas.hop_with_rows_at(span.start).into_iter().chain(replicas.witness_before(self.hop));
        let is_filled = |it: &&Chosen| self.replica(it).is_some_and(|it| 2 * it.progress(length).0 > length);
        if span.start > 0 && !sources.any(can_feed) || is_new && !first.iter().all(is_filled) {
            return None;
        }
        let draw = (self.context.salt >> 40) as f32 / (1 << 24) as f32;
        if !self.must_be_ready && slack * self.worst_pause_ms(&first) < (1.0 + draw) * BEARABLE_PAUSE_MS {
            return None;
        }
        let second = kept.or_else(|| cover.search().0)?;
        let parts = || second.iter().filter(|it| it.span.overlaps(span));
        let is_fed = parts().count() == 1 || can_feed(self.hop);
        (is_fed && parts().all(|it| self.has_plenty(it, slack * MEMORY))).then_some(second)
    }

    /// The longest pause after the loss of two peers among those of the hop, its witnesses and its `spares`.
    fn worst_pause_ms(&self, spares: &[&Chosen]) -> f32 {
        let (span, length) = (self.hop.span, self.progress.length());
        let witnesses = self.context.replicas.witnessing().flatten().filter(|it| it.span.overlaps(span));
        let mut peers = Vec::from_iter([self.hop].into_iter().chain(witnesses).map(|it| (&it.advert, it.span)));
        let active = peers.len();
        peers.extend(spares.iter().map(|it| (&it.advert, it.span)));
        let with_later = |nth: usize| {
            let (peer, part) = peers[nth];
            let pairs = Pairs::of(self.shared, peer, part.intersect(span), length);
            peers[nth + 1..].iter().map(|&(partner, part)| pairs.pause_ms(partner, part)).fold(0.0, f32::max)
        };
        (0..active).map(with_later).fold(0.0, f32::max)
    }

    /// Whether a `spare` leaves its peer with less than this `share` of its memory claimed.
    fn has_plenty(&self, spare: &Chosen, share: f32) -> bool {
        let load = self.shared.cost_model.load(&spare.advert);
        let more = if spare.epoch.is_some() { 0 } else { self.progress.length() };
        let cache_share = load.cache_share + more as f32 / spare.advert.cache_positions.max(1) as f32;
        load.rows_share < share && (!self.must_be_ready || cache_share < share)
    }
}
