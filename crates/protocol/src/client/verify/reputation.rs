//! All that a client knows against peers. Every session of the client reads it and adds to it, verified or not.
//!
//! A peer that has failed the known-answer test is *convicted*, and serves no session until it has passed. One that has only
//! been in a dispute serves on, but no verified session leaves it further blocks to itself.
//!
//! A session's test compares holders with each other. A sole holder has nobody beside it, so it is held to the answers that the client
//! knows, and to [its own earlier ones](super::answer_sheets).

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::answer_sheets::AnswerSheets;
use super::disputants::{Disputants, MOST_DISPUTANTS, REMEMBERED_FOR};
use crate::client::shared::Shared;
use crate::limits::ADVERT_LIFETIME;
use crate::{Message, NodeId, Span, Time};

/// While a session lacks holders or room, a convicted peer takes the test again this often.
const RETEST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::client) struct Reputation {
    convicted: FxHashMap<NodeId, Conviction>,
    /// When each peer last lied or had a part in a dispute, and whether it has been convicted of it.
    disputed: FxHashMap<NodeId, (Time, bool)>,
    pub(super) disputants: Disputants,
    /// The last answer to each block's known-answer test that two holders gave.
    pub(super) agreed_answers: FxHashMap<u16, u64>,
    /// Those that the client has worked out itself, and that a holder has given too.
    pub(super) true_answers: FxHashMap<u16, u64>,
    sheets: AnswerSheets,
}

struct Conviction {
    /// The answers to the test that were known when the peer was convicted, by block.
    known: FxHashMap<u16, u64>,
    /// The client has computed the answer that the peer got wrong, so no two strangers can have framed it.
    is_proven: bool,
    /// The last block that it got wrong when it was last tested, with its answer and the right one.
    mistake: Option<(u16, [u64; 2])>,
    /// When the peer last failed the test.
    failed: Time,
    /// When it was last given the test.
    asked: Time,
}

impl Reputation {
    pub fn is_convicted(&self, peer: NodeId) -> bool {
        self.convicted.contains_key(&peer)
    }

    pub(super) fn is_proven(&self, peer: NodeId) -> bool {
        self.convicted.get(&peer).is_some_and(|it| it.is_proven)
    }

    pub(super) fn convicted(&self) -> impl Iterator<Item = NodeId> {
        self.convicted.keys().copied()
    }

    /// Whether a peer has answered a test that was set at this `time` or later.
    pub(super) fn has_answered_since(&self, peer: NodeId, time: Time) -> bool {
        self.sheets.get(peer).is_some_and(|it| it.asked >= time)
    }

    pub(super) fn was_lately_in_dispute(&self, now: Time, peer: NodeId) -> bool {
        self.disputed.get(&peer).is_some_and(|&(at, _)| now - at < ADVERT_LIFETIME)
    }

    pub fn expire(&mut self, now: Time) {
        for (peer, _) in self.convicted.extract_if(|_, it| now - it.failed >= REMEMBERED_FOR) {
            self.sheets.forget(peer);
        }
        self.disputed.retain(|_, (at, _)| now - *at < ADVERT_LIFETIME);
        self.disputants.expire(now);
    }

    pub(super) fn on_dispute(&mut self, now: Time, peers: &[NodeId]) {
        peers.iter().for_each(|&peer| self.disputed.entry(peer).or_default().0 = now);
    }

    /// Its dispute has turned out to be another's doing.
    pub(super) fn on_acquittal(&mut self, peer: NodeId) {
        if self.disputed.get(&peer).is_some_and(|&(_, is_convicted)| !is_convicted) {
            self.disputed.remove(&peer);
        }
    }

    pub(super) fn convict(&mut self, now: Time, peer: NodeId, known: FxHashMap<u16, u64>) {
        self.disputed.insert(peer, (now, true));
        self.convicted.insert(
            peer,
            Conviction { known, is_proven: self.is_proven(peer), mistake: None, failed: now, asked: now },
        );
        if self.convicted.len() > MOST_DISPUTANTS
            && let Some((_, oldest)) = self.convicted.iter().map(|(&peer, it)| (it.failed, peer)).min()
        {
            self.convicted.remove(&oldest);
        }
    }

    /// Convicts a peer whose answer is not the client's own.
    pub(super) fn prove_wrong(&mut self, now: Time, peer: NodeId) {
        self.convict(now, peer, FxHashMap::default());
        self.convicted.entry(peer).and_modify(|it| it.is_proven = true);
    }
}

/// Takes a peer's answers, for the blocks from `first` on. A convict is let off if it was `asked` after its conviction, and all are right
/// that can be marked. Silence lets nobody off.
pub(in crate::client) fn hear_answers(
    now: Time,
    shared: &mut Shared,
    peer: NodeId,
    asked: Time,
    first: u16,
    hashes: &[u64],
) {
    if asked > now {
        return;
    }
    let Shared { reputation, referee, prefix_cache, config, .. } = shared;
    let Reputation { convicted, true_answers, agreed_answers, sheets, .. } = reputation;
    let answers = (first..config.model.blocks).zip(hashes.iter().copied());
    let conviction = convicted.get(&peer);
    let known = |block| {
        let sources = [&*true_answers, agreed_answers].into_iter().chain(conviction.map(|it| &it.known));
        sources.into_iter().find_map(|it| it.get(&block).copied())
    };
    let sheet = sheets.open(peer, asked);
    let is_marked = answers.clone().any(|it| known(it.0).is_some() || sheet.answers.contains_key(&it.0));
    if conviction.is_some() && !is_marked {
        // It has come back with other blocks, and its own word for those must not let it off.
        let last = answers.clone().next_back();
        return last.into_iter().for_each(|it| referee.on_split(now, it.0, vec![(peer, it.1)]));
    }
    sheet.enter(answers.clone(), known);
    if sheet.change.is_some() {
        prefix_cache.forget(peer);
    }
    if conviction.is_none_or(|it| asked <= it.failed) {
        return;
    }
    let right = |block| known(block).unwrap_or(sheet.answers[&block]);
    let mistake = answers.map(|(block, hash)| (block, [hash, right(block)])).rfind(|(_, [a, b])| a != b);
    if let Some((block, [new, old])) = mistake.filter(|it| known(it.0).is_none()) {
        referee.on_split(now, block, vec![(peer, new), (peer, old)]);
    }
    match convicted.get_mut(&peer).filter(|_| mistake.is_some()) {
        Some(it) => (it.failed, it.mistake) = (now, mistake),
        None => {
            convicted.remove(&peer);
            sheet.change = None;
        }
    }
}

/// Convicts the sole holder of some `blocks` if its answers have changed, or are not the known ones. Nobody is there to outvote it.
pub(super) fn judge_sole_holder(now: Time, shared: &mut Shared, peer: NodeId, blocks: Span) {
    let reputation = &mut shared.reputation;
    let Some(sheet) = reputation.sheets.get(peer).filter(|_| !reputation.is_convicted(peer)) else { return };
    let change = sheet.change.map(|(block, [new, old])| (block, vec![(peer, new), (peer, old)]));
    let mistake = |block| {
        let right = *reputation.true_answers.get(&block).or(reputation.agreed_answers.get(&block))?;
        let wrong = *sheet.answers.get(&block).filter(|&&it| it != right)?;
        Some((block, vec![(peer, wrong), (shared.config.id, right)]))
    };
    if let Some((block, said)) = change.or_else(|| blocks.blocks().rev().find_map(mistake)) {
        tracing::debug!(?peer, block, "a sole holder's answer has changed, or is not the known one");
        reputation.convict(now, peer, FxHashMap::default());
        shared.prefix_cache.forget(peer);
        shared.referee.on_split(now, block, said);
    }
}

/// Has the client work out the answers that only other holders have convicted a peer by. Until then that peer counts as a second holder.
pub(super) fn have_proven(now: Time, shared: &mut Shared) {
    for (&peer, conviction) in shared.reputation.convicted.iter_mut().filter(|it| !it.1.is_proven) {
        if let Some((block, [wrong, right])) = conviction.mistake.take() {
            shared.referee.on_split(now, block, vec![(peer, wrong), (shared.config.id, right)]);
        }
    }
}

/// Gives the test again to those of the convicted that serve, and are due.
pub(super) fn retest(now: Time, shared: &mut Shared) {
    let membership = shared.discovery.membership();
    for (&peer, conviction) in &mut shared.reputation.convicted {
        if now - conviction.asked >= RETEST
            && let Some(entry) = membership.get(peer).filter(|it| it.is_serving())
        {
            conviction.asked = now;
            shared.outbox.send(
                now,
                &entry.advert.contact,
                Message::KnownAnswerTest { stamp: now.as_nanos() },
            );
        }
    }
}
