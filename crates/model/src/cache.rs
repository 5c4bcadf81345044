//! A session's state in one block.

use crate::decoder::{RecurrentCache, SummaryCache, Trail};
use crate::hashed::RunningHash;
use crate::page::DeviceCache;
use crate::{NotFinite, PAGE_POSITIONS, Recurrence};
use relay_kernels::KvCache;
use smallvec::SmallVec;

/// What one block remembers of one session.
#[derive(Clone, Debug)]
pub struct Cache {
    memory: Memory,
    /// The first position whose output was not finite.
    spoilt_from: Option<u32>,
    extras: Option<Box<Extras>>,
}

/// What few blocks remember beside their `Memory`.
#[derive(Clone, Debug, Default)]
struct Extras {
    summaries: Vec<SummaryCache>,
    trails: Vec<Trail>,
}

#[derive(Clone, Debug)]
pub(crate) enum Memory {
    /// For each key-value head.
    Decoder(SmallVec<[KvCache; 1]>),
    Recurrent(Box<RecurrentCache>),
    Hashed(RunningHash),
    Device(DeviceCache),
}

/// One session's share of a batch.
#[derive(Debug)]
pub struct Lane<'a> {
    /// The session's cache for this block.
    pub cache: &'a mut Cache,
    /// The inputs that follow those in the cache, replaced by their outputs. Each has its [shape](crate::ModelInfo::input).
    pub rows: &'a mut Vec<f32>,
}

impl Lane<'_> {
    /// Later positions attend to a spoilt one, but the KV cache holds no NaN to tell them so.
    #[inline]
    pub(crate) fn spread_nan(&mut self, length: usize) {
        if self.cache.spoilt_from.is_none() && NotFinite::check(self.rows).is_ok() {
            return;
        }
        let start = self.cache.positions() - (self.rows.len() / length) as u32;
        for (position, row) in (start..).zip(self.rows.chunks_exact_mut(length)) {
            if self.cache.spoilt_from.is_some() || NotFinite::check(row).is_err() {
                self.cache.spoilt_from.get_or_insert(position);
                row.fill(f32::NAN);
            }
        }
    }
}

impl Cache {
    pub(crate) fn new(memory: Memory) -> Cache {
        Cache { memory, spoilt_from: None, extras: None }
    }

    pub(crate) fn with_summaries(self, summaries: Vec<SummaryCache>) -> Cache {
        Cache {
            extras: (!summaries.is_empty()).then(|| Extras { summaries, ..Extras::default() }.into()),
            ..self
        }
    }

    /// How many positions it holds, which is also the position of the next row.
    #[inline]
    pub fn positions(&self) -> u32 {
        match &self.memory {
            Memory::Decoder(heads) => heads[0].positions() as u32,
            Memory::Recurrent(cache) => cache.positions() as u32,
            Memory::Hashed(hash) => hash.positions,
            Memory::Device(cache) => cache.positions,
        }
    }

    /// Forgets all from position `positions` on, as if it had never come. It computes and copies nothing, and leaves
    /// every clone as it was.
    ///
    /// Keys and values can be cut anywhere, under a sliding window too. A block that keeps a running state instead
    /// must be able to return to two kinds of position, and callers ask for no others:
    ///
    /// - a multiple of [`PAGE_POSITIONS`], to reuse a prefix. In a recurrent block, only one that [`Recurrence::cut`] gives;
    /// - one at most [`ROLLBACK_POSITIONS`](crate::ROLLBACK_POSITIONS) before the furthest that the cache has reached, to
    ///   take drafts back. After a cut that went further, the count begins anew, and what lies before that cut is out of reach.
    ///
    /// # Panics
    /// May, for any other position that it holds.
    #[inline]
    pub fn truncate(&mut self, positions: u32) {
        if self.positions() > positions {
            self.spoilt_from.take_if(|first| *first >= positions);
            match &mut self.memory {
                Memory::Decoder(heads) => heads.iter_mut().for_each(|head| head.truncate(positions as usize)),
                Memory::Recurrent(cache) => cache.truncate(positions as usize),
                Memory::Hashed(hash) => hash.truncate(positions),
                Memory::Device(cache) => cache.truncate(positions),
            }
            if let Some(extras) = &mut self.extras {
                extras.summaries.iter_mut().for_each(|cache| cache.truncate(positions as usize));
                extras.trails.iter_mut().for_each(|trail| trail.truncate(positions as usize));
            }
        }
    }

    /// The last position up to `wanted` to which it can be cut back for a prefix.
    pub fn cut(&self, wanted: u32) -> u32 {
        match self.memory {
            Memory::Recurrent(_) | Memory::Device(DeviceCache { state: Some(_), .. }) => {
                Recurrence::cut(wanted, self.positions())
            }
            _ => wanted - wanted % PAGE_POSITIONS,
        }
    }

    pub(crate) fn for_device() -> Cache {
        Cache::new(Memory::Device(DeviceCache::default()))
    }

    pub(crate) fn on_device(&mut self) -> &mut DeviceCache {
        let Memory::Device(cache) = &mut self.memory else { panic!("the cache is a CPU's") };
        cache
    }

    pub(crate) fn is_spoilt(&self) -> bool {
        self.spoilt_from.is_some()
    }

    /// The KV cache of each key-value head.
    pub(crate) fn kv_heads(&self) -> &[KvCache] {
        let Memory::Decoder(heads) = &self.memory else { panic!("the cache is another model's") };
        heads
    }

    pub(crate) fn kv_heads_mut(&mut self) -> &mut [KvCache] {
        let Memory::Decoder(heads) = &mut self.memory else { panic!("the cache is another model's") };
        heads
    }

    pub(crate) fn summaries(&self) -> &[SummaryCache] {
        self.extras.as_ref().map_or(&[], |extras| &extras.summaries)
    }

    pub(crate) fn summaries_mut(&mut self) -> &mut [SummaryCache] {
        self.extras.as_mut().map_or(&mut [], |extras| &mut extras.summaries)
    }

    /// One of the few that a block has, for n-grams or convolutions.
    pub(crate) fn trail(&mut self, index: usize) -> &mut Trail {
        let trails = &mut self.extras.get_or_insert_default().trails;
        trails.resize(trails.len().max(index + 1), Trail::default());
        &mut trails[index]
    }

    pub(crate) fn recurrent(&mut self) -> &mut RecurrentCache {
        let Memory::Recurrent(cache) = &mut self.memory else { panic!("the cache is another model's") };
        cache
    }

    #[inline]
    pub(crate) fn running_hash(&mut self) -> &mut RunningHash {
        let Memory::Hashed(hash) = &mut self.memory else { panic!("the cache is another model's") };
        hash
    }
}
