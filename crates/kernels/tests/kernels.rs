//! Each kernel against its plain definition, on every instruction set, in more shapes than the
//! seeded model has.

use half::f16;
use relay_kernels::{Attention, AttentionScratch, KvCache, KvFormat, KvShape, Precision};
use relay_kernels::{Format, Kernels, Linear, Matrix, Rows};

/// Scattered over `[-2, 2)`.
fn values(seed: u32, count: usize) -> Vec<f32> {
    let hash = |index: u32| (index + 7919 * seed).wrapping_mul(index + 12345).wrapping_mul(0x9e37_79b9);
    (0..count as u32).map(|index| hash(index) as f32 / (1 << 30) as f32 - 2.0).collect()
}

/// The same, without a pattern that a Hadamard turn would find.
fn noise(seed: u32, count: usize) -> Vec<f32> {
    let mix = |bits: u32| (bits ^ bits >> 15).wrapping_mul(0x9e37_79b9);
    (0..count as u32).map(|index| mix(mix(mix(seed << 16 | index))) as f32 / (1 << 30) as f32 - 2.0).collect()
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

/// One stored row of each format, and its weights as llama.cpp reads them: see `scripts/record-formats.py`.
fn recorded_rows() -> Vec<(Format, Vec<u8>, Vec<f32>)> {
    let rows = include_str!("fixtures/formats.jsonl").lines().map(|line| serde_json::from_str(line).unwrap());
    rows.collect()
}

#[test]
fn every_format_is_read_as_llama_cpp_reads_it() {
    for format in Format::ALL {
        let (_, bytes, expected) = recorded_rows().into_iter().find(|row| row.0 == format).unwrap();
        let mut weights = vec![0.0; expected.len()];
        Linear::new(&[Rows { format, rows: vec![&bytes] }], expected.len()).row(0, &mut weights);
        assert_eq!(weights, expected, "{format:?}");
    }
}

#[test]
fn a_stored_half_that_is_not_finite_spoils_its_own_output_and_no_other() {
    // MXFP4 and NVFP4 have no half floats, IQ1_M's is scattered, and the other two multiply as they are.
    let has_halves = |format: &Format| {
        ![Format::F32, Format::BF16, Format::MXFP4, Format::NVFP4, Format::IQ1_M].contains(format)
    };
    for (format, sound, weights) in recorded_rows().into_iter().filter(|row| has_halves(&row.0)) {
        let mut spoilt = 0;
        for at in (0..sound.len()).step_by(2) {
            let (mut damaged, depth) = (sound.clone(), weights.len());
            damaged[at..at + 2].copy_from_slice(&f16::INFINITY.to_le_bytes());
            let tensors = [[&damaged, &sound], [&sound, &damaged]];
            let layer = Linear::new(
                &tensors.map(|rows| Rows { format, rows: rows.map(Vec::as_slice).into() }),
                depth,
            );
            let (mut row, mut outputs) = (vec![0.0; depth], [0.0; 8]);
            layer.row(0, &mut row);
            Kernels::best().linear(&layer, &values(1, 2 * depth), &mut outputs);
            // Two bytes of codes leave the weights small. A half that is taken for a number makes them 65,504 times its codes.
            let is_half = row[0].is_nan();
            assert!(is_half || row.iter().all(|weight| weight.abs() < 3e4), "{format:?} at {at}");
            assert_eq!(outputs.map(f32::is_nan)[..], [is_half, false, false, is_half].repeat(2));
            spoilt += usize::from(is_half);
        }
        assert!(spoilt > 0, "{format:?}");
    }
}

#[test]
fn iq1_m_s_scattered_half_spoils_its_output_if_it_is_not_finite() {
    for half in [f16::INFINITY, -f16::NAN, f16::MAX, f16::from_bits(0x3c00)] {
        let (mut stored, mut row) = ([0; 56], [0.0; 256]);
        (0..4).for_each(|nibble| stored[49 + 2 * nibble] = ((half.to_bits() >> (4 * nibble)) as u8) << 4);
        Linear::new(&[Rows { format: Format::IQ1_M, rows: vec![&stored] }], 256).row(0, &mut row);
        assert_eq!(row[0].is_nan(), !half.is_finite(), "{half}");
    }
}

#[test]
fn no_format_takes_much_more_memory_than_its_file() {
    for format in Format::ALL {
        for inputs in [256, 576, 2880, 8192] {
            let Some(stored) = format.row_bytes(inputs) else { continue };
            // Padding weighs most where a weight has the fewest bits.
            let most_permille = match format {
                Format::IQ1_S => 1040,
                Format::IQ2_XXS => 1031,
                _ => 1030,
            };
            assert!(format.packed_bytes(inputs) * 1000 <= stored * most_permille, "{format:?}");
        }
    }
}

#[test]
fn a_linear_layer_multiplies_by_those_weights_in_every_format() {
    for (format, bytes, weights) in recorded_rows() {
        // Rows are pieced together from the recorded blocks, and end in part of a superblock if they can.
        let (unit, depth) = [(32, 352), (64, 320), (256, 768)]
            .into_iter()
            .find(|it| format.row_bytes(it.0).is_some())
            .unwrap();
        let blocks = Vec::from_iter(bytes.chunks(format.row_bytes(unit).unwrap()).zip(weights.chunks(unit)));
        let row = |output: usize| -> (Vec<u8>, Vec<f32>) {
            let picks = (0..depth / unit).map(|at| blocks[((output >> at) + at * output) % blocks.len()]);
            (
                picks.clone().flat_map(|pick| pick.0).copied().collect(),
                picks.flat_map(|pick| pick.1).copied().collect(),
            )
        };
        // Two tensors, neither of whole slabs.
        let rows = Vec::from_iter((0..70 + 19).map(row));
        let stored = Vec::from_iter(rows.iter().map(|row| &row.0[..]));
        let layer = Linear::new(
            &[&stored[..70], &stored[70..]].map(|rows| Rows { format, rows: rows.into() }),
            depth,
        );

        // Rounding to 12 bits leaves these inputs as they are, so the tolerance can be tight.
        let mut inputs = Vec::from_iter(values(8, 15 * depth).iter().map(|x| (x * 1000.0).round() / 1024.0));
        inputs.iter_mut().step_by(32).for_each(|input| *input = 2047.0 / 1024.0);
        let expected =
            Vec::from_iter(inputs.chunks(depth).flat_map(|input| rows.iter().map(|row| dot(input, &row.1))));
        let tolerance = rows.iter().map(|row| dot(&row.1, &row.1).sqrt()).fold(0.0, f64::max) * 1e-5;
        check(&expected, |_| tolerance, |kernels, outputs| kernels.linear(&layer, &inputs, outputs));

        // Fifteen rows went in tiles of every size. One at a time, they give the same bits.
        let mut together = vec![0.0; expected.len()];
        Kernels::best().linear(&layer, &inputs, &mut together);
        check(
            &Vec::from_iter(together.into_iter().map(f64::from)),
            |_| 0.0,
            |kernels, outputs| {
                let rows = inputs.chunks(depth).zip(outputs.chunks_mut(layer.outputs()));
                rows.for_each(|(inputs, outputs)| kernels.linear(&layer, inputs, outputs));
            },
        );
        Kernels::best().linear(&layer, &[], &mut []);
    }
}

#[test]
fn inputs_are_rounded_to_twelve_bits_and_the_largest_products_do_not_overflow() {
    // Every weight is -32 times -128, under a half float of 1.
    let block = [&[0; 192][..], &[0x80; 16], &[0, 0x3c]].concat();
    let layer = Linear::new(&[Rows { format: Format::Q6_K, rows: vec![&block] }], 256);
    let mut uneven = [0.0; 256];
    uneven[..5].copy_from_slice(&[-2047.0, 0.49, 0.51, 2.5, 3.5]);
    let inputs = [[2047.0; 256], [-2047.0; 256], uneven].concat();
    let expected = [256.0 * 2047.0, -256.0 * 2047.0, -2047.0 + 1.0 + 2.0 + 4.0].map(|sum| sum * 4096.0);
    check(&expected, |_| 0.0, |kernels, outputs| kernels.linear(&layer, &inputs, outputs));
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

const FORMATS: [KvFormat; 3] =
    [KvFormat::Floats(Precision::Full), KvFormat::Floats(Precision::Half), KvFormat::Integers];

/// A key and a value for each of 1,100 positions, which 16 bits hold exactly.
fn entries(shape: KvShape) -> Vec<(Vec<f32>, Vec<f32>)> {
    let halves = |seed, count| Vec::from_iter(noise(seed, count).iter().map(|&x| f16::from_f32(x).to_f32()));
    let entry = |position: u32| {
        let value_seed = if shape.value_is_in_key { 7 } else { 1000 };
        (halves(7 + position, shape.key_width), halves(value_seed + position, shape.value_width))
    };
    (0..1100).map(entry).collect()
}

fn cache_of(shape: KvShape, entries: &[(Vec<f32>, Vec<f32>)]) -> KvCache {
    let mut cache = KvCache::new(shape);
    entries.iter().for_each(|(key, value)| cache.push(key, value));
    cache
}

fn attend(cache: &KvCache, attention: Attention<'_>, queries: &[f32]) -> Vec<u32> {
    let mut outputs = vec![0.0; queries.len() / cache.shape().key_width * cache.shape().value_width];
    Kernels::best().attend(cache, attention, queries, &mut AttentionScratch::default(), &mut outputs);
    outputs.into_iter().map(f32::to_bits).collect()
}

#[test]
fn attention_is_a_softmax_over_the_window_and_the_sink() {
    // Rounding these values to 8 bits has a deviation of about 0.008, which averages out over the positions.
    for (format, of_one_value) in FORMATS.into_iter().zip([0.0, 0.0, 0.04]) {
        let plain = |width| KvShape::new(width, format);
        for (heads, shape, window, has_sinks) in [
            (4, plain(8), None, false),
            (3, plain(64), Some(1), true),
            (1, plain(24), Some(70), false),
            (6, KvShape { value_width: 16, ..plain(24) }, Some(16), true),
            (9, KvShape { value_width: 32, value_is_in_key: true, ..plain(40) }, None, false),
            (2, plain(160), Some(600), true),
            (5, KvShape { value_width: 256, value_is_in_key: true, ..plain(264) }, None, true),
        ] {
            let (queries, sinks) =
                (values(6, heads * shape.key_width), values(5, heads * usize::from(has_sinks)));
            let (entries, scale) = (entries(shape), 0.2);
            let cache = cache_of(shape, &entries);
            for end in [1usize, 2, 16, 17, 63, 64, 65, 134, 512, 513, 1100] {
                let seen = &entries[end.saturating_sub(window.unwrap_or(end))..end];
                let (mut expected, mut tolerance) = (Vec::new(), 1e-5f64);
                for (head, query) in queries.chunks(shape.key_width).enumerate() {
                    let weights = Vec::from_iter(seen.iter().map(|(key, _)| (dot(query, key) * 0.2).exp()));
                    let sink = sinks.get(head).map_or(0.0, |&sink| f64::from(sink).exp());
                    let total = sink + weights.iter().sum::<f64>();
                    tolerance = tolerance
                        .max(of_one_value * weights.iter().map(|w| w * w).sum::<f64>().sqrt() / total);
                    expected.extend((0..shape.value_width).map(|at| {
                        let terms = seen.iter().zip(&weights).map(|((_, value), w)| w * f64::from(value[at]));
                        terms.sum::<f64>() / total
                    }));
                }
                let attention = Attention { position: end - 1, scale, window, sinks: &sinks };
                check(
                    &expected,
                    |_| tolerance,
                    |kernels, outputs| {
                        kernels.attend(&cache, attention, &queries, &mut AttentionScratch::default(), outputs)
                    },
                );
            }
        }
    }
}

#[test]
fn later_positions_and_other_heads_change_no_bit_of_attention() {
    for shape in FORMATS.map(|it| KvShape::new(8, it)) {
        let (entries, queries) = (entries(shape), values(6, 5 * 8));
        let attention = Attention { position: 69, scale: 0.3, window: Some(40), sinks: &[] };
        let mut cache = cache_of(shape, &entries[..70]);
        let singly = Vec::from_iter(queries.chunks(8).flat_map(|query| attend(&cache, attention, query)));
        let hostile = [f32::NAN, f32::INFINITY, f32::MIN, -1e5].repeat(2);
        (0..70).for_each(|_| cache.push(&hostile, &hostile));
        assert_eq!(attend(&cache, attention, &queries), singly);
    }
}

#[test]
fn a_clone_that_is_cut_back_and_continued_leaves_the_original_alone() {
    FORMATS.into_iter().for_each(|format| cut_back_and_continue(KvShape::new(8, format)));
}

fn cut_back_and_continue(shape: KvShape) {
    let (entries, queries) = (entries(shape), values(6, 8));
    let last = |cache: &KvCache| {
        attend(
            cache,
            Attention { position: cache.positions() - 1, scale: 0.3, window: None, sinks: &[] },
            &queries,
        )
    };
    let original = cache_of(shape, &entries);
    let mut clone = original.clone();
    clone.truncate(100);
    entries[..5].iter().for_each(|(key, value)| clone.push(key, value));
    assert_eq!(last(&clone), last(&cache_of(shape, &[&entries[..100], &entries[..5]].concat())));
    assert_eq!(last(&original), last(&cache_of(shape, &entries)));
}

#[test]
fn gathered_positions_attend_as_if_no_others_had_come() {
    let chosen = Vec::from_iter((3..400).step_by(5).take(64).chain(448..512).chain([700, 777, 1099]));
    for (format, value_is_in_key) in FORMATS.into_iter().flat_map(|format| [(format, false), (format, true)])
    {
        let shape = KvShape { key_width: 104, value_width: 96, value_is_in_key, format };
        let (entries, queries) = (entries(shape), values(6, 104));
        let attention = Attention { position: chosen.len() - 1, scale: 0.1, window: None, sinks: &[] };
        let only = cache_of(shape, &Vec::from_iter(chosen.iter().map(|&at| entries[at].clone())));
        let gathered = cache_of(shape, &entries).gather(&chosen);
        assert_eq!(attend(&gathered, attention, &queries), attend(&only, attention, &queries));
    }
}

#[test]
fn the_largest_integers_do_not_overflow() {
    // The turn makes all dimensions of these equally large.
    let spike = |size: f32| [&[size][..], &[0.0; 511]].concat();
    let entries = Vec::from_iter(
        (0..128).map(|at| if at < 64 { (spike(-1.0), spike(0.0)) } else { (spike(1.0), spike(1.0)) }),
    );
    let cache = cache_of(KvShape::new(512, KvFormat::Integers), &entries);
    let attention = Attention { position: 127, scale: 0.5, window: None, sinks: &[] };
    let expected = spike(1.0 / (1.0 + (-1.0f32).exp())).into_iter().map(f64::from).collect::<Vec<_>>();
    check(
        &expected,
        |_| 1e-4,
        |kernels, outputs| {
            kernels.attend(&cache, attention, &spike(1.0), &mut AttentionScratch::default(), outputs)
        },
    );
}

#[test]
fn large_dimensions_of_integer_keys_do_not_drown_the_others() {
    // Two dimensions within the latent, and the whole rotary part. The queries are as much smaller there.
    let factor = |dimension: usize| {
        if dimension >= 128 {
            1024.0
        } else if dimension % 64 == 9 {
            16.0
        } else {
            1.0
        }
    };
    let result = |format| {
        let mut cache =
            KvCache::new(KvShape { key_width: 136, value_width: 128, value_is_in_key: true, format });
        for position in 0..100 {
            cache.push(
                &Vec::from_iter(noise(position, 136).iter().enumerate().map(|(at, x)| x * factor(at))),
                &[],
            );
        }
        let query = Vec::from_iter(noise(500, 136).iter().enumerate().map(|(at, x)| x / factor(at)));
        attend(&cache, Attention { position: 99, scale: 0.1, window: None, sinks: &[] }, &query)
    };
    for (found, known) in result(KvFormat::Integers).into_iter().zip(result(Precision::Full.into())) {
        assert!((f32::from_bits(found) - f32::from_bits(known)).abs() < 0.02);
    }
}

#[test]
fn values_that_are_in_integer_keys_are_rounded_without_a_bias() {
    let mut cache = KvCache::new(KvShape {
        key_width: 512,
        value_width: 512,
        value_is_in_key: true,
        format: KvFormat::Integers,
    });
    for position in 0..2000 {
        let key = noise(position / 2, 512);
        cache.push(&Vec::from_iter(key.iter().map(|x| if position % 2 == 0 { *x } else { -x })), &[]);
    }
    let means =
        attend(&cache, Attention { position: 1999, scale: 0.0, window: None, sinks: &[] }, &[0.0; 512]);
    // Turning back gathers a common bias into one dimension, where rounding all ties upwards would leave 0.02.
    assert!(means.into_iter().all(|mean| f32::from_bits(mean).abs() < 1e-3));
}
