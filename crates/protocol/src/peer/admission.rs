//! Who gets a peer's cache.

use std::time::Duration;

use crate::{Claim, Need, NodeId, SessionId, Span, Time};

/// The share of the cache that only repairs may use: enough for the sessions of one lost holder in eight.
const HEADROOM: f32 = 0.125;
/// A waiter asks again well within this.
const WAIT_LEASE: Duration = Duration::from_secs(4);
/// When full, the lowest in rank is forgotten.
const MOST_WAITERS: usize = 256;

/// A session, swarm-wide.
pub(super) type Asker = (NodeId, SessionId);

/// The reservations in each block, and the sessions that wait for room.
pub(super) struct Admission {
    capacity: u64,
    reserved: Vec<u64>,
    waiters: Vec<Waiter>,
}

struct Waiter {
    asker: Asker,
    need: Need,
    until: Time,
}

impl Admission {
    pub fn new(blocks: u16, cache_positions: u32) -> Admission {
        Admission { capacity: cache_positions.into(), reserved: vec![0; blocks.into()], waiters: Vec::new() }
    }

    /// Whether `block` has room for `need`, once `reclaimed` positions are taken from others.
    pub fn fits(&self, block: u16, need: &Need, reclaimed: u64) -> bool {
        let reserved = self.reserved[usize::from(block)] - reclaimed;
        let wanted = reserved + u64::from(need.positions);
        match need.claim {
            // Alone, a session leaves nobody short, so it may take the headroom too.
            Claim::New if reserved == 0 => self.waiters.is_empty() && wanted <= self.capacity,
            Claim::New => self.waiters.is_empty() && wanted <= self.open_to_all(),
            Claim::Repair => {
                let ahead =
                    self.waiters.iter().filter(|w| w.need.rank > need.rank && w.need.span.contains(block));
                wanted + ahead.map(|waiter| u64::from(waiter.need.positions)).sum::<u64>() <= self.capacity
            }
        }
    }

    /// The positions that a new session could reserve in all of `span`.
    pub fn free(&self, span: Span) -> u32 {
        match self.reserved[span.indices()].iter().max() {
            _ if !self.waiters.is_empty() => 0,
            None | Some(0) => self.capacity as u32,
            Some(&most) => self.open_to_all().saturating_sub(most) as u32,
        }
    }

    pub fn reserve(&mut self, asker: Asker, need: &Need) {
        self.waiters.retain(|waiter| waiter.asker != asker || !waiter.need.span.overlaps(need.span));
        self.reserved[need.span.indices()].iter_mut().for_each(|sum| *sum += u64::from(need.positions));
    }

    pub fn release(&mut self, need: &Need) {
        self.reserved[need.span.indices()].iter_mut().for_each(|sum| *sum -= u64::from(need.positions));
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

    fn open_to_all(&self) -> u64 {
        (self.capacity as f32 * (1.0 - HEADROOM)) as u64
    }
}
