//! Holding a session's pipelines against each other.
//!
//! An ordinary session has one pipeline. A verified one has two, and no peer ever has a part in both. A token is delivered
//! once both have sent the very same bits to pick it from, so one liar, whatever it forges, cannot get a wrong token through.
//!
//! When pipelines differ, or one contradicts itself, there is a *dispute*. All their peers take a known-answer test, and
//! those that fail are dropped. If none fails, the lie was deliberate or has passed, and a new pipeline decides by computing
//! everything again from the tokens. No token rests on finding out who lied, so there hashes and hearsay will do.
//!
//! An output that is not finite is a dispute too. It ends the session only once another chain has given the same.

mod known_answers;
mod partition;
mod second_opinion;

use rand::seq::SliceRandom;
use relay_model::NotFinite;
use rustc_hash::{FxHashMap, FxHashSet};

use self::known_answers::KnownAnswers;
use self::partition::partition;
use self::second_opinion::SecondOpinion;
use super::Shared;
use super::pipeline::{Holdup, Pipeline};
use super::prefix_cache::Retained;
use super::replica::Replica;
use super::session::Progress;
use crate::activation_log::ActivationLog;
use crate::limits::{CHAIN_SWITCH_DELAY, LIAR_RETEST, LONGEST_DISPUTE, LONGEST_REPAIR, PROBE_PERIOD};
use crate::routing::holes;
use crate::*;

/// With this many pipelines that all differ, each in turn makes way for a new one.
const MOST_SIDES: usize = 3;
/// One to test the session's peers, and the rest to dial a stranger for a second opinion.
const DISPUTE_ROUND_TRIPS: u32 = 5;

pub(super) struct Verifier {
    /// How many pipelines must agree. There are more only while a dispute is being settled.
    quorum: usize,
    sides: Vec<Side>,
    /// Each peer that the user has seen in a verified session's chains, and the index of its side.
    shown: FxHashMap<NodeId, usize>,
    /// An ordinary session has no test until its peers first contradict each other.
    known_answers: Option<Box<KnownAnswers>>,
    /// When the dispute under way has waited long enough for answers.
    dispute_ends: Option<Time>,
    /// How often all of three pipelines have differed.
    deadlocks: usize,
    /// How many disputes have ended in a new pipeline.
    retries: usize,
    second_opinion: SecondOpinion,
    /// Peers that failed the test, and when.
    liars: FxHashMap<NodeId, Time>,
    /// Peers among which a liar must be. They are used only for want of others.
    doubted: FxHashSet<NodeId>,
    /// Since when some side has lacked holders that it may use.
    starved_since: Option<Time>,
    next_partition: Time,
    events: Vec<SessionEvent>,
    is_rerouted: bool,
}

struct Side {
    pipeline: Pipeline,
    /// In a verified session, the peers that may have left a trace in the pipeline, or that were set aside for it.
    peers: FxHashSet<NodeId>,
    /// It was started after tokens had been delivered, and has yet to reproduce them.
    is_on_trial: bool,
    /// The last peers that have served each block, newest last.
    servers: Vec<(NodeId, Span)>,
}

impl Side {
    fn new(pipeline: Pipeline, is_on_trial: bool) -> Side {
        Side { pipeline, peers: FxHashSet::default(), is_on_trial, servers: Vec::new() }
    }

    /// The outputs that it would have the user given next.
    fn vote(&self, progress: &Progress<'_>) -> Option<&[f32]> {
        let (outputs, first) = (&self.pipeline.outputs, progress.first_undelivered());
        (self.pipeline.dispute.is_none() && outputs.end() >= progress.length())
            .then(|| outputs.values(first, progress.length() - first))
    }

    fn backs(&self, progress: &Progress<'_>, rows: &[f32]) -> bool {
        let bits = bytemuck::cast_slice::<f32, u32>;
        self.vote(progress).is_some_and(|own| bits(own) == bits(rows))
    }

    fn gives_nan(&self, progress: &Progress<'_>) -> bool {
        self.pipeline.has_replayed_nan
            || self.vote(progress).is_some_and(|rows| NotFinite::check(rows).is_err())
    }

    fn all_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().copied().chain(self.pipeline.replicas().map(Replica::peer))
    }
}

impl Verifier {
    pub fn new(now: Time, shared: &mut Shared, request: &Request) -> Verifier {
        let (quorum, model) = (if request.verified { 2 } else { 1 }, &shared.config.model);
        let (boundary, first) =
            request.tap.map_or((model.blocks, request.prompt.len() as u32 - 1), |tap| (tap, 0));
        let outputs = ActivationLog::new(model, boundary, first..request.positions());
        Verifier {
            quorum,
            known_answers: request.verified.then(|| Box::new(KnownAnswers::new(model.blocks))),
            sides: (0..quorum)
                .map(|_| Side::new(Pipeline::new(now, shared, request, outputs.clone()), false))
                .collect(),
            shown: FxHashMap::default(),
            dispute_ends: None,
            deadlocks: 0,
            retries: 0,
            second_opinion: SecondOpinion::default(),
            liars: FxHashMap::default(),
            doubted: FxHashSet::default(),
            starved_since: None,
            next_partition: now,
            events: Vec::new(),
            is_rerouted: false,
        }
    }

    /// The pipeline that the user is shown as the route.
    pub fn lead(&self) -> &Pipeline {
        &self.sides[0].pipeline
    }

    pub fn lead_mut(&mut self) -> &mut Pipeline {
        &mut self.sides[0].pipeline
    }

    pub fn pipelines(&mut self) -> impl Iterator<Item = &mut Pipeline> {
        self.sides.iter_mut().map(|side| &mut side.pipeline)
    }

    /// The time that a token should take through the slowest pipeline.
    pub fn token_ms(&self) -> f32 {
        self.sides.iter().map(|side| side.pipeline.token_ms).fold(0.0, f32::max)
    }

    pub fn prefilled(&self, length: u32) -> u32 {
        self.sides.iter().map(|side| side.pipeline.prefilled(length).0).min().unwrap_or(0)
    }

    pub fn is_repairing(&self) -> bool {
        self.sides.iter().any(|side| side.pipeline.is_recovering())
    }

    /// When a pipeline was last known to have failed, or to be in dispute.
    pub fn failed_at(&self, now: Time) -> Option<Time> {
        let failures = self.sides.iter().filter_map(|side| side.pipeline.failed_at(now));
        self.dispute_ends.map(|_| now).or(failures.max())
    }

    /// Whether it waits for another holder rather than for room, which refusing newcomers would not give it.
    pub fn lacks_witness(&self) -> bool {
        self.starved_since.is_some()
    }

    /// The gravest holdup of the pipelines that the next token waits for.
    pub fn holdup(&self, shared: &Shared, length: u32) -> Holdup {
        let awaited = self.sides.iter().filter(|side| side.pipeline.outputs.end() < length);
        let gravest =
            awaited.map(|side| side.pipeline.holdup(shared, length)).max_by_key(|holdup| match holdup {
                Holdup::Slow(_) => 0,
                Holdup::Repair(..) => 1,
                Holdup::Refused { .. } => 2,
                Holdup::Hole(_) => 3,
            });
        let repair = |blocks| Holdup::Repair(blocks, std::time::Duration::ZERO);
        let is_under_way = self.sides.iter().all(|side| !side.pipeline.route().is_empty());
        match gravest {
            Some(Holdup::Slow(blocks)) if self.dispute_ends.is_some() => repair(blocks),
            // Holders that an ordinary session will not use are not full.
            Some(Holdup::Refused { blocks, .. }) if self.is_undecided() => repair(blocks),
            // Nor are the other side's. A session under way is repaired if its own peer comes back soon.
            Some(Holdup::Refused { blocks, .. }) if self.lacks_witness() && is_under_way => repair(blocks),
            Some(holdup) => holdup,
            None => repair(self.lead().blocks()),
        }
    }

    /// The longest of its pipelines' [queues](Pipeline::queue). A lack of holders that it may use is a shortage too.
    pub fn queue(&self, now: Time, shared: &Shared) -> Option<std::time::Duration> {
        let lack = (self.lacks_witness() || self.is_undecided()).then_some(std::time::Duration::ZERO);
        self.sides.iter().filter_map(|side| side.pipeline.queue(now, shared)).max().or(lack)
    }

    /// A pipeline takes holders that it may not use for full ones. Its user should know better.
    pub fn explain(&self, shared: &Shared, error: GenerateError) -> GenerateError {
        match (error, (0..self.sides.len()).find_map(|index| self.starved(shared, index))) {
            (GenerateError::Busy { .. }, Some(blocks)) => GenerateError::NoWitness { blocks },
            (error, _) => error,
        }
    }

    pub fn footprint(&self) -> Footprint {
        self.sides.iter().map(|side| side.pipeline.footprint()).sum()
    }

    pub fn on_message(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        from: NodeId,
        message: &Message,
    ) {
        if let Message::Answers { stamp, first, hashes } = message {
            return self
                .known_answers
                .iter_mut()
                .for_each(|test| test.mark(now, from, Time::from_nanos(*stamp), *first, hashes));
        }
        for side in &mut self.sides {
            let is_working = !matches!(message, Message::Refused { .. }) && self.quorum > 1;
            if is_working && side.pipeline.replicas().any(|replica| replica.peer() == from) {
                side.peers.insert(from);
            }
            side.pipeline.on_message(now, shared, progress, from, message);
        }
    }

    pub fn on_token(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>) {
        self.pipelines().for_each(|pipeline| pipeline.on_token(now, shared, progress));
    }

    pub fn close(
        &mut self,
        now: Time,
        shared: &mut Shared,
        retain: impl Fn(&Replica) -> bool,
    ) -> Vec<Retained> {
        let is_beyond_doubt = self.known_answers.is_none();
        self.pipelines()
            .flat_map(|pipeline| pipeline.close(now, shared, |replica| is_beyond_doubt && retain(replica)))
            .collect()
    }

    /// Settles disputes and advances every pipeline. Says when to be called again. While a token `is_sampling`, the outputs
    /// that it was agreed on must stay.
    pub fn advance(
        &mut self,
        now: Time,
        shared: &mut Shared,
        mut progress: Progress<'_>,
        is_sampling: bool,
    ) -> Result<Time, GenerateError> {
        if !is_sampling {
            self.judge(now, shared, &progress)?;
        }
        let mut wake = self.dispute_ends.filter(|&end| end > now).unwrap_or(now + crate::limits::LEASE);
        for index in 0..self.sides.len() {
            if self.known_answers.is_some() {
                self.sides[index].pipeline.excluded = self.barred_from(index);
            }
            progress.may_start = progress.delivered > 0
                || self
                    .sides
                    .iter()
                    .enumerate()
                    .all(|(other, side)| other == index || !side.pipeline.route().is_empty());
            // Repairing a pipeline that is in dispute would only spread what is wrong in it.
            let side = &mut self.sides[index];
            if side.pipeline.dispute.is_none() {
                wake = wake.min(side.pipeline.advance(now, shared, &progress));
            }
            if std::mem::take(&mut side.pipeline.is_rerouted) {
                let joined: Vec<_> = side
                    .pipeline
                    .route()
                    .iter()
                    .map(|hop| (hop.peer, hop.span))
                    .filter(|hop| !side.servers.contains(hop))
                    .collect();
                side.servers.extend(joined);
                side.servers
                    .drain(..side.servers.len().saturating_sub(usize::from(shared.config.model.blocks) * 2));
                self.is_rerouted |= index < self.quorum;
                // The others may have been waiting for this one to be admitted.
                wake = if self.quorum > 1 { now } else { wake };
            }
            if side.pipeline.dispute.is_some() && self.dispute_ends.is_none() && !is_sampling {
                wake = now;
            }
        }
        if let Some(test) = &mut self.known_answers {
            wake =
                wake.min(test.ask(now, shared, self.sides.iter().flat_map(|side| side.pipeline.replicas())));
        }
        Ok(wake)
    }

    /// The next outputs for the user, if enough pipelines have the same. The others have then had their say.
    pub fn take_agreed(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>) -> Option<Floats> {
        let rows = Floats::from_slice(self.agreed(progress)?);
        while let Some(index) = self.sides.iter().position(|side| !side.backs(progress, &rows)) {
            // The third takes the loser's place, so that the winner keeps its side.
            let mut loser = self.sides.swap_remove(index);
            if loser.vote(progress).is_some() {
                self.doubted.extend(loser.pipeline.route().iter().map(|hop| hop.peer));
            }
            loser.pipeline.close(now, shared, |_| false);
            self.is_rerouted = true;
        }
        self.sides
            .drain(self.quorum..)
            .for_each(|mut spare| drop(spare.pipeline.close(now, shared, |_| false)));
        if let [first, second] = &self.sides[..] {
            assert!(first.peers.is_disjoint(&second.peers), "no peer may vouch for itself");
        }
        self.sides.iter_mut().for_each(|side| side.is_on_trial = false);
        Some(rows)
    }

    /// What the user has yet to hear of: liars, and changes of chain.
    pub fn take_events(&mut self) -> Vec<SessionEvent> {
        if self.is_rerouted && self.sides[..self.quorum].iter().all(|side| !side.pipeline.route().is_empty())
        {
            self.is_rerouted = false;
            for (index, side) in self.sides[..self.quorum].iter().enumerate() {
                let chain: Vec<_> = side.pipeline.route().iter().map(|hop| (hop.peer, hop.span)).collect();
                self.shown.extend(chain.iter().filter(|_| self.quorum > 1).map(|&(peer, _)| (peer, index)));
                self.events.push(if index == 0 {
                    SessionEvent::Route(chain)
                } else {
                    SessionEvent::Witness(chain)
                });
            }
        }
        std::mem::take(&mut self.events)
    }

    fn agreed(&self, progress: &Progress<'_>) -> Option<&[f32]> {
        let backers = |rows: &[f32]| self.sides.iter().filter(|side| side.backs(progress, rows)).count();
        let mut votes = self.sides.iter().filter_map(|side| side.vote(progress));
        votes.find(|rows| backers(rows) >= self.quorum && NotFinite::check(rows).is_ok())
    }

    /// Whether this is an ordinary session whose delivered tokens are in question.
    fn is_undecided(&self) -> bool {
        self.quorum == 1 && self.sides[0].is_on_trial
    }

    /// The peers that one side must not use: above all, any that has had a part in another.
    fn barred_from(&self, index: usize) -> FxHashSet<NodeId> {
        let others = self.sides.iter().enumerate().filter(|&(other, _)| other != index);
        let shown = self.shown.iter().filter(|&(_, &side)| side != index).map(|(&peer, _)| peer);
        others
            .flat_map(|(_, side)| side.all_peers())
            .chain(shown)
            .chain(self.liars.keys().chain(&self.doubted).copied())
            .collect()
    }

    fn judge(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
    ) -> Result<(), GenerateError> {
        while let Some(liar) = self.known_answers.as_mut().and_then(|test| test.failed.pop()) {
            if self.liars.insert(liar, now).is_none() {
                self.drop_liar(now, shared, progress, liar);
            }
        }
        let lacks_agreement =
            self.sides.iter().all(|side| side.vote(progress).is_some()) && self.agreed(progress).is_none();
        if !lacks_agreement && self.sides.iter().all(|side| side.pipeline.dispute.is_none()) {
            self.dispute_ends = None;
            return self.partition_if_starved(now, shared, progress);
        }
        let test =
            self.known_answers.get_or_insert_with(|| Box::new(KnownAnswers::new(shared.config.model.blocks)));
        let end = *self.dispute_ends.get_or_insert_with(|| {
            test.repeat(now);
            let replicas = self.sides.iter().flat_map(|side| side.pipeline.replicas());
            let round_trip = replicas.map(|it| shared.round_trip(&it.advert)).max().unwrap_or_default();
            now + LONGEST_DISPUTE.max(DISPUTE_ROUND_TRIPS * round_trip)
        });
        if now < end
            && !self
                .sides
                .iter()
                .flat_map(|side| side.pipeline.route())
                .all(|hop| test.has_marked(hop.peer, hop.span))
        {
            return Ok(());
        }
        self.dispute_ends = None;
        self.retry(now, shared, progress)
    }

    fn drop_liar(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>, liar: NodeId) {
        tracing::debug!(session = progress.id.0, ?liar, "a peer failed the known-answer test");
        self.events.push(SessionEvent::Liar(liar));
        for index in 0..self.sides.len() {
            // Only a verified session's tokens are sure to be right so far.
            if self.quorum > 1 {
                self.sides[index].pipeline.purge(now, shared, progress, liar);
            } else if self.sides[index].pipeline.replicas().any(|replica| replica.peer() == liar) {
                self.restart(now, shared, progress, index);
            }
        }
    }

    /// Starts a new pipeline: in place of one that contradicts itself, or else beside those that differ.
    fn retry(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
    ) -> Result<(), GenerateError> {
        if self.sides.iter().filter(|side| side.gives_nan(progress)).count() >= self.quorum {
            return self.retry_nan(now, shared, progress);
        }
        let disputed =
            self.sides.iter().enumerate().find_map(|(index, side)| Some((index, side.pipeline.dispute?)));
        let last = self.lead().blocks().end;
        // A long prefill may take all that time before its first dispute.
        let has_tried = progress.delivered > 0 || self.retries >= MOST_SIDES;
        self.retries += 1;
        if has_tried && now - progress.waiting_since >= progress.request.stall_timeout {
            return Err(GenerateError::Contradiction {
                boundary: disputed.map_or(last, |(_, boundary)| boundary),
            });
        }
        match disputed {
            // No second pipeline vouched for what was delivered, and now two chains speak against it.
            Some((_, boundary)) if self.is_undecided() && boundary == last => {
                return Err(GenerateError::Disproved);
            }
            Some((index, boundary)) => {
                // The rows of the peer that writes there clash with those of the one before it. If that has happened before,
                // the peer that reads there may be making it up.
                let servers = |block| {
                    self.sides[index]
                        .servers
                        .iter()
                        .rev()
                        .filter(move |(_, span)| span.contains(block))
                        .map(|&(peer, _)| peer)
                };
                let reader = servers(boundary).next().filter(|_| !self.doubted.is_empty());
                self.doubted
                    .extend(servers(boundary.checked_sub(1).unwrap_or(last - 1)).take(2).chain(reader));
                self.restart(now, shared, progress, index);
            }
            None if self.sides.len() == MOST_SIDES => {
                self.restart(now, shared, progress, self.deadlocks % MOST_SIDES);
                self.deadlocks += 1;
            }
            None => self
                .sides
                .push(Side::new(self.lead().restarted(now, shared, progress), progress.delivered > 0)),
        }
        Ok(())
    }

    /// Starts again without the peers that may have made the NaN. A verified session has had its second opinion.
    fn retry_nan(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
    ) -> Result<(), GenerateError> {
        self.doubted.retain(|peer| !self.second_opinion.avoided.contains(peer));
        let is_trusted = |(peer, _): &_| !self.liars.contains_key(peer) && !self.doubted.contains(peer);
        let holders = Vec::from_iter(holders(shared, progress.expected_length()).filter(is_trusted));
        let (chain, blocks) = (self.sides[0].servers.iter().map(|hop| hop.0).collect(), self.lead().blocks());
        if self.quorum > 1 || !self.second_opinion.is_wanted(progress.length(), chain, blocks, &holders) {
            return Err(NotFinite.into());
        }
        self.doubted.extend(&self.second_opinion.avoided);
        shared.discovery.refresh(now);
        self.restart(now, shared, progress, 0);
        Ok(())
    }

    fn restart(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>, index: usize) {
        let new =
            Side::new(self.sides[index].pipeline.restarted(now, shared, progress), progress.delivered > 0);
        std::mem::replace(&mut self.sides[index], new).pipeline.close(now, shared, |_| false);
    }

    /// Sides take what peers they like, so where holders are few one side may come to have all those of some block. Then all
    /// start again, each with a chain set aside for it. A peer that the user has seen on one side changes sides only as a
    /// last resort. No token rests on that rule, as nothing that was computed outlasts a partition.
    fn partition_if_starved(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
    ) -> Result<(), GenerateError> {
        if self.known_answers.is_none() || now < self.next_partition {
            return Ok(());
        }
        self.next_partition = now + *PROBE_PERIOD.start() / 2;
        let since = self.starved_since.take().unwrap_or(now);
        let Some(starved) = (0..self.sides.len()).find_map(|index| self.starved(shared, index)) else {
            return Ok(());
        };
        self.starved_since = Some(since);
        // Sharing the holders out anew takes a fresh view of all blocks, and not only of those that are lacking.
        shared.discovery.refresh(now);
        if self.is_undecided() {
            let gives_up = now - progress.waiting_since >= LONGEST_REPAIR;
            return if gives_up {
                Err(GenerateError::Contradiction { boundary: starved.end })
            } else {
                Ok(())
            };
        }
        if !self.doubted.is_empty() {
            self.doubted.clear();
            self.pipelines().for_each(|pipeline| pipeline.replan_by(now));
            return Ok(());
        }
        let mut holders: Vec<_> = holders(shared, progress.expected_length())
            .filter(|(peer, _)| !self.liars.contains_key(peer))
            .collect();
        holders.shuffle(&mut shared.rng);
        let split = |count, shown: &_| partition(holders.clone(), shown, self.lead().blocks().end, count);
        let split = |count| split(count, &self.shown).or_else(|| split(count, &FxHashMap::default()));
        // With too few for a third side, two new ones may still do without the liar, or find it reformed.
        let Some(sets) = split(self.sides.len()).or_else(|| split(self.quorum)) else {
            self.pardon(now);
            return Ok(());
        };
        let changes_side = |side, peer| self.shown.get(peer).is_some_and(|&old| old != side);
        if sets.iter().enumerate().any(|(side, set)| set.iter().any(|peer| changes_side(side, peer))) {
            if now - since < CHAIN_SWITCH_DELAY {
                return Ok(());
            }
            self.shown.clear();
        }
        self.sides.drain(sets.len()..).for_each(|mut side| drop(side.pipeline.close(now, shared, |_| false)));
        for (index, set) in sets.into_iter().enumerate() {
            self.restart(now, shared, progress, index);
            self.sides[index].peers.extend(set);
        }
        self.starved_since = None;
        Ok(())
    }

    /// Lets liars take the test again. That is safe, as the other side still has to agree with all that they do.
    fn pardon(&mut self, now: Time) {
        if let Some(test) = self.known_answers.as_mut().filter(|_| self.quorum > 1)
            && self.liars.extract_if(|_, &mut at| now - at >= LIAR_RETEST).count() > 0
        {
            test.repeat(now);
        }
    }

    /// Blocks that a side lacks and that have holders, but none that it may use.
    fn starved(&self, shared: &Shared, index: usize) -> Option<Span> {
        let gaps = self.sides[index].pipeline.gaps(shared);
        if gaps.is_empty() {
            return None;
        }
        let barred = self.barred_from(index);
        let (barred, usable): (Vec<_>, Vec<_>) =
            holders(shared, 0).partition(|(peer, _)| barred.contains(peer));
        let mut lacking = gaps.into_iter().flat_map(|gap| holes(gap, usable.iter().map(|&(_, span)| span)));
        lacking.find(|&hole| barred.iter().any(|(_, span)| span.overlaps(hole)))
    }
}

/// The peers that are believed to serve, and whose KV cache could hold `positions`.
fn holders(shared: &Shared, positions: u32) -> impl Iterator<Item = (NodeId, Span)> {
    let usable = move |advert: &&std::sync::Arc<Advert>| {
        advert.cache_positions >= positions && !shared.detector.is_suspect(advert.contact.id)
    };
    shared.discovery.membership().serving().filter(usable).map(|advert| (advert.contact.id, advert.span))
}
