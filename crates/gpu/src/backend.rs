//! A GPU as a model's [`Device`].

use crate::block::{Block, Head};
use crate::engine::Engine;
use crate::kernels::Kernels;
use crate::{Gpu, Plan, Result, known_answer};
use relay_model::Part;
use relay_model::device::{Device, DeviceLane, DeviceMemory, DeviceWeights, Source};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// Five small copies to the GPU, one back, and the wait for its queue to fill again.
const CALL_COST: Duration = Duration::from_micros(100);

/// A GPU that is ready for one model.
#[derive(Debug)]
pub struct Backend {
    engine: Engine,
    plan: Plan,
    free_bytes: u64,
    /// Whether split blocks give the known answers. It is found out when the first is loaded.
    may_split: OnceLock<Result<()>>,
}

impl Backend {
    /// Compiles the kernels that `plan` needs, and checks that they give known answers.
    pub fn start(gpu: Gpu, plan: Plan) -> Result<Backend> {
        let began = Instant::now();
        let kernels = Arc::new(Kernels::compile(gpu, plan.modules())?);
        let compiling = began.elapsed();
        known_answer::check(&kernels, &plan)?;
        tracing::debug!(?compiling, known_answers = ?began.elapsed() - compiling, "started");
        let free_bytes = kernels.gpu.0.free_bytes()?;
        Ok(Backend {
            engine: Engine::new(kernels, plan.shape.config.clone(), plan.shape.kv_format),
            plan,
            free_bytes,
            may_split: OnceLock::new(),
        })
    }

    /// If it `is_split`, any experts stay in the machine's memory.
    pub(crate) fn load(&self, index: u16, is_split: bool, source: &dyn Source) -> Result<DeviceWeights> {
        if is_split {
            self.may_split
                .get_or_init(|| known_answer::check_split(&self.engine.kernels, &self.plan))
                .clone()?;
        }
        Ok(Box::new(Block::load(
            self.gpu(),
            &self.plan.shape.config,
            index,
            self.engine.format,
            is_split,
            source,
        )?))
    }

    pub(crate) fn has_experts(&self, block: u16) -> bool {
        self.plan.experts(block).is_some()
    }

    fn gpu(&self) -> &Gpu {
        &self.engine.kernels.gpu
    }
}

impl Device for Backend {
    fn name(&self) -> &str {
        self.gpu().name()
    }

    fn takes(&self, part: Part) -> bool {
        self.plan.takes(part)
    }

    fn memory(&self) -> Vec<DeviceMemory> {
        vec![DeviceMemory { is_shared: self.gpu().0.shares_memory(), ..self.plan.memory(self.free_bytes) }]
    }

    fn call_cost(&self) -> Duration {
        CALL_COST
    }

    fn load_block(&self, index: u16, source: &dyn Source) -> Result<DeviceWeights> {
        self.load(index, false, source)
    }

    fn load_head(&self, norm: &[f32], source: &dyn Source, stem: &str) -> Result<DeviceWeights> {
        Ok(Box::new(Head::load(self.gpu(), norm, source, stem)?))
    }

    fn forward(&self, blocks: &[&DeviceWeights], lanes: &mut [DeviceLane<'_>]) -> Result<()> {
        let began = Instant::now();
        let blocks =
            Vec::from_iter(blocks.iter().map(|block| block.downcast_ref().expect("it was loaded here")));
        self.engine.forward(&blocks, lanes, None)?;
        tracing::debug!(
            blocks = blocks.len(),
            sessions = lanes.len(),
            rows = lanes.iter().map(|lane| lane.rows.len() / self.plan.shape.config.width).sum::<usize>(),
            kv_pages = self.engine.pages_in_use(),
            microseconds = began.elapsed().as_micros(),
            "span"
        );
        Ok(())
    }

    fn logits(&self, head: &DeviceWeights, rows: &[f32]) -> Result<Vec<f32>> {
        let began = Instant::now();
        let logits = self.engine.logits(head.downcast_ref().expect("it was loaded here"), rows, None)?;
        tracing::debug!(
            rows = rows.len() / self.plan.shape.config.width,
            microseconds = began.elapsed().as_micros(),
            "head"
        );
        Ok(logits)
    }
}
