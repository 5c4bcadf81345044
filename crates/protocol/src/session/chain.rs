//! The shape of a session's hops, and the few ways in which it changes.

use std::sync::Arc;

use super::Session;
use super::hop::{Hop, Role};
use crate::client::Shared;
use crate::route::holes;
use crate::tape::Tape;
use crate::*;

/// A standby fails with any of its hops, so the hops of an old chain make one only if there are this few.
const MOST_STANDBY_HOPS: usize = 3;

impl Session {
    pub(super) fn chain(&self) -> impl Iterator<Item = &Hop> + Clone {
        self.hops.iter().filter(|hop| hop.is_main())
    }

    /// The spans of the chain's hops that are granted.
    pub(super) fn granted(&self) -> impl Iterator<Item = Span> {
        self.chain().filter(|hop| hop.is_granted).map(|hop| hop.span)
    }

    pub(super) fn all_blocks(&self) -> Span {
        Span::new(0, self.blocks)
    }

    /// The runs of blocks that have no hop.
    pub(super) fn gaps(&self) -> Vec<Span> {
        holes(self.all_blocks(), self.chain().map(|hop| hop.span))
    }

    /// Whether every block has a hop, and each is granted.
    pub(super) fn is_whole(&self) -> bool {
        self.tiles(self.all_blocks(), |hop| hop.is_main() && hop.is_granted)
    }

    /// Whether the hops that pass `test`, which must not overlap, hold all of `span`.
    pub(super) fn tiles(&self, span: Span, test: impl Fn(&Hop) -> bool) -> bool {
        self.hops.iter().filter(|hop| test(hop)).map(|hop| hop.span.intersect(span).len()).sum::<u16>()
            == span.len()
    }

    /// Whether `span` could be cut out of the chain without splitting a hop.
    pub(super) fn can_replace(&self, span: Span) -> bool {
        self.chain().all(|hop| span.covers(hop.span) || !span.overlaps(hop.span))
    }

    pub(super) fn open(
        &mut self,
        now: Time,
        shared: &mut Shared,
        advert: Arc<Advert>,
        span: Span,
        role: Role,
        claim: Claim,
    ) {
        let key = shared.next_key(self.id);
        let place = self.hops.partition_point(|hop| hop.span <= span);
        self.hops
            .insert(place, Hop { herd: self.search.herd, ..Hop::new(now, key, advert, span, role, claim) });
    }

    pub(super) fn close_where(&mut self, now: Time, shared: &mut Shared, test: impl Fn(&Hop) -> bool) {
        self.hops.extract_if(.., |hop| test(hop)).for_each(|hop| hop.close(now, shared));
    }

    /// Makes a detour part of the chain. The hops that it replaces serve on for a moment, and may then stand by for
    /// the stretches between the boundaries that old and new have in common.
    pub(super) fn promote(&mut self, now: Time, detour: Role, span: Span) {
        let ends = |role: Role| {
            let within = self.hops.iter().filter(move |hop| hop.role == role && span.covers(hop.span));
            within.map(|hop| hop.span.end)
        };
        let common: Vec<u16> =
            ends(Role::Main).filter(|&end| ends(detour).any(|other| other == end)).collect();
        let old: Vec<u16> = ends(Role::Main).collect();
        for hop in &mut self.hops {
            if hop.is_main() && span.covers(hop.span) {
                hop.take_role(now, Role::Retired);
                let start = common.iter().copied().rfind(|&end| end <= hop.span.start).unwrap_or(span.start);
                let stretch =
                    common.iter().find(|&&end| end >= hop.span.end).map(|&end| Span::new(start, end));
                let hops_in = |stretch: &Span| old.iter().filter(|&&end| stretch.contains(end - 1)).count();
                hop.may_stand_by = stretch.filter(|stretch| hops_in(stretch) <= MOST_STANDBY_HOPS);
            } else if hop.role == detour {
                hop.take_role(now, Role::Main);
                (hop.claim, hop.is_home) = (Claim::Repair, false);
            }
        }
    }

    /// Keeps a tape for each boundary that is saved, and drops those that no hop ends at any more.
    pub(super) fn fit_tapes(&mut self, shared: &Shared) {
        let is_inside = |boundary| {
            self.hops.iter().any(|hop| hop.is_main() && hop.span.start < boundary && boundary < hop.span.end)
        };
        let may_return = |boundary| self.hops.iter().any(|hop| hop.span.end == boundary);
        self.tapes.retain(|&boundary, _| may_return(boundary) || !is_inside(boundary));
        for hop in self.hops.iter().filter(|hop| hop.is_saved()) {
            for boundary in [hop.span.start, hop.span.end] {
                let empty = || Tape::new(&shared.config.model, boundary, 0..self.request.positions());
                self.tapes.entry(boundary).or_insert_with(empty);
            }
        }
    }
}
