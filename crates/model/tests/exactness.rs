//! A block is a pure function of its inputs, to the bit, and every input counts.

mod common;

use common::{embed, forward, open, step};
use relay_model::{Digest, Kernels, Lane, Model, ROLLBACK_POSITIONS, Reference, Sampling};
use std::{sync::Arc, thread};

const MODELS: [&str; 2] = ["seeded:1", "hashed:1"];

fn tokens(session: u32, count: u32) -> Vec<u32> {
    (0..count).map(|position| (position * position + 31 * position + 17 * session) % 251).collect()
}

fn digest(rows: &[f32]) -> Digest {
    let mut digest = Digest::default();
    digest.update(rows);
    digest
}

fn reference(name: &str, kernels: Kernels) -> Reference {
    Reference::new(Arc::new(open(name, kernels))).unwrap()
}

/// If a greedy one changes on purpose, raise `ARITHMETIC_REVISION`. A change to the sampler alone is one of the wire's.
#[test]
fn every_instruction_set_gives_the_golden_digests() {
    for kernels in Kernels::available() {
        for (name, temperature, golden) in [
            ("seeded:96", 0.0, "4265f0c8393e6814"),
            ("seeded:96", 0.8, "6ceb1b584eee311b"),
            ("hashed:96", 0.8, "975981987d382a5d"),
        ] {
            let generated = reference(name, kernels).run(&tokens(0, 50), &Sampling::new(7, temperature), 100);
            assert_eq!(generated.digest.to_string(), golden, "{name} at {temperature} on {kernels:?}");
        }
    }
}

#[test]
fn a_cache_that_is_cut_back_keeps_no_trace_of_what_it_held() {
    for name in MODELS {
        let model = open(name, Kernels::best());
        let (block, width) = (model.load_block(0).unwrap(), model.info().width);
        let inputs = embed(&model, &tokens(0, 200));
        let whole = digest(&forward(&model, inputs.clone()));
        // The hashed model goes this far back only to whole pages.
        let is_possible = |kept: &usize| !name.starts_with("hashed") || kept.is_multiple_of(64);
        for kept in [0, 1, 63, 64, 65, 128, 199].into_iter().filter(is_possible) {
            let (mut cache, mut rows) = (block.new_cache(), inputs.clone());
            let (before, after) = rows.split_at_mut(kept * width);
            step(&block, &mut cache, before);
            step(&block, &mut cache, &mut vec![f32::MAX; 70 * width]);
            cache.truncate(kept as u32);
            step(&block, &mut cache, after);
            assert_eq!(digest(&rows), whole, "{name} cut to {kept}");
        }
    }
}

#[test]
fn drafts_are_taken_back_at_any_position_and_a_parent_is_left_whole() {
    for name in MODELS {
        let model = open(name, Kernels::best());
        let (block, width) = (model.load_block(0).unwrap(), model.info().width);
        let inputs = embed(&model, &tokens(0, 200));
        let whole = forward(&model, inputs.clone());
        let mut parent = block.new_cache();
        step(&block, &mut parent, &mut inputs[..190 * width].to_vec());
        for first in [0, 64, 158, 189] {
            let mut cache = parent.clone();
            cache.truncate(first);
            for position in first..200 {
                let drafts = [ROLLBACK_POSITIONS, 1, 7][position as usize % 3];
                step(&block, &mut cache, &mut embed(&model, &tokens(position, drafts)));
                cache.truncate(position + drafts / 2);
                cache.truncate(position);
                let at = position as usize * width..(position as usize + 1) * width;
                let mut row = inputs[at.clone()].to_vec();
                step(&block, &mut cache, &mut row);
                assert_eq!(digest(&row), digest(&whole[at]), "{name} at {position}, from {first}");
            }
        }
        let mut rest = inputs[190 * width..].to_vec();
        step(&block, &mut parent, &mut rest);
        assert_eq!(digest(&rest), digest(&whole[190 * width..]), "{name}'s parent");
    }
}

#[test]
fn chunking_changes_no_bit() {
    for name in MODELS {
        let model = open(name, Kernels::best());
        let inputs = embed(&model, &tokens(0, 300));
        let whole = digest(&forward(&model, inputs.clone()));
        for kernels in Kernels::available() {
            let block = open(name, kernels).load_block(0).unwrap();
            for chunk in [1, 2, 3, 5, 15, 16, 17, 63, 64, 65, 300] {
                let (mut cache, mut rows) = (block.new_cache(), inputs.clone());
                rows.chunks_mut(chunk * model.info().width).for_each(|rows| step(&block, &mut cache, rows));
                assert_eq!(
                    (digest(&rows), cache.positions()),
                    (whole, 300),
                    "{name} by {chunk} on {kernels:?}"
                );
            }
        }
    }
}

#[test]
fn batching_changes_no_bit() {
    for name in MODELS {
        let model = open(name, Kernels::best());
        let (block, width) = (model.load_block(0).unwrap(), model.info().width);
        for batch in [2, 3, 4, 7, 16, 33] {
            let mut sessions: Vec<_> =
                (0..batch).map(|session| embed(&model, &tokens(session, 70 + 3 * session))).collect();
            let alone: Vec<_> = sessions.iter().map(|rows| digest(&forward(&model, rows.clone()))).collect();

            // Sessions advance at different rates; those that are done stay in the batch with no rows.
            let mut caches = vec![block.new_cache(); sessions.len()];
            let mut chunks: Vec<_> = sessions
                .iter_mut()
                .zip(0..)
                .map(|(rows, session)| rows.chunks_mut((1 + session % 5) * width))
                .collect();
            for _ in 0..200 {
                let next = Vec::from_iter(chunks.iter_mut().map(|chunks| chunks.next().unwrap_or_default()));
                let mut rows = Vec::from_iter(next.iter().map(|rows| rows.to_vec()));
                let lanes = caches.iter_mut().zip(&mut rows).map(|(cache, rows)| Lane { cache, rows });
                block.forward(&mut lanes.collect::<Vec<_>>());
                next.into_iter().zip(rows).for_each(|(chunk, outputs)| chunk.copy_from_slice(&outputs));
            }
            assert_eq!(
                sessions.iter().map(|rows| digest(rows)).collect::<Vec<_>>(),
                alone,
                "{name}, {batch} at a time"
            );
        }
    }
}

#[test]
fn threads_change_no_bit() {
    let reference = reference("seeded:8", Kernels::best());
    let run = |&session: &u32| reference.run(&tokens(session, 5 + 9 * session), &Sampling::new(1, 0.8), 60);
    let sessions: Vec<u32> = (0..16).collect();
    let alone: Vec<_> = sessions.iter().map(run).collect();
    for threads in [2, 4, 16] {
        let together: Vec<_> = thread::scope(|scope| {
            let spawn = |share| scope.spawn(move || <[u32]>::iter(share).map(run).collect::<Vec<_>>());
            let workers: Vec<_> = sessions.chunks(sessions.len() / threads).map(spawn).collect();
            workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
        });
        assert_eq!(together, alone, "{threads} threads");
    }
}

#[test]
fn a_hostile_float_gives_the_same_bits_everywhere_and_spares_its_batch() {
    let signalling_nan = f32::from_bits(0xff80_0001);
    for hostile in [f32::NAN, signalling_nan, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, 1e-42, -0.0] {
        for spoiled in [1, 32] {
            let outputs = |kernels| {
                let model = open("seeded:1", kernels);
                let block = model.load_block(0).unwrap();
                let mut honest = embed(&model, &tokens(0, 70));
                let alone = forward(&model, honest.clone());
                let mut rows = honest.clone();
                rows[3 * model.info().width..][..spoiled].fill(hostile);
                block.forward(&mut [
                    Lane { cache: &mut block.new_cache(), rows: &mut rows },
                    Lane { cache: &mut block.new_cache(), rows: &mut honest },
                ]);
                assert_eq!(digest(&honest), digest(&alone));
                (
                    digest(&rows),
                    model.sample(
                        &rows[rows.len() - model.info().width..],
                        &Sampling::new(1, 0.8),
                        69,
                        &Default::default(),
                    ),
                )
            };
            let best = outputs(Kernels::best());
            for kernels in Kernels::available() {
                assert_eq!(outputs(kernels), best, "{hostile} on {kernels:?}");
            }
        }
    }
}

/// The digest of the 20 positions after the first 100, which `damage` may spoil on their way into the cache.
fn digest_after(model: &Model, damage: impl Fn(&mut Vec<f32>)) -> Digest {
    let mut rows = embed(model, &tokens(0, 120));
    let later = rows.split_off(100 * model.info().width);
    damage(&mut rows);
    let cached = rows.len();
    rows.extend(later);
    digest(&forward(model, rows)[cached..])
}

#[test]
fn any_damaged_cached_position_changes_the_digest() {
    for name in MODELS {
        let model = open(name, Kernels::best());
        let (width, intact) = (model.info().width, digest_after(&model, |_| ()));
        for position in 0..100 {
            let row = position * width..(position + 1) * width;
            let dropped = digest_after(&model, |rows| drop(rows.drain(row.clone())));
            let repeated = digest_after(&model, |rows| rows.extend_from_within(row.clone()));
            let altered = digest_after(&model, |rows| rows[row.start + position % width] += 1e-3);
            assert!(![dropped, repeated, altered].contains(&intact), "{name}, position {position}");
        }
    }
}

#[test]
fn the_hashed_model_notices_any_flipped_bit() {
    let model = open("hashed:3", Kernels::best());
    let intact = digest_after(&model, |_| ());
    for bit in 0..32 * model.info().width {
        let flip =
            |rows: &mut Vec<f32>| rows[bit / 32] = f32::from_bits(rows[bit / 32].to_bits() ^ 1 << (bit % 32));
        assert_ne!(digest_after(&model, flip), intact, "bit {bit}");
    }
}

#[test]
fn a_rerun_equals_the_run_whatever_is_claimed() {
    for name in ["seeded:4", "hashed:4"] {
        let (reference, prompt, sampling) =
            (reference(name, Kernels::best()), tokens(0, 30), Sampling::new(3, 0.8));
        let right = reference.run(&prompt, &sampling, 80);
        assert_eq!(reference.rerun(&prompt, &sampling, &right.tokens), right);
        assert_eq!(reference.rerun(&prompt, &sampling, &[]), reference.run(&prompt, &sampling, 0));
        for (index, error) in [(0, 1), (40, 1), (79, 1), (40, 1 << 20)] {
            let mut claimed = right.tokens.clone();
            claimed[index] ^= error;
            assert_eq!(reference.rerun(&prompt, &sampling, &claimed), right, "{name}, token {index}");
        }
    }
}
