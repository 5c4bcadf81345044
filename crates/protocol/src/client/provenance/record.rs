//! What is known of where one replica's rows have come from.

/// Where one replica's rows have come from, and whether the user has seen it. Replicas are named by their epochs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) struct Provenance {
    shown: Shown,
    origin: Origin,
    /// The inputs that it is known to have had while it was clean.
    trusted_rows: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shown {
    Never,
    /// Every token from this position on has passed through it, for as long as it was in the route.
    From(u32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Origin {
    Clean,
    /// This replica has fed it, and was not in a route at the time.
    Tied(u32),
    /// Such a replica may have fed it while it was adrift.
    Disowned,
}

impl Provenance {
    pub const NEW: Provenance = Provenance { shown: Shown::Never, origin: Origin::Clean, trusted_rows: 0 };

    pub fn was_shown(&self) -> bool {
        self.shown != Shown::Never
    }

    /// Whether all that it holds came from peers that the user has seen.
    pub fn is_clean(&self) -> bool {
        self.origin == Origin::Clean
    }

    /// Whether a replica may read it without being tied to it.
    pub(super) fn is_trusted(&self) -> bool {
        self.was_shown() && self.is_clean()
    }

    pub fn trusted_rows(&self) -> u32 {
        self.trusted_rows
    }

    /// Whether it has been in the route since before `position`.
    pub fn has_served_before(&self, position: u32) -> bool {
        matches!(self.shown, Shown::From(first) if first < position)
    }

    /// Whether it must be cut back, now that it is to read `source`. One that nothing needs may wait, while its feeder `exists`.
    pub fn is_orphan(&self, source: Option<u32>, is_idle: bool, exists: impl Fn(u32) -> bool) -> bool {
        match self.origin {
            Origin::Clean => false,
            Origin::Tied(feeder) => !(is_idle && exists(feeder)) && source != Some(feeder),
            Origin::Disowned => true,
        }
    }

    /// It has been told to read a new source. That never frees it of a feeder whose rows it has.
    pub(super) fn on_rewired(&mut self, source: u32, of_source: Provenance) {
        self.origin = match self.origin {
            origin if of_source.is_trusted() || origin == Origin::Tied(source) => origin,
            Origin::Clean => Origin::Tied(source),
            // No route has two sources for one hop.
            Origin::Tied(_) | Origin::Disowned => Origin::Disowned,
        };
    }

    /// It is adrift, and something upstream has been given a feeder.
    pub(super) fn disown(&mut self) {
        self.origin = Origin::Disowned;
    }

    /// Ties it to a source that, though the user has seen it, passes on the rows of one that they have not. True if that is new.
    pub(super) fn follow(&mut self, source: u32, of_source: Provenance) -> bool {
        let is_new = self.is_clean() && !of_source.is_clean();
        if is_new {
            self.origin = Origin::Tied(source);
        }
        is_new
    }

    /// Its peer says that it has so many inputs.
    pub fn on_received(&mut self, rows: u32) {
        if self.is_clean() {
            self.trusted_rows = rows;
        }
    }

    /// A token has come through it, from so many rows.
    pub fn on_token(&mut self, rows: u32) {
        self.trusted_rows = rows;
    }

    /// The user is shown a new route.
    pub(super) fn on_route(&mut self, is_in_route: impl Fn(u32) -> bool) {
        if matches!(self.origin, Origin::Tied(feeder) if is_in_route(feeder)) {
            self.origin = Origin::Clean;
        }
    }

    /// It joins that route, and computes every token from `position` on.
    pub(super) fn join(&mut self, position: u32) {
        self.shown = Shown::From(position);
    }

    /// That of a child. It has its parent's rows, so it stays tied to whoever fed those. None are trusted until its peer has said
    /// how many it has, since the parent may have been evicted.
    pub fn of_child(self) -> Provenance {
        Provenance { trusted_rows: 0, ..self }
    }

    /// That of a child in a later session, whose user has been shown nothing yet.
    pub fn of_next_turn(self) -> Provenance {
        Provenance { origin: self.origin, ..Provenance::NEW }
    }

    /// That of a child with only its trusted rows.
    pub fn cut_back(self) -> Provenance {
        Provenance { origin: Origin::Clean, ..self.of_child() }
    }

    /// Follows a feeder that has been replaced by its `child`.
    pub fn rename_feeder(&mut self, child: impl Fn(u32) -> Option<u32>) {
        if let Origin::Tied(feeder) = &mut self.origin {
            *feeder = child(*feeder).unwrap_or(*feeder);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FEEDER: u32 = 1;
    const SHOWN: Provenance = Provenance { shown: Shown::From(0), ..Provenance::NEW };

    /// A replica that read 100 rows from the route, and then 200 from a standby.
    fn fed_by_a_standby() -> Provenance {
        let mut replica = Provenance::NEW;
        replica.on_rewired(0, SHOWN);
        replica.on_received(100);
        replica.on_rewired(FEEDER, Provenance::NEW);
        replica.on_received(300);
        replica
    }

    #[test]
    fn a_replica_that_leaves_an_unshown_feeder_keeps_only_what_it_had_before() {
        let replica = fed_by_a_standby();
        let is_orphan = |source| replica.is_orphan(source, false, |_| true);
        assert_eq!([Some(FEEDER), Some(2), None].map(is_orphan), [false, true, true]);
        assert_eq!((replica.trusted_rows(), replica.cut_back().is_clean()), (100, true));
    }

    #[test]
    fn a_replica_that_has_had_two_feeders_may_join_behind_neither() {
        let mut replica = fed_by_a_standby();
        replica.on_rewired(2, Provenance::NEW);
        assert!([FEEDER, 2].iter().all(|&source| replica.is_orphan(Some(source), false, |_| true)));
    }

    #[test]
    fn a_new_source_does_not_launder_the_old_one_s_rows() {
        let mut replica = fed_by_a_standby();
        replica.on_rewired(2, SHOWN);
        replica.on_received(400);
        assert!(replica.is_orphan(Some(2), false, |_| true) && replica.trusted_rows() == 100);
    }

    #[test]
    fn an_idle_replica_may_wait_only_while_its_feeder_exists() {
        let is_orphan = |exists| fed_by_a_standby().is_orphan(None, true, |_| exists);
        assert_eq!([true, false].map(is_orphan), [false, true]);
    }

    #[test]
    fn showing_the_feeder_clears_its_reader_and_showing_others_does_not() {
        let mut replica = fed_by_a_standby();
        replica.on_route(|epoch| epoch != FEEDER);
        assert!(!replica.is_clean());
        replica.on_route(|epoch| epoch == FEEDER);
        assert!(replica.is_clean());
    }

    #[test]
    fn a_shown_source_does_not_launder_an_unshown_one_s_rows() {
        let (mut source, mut reader) = (fed_by_a_standby(), Provenance::NEW);
        source.join(0);
        reader.on_rewired(2, SHOWN);
        assert!(reader.follow(2, source) && reader.is_orphan(Some(3), false, |_| true));
    }

    #[test]
    fn no_route_clears_a_replica_that_is_disowned() {
        let mut replica = fed_by_a_standby();
        replica.disown();
        replica.on_route(|_| true);
        assert!(replica.is_orphan(Some(FEEDER), false, |_| true) && replica.cut_back().is_clean());
    }

    #[test]
    fn a_child_stays_tied_to_its_feeder_s_child() {
        let mut child = fed_by_a_standby().of_child();
        child.rename_feeder(|epoch| Some(epoch + 10));
        assert!(!child.is_orphan(Some(FEEDER + 10), false, |_| true) && !child.is_clean());
        assert_eq!(child.trusted_rows(), 0);
    }
}
