//! Which parts of a model a GPU can compute, and why not the rest.

use crate::engine::{PASS_ROWS, working_bytes};
use crate::geometry::Geometry;
use crate::host_experts::HostExperts;
use crate::kernels::Module;
use crate::pack::Layout;
use crate::pass::Scratch;
use crate::tiling::PADDING;
use relay_kernels::{Format, Precision};
use relay_model::device::{
    Activation, AttentionConfig, Config, DeviceMemory, Ends, ExpertsConfig, FeedForwardConfig, GroupedConfig,
    IndexerConfig, LatentConfig, LayerConfig, Projection, Rope, RouterConfig, Scoring, Shape, Shared, Style,
    Tensor, Updates, Variation,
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

/// A GPU keeps eight bytes for each page of the machine's that is pinned for it.
const PINNED_PER_TABLE_BYTE: usize = 4096 / 8;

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
        let check = |(index, layer)| {
            require(shape.config.has_plain_rows(index), "rows with more than one residual stream")?;
            check_block(&shape, layer)
        };
        let layers = (0..shape.config.blocks()).zip(&shape.config.layers);
        let blocks = layers.map(|block| check(block).err()).collect();
        let has_norm = require(shape.config.style.ends != Ends::Unnormed, "logits without a norm");
        let head = has_norm.and(check_outputs(shape.config.vocabulary)).err();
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

    /// Names all that stays on the CPU, such as `biases by distance in 3 of 4 blocks`.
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
        modules.insert(Layout::of(self.shape.head).module);
        for index in self.kinds().into_iter().map(usize::from) {
            let geometry = Geometry::of(&self.shape.config.layers[index].attention, self.shape.kv_format);
            if let Some(Geometry { has_integers, indexer, .. }) = geometry {
                modules.insert(if has_integers { Module::Integers } else { Module::Attention });
                modules.extend(indexer.into_iter().flat_map(|_| [Module::Attention, Module::Sparse]));
            }
            modules.extend(self.shape.blocks[index].values().map(|&it| Layout::of(it).module));
            if self.experts(index as u16).is_some() {
                modules.insert(Module::Experts);
            }
        }
        modules
    }

    /// What the model needs of a GPU that has so many bytes `free`.
    pub fn memory(&self, free: u64) -> DeviceMemory {
        let Shape { config, kv_format, .. } = &self.shape;
        // Each geometry has a pool, which never shrinks, though a span that moves may come to need another's pages.
        let pages = Geometry::all(config, *kv_format).into_iter().map(Geometry::page_bytes);
        let position = pages.sum::<usize>() / PAGE_POSITIONS as usize;
        let each = self.kinds().into_iter().map(|index| self.block_bytes(index));
        let [block, split_block, experts, streaming] =
            each.fold([0; 4], |most, bytes| std::array::from_fn(|at| most[at].max(bytes[at] as u64)));
        let [position, head, working] =
            [position, self.head_bytes(), working_bytes(config, *kv_format)].map(|bytes| bytes as u64);
        let working = working + streaming;
        DeviceMemory { free, is_shared: false, block, split_block, experts, position, head, working }
    }

    pub(crate) fn experts(&self, block: u16) -> Option<ExpertsConfig> {
        match self.shape.config.layers[usize::from(block)].feed_forward {
            FeedForwardConfig::Experts(experts) | FeedForwardConfig::SideBySide(_, experts) => Some(experts),
            FeedForwardConfig::Dense(_) => None,
        }
    }

    /// What a block takes of a GPU's memory, whole and split. Then what its experts take of the machine's, and one of a GPU's while
    /// it is streamed.
    fn block_bytes(&self, index: u16) -> [usize; 4] {
        let (config, formats) = (&self.shape.config, &self.shape.blocks[usize::from(index)]);
        let bytes = |tensors: &[Tensor], of_matrix: fn(&Tensor, Format) -> usize| -> usize {
            let of_tensor = |tensor: &Tensor| match formats.get(&tensor.name) {
                Some(&format) => of_matrix(tensor, format),
                None => tensor.weights() * size_of::<f32>(),
            };
            tensors.iter().map(of_tensor).sum()
        };
        let AttentionConfig { heads, projection, .. } = config.layers[usize::from(index)].attention;
        // Where one tensor has both of a head's matrices, the first is kept as floats.
        let further = match projection {
            Projection::Latent(LatentConfig { joined: true, latent_width, plain_width, .. })
            | Projection::Sparse(LatentConfig { joined: true, latent_width, plain_width, .. }, _) => {
                matrix_bytes(&Tensor::matrix("attn_k_b", &[heads, latent_width, plain_width]), Format::F32)
            }
            // The keys' matrix is there twice.
            Projection::Varied(GroupedConfig { kv_heads, head_width, .. }, Variation::KeysAsValues) => {
                bytes(&[Tensor::matrix("attn_k", &[kv_heads * head_width, config.width])], matrix_bytes)
            }
            _ => 0,
        };
        let (stacks, others): (Vec<_>, Vec<_>) =
            config.layer_tensors(index).into_iter().partition(|tensor| tensor.name.contains("_exps."));
        let rest = further + bytes(&others, matrix_bytes);
        let in_memory =
            bytes(&stacks, |it, format| it.weights() / it.inputs() * format.packed_bytes(it.inputs()));
        let streaming = self.experts(index).map_or(0, |experts| {
            Scratch::allocated(
                in_memory / experts.router.experts + HostExperts::product_bytes(experts, PASS_ROWS),
            )
        });
        [rest + bytes(&stacks, matrix_bytes), rest + in_memory / PINNED_PER_TABLE_BYTE, in_memory, streaming]
    }

    fn head_bytes(&self) -> usize {
        let Config { vocabulary, width, .. } = self.shape.config;
        matrix_bytes(&Tensor::matrix("output", &[vocabulary, width]), self.shape.head)
    }
}

fn matrix_bytes(tensor: &Tensor, format: Format) -> usize {
    let outputs = tensor.shape[tensor.shape.len() - 2];
    let rows = tensor.weights() / tensor.inputs() / outputs * outputs.next_multiple_of(PADDING);
    (rows * Layout::of(format).output_bytes(tensor.inputs())).next_multiple_of(GRANULE_BYTES)
}

fn require(is_met: bool, otherwise: &str) -> Result<(), String> {
    if is_met { Ok(()) } else { Err(otherwise.into()) }
}

fn check_outputs(outputs: usize) -> Result<(), String> {
    require(outputs <= MOST_OUTPUTS, &format!("a matrix of {outputs} outputs"))
}

/// Every field of the configs is named here, so that a new one does not compile until it has been thought of.
fn check_block(shape: &Shape, layer: &LayerConfig) -> Result<(), String> {
    let Config { width: _, vocabulary: _, context: _, norm_epsilon: _, tied_head: _, rope, style, layers: _ } =
        &shape.config;
    let Rope { unturned: _, frequencies: _, gain: _, pairing: _ } = rope;
    // The CPU looks embeddings up, and caps the logits that a GPU gives.
    let Style { updates, activation, window_rope: _, ends: _, norms_lack_one: _ } = style;
    let has_update_norms = match updates {
        Updates::Plain => false,
        Updates::Normed | Updates::NormedAndScaled | Updates::NormedWith(_) => true,
        Updates::Streams(_) | Updates::Depth { .. } => {
            return Err("rows with more than one residual stream".into());
        }
    };
    check_activation(*activation)?;
    let LayerConfig { attention, feed_forward } = layer;
    let AttentionConfig { heads, projection, scale: _, window: _, sinks: _, output_biased: _ } = *attention;
    let key_width = match projection {
        Projection::Grouped(grouped)
        | Projection::Gated(grouped)
        | Projection::Varied(grouped, Variation::KeysAsValues | Variation::Gate) => {
            let GroupedConfig { head_width, norms: _, kv_heads: _, biased: _ } = grouped;
            head_width
        }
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
        Projection::Recurrent(recurrent) | Projection::SigmoidRecurrent(recurrent) => {
            check_outputs(recurrent.channels(heads) + 2 * heads)?;
            recurrent.key_width
        }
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
    check_outputs(shape.config.width)?;
    match *feed_forward {
        FeedForwardConfig::Dense(inner_width) => check_outputs(2 * inner_width),
        FeedForwardConfig::Experts(experts) => check_experts(experts),
        FeedForwardConfig::SideBySide(inner_width, experts) => {
            require(has_update_norms && experts.shared == Shared::None, "a dense network beside experts")?;
            check_outputs(2 * inner_width).and(check_experts(experts))
        }
    }
}

fn check_activation(activation: Activation) -> Result<(), String> {
    let is_known =
        matches!(activation, Activation::SwiGlu | Activation::ClampedSwiGlu { .. } | Activation::GatedGelu);
    require(is_known, &format!("the activation {activation:?}"))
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
    check_activation(activation)?;
    require(
        matches!(scoring, Scoring::Softmax | Scoring::Sigmoid),
        &format!("a router that scores by {scoring:?}"),
    )?;
    require(experts <= MOST_EXPERTS, &format!("{experts} experts"))?;
    check_outputs(2 * inner_width.max(shared.width().unwrap_or(0)))
}
