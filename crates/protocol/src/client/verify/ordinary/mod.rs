//! An ordinary session trusts its hops, but every replay must reproduce what they sent.
//!
//! If one does not, there is a [dispute](disputes): a new pipeline computes everything again from the tokens, without the peers that are
//! [in doubt](doubts). The delivered tokens may turn out to be [contradicted](contradiction). An output that is not finite is a dispute too,
//! and ends the session only after a [second opinion](second_opinion).

mod contradiction;
mod convictions;
mod disputes;
mod doubts;
mod second_opinion;
mod sparing;

use std::time::Duration;

use rustc_hash::FxHashMap;

use self::contradiction::Standing;
use self::doubts::Doubts;
use self::second_opinion::SecondOpinion;
use super::Scene;
use super::known_answers::KnownAnswers;
use crate::client::pipeline::Pipeline;
use crate::client::progress::WaitReason;
use crate::client::shared::Shared;
use crate::limits::LEASE;
use crate::routing::holes;
use crate::{GenerateError, NodeId, SessionEvent, Span, Time};

#[derive(Default)]
pub(super) struct Ordinary {
    /// Its pipeline was started after tokens had been delivered, and has yet to reproduce them.
    is_on_trial: bool,
    /// The last peers that have served each block in that pipeline, newest last.
    servers: Vec<(NodeId, Span)>,
    /// The hops that have come into its route since the last token, with the others of each such route.
    new_hops: Vec<(NodeId, Span)>,
    standing: Standing,
    /// There is none until its peers first contradict each other.
    test: Option<Box<KnownAnswers>>,
    /// When the dispute under way has waited long enough for answers.
    dispute_ends: Option<Time>,
    /// How many disputes have ended in a new pipeline.
    retries: usize,
    /// The boundary of the latest.
    disputed: u16,
    second_opinion: SecondOpinion,
    /// The peers that its client has convicted, and whether each has had a part in this session.
    liars: FxHashMap<NodeId, bool>,
    /// Peers among which a liar must be. They are used only for want of others.
    doubts: Doubts,
    /// The KV cache that a holder needs to be of use.
    needed_positions: u32,
    /// It lacks holders that it may use.
    is_starved: bool,
    /// When it next looks whether it does.
    count_at: Time,
    pub events: Vec<SessionEvent>,
    pub is_rerouted: bool,
}

impl Ordinary {
    /// For a session whose outputs are the rows at this `boundary`.
    pub fn new(now: Time, boundary: u16) -> Ordinary {
        Ordinary { disputed: boundary, count_at: now, ..Ordinary::default() }
    }

    pub fn on_answers(&mut self, now: Time, from: NodeId, asked: Time, first: u16, hashes: &[u64]) {
        self.test.iter_mut().for_each(|test| test.mark(now, from, asked, first, hashes));
    }

    /// Settles disputes and advances the pipeline. While a token is being picked, the output that it is picked from must stay.
    pub fn advance(&mut self, scene: &mut Scene<'_>) -> Result<Time, GenerateError> {
        let (now, progress) = (scene.now, scene.progress);
        self.needed_positions = progress.expected_length();
        if !progress.is_sampling {
            self.judge(scene)?;
        }
        let Scene { shared, pipeline, .. } = scene;
        let mut wake = self.dispute_ends.filter(|&end| end > now).unwrap_or(now + LEASE);
        if self.is_wary() || !pipeline.excluded.peers.is_empty() {
            pipeline.excluded.peers = self.barred();
        }
        // Repairing a pipeline that is in dispute would only spread what is wrong in it.
        if pipeline.dispute.is_none() {
            wake = wake.min(pipeline.advance(now, shared, progress));
        }
        if std::mem::take(&mut pipeline.is_rerouted) {
            self.note_route(pipeline, shared.config.model.blocks);
            self.is_rerouted = true;
        }
        if pipeline.dispute.is_some() && self.dispute_ends.is_none() && !progress.is_sampling {
            wake = now;
        }
        if let Some(test) = &mut self.test {
            let membership = shared.discovery.membership();
            let questioned = Vec::from_iter(
                self.standing.questioned().filter_map(|hop| membership.advert(hop.0).cloned()),
            );
            let granted = pipeline.replicas().filter(|it| it.is_granted()).map(|it| &it.advert);
            wake = wake.min(test.ask(now, shared, granted.chain(&questioned).map(|it| &**it)));
        }
        Ok(wake)
    }

    /// Whether the next token may be picked from the `pipeline`'s output. If so, the tokens rest on its route from now on.
    pub fn accepts(&mut self, pipeline: &Pipeline) -> bool {
        if self.standing.is_in_question() {
            return false;
        }
        self.is_on_trial = false;
        self.new_hops.clear();
        self.standing.on_token(pipeline.route().iter().map(|hop| (hop.peer, hop.span)));
        self.doubts.on_token();
        self.second_opinion.lacking = None;
        true
    }

    pub fn has_had_a_dispute(&self) -> bool {
        self.test.is_some()
    }

    pub fn is_calm(&self) -> bool {
        self.dispute_ends.is_none() && !self.is_on_trial
    }

    /// Whether it is in dispute, or starting anew after one.
    pub fn is_held_up(&self, pipeline: &Pipeline) -> bool {
        self.dispute_ends.is_some() || self.is_on_trial && pipeline.route().is_empty()
    }

    pub fn wait_reason(&self, shared: &Shared, pipeline: &Pipeline, length: u32) -> WaitReason {
        let repair = |blocks| WaitReason::Repair(blocks, Duration::ZERO);
        if pipeline.has_output(length) {
            return repair(pipeline.blocks());
        }
        // A plan that has failed stands until the next, although a holder may have come back since.
        let is_barred = !pipeline.route().is_empty() && (self.is_starved || !pipeline.lacks_room());
        match pipeline.wait_reason(shared, length) {
            WaitReason::Slow(blocks) if self.dispute_ends.is_some() => repair(blocks),
            WaitReason::Refused { blocks, .. } if self.is_on_trial || is_barred => repair(blocks),
            reason => reason,
        }
    }

    pub fn explain(&self, shared: &Shared, pipeline: &Pipeline, error: GenerateError) -> GenerateError {
        let lack = self.second_opinion.lacking.map(|blocks| GenerateError::NoWitness { blocks });
        let dispute = || self.is_on_trial.then_some(GenerateError::Contradiction { boundary: self.disputed });
        let fault = || self.wanted_holder(shared, pipeline).map(|blocks| GenerateError::Faulty { blocks });
        match error {
            GenerateError::Busy { .. } => {
                lack.or_else(|| self.standing.verdict()).or_else(dispute).or_else(fault).unwrap_or(error)
            }
            error => error,
        }
    }

    /// Whether it may have to do without some peers.
    fn is_wary(&self) -> bool {
        self.test.is_some() || !self.liars.is_empty()
    }

    /// Adds a new route to the `servers`, which keep two for each of the model's `blocks` at most.
    fn note_route(&mut self, pipeline: &Pipeline, blocks: u16) {
        let route = Vec::from_iter(pipeline.route().iter().map(|hop| (hop.peer, hop.span)));
        self.servers.retain(|hop| !route.contains(hop));
        self.servers.extend(route);
        self.note_hops(pipeline);
        self.servers.drain(..self.servers.len().saturating_sub(usize::from(blocks) * 2));
    }

    fn note_hops(&mut self, pipeline: &Pipeline) {
        for hop in pipeline.route().iter().map(|hop| (hop.peer, hop.span)) {
            if !self.new_hops.contains(&hop) {
                self.new_hops.push(hop);
            }
        }
    }
}

/// The first of `blocks` that none of these `holders` has.
pub(super) fn first_hole(blocks: Span, holders: impl Iterator<Item = (NodeId, Span)>) -> Option<Span> {
    holes(blocks, holders.map(|(_, span)| span)).first().copied()
}
