//! What a pipeline makes of a peer's word that a neighbour has fallen silent. Only the client's own question can make that one a suspect.

use super::Pipeline;
use crate::client::progress::Progress;
use crate::client::replica::{Purpose, Replica};
use crate::client::shared::Shared;
use crate::{NodeId, Time};

impl Pipeline {
    /// The peer of the replica `epoch` says that its neighbour is `silent`.
    pub(super) fn on_alarm(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        epoch: u32,
        silent: NodeId,
    ) {
        let reporter = self.replicas.get(epoch).expect("just seen");
        let is_neighbour =
            |it: &&Replica| reporter.source() == Some(it.id.epoch) || it.source() == Some(epoch);
        let neighbour = self.replicas.iter().filter(is_neighbour).find(|it| it.peer() == silent);
        let Some(neighbour) = neighbour.filter(|_| shared.heeds_alarm(now, reporter.peer(), silent)) else {
            return;
        };
        shared.ping(now, &neighbour.advert);
        if neighbour.purpose == Purpose::Route {
            // A standby that is silent too is then known to be by the time that it would be called on.
            let is_heir = |it: &&Replica| it.purpose == Purpose::Standby && it.span.overlaps(neighbour.span);
            self.replicas.iter().filter(is_heir).for_each(|heir| shared.ping(now, &heir.advert));
        }
        self.replicas.iter_mut().filter(|it| it.peer() == silent).for_each(|it| it.alarmed_at = Some(now));
        self.hasten_verdicts(now, shared, progress);
    }

    /// A deadline allows for rows ahead of the answer. A hop is sending none if its neighbour gets none, and the token is overdue too.
    pub(super) fn hasten_verdicts(&self, now: Time, shared: &mut Shared, progress: &Progress<'_>) {
        if progress.delivered == 0 || progress.overdue_at.is_none_or(|at| now < at) {
            return;
        }
        for hop in self.replicas.hops().flatten() {
            if hop.alarmed_at > shared.detector.last_answer(hop.peer()) {
                shared.detector.expect_no_queue(hop.peer(), shared.slow_start.answer_round_trips(hop.peer()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::pipeline::testing::*;

    /// Whether a hop is a suspect 400 ms after an alarm. It is 200 ms away, has a standby, and has been asked to send the client bulk.
    fn is_suspect(is_overdue: bool, has_sent_rows: bool) -> bool {
        let mut rig = Rig::new([holder(1, FRONT), holder(2, BACK), holder(3, FRONT)], &[1, 2]);
        rig.cover(&[3]);
        rig.send_specs();
        let (epoch, Rig { mut shared, mut pipeline }) = (rig.replica(2).id.epoch, rig);
        for (asked, name) in [0, 400].into_iter().flat_map(|ms| (1..=3).map(move |name| (ms, name))) {
            shared.on_answer(at(asked + 200), id(name), Some(at(asked)));
        }
        shared.slow_start.expect_bulk(id(1), at(10_000));
        let progress = Progress { overdue_at: Some(at(if is_overdue { 1100 } else { 1500 })), ..progress() };
        pipeline.on_alarm(at(1000), &mut shared, &progress, epoch, id(1));
        assert_eq!([1, 2, 3].map(|name| shared.detector.is_expecting(id(name))), [true, false, true]);
        if has_sent_rows {
            shared.detector.on_rows(at(1050), id(1));
        }
        pipeline.hasten_verdicts(at(1100), &mut shared, &progress);
        shared.detector.poll(at(1400)).contains(&id(1))
    }

    #[test]
    fn a_hop_has_one_round_trip_to_refute_an_alarm_only_once_the_token_is_overdue() {
        assert_eq!([true, false].map(|is_overdue| is_suspect(is_overdue, false)), [true, false]);
    }

    #[test]
    fn a_hop_whose_rows_still_reach_the_client_keeps_its_whole_deadline() {
        assert!(!is_suspect(true, true));
    }
}
