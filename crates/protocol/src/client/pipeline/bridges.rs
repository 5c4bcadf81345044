//! When the client carries the rows between two hops of the route, or two witnesses, because it hears both and one does not hear the other.
//!
//! A bridge costs one more copy of the rows that a hop lacks, so it is the first thing to try. Neither end of a silent link is blamed
//! before it has had one: the chain that a hedge would bring may lie across the same cut.
//!
//! A bridge ends when the hop hears its source again, or either leaves the route. [`cut_links`](super::cut_links) remembers
//! such links, so that the next route across the same cut is bridged at once. `journal/bridges.md` has the figures.

use std::time::Duration;

use super::Pipeline;
use super::cut_links::Link;
use crate::client::progress::Progress;
use crate::client::replica::{Purpose, Replica};
use crate::client::shared::Shared;
use crate::time::{from_ms, to_ms};
use crate::{Coordinates, NodeId, Rows, Status, Time};

/// A hop's first question to its source waits for the handshakes.
const ROUND_TRIPS_OF_A_DIAL: u32 = 3;
/// The link between two hops has failed once the source has answered the client but not its reader for this long, beyond a dial.
const LINK_SILENCE: Duration = Duration::from_secs(1);
/// The client carries a hop's rows once that has not heard its source for this long, unless their time-outs or its dial take longer.
const BRIDGE_PATIENCE: Duration = Duration::from_millis(1500);

impl Pipeline {
    /// Whether several of its peers cannot reach each other, so that a new hop would probably have to be replayed over bridges.
    pub fn is_across_a_cut(&self, now: Time) -> bool {
        self.cut_links.show_a_cut(now)
    }

    /// Notes that a route whose peers all answer is left while one cannot hear another. The new links may lie across the same cut, which takes
    /// seconds to show again.
    pub(super) fn note_silent_links(&mut self, now: Time, progress: &Progress<'_>) {
        if !self.state.is_broken() && self.state.had_silent_link(progress.waiting_since) {
            self.state.on_link_failed(now);
        }
    }

    /// Gives a `reader` the time to dial its new `source`, before either is thought to hold the session up.
    pub(super) fn allow_for_dial(&mut self, shared: &Shared, reader: u32, source: u32) {
        let Some((from, to)) = self.replicas.get(source).zip(self.replicas.get(reader)) else { return };
        // Whatever their coordinates say, they are no further apart than by way of the client.
        let most = ROUND_TRIPS_OF_A_DIAL * (shared.round_trip(&from.advert) + shared.round_trip(&to.advert));
        let dial_ms = to_ms(dial(from, to).min(most));
        self.replicas.get_mut(reader).expect("just seen").delays.dial_ms = dial_ms;
    }

    /// Takes what a status says of the way from its replica's source, and puts a bridge up or takes it down.
    pub(super) fn watch_source(
        &mut self,
        now: Time,
        shared: &Shared,
        progress: &Progress<'_>,
        status: &Status,
    ) {
        let reader = self.replicas.get(status.id.epoch).expect("just seen");
        // An earlier status may speak of an earlier source.
        let source = reader.source().filter(|_| reader.exchange.is_since_rewiring(status.serial));
        let source = source.and_then(|epoch| self.replicas.get(epoch));
        let Some(source) = source.filter(|it| !shared.detector.is_suspect(it.peer())) else { return };
        let link = Link { source: source.peer(), reader: reader.peer() };
        let silence = Duration::from_millis(status.source_silent_ms.into());
        let silence = silence_of_link(now, shared, [link.source, link.reader], silence);
        // A late client is slow to suspect, and may hear the source no more than the reader does.
        let is_heard = shared.detector.last_answer(link.source) > Some(now.saturating_sub(silence));
        if !silence.is_zero() && !is_heard && shared.lag.is_busy() {
            return;
        }
        let timeouts = shared.timeout(now, &source.advert) + shared.timeout(now, &reader.advert);
        let patience = (3 * timeouts).min(BRIDGE_PATIENCE.max(timeouts).max(dial(source, reader)));
        let is_cut =
            progress.delivered > 0 && cut_after(shared, source, reader).is_some_and(|it| silence > it);
        let is_lasting = is_cut || silence > patience;
        let is_in_route = [source, reader].iter().all(|it| it.purpose == Purpose::Route);
        let is_in_chain = is_in_route
            || reader.is_witness()
                && self.replicas.witness_before(reader).is_some_and(|it| it.id == source.id);
        let is_holdup = (is_in_route || reader.is_witness())
            && is_heard
            && reader.overruns_ms(shared, progress.length(), progress.pace_ms).1
                > self.replicas.longest_quote_ms();
        // An answer may wait behind a step's rows.
        let is_doubtful =
            progress.delivered > 0 && silence > dial(source, reader).max(from_ms(self.forecast.token_ms));
        if is_doubtful && is_in_route && reader.span.start > 0 {
            self.state.on_link_silent(now);
        }
        // The first hop reads the ring's last, whose tokens the client has anyway.
        let (source, link) = (source.id.epoch, Some(link).filter(|_| reader.span.start > 0));
        let reader = self.replicas.get_mut(status.id.epoch).expect("just seen");
        let was_silent = std::mem::replace(&mut reader.silent_source, (!silence.is_zero()).then_some(source))
            == Some(source);
        match link {
            Some(link) if is_lasting || is_holdup => self.cut_links.add(now, link),
            Some(link) if was_silent && silence.is_zero() => self.cut_links.forget(link),
            _ => {}
        }
        let is_likely = link.is_some_and(|link| self.cut_links.is_likely_cut(now, link));
        let was_bridged = reader.bridge.is_some();
        // A hop has only stood in for the witness before, whose rows can be carried.
        if reader.is_witness() && !is_in_chain && (is_lasting || is_holdup) {
            reader.failed_source = Some(source);
        }
        let is_needed = is_in_chain && (is_lasting || is_likely || was_bridged && !silence.is_zero());
        reader.set_bridge(is_needed.then_some(source));
        if is_needed && !was_bridged {
            self.state.on_link_failed(now);
            // The row has yet to reach the hops further on, which would each hold it up for as long again.
            self.replicas.bridge_silent_links().into_iter().for_each(|link| self.cut_links.add(now, link));
        }
    }

    /// Takes the outputs of a hop that a bridge begins at. Rows further ahead than a ring may run are a liar's doing. True if they are
    /// for the bridge alone, because it has skipped rows that the client's saved inputs lack.
    pub(super) fn carry(
        &mut self,
        now: Time,
        shared: &Shared,
        progress: &Progress<'_>,
        source: u32,
        serial: u32,
        rows: &Rows,
    ) -> bool {
        let is_current = self.replicas.get(source).is_some_and(|it| it.copy_serial == serial);
        let length = self.replicas.get(source).map_or(0, |it| shared.config.model.row(it.span.end).len());
        let is_shaped = rows.count() > 0
            && rows.drafts == 0
            && rows.start < progress.length() + progress.window
            && rows.end() <= self.outputs().limit()
            && rows.values.len() == rows.prefixes.len() * length;
        let Some(reader) = self.replicas.iter().find(|it| it.bridge_from(source).is_some()) else {
            return false;
        };
        let is_beyond_log = self.flow.end(reader.span.start).is_none_or(|end| end < rows.start);
        // A sole holder is read by a hop and by a witness.
        for reader in self.replicas.iter_mut().filter(|it| it.bridge_from(source).is_some()) {
            reader.bridge.iter_mut().filter(|_| is_current && is_shaped).for_each(|it| it.accept(rows));
        }
        self.subscribe_bridges(now);
        is_beyond_log
    }

    /// Has the source of each bridge that is new, or has lost rows, start its stream to the client anew.
    pub(super) fn subscribe_bridges(&mut self, now: Time) {
        let is_new = |it: &mut Replica| {
            let bridge = it.bridge.as_mut().filter(|_| it.span.start > 0)?;
            bridge.needs_subscription().then_some(bridge.source)
        };
        for source in Vec::from_iter(self.replicas.iter_mut().filter_map(is_new)) {
            self.replicas.get_mut(source).into_iter().for_each(|it| it.copy_serial += 1);
            self.reconcile_at = now;
        }
    }
}

/// The part of a `silence` between two peers in which the client heard both. The rest says nothing of the way between them.
fn silence_of_link(now: Time, shared: &Shared, ends: [NodeId; 2], silence: Duration) -> Duration {
    let [source, reader] = ends.map(|peer| shared.detector.absence_after(now.saturating_sub(silence), peer));
    // A shorter absence could bring no bridge by itself, and on uneven links each late answer would put a needed one off.
    let absence = Some(source.max(reader)).filter(|&it| it >= BRIDGE_PATIENCE).unwrap_or_default();
    // Only a reader that has heard its source reports no silence at all, and that ends a bridge.
    silence.saturating_sub(absence).max(silence.min(Duration::from_millis(1)))
}

/// For how long a `reader` may not hear its `source` before their link counts as cut. Never, if the source says that its uplink is full.
fn cut_after(shared: &Shared, source: &Replica, reader: &Replica) -> Option<Duration> {
    let is_full = shared.cost_model.load(&source.advert).is_uplink_full();
    (!is_full).then(|| LINK_SILENCE + dial(source, reader))
}

/// How long a `reader` needs for its first answer from its `source`.
fn dial(source: &Replica, reader: &Replica) -> Duration {
    ROUND_TRIPS_OF_A_DIAL
        * from_ms(Coordinates::round_trip_ms(source.advert.coordinates, reader.advert.coordinates))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::activation_log::ActivationLog;
    use crate::client::pipeline::testing::*;
    use crate::{Class, Message, Output, Span, Spent};

    /// Peer 2 reads peer 1, and lacks the awaited row.
    fn waiting() -> Rig {
        let mut rig =
            Rig::new([holder(1, FRONT), holder(2, BACK), holder(3, FRONT), holder(4, BACK)], &[1, 2]);
        rig.send_specs();
        rig.answer(1, 1, LENGTH, 0);
        rig
    }

    impl Rig {
        fn report_silence(&mut self, at_ms: u64, source_silent_ms: u32) -> bool {
            let status = Status { source_silent_ms, ..self.status(2, 1, LENGTH - 1, 0) };
            self.tell(at(at_ms), 2, status);
            self.replica(2).bridge.is_some()
        }

        /// Peer 1 sends the client the awaited row, on its latest stream.
        fn send_awaited_row(&mut self) {
            let model = &self.shared.config.model;
            let mut log = ActivationLog::new(model, FRONT.end, 0..LENGTH);
            (0..LENGTH).for_each(|_| log.push(crate::RunningHash::ZERO, &vec![0.0; model.width]));
            let (from, serial) = (self.replica(1).id, self.replica(1).copy_serial);
            let (rows, spent) = (log.rows(LENGTH - 1, 1), Spent::default());
            let message = Message::Outputs { from, serial, rows, is_forwarded: false, spent };
            self.pipeline.on_message(at(9000), &mut self.shared, &progress(), id(1), &message);
        }

        /// The first position of the rows that peer 2 is sent.
        fn passed_on(&mut self) -> Option<u32> {
            let Pipeline { flow, replicas, .. } = &mut self.pipeline;
            flow.feed(at(9000), &mut self.shared, &progress(), replicas, Class::Repair, false);
            std::iter::from_fn(|| self.shared.outbox.pop()).find_map(|output| match output {
                Output::Send { to, message: Message::Inputs { rows, .. }, .. } if to == id(2) => {
                    Some(rows.start)
                }
                _ => None,
            })
        }
    }

    #[test]
    fn a_bridge_goes_up_after_a_long_silence_and_stays_until_the_source_is_heard() {
        let mut rig = waiting();
        assert_eq!([100, 5000, 100, 0].map(|ms| rig.report_silence(9000, ms)), [false, true, true, false]);
    }

    #[test]
    fn a_silent_link_that_holds_a_token_up_is_bridged_before_anybody_is_blamed_if_the_client_hears_its_source()
     {
        let seen = [true, false].map(|is_heard| {
            let mut rig = waiting();
            rig.report_silence(1000, 0);
            if is_heard {
                rig.shared.on_answer(at(8950), id(1), None);
            }
            let is_bridged = rig.report_silence(9000, 100);
            let reader = rig.pipeline.replicas().find(|it| it.peer() == id(2)).unwrap();
            (is_bridged, reader.overruns_ms(&rig.shared, LENGTH, 100.0).1 > 0.0)
        });
        assert_eq!(seen, [(true, false), (false, true)]);
    }

    #[test]
    fn a_late_client_bridges_only_from_a_source_that_it_hears() {
        let mut rig = waiting();
        rig.shared.run_late();
        assert!(!rig.report_silence(9000, 5000));
        rig.shared.on_answer(at(8950), id(1), None);
        assert!(rig.report_silence(9000, 5000));
    }

    #[test]
    fn links_that_are_bridged_together_are_all_remembered_as_cut() {
        let spans = [FRONT, Span::new(FRONT.end, BACK.end - 1), Span::new(BACK.end - 1, BACK.end)];
        let mut rig = Rig::new([1, 2, 3].map(|nth| holder(nth, spans[nth as usize - 1])), &[1, 2, 3]);
        rig.send_specs();
        rig.answer(1, 1, LENGTH, 0);
        let status = Status { source_silent_ms: 100, ..rig.status(3, 1, LENGTH - 1, 0) };
        rig.tell(at(9000), 3, status);
        assert!(rig.replica(3).bridge.is_none() && rig.report_silence(9000, 5000));
        assert!(rig.replica(3).bridge.is_some() && rig.pipeline.is_across_a_cut(at(9000)));
    }

    #[test]
    fn a_bridge_needs_no_row_before_the_first_that_its_hop_lacks() {
        let mut rig = waiting();
        rig.report_silence(9000, 5000);
        rig.send_awaited_row();
        assert_eq!(rig.passed_on(), Some(LENGTH - 1));
    }

    #[test]
    fn a_bridge_passes_on_nothing_once_either_end_has_left_the_route() {
        for (joiner, place) in [(3, 0), (4, 1)] {
            let mut rig = waiting();
            rig.report_silence(9000, 5000);
            rig.send_awaited_row();
            rig.aim_at(&[joiner]);
            let replicas = &mut rig.pipeline.replicas;
            let mut target = replicas.route.clone();
            target[place] = replicas.target[0];
            replicas.set_target(target);
            replicas.switch(Time::ZERO, LENGTH, LENGTH - 1, true);
            rig.send_awaited_row();
            assert_eq!(rig.passed_on(), None);
        }
    }
}
