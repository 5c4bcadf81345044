//! The weights of a block, and of the head.

use crate::Result;
use crate::arguments::Finish;
use crate::attention::Attention;
use crate::driver::{Buffer, Gpu};
use crate::geometry::Geometry;
use crate::linear::{Inputs, Linear};
use crate::network::Network;
use crate::pass::Pass;
use crate::tables::Tables;
use relay_model::KvFormat;
use relay_model::device::{LayerConfig, Source};

#[derive(Debug)]
pub struct Block {
    pub config: LayerConfig,
    norm: Buffer,
    attention: Attention,
    network: Network,
}

impl Block {
    pub fn load(gpu: &Gpu, config: LayerConfig, format: KvFormat, source: &dyn Source) -> Result<Block> {
        let geometry =
            Geometry::of(&config.attention, format).expect("the plan takes only attention with a geometry");
        Ok(Block {
            config,
            norm: gpu.upload(&source.vector("attn_norm"))?,
            attention: Attention::load(gpu, &config.attention, geometry, source)?,
            network: Network::load(gpu, config.feed_forward, source)?,
        })
    }

    /// Replaces the residual with the block's output. It is the pass's block number `index`.
    pub fn apply(&self, pass: &Pass<'_>, tables: &Tables, index: usize) -> Result<()> {
        pass.normalise(&self.norm, pass.all_rows())?;
        self.attention.apply(pass, tables, index)?;
        self.network.apply(pass)
    }
}

#[derive(Debug)]
pub struct Head {
    norm: Buffer,
    matrix: Linear,
}

impl Head {
    /// `stem` names the matrix in `source`, which may be the embedding's.
    pub fn load(gpu: &Gpu, norm: &[f32], source: &dyn Source, stem: &str) -> Result<Head> {
        Ok(Head { norm: gpu.upload(norm)?, matrix: Linear::load(gpu, source, &[stem])? })
    }

    /// Leaves the residual's logits as the product.
    pub fn apply(&self, pass: &Pass<'_>) -> Result<()> {
        pass.normalise(&self.norm, pass.all_rows())?;
        self.matrix.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)
    }
}
