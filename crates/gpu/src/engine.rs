//! Runs batches: rows go to the GPU once, pass all their blocks there, and come back.

use crate::Result;
use crate::attention::Attention;
use crate::block::{Block, Head};
use crate::geometry::Geometry;
use crate::kernels::Kernels;
use crate::network::Network;
use crate::pages::{Pool, SLAB_BYTES};
use crate::pass::{Buffers, Pass, Scratch, Sizes};
use crate::tables::{MOST_GATHERED_BYTES, MOST_SCORE_BYTES, Tables};
use crate::tiling::Tiling;
use relay_model::KvFormat;
use relay_model::device::{Config, DeviceLane, LayerConfig};
use std::ops::Range;
use std::sync::{Arc, Mutex};

/// The most rows that pass together. More would be no faster, and would take more memory.
pub const PASS_ROWS: usize = 512;
const HEAD_ROWS: usize = 64;

/// A GPU's kernels, KV pages and working memory, for one model.
#[derive(Debug)]
pub struct Engine {
    pub kernels: Arc<Kernels>,
    pub pool: Pool,
    config: Config,
    pub format: KvFormat,
    pub geometry: Geometry,
    /// For rows, and for attention. The lock also keeps two passes' launches apart.
    scratch: Mutex<[Scratch; 2]>,
}

/// The rows of one lane that are in a pass.
struct Share {
    lane: usize,
    floats: Range<usize>,
}

impl Engine {
    pub fn new(kernels: Arc<Kernels>, config: Config, format: KvFormat) -> Engine {
        let geometry = geometry_of(&config, format);
        let pool = Pool::new(kernels.gpu.clone(), geometry.page_bytes());
        Engine { kernels, pool, config, format, geometry, scratch: Mutex::default() }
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
            let [scratch, _] = &mut *self.scratch.lock().expect("nothing panics under this lock");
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
        let [scratch, attention_scratch] = &mut *self.scratch.lock().expect("nothing panics under this lock");
        let mut rows =
            Vec::from_iter(shares.iter().map(|share| &lanes[share.lane].rows[share.floats.clone()])).concat();
        let positions = Vec::from_iter(shares.iter().map(|share| {
            let start = lanes[share.lane].caches[0].positions;
            start..start + (share.floats.len() / self.config.width) as u32
        }));
        let mut pages = Vec::new();
        for block in 0..blocks.len() {
            for (share, positions) in shares.iter().zip(&positions) {
                let cache = &mut *lanes[share.lane].caches[block];
                assert_eq!(cache.positions, positions.start, "a lane's caches hold the same positions");
                self.pool.extend(cache, positions.len() as u32)?;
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
        let pass = self.begin(scratch, sizes, &rows, tiling)?;
        let tables =
            Tables::new(&pass, attention_scratch, (&self.config, self.geometry), &positions, &pages)?;
        blocks.iter().enumerate().try_for_each(|(index, block)| block.apply(&pass, &tables, index))?;
        self.kernels.gpu.read(pass.buffers.residual, &mut rows)?;

        let mut outputs = &rows[..];
        for Share { lane, floats } in shares {
            lanes[*lane].rows[floats.clone()]
                .copy_from_slice(outputs.split_off(..floats.len()).expect("it fits"));
        }
        Ok(())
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
        let [residual, floats, rounded, product, aside, routing] =
            scratch.divide(&kernels.gpu, sizes.each())?;
        kernels.gpu.write(residual, rows)?;
        let buffers = Buffers { residual, floats, rounded, product, aside, routing };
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

/// The most memory that an engine takes, beside weights and the KV pages in use.
pub fn working_bytes(config: &Config, format: KvFormat) -> usize {
    let geometry = geometry_of(config, format);
    let of_blocks = sizes(config, format, config.layers.iter(), PASS_ROWS, None);
    let [of_blocks, of_head] =
        [of_blocks, head_sizes(config, HEAD_ROWS)].map(|sizes| sizes.each().iter().sum::<usize>());
    let attended = geometry.attended_width() * size_of::<f32>();
    let of_row = attended + if geometry.has_integers { geometry.integer_row_bytes() } else { attended };
    let of_attention =
        MOST_SCORE_BYTES + geometry.indexer.map_or(0, |_| MOST_GATHERED_BYTES) + PASS_ROWS * of_row;
    Scratch::allocated(of_blocks.max(of_head) + of_attention) + SLAB_BYTES
}

/// Where attention is of another kind, only the head comes to a GPU.
pub fn geometry_of(config: &Config, format: KvFormat) -> Geometry {
    Geometry::of(&config.layers[0].attention, format).unwrap_or_default()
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
        Network::sizes(
            layer.feed_forward,
            Attention::sizes(&layer.attention, format, sizes, rows, width),
            rows,
            width,
            tiling,
        )
    })
}

fn head_sizes(config: &Config, rows: usize) -> Sizes {
    Sizes::of_residual(rows, config.width).with_layer(rows, config.width, config.vocabulary)
}
