//! Latent attention's way to queries and keys, and back from what attention gives, as in the CPU's `Latent`.

use crate::Result;
use crate::arguments::Finish;
use crate::driver::{Buffer, Gpu};
use crate::geometry::Geometry;
use crate::indexer::Indexer;
use crate::linear::{Inputs, Linear};
use crate::pass::{Pass, Sizes, Strided};
use relay_model::device::{LatentConfig, Source};

#[derive(Debug)]
pub struct Latent {
    config: LatentConfig,
    geometry: Geometry,
    bottleneck: Option<(Linear, Buffer)>,
    query: Linear,
    compress: Linear,
    latent_norm: Buffer,
    /// These two have a matrix for each head.
    absorb: Linear,
    expand: Linear,
    pub indexer: Option<Indexer>,
}

impl Latent {
    pub fn load(gpu: &Gpu, config: LatentConfig, geometry: Geometry, source: &dyn Source) -> Result<Latent> {
        let linear = |stem| Linear::load(gpu, source, &[stem]);
        let norm = |stem| gpu.upload(&source.vector(stem));
        let (bottleneck, query) = match config.query_rank {
            Some(_) => (Some((linear("attn_q_a")?, norm("attn_q_a_norm")?)), linear("attn_q_b")?),
            None => (None, linear("attn_q")?),
        };
        let (absorb, expand) = config.head_matrices(geometry.heads, source).into_iter().unzip();
        Ok(Latent {
            config,
            geometry,
            bottleneck,
            query,
            compress: linear("attn_kv_a_mqa")?,
            latent_norm: norm("attn_kv_a_norm")?,
            absorb: Linear::of_heads(gpu, absorb)?,
            expand: Linear::of_heads(gpu, expand)?,
            indexer: geometry
                .indexer
                .map(|config| Indexer::load(gpu, config, geometry, source))
                .transpose()?,
        })
    }

    /// With room for all its layers.
    pub fn sizes(config: LatentConfig, geometry: Geometry, sizes: Sizes, rows: usize, width: usize) -> Sizes {
        let (heads, rank) = (geometry.heads, config.query_rank.unwrap_or(width));
        geometry
            .indexer
            .map_or(sizes, |indexer| Indexer::sizes(indexer, geometry, sizes, rows))
            .with_layer(rows, width, rank)
            .with_layer(rows, rank, heads * (config.plain_width + config.rotary_width))
            .with_heads(rows, heads, config.plain_width.max(config.latent_width))
            .with_layer(rows, heads * config.value_width, heads * config.value_width)
            .with_aside(rows * geometry.projected_width())
    }

    /// From the prepared rows to queries and keys, which it leaves aside. Returns where the queries' rotary parts are instead.
    pub fn project(&self, pass: &Pass<'_>) -> Result<Strided> {
        let LatentConfig { latent_width, plain_width, rotary_width, .. } = self.config;
        let Geometry { heads, key_width, .. } = self.geometry;
        let projected = Strided::of_heads(pass.buffers.aside, heads + 1, key_width);
        let keys = projected.skip(heads * key_width);
        self.compress.apply_strided(pass, Inputs::Rows, keys, Finish::Store)?;
        pass.normalise_in_place(&self.latent_norm, LatentConfig::EPSILON, keys, latent_width)?;
        self.indexer.iter().try_for_each(|indexer| indexer.project_keys(pass))?;
        if let Some((narrowing, norm)) = &self.bottleneck {
            narrowing.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)?;
            pass.normalise_product(norm, LatentConfig::EPSILON, narrowing.outputs())?;
        }
        self.indexer.iter().try_for_each(|indexer| indexer.project_queries(pass))?;
        self.query.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)?;
        let queries = Strided::of_heads(pass.buffers.product, heads, plain_width + rotary_width);
        pass.take_heads(queries, heads, plain_width)?;
        self.absorb.apply_strided(pass, Inputs::Heads(heads), projected, Finish::Store)?;
        Ok(queries.skip(plain_width))
    }

    /// Prepares the values that the latents at `attended` stand for.
    pub fn take_values(&self, pass: &Pass<'_>, attended: u64) -> Result<()> {
        let (heads, LatentConfig { latent_width, value_width, .. }) = (self.geometry.heads, self.config);
        pass.take_heads(Strided::of_heads(attended, heads, latent_width), heads, latent_width)?;
        let values = Strided::of_heads(pass.buffers.product, heads, value_width);
        self.expand.apply_strided(pass, Inputs::Heads(heads), values, Finish::Store)?;
        pass.take(values.address, heads * value_width)
    }
}
