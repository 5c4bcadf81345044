//! One of the pipelines that a verifier holds against each other, and the peers that have had a part in it.

use relay_model::NotFinite;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::client::pipeline::{Dispute, Pipeline};
use crate::client::progress::Progress;
use crate::client::replica::{Purpose, Replica};
use crate::client::sole_holders::SoleHolders;
use crate::{NodeId, Span};

/// The rows of each boundary that the user waits for. Only a tap has more than one.
pub(in crate::client) type ByBoundary<T> = SmallVec<[T; 1]>;

pub(super) struct Side {
    pub pipeline: Pipeline,
    /// In a verified session, the peers that have been in its route, or that were set aside for it. [No other](crate::client::provenance) has
    /// left a trace in its outputs, so one spare peer may stand by for both sides until either calls on it.
    pub peers: FxHashSet<NodeId>,
    /// It was started after tokens had been delivered, and has yet to reproduce them.
    pub is_on_trial: bool,
    /// The last peers that have served each block, newest last.
    pub servers: Vec<(NodeId, Span)>,
    /// The hops that have come into its route since the last token, with the others of each such route.
    pub new_hops: Vec<(NodeId, Span)>,
}

impl Side {
    pub fn new(pipeline: Pipeline, is_on_trial: bool) -> Side {
        Side { pipeline, peers: FxHashSet::default(), is_on_trial, servers: Vec::new(), new_hops: Vec::new() }
    }

    /// The outputs that it would have the user given next.
    pub fn vote(&self, progress: &Progress<'_>) -> Option<ByBoundary<&[f32]>> {
        let (outputs, first) = (self.pipeline.outputs(), progress.first_undelivered());
        let recorded = (!progress.request.earlier_taps.is_empty()).then(|| self.pipeline.recorded());
        (self.pipeline.dispute.is_none() && self.pipeline.has_output(progress.length())).then(|| {
            recorded.into_iter().flatten().chain([outputs.values(first, progress.length() - first)]).collect()
        })
    }

    pub fn backs(&self, progress: &Progress<'_>, rows: &[impl AsRef<[f32]>]) -> bool {
        let bits = bytemuck::cast_slice::<f32, u32>;
        self.vote(progress)
            .is_some_and(|own| own.into_iter().map(bits).eq(rows.iter().map(|it| bits(it.as_ref()))))
    }

    pub fn gives_nan(&self, progress: &Progress<'_>) -> bool {
        matches!(self.pipeline.dispute, Some(Dispute::ReplayedNan(_)))
            || self.vote(progress).is_some_and(|rows| rows.iter().any(|it| NotFinite::check(it).is_err()))
    }

    pub fn all_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().copied().chain(self.pipeline.replicas().map(Replica::peer))
    }

    /// The peers that no other side may use.
    pub fn checked_peers(&self, sole: &SoleHolders) -> impl Iterator<Item = NodeId> {
        self.peers.iter().copied().chain(self.checked_replicas(sole))
    }

    /// The peers of its route and its target that another side must confirm.
    pub fn checked_replicas(&self, sole: &SoleHolders) -> impl Iterator<Item = NodeId> {
        self.pipeline
            .replicas()
            .filter(|it| it.is_active() && !sole.trusts(it.peer(), it.span))
            .map(Replica::peer)
    }

    /// The same for its route alone.
    pub fn checked_hops(&self, sole: &SoleHolders) -> SmallVec<[NodeId; 8]> {
        let checked = self.pipeline.route().iter().filter(|hop| !sole.trusts(hop.peer, hop.span));
        checked.map(|hop| hop.peer).collect()
    }

    /// Makes those peers its own.
    pub fn claim_route(&mut self, sole: &SoleHolders) {
        self.peers.extend(self.checked_hops(sole));
    }

    pub fn standby_peers(&self) -> impl Iterator<Item = NodeId> {
        self.pipeline.replicas().filter(|it| it.purpose == Purpose::Standby).map(Replica::peer)
    }

    /// The peers that could have made the rows at `boundary` clash: all that have fed it, and those that read there and said so.
    /// A hop of the first block reads the tokens that the last hop picks.
    pub fn parties_to(&self, boundary: u16) -> Vec<NodeId> {
        let servers = self.servers.iter().filter(|(_, span)| boundary == 0 || span.start <= boundary);
        let mut peers = Vec::from_iter(servers.map(|&(peer, _)| peer));
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    pub fn note_hops(&mut self) {
        for hop in self.pipeline.route().iter().map(|hop| (hop.peer, hop.span)) {
            if !self.new_hops.contains(&hop) {
                self.new_hops.push(hop);
            }
        }
    }

    /// Adds its new route to the `servers`, which keep two for each of the model's `blocks` at most.
    pub fn note_route(&mut self, blocks: u16) {
        let route = self.pipeline.route().iter().map(|hop| (hop.peer, hop.span));
        let route = Vec::from_iter(route);
        self.servers.retain(|hop| !route.contains(hop));
        self.servers.extend(route);
        self.note_hops();
        self.servers.drain(..self.servers.len().saturating_sub(usize::from(blocks) * 2));
    }
}
