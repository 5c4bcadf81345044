//! Holding a witnessed session to its receipts.
//!
//! The session has one pipeline, whose hops and witnesses say what they have computed. The pipeline's ledger judges that, and the audit
//! acts on the verdict: it lets a position through, or settles a [dispute](disputes). No token rests on finding out who lied, so there
//! suspicion will do. It also follows its client's [convictions], and says which blocks go [unverified] for want of a second holder.

mod convictions;
mod disputes;
mod holders;
mod strikes;
mod unverified;

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use self::disputes::{Dispute, Question};
use self::strikes::Strikes;
use self::unverified::Unverified;
use super::Scene;
use super::disputants::Disputants;
use super::known_answers::KnownAnswers;
use super::rematches::Rematches;
use super::reputation;
use crate::client::pipeline::{Pipeline, Point, Verdict};
use crate::client::progress::WaitReason;
use crate::client::shared::Shared;
use crate::client::sole_holders::SoleHolders;
use crate::limits::{BUSY_RETRY, LATEST_REFUSAL, LEASE, NEWCOMER_PATIENCE, PARTITION_PERIOD};
use crate::{GenerateError, NodeId, SessionEvent, Span, Time};

pub(super) struct Audit {
    test: KnownAnswers,
    /// When the test next has something to do.
    test_at: Time,
    unverified: Unverified,
    dispute: Option<Dispute>,
    question: Option<Question>,
    /// Three holders have all differed in the test while the delivered tokens were in question.
    has_had_discord: bool,
    /// Those since the last token.
    rematches: Rematches,
    /// The peers that have been barred for a new try since then.
    done_without: FxHashSet<NodeId>,
    /// When replicas were last closed or cut back.
    repaired_at: Option<Time>,
    /// The first replica that owes a receipt for a row that it has computed, by its epoch, and since when.
    mute: Option<(u32, Time)>,
    /// Since when the route has contradicted itself.
    mismatch_since: Option<Time>,
    strikes: Strikes,
    /// The peers that its client has convicted, and whether each has had a part in this session.
    liars: FxHashMap<NodeId, bool>,
    /// Those that it had convicted when the session began.
    known_liars: Vec<NodeId>,
    /// Those that have been outvoted in it, or convicted and let off since. They serve only beside a witness.
    discredited: FxHashSet<NodeId>,
    /// Those of them that have only been outvoted together with others, since one peer on their way has lied.
    accused: FxHashSet<NodeId>,
    /// Peers that have lied to it, or been in one of its disputes that no test has put down to another.
    distrusted: FxHashSet<NodeId>,
    /// Those of its own disputes. Another session's token settles none of them.
    disputants: Disputants,
    /// Since when some blocks have had too few holders that it may use.
    lacking_since: Option<Time>,
    /// When it next counts those.
    count_at: Time,
    events: Vec<SessionEvent>,
}

/// What becomes of the first position that the user lacks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) enum Ruling {
    Wait,
    Confirmed,
    /// All that has been computed from there on may be false, and so may the tokens that were picked from it.
    TakeBack,
}

impl Audit {
    pub fn new(now: Time, shared: &Shared) -> Audit {
        Audit {
            test: KnownAnswers::new(shared.config.model.blocks),
            test_at: now,
            unverified: Unverified::default(),
            dispute: None,
            question: None,
            has_had_discord: false,
            rematches: Rematches::default(),
            done_without: FxHashSet::default(),
            repaired_at: None,
            mute: None,
            mismatch_since: None,
            strikes: Strikes::default(),
            liars: FxHashMap::default(),
            known_liars: shared.reputation.convicted().collect(),
            discredited: FxHashSet::default(),
            accused: FxHashSet::default(),
            distrusted: FxHashSet::default(),
            disputants: Disputants::default(),
            lacking_since: None,
            count_at: now,
            events: Vec::new(),
        }
    }

    pub fn sole(&self) -> &SoleHolders {
        &self.unverified.sole
    }

    /// Whether it is a newcomer whose sole holders may yet turn out to have company, and so computes nothing.
    pub fn awaits_census(&self) -> bool {
        self.unverified.awaits_census
    }

    pub fn is_in_dispute(&self) -> bool {
        self.dispute.is_some() || self.question.is_some()
    }

    /// Whether it waits for another holder rather than for room.
    pub fn lacks_holders(&self) -> bool {
        self.lacking_since.is_some()
    }

    /// Whether it has computed the disputed rows again, and still has no token.
    pub fn is_deadlocked(&self) -> bool {
        self.is_in_dispute() && self.rematches.has_tried()
    }

    pub fn failed_at(&self, now: Time) -> Option<Time> {
        self.is_in_dispute().then_some(now).or(self.repaired_at)
    }

    pub fn wait_reason(&self, shared: &Shared, pipeline: &Pipeline, length: u32) -> WaitReason {
        let repair = |blocks| WaitReason::Repair(blocks, Duration::ZERO);
        // Holders that it may not use are not full, and a session under way is repaired if its own peer comes back soon.
        let is_barred = !pipeline.route().is_empty() && (self.lacks_holders() || !pipeline.lacks_room());
        match (pipeline.wait_reason(shared, length), self.disputed_blocks()) {
            (WaitReason::Refused { blocks, .. }, _) if is_barred => repair(blocks),
            (WaitReason::Slow(_), Some(blocks)) => repair(blocks),
            (reason, _) => reason,
        }
    }

    /// A pipeline takes holders that it may not use for full ones. Its user should know better.
    pub fn explain(&self, shared: &Shared, pipeline: &Pipeline, error: GenerateError) -> GenerateError {
        let lack = || self.missing_holder(shared, pipeline).map(|blocks| GenerateError::NoWitness { blocks });
        // A sole holder that differs from itself may have done so before.
        let is_unchecked =
            |blocks: &Span| pipeline.ledger.rests_on().iter().any(|hop| hop.1.overlaps(*blocks));
        let dispute = || {
            self.disputed_blocks()
                .filter(is_unchecked)
                .map(|it| GenerateError::Contradiction { boundary: it.end })
        };
        match error {
            GenerateError::Busy { .. } => {
                self.objection(shared, pipeline).or_else(lack).or_else(dispute).unwrap_or(error)
            }
            error => error,
        }
    }

    /// Why the answer must not end normally, if so.
    pub fn objection(&self, shared: &Shared, pipeline: &Pipeline) -> Option<GenerateError> {
        let is_convicted = pipeline.ledger.rests_on().iter().any(|hop| shared.reputation.is_convicted(hop.0));
        // A receipt may have come while the last token was being picked, and not have been ruled on.
        let contested = || self.question.as_ref().map(|it| it.blocks).or_else(|| pipeline.ledger.contested());
        let contradicted = || contested().map(|blocks| GenerateError::Contradicted { blocks });
        (is_convicted || pipeline.ledger.is_shaken())
            .then_some(GenerateError::Disproved)
            .or_else(contradicted)
    }

    /// A replica may have been granted, whose peer has yet to take the test.
    pub fn on_status(&mut self, now: Time) {
        self.test_at = now;
    }

    pub fn on_answers(
        &mut self,
        now: Time,
        shared: &mut Shared,
        from: NodeId,
        asked: Time,
        first: u16,
        hashes: &[u64],
    ) {
        for (_, blocks) in self.sole().iter().chain(self.sole().relieved()).filter(|it| it.0 == from) {
            reputation::judge_sole_holder(now, shared, from, blocks);
        }
        self.test.mark(now, from, asked, first, hashes);
        self.test_at = now;
    }

    /// Rules on the first position that the user lacks, whose `rows` the client may have. Nothing is taken back unless it `may_act`.
    pub fn review(
        &mut self,
        scene: &mut Scene<'_>,
        rows: &[Point],
        may_act: bool,
    ) -> Result<Ruling, GenerateError> {
        if !may_act && self.has_new_convictions(scene.shared) {
            return Ok(Ruling::Wait);
        }
        if may_act && self.follow_convictions(scene) {
            return Ok(self.take_back(scene));
        }
        let (progress, sole) = (scene.progress, &self.unverified.sole);
        let tokens = progress.tokens.hash_at(progress.released.position);
        self.mismatch_since = scene.pipeline.dispute.map(|_| self.mismatch_since.unwrap_or(scene.now));
        let is_due = !rows.is_empty() || self.dispute.is_some() || scene.pipeline.dispute.is_some();
        let ledger = &mut scene.pipeline.ledger;
        let (verdict, is_delivered) = match ledger.judge_last(sole) {
            Verdict::Confirmed if is_due => (ledger.judge_next(sole, tokens, rows), false),
            Verdict::Confirmed => (Verdict::Open, false),
            verdict => (verdict, true),
        };
        self.question.take_if(|_| !is_delivered);
        match verdict {
            Verdict::Confirmed if self.awaits_census() => Ok(Ruling::Wait),
            Verdict::Confirmed => {
                ledger.confirm(tokens, rows);
                self.on_confirmed(scene);
                Ok(Ruling::Confirmed)
            }
            _ if !may_act => Ok(Ruling::Wait),
            verdict if is_delivered => self.on_delivered(scene, verdict),
            verdict => Ok(self.on_unconfirmed(scene, verdict, !progress.released.has_tokens)),
        }
    }

    /// Keeps the test going, and takes back the peers that it cannot do without. Says when to be called again.
    pub fn advance(&mut self, scene: &mut Scene<'_>) -> Result<Time, GenerateError> {
        let now = scene.now;
        if now >= self.count_at {
            self.count_at = now + PARTITION_PERIOD;
            self.count_holders(scene);
        }
        if let Some(error) = self.gives_up_on_a_liar(scene).or_else(|| self.gives_up_on_a_dispute(scene)) {
            return Err(error);
        }
        let is_uneasy = self.is_in_dispute()
            || self.mismatch_since.is_some()
            || self.lacks_holders()
            || self.unverified.unsure_since.is_some();
        Ok(if is_uneasy { self.count_at } else { now + LEASE })
    }

    /// Sets the known-answer test to the peers that have its replicas. Says when to be called again.
    pub fn set_test(&mut self, scene: &mut Scene<'_>) -> Time {
        let pipeline = &*scene.pipeline;
        if scene.now >= self.test_at {
            let membership = scene.shared.discovery.membership();
            let parties = self
                .dispute
                .iter()
                .flat_map(|it| &it.peers)
                .chain(self.question.iter().flat_map(|it| &it.peers));
            let parties = Vec::from_iter(parties.filter_map(|&peer| membership.advert(peer).cloned()));
            let adverts =
                pipeline.replicas().filter(|it| it.is_granted()).map(|it| &it.advert).chain(&parties);
            self.test_at = self.test.ask(scene.now, scene.shared, adverts.map(|it| &**it));
        }
        self.test_at
    }

    /// What the user has yet to hear of: liars, and unverified blocks.
    pub fn take_events(&mut self, pipeline: &Pipeline) -> Vec<SessionEvent> {
        if !pipeline.route().is_empty() {
            self.events.extend(self.unverified.take_news(pipeline.blocks()).map(SessionEvent::Unverified));
        }
        std::mem::take(&mut self.events)
    }

    fn disputed_blocks(&self) -> Option<Span> {
        self.question.as_ref().map(|it| it.blocks).or(self.dispute.as_ref().map(|it| it.blocks))
    }

    fn on_confirmed(&mut self, scene: &mut Scene<'_>) {
        self.end_dispute(scene);
        (self.rematches, self.mute, self.has_had_discord) = (Rematches::default(), None, false);
        self.done_without.clear();
        let reputation = &mut scene.shared.reputation;
        if !(self.disputants.is_empty() && reputation.disputants.is_empty()) {
            let checked = Vec::from_iter(scene.pipeline.ledger.checked_peers());
            self.disputants.clear(&checked);
            reputation.disputants.clear(&checked);
        }
        if self.discredited.is_empty() && !self.sole().verified(scene.pipeline.blocks()).is_empty() {
            reputation.agreed_answers.extend(self.test.newly_agreed.drain(..));
        }
    }

    fn take_back(&mut self, scene: &Scene<'_>) -> Ruling {
        self.repaired_at = Some(scene.now);
        Ruling::TakeBack
    }

    fn count_holders(&mut self, scene: &mut Scene<'_>) {
        let now = scene.now;
        let missing = self.missing_holder(scene.shared, scene.pipeline);
        self.lacking_since = missing.map(|_| self.lacking_since.unwrap_or(now));
        if let Some(blocks) = missing {
            scene.shared.discovery.refresh(now);
            scene.shared.probe_silent_holders(now, blocks);
            if scene.progress.request.trusts_sole_holders {
                reputation::have_proven(now, scene.shared);
            }
        }
        if missing.is_some() || scene.pipeline.meets_a_shortage() || !self.sole().is_empty() {
            reputation::retest(now, scene.shared);
        }
        self.relent(scene);
    }

    /// Refuses a session that has caught a sole holder before its first token, and finds no other. A new one may find that peer recovered.
    fn gives_up_on_a_liar(&self, scene: &Scene<'_>) -> Option<GenerateError> {
        let is_due = self.lacking_since.is_some_and(|since| scene.now - since >= NEWCOMER_PATIENCE)
            && !scene.progress.released.has_tokens
            && scene.progress.waited <= LATEST_REFUSAL
            && self.sole().iter().any(|(peer, _)| self.is_discredited(peer));
        let blocks = is_due.then(|| self.missing_holder(scene.shared, scene.pipeline))??;
        Some(GenerateError::NoWitness { blocks })
    }

    /// Ends a session whose dispute has no third holder at its stall time-out. To compute the same rows again is no progress.
    fn gives_up_on_a_dispute(&self, scene: &Scene<'_>) -> Option<GenerateError> {
        let is_due = self.lacks_holders()
            && self.rematches.is_resting()
            && scene.progress.waited >= scene.progress.request.stall_timeout;
        let blocks = self.dispute.as_ref().filter(|_| is_due)?.blocks;
        // Tokens that two holders have confirmed are not in doubt.
        Some(match scene.progress.released.has_tokens {
            true => {
                let busy = GenerateError::Busy { full: blocks, retry_after: BUSY_RETRY };
                self.explain(scene.shared, scene.pipeline, busy)
            }
            false => GenerateError::Contradiction { boundary: blocks.end },
        })
    }

    /// Whether a peer has been outvoted, and no token has been confirmed since.
    fn is_outvoted(&self, peer: NodeId) -> bool {
        self.discredited.contains(&peer) && self.done_without.contains(&peer)
    }

    /// Whether a peer must not serve this session unchecked.
    fn is_discredited(&self, peer: NodeId) -> bool {
        self.liars.contains_key(&peer) || self.discredited.contains(&peer)
    }
}
