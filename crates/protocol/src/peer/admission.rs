//! Who gets a peer's cache, compute and link.

use std::time::Duration;

use crate::*;

/// Newcomers are refused once steps take this share of the compute or, with the client's copies, of the uplink.
const MOST_COMPUTE: f32 = 0.6;
const MOST_UPLINK: f32 = 0.8;
/// A few sessions fill any machine that is their only brake, so up to this many are let in whatever the load.
pub(crate) const ALWAYS_ADMITTED: u32 = 16;
/// Sessions go as fast as they are let. Any steps a second beyond this they give up, to let others in.
const OWED_STEPS_PER_S: f32 = 10.0;
/// A waiter asks again well within this.
pub(crate) const WAIT_LEASE: Duration = Duration::from_secs(4);
/// When full, the lowest in rank is forgotten.
const MOST_WAITERS: usize = 256;

/// A session, swarm-wide.
pub(super) type Asker = (NodeId, SessionId);

/// What is reserved and used in each block, and the sessions that wait for room.
pub(super) struct Admission {
    capacity: u64,
    position_bytes: u32,
    reserved: Vec<u64>,
    /// Positions really in the caches. Twins live in the difference.
    cached: Vec<u64>,
    /// Saved activations that the reserving hops may come to have.
    reserved_rows: u64,
    /// The reserving hops, and the steps that they bring.
    pub hops: u32,
    pub steps_per_s: f32,
    /// The machine is short of CPU, whatever its advert says of its speed.
    pub is_strained: bool,
    waiters: Vec<Waiter>,
}

struct Waiter {
    asker: Asker,
    need: Need,
    until: Time,
}

impl Admission {
    pub fn new(config: &PeerConfig) -> Admission {
        let blocks = config.node.model.blocks.into();
        Admission {
            capacity: config.cache_positions.into(),
            position_bytes: config.node.position_bytes,
            reserved: vec![0; blocks],
            cached: vec![0; blocks],
            reserved_rows: 0,
            hops: 0,
            steps_per_s: 0.0,
            is_strained: false,
            waiters: Vec::new(),
        }
    }

    /// Whether `block` has room for `need`, once `reclaimed` positions are taken from others.
    pub fn fits(&self, advert: &Advert, block: u16, need: &Need, reclaimed: u64) -> bool {
        let positions = u64::from(need.positions);
        let reserved = self.reserved[usize::from(block)] - reclaimed;
        let rows_fit = self.reserved_rows - reclaimed + positions <= self.most_rows();
        let is_open = self.waiters.is_empty() && !self.is_overworked(advert);
        match need.claim {
            Claim::New | Claim::Behind => {
                is_open && rows_fit && advert.has_room(self.capacity.saturating_sub(reserved) as u32, need)
            }
            Claim::Repair => rows_fit && reserved + positions + self.ahead(block, need) <= self.capacity,
            Claim::Twin => {
                is_open && self.cached[usize::from(block)].max(reserved) + positions <= self.capacity
            }
            Claim::Staged => is_open && reserved + positions <= self.capacity,
        }
    }

    /// Whether `need` may have room that others have reserved, given the `peak` that all would come to.
    pub fn can_lend(&self, block: u16, need: &Need, peak: impl FnOnce() -> u64) -> bool {
        need.claim == Claim::Repair
            && self.reserved_rows + u64::from(need.positions) <= self.most_rows()
            && peak() + self.ahead(block, need) <= self.capacity
    }

    /// The positions that are not reserved in any block of the advert's span; none if newcomers are kept out.
    pub fn free(&self, advert: &Advert) -> u32 {
        let most = self.reserved[advert.span.indices()].iter().max().unwrap_or(&0);
        let is_open = self.waiters.is_empty() && !self.is_overworked(advert);
        if is_open { self.capacity.saturating_sub(*most) as u32 } else { 0 }
    }

    /// How many activations it may keep in ordinary memory.
    pub fn most_rows(&self) -> u64 {
        2 * self.capacity
    }

    pub fn reserve(&mut self, asker: Asker, need: &Need) {
        if need.claim.is_standby() {
            return;
        }
        self.waiters.retain(|waiter| waiter.asker != asker || !waiter.need.span.overlaps(need.span));
        self.reserved[need.span.indices()].iter_mut().for_each(|sum| *sum += u64::from(need.positions));
        self.reserved_rows += u64::from(need.positions);
        self.hops += 1;
        self.steps_per_s += need.steps_per_s;
    }

    /// Gives back the room of a hop that had `cached` positions.
    pub fn release(&mut self, need: &Need, cached: u32) {
        self.uncache(need.span, cached);
        if !need.claim.is_standby() {
            self.reserved[need.span.indices()].iter_mut().for_each(|sum| *sum -= u64::from(need.positions));
            self.reserved_rows -= u64::from(need.positions);
            self.hops -= 1;
        }
    }

    /// Counts positions into the caches of `span`.
    pub fn cache(&mut self, span: Span, positions: u32) {
        self.cached[span.indices()].iter_mut().for_each(|sum| *sum += u64::from(positions));
    }

    pub fn uncache(&mut self, span: Span, positions: u32) {
        self.cached[span.indices()].iter_mut().for_each(|sum| *sum -= u64::from(positions));
    }

    /// A block of `span` that holds more than it may, so that a twin or a borrower has to go.
    pub fn overflow(&self, span: Span) -> Option<u16> {
        span.blocks().find(|&block| self.cached[usize::from(block)] > self.capacity)
    }

    pub fn has_spare(&self, span: Span, positions: u32) -> bool {
        self.cached[span.indices()].iter().all(|&cached| cached + u64::from(positions) <= self.capacity)
    }

    /// Puts a session in line, or renews its place.
    pub fn wait(&mut self, now: Time, asker: Asker, mut need: Need) {
        // One that can never fit here must not hold up other repairs, though it still keeps newcomers out.
        if u64::from(need.positions) > self.capacity {
            need.positions = 0;
        }
        self.waiters.retain(|waiter| waiter.asker != asker);
        let place = self.waiters.partition_point(|waiter| waiter.need.rank > need.rank);
        self.waiters.insert(place, Waiter { asker, need, until: now + WAIT_LEASE });
        self.waiters.truncate(MOST_WAITERS);
    }

    pub fn expire(&mut self, now: Time) {
        self.waiters.retain(|waiter| waiter.until > now);
    }

    /// Lengthens the waiters' leases by a time in which they could not be renewed.
    pub fn excuse(&mut self, asleep: Duration) {
        self.waiters.iter_mut().for_each(|waiter| waiter.until += asleep);
    }

    /// The positions in `block` that older sessions than that of `need` are waiting for.
    fn ahead(&self, block: u16, need: &Need) -> u64 {
        let waiting = self.waiters.iter().map(|waiter| &waiter.need);
        let older = waiting.filter(|other| other.rank > need.rank && other.span.contains(block));
        older.map(|other| u64::from(other.positions)).sum()
    }

    fn is_overworked(&self, advert: &Advert) -> bool {
        let steps_per_ms = self.steps_per_s.min(self.hops as f32 * OWED_STEPS_PER_S) / 1e3;
        let compute = steps_per_ms * f32::from(advert.span.len()) * advert.cost.position_ms;
        let uplink = steps_per_ms * 2.0 * advert.link.up_ms(self.position_bytes);
        self.hops >= ALWAYS_ADMITTED && (self.is_strained || compute > MOST_COMPUTE || uplink > MOST_UPLINK)
    }
}
