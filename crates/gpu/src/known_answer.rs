//! What a GPU must get right before it serves: a miniature of the model, in the model's own formats, through every kernel that
//! the model can come to use. The answers are the CPU's, which has known answers of its own.
//!
//! Tests show that the PTX is right. This checks what they cannot: the driver's compiler, and the chip.

use crate::Result;
use crate::block::{Block, Head};
use crate::engine::Engine;
use crate::kernels::Kernels;
use crate::plan::Plan;
use crate::random::RandomWeights;
use crate::tiling::Tiling;
use relay_model::device::{
    self, Config, DeviceCache, DeviceError, DeviceLane, FeedForwardConfig, Formats, Projection, Source,
};
use relay_model::{Lane, Part, question};
use std::sync::Arc;

/// Each tiling, with rows that fill no tile exactly. Together they are more than a page of the cache.
const CALLS: [(Tiling, usize); 5] =
    [(Tiling::Wide, 7), (Tiling::Rows16, 13), (Tiling::Rows32, 19), (Tiling::Bulk, 33), (Tiling::Deep, 1)];
/// Two superblocks.
const WIDTH: usize = 512;

pub fn check(kernels: &Arc<Kernels>, plan: &Plan) -> Result<()> {
    let shape = &plan.shape;
    for index in plan.kinds() {
        let config = miniature(&shape.config, index);
        let weights = RandomWeights {
            tensors: config.layer_tensors(0),
            formats: shape.blocks[usize::from(index)].clone(),
        };
        check_block(&Engine::new(kernels.clone(), config.clone()), &config, &weights)?;
    }
    if plan.takes(Part::Ends) {
        let config = miniature(&shape.config, 0);
        let weights = RandomWeights {
            tensors: config.head_tensors(),
            formats: Formats::from([("output.weight".into(), shape.head)]),
        };
        check_head(&Engine::new(kernels.clone(), config.clone()), &config, &weights)?;
    }
    Ok(())
}

fn check_block(engine: &Engine, config: &Config, weights: &RandomWeights) -> Result<()> {
    let (known, block) =
        (device::cpu_block(config, 0, weights), Block::load(&engine.kernels.gpu, config.layers[0], weights)?);
    let (mut known_cache, mut cache) = (known.new_cache(), DeviceCache::default());
    let mut inputs = question(usize::MAX);
    for (tiling, count) in CALLS {
        let mut rows = Vec::from_iter(inputs.by_ref().take(count * WIDTH));
        let mut answer = rows.clone();
        known.forward(&mut [Lane { cache: &mut known_cache, rows: &mut answer }]);
        engine.forward(
            &[&block],
            &mut [DeviceLane { caches: vec![&mut cache], rows: &mut rows }],
            Some(tiling),
        )?;
        expect(engine, "a block", &rows, &answer)?;
    }
    Ok(())
}

fn check_head(engine: &Engine, config: &Config, weights: &RandomWeights) -> Result<()> {
    let head = Head::load(&engine.kernels.gpu, &weights.vector("output_norm"), weights, "output")?;
    CALLS.into_iter().try_for_each(|(tiling, count)| {
        let rows = Vec::from_iter(question(count * WIDTH));
        expect(
            engine,
            "the head",
            &engine.logits(&head, &rows, Some(tiling))?,
            &device::cpu_logits(config, weights, &rows),
        )
    })
}

fn expect(engine: &Engine, part: &str, values: &[f32], known: &[f32]) -> Result<()> {
    match values.iter().zip(known).filter(|(value, known)| value.to_bits() != known.to_bits()).count() {
        0 => Ok(()),
        wrong => Err(DeviceError(format!(
            "{}'s arithmetic is wrong, so it must not serve: {wrong} of {} known answers for {part} differ; \
             check its driver, its memory and any overclocking",
            engine.kernels.gpu.name(),
            known.len(),
        ))),
    }
}

/// A model of one block, which is like block `index` in all but its sizes.
fn miniature(config: &Config, index: u16) -> Config {
    let mut layer = config.layers[usize::from(index)];
    let attention = &mut layer.attention;
    attention.window = attention.window.map(|window| window.min(24));
    if let Projection::Grouped(grouped) = &mut attention.projection {
        let group = attention.heads / grouped.kv_heads;
        // All heads together must still be a row that any format can store.
        let suits = |count: &usize| (count * group * grouped.head_width).is_multiple_of(256);
        grouped.kv_heads = (1..grouped.kv_heads).find(suits).unwrap_or(grouped.kv_heads);
        attention.heads = group * grouped.kv_heads;
    }
    match &mut layer.feed_forward {
        FeedForwardConfig::Dense(inner_width) => *inner_width = 256,
        FeedForwardConfig::Experts(config) => {
            config.inner_width = 256;
            (config.router.experts, config.router.chosen) =
                (config.router.experts.min(5), config.router.chosen.min(3));
        }
    }
    Config { width: WIDTH, vocabulary: 150, tied_head: false, layers: vec![layer], ..config.clone() }
}
