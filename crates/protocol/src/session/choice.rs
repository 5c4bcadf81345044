//! Which peers a session would take for some blocks, and at what price.

use std::sync::Arc;

use rand::RngExt;

use super::Session;
use super::hop::{Hop, Role};
use super::moves::Standing;
use crate::client::Shared;
use crate::membership::Membership;
use crate::price::Price;
use crate::route::{Candidate, Route, first_hole, holes, ring, route};
use crate::*;

/// How much dearer a full peer is than an empty one. The fast peers would otherwise all go to the sessions that
/// came first, and it is the slowest sessions that count.
const SCARCITY: f32 = 0.2;
const SCARCITY_IF_BEHIND: f32 = 0.05;
/// How far chance may raise a peer's price, so that equal views do not make a herd. A peer's standbys are all
/// called on at once, so they spread the widest.
const CHANCE: f32 = 0.15;
const STANDBY_CHANCE: f32 = 0.3;
/// How much dearer a peer is that is probably dead or full: a last resort.
const DOUBT: f32 = 20.0;
/// Repairs add hops, and the longest where neighbours are far apart. So the way to a neighbour counts for this much more.
const FAR_TOLL: f32 = 0.8;

/// What hops are wanted for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// To start the session.
    Start,
    /// To fill a gap, or get away from a failing peer, at once.
    Repair,
    /// To race a repair that crawls.
    Rescue,
    /// To make the chain faster.
    Improve,
    Standby,
}

/// Hops that were chosen, in order of their blocks.
pub(super) struct Choice {
    pub hops: Vec<Chosen>,
    /// In ms a token.
    pub price: f32,
}

pub(super) struct Chosen {
    pub advert: Arc<Advert>,
    pub span: Span,
    /// Set if the session has this hop already.
    pub epoch: Option<u32>,
}

impl Session {
    /// The best hops through `span`, or the blocks for which there is no candidate. Hops that the
    /// session has there and may keep are candidates too.
    pub(super) fn choose(
        &self,
        shared: &mut Shared,
        span: Span,
        purpose: Purpose,
    ) -> Result<Choice, Vec<Span>> {
        let Shared { membership, config, rng, .. } = shared;
        let mut candidates = self.candidates(membership, config, rng, span, purpose);
        let is_held = |hop: &&Hop| match purpose {
            Purpose::Start | Purpose::Improve => hop.is_main() || hop.is_improvement(),
            Purpose::Repair => hop.is_unused_repair() && span.covers(hop.span),
            Purpose::Rescue | Purpose::Standby => false,
        };
        candidates.extend(self.hops.iter().filter(is_held).map(|hop| self.kept(membership, config, hop)));
        let lacking = holes(span, candidates.iter().map(|candidate| candidate.span));
        if !lacking.is_empty() {
            return Err(lacking);
        }
        // Adverts are stale in a herd, and each try that fails adds to a wait that is long already.
        let is_sure = |it: &Candidate<'_>| {
            it.epoch.is_some() || self.search.has_offered(membership, it.advert.contact.id)
        };
        let sure = candidates.iter().filter(|it| is_sure(it)).map(|it| it.span);
        if purpose == Purpose::Repair && self.delivery.is_stalled() && first_hole(span, sure).is_none() {
            candidates.retain(is_sure);
        }
        let Route { hops, price } =
            self.route(membership, config, span, &candidates).ok_or_else(|| self.gaps())?;
        let chosen = |(index, span): (usize, Span)| Chosen {
            advert: candidates[index].advert.clone(),
            span,
            epoch: candidates[index].epoch,
        };
        Ok(Choice { hops: hops.into_iter().map(chosen).collect(), price })
    }

    /// What the chain now costs, by the same measure.
    pub(super) fn price_now(&self, shared: &Shared) -> f32 {
        let kept: Vec<_> =
            self.chain().map(|hop| self.kept(&shared.membership, &shared.config, hop)).collect();
        self.route(&shared.membership, &shared.config, self.all_blocks(), &kept)
            .map_or(f32::INFINITY, |route| route.price)
    }

    /// The claim that hops are opened with.
    pub(super) fn claim(&self, purpose: Purpose) -> Claim {
        match purpose {
            Purpose::Standby => Claim::Twin,
            Purpose::Repair | Purpose::Rescue if !self.is_new() => Claim::Repair,
            Purpose::Improve if self.moves.standing == Standing::Behind => Claim::Behind,
            _ => Claim::New,
        }
    }

    fn candidates<'a>(
        &self,
        membership: &'a Membership,
        config: &NodeConfig,
        rng: &mut Rng,
        span: Span,
        purpose: Purpose,
    ) -> Vec<Candidate<'a>> {
        let need = self.need(span, self.claim(purpose));
        let is_avoided = |hop: &&Hop| match purpose {
            Purpose::Standby => hop.is_main() && hop.span.overlaps(span),
            Purpose::Rescue => (hop.is_main() || hop.role.is_former()) && hop.span.overlaps(span),
            _ => hop.role == Role::Suspect || hop.role == Role::Resting && hop.owes_since.is_some(),
        };
        let avoided: Vec<NodeId> = self.hops.iter().filter(is_avoided).map(Hop::peer).collect();
        let toll = self.toll(membership, config, need, purpose, &avoided);
        let chance = if purpose == Purpose::Standby { STANDBY_CHANCE } else { CHANCE };
        let granted = self.chain().filter(|hop| hop.is_granted).count();
        let mut candidates = Vec::new();
        for entry in
            membership.entries().filter(|entry| entry.is_serving() && entry.advert.span.overlaps(span))
        {
            let advert = &entry.advert;
            let Some((rooms, doubt)) = self.search.rooms(advert, &need, granted) else { continue };
            if avoided.contains(&advert.contact.id)
                || self.shunned.contains(&advert.contact.id)
                || purpose == Purpose::Standby && self.standbys.has_declined(advert.contact.id)
            {
                continue;
            }
            let bias = (1.0 + DOUBT * doubt) * (1.0 + chance * rng.random::<f32>());
            let mut candidate = self.priced(membership, config, advert, need.steps_per_s, bias);
            toll.charge(&mut candidate, rng.random());
            candidates.extend(
                rooms.iter().map(|room| Candidate { span: room.intersect(advert.span), ..candidate }),
            );
        }
        candidates
    }

    fn kept<'a>(&'a self, membership: &'a Membership, config: &NodeConfig, hop: &'a Hop) -> Candidate<'a> {
        let advert = membership.get(hop.peer()).map_or(&hop.advert, |entry| &entry.advert);
        Candidate {
            span: hop.span,
            epoch: Some(hop.key.epoch),
            ..self.priced(membership, config, advert, 0.0, 1.0)
        }
    }

    /// A peer's price with `more_steps` a second, raised by `bias`.
    fn priced<'a>(
        &self,
        membership: &Membership,
        config: &NodeConfig,
        advert: &'a Arc<Advert>,
        more_steps: f32,
        bias: f32,
    ) -> Candidate<'a> {
        let Strategy { route_by_distance, route_by_load, .. } = config.strategy;
        let (steps_per_s, fill) = if route_by_load {
            (advert.steps_per_s + more_steps, advert.fill().max(advert.uplink_share))
        } else {
            (0.0, 0.0)
        };
        let scarcity = if self.moves.standing == Standing::Behind { SCARCITY_IF_BEHIND } else { SCARCITY };
        let bias = bias * (1.0 + scarcity * fill * fill);
        let mut price = Price::of(advert, steps_per_s, config.position_bytes).scaled(bias);
        let place = advert.coordinates.filter(|_| route_by_distance);
        // Half a round trip to a neighbour is part of what a hop costs, so the bias applies to that too.
        price.fixed += (bias - 1.0) * (1.0 + Coordinates::round_trip_ms(place, place) / 2.0);
        price.fixed += FAR_TOLL * Coordinates::round_trip_ms(place, place) / 2.0;
        if self.path == Path::Client {
            price.fixed += Coordinates::round_trip_ms(membership.coordinates(), place);
        }
        price.fixed += membership.record.drag_ms(advert.contact.id);
        // Through the client, the distance between peers is nothing to a step.
        let place = if self.path == Path::Client { Some(Coordinates::default()) } else { place };
        Candidate { advert, span: advert.span, place, price, onward: 0.0, epoch: None }
    }

    fn route(
        &self,
        membership: &Membership,
        config: &NodeConfig,
        span: Span,
        candidates: &[Candidate<'_>],
    ) -> Option<Route> {
        if self.path == Path::Ring && span == self.all_blocks() {
            ring(span, candidates)
        } else {
            route(span, candidates, self.ends(membership, config, span))
        }
    }

    /// Where steps come from before `span`, and go to after it.
    fn ends(&self, membership: &Membership, config: &NodeConfig, span: Span) -> [Option<Coordinates>; 2] {
        let place = |hop: &Hop| self.kept(membership, config, hop).place;
        let before = self.chain().filter(|hop| hop.span.end <= span.start).last();
        let after = self.chain().find(|hop| hop.span.start >= span.end);
        match self.path {
            Path::Client => [Some(Coordinates::default()); 2],
            Path::Relay => [before, after].map(|hop| hop.map_or(membership.coordinates(), place)),
            Path::Ring => {
                [before.or(self.chain().last()), after.or(self.chain().next())].map(|hop| place(hop?))
            }
        }
    }
}
