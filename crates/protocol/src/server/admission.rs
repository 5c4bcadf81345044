//! Admission control: whether a peer takes on a replica.
//!
//! A repair needs only room and a queue that it can bear. A new session must also leave a reserve for repairs, and
//! waits while any session starves. A peer cannot check what a client claims, so it stops believing the clients, and
//! the addresses, whose replicas lapse without ever computing.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::grant::Growth;
use super::kv_store::{Ignore, KvStore};
use super::reserve::LEAST_RESERVE;
use crate::limits::{CONTENTION_MEMORY, DEFAULTER_MEMORY, STARVING_LEASE, UNPROVEN_STARVING};
use crate::*;

/// When the line is full, the lowest in rank is forgotten.
const MOST_STARVING: usize = 256;
/// When the table is full, only addresses are noted.
const MOST_DEFAULTERS: usize = 4096;
/// After this many more defaults than starts, nobody from an address is believed.
const MOST_DEFAULTS_PER_ADDRESS: f32 = 16.0;
/// This many clients that default at about the same time are taken for an attack.
const DEFAULTERS_OF_AN_ATTACK: usize = 2;
/// Belief in strangers who say that they starve comes back this many times more slowly than it is used up.
const BELIEF_RETURNS: u32 = 20;
/// Long work bears a queue of this many times its own length.
const BEARABLE_QUEUE: f32 = 2.0;

pub(super) struct Admission {
    capacity: u32,
    pub reserve_share: f32,
    /// The highest rank first.
    starving: Vec<Waiter>,
    /// How many defaults each client and address has run up, and when last.
    defaulters: FxHashMap<NodeId, (f32, Time)>,
    defaults_by_address: FxHashMap<SourceIp, (f32, Time)>,
    /// How much belief in unproven starvation is used up, and when it was last called on.
    belief: (Duration, Time),
    /// The last two clients that found no room.
    turned_away: [Option<(NodeId, SourceIp, Time)>; 2],
}

struct Waiter {
    client: NodeId,
    starving: Starving,
    until: Time,
}

/// A request for room, with what the peer's schedulers say of it.
pub(super) struct Applicant {
    pub span: Span,
    pub role: Role,
    pub class: Class,
    pub demand: Demand,
    /// Most of its KV cache is here already, from an earlier turn of its conversation.
    pub is_continued: bool,
    /// How long its catching up would wait for other work.
    pub queue_ms: f32,
    /// How long it would take alone.
    pub work_ms: f32,
    /// The peer has all the decode steps that it can carry, or is short of CPU.
    pub is_saturated: bool,
}

impl Applicant {
    pub fn is_newcomer(&self) -> bool {
        self.role == Role::Active && self.class > Class::Repair
    }
}

impl Admission {
    pub fn new(capacity: u32) -> Admission {
        Admission {
            capacity,
            reserve_share: LEAST_RESERVE,
            starving: Vec::new(),
            defaulters: FxHashMap::default(),
            defaults_by_address: FxHashMap::default(),
            belief: (Duration::ZERO, Time::ZERO),
            turned_away: [None; 2],
        }
    }

    pub fn check<K: Copy + Ord + std::hash::Hash>(
        &self,
        store: &KvStore<K>,
        applicant: &Applicant,
    ) -> Result<(), Refusal> {
        let Applicant { span, demand, .. } = *applicant;
        let is_repair = applicant.role == Role::Active && !applicant.is_newcomer();
        let waiting =
            || self.starving.iter().map(|waiter| &waiter.starving).filter(|it| it.span.overlaps(span));
        // A session that can never fit here must not hold up other repairs.
        let older = waiting()
            .map(|it| it.demand)
            .filter(|it| it.rank > demand.rank && it.expected_length <= self.capacity);
        let kept = match is_repair {
            true => older.map(|it| u64::from(it.expected_length)).sum(),
            // Sending it away would free little room, and cost a replay.
            false if applicant.is_continued => self.least_reserve(),
            false => self.reserve(),
        };
        let growth = Growth::from(demand);
        let full_blocks = |unstarted| {
            let ignore = Ignore { stalled_below: if is_repair { demand.rank } else { 0 }, unstarted };
            // Alone, a session leaves nobody short, so it may take the reserve too.
            let kept = |peak| if !is_repair && peak <= store.charge(growth.end).into() { 0 } else { kept };
            let peaks = span.blocks().zip(store.forecast(span, Some(growth), ignore));
            let mut full =
                peaks.filter(|&(_, peak)| peak + kept(peak) > self.capacity.into()).map(|(block, _)| block);
            full.next().map(|first| Span::new(first, full.next_back().unwrap_or(first) + 1))
        };
        if full_blocks(false).is_some() {
            return Err(full_blocks(true).map_or(Refusal::Backlogged, Refusal::Full));
        }
        if applicant.queue_ms > demand.max_queue_ms.max(BEARABLE_QUEUE * applicant.work_ms)
            || applicant.is_newcomer() && waiting().next().is_some()
        {
            return Err(Refusal::Backlogged);
        }
        if !is_repair && applicant.is_saturated { Err(Refusal::Full(span)) } else { Ok(()) }
    }

    /// Whether a replica would take the room of awaited ones. The reserve may hold those, since a repair can evict them.
    pub fn displaces<K: Copy + Ord + std::hash::Hash>(
        &self,
        store: &KvStore<K>,
        span: Span,
        demand: Demand,
    ) -> bool {
        let (awaited, growth) = (store.awaited(span), Growth::from(demand));
        let peaks = || store.forecast(span, Some(growth), Ignore::default()).into_iter();
        awaited > 0 && peaks().any(|peak| peak + self.kept_from_newcomers(awaited) > self.capacity.into())
    }

    /// The positions that a new session should leave free, beside so many that are `awaited`.
    pub fn kept_from_newcomers(&self, awaited: u64) -> u64 {
        self.reserve().max(awaited + self.least_reserve())
    }

    /// The positions that newcomers must leave free.
    fn reserve(&self) -> u64 {
        (self.reserve_share * self.capacity as f32) as u64
    }

    pub fn least_reserve(&self) -> u64 {
        (LEAST_RESERVE * self.capacity as f32) as u64
    }

    pub fn has_starving(&self) -> bool {
        !self.starving.is_empty()
    }

    /// Puts a client's oldest starving session in line, or renews its place. Its claim is `proven` if the client computes
    /// here, or if this peer would indeed refuse it. Otherwise it draws on a small allowance that all strangers share.
    pub fn on_starving(&mut self, now: Time, owner: (NodeId, SourceIp), starving: Starving, is_proven: bool) {
        if self.has_defaulted(owner) || !is_proven && !self.draw_belief(now) {
            return;
        }
        self.starving.retain(|waiter| waiter.client != owner.0);
        let place =
            self.starving.partition_point(|waiter| waiter.starving.demand.rank > starving.demand.rank);
        self.starving.insert(place, Waiter { client: owner.0, starving, until: now + STARVING_LEASE });
        self.starving.truncate(MOST_STARVING);
    }

    fn draw_belief(&mut self, now: Time) -> bool {
        let (used, last) = self.belief;
        let quiet = (now - last).saturating_sub(STARVING_LEASE);
        let used = used.saturating_sub(quiet / BELIEF_RETURNS)
            + if quiet.is_zero() { now - last } else { Duration::ZERO };
        self.belief = (used.min(2 * UNPROVEN_STARVING), now);
        used < UNPROVEN_STARVING
    }

    /// Whether room should be kept on this client's word alone. Hoarders can take turns, so when several have just been found
    /// out, nobody's word counts for a while.
    pub fn believes(&self, now: Time, owner: (NodeId, SourceIp)) -> bool {
        let is_wary = self
            .defaulters
            .values()
            .filter(|&&(count, at)| count >= 1.0 && now - at < CONTENTION_MEMORY)
            .count()
            >= DEFAULTERS_OF_AN_ATTACK;
        !is_wary && !self.has_defaulted(owner)
    }

    fn has_defaulted(&self, (client, address): (NodeId, SourceIp)) -> bool {
        self.defaulters.get(&client).is_some_and(|&(count, _)| count >= 1.0)
            || self
                .defaults_by_address
                .get(&address)
                .is_some_and(|&(count, _)| count >= MOST_DEFAULTS_PER_ADDRESS)
    }

    /// Notes that a replica lapsed without ever being given a row. One that was closed before it could lapse is a `part` of that.
    pub fn on_default(&mut self, now: Time, (client, address): (NodeId, SourceIp), part: f32) {
        if self.defaulters.len() < MOST_DEFAULTERS || self.defaulters.contains_key(&client) {
            let (count, last) = self.defaulters.entry(client).or_default();
            (*count, *last) = (*count + part, now);
        }
        if self.defaults_by_address.len() < MOST_DEFAULTERS || self.defaults_by_address.contains_key(&address)
        {
            let (count, last) = self.defaults_by_address.entry(address).or_default();
            (*count, *last) = ((*count + part).min(2.0 * MOST_DEFAULTS_PER_ADDRESS), now);
        }
        if self.has_defaulted((client, address)) {
            self.starving.retain(|waiter| waiter.client != client);
        }
    }

    /// Notes that a replica has begun to compute.
    pub fn on_start(&mut self, (client, address): (NodeId, SourceIp)) {
        self.defaulters.remove(&client);
        self.defaults_by_address.entry(address).and_modify(|(count, _)| *count = (*count - 1.0).max(0.0));
    }

    pub fn on_turned_away(&mut self, now: Time, (client, address): (NodeId, SourceIp)) {
        let previous = self.turned_away[0].filter(|&(last, ..)| last != client).or(self.turned_away[1]);
        self.turned_away = [Some((client, address, now)), previous];
    }

    /// Whether a client, or its address, holds half the cache while another goes without. `tenants` are the owner and
    /// expected length of each active replica.
    pub fn is_over_share(
        &self,
        now: Time,
        (client, address): (NodeId, SourceIp),
        tenants: impl Iterator<Item = ((NodeId, SourceIp), u32)> + Clone,
    ) -> bool {
        let mut rivals = self
            .turned_away
            .iter()
            .flatten()
            .filter(|&&(rival, _, at)| rival != client && now - at < CONTENTION_MEMORY);
        rivals.any(|&(_, rivals_address, _)| {
            let is_own = |owner: (NodeId, SourceIp)| {
                if rivals_address == address { owner.0 == client } else { owner.1 == address }
            };
            let held =
                tenants.clone().filter(|&(owner, _)| is_own(owner)).map(|(_, length)| u64::from(length));
            2 * held.sum::<u64>() >= self.capacity.into()
        })
    }

    pub fn expire(&mut self, now: Time) {
        self.starving.retain(|waiter| waiter.until > now);
        self.defaulters.retain(|_, (_, at)| now - *at < DEFAULTER_MEMORY);
        self.defaults_by_address.retain(|_, (count, at)| *count > 0.0 && now - *at < DEFAULTER_MEMORY);
    }

    /// Lengthens the places in line by a time in which they could not be renewed.
    pub fn excuse(&mut self, asleep: Duration) {
        self.starving.iter_mut().for_each(|waiter| waiter.until += asleep);
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::super::kv_store::Standing;
    use super::*;

    const ALL: Span = Span::new(0, 2);
    const STRANGER: (NodeId, SourceIp) = (NodeId([1; 32]), SourceIp(1));

    fn demand(length: u32, rank: u64) -> Demand {
        Demand { length, expected_length: length, pace_ms: 100.0, rank, max_queue_ms: 1000.0, owed_rows: 0 }
    }

    fn applicant(class: Class, length: u32, rank: u64) -> Applicant {
        let demand = demand(length, rank);
        Applicant {
            span: ALL,
            role: Role::Active,
            class,
            demand,
            is_continued: false,
            queue_ms: 0.0,
            work_ms: 0.0,
            is_saturated: false,
        }
    }

    /// A cache of 1,000 positions, with one replica that has computed so many of its 500.
    fn half_full(computed: u32) -> KvStore<u8> {
        let mut store = KvStore::new(2, 1000);
        let growth = demand(500, 0).into();
        store.insert(0, ALL, Standing::Running { admitted: Reverse(Time::ZERO), growth });
        store.resize(0, computed, 0);
        store
    }

    #[test]
    fn only_a_repair_or_a_lone_session_may_use_the_reserve() {
        let admission = Admission::new(1000);
        assert_eq!(
            admission.check(&half_full(500), &applicant(Class::Prefill, 490, 0)),
            Err(Refusal::Full(ALL))
        );
        assert_eq!(admission.check(&half_full(500), &applicant(Class::Repair, 490, 0)), Ok(()));
        assert_eq!(
            admission.check(&KvStore::<u8>::new(2, 1000), &applicant(Class::Prefill, 1000, 0)),
            Ok(())
        );
    }

    #[test]
    fn a_conversation_s_next_turn_may_use_the_reserve_that_its_pages_are_in() {
        let admission = Admission { reserve_share: 0.35, ..Admission::new(1000) };
        let check = |is_continued| {
            admission.check(&half_full(500), &Applicant { is_continued, ..applicant(Class::Prefill, 400, 0) })
        };
        assert_eq!([check(false), check(true)], [Err(Refusal::Full(ALL)), Ok(())]);
    }

    #[test]
    fn room_that_is_only_promised_is_worth_waiting_for() {
        let refusal = Admission::new(1000).check(&half_full(0), &applicant(Class::Prefill, 600, 0));
        assert_eq!(refusal, Err(Refusal::Backlogged));
    }

    #[test]
    fn a_starving_session_goes_before_newcomers_and_younger_repairs() {
        let (mut admission, store) = (Admission::new(1000), half_full(500));
        admission.on_starving(Time::ZERO, STRANGER, Starving { span: ALL, demand: demand(400, 5) }, true);
        assert_eq!(admission.check(&store, &applicant(Class::Prefill, 1, 0)), Err(Refusal::Backlogged));
        assert!(admission.check(&store, &applicant(Class::Repair, 200, 4)).is_err());
        assert_eq!(admission.check(&store, &applicant(Class::Repair, 200, 6)), Ok(()));
        admission.expire(Time::ZERO + STARVING_LEASE);
        assert_eq!(admission.check(&store, &applicant(Class::Prefill, 1, 0)), Ok(()));
    }

    #[test]
    fn a_stranger_who_cries_hunger_beside_free_room_is_soon_not_believed() {
        let mut admission = Admission::new(1000);
        let is_believed = (100..200).map(|second| {
            let now = Time::ZERO + Duration::from_secs(second);
            admission.on_starving(now, STRANGER, Starving { span: ALL, demand: demand(1, 0) }, false);
            admission.expire(now);
            admission.has_starving()
        });
        assert_eq!(
            is_believed.filter(|&it| it).count() as u64,
            (UNPROVEN_STARVING + STARVING_LEASE).as_secs() - 1
        );
    }

    #[test]
    fn new_identities_at_one_address_are_soon_not_believed() {
        let mut admission = Admission::new(1000);
        let owner = |nth: u32| (NodeId([nth as u8; 32]), SourceIp(1));
        for nth in 0..MOST_DEFAULTS_PER_ADDRESS as u32 {
            assert!(!admission.has_defaulted(owner(nth)));
            admission.on_default(Time::ZERO, owner(nth), 1.0);
        }
        assert!(
            admission.has_defaulted(owner(99)) && !admission.has_defaulted((NodeId([99; 32]), SourceIp(2)))
        );
    }
}
