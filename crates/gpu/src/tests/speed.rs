//! Times blocks of Llama 3's shapes, half of them with the finer formats of Q4_K_M:
//!
//!     RELAY_TEST_GPU=cuda cargo test -p relay-gpu blocks_of_real_sizes -- --ignored --nocapture
//!
//! `CASES` replaces the cases below. A digest of the outputs shows whether two builds or two drivers agree.

use super::*;
use Format::*;
use std::time::Instant;

/// The model, its sessions, the rows of each, and the positions before them.
const CASES: &str = "70b,1,1,128 70b,1,8,128 70b,16,1,128 70b,32,1,128 70b,1,512,0 70b,1,512,1536 70b,1,1,4096 70b,1,1,32768 \
                     70b,32,1,2048 8b,1,1,128 8b,1,8,128 8b,32,1,128 8b,1,512,0 8b,1,1,4096 8b,1,1,32768";
/// Two take turns, and so never fit in a GPU's cache.
const BLOCKS: usize = 16;

fn engine_and_blocks(model: &str) -> (Engine, [Block; 2]) {
    let (width, heads, inner, values) =
        if model == "70b" { (8192, 64, 28_672, Q5_K) } else { (4096, 32, 14_336, Q4_K) };
    let shapes = [(values, Q4_K), (Q6_K, Q6_K)].map(|(values, down)| {
        let mut shape = shape(width, attention(heads, 8, 128), FeedForwardConfig::Dense(inner), &[Q4_K]);
        shape.blocks[0].extend([("attn_v.weight".into(), values), ("ffn_down.weight".into(), down)]);
        shape
    });
    let modules = shapes.iter().flat_map(|shape| Plan::new(shape.clone()).modules()).collect();
    let kernels = Arc::new(Kernels::compile(gpu(), modules).unwrap());
    let blocks =
        shapes.each_ref().map(|it| Block::load(&kernels.gpu, it.config.layers[0], &weights(it)).unwrap());
    (Engine::new(kernels, shapes[0].config.clone()), blocks)
}

#[test]
#[ignore = "a measurement, which needs a GPU"]
fn blocks_of_real_sizes() {
    let cases = std::env::var("CASES").unwrap_or(CASES.into());
    let cases = Vec::from_iter(cases.split_whitespace().map(|case| case.split_once(',').unwrap()));
    for of_model in cases.chunk_by(|a, b| a.0 == b.0) {
        let (engine, two) = engine_and_blocks(of_model[0].0);
        let (blocks, width) = (
            Vec::from_iter(two.iter().cycle().take(BLOCKS)),
            if of_model[0].0 == "70b" { 8192 } else { 4096 },
        );
        for (model, case) in of_model {
            let numbers = Vec::from_iter(case.split(',').map(|number| number.parse::<usize>().unwrap()));
            let [sessions, rows, context] = numbers[..] else { panic!("a case has three numbers") };
            let mut caches = vec![vec![DeviceCache::default(); BLOCKS]; sessions];
            caches.iter_mut().flatten().for_each(|cache| engine.pool.extend(cache, context as u32).unwrap());
            let time_and_digest = |_| {
                let (mut caches, mut values) =
                    (caches.clone(), vec![Vec::from_iter(question(rows * width)); sessions]);
                let lanes = caches.iter_mut().zip(&mut values);
                let mut lanes = Vec::from_iter(
                    lanes.map(|(caches, rows)| DeviceLane { caches: caches.iter_mut().collect(), rows }),
                );
                let began = Instant::now();
                engine.forward(&blocks, &mut lanes, None).unwrap();
                (
                    began.elapsed(),
                    values.concat().iter().fold(0, |sum: u32, it| sum.wrapping_mul(31) ^ it.to_bits()),
                )
            };
            let (best, digest) = (0..4).map(time_and_digest).min().unwrap();
            println!(
                "{model}, {sessions} × {rows} rows after {context}: {:.1?} a block, {digest:08x}",
                best / BLOCKS as u32
            );
        }
    }
}
