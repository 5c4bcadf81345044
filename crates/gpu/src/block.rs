//! The weights of a block, and of the head.

use crate::Result;
use crate::arguments::Finish;
use crate::attention::Attention;
use crate::driver::{Buffer, Gpu};
use crate::geometry::Geometry;
use crate::linear::{Inputs, Linear};
use crate::network::Network;
use crate::pass::{Pass, Scratch};
use crate::recurrent::{Recurrent, Run};
use crate::tables::Tables;
use relay_model::KvFormat;
use relay_model::device::{Config, LayerConfig, OUTPUT_SCALE, Source, UPDATE_NORMS, Updates};

#[derive(Debug)]
pub struct Block {
    pub config: LayerConfig,
    norm: Buffer,
    mixer: Mixer,
    network: Network,
    update_norms: Option<UpdateNorms>,
}

/// What lets a position see earlier ones.
#[derive(Debug)]
enum Mixer {
    Attention(Attention),
    Recurrent(Box<Recurrent>),
}

/// What the results of the mixer and of the network pass, before they are added to the residual.
#[derive(Debug)]
struct UpdateNorms {
    weights: [Buffer; 2],
    epsilon: f32,
    /// Of the block's output.
    gain: f32,
}

/// Where a block finds what it remembers of a pass's sessions.
pub enum Memory<'a> {
    /// With its number among the blocks that share the tables.
    Pages(&'a Tables, usize),
    States(Vec<Run<'a>>),
}

impl Block {
    /// Loads block `index` of a model. If it `is_split`, any experts stay in the machine's memory.
    pub fn load(
        gpu: &Gpu,
        model: &Config,
        index: u16,
        format: KvFormat,
        is_split: bool,
        source: &dyn Source,
    ) -> Result<Block> {
        let (config, vector) = (model.layers[usize::from(index)], |stem| gpu.upload(&source.vector(stem)));
        let normed = |epsilon, gain| {
            let weights = [vector(UPDATE_NORMS[0])?, vector(UPDATE_NORMS[1])?];
            Ok(Some(UpdateNorms { weights, epsilon, gain }))
        };
        Ok(Block {
            config,
            norm: vector("attn_norm")?,
            mixer: match Geometry::of(&config.attention, format) {
                Some(geometry) => {
                    Mixer::Attention(Attention::load(gpu, &config.attention, geometry, source)?)
                }
                None => {
                    Mixer::Recurrent(Recurrent::load(gpu, model, &config.attention, format, source)?.into())
                }
            },
            network: Network::load(gpu, model, config.feed_forward, is_split, source)?,
            update_norms: match model.style.updates {
                Updates::Normed => normed(model.norm_epsilon, 1.0)?,
                Updates::NormedAndScaled => normed(model.norm_epsilon, source.vector(OUTPUT_SCALE)[0])?,
                Updates::NormedWith(epsilon) => normed(epsilon, 1.0)?,
                _ => None,
            },
        })
    }

    /// `None` if it is recurrent.
    pub fn geometry(&self) -> Option<Geometry> {
        if let Mixer::Attention(attention) = &self.mixer { Some(attention.geometry) } else { None }
    }

    /// Whether the CPU computes a part of it.
    pub fn needs_cpu(&self) -> bool {
        self.geometry().is_none() || self.network.is_split()
    }

    /// Replaces the residual with the block's output.
    pub fn apply(&self, pass: &Pass<'_>, memory: Memory<'_>, spare: &mut Scratch) -> Result<()> {
        pass.normalise(&self.norm, pass.all_rows())?;
        self.update(pass, 0, |result| match (&self.mixer, memory) {
            (Mixer::Attention(it), Memory::Pages(tables, index)) => it.apply(pass, tables, index, result),
            (Mixer::Recurrent(it), Memory::States(mut runs)) => it.apply(pass, &mut runs, result),
            _ => unreachable!("a block has pages if it has a geometry"),
        })?;
        self.update(pass, 1, |result| self.network.apply(pass, spare, result))
    }

    /// Adds the result of its first or second `part` to the residual. `compute` is told where to leave it, and how.
    fn update(
        &self,
        pass: &Pass<'_>,
        part: usize,
        compute: impl FnOnce((u64, Finish)) -> Result<()>,
    ) -> Result<()> {
        let result = (pass.buffers.residual, [Finish::Add, Finish::AddAndRound][part]);
        let Some(UpdateNorms { weights, epsilon, gain }) = &self.update_norms else { return compute(result) };
        compute((pass.buffers.update, Finish::Store))?;
        pass.add_normed(&weights[part], *epsilon, pass.buffers.update, result, [1.0, *gain][part])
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
