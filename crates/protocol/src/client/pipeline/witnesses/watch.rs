//! Finds the witness that a token waits for: receipts show where its step is, and a poll whether that one is dead, stuck or only slow.

use rand::RngExt;

use crate::Time;
use crate::client::pipeline::Pipeline;
use crate::client::pipeline::poll::{self, Report};
use crate::client::progress::Progress;
use crate::client::replica::{Purpose, Replica};
use crate::client::shared::Shared;
use crate::limits::{POLL_PERIOD, RETRY_AFTER, WITNESS_SLACK};
use crate::random::Mechanism;
use crate::time::{from_ms, to_ms};

impl Pipeline {
    /// Polls the replicas whose receipts are overdue. Says when to look again.
    pub(in crate::client::pipeline) fn watch_witnesses(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
    ) -> Option<Time> {
        if !self.replicas.is_witnessed || self.route().is_empty() {
            return None;
        }
        let released = progress.released;
        let step = (released.position, self.replicas.iter().filter(|it| owes(it, released.position)).count());
        let (position, owing) = std::mem::replace(&mut self.witnesses.step, step);
        if step.0 > position {
            self.let_next_witnesses_in(now, progress);
            self.on_confirmed(now, step.0);
        }
        if step.0 != position || step.1 < owing {
            self.witnesses.moved_at = now;
        }
        // A long prefill is followed from its start.
        let since = released.waiting_since.or((!released.has_tokens).then_some(progress.waiting_since));
        self.witnesses.awaited_since = since;
        let since = since.filter(|_| !self.state.is_broken())?;
        // A hop's receipt for a draft comes a trip later, when that is known to be right.
        let usual = from_ms(progress.pace_ms) + WITNESS_SLACK + shared.lag.slack() / 2;
        let overdue_at = since.max(self.witnesses.moved_at) + usual;
        if self.witnesses.poller.due(overdue_at) <= now {
            match shared.budget.next_poll(now) {
                Some(turn) => {
                    let jitter = POLL_PERIOD.end().mul_f32(shared.random.of(Mechanism::Polls).random());
                    self.witnesses.poller.put_off(turn + jitter);
                }
                None => self.poll_witnesses(now, shared, progress, since),
            }
        }
        Some(self.witnesses.poller.due(overdue_at))
    }

    /// The positions before this one have been confirmed.
    fn on_confirmed(&mut self, now: Time, position: u32) {
        let is_through = |epoch| self.replicas.get(epoch).is_some_and(|it| it.receipted >= position);
        let is_proven = self.replicas.witnesses.iter().all(|it| is_through(it.epoch));
        for witness in self.replicas.iter_mut().filter(|it| it.is_witness() && it.receipted >= position) {
            witness.forgive();
            self.holdups.forgive(witness.peer());
            self.tries.forgive(witness.peer());
        }
        if is_proven && self.witnesses.state.on_proven() {
            self.standbys.plan_now(now);
            self.reconsider_witnesses(now);
        }
    }

    fn poll_witnesses(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>, since: Time) {
        let (position, length) = (progress.released.position, progress.length());
        let is_awaited = |it: &&Replica| !it.is_witness() || self.replicas.is_awaited_witness(it);
        let owing = || self.replicas.iter().filter(|it| owes(it, position)).filter(is_awaited);
        // The first poll asks only where the step is. The others wait for their inputs.
        let is_wide = self.witnesses.poller.is_repeat(position) || !progress.released.has_tokens;
        let is_fed = |it: &Replica| {
            !it.source().and_then(|it| self.replicas.get(it)).is_some_and(|it| owes(it, position))
        };
        let mut asked = Vec::new();
        for replica in owing().filter(|it| is_wide || it.span.start == 0 || is_fed(it)) {
            // The route's own polls follow its prefill.
            if replica.is_witness() || progress.released.waiting_since.is_some() {
                asked.extend(
                    [replica.id.epoch].into_iter().chain(replica.source().filter(|_| is_fed(replica))),
                );
            }
        }
        let report = |it: &Replica| Report::of(it, shared, length, progress.pace_ms);
        let announced_ms = self.replicas.longest_quote_ms() + to_ms(WITNESS_SLACK);
        let blamed = poll::blame(owing().filter(|it| it.is_witness()).map(report), announced_ms);
        let interval = owing().map(|it| shared.round_trip(&it.advert)).fold((now - since) / 4, Ord::max);
        self.witnesses.poller.rest(now + shared.lag.slack(), interval);
        shared.budget.on_polls(now, asked.len());
        self.hasten_verdicts(now, shared, progress);
        self.replicas
            .iter_mut()
            .filter(|it| asked.contains(&it.id.epoch))
            .for_each(|it| it.exchange.ask_again());
        self.reconcile_at = now;
        tracing::trace!(session = progress.id.0, waited = ?(now - since), position, ?blamed, owing = ?Vec::from_iter(self.replicas.iter().filter(|it| owes(it, position))), "polling witnesses");
        for (epoch, ms) in blamed.into_iter().filter_map(|(epoch, ms)| Some((epoch?, ms))) {
            self.blame_for_receipts(now, epoch, ms, position);
        }
    }

    /// A replica outside the route says that its inputs contradict each other. Either it or its source is at fault, so the next reader tries
    /// another source, and a witness that is complained of again and again is replaced.
    pub(in crate::client::pipeline) fn doubt_source_of(&mut self, now: Time, reader: u32) {
        let source =
            self.replicas.get(reader).filter(|_| self.replicas.is_witnessed).and_then(Replica::source);
        let Some(source) = source.and_then(|epoch| self.replicas.get_mut(epoch)) else { return };
        source.has_misfed = true;
        if source.is_witness() {
            self.holdups.add(now, source.peer(), to_ms(RETRY_AFTER));
        }
    }

    /// A replica has held up the receipts for `position` for so many `ms`, by its own work or as a witness's source.
    fn blame_for_receipts(&mut self, now: Time, epoch: u32, ms: f32, position: u32) {
        let Some(replica) = self.replicas.get_mut(epoch) else { return };
        // A hop answers for the route's rows alone, and a witness that has done its part only loses its reader.
        if replica.is_witness() && owes(replica, position) {
            self.holdups.add(now, replica.peer(), (ms - replica.delays.stuck_ms()).max(0.0));
            replica.delays.blame(ms);
            self.refusals.forget_background();
        } else {
            // A link that is silent is given a bridge first. The next source may lie across the same cut.
            let is_starved = |it: &&mut Replica| {
                let is_cut = it.bridge.is_some() || it.silent_source == Some(epoch);
                it.is_witness() && it.source() == Some(epoch) && !is_cut && owes(it, position)
            };
            self.replicas.iter_mut().filter(is_starved).for_each(|it| it.failed_source = Some(epoch));
        }
        self.reconsider_witnesses(now);
    }
}

/// Whether a replica should send a receipt for `position`, and has not.
fn owes(replica: &Replica, position: u32) -> bool {
    matches!(replica.purpose, Purpose::Route | Purpose::Witness) && replica.receipted <= position
}
