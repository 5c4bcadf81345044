//! Sparse attention's indexer, which chooses the positions that a row attends to.

use crate::Result;
use crate::arguments::{AppendArgs, Finish, Heads, SparseArgs};
use crate::driver::{Buffer, Gpu};
use crate::geometry::Geometry;
use crate::kernels::Module;
use crate::linear::{Inputs, Linear};
use crate::pass::{Pass, Sizes, Strided};
use relay_model::PAGE_POSITIONS;
use relay_model::device::{IndexerConfig, LatentConfig, Pairing, Source};
use std::ops::Range;

#[derive(Debug)]
pub struct Indexer {
    config: IndexerConfig,
    /// The attention's.
    geometry: Geometry,
    query: Linear,
    key: Linear,
    weights: Linear,
    key_norm: Buffer,
    key_bias: Buffer,
}

impl Indexer {
    pub fn load(
        gpu: &Gpu,
        config: IndexerConfig,
        geometry: Geometry,
        source: &dyn Source,
    ) -> Result<Indexer> {
        let linear = |stem| Linear::load(gpu, source, &[stem]);
        Ok(Indexer {
            config,
            geometry,
            query: linear("indexer.attn_q_b")?,
            key: linear("indexer.attn_k")?,
            weights: linear("indexer.proj")?,
            key_norm: gpu.upload(&source.vector("indexer.k_norm"))?,
            key_bias: gpu.upload(&source.bias("indexer.k_norm"))?,
        })
    }

    /// With room aside for its queries, keys and weights, after the attention's.
    pub fn sizes(config: IndexerConfig, geometry: Geometry, sizes: Sizes, rows: usize) -> Sizes {
        sizes.with_aside(
            rows * (geometry.projected_width() + (config.heads + 1) * config.head_width + config.heads),
        )
    }

    /// Makes keys and weights of the prepared rows, which are the block's normed inputs.
    pub fn project_keys(&self, pass: &Pass<'_>) -> Result<()> {
        let (heads, weights) = self.aside(pass);
        self.key.apply_strided(pass, Inputs::Rows, heads.skip(self.query.outputs()), Finish::Store)?;
        self.weights.apply(pass, Inputs::Rows, weights, Finish::Store)
    }

    /// Makes queries of the prepared rows, which have passed the attention's bottleneck.
    pub fn project_queries(&self, pass: &Pass<'_>) -> Result<()> {
        self.query.apply_strided(pass, Inputs::Rows, self.aside(pass).0, Finish::Store)
    }

    /// Norms, turns and caches what it has projected. `latents` are the arguments with which the attention has done so.
    pub fn append(&self, pass: &Pass<'_>, latents: &AppendArgs) -> Result<()> {
        let sparse = self.arguments(pass, latents, SparseArgs::default());
        pass.kernels.launch(Module::Sparse, "centre", [pass.rows, 1, 1], &sparse)?;
        let argument = AppendArgs {
            heads: sparse.heads,
            key_norm: self.key_norm.address,
            key_bias: self.key_bias.address,
            epsilon: LatentConfig::EPSILON,
            rotary: 0,
            first_turned: 0,
            pairs_are_halves: (self.config.pairing == Pairing::Halves).into(),
            ..*latents
        };
        pass.kernels.launch(Module::Attention, "append", [pass.rows, self.config.heads + 1, 1], &argument)
    }

    /// Gathers the chosen latents of some `rows`, into the memory that `room` names.
    pub fn gather(
        &self,
        pass: &Pass<'_>,
        latents: &AppendArgs,
        room: SparseArgs,
        rows: &Range<usize>,
    ) -> Result<()> {
        let argument = SparseArgs { first_row: rows.start as u32, ..self.arguments(pass, latents, room) };
        let launch = |name, y| pass.kernels.launch(Module::Sparse, name, [rows.len(), y, 1], &argument);
        launch("index_scores", (room.most_pages as usize).div_ceil(4))?;
        launch("choose", 1)?;
        launch(
            if self.geometry.has_integers { "gather_integers" } else { "gather" },
            self.config.chosen.div_ceil(PAGE_POSITIONS as usize),
        )
    }

    fn arguments(&self, pass: &Pass<'_>, latents: &AppendArgs, room: SparseArgs) -> SparseArgs {
        let (projected, weights) = self.aside(pass);
        let heads = Heads {
            projected: projected.address,
            heads: self.config.heads as u32,
            key_width: self.config.head_width as u32,
            first_key: (self.geometry.attended_page_bytes() / size_of::<u16>()) as u32,
            ..latents.heads
        };
        let AppendArgs { residual, rows, width, .. } = *latents;
        SparseArgs { heads, weights, residual, rows, width, chosen: self.config.chosen as u32, ..room }
    }

    /// Each row's query heads and key, and the address of `[rows][heads]` of weights.
    fn aside(&self, pass: &Pass<'_>) -> (Strided, u64) {
        let heads = Strided::of_heads(pass.buffers.aside, self.config.heads + 1, self.config.head_width)
            .skip(pass.rows * self.geometry.projected_width());
        (heads, heads.skip(pass.rows * heads.stride).address)
    }
}
