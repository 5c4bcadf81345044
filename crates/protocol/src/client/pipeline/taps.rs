//! Where a new replica keeps the rows of a boundary inside its span.
//!
//! If few others hold all its blocks, it takes two standbys to replace it. With a tap both read the route itself, so the second does not
//! depend on the first one's compute and uplink.

use rand::seq::IndexedRandom;

use super::copies::{FEWEST_HEIRS, would_be_ready};
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::random::Mechanism;
use crate::{Advert, Span};

/// A span needs no tap if this share of the holders of its middle block hold all of it, and enough of those would be left to share
/// a herd if one were lost. No tap can be added later.
const COMMON_SPAN: f32 = 0.25;
/// What a holder counts for if a copy would not be ready there.
const COLD_HOLDER: f32 = 0.125;

/// The tap for a replica of `span` on the peer of `advert`, in a pipeline that has some of its `own` already.
pub(super) fn choose(
    shared: &mut Shared,
    own: &[Replica],
    advert: &Advert,
    span: Span,
    length: u32,
) -> Option<u16> {
    if !(shared.config.strategy.standbys && shared.config.strategy.taps) {
        return None;
    }
    let others = shared.discovery.membership().holders(span).filter(|it| it.contact.id != advert.contact.id);
    let has_room = |it: &Advert| would_be_ready(&shared.cost_model, it, it.span.intersect(span), length);
    let others = Vec::from_iter(others.map(|it| (it.span, if has_room(it) { 1.0 } else { COLD_HOLDER })));
    let holders = |start, end| {
        others.iter().filter(|it| it.0.covers(Span::new(start, end))).map(|it| it.1).sum::<f32>()
    };
    let (middle, whole) = (span.start + span.len() / 2, holders(span.start, span.end));
    if whole >= COMMON_SPAN * holders(middle, middle + 1) && whole > FEWEST_HEIRS as f32 {
        return None;
    }
    let gain = |tap| holders(span.start, tap).min(holders(tap, span.end)) - whole;
    let mut taps =
        Vec::from_iter((span.start + 1..span.end).map(|tap| (tap, gain(tap))).filter(|it| it.1 > 0.0));
    // The replicas that it is to replace can stay on as its standbys.
    let kept = |tap| {
        let has_rows = |part: &Span| own.iter().any(|it| it.span == *part && it.has_rows());
        span.split(tap).into_iter().filter(has_rows).count()
    };
    let most_kept = taps.iter().map(|it| kept(it.0)).max()?;
    taps.retain(|it| kept(it.0) == most_kept);
    // Sessions that all had the best tap would all turn to the same holders.
    taps.choose_weighted(shared.random.of(Mechanism::Taps), |it| it.1.powi(3)).ok().map(|it| it.0)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Time;
    use crate::client::pipeline::testing::*;

    /// Those that many sessions choose on a holder of all blocks, beside holders of some `spans`.
    fn taps(spans: &[Span]) -> Vec<Option<u16>> {
        let mut shared = Shared::knowing((2..).zip(spans).map(|(name, &span)| holder(name, span)));
        let taps =
            BTreeSet::from_iter((0..50).map(|_| choose(&mut shared, &[], &holder(1, ALL), ALL, LENGTH)));
        taps.into_iter().collect()
    }

    #[test]
    fn taps_spread_over_the_boundaries_that_have_a_holder_on_either_side() {
        assert_eq!(taps(&[Span::new(0, 5), Span::new(3, 8)]), [3, 4, 5].map(Some));
    }

    #[test]
    fn switching_taps_off_changes_no_draw_of_another_mechanism() {
        let [with, without] = [true, false].map(|has_taps| {
            let mut rig =
                Rig::new([holder(1, ALL), holder(2, Span::new(0, 5)), holder(3, Span::new(3, 8))], &[]);
            rig.shared.config.strategy.taps = has_taps;
            rig.move_to(&[1], false);
            assert_eq!(rig.replica(1).tap.is_some(), has_taps);
            rig.advance(Time::ZERO);
            let next = rig.pipeline.restarted(Time::ZERO, &mut rig.shared, &progress());
            (rig.pipeline.replanner.times(false).last(), next.salt)
        });
        assert_eq!(with, without);
    }

    #[test]
    fn there_is_one_where_a_single_loss_would_leave_too_few_holders_of_the_whole_span() {
        assert_eq!(taps(&[ALL, ALL, ALL, FRONT, BACK]), [Some(4)]);
    }

    #[test]
    fn there_is_none_where_many_hold_the_whole_span_or_no_two_could_share_it() {
        assert_eq!(taps(&[ALL, ALL, ALL, ALL, FRONT, BACK]), [None]);
        assert_eq!(taps(&[Span::new(0, 3), Span::new(3, 6), Span::new(6, 8)]), [None]);
    }
}
