//! A span of blocks, which a batch passes in one call.

use crate::decoder::Layer;
use crate::device::{DeviceLane, DeviceWeights};
use crate::{Block, Cache, Lane, Model, ModelError};
use relay_kernels::{KvCache, ReadAhead};
use smallvec::SmallVec;
use std::collections::{BTreeMap, btree_map::Entry};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The blocks that a node holds. They hold no session's state, so sessions and threads may share them.
#[derive(Debug)]
pub struct Blocks {
    model: Arc<Model>,
    held: BTreeMap<u16, Held>,
}

#[derive(Debug)]
enum Held {
    Cpu(Block),
    Device(DeviceWeights),
}

/// One session's share of a batch that passes several blocks.
#[derive(Debug)]
pub struct SpanLane<'a> {
    /// The blocks to pass. Each lane of a batch may name others.
    pub blocks: Range<u16>,
    /// The session's cache for each of them. All hold the same number of positions.
    pub caches: &'a mut [Cache],
    /// The inputs that follow those in the caches, replaced by the last block's outputs.
    pub rows: &'a mut Vec<f32>,
}

impl Blocks {
    /// Holds none yet.
    pub fn new(model: Arc<Model>) -> Blocks {
        Blocks { model, held: BTreeMap::new() }
    }

    /// Drops all blocks outside `span`, and loads those within that are missing: on the model's device if it takes them.
    pub fn hold(&mut self, span: Range<u16>) -> Result<(), ModelError> {
        self.held.retain(|index, _| span.contains(index));
        span.into_iter().try_for_each(|index| self.add(index, true))
    }

    pub(crate) fn add(&mut self, index: u16, may_use_device: bool) -> Result<(), ModelError> {
        if let Entry::Vacant(entry) = self.held.entry(index) {
            let is_a_block = index < self.model.info().blocks;
            entry.insert(
                match (may_use_device && is_a_block).then(|| self.model.device_of(index)).flatten() {
                    Some(device) => Held::Device(self.model.load_block_on(device, index)?),
                    None => Held::Cpu(self.model.load_block(index)?),
                },
            );
        }
        Ok(())
    }

    /// The caches of a session that has not begun, for blocks that are held.
    pub fn new_caches(&self, span: Range<u16>) -> Vec<Cache> {
        let cache = |index| match &self.held[&index] {
            Held::Cpu(block) => block.new_cache(),
            Held::Device(_) => Cache::for_device(),
        };
        span.map(cache).collect()
    }

    /// What it costs to cut one call of [`forward`](Self::forward) in two, between two blocks.
    pub fn call_cost(&self) -> Duration {
        self.model.device().map_or(Duration::ZERO, |device| device.call_cost())
    }

    /// Passes each lane through its blocks, as [`Block::forward`] would one block at a time. After an error the lanes'
    /// rows and caches are of no use.
    ///
    /// # Panics
    /// If a lane names a block that is not held.
    pub fn forward(&self, lanes: &mut [SpanLane<'_>]) -> Result<(), ModelError> {
        for SpanLane { blocks, caches, .. } in &*lanes {
            assert_eq!(blocks.len(), caches.len(), "a lane has a cache for each block");
            let is_held = |index| self.held.contains_key(&index);
            assert!(
                blocks.is_empty() || is_held(blocks.start) && is_held(blocks.end - 1),
                "its blocks are held"
            );
        }
        let mut upcoming = self.narrow_layers(lanes).into_iter();
        let is_narrow = upcoming.len() > 0;
        // These lead to all the rest. Asked for together, they take one trip to memory and not one each.
        for &(index, layer) in upcoming.as_slice() {
            ReadAhead::touch(layer);
            kv_caches(lanes, index).for_each(KvCache::touch);
        }
        let mut announce_next = |lanes: &[SpanLane<'_>]| {
            if is_narrow {
                ReadAhead::announce(|ahead| {
                    if let Some((index, layer)) = upcoming.next() {
                        layer.announce(ahead, kv_caches(lanes, index));
                    }
                })
            }
        };
        announce_next(lanes);
        let mut held = self.held.iter().peekable();
        while let Some((&index, block)) = held.next() {
            match block {
                Held::Cpu(_) if !is_passed(lanes, index) => {}
                Held::Cpu(block) => {
                    announce_next(lanes);
                    let passing = lanes.iter_mut().filter(|lane| lane.blocks.contains(&index));
                    block
                        .forward(&mut passing.map(|lane| lane.in_block(index)).collect::<SmallVec<[_; 8]>>());
                    block.check()?;
                }
                // Rows stay on the device until a lane begins or ends, or a block is the CPU's.
                Held::Device(first) => {
                    let mut run = vec![first];
                    while let Some(&(&next, Held::Device(block))) = held.peek()
                        && lanes
                            .iter()
                            .all(|lane| lane.blocks.contains(&next) == lane.blocks.contains(&index))
                    {
                        run.push(block);
                        held.next();
                    }
                    self.forward_on_device(index, &run, lanes)?;
                }
            }
        }
        Ok(())
    }

    /// Those that `lanes` pass on the CPU. While one is computed, the next is fetched from memory.
    fn narrow_layers(&self, lanes: &[SpanLane<'_>]) -> SmallVec<[(u16, &Layer); 16]> {
        let layers = self.held.iter().filter_map(|(&index, held)| match held {
            Held::Cpu(block) => Some((index, block.narrow_layer()?)),
            Held::Device(_) => None,
        });
        layers.filter(|&(index, _)| is_passed(lanes, index)).collect()
    }

    fn forward_on_device(
        &self,
        first: u16,
        run: &[&DeviceWeights],
        lanes: &mut [SpanLane<'_>],
    ) -> Result<(), ModelError> {
        let passing = lanes.iter_mut().filter(|lane| lane.blocks.contains(&first));
        let mut passing = Vec::from_iter(passing.map(|SpanLane { blocks, caches, rows }| {
            (&mut caches[usize::from(first - blocks.start)..][..run.len()], &mut **rows)
        }));
        if passing.is_empty() {
            return Ok(());
        }
        let mut on_device = Vec::from_iter(passing.iter_mut().map(|(caches, rows)| DeviceLane {
            caches: caches.iter_mut().map(Cache::on_device).collect(),
            rows,
        }));
        self.model.device().expect("it loaded the blocks").forward(run, &mut on_device)?;
        // A NaN stays in its row from block to block, and changes no earlier row. So one cache may remember it for the run.
        for (caches, rows) in passing {
            let keeper = caches.iter().position(Cache::is_spoilt).unwrap_or(run.len() - 1);
            Lane { cache: &mut caches[keeper], rows }.spread_nan(self.model.info().width);
        }
        Ok(())
    }
}

fn is_passed(lanes: &[SpanLane<'_>], index: u16) -> bool {
    lanes.iter().any(|lane| lane.blocks.contains(&index))
}

/// Of all lanes that pass a block.
fn kv_caches<'a>(lanes: &'a [SpanLane<'_>], index: u16) -> impl Iterator<Item = &'a KvCache> + Clone {
    let passing = lanes.iter().filter(move |lane| lane.blocks.contains(&index));
    passing.flat_map(move |lane| lane.caches[usize::from(index - lane.blocks.start)].kv_heads())
}

impl SpanLane<'_> {
    fn in_block(&mut self, index: u16) -> Lane<'_> {
        Lane { cache: &mut self.caches[usize::from(index - self.blocks.start)], rows: self.rows }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::question;

    #[test]
    fn each_lane_passes_its_own_blocks_in_any_number_of_calls() {
        let model = Arc::new(Model::open(&"seeded:4".parse().unwrap()).unwrap());
        let inputs = Vec::from_iter(question(3 * model.info().width));
        let by_hand = |span: Range<u16>| {
            let mut rows = inputs.clone();
            for block in span.map(|index| model.load_block(index).unwrap()) {
                block.forward(&mut [Lane { cache: &mut block.new_cache(), rows: &mut rows }]);
            }
            rows
        };
        let mut blocks = Blocks::new(model.clone());
        blocks.hold(1..4).unwrap();
        let [mut long, mut short] = [1..4, 2..3].map(|span| (blocks.new_caches(span), inputs.clone()));
        let mut lanes = [
            SpanLane { blocks: 1..3, caches: &mut long.0[..2], rows: &mut long.1 },
            SpanLane { blocks: 2..3, caches: &mut short.0, rows: &mut short.1 },
        ];
        blocks.forward(&mut lanes).unwrap();
        blocks
            .forward(&mut [SpanLane { blocks: 3..4, caches: &mut long.0[2..], rows: &mut long.1 }])
            .unwrap();
        assert_eq!([long.1, short.1], [by_hand(1..4), by_hand(2..3)]);
    }
}
