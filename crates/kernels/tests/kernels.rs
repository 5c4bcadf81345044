//! Each kernel against its plain definition, on every instruction set, in more shapes than the
//! seeded model has.

use relay_kernels::{AttentionScratch, Kernels, KvCache, Matrix};

/// Scattered over `[-2, 2)`.
fn values(seed: u32, count: usize) -> Vec<f32> {
    let hash = |index: u32| (index + 7919 * seed).wrapping_mul(index + 12345).wrapping_mul(0x9e37_79b9);
    (0..count as u32).map(|index| hash(index) as f32 / (1 << 30) as f32 - 2.0).collect()
}

/// Runs `kernel` on every instruction set: all must give the same bits, close to `expected`.
#[track_caller]
fn check(expected: &[f64], tolerance: impl Fn(f64) -> f64, kernel: impl Fn(Kernels, &mut [f32])) {
    let run = |kernels| {
        let mut outputs = vec![f32::NAN; expected.len()];
        kernel(kernels, &mut outputs);
        outputs
    };
    let best = run(Kernels::best());
    for (&output, &expected) in best.iter().zip(expected) {
        assert!((f64::from(output) - expected).abs() <= tolerance(expected), "{output} for {expected}");
    }
    for kernels in Kernels::available() {
        assert!(run(kernels).iter().zip(&best).all(|(a, b)| a.to_bits() == b.to_bits()), "{kernels:?}");
    }
}

fn dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
}

#[test]
fn matmul_is_exactly_the_scalar_loop() {
    for (outputs, depth) in [(16, 1), (32, 96), (48, 32), (64, 7), (80, 33), (192, 32)] {
        let weights = values(1, outputs * depth);
        let matrix = Matrix::new(&weights, depth);
        for rows in 0..10 {
            let inputs = values(2, rows * depth);
            let chain = |row: &[f32], weights: &[f32]| {
                row.iter().zip(weights).fold(0.0, |sum, (x, &w)| x.mul_add(w, sum))
            };
            let expected: Vec<f64> = inputs
                .chunks(depth)
                .flat_map(|row| weights.chunks(depth).map(move |weights| chain(row, weights).into()))
                .collect();
            check(&expected, |_| 0.0, |kernels, outputs| kernels.matmul(&matrix, &inputs, outputs));
        }
    }
}

#[test]
fn exp_is_accurate() {
    let inputs: Vec<f32> = (-4000..=4000).map(|step| step as f32 / 100.0).collect();
    let expected: Vec<f64> = inputs.iter().map(|&x| f64::from(x).exp()).collect();
    // Rounding x·log₂e costs in proportion to x.
    check(
        &expected,
        |y| y * (3e-7 + 8e-8 * y.ln().abs()),
        |kernels, outputs| {
            outputs.copy_from_slice(&inputs);
            kernels.exp(outputs);
        },
    );
}

#[test]
fn swiglu_is_accurate_even_when_saturated() {
    for scale in [1.0, 200.0] {
        let inputs: Vec<f32> = values(3, 3 * 2 * 32).iter().map(|x| x * scale).collect();
        let gated =
            |(&gate, &up): (&f32, &f32)| f64::from(gate) / (1.0 + f64::from(-gate).exp()) * f64::from(up);
        let expected: Vec<f64> =
            inputs.chunks(64).flat_map(|row| row.iter().zip(&row[32..]).map(gated)).collect();
        check(&expected, |y| 1e-6 * (1.0 + y.abs()), |kernels, outputs| kernels.swiglu(32, &inputs, outputs));
    }
}

#[test]
fn rms_norm_is_accurate() {
    let (weights, inputs) = (values(4, 48), values(5, 3 * 48));
    let mut expected = Vec::new();
    for row in inputs.chunks(48) {
        let root = (dot(row, row) / 48.0 + 0.25).sqrt();
        expected.extend(row.iter().zip(&weights).map(|(&x, &w)| f64::from(x) * f64::from(w) / root));
    }
    check(&expected, |_| 1e-6, |kernels, outputs| kernels.rms_norm(&weights, 0.25, &inputs, outputs));
}

#[test]
fn attention_is_a_softmax_over_every_position() {
    for (heads, kv_heads, width) in [(4, 1, 8), (9, 3, 64), (2, 2, 24)] {
        let queries = values(6, heads * width);
        let entries: Vec<_> = (0..200).map(|position| values(7 + position, 2 * kv_heads * width)).collect();
        for positions in [1, 2, 16, 17, 63, 64, 65, 200] {
            let entries = &entries[..positions];
            let mut expected = Vec::new();
            for (head, query) in queries.chunks(width).enumerate() {
                let key = head / (heads / kv_heads) * width;
                let weight = |entry: &[f32]| (dot(query, &entry[key..]) / (width as f64).sqrt()).exp();
                let total: f64 = entries.iter().map(|entry| weight(entry)).sum();
                let mean = |value: usize| {
                    entries.iter().map(|entry| weight(entry) / total * f64::from(entry[value])).sum::<f64>()
                };
                expected.extend((key + kv_heads * width..).take(width).map(mean));
            }
            let mut cache = KvCache::new(kv_heads, width);
            entries.iter().for_each(|entry| cache.push(entry));
            check(
                &expected,
                |_| 1e-5,
                |kernels, outputs| {
                    kernels.attend(&cache, &queries, &mut AttentionScratch::default(), outputs)
                },
            );
        }
    }
}
