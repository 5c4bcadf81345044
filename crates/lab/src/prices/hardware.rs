//! A node's machine: how long its work takes, and how many blocks and how much KV cache it has room for.

use std::time::Duration;

use relay_protocol::{Cost, Holding, Job, Slot, Span, Stop, Work};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::link::Nanos;
use crate::world::Offer;

/// Counting a peer's saved activations is too slow to do at every input.
const COUNT_SAVED_EVERY: Nanos = 200_000_000;

/// Sees every piece of work that a node issues, in order, and keeps its own account of what the node holds.
pub struct Hardware {
    /// `None` on a client.
    offer: Option<Offer>,
    /// Batches take this many times their cost.
    pub slowdown: f64,
    /// What that was when the latest batch began.
    batch_slowdown: f64,
    loaded: Span,
    /// Every KV cache that has been written and not freed, whatever it is kept for: its blocks and its length.
    /// A fork that keeps its parent is counted in full, although the two share their pages.
    caches: FxHashMap<Slot, (Span, u32)>,
    /// The lengths that some of those had when a session of that length ended. One that has grown since was another's.
    ended: FxHashMap<Slot, u32>,
    /// The positions cached in each block.
    cached: Vec<u64>,
    /// When its saved activations are next to be counted.
    next_count: Nanos,
}

/// A breach of the rules of fair play. It ends the run, whose scores would mean nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("fair play: {0}")]
pub struct Foul(String);

impl Hardware {
    /// An empty machine that makes `offer`, in a world of so many `blocks`.
    pub fn new(offer: Option<Offer>, blocks: u16) -> Hardware {
        let cached = if offer.is_some() { vec![0; blocks.into()] } else { Vec::new() };
        Hardware {
            offer,
            slowdown: 1.0,
            batch_slowdown: 1.0,
            loaded: Span::EMPTY,
            caches: FxHashMap::default(),
            ended: FxHashMap::default(),
            cached,
            next_count: 0,
        }
    }

    /// Accounts for `work`, and says how long it takes.
    pub fn charge(&mut self, work: &Work) -> Result<Duration, Foul> {
        let seconds = match (work, self.offer) {
            (Work::Sample { .. }, None) => 0.0,
            (Work::Sample { .. }, Some(_)) => return Err(Foul("the head is free only on a client".into())),
            (_, None) => return Err(Foul("only peers hold blocks".into())),
            (Work::Load(span), Some(offer)) => self.load(*span, offer.holding)? as f64 * offer.load_s,
            (Work::Batch(jobs), Some(offer)) => {
                jobs.iter().for_each(|job| self.resize(job.slot, job.span, job.start + job.positions));
                self.check_cache(&offer)?;
                self.batch_slowdown = self.slowdown;
                batch_ms(offer.cost, jobs, u16::MAX) / 1e3 * self.slowdown
            }
            (&Work::Fork { from, to, positions, is_kept }, Some(offer)) => {
                let parent = self.caches.get(&from).filter(|&&(_, length)| length >= positions);
                let &(span, _) =
                    parent.ok_or_else(|| Foul("a fork took positions that its parent lacks".into()))?;
                if !is_kept {
                    self.resize(from, Span::EMPTY, 0);
                    self.caches.remove(&from);
                }
                self.resize(to, span, positions);
                self.check_cache(&offer)?;
                0.0
            }
            (Work::Free(slot), Some(_)) => {
                self.resize(*slot, Span::EMPTY, 0);
                self.caches.remove(slot);
                0.0
            }
        };
        Ok(Duration::from_secs_f64(seconds))
    }

    /// Holds a peer to the activations that it may keep beside its KV caches. `count` is called only now and then.
    pub fn check_saved(&mut self, now: Nanos, count: impl FnOnce() -> u64) -> Result<(), Foul> {
        if now < self.next_count {
            return Ok(());
        }
        self.next_count = now + COUNT_SAVED_EVERY;
        let (saved, room) = (count(), self.offer.map_or(0, |offer| 2 * u64::from(offer.cache_positions)));
        if saved > room {
            return Err(Foul(format!("a peer keeps {saved} activations, and may keep {room}")));
        }
        Ok(())
    }

    /// Where the latest batch ends if it is interrupted after `elapsed`. It is charged in full for the block that it is in.
    pub fn stop(&self, jobs: &[Job], elapsed: Duration) -> Stop {
        let cost = self.offer.map_or(Cost::default(), |offer| offer.cost);
        let before = |block| Duration::from_secs_f64(batch_ms(cost, jobs, block) / 1e3 * self.batch_slowdown);
        Stop::next(jobs, elapsed, before)
    }

    /// The positions cached in the fullest block.
    pub fn cached_positions(&self) -> u64 {
        self.cached.iter().copied().max().unwrap_or(0)
    }

    /// Notes that a session which this peer served has ended with `length` positions. Work does not say whose it is, so the
    /// session's KV cache is known by its length. The last token need not have passed.
    pub fn on_session_ended(&mut self, length: u32) {
        self.ended.retain(|slot, _| self.caches.contains_key(slot));
        let lengths = self.caches.iter().map(|(&slot, &(_, held))| (slot, held));
        self.ended.extend(lengths.filter(|&(_, held)| held == length || held + 1 == length));
    }

    /// The positions that each block of the model has room for, if the KV caches of ended sessions count as free.
    pub fn room(&self) -> Vec<u64> {
        let capacity = self.offer.map_or(0, |offer| u64::from(offer.cache_positions));
        let mut room = vec![capacity; self.cached.len()];
        for (slot, &(span, length)) in &self.caches {
            if self.ended.get(slot) != Some(&length) {
                span.blocks().for_each(|block| room[usize::from(block)] -= u64::from(length));
            }
        }
        room
    }

    /// Returns how many blocks of `span` were not loaded yet.
    fn load(&mut self, span: Span, holding: Holding) -> Result<usize, Foul> {
        let fits = match holding {
            Holding::Any(room) => span.len() <= room,
            Holding::Pinned(pin) => span == pin,
        };
        if !fits {
            return Err(Foul(format!("a peer that offers {holding:?} loaded blocks {span}")));
        }
        let before = std::mem::replace(&mut self.loaded, span);
        Ok(span.blocks().filter(|&block| !before.contains(block)).count())
    }

    fn resize(&mut self, slot: Slot, span: Span, length: u32) {
        let indices = |span: Span| usize::from(span.start)..usize::from(span.end);
        if let Some((span, length)) = self.caches.insert(slot, (span, length)) {
            self.cached[indices(span)].iter_mut().for_each(|cached| *cached -= u64::from(length));
        }
        self.cached[indices(span)].iter_mut().for_each(|cached| *cached += u64::from(length));
    }

    fn check_cache(&self, offer: &Offer) -> Result<(), Foul> {
        let (room, fullest) = (u64::from(offer.cache_positions), self.cached_positions());
        if fullest > room {
            return Err(Foul(format!("{fullest} positions are cached in a block with room for {room}")));
        }
        // Caches that a peer keeps for blocks which it has moved away from take memory too.
        let blocks = match offer.holding {
            Holding::Any(room) => room,
            Holding::Pinned(pin) => pin.len(),
        };
        let (in_all, room) = (self.cached.iter().sum::<u64>(), room * u64::from(blocks));
        if in_all > room {
            return Err(Foul(format!("{in_all} positions are cached over all blocks, with room for {room}")));
        }
        Ok(())
    }
}

/// What `docs/SCENARIOS.md` says that a batch takes to come to the block `stop`. Each block that any job passes costs one
/// step, and the head counts as one more block, for the positions that are sampled.
fn batch_ms(cost: Cost, jobs: &[Job], stop: u16) -> f64 {
    let passed = |job: &Job| job.pass.intersect(Span::new(0, stop));
    let is_sampled = |job: &Job| job.sampler.is_some() && passed(job).contains(job.span.end - 1);
    let first = jobs.iter().map(|job| job.pass.start).min().unwrap_or(0);
    let end = jobs.iter().map(|job| job.pass.end).max().unwrap_or(0);
    let blocks = (first..end).filter(|&block| jobs.iter().any(|job| passed(job).contains(block))).count();
    let steps = blocks + usize::from(jobs.iter().any(is_sampled));
    let of_job = |job: &Job| {
        let (start, count) = (f64::from(job.start), f64::from(job.positions));
        let heads = f64::from(job.heads());
        let head_ms = if is_sampled(job) { positions_ms(cost, start + count - heads, heads) } else { 0.0 };
        f64::from(passed(job).len()) * positions_ms(cost, start, count) + head_ms
    };
    steps as f64 * f64::from(cost.step_ms) + jobs.iter().map(of_job).sum::<f64>()
}

/// What `count` positions from `start` on add to one block's step.
fn positions_ms(cost: Cost, start: f64, count: f64) -> f64 {
    let mean_context = start + (count - 1.0) / 2.0;
    count * (f64::from(cost.position_ms) + mean_context / 1000.0 * f64::from(cost.context_ms))
}

#[cfg(test)]
mod tests {
    use relay_model::Sampling;

    use super::*;

    /// Room for four blocks of 3,000 positions.
    fn peer() -> Hardware {
        let cost = Cost { step_ms: 8.0, position_ms: 0.5, context_ms: 0.25 };
        let offer = Offer {
            holding: Holding::Any(4),
            cache_positions: 3000,
            cost,
            load_s: 2.0,
            boasts: false,
            told_up_mbit: None,
        };
        Hardware::new(Some(offer), 16)
    }

    fn job(slot: u64, [first, end]: [u16; 2], start: u32, positions: u32) -> Job {
        Job::new(Slot(slot), Span::new(first, end), start, positions, Default::default())
    }

    fn ms(hardware: &mut Hardware, jobs: Vec<Job>) -> Result<f64, Foul> {
        hardware.charge(&Work::Batch(jobs)).map(|time| time.as_nanos() as f64 / 1e6)
    }

    #[test]
    fn a_batch_pays_one_step_a_block_and_each_position_its_share_and_its_context() {
        // Positions 1,999 to 2,001 have 6,000 before them in all.
        assert_eq!(ms(&mut peer(), vec![job(0, [0, 2], 1999, 3)]), Ok(2.0 * (8.0 + 3.0 * 0.5 + 6.0 * 0.25)));
        let overlapping = vec![job(0, [0, 2], 0, 1), job(1, [1, 3], 0, 1)];
        assert_eq!(ms(&mut peer(), overlapping), Ok(3.0 * 8.0 + 4.0 * 0.5));
    }

    #[test]
    fn the_head_takes_one_more_block_and_a_slow_spell_multiplies_all() {
        let sampled = Job {
            sampler: Some(Box::new(relay_protocol::Sampler {
                sampling: Sampling::new(1, 0.0),
                history: Default::default(),
            })),
            ..job(0, [0, 2], 2000, 1)
        };
        let mut slow = Hardware { slowdown: 10.0, ..peer() };
        assert_eq!(ms(&mut slow, vec![sampled]), Ok(10.0 * 3.0 * (8.0 + 0.5 + 2.0 * 0.25)));
    }

    #[test]
    fn an_interrupted_batch_pays_for_the_block_that_it_is_in_and_its_parts_add_up_to_the_whole() {
        let sampler =
            relay_protocol::Sampler { sampling: Sampling::new(1, 0.0), history: Default::default() };
        let jobs = || {
            vec![
                job(0, [0, 3], 0, 1),
                Job { sampler: Some(Box::new(sampler.clone())), ..job(1, [1, 4], 0, 1) },
            ]
        };
        let mut peer = peer();
        let whole_ms = ms(&mut peer, jobs()).unwrap();
        // A slow spell does not reach back to a batch that has begun.
        peer.slowdown = 10.0;
        let stops = [0, 9, 17, 30, 99].map(|ms| peer.stop(&jobs(), Duration::from_millis(ms)));
        let stops = stops.map(|stop| (stop.block, stop.after.as_nanos() as f64 / 1e6));
        assert_eq!(stops, [(1, 8.5), (2, 17.5), (2, 17.5), (4, whole_ms), (4, whole_ms)]);
        peer.slowdown = 1.0;
        let rest = jobs().into_iter().map(|job| Job { pass: Span::new(2, job.span.end), ..job });
        assert_eq!(ms(&mut peer, rest.collect()), Ok(whole_ms - 17.5));
    }

    #[test]
    fn only_missing_blocks_take_time_to_load_and_no_more_than_the_span_fit() {
        let mut peer = peer();
        let mut load =
            |start, end| peer.charge(&Work::Load(Span::new(start, end))).map(|time| time.as_secs());
        assert_eq!((load(0, 4), load(3, 7)), (Ok(8), Ok(6)));
        assert!(load(3, 8).is_err());
    }

    #[test]
    fn a_cache_counts_until_it_is_cut_or_freed() {
        let mut peer = peer();
        ms(&mut peer, vec![job(0, [0, 2], 0, 2000), job(1, [1, 3], 0, 1000), job(2, [3, 4], 0, 3000)])
            .unwrap();
        peer.charge(&Work::Fork { from: Slot(0), to: Slot(9), positions: 1500, is_kept: false }).unwrap();
        peer.charge(&Work::Free(Slot(2))).unwrap();
        assert_eq!(peer.cached_positions(), 2500);
        assert!(ms(&mut peer, vec![job(1, [1, 3], 1000, 500)]).is_ok());
        assert!(ms(&mut peer, vec![job(3, [1, 2], 0, 1)]).is_err());
    }

    #[test]
    fn the_cache_of_an_ended_session_counts_as_room_but_not_another_of_its_length() {
        let mut peer = peer();
        ms(&mut peer, vec![job(0, [0, 2], 0, 999), job(1, [1, 3], 0, 999), job(2, [2, 3], 0, 500)]).unwrap();
        assert_eq!(peer.room()[..4], [2001, 1002, 1501, 3000]);
        peer.on_session_ended(1000);
        ms(&mut peer, vec![job(1, [1, 3], 999, 1)]).unwrap();
        assert_eq!(peer.room()[..4], [3000, 2000, 1500, 3000]);
    }

    #[test]
    fn twice_the_cache_may_be_saved_and_it_is_counted_five_times_a_second() {
        let mut peer = peer();
        assert!(peer.check_saved(0, || 6000).is_ok());
        assert!(peer.check_saved(199_000_000, || 6001).is_ok());
        assert!(peer.check_saved(200_000_000, || 6001).is_err());
    }

    #[test]
    fn caches_kept_for_blocks_that_were_left_behind_count_too() {
        let mut peer = peer();
        assert!(ms(&mut peer, vec![job(0, [0, 4], 0, 2000), job(1, [4, 8], 0, 1000)]).is_ok());
        assert!(ms(&mut peer, vec![job(1, [4, 8], 1000, 1)]).is_err());
    }
}
