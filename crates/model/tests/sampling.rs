//! The sampler draws from the right distribution, and survives any input.

use relay_model::{Model, Sampling};

const PROBABILITIES: [f32; 4] = [0.1, 0.4, 0.2, 0.3];

#[track_caller]
fn assert_draws(sampling: Sampling, weights: [f32; 4]) {
    const DRAWS: u32 = 40_000;
    let mut counts = [0u32; 4];
    for position in 0..DRAWS {
        counts[sampling.pick(&PROBABILITIES.map(f32::ln), position) as usize] += 1;
    }
    for (count, weight) in counts.into_iter().zip(weights) {
        let error = count as f32 / DRAWS as f32 - weight / weights.iter().sum::<f32>();
        assert!(error.abs() < 0.01 && (weight > 0.0 || count == 0), "drew {counts:?}");
    }
}

#[test]
fn temperature_shapes_the_distribution() {
    assert_draws(Sampling::new(1, 1.0), PROBABILITIES);
    assert_draws(Sampling::new(1, 0.5), PROBABILITIES.map(|p| p * p));
    assert_draws(Sampling::new(1, 0.0), [0.0, 1.0, 0.0, 0.0]);
}

#[test]
fn top_k_cuts_first_and_top_p_cuts_what_is_left() {
    let cut = |top_k, top_p| Sampling { top_k, top_p, ..Sampling::new(2, 1.0) };
    assert_draws(cut(3, 1.0), [0.0, 0.4, 0.2, 0.3]);
    assert_draws(cut(9, 1.0), PROBABILITIES);
    assert_draws(cut(0, 0.75), [0.0, 0.4, 0.2, 0.3]);
    assert_draws(cut(3, 0.75), [0.0, 0.4, 0.0, 0.3]);
    assert_draws(cut(0, 0.0), [0.0, 1.0, 0.0, 0.0]);
}

#[test]
fn the_lowest_id_wins_a_tie() {
    let logits = [1.0, 3.0, 3.0];
    assert_eq!(Sampling::default().pick(&logits, 0), 1);
    assert_eq!(Sampling { top_k: 1, ..Sampling::new(0, 1.0) }.pick(&logits, 0), 1);
}

#[test]
fn no_float_makes_it_leave_the_vocabulary() {
    let floats = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, f32::MIN, 1e-42, 0.0, 0.5];
    for logit in floats {
        for temperature in floats {
            for top_p in floats {
                let sampling = Sampling { seed: 3, temperature, top_k: 0, top_p };
                assert!(sampling.pick(&[logit, 1.0, logit], 0) < 3 && sampling.pick(&[logit; 3], 0) < 3);
            }
        }
    }
}

#[test]
fn both_models_sample_by_seed_temperature_and_position() {
    for name in ["seeded:1", "hashed:1"] {
        let model = Model::open(&name.parse().unwrap()).unwrap();
        let mut activation = vec![0.0; model.info().width];
        model.embed(5, &mut activation);
        let draws = |seed, temperature, first: u32| -> Vec<u32> {
            let sample = |position| model.sample(&activation, &Sampling::new(seed, temperature), position);
            (first..first + 50).map(sample).collect()
        };
        assert_ne!(draws(1, 0.8, 0), draws(2, 0.8, 0));
        assert_ne!(draws(1, 0.8, 0), draws(1, 1.5, 0));
        assert_ne!(draws(1, 0.8, 0), draws(1, 0.8, 1));
        assert_eq!(draws(1, 0.0, 0), [Sampling::default().pick(&model.logits(&activation), 0); 50]);
    }
}
