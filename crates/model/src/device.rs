//! What a back end for a GPU implements, and what it is given. A model that [uses one](crate::Model::use_device) gives the same
//! bits as before.

pub use crate::decoder::{
    Activation, AttentionConfig, CompressedConfig, Config, Ends, ExpertsConfig, FeedForwardConfig, GateUp,
    GroupedConfig, HeadNorms, IndexerConfig, LatentConfig, LayerConfig, Lookup, OUTPUT_SCALE, Pairing,
    PooledIndexerConfig, Projection, RecurrentConfig, Rope, RouterConfig, Scoring, Shared, Source, Style,
    Table, Tensor, UPDATE_NORMS, Updates, Variation,
};
pub use crate::random::bits as random_bits;

use crate::block::Weights;
use crate::checkpoint::PartWeights;
use crate::decoder::{FeedForward, Head, Layer, Rule};
pub use crate::error::DeviceError;
pub use crate::page::{DeviceCache, Page};
use crate::{Block, Cache, Checkpoint, Kernels, KvFormat, Model, ModelError, PAGE_POSITIONS, Part};
use relay_kernels::{Format, Linear};
use std::any::Any;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Computes some parts of one model, in place of the CPU. Any call may fail, since a device may be lost or full.
pub trait Device: Debug + Send + Sync {
    /// Such as `NVIDIA H200`.
    fn name(&self) -> &str;

    /// Whether it computes a block, or the head among the [`Part::Ends`].
    fn takes(&self, part: Part) -> bool;

    /// What each of its GPUs has, and what the model needs of it. There is at least one.
    fn memory(&self) -> Vec<DeviceMemory>;

    /// Tells it, before any block is loaded, how many blocks of a span each of its GPUs has room for, and how many more it is
    /// to leave to the CPU. It no longer [takes](Self::takes) those. Otherwise the first GPU gets all.
    fn spread(&self, _rooms: &[Room], _on_cpu: u16) {}

    /// Whether it keeps this block's experts in the machine's memory.
    fn splits(&self, _block: u16) -> bool {
        false
    }

    /// What one more call of [`forward`](Self::forward) costs, beside its arithmetic.
    fn call_cost(&self) -> Duration;

    /// Copies a block's weights to the device.
    fn load_block(&self, index: u16, source: &dyn Source) -> Result<DeviceWeights, DeviceError>;

    /// Copies the final norm to the device, and the matrix that `stem` names in `source`.
    fn load_head(&self, norm: &[f32], source: &dyn Source, stem: &str) -> Result<DeviceWeights, DeviceError>;

    /// Passes every lane through all `blocks`. Where the CPU's output is not finite for the first time, neither may this be.
    /// The rest of such a lane is the caller's to spoil.
    fn forward(&self, blocks: &[&DeviceWeights], lanes: &mut [DeviceLane<'_>]) -> Result<(), DeviceError>;

    /// From the last block's outputs to `[rows][vocabulary]`.
    fn logits(&self, head: &DeviceWeights, rows: &[f32]) -> Result<Vec<f32>, DeviceError>;
}

/// Weights on a device, which only that device can read.
pub type DeviceWeights = Box<dyn Any + Send + Sync>;

/// The blocks that one GPU holds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Room {
    /// With all their weights.
    pub whole: u16,
    /// With all but their experts, which stay in the machine's memory.
    pub split: u16,
}

/// Bytes of one GPU's memory.
#[derive(Clone, Copy, Debug)]
pub struct DeviceMemory {
    /// Before any weights were loaded.
    pub free: u64,
    /// Whether it is the machine's own. `free` then leaves out the system's cache of files, which would give way.
    pub is_shared: bool,
    /// For the weights of the largest block that it takes.
    pub block: u64,
    /// The same if blocks are [split](Room::split).
    pub split_block: u64,
    /// What a split block takes of the machine's own memory.
    pub experts: u64,
    /// For one position of such a block's KV cache. Recurrent states are in the machine's own memory.
    pub position: u64,
    /// For the head, which only the first has.
    pub head: u64,
    /// For a batch, at most.
    pub working: u64,
}

/// One session's share of a batch.
#[derive(Debug)]
pub struct DeviceLane<'a> {
    /// For each block.
    pub caches: Vec<&'a mut DeviceCache>,
    /// As in a [`Lane`](crate::Lane).
    pub rows: &'a mut [f32],
}

/// The format of each matrix, by its [name](Tensor::name).
pub type Formats = BTreeMap<String, Format>;

/// All that a device must know of a checkpoint before it sees any weights.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Its parts and their sizes.
    pub config: Config,
    /// Of its KV caches, which has the precision of its activations.
    pub kv_format: KvFormat,
    /// For each block.
    pub blocks: Vec<Formats>,
    /// Of the head's matrix.
    pub head: Format,
}

/// The first block on the CPU, for a device to be compared with.
pub fn cpu_block(config: &Config, format: KvFormat, source: &dyn Source) -> Block {
    Block(Weights::Decoder(Box::new(Layer::load(config, Kernels::best(), format, 0, source))))
}

/// Likewise, what a head that is not tied makes of `rows`. A cap on logits is the CPU's to apply, afterwards.
pub fn cpu_logits(config: &Config, source: &dyn Source, rows: &[f32]) -> Vec<f32> {
    Head::load(config, Kernels::best(), source, None).products(rows)
}

/// One expert's network on the CPU.
#[derive(Debug)]
pub struct CpuExpert(FeedForward);

/// Those of a block whose other weights are on a device.
pub fn cpu_experts(config: &ExpertsConfig, width: usize, source: &dyn Source) -> Vec<CpuExpert> {
    config.load_each(width, source).into_iter().map(CpuExpert).collect()
}

impl CpuExpert {
    /// From `[rows][width]` to the same shape.
    pub fn apply(&self, rows: &[f32], outputs: &mut [f32]) {
        outputs.copy_from_slice(self.0.apply(Kernels::best(), rows, &mut Vec::new(), &mut Vec::new()));
    }

    /// Each with its bias, or none. The first gives all gates and then all ups.
    pub fn layers(&self) -> [(&Linear, &[f32]); 2] {
        [self.0.gate_up.parts(), self.0.down.parts()]
    }
}

/// A recurrent part on the CPU, but for its [matrices](RecurrentConfig::MATRICES).
#[derive(Debug)]
pub struct CpuRule(Rule, KvFormat);

impl CpuRule {
    /// # Panics
    /// If `attention` is not recurrent.
    pub fn load(
        model: &Config,
        attention: &AttentionConfig,
        format: KvFormat,
        source: &dyn Source,
    ) -> CpuRule {
        let config = attention.projection.recurrent().expect("the block is recurrent");
        CpuRule(Rule::load(&config, attention, model, source), format)
    }

    /// From the normed `rows` and their products with the second matrix, to the inputs of the third. Each run of rows is added to
    /// its cache. `to_channels` multiplies by the first.
    pub fn advance(
        &self,
        rows: &[f32],
        runs: &mut [(Range<usize>, &mut DeviceCache)],
        controls: &[f32],
        to_channels: impl FnOnce(&[f32]) -> Result<Vec<f32>, DeviceError>,
    ) -> Result<Vec<f32>, DeviceError> {
        let mut runs = Vec::from_iter(runs.iter_mut().map(|(rows, cache)| {
            cache.positions += rows.len() as u32;
            (
                rows.clone(),
                &mut **cache.state.get_or_insert_with(|| self.0.new_cache(self.1.precision()).into()),
            )
        }));
        self.0.advance(Kernels::best(), rows, &mut runs, controls, to_channels)
    }
}

/// Makes one long context of two caches that have had the same few rows: the whole pages that have these numbers.
pub fn repeat_pages(on_cpu: &mut Cache, on_device: &mut DeviceCache, numbers: &[usize]) {
    on_cpu.kv_heads_mut().iter_mut().for_each(|head| head.repeat_pages(numbers));
    on_device.pages = numbers.iter().map(|&number| on_device.pages[number].clone()).collect();
    on_device.positions = numbers.len() as u32 * PAGE_POSITIONS;
}

/// A model's device, and its head there. The CPU has the head too, and takes over if the device fails.
#[derive(Debug)]
pub(crate) struct Offload {
    pub device: Box<dyn Device>,
    head: OnceLock<DeviceWeights>,
    has_head_failed: AtomicBool,
}

impl Offload {
    pub fn load_head(&self, checkpoint: &Checkpoint, norm: &[f32]) -> Result<(), ModelError> {
        if self.device.takes(Part::Ends) {
            let (part, stem) = head_matrix(&checkpoint.manifest.config);
            match PartWeights::load(checkpoint, part, |source| self.device.load_head(norm, source, stem))? {
                Ok(head) => drop(self.head.set(head)),
                Err(error) => self.give_up_head(&error),
            }
        }
        Ok(())
    }

    /// `None` if they are left to the CPU.
    pub fn logits(&self, rows: &[f32]) -> Option<Vec<f32>> {
        let head = self.head.get().filter(|_| !self.has_head_failed.load(Relaxed))?;
        self.device.logits(head, rows).inspect_err(|error| self.give_up_head(error)).ok()
    }

    fn give_up_head(&self, error: &DeviceError) {
        if !self.has_head_failed.swap(true, Relaxed) {
            tracing::warn!("the head runs on the CPU from now on: {error}");
        }
    }
}

fn head_matrix(config: &Config) -> (Part, &'static str) {
    if config.tied_head { (Part::Embedding, "token_embd") } else { (Part::Ends, "output") }
}

impl Model {
    /// `None` for a built-in model, which is too small for any device.
    pub fn shape(&self) -> Option<Shape> {
        let manifest = &self.checkpoint()?.manifest;
        let formats = |part| {
            let matrices = manifest.tensors(part).filter(|(tensor, _)| tensor.is_matrix);
            Formats::from_iter(matrices.map(|(tensor, encoding)| (tensor.name, encoding.format())))
        };
        let (part, stem) = head_matrix(&manifest.config);
        Some(Shape {
            config: manifest.config.clone(),
            kv_format: self.kv_format(),
            blocks: (0..self.info().blocks).map(|index| formats(Part::Block(index))).collect(),
            head: formats(part)[&format!("{stem}.weight")],
        })
    }

    /// Has `device` compute what it takes of all that is loaded from now on, as [`Blocks`](crate::Blocks) or as the head.
    ///
    /// # Panics
    /// If the model has a device already.
    pub fn use_device(&self, device: Box<dyn Device>) {
        let offload = Offload { device, head: OnceLock::new(), has_head_failed: AtomicBool::new(false) };
        self.offload.set(offload).expect("a model has one device");
    }

    /// The one that it uses.
    pub fn device(&self) -> Option<&dyn Device> {
        self.offload.get().map(|offload| &*offload.device)
    }

    /// Of its device, or `CPU`.
    pub fn device_name(&self) -> &str {
        self.device().map_or("CPU", |device| device.name())
    }

    /// Its device, if that computes this block.
    pub fn device_of(&self, block: u16) -> Option<&dyn Device> {
        self.device().filter(|device| device.takes(Part::Block(block)))
    }
}
