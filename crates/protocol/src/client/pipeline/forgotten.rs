//! What a pipeline does when a reader asks its source for rows that the source has forgotten: see `server/pieces.rs`.
//!
//! The planner and the choice of sources avoid that where they can. Otherwise the client sends the rows itself, if it has saved them. Failing
//! that the source computes them again, but only if tokens wait for the reader. A source decides nothing, since any reader can ask.

use super::Pipeline;
use crate::client::progress::Progress;
use crate::client::replica::{Phase, Purpose, Replica};
use crate::client::shared::Shared;
use crate::limits::NOTABLE_PAUSE;
use crate::{Class, Refusal, Time};

impl Pipeline {
    /// The replica `source` says that `reader` has asked for such rows. If the two are the same, the client has.
    pub(super) fn on_rows_wanted(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        source: u32,
        reader: u32,
    ) {
        if reader == source {
            let is_last = self.route().last().is_some_and(|it| it.epoch == source);
            if is_last || self.replicas.bridge_from(source).is_some() {
                self.compute_again(now, shared, progress, source);
            }
            return;
        }
        // Before its grant a reader may be refused, and after it the reader asks again at each spec.
        let reads_it = |it: &&Replica| it.is_granted() && it.source() == Some(source) && it.span.start > 0;
        let Some(replica) = self.replicas.get(reader).filter(reads_it) else { return };
        let saved = self.flow.saved_for(progress, &self.replicas, replica);
        let waiting_since = progress.released.waiting_since.unwrap_or(progress.waiting_since);
        if saved > replica.progress(progress.length()).0.max(replica.feeder.until()) {
            let replica = self.replicas.get_mut(reader).expect("just seen");
            replica.feeder.set_until(saved);
            replica.exchange.ask_again();
        } else if replica.phase == Phase::Ready && now - waiting_since < NOTABLE_PAUSE {
            // It keeps up, so another has asked in its name.
        } else if self.is_awaited(replica) {
            self.compute_again(now, shared, progress, source);
        } else {
            replica.close(now, shared, false);
            self.on_refused(now, shared, progress, reader, Refusal::Backlogged);
        }
    }

    fn is_awaited(&self, replica: &Replica) -> bool {
        match replica.purpose {
            Purpose::Route => true,
            Purpose::Target => self.state.is_broken() || self.target_class == Class::Repair,
            Purpose::Witness => self.replicas.is_awaited_witness(replica),
            Purpose::Standby | Purpose::Idle => false,
        }
    }

    /// Replaces a replica, and the hops before it as far back as the rows that each needs are gone too.
    ///
    /// In a witnessed session each starts again in its place, so the route stays. A peer could ask for that without end, so a second
    /// time between two tokens counts as its refusal.
    fn compute_again(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>, epoch: u32) {
        let before = |it: &&Replica| {
            let is_saved = self.flow.saved_for(progress, &self.replicas, it) >= progress.awaited().max(1);
            self.replicas.source_of(it).filter(|source| it.is_active() && source.has_forgotten && !is_saved)
        };
        let spent = std::iter::successors(self.replicas.get(epoch), before).map(|it| it.id.epoch);
        for epoch in Vec::from_iter(spent) {
            let Some(replica) = self.replicas.get(epoch) else { continue };
            tracing::debug!(session = progress.id.0, ?replica, "forgotten rows are computed again");
            let position = progress.released.position;
            if self.replicas.is_witnessed && replica.restarted_at != Some(position) {
                self.replicas.restart(now, shared, epoch, position);
            } else {
                replica.close(now, shared, false);
                self.on_refused(now, shared, progress, epoch, Refusal::Backlogged);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::pipeline::testing::*;
    use crate::{OldRows, Status};

    /// Peer 1 feeds the next hop on peer 2, and that one's standby on peer 3. Both readers have no rows.
    fn with_new_readers(is_witnessed: bool) -> Rig {
        let mut rig = Rig::new([holder(1, FRONT), holder(2, BACK), holder(3, BACK)], &[1, 2]);
        rig.pipeline.replicas.is_witnessed = is_witnessed;
        rig.cover(&[3]);
        rig.send_specs();
        rig.answer(3, 1, 0, 0);
        rig.send_specs();
        rig.replica(2).fall_behind(LENGTH);
        rig.replica(2).phase = Phase::CatchingUp;
        rig
    }

    /// Has peer 1 say that a `reader` wants forgotten rows. Gives the epochs of its replicas afterwards.
    fn want(rig: &mut Rig, reader: u8) -> Vec<u32> {
        let old_rows = OldRows::WantedBy(rig.replica(reader).id.epoch);
        let status = Status { old_rows, ..rig.status(1, 1, LENGTH, 0) };
        rig.tell(Time::ZERO, 1, status);
        rig.pipeline.replicas().filter(|it| it.peer() == id(1)).map(|it| it.id.epoch).collect()
    }

    #[test]
    fn a_standby_that_wants_forgotten_rows_is_closed_and_its_source_goes_on() {
        let mut rig = with_new_readers(true);
        let source = rig.replica(1).id.epoch;
        assert_eq!(want(&mut rig, 3), [source]);
        assert!(rig.pipeline.replicas().all(|it| it.peer() != id(3)));
    }

    #[test]
    fn for_a_hop_its_source_starts_again_in_its_place_but_only_once_between_two_tokens() {
        let mut rig = with_new_readers(true);
        let source = rig.replica(1).id.epoch;
        let successor = want(&mut rig, 2);
        assert!(successor != [source] && successor == [rig.pipeline.route()[0].epoch]);
        rig.send_specs();
        rig.answer(1, 1, 0, 0);
        rig.send_specs();
        assert!(want(&mut rig, 2).is_empty());
    }

    #[test]
    fn a_session_without_witnesses_plans_again() {
        let mut rig = with_new_readers(false);
        assert!(want(&mut rig, 2).is_empty());
    }
}
