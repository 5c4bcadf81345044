//! Which parts of a model a GPU can compute, and why not the rest.

use crate::engine::{geometry_of, working_bytes};
use crate::geometry::Geometry;
use crate::kernels::Module;
use crate::pack::Layout;
use crate::tiling::PADDING;
use relay_kernels::{Format, Precision};
use relay_model::device::{
    Activation, AttentionConfig, Config, DeviceMemory, Ends, ExpertsConfig, FeedForwardConfig, Formats,
    GroupedConfig, HeadNorms, IndexerConfig, LatentConfig, LayerConfig, Projection, Rope, RouterConfig,
    Scoring, Shape, Shared, Style, Tensor, Updates, Variation,
};
use relay_model::{PAGE_POSITIONS, Part};
use std::collections::{BTreeMap, BTreeSet};

/// As in kernels/pages.h and kernels/experts.cu.
const MOST_KEY_WIDTH: usize = 640;
const MOST_EXPERTS: usize = 1024;
/// A grid's height bounds the outputs of a matrix, and the heads.
const MOST_OUTPUTS: usize = 16 * (u16::MAX as usize);
const MOST_HEADS: usize = 1024;
/// One row's chosen latents must fit in the working memory.
const MOST_CHOSEN: usize = 32_768;
/// The driver rounds each allocation up to this.
const GRANULE_BYTES: usize = 2 << 20;

/// A model, divided between a GPU and the CPU.
#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) shape: Shape,
    /// For each block, and for the head: what it has that no kernel computes.
    blocks: Vec<Option<String>>,
    head: Option<String>,
}

impl Plan {
    /// It follows from the model alone, and needs no GPU.
    pub fn new(shape: Shape) -> Plan {
        let check = |(index, (layer, formats))| {
            require(shape.config.has_plain_rows(index), "rows with more than one residual stream")?;
            check_block(&shape, layer, formats)
        };
        let layers = (0..shape.config.blocks()).zip(shape.config.layers.iter().zip(&shape.blocks));
        let blocks = layers.map(|block| check(block).err()).collect();
        let has_norm = require(shape.config.style.ends != Ends::Unnormed, "logits without a norm");
        let head = has_norm.and(check_format(shape.head)).and(check_outputs(shape.config.vocabulary)).err();
        Plan { blocks, head, shape }
    }

    /// Whether a GPU computes this part. The embedding is only looked up.
    pub fn takes(&self, part: Part) -> bool {
        match part {
            Part::Block(index) => self.blocks.get(usize::from(index)).is_some_and(Option::is_none),
            Part::Ends => self.head.is_none(),
            Part::Embedding => false,
        }
    }

    /// Whether a GPU computes any block.
    pub fn takes_blocks(&self) -> bool {
        self.blocks.iter().any(Option::is_none)
    }

    /// Names all that stays on the CPU, such as `Q2_K weights in 3 blocks`.
    pub fn refusals(&self) -> Vec<String> {
        let mut counts = BTreeMap::<_, usize>::new();
        self.blocks.iter().flatten().for_each(|reason| *counts.entry(reason).or_default() += 1);
        let of_blocks = counts
            .into_iter()
            .map(|(reason, count)| format!("{reason} in {count} of {} blocks", self.blocks.len()));
        of_blocks.chain(self.head.iter().map(|reason| format!("{reason} in the head"))).collect()
    }

    /// Leaves the blocks out, for a node that computes only the head.
    pub fn without_blocks(mut self) -> Plan {
        self.blocks.clear();
        self
    }

    /// One block of each kind that a GPU computes.
    pub(crate) fn kinds(&self) -> Vec<u16> {
        let kind = |index: u16| {
            (self.shape.config.layers[usize::from(index)], &self.shape.blocks[usize::from(index)])
        };
        let mut kinds = Vec::new();
        for index in (0..self.shape.config.blocks()).filter(|&index| self.takes(Part::Block(index))) {
            if kinds.iter().all(|&known| kind(known) != kind(index)) {
                kinds.push(index);
            }
        }
        kinds
    }

    pub(crate) fn modules(&self) -> BTreeSet<Module> {
        // The known answers need floats, whatever the model's formats.
        let mut modules = BTreeSet::from([Module::Rows, Module::Floats]);
        modules.extend(Layout::of(self.shape.head).map(|layout| layout.module));
        for index in self.kinds().into_iter().map(usize::from) {
            let geometry = Geometry::of(&self.shape.config.layers[index].attention, self.shape.kv_format);
            let Geometry { has_integers, indexer, .. } = geometry.expect("it takes the block");
            modules.insert(if has_integers { Module::Integers } else { Module::Attention });
            if indexer.is_some() {
                modules.extend([Module::Attention, Module::Sparse]);
            }
            modules.extend(self.shape.blocks[index].values().filter_map(|&it| Some(Layout::of(it)?.module)));
            if matches!(self.shape.config.layers[index].feed_forward, FeedForwardConfig::Experts(_)) {
                modules.insert(Module::Experts);
            }
        }
        modules
    }

    /// What the model needs of a GPU that has so many bytes `free`.
    pub fn memory(&self, free: u64) -> DeviceMemory {
        let Shape { config, kv_format, .. } = &self.shape;
        let position = geometry_of(config, *kv_format).page_bytes() / PAGE_POSITIONS as usize;
        let needs = [self.block_bytes(), position, self.head_bytes(), working_bytes(config, *kv_format)];
        let [block, position, head, working] = needs.map(|bytes| bytes as u64);
        DeviceMemory { free, is_shared: false, block, position, head, working }
    }

    /// What the largest block that it takes needs of a GPU's memory.
    fn block_bytes(&self) -> usize {
        let of_block = |index: u16| {
            let formats = &self.shape.blocks[usize::from(index)];
            let bytes = |tensor: &Tensor| match formats.get(&tensor.name) {
                Some(&format) => matrix_bytes(tensor, format),
                None => tensor.weights() * size_of::<f32>(),
            };
            let AttentionConfig { heads, projection, .. } =
                self.shape.config.layers[usize::from(index)].attention;
            // Where one tensor has both of a head's matrices, the first is kept as floats.
            let of_floats = match projection {
                Projection::Latent(LatentConfig { joined: true, latent_width, plain_width, .. })
                | Projection::Sparse(LatentConfig { joined: true, latent_width, plain_width, .. }, _) => {
                    matrix_bytes(
                        &Tensor::matrix("attn_k_b", &[heads, latent_width, plain_width]),
                        Format::F32,
                    )
                }
                _ => 0,
            };
            of_floats + self.shape.config.layer_tensors(index).iter().map(bytes).sum::<usize>()
        };
        self.kinds().into_iter().map(of_block).max().unwrap_or(0)
    }

    fn head_bytes(&self) -> usize {
        let Config { vocabulary, width, .. } = self.shape.config;
        matrix_bytes(&Tensor::matrix("output", &[vocabulary, width]), self.shape.head)
    }
}

fn matrix_bytes(tensor: &Tensor, format: Format) -> usize {
    let outputs = tensor.shape[tensor.shape.len() - 2];
    let rows = tensor.weights() / tensor.inputs() / outputs * outputs.next_multiple_of(PADDING);
    Layout::of(format)
        .map_or(0, |layout| (rows * layout.output_bytes(tensor.inputs())).next_multiple_of(GRANULE_BYTES))
}

fn require(is_met: bool, otherwise: &str) -> Result<(), String> {
    if is_met { Ok(()) } else { Err(otherwise.into()) }
}

fn check_format(format: Format) -> Result<(), String> {
    require(Layout::of(format).is_some(), &format!("{format:?} weights"))
}

fn check_outputs(outputs: usize) -> Result<(), String> {
    require(outputs <= MOST_OUTPUTS, &format!("a matrix of {outputs} outputs"))
}

/// Every field of the configs is named here, so that a new one does not compile until it has been thought of.
fn check_block(shape: &Shape, layer: &LayerConfig, formats: &Formats) -> Result<(), String> {
    let Config { width: _, vocabulary: _, context: _, norm_epsilon: _, tied_head: _, rope, style, layers } =
        &shape.config;
    let Rope { unturned: _, frequencies, gain: _, pairing: _ } = rope;
    // The CPU looks embeddings up, and caps the logits that a GPU gives.
    let Style { updates, activation, window_rope, ends: _, norms_lack_one: _ } = style;
    require(*updates == Updates::Plain, "norms after attention and the network")?;
    require(*activation == Activation::SwiGlu, &format!("the activation {activation:?}"))?;
    require(!frequencies.is_empty() && window_rope.is_none(), "RoPE that is absent or differs by block")?;
    let LayerConfig { attention, feed_forward } = layer;
    let AttentionConfig { heads, projection, scale: _, window: _, sinks: _, output_biased: _ } = *attention;
    let key_width = match projection {
        Projection::Grouped(GroupedConfig { head_width, norms, kv_heads: _, biased: _ }) => match norms {
            HeadNorms::None | HeadNorms::Each | HeadNorms::Joint => head_width,
            HeadNorms::WithValues => return Err("a norm of values".into()),
            HeadNorms::Weightless => return Err("norms without weights".into()),
        },
        Projection::Varied(_, Variation::KeysAsValues) => return Err("keys that are also values".into()),
        Projection::Varied(_, Variation::Indexer(_)) => return Err("an indexer over pools".into()),
        Projection::Latent(latent) | Projection::Sparse(latent, _) => {
            let LatentConfig {
                query_rank,
                latent_width,
                plain_width,
                rotary_width,
                value_width: _,
                joined: _,
            } = latent;
            check_outputs(query_rank.unwrap_or(0).max(heads * (plain_width + rotary_width)))?;
            latent_width + rotary_width
        }
        Projection::Gated(_) | Projection::Varied(_, Variation::Gate) => return Err("gated attention".into()),
        Projection::Recurrent(_) | Projection::SigmoidRecurrent(_) => return Err("a recurrent state".into()),
        Projection::Relative(_) => return Err("biases by distance".into()),
        Projection::Following(..) => return Err("another block's picks".into()),
        Projection::Compressed(_) | Projection::Varied(_, Variation::GatedWithIndexer(_)) => {
            return Err("summaries of positions".into());
        }
    };
    if let Projection::Sparse(_, IndexerConfig { heads, head_width, chosen, pairing: _ }) = projection {
        let is_usual = heads <= MOST_HEADS && head_width <= MOST_KEY_WIDTH && chosen <= MOST_CHOSEN;
        require(
            is_usual,
            &format!("an indexer that chooses {chosen} with {heads} heads of width {head_width}"),
        )?;
    }
    require(shape.kv_format.precision() == Precision::Half, "a 32-bit KV cache")?;
    let are_heads_usual = (16..=MOST_KEY_WIDTH).contains(&key_width) && heads <= MOST_HEADS;
    require(are_heads_usual, &format!("{heads} heads of width {key_width}"))?;
    require(
        Geometry::of(attention, shape.kv_format) == Geometry::of(&layers[0].attention, shape.kv_format),
        "other heads than the first block's",
    )?;
    check_outputs(shape.config.width)?;
    match *feed_forward {
        FeedForwardConfig::Dense(inner_width) => check_outputs(2 * inner_width)?,
        FeedForwardConfig::Experts(experts) => check_experts(experts)?,
        FeedForwardConfig::SideBySide(..) => return Err("a dense network beside experts".into()),
    }
    formats.values().try_for_each(|&format| check_format(format))
}

fn check_experts(config: ExpertsConfig) -> Result<(), String> {
    let ExpertsConfig { router, inner_width, shared, activation, biased: _, gate_up: _ } = config;
    let RouterConfig {
        experts,
        scoring,
        corrected: _,
        groups: _,
        chosen: _,
        chosen_groups: _,
        normalised: _,
        scale: _,
    } = router;
    let is_known = matches!(activation, Activation::SwiGlu | Activation::ClampedSwiGlu { .. });
    require(is_known, &format!("experts with the activation {activation:?}"))?;
    require(
        matches!(scoring, Scoring::Softmax | Scoring::Sigmoid),
        &format!("a router that scores by {scoring:?}"),
    )?;
    require(!matches!(shared, Shared::Gated(_)), "a shared expert with a gate")?;
    require(shared == Shared::None || activation == Activation::SwiGlu, "a shared expert that is no SwiGLU")?;
    require(experts <= MOST_EXPERTS, &format!("{experts} experts"))?;
    check_outputs(2 * inner_width.max(shared.width().unwrap_or(0)))
}
