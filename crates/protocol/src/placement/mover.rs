//! How a peer takes a span, gives it up for a better one, and leaves.
//!
//! It first makes its intent known and waits, so that of many peers who saw the same hole only the few with
//! the lowest ids go. Then it drains, and just before it drops its blocks it makes sure, first hand, that
//! each has a holder who stays.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::coverage::{Coverage, kinship};
use super::supply::Supply;
use crate::peer::Own;
use crate::peer::Server;
use crate::route::first_hole;
use crate::*;

/// Long enough for an intent to reach most of the swarm.
const INTENT_WAIT: Duration = Duration::from_millis(1500);
const REVIEW_EVERY: Duration = Duration::from_secs(3);
const DRAIN_WAIT: Duration = Duration::from_secs(5);
/// Answers older than this no longer show that a holder stays.
const CONFIRM_WAIT: Duration = Duration::from_millis(1500);
/// How many holders of each block are asked whether they stay.
const WITNESSES: u16 = 4;
/// Long enough for stalled sessions to hear of a new holder, and to ask it for room.
const WAITERS_WAIT: Duration = Duration::from_millis(1500);
/// Under the 10 s that service managers allow between SIGTERM and SIGKILL.
const LEAVE_WAIT: Duration = Duration::from_secs(8);
/// A joiner keeps its choice unless another has become this much better.
const RECHOOSE_GAIN: f32 = 1.2;
/// Any span is better than none, so it does that only so often.
const MOST_RECHOICES: u32 = 5;
/// Enough to spread a herd over all of a model.
const MOST_RIVALS: usize = 12;
/// A move takes the peer out for a while, and if it has sessions it costs each a replay.
const IDLE_MOVE_GAIN: f32 = 2.0;
const BUSY_MOVE_GAIN: f32 = 6.0;
/// To an idle peer, a block that is short of cache outweighs any gap in its neighbourhood's chains.
const SHORTAGE_WORTH: f32 = 4.0;

pub(crate) struct Mover {
    phase: Phase,
    /// When the phase is next looked at, or times out.
    due: Time,
    rechosen: u32,
}

enum Phase {
    Joining,
    Intending(Span),
    Draining(Span),
    Confirming {
        target: Span,
        asked: Time,
        staying: Vec<Span>,
    },
    /// Its advert names its span, so that sessions which wait for those blocks get in line before any newcomer.
    Expected,
    Loading,
    Settled,
    Leaving,
    Left,
}

impl Mover {
    pub fn new(now: Time) -> Mover {
        Mover { phase: Phase::Joining, due: now, rechosen: 0 }
    }

    pub fn leave(&mut self, now: Time, own: &mut Own) {
        if !matches!(self.phase, Phase::Leaving | Phase::Left) {
            // One that is going is still taken for a holder of its span, which a loading peer is not.
            let span = if own.advert.state == PeerState::Loading { Span::EMPTY } else { own.advert.span };
            own.revise(now, |advert| {
                (advert.span, advert.state, advert.next) = (span, PeerState::Gone, None)
            });
            self.enter(Phase::Leaving, now + LEAVE_WAIT);
        }
    }

    pub fn on_loaded(&mut self, now: Time, own: &mut Own, server: &mut Server, span: Span) {
        if let Phase::Loading = self.phase {
            self.settle(now, own);
            server.report_load(now, own);
            own.outbox.push(Output::Event(PeerEvent::Serving(span)));
        }
    }

    pub fn on_welcome(&mut self, asked_at: Time, from: NodeId, advert: &Advert) {
        if let Phase::Confirming { asked, staying, .. } = &mut self.phase
            && asked_at == *asked
            && advert.contact.id == from
            && advert.state == PeerState::Serving
            && staying.len() < 256
        {
            staying.push(advert.span);
        }
    }

    pub fn tick(&mut self, now: Time, own: &mut Own, server: &mut Server, joined: bool) {
        let is_due = now >= self.due;
        match self.phase {
            Phase::Joining if joined => match own.config.holding {
                Holding::Any(0) => self.settle(now, own),
                Holding::Any(len) => {
                    let span = coverage(own, Intents::MayComeTrue).best(len, &mut own.rng);
                    self.intend(now, own, span);
                }
                Holding::Pinned(span) => self.take(now, own, server, span),
            },
            Phase::Intending(target) if is_due => self.decide(now, own, server, target),
            Phase::Draining(target) if is_due || server.is_idle() => self.confirm(now, own, target),
            Phase::Confirming { .. } if is_due => self.settle(now, own),
            Phase::Confirming { target, ref staying, .. }
                if first_hole(own.advert.span, staying.iter().copied()).is_none() =>
            {
                self.take(now, own, server, target);
            }
            Phase::Expected if is_due => self.load(own),
            Phase::Settled if is_due => self.review(now, own, server),
            Phase::Leaving if is_due || server.is_idle() => {
                server.close_all(now, own);
                own.outbox.push(Output::Event(PeerEvent::Left));
                self.phase = Phase::Left;
            }
            _ => {}
        }
    }

    fn enter(&mut self, phase: Phase, due: Time) {
        (self.phase, self.due) = (phase, due);
    }

    fn settle(&mut self, now: Time, own: &mut Own) {
        if (own.advert.state, own.advert.next) != (PeerState::Serving, None) {
            own.revise(now, |advert| (advert.state, advert.next) = (PeerState::Serving, None));
        }
        self.enter(Phase::Settled, now + REVIEW_EVERY.mul_f32(own.rng.random_range(0.5..1.5)));
    }

    fn review(&mut self, now: Time, own: &mut Own, server: &Server) {
        self.settle(now, own);
        if !own.advert.pinned && !own.advert.span.is_empty() {
            let coverage = coverage(own, Intents::MayComeTrue);
            let best = coverage.best(own.advert.span.len(), &mut own.rng);
            if is_worth_moving(own, server, &coverage, best) {
                self.intend(now, own, best);
            }
        }
    }

    fn intend(&mut self, now: Time, own: &mut Own, span: Span) {
        own.revise(now, |advert| advert.next = Some(span));
        self.enter(Phase::Intending(span), now + INTENT_WAIT.mul_f32(own.rng.random_range(1.0..1.5)));
    }

    fn decide(&mut self, now: Time, own: &mut Own, server: &mut Server, target: Span) {
        let ahead = coverage(own, Intents::LowerIdsWin);
        if own.advert.span.is_empty() {
            let best = coverage(own, Intents::MayComeTrue).best(target.len(), &mut own.rng);
            self.rechosen += 1;
            if self.rechosen <= MOST_RECHOICES && ahead.worth(best) > RECHOOSE_GAIN * ahead.worth(target) {
                let span = choice_among_rivals(own, target);
                self.intend(now, own, span);
            } else {
                self.take(now, own, server, target);
            }
        } else if [ahead, coverage(own, Intents::Ignored)]
            .iter()
            .all(|it| is_worth_moving(own, server, it, target))
        {
            own.revise(now, |advert| advert.state = PeerState::Draining);
            self.enter(Phase::Draining(target), now + DRAIN_WAIT);
        } else {
            self.settle(now, own);
        }
    }

    /// Its own advert already says that it is going, so of two peers that count on each other, one finds out.
    fn confirm(&mut self, now: Time, own: &mut Own, target: Span) {
        let span = own.advert.span;
        let others = own.membership.serving().filter(|advert| advert.span.overlaps(span));
        let mut others: Vec<_> = others.cloned().collect();
        others.shuffle(&mut own.rng);
        let mut asked = vec![0; span.end.into()];
        for advert in others {
            let shared = &mut asked[advert.span.intersect(span).indices()];
            if shared.iter().any(|&count| count < WITNESSES) {
                shared.iter_mut().for_each(|count| *count += 1);
                own.ping(now, &advert.contact);
            }
        }
        self.enter(Phase::Confirming { target, asked: now, staying: Vec::new() }, now + CONFIRM_WAIT);
    }

    /// Gives up the blocks that it has, if any, for `span`.
    fn take(&mut self, now: Time, own: &mut Own, server: &mut Server, span: Span) {
        let may_be_awaited = own.membership.entries().any(|entry| !entry.advert.span.is_empty());
        own.revise(now, |advert| (advert.span, advert.state, advert.next) = (span, PeerState::Loading, None));
        server.close_all(now, own);
        own.outbox.push(Output::Event(PeerEvent::Loading(span)));
        if may_be_awaited {
            self.enter(Phase::Expected, now + WAITERS_WAIT);
        } else {
            self.load(own);
        }
    }

    fn load(&mut self, own: &mut Own) {
        own.outbox.push(Output::Work(Work::Load(own.advert.span)));
        self.phase = Phase::Loading;
    }
}

/// What is made of other peers' intents.
#[derive(Clone, Copy, PartialEq)]
enum Intents {
    /// A peer counts in both places, or one that is looking would rush to fill holes that are never left.
    MayComeTrue,
    /// Those of peers with lower ids come true, and the rest do not.
    LowerIdsWin,
    /// Any may yet be dropped, so nobody gives up blocks on the strength of them alone.
    Ignored,
}

/// Where the other peers will be.
fn whereabouts(own: &Own, intents: Intents) -> impl Iterator<Item = (Span, &Advert)> {
    own.membership.live().flat_map(move |advert| {
        let is_ahead = intents == Intents::LowerIdsWin && advert.contact.id < own.config.node.id;
        let is_going = advert.next.is_some() && (advert.state == PeerState::Draining || is_ahead);
        let next = advert.next.filter(|_| is_going || intents == Intents::MayComeTrue);
        next.into_iter().chain((!is_going).then_some(advert.span)).map(move |span| (span, &**advert))
    })
}

/// The same, each with its kinship.
fn kin(own: &Own, intents: Intents) -> impl Iterator<Item = (Span, f32)> {
    // A peer with sessions moves only for the whole swarm's sake: its neighbourhood is left to newcomers.
    let is_regional = own.config.node.strategy.place_by_region && own.advert.hops == 0;
    whereabouts(own, intents)
        .map(move |(span, advert)| (span, if is_regional { kinship(&own.advert, advert) } else { 1.0 }))
}

fn coverage(own: &Own, intents: Intents) -> Coverage {
    let supply = Supply::new(&own.config, whereabouts(own, intents));
    // Each of its own sessions would need a replay, in a swarm that is short already.
    let weight = SHORTAGE_WORTH / (1.0 + f32::from(own.advert.hops));
    Coverage::new(own.config.node.model.blocks, kin(own, intents))
        .with_need(supply.shortages().map(|shortage| weight * shortage))
}

/// The others that were outbid for `lost` are choosing again too, and would all pick the same span. So it takes some
/// number of them to have picked first.
fn choice_among_rivals(own: &mut Own, lost: Span) -> Span {
    let rivals =
        own.membership.live().filter(|advert| advert.next.is_some_and(|next| next.overlaps(lost))).count();
    let mut taken: Vec<_> = kin(own, Intents::MayComeTrue).collect();
    let mut best = lost;
    for _ in 0..own.rng.random_range(1..=rivals.clamp(1, MOST_RIVALS)) {
        let coverage = Coverage::new(own.config.node.model.blocks, taken.iter().copied());
        best = coverage.best(lost.len(), &mut own.rng);
        taken.push((best, 1.0));
    }
    best
}

fn is_worth_moving(own: &Own, server: &Server, coverage: &Coverage, target: Span) -> bool {
    let gain = if server.is_idle() { IDLE_MOVE_GAIN } else { BUSY_MOVE_GAIN };
    let staying = own.membership.serving().map(|advert| advert.span);
    coverage.worth(target) > gain * coverage.worth(own.advert.span)
        && first_hole(own.advert.span, staying).is_none()
}
