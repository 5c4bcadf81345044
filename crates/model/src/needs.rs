//! What a model needs of a machine, found without any of its weights.

use crate::checkpoint::PartWeights;
use crate::decoder::{Config, LayerConfig, Tensor};
use crate::device::{DeviceCache, DeviceLane};
use crate::model::Origin;
use crate::{Block, KvFormat, Lane, Model, ModelError, Part, Recurrence, RowShape, random};
use relay_kernels::Format;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Blocks beyond these bytes are not timed: by then they have left the CPU's caches between turns.
const TIMED_BYTES: u64 = 96 << 20;
/// The larger of the two batches that are timed.
const BATCH: u32 = 8;
const PREFILL_ROWS: u32 = 128;
/// On a device, where up to eight rows take as long as one.
const DEVICE_BATCH: u32 = 64;
const ROUNDS: usize = 5;

/// Bytes of memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Footprint {
    /// For the weights of the largest block.
    pub block: u64,
    /// For the embedding and the head.
    pub ends: u64,
    /// For each block's cache.
    pub caches: Vec<CacheCost>,
    /// For one position's activation at the largest boundary, as a node saves it.
    pub activation: u64,
}

/// The memory that one block's cache takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheCost {
    /// So many bytes for each position.
    Position(u64),
    /// A state for each session, and further ones now and then.
    Recurrent(Recurrence),
}

impl CacheCost {
    /// For all the sessions of a cache of `capacity` positions, whose pages have room for `allocated`.
    pub fn bytes(self, capacity: u32, allocated: u64) -> u64 {
        match self {
            CacheCost::Position(bytes) => allocated * bytes,
            CacheCost::Recurrent(recurrence) => recurrence.cache_bytes(capacity),
        }
    }

    pub(crate) fn of_blocks(config: &Config, format: KvFormat) -> impl Iterator<Item = CacheCost> {
        (0..config.blocks()).zip(&config.layers).map(move |(index, layer)| {
            match (layer.attention.cache_cost(config.width, format), config.streams().zip(config.ngrams())) {
                (CacheCost::Recurrent(own), Some((streams, ngrams))) if ngrams.block == index => {
                    CacheCost::Recurrent(ngrams.add_to(own, streams.count, config.width))
                }
                (cost, _) => cost,
            }
        })
    }

    pub(crate) fn recurrence(self) -> Option<Recurrence> {
        if let CacheCost::Recurrent(recurrence) = self { Some(recurrence) } else { None }
    }
}

impl Footprint {
    /// A volunteer takes a block only if it comes with this much KV cache: room for a few long sessions.
    pub const USEFUL_POSITIONS: u32 = 16_384;

    /// The same for a model with this `context`, where one session cannot be that long.
    pub fn useful_positions(context: u32) -> u32 {
        Footprint::USEFUL_POSITIONS.min(context)
    }

    /// What holding one more block of such a model takes on average, with a useful KV cache.
    pub fn held_block(&self, context: u32) -> u64 {
        self.block + self.all_caches(Footprint::useful_positions(context)) / self.caches.len() as u64
    }

    /// The most that one position takes in a block that has keys and values.
    pub fn position(&self) -> u64 {
        let bytes = |cost: &CacheCost| if let CacheCost::Position(bytes) = *cost { bytes } else { 0 };
        self.caches.iter().map(bytes).max().unwrap_or(0)
    }

    /// For a cache of so many positions in every block, if its pages are full.
    pub fn all_caches(&self, positions: u32) -> u64 {
        self.caches.iter().map(|cost| cost.bytes(positions, positions.into())).sum()
    }
}

/// The time that a batch takes to pass one block.
#[derive(Clone, Copy, Debug)]
pub struct Speed {
    /// For the batch, however small.
    pub step: Duration,
    /// For each position in it.
    pub position: Duration,
}

impl Speed {
    /// From the median times of one position, and of `batch`.
    fn of(batch: u32, time: impl Fn(u32) -> Result<Duration, ModelError>) -> Result<Speed, ModelError> {
        let (alone, together) = (median_of(1, &time)?, median_of(batch, &time)?);
        let position = (together.saturating_sub(alone) / (batch - 1)).min(alone);
        Ok(Speed { step: alone - position, position })
    }
}

impl Model {
    /// The memory that its pieces take.
    pub fn footprint(&self) -> Footprint {
        // Sessions are charged as in the largest recurrent block, so each such block has the memory of that one.
        let charged = |cost: CacheCost| {
            cost.recurrence().and(self.info().recurrence).map_or(cost, CacheCost::Recurrent)
        };
        let caches = |config| CacheCost::of_blocks(config, self.kv_format()).map(charged).collect();
        let activation = (self.info().longest_row() * size_of::<f32>()) as u64;
        match &self.origin {
            Origin::Hashed => {
                let caches = vec![CacheCost::Position(0); self.info().blocks.into()];
                Footprint { block: 1, ends: 0, caches, activation }
            }
            Origin::Seeded(config) => {
                let bytes = |tensors: Vec<Tensor>| {
                    tensors
                        .iter()
                        .map(|tensor| Format::F32.packed_bytes(tensor.weights()) as u64)
                        .sum::<u64>()
                };
                Footprint {
                    block: bytes(config.layer_tensors(0)),
                    ends: bytes(config.embedding_tensors()) + bytes(config.head_tensors()),
                    caches: caches(config),
                    activation,
                }
            }
            Origin::Checkpoint(checkpoint) => {
                let manifest = &checkpoint.manifest;
                Footprint {
                    block: manifest.memory(Part::Block(self.largest_block())),
                    ends: manifest.memory(Part::Embedding) + manifest.memory(Part::Ends),
                    caches: caches(&manifest.config),
                    activation,
                }
            }
        }
    }

    /// How many blocks' weights the output head is worth, counting only the experts that one row passes. The heads of the
    /// built-in models take microseconds, and count as none.
    pub fn head_blocks(&self) -> f32 {
        let Some(manifest) = self.checkpoint().map(|checkpoint| &checkpoint.manifest) else { return 0.0 };
        let config = &manifest.config;
        let read_bytes = |(index, layer): (u16, &LayerConfig)| {
            let tensors = manifest.tensors(Part::Block(index));
            tensors
                .map(|(tensor, encoding)| layer.share_read(&tensor) * encoding.loaded_bytes(&tensor) as f32)
                .sum::<f32>()
        };
        let head = manifest.memory(if config.tied_head { Part::Embedding } else { Part::Ends });
        head as f32 * f32::from(config.blocks())
            / (0..config.blocks()).zip(&config.layers).map(read_bytes).sum::<f32>()
    }

    fn largest_block(&self) -> u16 {
        self.largest_of(0..self.info().blocks).expect("it has blocks")
    }

    fn largest_of(&self, blocks: impl Iterator<Item = u16>) -> Option<u16> {
        blocks.max_by_key(|&index| self.checkpoint().map(|it| it.manifest.memory(Part::Block(index))))
    }

    /// Times this machine as a holder of `blocks` blocks, at the start of a session. Zeros stand in for a
    /// checkpoint's weights, since they take as long and need not be fetched first.
    ///
    /// If the model's device takes only some blocks, it is the mean over all.
    pub fn measure(&self, blocks: u16) -> Result<Speed, ModelError> {
        let of_each = self.divided().map(|(index, share)| {
            let Speed { step, position } = if self.is_split(index) {
                // A second turn of the same block would find its experts in the CPU's cache.
                Speed::of(BATCH, self.device_timer(index, 1)?)?
            } else if self.device_of(index).is_some() {
                Speed::of(DEVICE_BATCH, self.device_timer(index, (f32::from(blocks) * share).ceil() as u16)?)?
            } else {
                let timed = u64::from(blocks).min(TIMED_BYTES / self.footprint().block).max(1) as u32;
                let blocks: Vec<Block> = (0..timed).map(|_| self.block_without_files(index)).collect();
                Speed::of(BATCH, |batch| {
                    Ok(self.on_threads(|| time_step(&blocks, self.info().input(index), batch)) / timed)
                })?
            };
            Ok([step, position].map(|time| time.mul_f32(share)))
        });
        let of_each = of_each.collect::<Result<Vec<_>, ModelError>>()?;
        let [step, position] = [0, 1].map(|which| of_each.iter().map(|times| times[which]).sum());
        Ok(Speed { step, position })
    }

    fn is_split(&self, block: u16) -> bool {
        self.device_of(block).is_some_and(|device| device.splits(block))
    }

    /// For the blocks on the CPU, on the device and on both, if there are any: the largest of those, and their share of all.
    fn divided(&self) -> impl Iterator<Item = (u16, f32)> {
        [(false, false), (true, false), (true, true)].into_iter().filter_map(move |kind| {
            let all = self.info().blocks;
            let blocks = (0..all).filter(|&it| (self.device_of(it).is_some(), self.is_split(it)) == kind);
            Some((self.largest_of(blocks.clone())?, blocks.count() as f32 / f32::from(all)))
        })
    }

    /// Gives the time that so many rows take in each of `blocks` blocks. Block `index` stands for all, so that a call's own
    /// cost is shared among as many as it will be.
    fn device_timer(
        &self,
        index: u16,
        blocks: u16,
    ) -> Result<impl Fn(u32) -> Result<Duration, ModelError>, ModelError> {
        let (device, checkpoint) = self.device().zip(self.checkpoint()).expect("it takes the block");
        let block = device.load_block(index, &PartWeights::blank(checkpoint, Part::Block(index)))?;
        Ok(move |rows: u32| {
            let mut caches = vec![DeviceCache::default(); blocks.into()];
            let (rows, start) = (&mut fresh_rows(self.info().input(index), rows), Instant::now());
            let lane = DeviceLane { caches: caches.iter_mut().collect(), rows };
            self.on_threads(|| device.forward(&vec![&block; blocks.into()], &mut [lane]))?;
            Ok(start.elapsed() / u32::from(blocks))
        })
    }

    /// Times one position of a prompt through one block, likewise.
    pub fn measure_prefill(&self) -> Result<Duration, ModelError> {
        self.divided().map(|(index, share)| Ok(self.time_prefill(index)?.mul_f32(share))).sum()
    }

    fn time_prefill(&self, index: u16) -> Result<Duration, ModelError> {
        if self.device_of(index).is_some() {
            return Ok(median_of(PREFILL_ROWS, &self.device_timer(index, 1)?)? / PREFILL_ROWS);
        }
        let block = self.block_without_files(index);
        let time = |rows: u32| {
            let (mut cache, mut rows) = (block.new_cache(), fresh_rows(self.info().input(index), rows));
            let start = Instant::now();
            self.on_threads(|| block.forward(&mut [Lane { cache: &mut cache, rows: &mut rows }]));
            Ok(start.elapsed())
        };
        Ok(median_of(PREFILL_ROWS, &time)? / PREFILL_ROWS)
    }
}

/// Times a decode step of `batch` sessions through each of `blocks`, which all take rows of the shape `input`.
fn time_step(blocks: &[Block], input: RowShape, batch: u32) -> Duration {
    let pass = |block: &Block, caches: &mut Vec<_>, mut rows: Vec<Vec<f32>>| {
        block.forward(&mut Vec::from_iter(
            caches.iter_mut().zip(&mut rows).map(|(cache, rows)| Lane { cache, rows }),
        ));
    };
    let mut caches: Vec<_> = blocks.iter().map(|block| vec![block.new_cache(); batch as usize]).collect();
    // The first position allocates the caches, so only the second is like the rest.
    let [_, second] = [(); 2].map(|()| {
        let (rows, start) = (Vec::from_iter((0..batch).map(|_| fresh_rows(input, 1))), Instant::now());
        blocks.iter().zip(&mut caches).for_each(|(block, caches)| pass(block, caches, rows.clone()));
        start.elapsed()
    });
    second
}

/// Rows that differ from each other and from all earlier ones, and so choose other experts.
fn fresh_rows(shape: RowShape, rows: u32) -> Vec<f32> {
    static DRAWS: AtomicU64 = AtomicU64::new(0);
    let seed = DRAWS.fetch_add(1, Relaxed);
    shape.rows(rows as usize, (0..).map(|index| (2.0 * random::unit(seed, index) - 1.0) as f32))
}

fn median_of(rows: u32, time: &impl Fn(u32) -> Result<Duration, ModelError>) -> Result<Duration, ModelError> {
    let mut times = (0..ROUNDS).map(|_| time(rows)).collect::<Result<Vec<_>, _>>()?;
    times.sort();
    Ok(times[ROUNDS / 2])
}
