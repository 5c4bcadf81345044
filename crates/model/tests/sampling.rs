//! The sampler draws from the right distribution, and survives any input.

use relay_model::{History, InputError, Model, Sampling};

const NO_HISTORY: &History = &History { tokens: Vec::new(), prompt_len: 0 };
const PROBABILITIES: [f32; 4] = [0.1, 0.4, 0.2, 0.3];

#[track_caller]
fn assert_draws(sampling: Sampling, weights: [f32; 4]) {
    assert_draws_after(NO_HISTORY, sampling, weights);
}

#[track_caller]
fn assert_draws_after(history: &History, sampling: Sampling, weights: [f32; 4]) {
    const DRAWS: u32 = 40_000;
    let mut counts = [0u32; 4];
    for position in 4..4 + DRAWS {
        counts[sampling.pick(&PROBABILITIES.map(f32::ln), position, history) as usize] += 1;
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
fn top_k_keeps_the_likeliest_at_any_temperature() {
    for temperature in [1e30, f32::INFINITY] {
        assert_draws(Sampling { top_k: 2, ..Sampling::new(2, temperature) }, [0.0, 0.5, 0.0, 0.5]);
    }
}

#[test]
fn min_p_is_a_share_of_the_likeliest_token_after_temperature() {
    assert_draws(Sampling { min_p: 0.4, ..Sampling::new(4, 1.0) }, [0.0, 0.4, 0.2, 0.3]);
    assert_draws(Sampling { min_p: 0.4, ..Sampling::new(4, 0.5) }, [0.0, 0.16, 0.0, 0.09]);
    assert_draws(Sampling { min_p: 1.0, ..Sampling::new(4, 1.0) }, [0.0, 1.0, 0.0, 0.0]);
}

#[test]
fn a_bias_is_added_to_its_tokens_logit() {
    let logit_bias = vec![(0, 2f32.ln()), (3, f32::NEG_INFINITY)];
    assert_draws(Sampling { logit_bias, ..Sampling::new(5, 1.0) }, [0.2, 0.4, 0.2, 0.0]);
}

#[test]
fn a_temperature_that_comes_last_changes_the_odds_and_not_what_is_kept() {
    let last = Sampling { temperature_last: true, ..Sampling::new(4, 0.5) };
    assert_draws(Sampling { min_p: 0.4, ..last.clone() }, [0.0, 0.16, 0.04, 0.09]);
    assert_draws(Sampling { top_p: 0.8, ..last }, [0.0, 0.16, 0.04, 0.09]);
}

#[test]
fn the_repetition_penalty_counts_only_its_range() {
    let sampling = Sampling { repetition_penalty: 2.0, repetition_penalty_range: 2, ..Sampling::new(6, 1.0) };
    assert_draws_after(&History::of_prompt(&[1, 0, 2, 1]), sampling, [0.1, 0.16, 0.04, 0.3]);
}

#[test]
fn only_the_repetition_penalty_counts_the_prompt() {
    let history = History { tokens: vec![0, 1, 1, 2], prompt_len: 1 };
    let plain = Sampling::new(6, 1.0);
    let presence = Sampling { presence_penalty: 2f32.ln(), ..plain.clone() };
    assert_draws_after(&history, presence, [0.1, 0.2, 0.1, 0.3]);
    let frequency = Sampling { frequency_penalty: 2f32.ln(), ..plain.clone() };
    assert_draws_after(&history, frequency, [0.1, 0.1, 0.1, 0.3]);
    assert_draws_after(&history, Sampling { repetition_penalty: 2.0, ..plain }, [0.01, 0.16, 0.04, 0.3]);

    let greedy = Sampling { repetition_penalty: 2.0, ..Sampling::default() };
    assert_eq!(greedy.pick(&[3.0, 0.0, 0.0, 2.0], 3, &history), 3);
}

#[test]
fn a_token_beyond_the_position_is_not_penalised() {
    let history = History { tokens: vec![2, 0], prompt_len: 1 };
    let sampling = Sampling { presence_penalty: 2.0, ..Sampling::default() };
    assert_eq!([0, 1].map(|position| sampling.pick(&[3.0, 2.0, 0.0], position, &history)), [0, 1]);
}

/// Pearson's statistic, for counts that should follow `weights`. Its mean is one less than their number.
fn chi_squared(counts: &[u32], weights: &[f32]) -> f32 {
    let scale = counts.iter().sum::<u32>() as f32 / weights.iter().sum::<f32>();
    counts
        .iter()
        .zip(weights)
        .map(|(&count, weight)| (count as f32 - weight * scale).powi(2) / (weight * scale))
        .sum()
}

#[test]
fn a_long_tail_is_drawn_in_proportion_over_seeds_and_over_positions() {
    let weights = Vec::from_iter((0..200).map(|token| 1.0 / (1 + token * 77 % 200) as f32));
    let logits = Vec::from_iter(weights.iter().map(|weight| weight.ln()));
    for (seeds, positions) in [(1, 50_000), (50_000, 1), (224, 224)] {
        let mut counts = [0; 200];
        for sampling in (0..seeds).map(|seed| Sampling::new(seed, 1.0)) {
            (0..positions).for_each(|at| counts[sampling.pick(&logits, at, NO_HISTORY) as usize] += 1);
        }
        // Four standard deviations either way.
        assert!((119.0..279.0).contains(&chi_squared(&counts, &weights)), "{seeds} seeds drew {counts:?}");
    }
}

#[test]
fn neighbouring_seeds_and_positions_draw_independently() {
    let draw = |seed, position| Sampling::new(seed, 1.0).pick(&[0.0; 10], position, NO_HISTORY) as usize;
    for (seeds_apart, positions_apart) in [(0, 1), (1, 0), (1, 1)] {
        let mut pairs = [0; 100];
        (0..20_000).for_each(|at| {
            pairs[10 * draw(7, 2 * at) + draw(7 + seeds_apart, 2 * at + positions_apart)] += 1
        });
        assert!((43.0..155.0).contains(&chi_squared(&pairs, &[1.0; 100])), "{pairs:?}");
    }
}

/// A running sum of probabilities would shift under every later token.
#[test]
fn banning_a_token_changes_only_the_picks_that_were_that_token() {
    let (plain, logits) = (Sampling::new(8, 1.0), [0.0; 20]);
    let banning = Sampling { logit_bias: vec![(3, f32::NEG_INFINITY)], ..plain.clone() };
    for position in 0..1000 {
        let [before, after] = [&plain, &banning].map(|sampling| sampling.pick(&logits, position, NO_HISTORY));
        assert_eq!(before == after, before != 3);
    }
}

#[test]
fn a_bias_must_be_short_and_within_the_vocabulary() {
    let check = |logit_bias| Sampling { logit_bias, ..Sampling::default() }.check(10);
    assert_eq!(check(vec![(9, 1.0); Sampling::MOST_BIASES]), Ok(()));
    assert!(matches!(
        check(vec![(9, 1.0); Sampling::MOST_BIASES + 1]),
        Err(InputError::TooManyBiases { .. })
    ));
    assert!(matches!(check(vec![(10, 1.0)]), Err(InputError::UnknownToken { .. })));
}

#[test]
fn the_lowest_id_wins_a_tie() {
    let logits = [1.0, 3.0, 3.0];
    assert_eq!(Sampling::default().pick(&logits, 0, NO_HISTORY), 1);
    assert_eq!(Sampling { top_k: 1, ..Sampling::new(0, 1.0) }.pick(&logits, 0, NO_HISTORY), 1);
}

#[test]
fn no_float_makes_it_leave_the_vocabulary() {
    let floats = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, f32::MAX, f32::MIN, 1e-42, 0.0, 0.5];
    for logit in floats {
        for temperature in floats {
            for top_p in floats {
                let sampling = Sampling {
                    top_p,
                    min_p: top_p,
                    logit_bias: vec![(1, top_p), (9, 1.0)],
                    repetition_penalty: top_p,
                    frequency_penalty: temperature,
                    ..Sampling::new(3, temperature)
                };
                let history = History { tokens: vec![0, 9, 2], prompt_len: 1 };
                for logits in [[logit, 1.0, logit], [logit; 3]] {
                    assert!(sampling.pick(&logits, 0, &history) < 3);
                }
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
            let sample = |position| {
                model.sample(&activation, &Sampling::new(seed, temperature), position, NO_HISTORY).unwrap()
            };
            (first..first + 50).map(sample).collect()
        };
        assert_ne!(draws(1, 0.8, 0), draws(2, 0.8, 0));
        assert_ne!(draws(1, 0.8, 0), draws(1, 1.5, 0));
        assert_ne!(draws(1, 0.8, 0), draws(1, 0.8, 1));
        assert_eq!(
            draws(1, 0.0, 0),
            [Sampling::default().pick(&model.logits(&activation), 0, NO_HISTORY); 50]
        );
    }
}

#[test]
fn the_hashed_model_picks_no_token_from_a_nan_whatever_the_settings() {
    let (model, plain) = (Model::open(&"hashed:1".parse().unwrap()).unwrap(), Sampling::default());
    let biased = Sampling { logit_bias: vec![(35, 1.0)], ..plain.clone() };
    for sampling in [biased, Sampling { presence_penalty: 1.0, ..plain.clone() }, plain] {
        assert!(model.sample(&[1.0; 4], &sampling, 0, NO_HISTORY).is_ok());
        assert!(model.sample(&[1.0, f32::NAN, 1.0, 1.0], &sampling, 0, NO_HISTORY).is_err());
    }
}
