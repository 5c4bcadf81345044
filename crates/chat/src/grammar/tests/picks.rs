//! Picks that run ahead of their confirmation, on rows of which some are false.

use super::*;
use crate::{Draw, Picks, Sampler, Sampling, random};

const PROMPT: [u32; 3] = [1, 2, 3];

/// What the last block gives after `text`, or what a liar makes of that.
fn row(model: &Model, text: &[u32], lie: u64) -> Vec<f32> {
    let key = text.iter().fold(lie, |key, &token| random::bits(key, token.into()));
    Vec::from_iter(
        (0..model.info().width as u64).map(|at| (random::bits(key, at) % 201) as f32 / 100.0 - 1.0),
    )
}

fn is_over(draws: &[Draw]) -> bool {
    draws.len() == 150 || matches!(draws.last(), Some(Draw::Token(pick)) if pick.is_last)
}

/// The draws of a chain that picks up to `lag` tokens ahead, and how many of its rows it has had to take back.
fn draws_ahead(model: &Model, sampler: Sampler, lag: usize, seed: u64) -> (Vec<Draw>, usize) {
    let (mut picks, mut draws, mut taken_back) = (Picks::new(sampler), Vec::new(), 0);
    let (mut text, mut are_true) = (PROMPT.to_vec(), Vec::new());
    for step in 0.. {
        let lot = random::bits(seed, step) % 20;
        let mut activation = row(model, &text, u64::from(lot < 2));
        if lot == 0 {
            activation[0] = f32::NAN;
        }
        text.push(picks.pick(model, text.len() as u32 - 1, &activation));
        are_true.push(lot >= 2);
        if are_true.len() <= lag {
            continue;
        }
        if !are_true[0] {
            text.truncate(text.len() - are_true.len());
            taken_back += std::mem::take(&mut are_true).len();
            continue;
        }
        are_true.remove(0);
        draws.push(picks.confirm().unwrap());
        if is_over(&draws) {
            break;
        }
        if let Some(Draw::Back(_)) = draws.last() {
            (text, are_true) = (picks.sampler().text().into(), Vec::new());
        }
    }
    (draws, taken_back)
}

#[test]
fn false_rows_leave_no_trace_in_the_confirmed_draws() {
    let family = qwen3();
    let schema = json!({"type": "array", "items": {"type": "integer", "multipleOf": 100}, "maxItems": 4});
    let request = json!({"response_format": {"type": "json_schema", "schema": schema}, "chat_template_kwargs": {"enable_thinking": false}});
    let (grammar, model) = (family.compile(&request).unwrap().0, &family.model);
    let (mut backs, mut ends, mut taken_back) = (0, 0, 0);
    for seed in 0..12 {
        let logit_bias = Vec::from_iter(b"[1590,]".map(|letter| (letter.into(), 100.0)));
        let sampling = Sampling { logit_bias, frequency_penalty: 0.1, ..Sampling::new(seed, 5.0) };
        let mut sampler = Sampler::new(&PROMPT, sampling, grammar.clone(), Some(2));
        let (ahead, wasted) = draws_ahead(model, sampler.clone(), seed as usize % 6, seed);
        let mut expected = Vec::new();
        while !is_over(&expected) {
            expected.push(sampler.pick(model, &row(model, sampler.text(), 0)).unwrap());
        }
        assert_eq!(ahead, expected, "seed {seed}");
        backs += expected.iter().filter(|it| matches!(it, Draw::Back(_))).count();
        (ends, taken_back) = (ends + usize::from(expected.len() < 150), taken_back + wasted);
    }
    assert!(backs > 0 && ends > 0 && taken_back > 0, "{backs}, {ends}, {taken_back}");
}
