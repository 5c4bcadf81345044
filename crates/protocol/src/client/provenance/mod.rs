//! Invariant 4: only peers in a route that the user has been shown can influence a token.
//!
//! A standby may read another standby, which the user has never seen. That *feeder* could send it outputs for tokens yet to come,
//! which no later hash would catch in time. So a replica that has been fed that way may join a route only together with its
//! feeder. If it has to do without it, it is an *orphan*, and is cut back to the rows that it had before.
//!
//! A spec may be held up for any time, so a replica that has been told to leave its source is *adrift* until it answers: it may still
//! be reading any replica upstream. If one of those is then given a feeder, nobody can tell whose rows it has, and it is an orphan for good.
//! A hop of the route is spared that, as nothing upstream is given a feeder while it is adrift.
//!
//! A peer that has been shown and has since left the route is another matter: see `replica/vouching.rs`.
//!
//! The rules are here, over any [`Link`]s, and [`record`] has what is kept of each. A pipeline asks before it wires a replica
//! or takes its outputs, and cuts its orphans back before it changes its route. [`on_shown`] asserts that it has.

mod record;

pub(super) use self::record::Provenance;
use crate::Span;

/// A replica, as far as these rules need to know it.
pub(super) trait Link {
    fn place(&self) -> Place;
    fn provenance(&self) -> Provenance;
    fn provenance_mut(&mut self) -> &mut Provenance;
}

#[derive(Clone, Copy)]
pub(super) struct Place {
    pub epoch: u32,
    pub span: Span,
    pub tap: Option<u16>,
    /// In the one that the user was last shown.
    pub is_in_route: bool,
    /// The source that it was last told to read.
    pub source: Option<u32>,
    /// It has been told to leave an earlier one, and has not answered since.
    pub is_leaving_source: bool,
}

/// Whether the client may pick tokens from a replica's outputs, or save them for replays.
pub(super) fn may_reach_client(link: &impl Link) -> bool {
    link.place().is_in_route
}

/// Whether `reader` must wait before it reads `source`, whose rows could otherwise get through it into the route unseen.
pub(super) fn would_expose_route<L: Link>(all: &[L], reader: &L, source: &L) -> bool {
    let mut hops = all.iter().map(L::place).filter(|it| it.is_in_route);
    is_exposure(reader, source) && hops.any(|hop| is_adrift_behind(all, hop, reader.place()))
}

/// Notes that a `reader` is being told to read a new source, and whom that one's rows can reach from now on.
pub(super) fn on_rewired<L: Link>(all: &mut [L], reader: u32, source: u32) {
    let Some((link, of_source)) = find(all, reader).zip(find(all, source)) else { return };
    let (upstream, is_exposure, of_source) =
        (link.place(), is_exposure(link, of_source), of_source.provenance());
    for index in 0..all.len() {
        let place = all[index].place();
        if place.epoch == reader {
            all[index].provenance_mut().on_rewired(source, of_source);
        } else if is_exposure && is_adrift_behind(all, place, upstream) {
            all[index].provenance_mut().disown();
        }
    }
    trace_unshown_rows(all);
}

/// Notes that the user is being shown a route of the replicas that are `in_route`, while their places still name the old one.
/// Each that joins computes every token from its `first_position` on.
pub(super) fn on_shown<L: Link>(
    all: &mut [L],
    in_route: impl Fn(u32) -> bool,
    first_position: impl Fn(&L) -> u32,
) {
    for link in all {
        link.provenance_mut().on_route(&in_route);
        if in_route(link.place().epoch) {
            assert!(link.provenance().is_clean(), "only peers that the user sees may influence a token");
            if !link.place().is_in_route {
                let position = first_position(link);
                link.provenance_mut().join(position);
            }
        }
    }
}

fn find<L: Link>(all: &[L], epoch: u32) -> Option<&L> {
    all.iter().find(|link| link.place().epoch == epoch)
}

/// Whether reading `source` would make `reader` pass on unshown rows, although its own readers are not tied to it.
fn is_exposure<L: Link>(reader: &L, source: &L) -> bool {
    reader.provenance().is_trusted() && !source.provenance().is_trusted()
}

/// Whether a replica comes after the tap or the end of one `upstream`, and may be reading a source that cannot be traced: one that it has been told to
/// leave, one that has been closed, or for a hop of the route one that is outside it.
fn is_adrift_behind(all: &[impl Link], place: Place, upstream: Place) -> bool {
    let is_traced = |source| find(all, source).is_some_and(|it| !place.is_in_route || it.place().is_in_route);
    upstream.tap.unwrap_or(upstream.span.end) <= place.span.start
        && (place.is_leaving_source || !place.source.is_none_or(is_traced))
}

/// Ties each replica to its source if that passes on the rows of one that the user has not seen.
fn trace_unshown_rows<L: Link>(all: &mut [L]) {
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for index in 0..all.len() {
            let place = all[index].place();
            // A first hop reads only tokens, which the client checks.
            let source = place.source.filter(|_| !place.is_in_route && place.span.start > 0);
            if let Some((source, of_source)) =
                source.zip(source.and_then(|it| find(all, it)).map(L::provenance))
            {
                has_changed |= all[index].provenance_mut().follow(source, of_source);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Hop(Place, Provenance);

    impl Link for Hop {
        fn place(&self) -> Place {
            self.0
        }

        fn provenance(&self) -> Provenance {
            self.1
        }

        fn provenance_mut(&mut self) -> &mut Provenance {
            &mut self.1
        }
    }

    /// Replicas 0, 1 and 2 of three blocks are the route. 3, 4 and 5 are standbys for the same blocks, and read nothing yet.
    fn swarm() -> Vec<Hop> {
        let hop = |epoch: u32| {
            let span = Span::new(epoch as u16 % 3, epoch as u16 % 3 + 1);
            let source = epoch.checked_sub(1).filter(|_| epoch < 3);
            Hop(
                Place { epoch, span, tap: None, is_in_route: false, source, is_leaving_source: false },
                Provenance::NEW,
            )
        };
        let mut all: Vec<_> = (0..6).map(hop).collect();
        show(&mut all, [0, 1, 2]);
        all
    }

    fn show(all: &mut [Hop], route: [u32; 3]) {
        on_shown(all, |epoch| route.contains(&epoch), |_| 0);
        all.iter_mut().for_each(|hop| hop.0.is_in_route = route.contains(&hop.0.epoch));
    }

    fn wire(all: &mut [Hop], reader: u32, source: u32) {
        all[reader as usize].0.source = Some(source);
        on_rewired(all, reader, source);
    }

    #[test]
    fn only_the_route_s_outputs_reach_the_client() {
        let all = swarm();
        assert!(may_reach_client(&all[2]) && !may_reach_client(&all[5]));
    }

    #[test]
    fn a_standby_may_join_behind_the_route_or_together_with_its_feeder() {
        for (source, route) in [(1, [0, 1, 5]), (4, [0, 4, 5])] {
            let mut all = swarm();
            wire(&mut all, 5, source);
            show(&mut all, route);
            assert!(all[5].1.is_trusted());
        }
    }

    #[test]
    #[should_panic = "only peers that the user sees"]
    fn a_standby_may_not_join_without_its_feeder() {
        let mut all = swarm();
        wire(&mut all, 5, 4);
        show(&mut all, [0, 1, 5]);
    }

    #[test]
    fn a_former_hop_that_is_given_a_feeder_ties_its_readers() {
        let mut all = swarm();
        show(&mut all, [0, 4, 5]);
        wire(&mut all, 1, 3);
        assert!(
            all[2].1.is_orphan(Some(4), false, |_| true) && !all[2].1.is_orphan(Some(1), false, |_| true)
        );
    }

    #[test]
    fn it_is_given_none_until_the_route_is_known_to_have_left_it() {
        let mut all = swarm();
        show(&mut all, [0, 4, 2]);
        assert!(would_expose_route(&all, &all[1], &all[3]) && !would_expose_route(&all, &all[1], &all[0]));
        (all[2].0.source, all[2].0.is_leaving_source) = (Some(4), true);
        assert!(would_expose_route(&all, &all[1], &all[3]));
        all[2].0.is_leaving_source = false;
        assert!(!would_expose_route(&all, &all[1], &all[3]));
    }

    #[test]
    fn nor_while_the_route_may_still_be_reading_its_tap() {
        let mut all = swarm();
        show(&mut all, [0, 4, 5]);
        (all[1].0.span, all[5].0.is_leaving_source) = (Span::new(1, 3), true);
        let is_exposure = [None, Some(2)].map(|tap| {
            all[1].0.tap = tap;
            would_expose_route(&all, &all[1], &all[3])
        });
        assert_eq!(is_exposure, [false, true]);
    }

    #[test]
    fn any_other_replica_that_may_still_be_reading_it_is_an_orphan_for_good() {
        let mut all = swarm();
        show(&mut all, [0, 4, 5]);
        (all[2].0.source, all[2].0.is_leaving_source) = (Some(4), true);
        wire(&mut all, 1, 3);
        assert!([1, 4].iter().all(|&source| all[2].1.is_orphan(Some(source), false, |_| true)));
    }
}
