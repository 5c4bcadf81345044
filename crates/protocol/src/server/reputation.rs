//! Whom a peer believes. It cannot check what a client claims, so it stops believing the clients, and the addresses, whose
//! replicas lapse without ever computing.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::allowance::Allowance;
use crate::{NodeId, SourceIp, Time};

/// When the table is full, only addresses are noted.
const MOST_DEFAULTERS: usize = 4096;
/// After this many more defaults than starts, nobody from an address is believed.
const MOST_DEFAULTS_PER_ADDRESS: f32 = 16.0;
/// This many clients that default at about the same time are taken for an attack.
const DEFAULTERS_OF_AN_ATTACK: usize = 2;
/// Belief in strangers who say that they starve comes back this many times more slowly than it is used up.
const BELIEF_RETURNS: u32 = 20;
/// How long a client that reserved room and never used it is not believed.
const DEFAULTER_MEMORY: Duration = Duration::from_secs(600);
/// For this long after several such clients were found out, nobody's word counts.
const WARINESS: Duration = Duration::from_secs(15);
/// A client that was turned away is taken to want room for this long.
const CONTENTION_MEMORY: Duration = Duration::from_secs(15);

/// A client, and the address that it comes from.
pub(super) type Owner = (NodeId, SourceIp);

#[derive(Default)]
pub(super) struct Reputation {
    /// How many defaults each client and address has run up, and when last.
    defaulters: FxHashMap<NodeId, (f32, Time)>,
    defaults_by_address: FxHashMap<SourceIp, (f32, Time)>,
    /// The [debt](super::promise::Promise::debt) that each address's replicas have left, and when it last grew.
    debts: FxHashMap<SourceIp, (f32, Time)>,
    /// In unproven starvation.
    belief: Allowance<BELIEF_RETURNS>,
    /// The last two clients that found no room.
    turned_away: [Option<(NodeId, SourceIp, Time)>; 2],
}

impl Reputation {
    /// Whether a client that says that it starves should get a place in line. Unless the peer's own state bears
    /// the claim out, so that it `is_proven`, it draws on a small allowance that all strangers share.
    pub fn believes_starving(&mut self, now: Time, owner: Owner, is_proven: bool) -> bool {
        !self.has_defaulted(owner) && (is_proven || self.belief.draw(now))
    }

    /// Whether room should be kept on this client's word alone. Hoarders can take turns, so when several have just been found
    /// out, nobody's word counts for a while.
    pub fn believes(&self, now: Time, owner: Owner) -> bool {
        let is_wary =
            self.defaulters.values().filter(|&&(count, at)| count >= 1.0 && now - at < WARINESS).count()
                >= DEFAULTERS_OF_AN_ATTACK;
        !is_wary && !self.has_defaulted(owner)
    }

    pub fn has_defaulted(&self, (client, address): Owner) -> bool {
        self.defaulters.get(&client).is_some_and(|&(count, _)| count >= 1.0)
            || self
                .defaults_by_address
                .get(&address)
                .is_some_and(|&(count, _)| count >= MOST_DEFAULTS_PER_ADDRESS)
    }

    /// Notes that a replica lapsed without ever being given a row. One that was closed before it could lapse is a `part` of that.
    pub fn on_default(&mut self, now: Time, (client, address): Owner, part: f32) {
        if self.defaulters.len() < MOST_DEFAULTERS || self.defaulters.contains_key(&client) {
            let (count, last) = self.defaulters.entry(client).or_default();
            (*count, *last) = (*count + part, now);
        }
        if self.defaults_by_address.len() < MOST_DEFAULTERS || self.defaults_by_address.contains_key(&address)
        {
            let (count, last) = self.defaults_by_address.entry(address).or_default();
            (*count, *last) = ((*count + part).min(2.0 * MOST_DEFAULTS_PER_ADDRESS), now);
        }
    }

    /// Notes that a replica has begun to compute.
    pub fn on_start(&mut self, (client, address): Owner) {
        self.defaulters.remove(&client);
        self.defaults_by_address.entry(address).and_modify(|(count, _)| *count = (*count - 1.0).max(0.0));
    }

    /// Takes the debt of a promise that has ended, or its credit if that is negative.
    pub fn on_settled(&mut self, now: Time, address: SourceIp, debt: f32) {
        if let Some((sum, grown)) = self.debts.get_mut(&address) {
            (*sum, *grown) = ((*sum + debt).max(0.0), if debt > 0.0 { now } else { *grown });
        } else if debt > 0.0 && self.debts.len() < MOST_DEFAULTERS {
            self.debts.insert(address, (debt, now));
        }
    }

    pub fn debt(&self, address: SourceIp) -> f32 {
        self.debts.get(&address).map_or(0.0, |&(debt, _)| debt)
    }

    pub fn on_turned_away(&mut self, now: Time, (client, address): Owner) {
        let previous = self.turned_away[0].filter(|&(last, ..)| last != client).or(self.turned_away[1]);
        self.turned_away = [Some((client, address, now)), previous];
    }

    /// Whether a client, or its address, holds half of the `capacity` while another goes without. `tenants` are the owner and
    /// expected length of each active replica.
    pub fn is_over_share(
        &self,
        now: Time,
        (client, address): Owner,
        capacity: u32,
        tenants: impl Iterator<Item = (Owner, u32)> + Clone,
    ) -> bool {
        let mut rivals = self
            .turned_away
            .iter()
            .flatten()
            .filter(|&&(rival, _, at)| rival != client && now - at < CONTENTION_MEMORY);
        rivals.any(|&(_, rivals_address, _)| {
            let is_own = |owner: Owner| {
                if rivals_address == address { owner.0 == client } else { owner.1 == address }
            };
            let held =
                tenants.clone().filter(|&(owner, _)| is_own(owner)).map(|(_, length)| u64::from(length));
            2 * held.sum::<u64>() >= capacity.into()
        })
    }

    pub fn expire(&mut self, now: Time) {
        self.defaulters.retain(|_, (_, at)| now - *at < DEFAULTER_MEMORY);
        self.debts.retain(|_, (debt, at)| *debt > 0.0 && now - *at < DEFAULTER_MEMORY);
        self.defaults_by_address.retain(|_, (count, at)| *count > 0.0 && now - *at < DEFAULTER_MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::UNPROVEN_STARVING;

    #[test]
    fn a_stranger_who_cries_hunger_beside_free_room_is_soon_not_believed() {
        let (mut reputation, stranger) = (Reputation::default(), (NodeId([1; 32]), SourceIp(1)));
        let seconds = (100..200).map(|second| Time::ZERO + Duration::from_secs(second));
        let believed = seconds.filter(|&now| reputation.believes_starving(now, stranger, false));
        assert_eq!(believed.count() as u64, UNPROVEN_STARVING.as_secs());
    }

    #[test]
    fn new_identities_at_one_address_are_soon_not_believed() {
        let mut reputation = Reputation::default();
        let owner = |nth: u32| (NodeId([nth as u8; 32]), SourceIp(1));
        for nth in 0..MOST_DEFAULTS_PER_ADDRESS as u32 {
            assert!(!reputation.has_defaulted(owner(nth)));
            reputation.on_default(Time::ZERO, owner(nth), 1.0);
        }
        assert!(
            reputation.has_defaulted(owner(99)) && !reputation.has_defaulted((NodeId([99; 32]), SourceIp(2)))
        );
    }
}
