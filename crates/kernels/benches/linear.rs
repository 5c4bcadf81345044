//! A linear layer's speed on one core, for every format: `cargo bench -p relay-kernels [FORMAT…]`.

use relay_kernels::{Arena, Format, Kernels, Linear, Rows};
use std::{hint::black_box, time::Instant};

/// The gate and up projections of a Llama 8B, which are too large for the CPU's caches.
const INPUTS: usize = 4096;
const OUTPUTS: usize = 28_672;

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let asked = Vec::from_iter(std::env::args().skip(1).filter(|word| !word.starts_with('-')));
    println!(
        "format  instructions   packing, GB/s   1 row, GB/s   billions of weights a second: 4, 8, 32, 128 rows"
    );
    for format in Format::ALL {
        let name = format!("{format:?}");
        if !asked.is_empty() && !asked.contains(&name) {
            continue;
        }
        // Any byte of this makes an ordinary float.
        let row = vec![0x2c; format.row_bytes(INPUTS).unwrap()];
        let tensor = [Rows { format, rows: vec![&row; OUTPUTS] }];
        let gigabytes = (row.len() * OUTPUTS) as f64 / 1e9;
        let pack = || Linear::new_in(&Arena::new(format.packed_bytes(INPUTS * OUTPUTS)), &tensor, INPUTS);
        let (packing, layer) = (gigabytes / least_seconds(pack), pack());
        for kernels in Kernels::available().into_iter().rev().take(2) {
            let seconds = |rows: usize| {
                let inputs = Vec::from_iter((0..rows * INPUTS).map(|at| (at % 97) as f32));
                let mut outputs = vec![0.0; rows * OUTPUTS];
                least_seconds(|| kernels.linear(&layer, &inputs, &mut outputs))
            };
            let rates = [4, 8, 32, 128].map(|rows| (rows * INPUTS * OUTPUTS) as f64 / 1e9 / seconds(rows));
            let instructions = format!("{kernels:?}");
            let instructions = instructions.split('(').nth(1).unwrap();
            println!(
                "{name:<7} {instructions:<12} {packing:>8.1} {:>14.1}        {rates:>6.0?}",
                gigabytes / seconds(1)
            );
        }
    }
}

/// The best of five runs, since a shared machine only ever slows a run down.
fn least_seconds<T>(mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64()
    };
    (0..5).map(time).fold(f64::MAX, f64::min)
}
