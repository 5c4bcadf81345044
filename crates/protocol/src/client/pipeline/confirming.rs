//! What a witnessed pipeline does on its ledger's verdict.

use super::Pipeline;
use super::ledger::{Ledger, Verdict};
use super::replicas::Hop;
use crate::activation_log::ActivationLog;
use crate::client::progress::Progress;
use crate::client::shared::Shared;
use crate::{NodeId, RunningHash, Span, Time};

pub(in crate::client) enum Outcome {
    Open,
    Confirmed,
    /// The route has had a liar in it, so the tokens that are held must be taken back.
    Spoilt,
}

impl Pipeline {
    /// Judges the first position that the user lacks, and acts on a dispute as far as that leaves the route alone.
    pub fn confirm(
        &mut self,
        now: Time,
        shared: &mut Shared,
        position: u32,
        ends: [RunningHash; 2],
    ) -> Outcome {
        let (barred, closed) = match self.ledger.confirm(position, self.blocks.end, ends) {
            Verdict::Open => return Outcome::Open,
            Verdict::Confirmed => {
                self.set_disputants(now, None);
                return Outcome::Confirmed;
            }
            Verdict::Disputed(peers) => {
                self.set_disputants(now, Some((self.blocks, peers)));
                return Outcome::Open;
            }
            Verdict::Outvoted(peers) => (peers, None),
            // A spare may have read a liar. In the route the source and the reader each blame the other, and neither is kept.
            Verdict::Misfed(boundary, peers) => {
                let reads_there = |it: &Hop| it.span.start == boundary && peers.contains(&it.peer);
                if peers.is_empty() || self.route().iter().any(reads_there) {
                    let source = self.route().iter().filter(|it| it.span.end == boundary).map(|it| it.peer);
                    (source.chain(peers).collect(), None)
                } else {
                    (Vec::new(), Some((boundary, peers[0])))
                }
            }
        };
        let is_out = |peer: NodeId, span: Span| barred.contains(&peer) || closed == Some((span.start, peer));
        self.ledger.strike(|it| is_out(it.peer, it.span));
        let out = self.replicas.iter().filter(|it| is_out(it.peer(), it.span)).map(|it| it.id.epoch);
        for epoch in Vec::from_iter(out) {
            self.replicas.remove(epoch).close(now, shared, false);
        }
        let is_spoilt = self.route().iter().any(|hop| barred.contains(&hop.peer));
        self.excluded.peers.extend(barred);
        self.set_disputants(now, None);
        self.reconsider_witnesses(now);
        if is_spoilt { Outcome::Spoilt } else { self.confirm(now, shared, position, ends) }
    }

    /// Forgets all that came of the tokens which the session has just taken back.
    pub fn take_back(&mut self, now: Time, shared: &mut Shared, progress: &Progress<'_>) {
        let (request, position) = (progress.request, progress.released.position);
        if position == request.first_output() {
            let positions = position..request.positions();
            self.flow.set_outputs(ActivationLog::new(&shared.config.model, self.blocks.end, positions));
        }
        self.ledger = Ledger::new(position);
        self.cut_back(now, shared, progress);
        self.witnesses.show_again();
    }
}
