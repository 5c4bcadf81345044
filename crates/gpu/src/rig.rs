//! Several GPUs of one machine as one [`Device`]. Each has some consecutive blocks with their KV pages, and the first has the head.

use crate::{Backend, Result};
use relay_model::Part;
use relay_model::device::{Device, DeviceLane, DeviceMemory, DeviceWeights, Room, Source};
use std::cmp::Reverse;
use std::sync::OnceLock;
use std::time::Duration;

/// One or more GPUs that are ready for the same model.
#[derive(Debug)]
pub struct Rig {
    /// The largest first.
    gpus: Vec<Backend>,
    name: String,
    /// A ring of places for blocks, and the GPU of each, if it is not the CPU. Blocks go round it in their order, so no two of a span that fits have
    /// the same place, wherever it begins. A block never changes its GPU, so its caches outlast any move of the span.
    places: OnceLock<Vec<Option<Place>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Place {
    gpu: usize,
    is_split: bool,
}

/// A block's weights, and whose they are.
struct Placed {
    gpu: usize,
    weights: DeviceWeights,
}

impl Rig {
    /// # Panics
    /// If there are no `gpus`.
    pub fn new(mut gpus: Vec<Backend>) -> Rig {
        assert!(!gpus.is_empty(), "a rig has a GPU");
        gpus.sort_by_key(|gpu| Reverse(gpu.memory()[0].free));
        let names = gpus.chunk_by(|a, b| a.name() == b.name()).map(|alike| match alike {
            [one] => one.name().to_owned(),
            _ => format!("{} × {}", alike.len(), alike[0].name()),
        });
        Rig { name: Vec::from_iter(names).join(" + "), gpus, places: OnceLock::new() }
    }

    fn place_of(&self, block: u16) -> Option<Place> {
        let has_kernels = |block: &u16| self.gpus[0].takes(Part::Block(*block));
        let only = [Some(Place::default())];
        let places = self.places.get().map_or(&only[..], Vec::as_slice);
        places[(0..block).filter(has_kernels).count() % places.len()].filter(|_| has_kernels(&block))
    }
}

impl Device for Rig {
    fn name(&self) -> &str {
        &self.name
    }

    fn takes(&self, part: Part) -> bool {
        if let Part::Block(block) = part { self.place_of(block).is_some() } else { self.gpus[0].takes(part) }
    }

    fn memory(&self) -> Vec<DeviceMemory> {
        let mut all = Vec::from_iter(self.gpus.iter().flat_map(Backend::memory));
        all[1..].iter_mut().for_each(|memory| memory.head = 0);
        all
    }

    fn splits(&self, block: u16) -> bool {
        self.place_of(block).is_some_and(|place| place.is_split) && self.gpus[0].has_experts(block)
    }

    /// Whole blocks lie evenly among split ones, so that any part of a span has about the speed that the peer advertises.
    fn spread(&self, rooms: &[Room], on_cpu: u16) {
        let on_gpus = rooms.iter().enumerate().flat_map(|(gpu, room)| {
            let (split, all) = (usize::from(room.split), usize::from(room.whole + room.split));
            (0..all).map(move |at| Some(Place { gpu, is_split: at * split % all + split >= all }))
        });
        let places = Vec::from_iter(on_gpus.chain(vec![None; on_cpu.into()]));
        if !places.is_empty() {
            self.places.set(places).expect("it is told once");
        }
    }

    fn call_cost(&self) -> Duration {
        self.gpus[0].call_cost()
    }

    fn load_block(&self, index: u16, source: &dyn Source) -> Result<DeviceWeights> {
        let (gpu, is_split) = (self.place_of(index).expect("it takes the block").gpu, self.splits(index));
        tracing::debug!(block = index, gpu, is_split, "placed");
        Ok(Box::new(Placed { gpu, weights: self.gpus[gpu].load(index, is_split, source)? }))
    }

    fn load_head(&self, norm: &[f32], source: &dyn Source, stem: &str) -> Result<DeviceWeights> {
        self.gpus[0].load_head(norm, source, stem)
    }

    /// Rows pass from one GPU to the next through the machine's memory.
    fn forward(&self, blocks: &[&DeviceWeights], lanes: &mut [DeviceLane<'_>]) -> Result<()> {
        let blocks = blocks.iter().map(|block| block.downcast_ref::<Placed>().expect("it was loaded here"));
        let mut first = 0;
        for run in Vec::from_iter(blocks).chunk_by(|a, b| a.gpu == b.gpu) {
            let mut in_run = Vec::from_iter(lanes.iter_mut().map(|DeviceLane { caches, rows }| DeviceLane {
                caches: caches[first..][..run.len()].iter_mut().map(|cache| &mut **cache).collect(),
                rows,
            }));
            self.gpus[run[0].gpu]
                .forward(&Vec::from_iter(run.iter().map(|block| &block.weights)), &mut in_run)?;
            first += run.len();
        }
        Ok(())
    }

    fn logits(&self, head: &DeviceWeights, rows: &[f32]) -> Result<Vec<f32>> {
        self.gpus[0].logits(head, rows)
    }
}
