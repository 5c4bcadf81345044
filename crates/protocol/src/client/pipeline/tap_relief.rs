//! Whether the standby behind a hop's tap reads that tap, or the standby before it.
//!
//! A tap is a third of what a hop's uplink sends, and on a full one its copy may never fill. A warm standby before it has the same rows,
//! and after a loss would have to send them all while its session waits. So it sends them beforehand, if its link has room and the hop's
//! is in debt. That [ties](crate::client::provenance) the two for good. `journal/herd-pauses.md` has the figures.

use super::replicas::Replicas;
use crate::client::provenance;
use crate::client::replica::{Phase, Purpose, Replica};
use crate::client::shared::Shared;
use crate::limits::NOTABLE_PAUSE;
use crate::spec::MOST_BUSY;
use crate::time::to_ms;

/// Chooses for each standby. None leaves its tap unless the pipeline `is_settled`, and then only one: it is adrift until it answers, and
/// would be disowned if another left a tap upstream.
pub(super) fn choose(shared: &Shared, replicas: &mut Replicas, length: u32, is_settled: bool) {
    let before = |it: &Replica| replicas.standby_before(it);
    let has_left = |it: &&Replica| before(it).is_some_and(|before| it.source() == Some(before.id.epoch));
    let leaves = |it: &&Replica| {
        is_settled && before(it).is_some_and(|before| should_leave(shared, replicas, it, before, length))
    };
    let left = replicas.iter().filter(has_left).chain(replicas.iter().find(leaves));
    let left = Vec::from_iter(left.map(|it| it.id.epoch));
    replicas.iter_mut().for_each(|it| it.reads_route = !left.contains(&it.id.epoch));
}

fn should_leave(
    shared: &Shared,
    replicas: &Replicas,
    reader: &Replica,
    before: &Replica,
    length: u32,
) -> bool {
    let is_tapped =
        |hop: &&Replica| hop.tap == Some(reader.span.start) && reader.source() == Some(hop.id.epoch);
    let Some(hop) = replicas.hops().flatten().find(is_tapped) else { return false };
    let (model, missing) = (&shared.cost_model, length - reader.progress(length).0);
    // Debts get only what steps, prompts and current copies leave of a link.
    let fill_ms = |source: &Replica| {
        let load = model.load(&source.advert);
        let taken = (load.uplink_share - load.uplink_repaying_share).clamp(0.0, MOST_BUSY);
        (missing as f32 * model.idle_row_ms(&source.advert, length).1 + load.uplink_owed_ms) / (1.0 - taken)
    };
    reader.purpose == Purpose::Standby
        && before.phase == Phase::Ready
        && !shared.detector.is_suspect(before.peer())
        && !model.load(&before.advert).is_uplink_full()
        && fill_ms(before) + to_ms(NOTABLE_PAUSE) < fill_ms(hop)
        && !provenance::is_any_adrift_behind(replicas.iter().as_slice(), reader)
}

#[cfg(test)]
mod tests {
    use crate::client::pipeline::testing::*;
    use crate::{Load, Time};

    /// A hop whose front standby has computed so many `rows`, and whose back one reads the tap and has none.
    fn tapped(rows: u32) -> Rig {
        let mut rig = Rig::new([holder(1, ALL), holder(2, FRONT), holder(3, BACK)], &[1]);
        rig.advance(Time::ZERO);
        for serial in 1..=2 {
            [(1, LENGTH), (2, rows), (3, 0)]
                .into_iter()
                .for_each(|(name, rows)| rig.answer(name, serial, rows, 0));
            rig.advance(Time::ZERO);
        }
        assert_eq!(rig.source_of_back(), 1);
        rig
    }

    impl Rig {
        fn load_uplink(&mut self, name: u8, uplink_share: f32, uplink_owed_ms: f32) {
            let load = Load { uplink_share, uplink_owed_ms, ..holder(name, ALL).load };
            self.shared.cost_model.observe_load(Time::ZERO, id(name), None, load);
        }

        fn source_of_back(&mut self) -> u8 {
            self.pipeline.reconcile_at = Time::ZERO;
            self.advance(Time::ZERO);
            let source = self.replica(3).source().unwrap();
            self.pipeline.replicas.get(source).unwrap().peer().0[0]
        }
    }

    #[test]
    fn a_copy_leaves_an_indebted_tap_for_a_warm_standby_whose_uplink_has_room() {
        let cases = [(2000.0, LENGTH, 0.2), (0.0, LENGTH, 0.2), (2000.0, 100, 0.2), (2000.0, LENGTH, 0.8)];
        let sources = cases.map(|(owed_ms, rows, front_share)| {
            let mut rig = tapped(rows);
            rig.load_uplink(1, 0.2, owed_ms);
            rig.load_uplink(2, front_share, 0.0);
            rig.source_of_back()
        });
        assert_eq!(sources, [2, 1, 1, 1]);
    }

    #[test]
    fn it_stays_with_that_standby_once_the_debt_is_paid_and_is_tied_to_it() {
        let mut rig = tapped(LENGTH);
        let sources = [2000.0, 0.0].map(|owed_ms| {
            rig.load_uplink(1, 0.2, owed_ms);
            rig.source_of_back()
        });
        assert_eq!(sources, [2, 2]);
        assert!(!rig.replica(3).provenance.is_clean());
    }
}
