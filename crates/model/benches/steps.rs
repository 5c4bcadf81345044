//! What one position costs in one block, on one core: `cargo bench -p relay-model`.

use relay_model::{Block, Cache, Lane, Model, Reference, Sampling};
use std::{hint::black_box, sync::Arc, time::Instant};

fn main() {
    for name in ["seeded:96", "hashed:96"] {
        whole_session(name);
    }
    // A peer's share of a loaded machine: both weights and caches have left the CPU's caches
    // by the time that their turn comes again.
    for batch in [1, 4] {
        steps("cold", 2048, batch);
    }
    steps("warm", 1, 1);
}

/// A prompt of 250 tokens and 750 more, as the reference generates and as the checker reruns them.
fn whole_session(name: &str) {
    let model = open(name);
    let position_blocks = 1000 * usize::from(model.info().blocks);
    let reference = Reference::new(model).unwrap();
    let (prompt, sampling): (Vec<u32>, _) = ((0..250).collect(), Sampling::new(1, 0.8));
    let tokens = reference.run(&prompt, &sampling, 750).tokens;
    report(&format!("{name}, run"), position_blocks, || reference.run(&prompt, &sampling, 750));
    report(&format!("{name}, rerun"), position_blocks, || reference.rerun(&prompt, &sampling, &tokens));
}

/// Single positions at a context of about 750, `batch` sessions at a time, through `blocks` blocks in turn.
fn steps(label: &str, blocks: u16, batch: usize) {
    const STEPS: usize = 8;
    let model = open(&format!("seeded:{blocks}"));
    let width = model.info().width;
    let rows = model.embed_all(0..64);

    let load = |index| {
        let block = model.load_block(index).unwrap();
        let caches = vec![block.new_cache(); batch];
        (block, caches)
    };
    let mut blocks: Vec<(Block, Vec<Cache>)> = (0..blocks).map(load).collect();
    // Caches grow side by side, so that their pages lie scattered as in a peer.
    for _ in 0..11 {
        for (block, caches) in &mut blocks {
            for cache in caches {
                block.forward(&mut [Lane { cache, rows: &mut rows.clone() }]);
            }
        }
    }
    let mut rows = Vec::from_iter(rows.chunks(width).map(<[f32]>::to_vec));
    report(&format!("{label} step, batch of {batch}"), STEPS * blocks.len() * batch, || {
        for _ in 0..STEPS {
            for (block, caches) in &mut blocks {
                let lanes = caches.iter_mut().zip(&mut rows);
                block.forward(&mut lanes.map(|(cache, rows)| Lane { cache, rows }).collect::<Vec<_>>());
            }
        }
    });
}

fn open(name: &str) -> Arc<Model> {
    Arc::new(Model::open(&name.parse().unwrap()).unwrap())
}

/// Prints the median of seven runs.
fn report<T>(label: &str, position_blocks: usize, mut work: impl FnMut() -> T) {
    let mut times = [(); 7].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    times.sort();
    println!("{label:<24} {:>8.1} ns", times[3].as_nanos() as f64 / position_blocks as f64);
}
