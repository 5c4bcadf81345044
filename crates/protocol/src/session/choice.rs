//! Which peers a session would take for some blocks, and at what price.

use std::sync::Arc;

use rand::RngExt;

use super::Session;
use super::hop::{Hop, Role};
use crate::client::Shared;
use crate::price::Price;
use crate::route::{Candidate, Route, holes, ring, route};
use crate::view::View;
use crate::*;

/// How much dearer a full peer is than an empty one. The fast peers would otherwise all go to the sessions that
/// came first, and it is the slowest sessions that count.
const SCARCITY: f32 = 0.2;
const SCARCITY_IF_BEHIND: f32 = 0.05;
/// An uplink counts as full before it is, since it must have room for a burst of replays.
const UPLINK_FILL: f32 = 1.0;
/// A standby that has to feed the next one loads its uplink for the rest of the session.
const STANDBY_TOLL: f32 = 1.5;
const STANDBY_CROWD_MS: f32 = 40.0;
const STANDBY_UPLINK_TOLL: f32 = 0.02;
/// Each further hop of a standby is a connection, a cache and a stream, and one more peer that may say no.
const STANDBY_HOP_MS: f32 = 30.0;
/// How far chance may raise a peer's price, so that equal views do not make a herd. A peer's standbys are all
/// called on at once, so they spread the widest.
const CHANCE: f32 = 0.15;
const IMPROVING_CHANCE: f32 = 0.15;
const STANDBY_CHANCE: f32 = 0.3;
/// The largest share of a lost peer's sessions that one holder is feared to get.
const HERD_SHARE: f32 = 0.5;
/// Each further hop of a repair sends the whole tape once more, when the herd needs every uplink. Without this, luck
/// cuts repairs into slivers.
const RELAY_TOLL: f32 = 0.03;
/// How much dearer a peer is that is probably dead or full: a last resort.
const DOUBT: f32 = 20.0;
/// A repair is soon improved on, so its pause is weighed against the pace of this many tokens only.
const REPAIR_HORIZON: f32 = 30.0;
/// A move holds up others' steps for about this many times its own computing.
const MOVE_TOLL: f32 = 5.0;
/// A long prompt is better spent on fast links.
const PROMPT_TOLL: f32 = 1.5;

/// Repairs add hops, and a repair in a wide neighbourhood adds the longest. So distance counts for this much more.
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

impl Purpose {
    fn chance(self) -> f32 {
        match self {
            Purpose::Start | Purpose::Repair | Purpose::Rescue => CHANCE,
            Purpose::Improve => IMPROVING_CHANCE,
            Purpose::Standby => STANDBY_CHANCE,
        }
    }
}

/// Hops that were chosen, in order of their blocks.
pub(super) struct Choice {
    pub hops: Vec<Chosen>,
    /// In ms a token.
    pub price: f32,
}

pub(super) struct Chosen {
    pub card: Arc<Card>,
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
        let Shared { view, config, dice, .. } = shared;
        let mut candidates = self.candidates(view, config, dice, span, purpose);
        let is_held = |hop: &&Hop| match purpose {
            Purpose::Start | Purpose::Improve => hop.is_main() || hop.is_improvement(),
            Purpose::Repair => hop.is_unused_repair() && span.covers(hop.span),
            Purpose::Rescue | Purpose::Standby => false,
        };
        candidates.extend(self.hops.iter().filter(is_held).map(|hop| self.kept(view, config, hop)));
        let lacking = holes(span, candidates.iter().map(|candidate| candidate.span));
        if !lacking.is_empty() {
            return Err(lacking);
        }
        let Route { hops, price } = self.route(view, config, span, &candidates).ok_or_else(|| self.gaps())?;
        let chosen = |(index, span): (usize, Span)| Chosen {
            card: candidates[index].card.clone(),
            span,
            epoch: candidates[index].epoch,
        };
        Ok(Choice { hops: hops.into_iter().map(chosen).collect(), price })
    }

    /// What the chain now costs, by the same measure.
    pub(super) fn price_now(&self, shared: &Shared) -> f32 {
        let kept: Vec<_> = self.chain().map(|hop| self.kept(&shared.view, &shared.config, hop)).collect();
        self.route(&shared.view, &shared.config, self.all_blocks(), &kept)
            .map_or(f32::INFINITY, |route| route.price)
    }

    /// The claim that hops are opened with.
    pub(super) fn claim(&self, purpose: Purpose) -> Claim {
        match purpose {
            Purpose::Standby => Claim::Twin,
            Purpose::Repair | Purpose::Rescue if self.delivery.delivered > 0 => Claim::Repair,
            Purpose::Improve if self.delivery.is_behind => Claim::Behind,
            _ => Claim::New,
        }
    }

    fn candidates<'a>(
        &self,
        view: &'a View,
        config: &NodeConfig,
        dice: &mut Dice,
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
        let rows = self.tapes[&0].end() as f32;
        let fill_weight = match purpose {
            Purpose::Standby => 0.0,
            Purpose::Start => rows * PROMPT_TOLL / self.request.max_tokens.max(rows as u32 / 4) as f32,
            Purpose::Repair | Purpose::Rescue => rows / REPAIR_HORIZON,
            Purpose::Improve => rows * MOVE_TOLL / (self.request.max_tokens - self.delivery.delivered) as f32,
        };
        // The other sessions of a lost peer are choosing too. Each takes any share of them to be ahead of it at
        // each holder, and so they spread about as thinly as is worth while.
        let herd = HERD_SHARE
            * f32::from(match purpose {
                Purpose::Repair | Purpose::Rescue => self.search.herd,
                Purpose::Standby => {
                    avoided.iter().filter_map(|&peer| view.get(peer)).map(|entry| entry.card.hops).sum()
                }
                Purpose::Start | Purpose::Improve => 0,
            });
        let granted = self.chain().filter(|hop| hop.is_granted).count();
        let mut candidates = Vec::new();
        for entry in view.entries().filter(|entry| entry.is_serving() && entry.card.span.overlaps(span)) {
            let card = &entry.card;
            let Some((rooms, doubt)) = self.search.rooms(card, &need, granted) else { continue };
            if avoided.contains(&card.contact.id)
                || self.shunned.contains(&card.contact.id)
                || purpose == Purpose::Standby && self.plans.declined.contains(&card.contact.id)
            {
                continue;
            }
            let bias = (1.0 + DOUBT * doubt) * (1.0 + purpose.chance() * dice.random::<f32>());
            let mut candidate = self.priced(view, config, card, need.steps_per_s, bias);
            let ahead = dice.random::<f32>();
            candidate.price.per_block += fill_weight * (1.0 + herd * ahead) * card.cost.position_ms;
            candidate.onward =
                fill_weight * (1.0 + herd * (ahead + RELAY_TOLL)) * card.link.up_ms(config.position_bytes);
            if purpose == Purpose::Standby {
                let crowding = (1.0 + herd * ahead) * 1.0
                    / card.standby_room(card.free_positions, &need, config.position_bytes).max(0.1);
                candidate.price.fixed += STANDBY_HOP_MS + STANDBY_CROWD_MS * crowding;
                candidate.price.per_block += STANDBY_TOLL * card.cost.position_ms * card.steps_per_s;
                candidate.onward = STANDBY_UPLINK_TOLL
                    * need.positions as f32
                    * card.link.up_ms(config.position_bytes)
                    * (0.2 + card.uplink_share);
            }
            candidates
                .extend(rooms.iter().map(|room| Candidate { span: room.intersect(card.span), ..candidate }));
        }
        candidates
    }

    fn kept<'a>(&'a self, view: &'a View, config: &NodeConfig, hop: &'a Hop) -> Candidate<'a> {
        let card = view.get(hop.peer()).map_or(&hop.card, |entry| &entry.card);
        Candidate { span: hop.span, epoch: Some(hop.key.epoch), ..self.priced(view, config, card, 0.0, 1.0) }
    }

    /// A peer's price with `more_steps` a second, raised by `bias`.
    fn priced<'a>(
        &self,
        view: &View,
        config: &NodeConfig,
        card: &'a Arc<Card>,
        more_steps: f32,
        bias: f32,
    ) -> Candidate<'a> {
        let Strategy { route_by_distance, route_by_load, .. } = config.strategy;
        let (steps_per_s, fill) = if route_by_load {
            (card.steps_per_s + more_steps, card.fill().max(UPLINK_FILL * card.uplink_share))
        } else {
            (0.0, 0.0)
        };
        let scarcity = if self.delivery.is_behind { SCARCITY_IF_BEHIND } else { SCARCITY };
        let bias = bias * (1.0 + scarcity * fill * fill);
        let mut price = Price::of(card, steps_per_s, config.position_bytes).scaled(bias);
        let place = card.place.filter(|_| route_by_distance);
        // Half a round trip to a neighbour is part of what a hop costs, so the bias applies to that too.
        price.fixed += (bias - 1.0) * (1.0 + Place::round_trip_ms(place, place) / 2.0);
        price.fixed += FAR_TOLL * Place::round_trip_ms(place, place) / 2.0;
        if self.path == Path::Client {
            price.fixed += Place::round_trip_ms(view.compass.place, place);
        }
        price.fixed += view.record.drag_ms(card.contact.id);
        // Through the client, the distance between peers is nothing to a step.
        let place = if self.path == Path::Client { Some(Place::default()) } else { place };
        Candidate { card, span: card.span, place, price, onward: 0.0, epoch: None }
    }

    fn route(
        &self,
        view: &View,
        config: &NodeConfig,
        span: Span,
        candidates: &[Candidate<'_>],
    ) -> Option<Route> {
        if self.path == Path::Ring && span == self.all_blocks() {
            ring(span, candidates)
        } else {
            route(span, candidates, self.ends(view, config, span))
        }
    }

    /// Where steps come from before `span`, and go to after it.
    fn ends(&self, view: &View, config: &NodeConfig, span: Span) -> [Option<Place>; 2] {
        let place = |hop: &Hop| self.kept(view, config, hop).place;
        let before = self.chain().filter(|hop| hop.span.end <= span.start).last();
        let after = self.chain().find(|hop| hop.span.start >= span.end);
        match self.path {
            Path::Client => [Some(Place::default()); 2],
            Path::Relay => [before, after].map(|hop| hop.map_or(view.compass.place, place)),
            Path::Ring => {
                [before.or(self.chain().last()), after.or(self.chain().next())].map(|hop| place(hop?))
            }
        }
    }
}
