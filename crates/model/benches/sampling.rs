//! What one pick costs, on one core: `cargo bench -p relay-model --bench sampling`.

use relay_model::{History, Sampling, question};
use std::{hint::black_box, time::Instant};

/// Llama 3's.
const VOCABULARY: usize = 128_256;

fn main() {
    // Zipf's law, with the ranks shuffled.
    let logits = Vec::from_iter(question(VOCABULARY).map(|value| -1.2 * (value.abs() + 1e-5).ln()));
    let tokens = Vec::from_iter(question(100_000).map(|value| (value.powi(8) * 30_000.0) as u32));
    let (history, plain) = (History::of_prompt(&tokens), Sampling::new(1, 0.8));
    for (name, sampling) in [
        ("greedy", Sampling::default()),
        ("temperature 0.8", plain.clone()),
        ("top-k 40", Sampling { top_k: 40, ..plain.clone() }),
        ("top-p 0.95", Sampling { top_p: 0.95, ..plain.clone() }),
        ("top-p 0.95 at temperature 5", Sampling { top_p: 0.95, ..Sampling::new(1, 5.0) }),
        ("top-k 40, top-p 0.95", Sampling { top_k: 40, top_p: 0.95, ..plain.clone() }),
        ("a penalty after 100,000 tokens", Sampling { repetition_penalty: 1.1, ..plain.clone() }),
    ] {
        let time = |position| {
            let began = Instant::now();
            black_box(sampling.pick(black_box(&logits), position, &history));
            began.elapsed()
        };
        let mut times = Vec::from_iter((100_000..100_101).map(time));
        times.sort();
        println!("{name}: {:.2?}", times[50]);
    }
}
