//! What a pipeline makes of a peer's word that a neighbour has fallen silent. Only the client's own question can make that one a suspect.
//!
//! It ignores an alarm unless the sender has the named replica, and the silent peer has that replica's source or one of its
//! readers. Of one sender's alarms a client heeds three at once, and then one in 10 s.

use super::Pipeline;
use crate::client::progress::Progress;
use crate::client::replica::Replica;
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
        self.replicas.iter_mut().filter(|it| it.peer() == silent).for_each(|it| it.alarmed_at = Some(now));
        self.hasten_verdicts(now, shared, progress);
    }

    /// A deadline allows for the queues that a hop's answers have met. It has none if its neighbour gets no rows, and the token is overdue too.
    pub(super) fn hasten_verdicts(&self, now: Time, shared: &mut Shared, progress: &Progress<'_>) {
        if progress.delivered == 0 || progress.overdue_at.is_none_or(|at| now < at) {
            return;
        }
        for hop in self.replicas.hops().flatten() {
            if hop.alarmed_at > shared.detector.last_answer(hop.peer()) {
                shared.detector.expect_least_round_trip(hop.peer());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::pipeline::testing::*;

    /// Whether a hop is a suspect 400 ms after an alarm. It is 200 ms away, and one of its answers has taken 700.
    fn is_suspect(is_overdue: bool, has_sent_rows: bool) -> bool {
        let mut rig = Rig::new([holder(1, FRONT), holder(2, BACK), holder(3, BACK)], &[1, 2]);
        // Or else the client would save its outputs, and allow for their slow start.
        rig.cover(&[3]);
        rig.send_specs();
        let (epoch, Rig { mut shared, mut pipeline }) = (rig.replica(2).id.epoch, rig);
        for (asked, answered) in [(0, 200), (200, 900)] {
            shared.on_answer(at(answered), id(1), Some(at(asked)));
        }
        let progress = Progress { overdue_at: Some(at(if is_overdue { 1100 } else { 1500 })), ..progress() };
        pipeline.on_alarm(at(1000), &mut shared, &progress, epoch, id(1));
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
