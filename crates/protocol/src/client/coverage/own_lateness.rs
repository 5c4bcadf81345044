//! Whether a client that is short of CPU may itself be the cause of a silence.
//!
//! Its timers do not say: with timers 0.1 s late it may read answers 5 s late, and its dials are later still. So it goes by what it has
//! been answered. A missed dial counts once a later dial has come through, and the client makes one for the purpose: a *control*.

use std::sync::Arc;

use super::View;
use super::roll_call::{Answer, Holder, RollCall, roll_call};
use crate::routing::holes;
use crate::{Advert, NodeId, Span, Time};

#[derive(Default)]
pub(super) struct OwnLateness {
    last_control: Option<(NodeId, Time)>,
}

impl OwnLateness {
    /// The `holders` of `gaps` without the misses that may be the client's own, if it is late, and the control that is due.
    pub fn discount(
        &mut self,
        now: Time,
        view: View<'_>,
        gaps: &[Span],
        adverts: &[&Arc<Advert>],
        holders: &[Holder],
        in_a_hurry: bool,
    ) -> (Option<Vec<Holder>>, Option<Arc<Advert>>) {
        let View { detector, membership, lag, .. } = view;
        if !lag.is_busy() {
            return (None, None);
        }
        let ids = || adverts.iter().map(|it| it.contact.id);
        let is_open_dial =
            |&id: &NodeId| !detector.is_connected(now, id) && !detector.has_been_passed(now, id);
        let newest_dial = ids().filter(is_open_dial).filter_map(|id| detector.silent_since(id)).max();
        let controls = newest_dial.map_or_else(Vec::new, |_| view.controls(now, gaps));
        // Where nothing can be shown, the deadline that allows for its timers has to do.
        let may_be_own = |id| {
            detector.may_be_unread(now, id)
                || is_open_dial(&id) && !controls.is_empty()
                || !view.has_missed(now, id)
        };
        let discounted = |(id, &holder): (NodeId, &Holder)| match holder.answer {
            Answer::Missed if !detector.has_been_passed(now, id) && may_be_own(id) => {
                Holder { answer: Answer::Awaited, ..holder }
            }
            _ => holder,
        };
        let holders = ids().zip(holders).map(discounted).collect();
        let is_under_way =
            self.last_control.is_some_and(|(id, at)| detector.is_expecting(id) && Some(at) > newest_dial);
        let unasked = controls
            .into_iter()
            .filter(|it| in_a_hurry && !is_under_way && !detector.is_expecting(it.contact.id));
        let control = unasked.min_by_key(|it| (membership.round_trip(it.contact.id), it.contact.id));
        self.last_control = control.map(|it| (it.contact.id, now)).or(self.last_control);
        (Some(holders), control.cloned())
    }
}

impl<'a> View<'a> {
    /// What the discounted `holders` show. Others' misses do not stand for one that is connected, which costs nothing to ask. In a cut
    /// most misses are the cut's, so while the client's dials are slow, each of the few holders on its side must miss for itself.
    pub(super) fn late_verdict(
        &self,
        now: Time,
        gaps: &[Span],
        adverts: &[&Arc<Advert>],
        holders: &[Holder],
        in_a_hurry: bool,
    ) -> RollCall {
        let (outage, own) = (self.detector.outage(now), self.membership.coordinates());
        let is_cut = self.lag.slows_dials()
            && (outage.is_cut() || holders.iter().any(|it| it.answer == Answer::CutOff));
        let may_answer = |(advert, holder): &(&&Arc<Advert>, &Holder)| {
            let (id, is_near) =
                (advert.contact.id, is_cut && outage.is_on_this_side(advert.coordinates, own));
            match holder.answer {
                Answer::Unlikely => false,
                Answer::Missed => is_near && !self.has_missed(now, id),
                _ => is_near || self.detector.is_connected(now, id),
            }
        };
        let hopes = Vec::from_iter(adverts.iter().zip(holders).filter(may_answer).map(|it| it.1.span));
        let without_hope =
            |all: Vec<Span>| all.into_iter().flat_map(|it| holes(it, hopes.iter().copied())).collect();
        let call = roll_call(gaps, holders, in_a_hurry);
        RollCall { silent: without_hope(call.silent), deserted: without_hope(call.deserted), ..call }
    }

    /// The peers that hold none of `gaps`, and would probably answer a dial.
    fn controls(&self, now: Time, gaps: &[Span]) -> Vec<&'a Arc<Advert>> {
        let outage = self.detector.outage(now);
        let is_control = |advert: &&Arc<Advert>| {
            !gaps.iter().any(|gap| gap.overlaps(advert.span))
                && !self.detector.is_connected(now, advert.contact.id)
                && matches!(self.answer(now, &outage, advert), Answer::Likely | Answer::Awaited)
        };
        self.membership.serving().filter(is_control).collect()
    }
}
