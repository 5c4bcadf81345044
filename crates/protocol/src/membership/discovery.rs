//! How a client learns who holds what.
//!
//! Any peer's view is fresher than the DHT and takes one round trip to read, so a client asks a peer first.
//! It reads the DHT when peers do not answer, or know no holder of some block. Its view is of its own
//! shard; it asks the others only about blocks for which it finds no holder or no room there.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use crate::client::Shared;
use crate::route::first_hole;
use crate::*;

/// A view this recent is good enough to route a new session by.
const FRESH: Duration = Duration::from_secs(5);
/// After this, another peer is asked, and after as long again more peers and the DHT.
const FIRST_WAIT: Duration = Duration::from_millis(1000);
/// After this, sessions make do with the view that there is.
const LAST_WAIT: Duration = Duration::from_secs(6);
/// How many peers are asked when the first does not answer.
const SECOND_ASKED: usize = 4;
/// How often a hole is asked about: of peers, and of the DHT, where it costs many dials.
const ASK_HOLE_EVERY: Duration = Duration::from_millis(900);
const LOOK_UP_EVERY: Duration = Duration::from_secs(20);

/// How many other shards are asked at once about blocks that seem to have no holder. For room it is one.
const SHARDS_ASKED: usize = 16;

/// How many peers a client times to find its own place, and how long it waits for them.
const SOUNDED: usize = 10;
const SOUNDING_WAIT: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct Discovery {
    survey: Option<Survey>,
    /// The last peer that answered, and its cursor.
    source: Option<(NodeId, u64)>,
    refreshed: Option<Time>,
    lookups: Vec<DhtKey>,
    next_hole_ask: Time,
    /// Holes that had to wait. They join the next question, or of two chains in step only one would ever ask.
    unasked: Option<Span>,
    /// The blocks that it has asked about since a question was last due.
    asked: Option<Span>,
    next_far_ask: Time,
    next_lookup: Time,
    /// When its first soundings will be in.
    located: Option<Time>,
}

/// A refresh under way.
struct Survey {
    began: Time,
    due: Time,
    /// The one peer asked so far; `None` once more have been.
    only: Option<NodeId>,
    /// Another peer has failed to answer before this one.
    is_second: bool,
}

impl Discovery {
    /// Whether new sessions should wait for a fresher view.
    pub fn is_refreshing(&self) -> bool {
        self.survey.is_some()
    }

    pub fn is_busy(&self) -> bool {
        self.is_refreshing() || !self.lookups.is_empty()
    }

    pub fn wake(&self) -> Option<Time> {
        self.survey.as_ref().map(|survey| survey.due)
    }

    pub fn on_surveyed(&mut self, now: Time, from: NodeId, cursor: Option<u64>) {
        if let Some(cursor) = cursor {
            (self.survey, self.source, self.refreshed) = (None, Some((from, cursor)), Some(now));
        }
    }

    pub fn on_found(&mut self, dht_key: DhtKey, answered: bool) {
        self.lookups.retain(|&other| other != dht_key);
        if answered && self.lookups.is_empty() {
            self.survey.take_if(|survey| survey.only.is_none());
        }
    }

    pub fn on_lost(&mut self, now: Time, id: NodeId) {
        if let Some(survey) = self.survey.as_mut().filter(|survey| survey.only == Some(id)) {
            survey.due = now;
        }
    }
}

impl Shared {
    /// Starts to refresh the view, unless it is fresh.
    pub(crate) fn refresh_membership(&mut self, now: Time) {
        if self.discovery.is_refreshing() || self.discovery.refreshed.is_some_and(|at| now - at < FRESH) {
            return;
        }
        self.survey_one(now, false);
    }

    fn survey_one(&mut self, now: Time, is_second: bool) {
        let source = self
            .discovery
            .source
            .and_then(|(id, _)| self.membership.get(id))
            .filter(|entry| entry.is_serving());
        // Bootstrap nodes are for strangers: a client that knows peers spares them.
        let contact =
            (source.filter(|entry| !entry.advert.span.is_empty()).map(|entry| &entry.advert.contact))
                .or_else(|| self.membership.members().map(|advert| &advert.contact).choose(&mut self.rng))
                .or_else(|| self.config.bootstrap.iter().choose(&mut self.rng))
                .cloned();
        self.discovery.survey = Some(Survey {
            began: now,
            due: now + FIRST_WAIT,
            only: contact.as_ref().map(|c| c.id),
            is_second,
        });
        contact.iter().for_each(|contact| self.ask_membership(now, contact));
    }

    /// Asks several peers, the bootstrap nodes and the DHT.
    pub(crate) fn survey_everything(&mut self, now: Time) {
        self.discovery.survey =
            Some(Survey { began: now, due: now + LAST_WAIT, only: None, is_second: true });
        let known = self
            .membership
            .entries()
            .map(|entry| entry.advert.contact.clone())
            .sample(&mut self.rng, SECOND_ASKED);
        for contact in self.config.bootstrap.clone().iter().chain(&known) {
            self.ask_membership(now, contact);
        }
        self.look_up(now, self.config.model.blocks);
    }

    /// Goes on to the peer that `from` names, if that is a step towards its own shard.
    pub(crate) fn on_referred(&mut self, now: Time, from: NodeId, depth: u8, next: Option<&Contact>) {
        let is_asked = |survey: &&mut Survey| survey.only.is_none_or(|id| id == from);
        let Some(survey) = self.discovery.survey.as_mut().filter(is_asked) else { return };
        let Some(next) = next.filter(|next| next.id.is_nearer_to(self.config.id, from)) else { return };
        if survey.only.is_some() {
            (survey.due, survey.only) = (now + FIRST_WAIT, Some(next.id));
        }
        self.membership.set_depth(now, depth);
        self.ask_membership(now, next);
    }

    /// Asks other shards who holds `hole`, for which its own has no candidate.
    pub(crate) fn ask_other_shards(&mut self, now: Time, hole: Span) {
        let depth = self.membership.shard().depth();
        if depth == 0 || now < self.discovery.next_far_ask {
            return;
        }
        self.discovery.next_far_ask = now + ASK_HOLE_EVERY;
        self.membership.seek(now, hole);
        let unheld = first_hole(hole, self.membership.serving().map(|advert| advert.span));
        let signposts = self.membership.shard_contacts.one_of_each(now, depth, &mut self.rng);
        for news in signposts.iter().take(if unheld.is_some() { SHARDS_ASKED } else { 1 }) {
            self.outbox.send(now, &news.advert.contact, Message::Sync(Scope::Blocks(unheld.unwrap_or(hole))));
        }
    }

    /// Asks who holds `hole`: of one of the `neighbours`, of any other node, and if it seems `unheld` of the DHT.
    pub(crate) fn ask_about(
        &mut self,
        now: Time,
        hole: Span,
        neighbours: impl Iterator<Item = Contact>,
        unheld: bool,
    ) {
        if unheld && now >= self.discovery.next_lookup {
            self.look_up(now, hole.end);
        }
        let is_due = now >= self.discovery.next_hole_ask;
        let asked = self.discovery.asked.filter(|_| !is_due);
        // Blocks will soon be said to have no holder, so the first question about them does not wait its turn.
        let is_pressing = unheld && asked.is_none_or(|asked| !asked.covers(hole));
        let hull = |a: Span, b: Span| Span::new(a.start.min(b.start), a.end.max(b.end));
        let hole = self.discovery.unasked.take().into_iter().fold(hole, hull);
        if !is_due && !is_pressing {
            self.discovery.unasked = Some(hole);
            return;
        }
        self.discovery.asked = Some(asked.into_iter().fold(hole, hull));
        self.discovery.next_hole_ask = now + ASK_HOLE_EVERY;
        let asked = [
            neighbours.choose(&mut self.rng),
            self.membership.live().map(|advert| &advert.contact).choose(&mut self.rng).cloned(),
        ];
        // Before it says that nobody answers, it must have tried every way in. Otherwise all the shards together
        // trouble the bootstrap nodes no more than one would.
        let ways_in = match self.membership.shard().depth() {
            _ if self.touch.is_quiet_for(now, ASK_HOLE_EVERY) => self.config.bootstrap.len(),
            0 => 1,
            depth => self.rng.random_ratio(1, 1 << depth).into(),
        };
        for contact in
            asked.iter().flatten().chain(self.config.bootstrap.iter().sample(&mut self.rng, ways_in))
        {
            self.outbox.send(now, contact, Message::Sync(Scope::Blocks(hole)));
        }
    }

    /// Finds the client's own place, which matters where steps pass through it. True while that is under way.
    pub(crate) fn locate(&mut self, now: Time) -> bool {
        if self.discovery.located.is_none() {
            let sounded =
                self.membership.live().map(|advert| advert.contact.clone()).sample(&mut self.rng, SOUNDED);
            sounded.iter().for_each(|contact| self.ping(now, contact));
            self.discovery.located = Some(now + SOUNDING_WAIT);
        }
        let wanted = SOUNDED.min(self.membership.live().count());
        self.discovery.located.is_some_and(|located| now < located)
            && self.membership.locator.soundings() < wanted
    }

    pub(crate) fn on_welcome(&mut self, now: Time, from: NodeId, asked: Time) {
        self.membership.answered(now, from, Some(asked));
        self.membership.locate(&mut self.rng);
        if let Some(contact) = self.membership.unsounded(now, from) {
            self.ping(now, &contact);
        }
    }

    pub(crate) fn ping(&mut self, now: Time, contact: &Contact) {
        self.outbox.send(now, contact, Message::Ping { stamp: now.as_nanos(), advert: None });
    }

    /// True if a refresh has just been given up.
    pub(crate) fn advance_discovery(&mut self, now: Time) -> bool {
        match self.discovery.survey.take_if(|survey| survey.due <= now) {
            // The answer is probably waiting to be read, and asking everybody would put it further back.
            Some(survey)
                if survey.only.is_some()
                    && self.membership.strain.is_behind()
                    && now - survey.began < LAST_WAIT =>
            {
                self.discovery.survey = Some(Survey { due: now + FIRST_WAIT, ..survey });
                false
            }
            Some(Survey { only: Some(silent), is_second, .. }) => {
                self.membership.silence(silent);
                // One silent peer is everyday churn, and asking everybody costs ten times as much as asking another.
                if is_second || self.membership.members().next().is_none() {
                    self.survey_everything(now);
                } else {
                    self.survey_one(now, true);
                }
                false
            }
            ended => ended.is_some(),
        }
    }

    fn ask_membership(&mut self, now: Time, contact: &Contact) {
        let since = self.discovery.source.filter(|&(id, _)| id == contact.id).map_or(0, |(_, cursor)| cursor);
        self.outbox.send(now, contact, Message::Sync(Scope::Home { since }));
    }

    /// Reads the DHT keys of all spans that start before `end`.
    fn look_up(&mut self, now: Time, end: u16) {
        self.discovery.next_lookup = now + LOOK_UP_EVERY;
        let (shard, blocks) = (self.membership.shard(), self.config.model.blocks);
        for dht_key in
            DhtKey::all(shard, blocks).filter(|&dht_key| dht_key <= DhtKey::of(shard, end - 1, blocks))
        {
            if !self.discovery.lookups.contains(&dht_key) {
                self.discovery.lookups.push(dht_key);
                self.outbox.push(Output::Lookup(dht_key));
            }
        }
    }
}
