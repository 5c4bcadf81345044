//! Runs batches: rows go to the GPU once, pass all their blocks there, and come back.

use crate::Result;
use crate::attention::Attention;
use crate::block::{Block, Head, Memory};
use crate::geometry::Geometry;
use crate::kernels::Kernels;
use crate::network::Network;
use crate::pages::{Pool, SLAB_BYTES};
use crate::pass::{Buffers, Pass, Scratch, Sizes};
use crate::recurrent::{Recurrent, Run};
use crate::tables::{MOST_GATHERED_BYTES, MOST_SCORE_BYTES, Tables};
use crate::tiling::Tiling;
use rayon::{ThreadPool, ThreadPoolBuilder};
use relay_model::KvFormat;
use relay_model::device::{AttentionConfig, Config, DeviceLane, LayerConfig, Rope};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;

/// The most rows that pass together. More would be no faster, and would take more memory.
pub const PASS_ROWS: usize = 512;
const HEAD_ROWS: usize = 64;

/// A GPU's kernels, KV pages and working memory, for one model.
#[derive(Debug)]
pub struct Engine {
    pub kernels: Arc<Kernels>,
    pools: Vec<(Geometry, Pool)>,
    config: Config,
    pub format: KvFormat,
    /// The lock also keeps two passes' launches apart.
    scratch: Mutex<Scratches>,
    /// For the CPU's share of a pass.
    threads: OnceLock<ThreadPool>,
}

#[derive(Debug, Default)]
struct Scratches {
    rows: Scratch,
    /// For each kind of attention in a pass.
    tables: Vec<Scratch>,
    /// For an expert that is streamed.
    spare: Scratch,
}

/// Blocks of one kind share their [`Tables`].
type Kind<'a> = (Geometry, &'a Rope);

/// The rows of one lane that are in a pass.
struct Share {
    lane: usize,
    floats: Range<usize>,
}

impl Engine {
    pub fn new(kernels: Arc<Kernels>, config: Config, format: KvFormat) -> Engine {
        let pool = |geometry: Geometry| (geometry, Pool::new(kernels.gpu.clone(), geometry.page_bytes()));
        let pools = Geometry::all(&config, format).into_iter().map(pool).collect();
        Engine { kernels, pools, config, format, scratch: Mutex::default(), threads: OnceLock::new() }
    }

    pub fn pool(&self, geometry: Geometry) -> &Pool {
        &self.pools.iter().find(|(known, _)| *known == geometry).expect("the model has such heads").1
    }

    pub fn pages_in_use(&self) -> usize {
        self.pools.iter().map(|(_, pool)| pool.pages_in_use()).sum()
    }

    /// Passes every lane through all `blocks`.
    pub fn forward(
        &self,
        blocks: &[&Block],
        lanes: &mut [DeviceLane<'_>],
        tiling: Option<Tiling>,
    ) -> Result<()> {
        let most_floats = PASS_ROWS * self.config.width;
        let (mut shares, mut room) = (Vec::new(), most_floats);
        for lane in 0..lanes.len() {
            let (mut start, end) = (0, lanes[lane].rows.len());
            while start < end {
                let count = room.min(end - start);
                shares.push(Share { lane, floats: start..start + count });
                (start, room) = (start + count, room - count);
                if room == 0 {
                    self.pass(blocks, lanes, &std::mem::take(&mut shares), tiling)?;
                    room = most_floats;
                }
            }
        }
        if shares.is_empty() { Ok(()) } else { self.pass(blocks, lanes, &shares, tiling) }
    }

    /// From `[rows][width]` to `[rows][vocabulary]`.
    pub fn logits(&self, head: &Head, rows: &[f32], tiling: Option<Tiling>) -> Result<Vec<f32>> {
        let Config { width, vocabulary, .. } = self.config;
        let mut logits = vec![0.0; rows.len() / width * vocabulary];
        for (rows, logits) in rows.chunks(HEAD_ROWS * width).zip(logits.chunks_mut(HEAD_ROWS * vocabulary)) {
            let scratch = &mut self.scratch.lock().expect("nothing panics under this lock").rows;
            let pass = self.begin(scratch, head_sizes(&self.config, rows.len() / width), rows, tiling)?;
            head.apply(&pass)?;
            self.kernels.gpu.read(pass.buffers.product, logits)?;
        }
        Ok(logits)
    }

    fn pass(
        &self,
        blocks: &[&Block],
        lanes: &mut [DeviceLane<'_>],
        shares: &[Share],
        tiling: Option<Tiling>,
    ) -> Result<()> {
        let scratch = &mut *self.scratch.lock().expect("nothing panics under this lock");
        let mut rows =
            Vec::from_iter(shares.iter().map(|share| &lanes[share.lane].rows[share.floats.clone()])).concat();
        let positions = Vec::from_iter(shares.iter().map(|share| {
            let start = lanes[share.lane].caches[0].positions;
            start..start + (share.floats.len() / self.config.width) as u32
        }));
        // Each kind's pages, block by block. For each block that has any: its kind, and its number among that kind's blocks.
        let (mut kinds, mut numbers) = (Vec::<(Kind<'_>, Vec<u64>, usize)>::new(), Vec::new());
        for (index, block) in blocks.iter().enumerate() {
            let mut caches = shares.iter().map(|share| &lanes[share.lane].caches[index]).zip(&positions);
            assert!(
                caches.all(|(cache, it)| cache.positions == it.start),
                "a lane's caches hold the same positions"
            );
            let Some(kind) = kind_of(&self.config, &block.config.attention, self.format) else {
                numbers.push(None);
                continue;
            };
            let at = kinds.iter().position(|known| known.0 == kind).unwrap_or_else(|| {
                kinds.push((kind, Vec::new(), 0));
                kinds.len() - 1
            });
            let (_, pages, count) = &mut kinds[at];
            numbers.push(Some((at, std::mem::replace(count, *count + 1))));
            for (share, positions) in shares.iter().zip(&positions) {
                let cache = &mut *lanes[share.lane].caches[index];
                self.pool(kind.0).extend(cache, positions.len() as u32)?;
                pages.extend(cache.pages.iter().map(|page| page.address()));
            }
        }

        let sizes = sizes(
            &self.config,
            self.format,
            blocks.iter().map(|block| &block.config),
            rows.len() / self.config.width,
            tiling,
        );
        let pass = self.begin(&mut scratch.rows, sizes, &rows, tiling)?;
        scratch.tables.resize_with(kinds.len().max(scratch.tables.len()), Scratch::default);
        let tables = kinds.iter().zip(&mut scratch.tables);
        let tables =
            tables.map(|((kind, pages, _), scratch)| Tables::new(&pass, scratch, *kind, &positions, pages));
        let tables = tables.collect::<Result<Vec<_>>>()?;
        let apply = || {
            blocks.iter().zip(numbers).enumerate().try_for_each(|(index, (block, number))| {
                let memory = match number {
                    Some((kind, number)) => Memory::Pages(&tables[kind], number),
                    None => Memory::States(runs(lanes, shares, index, self.config.width)),
                };
                block.apply(&pass, memory, &mut scratch.spare)
            })
        };
        if blocks.iter().any(|block| block.needs_cpu()) {
            self.on_own_threads(apply)?
        } else {
            apply()?
        }
        self.kernels.gpu.read(pass.buffers.residual, &mut rows)?;

        let mut outputs = &rows[..];
        for Share { lane, floats } in shares {
            lanes[*lane].rows[floats.clone()]
                .copy_from_slice(outputs.split_off(..floats.len()).expect("it fits"));
        }
        Ok(())
    }

    /// A thread of rayon's takes up other work while it waits for its helpers. On the process's threads that could be another pass,
    /// which would wait for this one's lock for ever. So these threads get no other work, and the caller waits without taking any.
    pub fn on_own_threads(&self, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        let start = || ThreadPoolBuilder::new().num_threads(rayon::current_num_threads()).build();
        let threads = self.threads.get_or_init(|| start().expect("threads can be started"));
        thread::scope(|scope| scope.spawn(|| threads.install(work)).join()).expect("a pass does not panic")
    }

    /// Makes `rows` the residual of a new pass.
    fn begin(
        &self,
        scratch: &mut Scratch,
        sizes: Sizes,
        rows: &[f32],
        tiling: Option<Tiling>,
    ) -> Result<Pass<'_>> {
        let (kernels, width) = (&*self.kernels, self.config.width);
        let [residual, update, floats, rounded, product, aside, routing] =
            scratch.divide(&kernels.gpu, sizes.each())?;
        kernels.gpu.write(residual, rows)?;
        let buffers = Buffers { residual, update, floats, rounded, product, aside, routing };
        Ok(Pass {
            kernels,
            buffers,
            rows: rows.len() / width,
            width,
            epsilon: self.config.norm_epsilon,
            tiling,
        })
    }
}

/// For each share, its rows in the pass and its cache of block number `index`.
fn runs<'a>(lanes: &'a mut [DeviceLane<'_>], shares: &[Share], index: usize, width: usize) -> Vec<Run<'a>> {
    let (mut lanes, mut end) = (lanes.iter_mut().enumerate(), 0);
    Vec::from_iter(shares.iter().map(|share| {
        let (_, lane) =
            lanes.find(|(lane, _)| *lane == share.lane).expect("shares are in their lanes' order");
        end += share.floats.len() / width;
        (end - share.floats.len() / width..end, &mut *lane.caches[index])
    }))
}

fn kind_of<'a>(config: &'a Config, attention: &AttentionConfig, format: KvFormat) -> Option<Kind<'a>> {
    Some((Geometry::of(attention, format)?, config.rope_of(attention)))
}

/// The most memory that an engine takes, beside weights and the KV pages in use.
pub fn working_bytes(config: &Config, format: KvFormat) -> usize {
    let of_blocks = sizes(config, format, config.layers.iter(), PASS_ROWS, None);
    let [of_blocks, of_head] =
        [of_blocks, head_sizes(config, HEAD_ROWS)].map(|sizes| sizes.each().iter().sum::<usize>());
    let of_tables = |geometry: &Geometry| {
        let attended = geometry.attended_width() * size_of::<f32>();
        let of_row = attended + if geometry.has_integers { geometry.integer_row_bytes() } else { attended };
        MOST_SCORE_BYTES + geometry.indexer.map_or(0, |_| MOST_GATHERED_BYTES) + PASS_ROWS * of_row
    };
    let geometries = Geometry::all(config, format);
    let mut kinds = Vec::new();
    for kind in config.layers.iter().filter_map(|layer| kind_of(config, &layer.attention, format)) {
        if !kinds.contains(&kind) {
            kinds.push(kind);
        }
    }
    let of_attention = kinds.len() * geometries.iter().map(of_tables).max().unwrap_or(0);
    Scratch::allocated(of_blocks.max(of_head) + of_attention) + geometries.len() * SLAB_BYTES
}

fn sizes<'a>(
    config: &Config,
    format: KvFormat,
    layers: impl Iterator<Item = &'a LayerConfig>,
    rows: usize,
    tiling: Option<Tiling>,
) -> Sizes {
    let width = config.width;
    layers.fold(Sizes::of_residual(rows, width), |sizes, layer| {
        let sizes = match layer.attention.projection.recurrent() {
            Some(recurrent) => Recurrent::sizes(recurrent, layer.attention.heads, sizes, rows, width),
            None => Attention::sizes(&layer.attention, format, sizes, rows, width),
        };
        Network::sizes(layer.feed_forward, sizes, rows, width, tiling)
    })
}

fn head_sizes(config: &Config, rows: usize) -> Sizes {
    Sizes::of_residual(rows, config.width).with_layer(rows, config.width, config.vocabulary)
}
