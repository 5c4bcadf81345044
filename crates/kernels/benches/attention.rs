//! One core's time for a page of the KV cache and four query heads, in floats and in integers, on each instruction set.
//!
//!     cargo bench -p relay-kernels --bench attention

use relay_kernels::{Attention, AttentionScratch, Kernels, KvCache, KvFormat, KvShape, Precision};
use std::hint::black_box;
use std::time::{Duration, Instant};

const PAGE_POSITIONS: usize = 64;

fn numbers(seed: usize, count: usize) -> Vec<f32> {
    (0..count).map(|index| ((seed + index) * (index + 7919) % 2001) as f32 / 500.0 - 2.0).collect()
}

fn best_time(kernels: Kernels, cache: &KvCache, heads: usize) -> Duration {
    let (queries, mut outputs) =
        (numbers(1, heads * cache.shape().key_width), vec![0.0; heads * cache.shape().value_width]);
    let attention = Attention { position: cache.positions() - 1, scale: 0.09, window: None, sinks: &[] };
    let mut scratch = AttentionScratch::default();
    let time = |_| {
        let began = Instant::now();
        kernels.attend(cache, attention, &queries, &mut scratch, black_box(&mut outputs));
        began.elapsed()
    };
    (0..(1_000_000 / cache.positions()).clamp(5, 300)).map(time).min().expect("there are some")
}

fn main() {
    for (name, heads, key_width, value_width) in
        [("64 wide", 4, 64, 64), ("128 wide", 4, 128, 128), ("latent", 16, 576, 512)]
    {
        // The last is far beyond any core's caches.
        for pages in [1, 16, (1 << 19) / key_width] {
            let caches = [Precision::Half.into(), KvFormat::Integers].map(|format| {
                let mut cache = KvCache::new(KvShape {
                    key_width,
                    value_width,
                    value_is_in_key: key_width > value_width,
                    format,
                });
                (0..pages * PAGE_POSITIONS)
                    .for_each(|at| cache.push(&numbers(at, key_width), &numbers(at + 5, value_width)));
                cache
            });
            for (rank, kernels) in
                ["best", "next best"].into_iter().zip(Kernels::available().into_iter().rev())
            {
                let [floats, integers] = caches
                    .each_ref()
                    .map(|cache| best_time(kernels, cache, heads) / (pages * heads / 4) as u32);
                println!(
                    "{name}, {pages} pages, {rank} instructions: floats {floats:.2?}, integers {integers:.2?}"
                );
            }
        }
    }
}
