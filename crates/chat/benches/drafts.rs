//! How often each drafter hits, what it expected, and what a guess costs:
//! `cargo bench -p relay-chat --bench drafts -- MODEL DRAFTER ANSWERS.json`.
//!
//! `MODEL` answers `scripts/draft-prompts.json`, unless `ANSWERS.json` has its answers from an earlier run.

use relay_chat::{Chat, Drafter};
use relay_model::{Blocks, Draft, History, Model, Sampling, SpanLane};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{fs, sync::Arc, time::Duration, time::Instant};

const ANSWER_TOKENS: usize = 200;

#[derive(Serialize, Deserialize)]
struct Answer {
    set: String,
    sampling: Sampling,
    text: History,
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    let [model, small, path] = &arguments[..] else { return println!("give MODEL DRAFTER ANSWERS.json") };
    let [model, small] = [model, small].map(|name| Model::open(&name.parse().unwrap()).unwrap());
    let model = Arc::new(model);
    if !fs::exists(path).unwrap() {
        fs::write(path, json!(model.on_threads(|| answer_all(&model))).to_string()).unwrap();
    }
    let answers: Vec<Answer> = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let small = Drafter::small_model(&model, small).unwrap();
    for (name, drafter) in [("lookup", Drafter::lookup(&model)), ("model", small)] {
        for group in answers.chunk_by(|a, b| a.set == b.set) {
            report(
                &format!("{name}, {}", group[0].set),
                group.iter().flat_map(|it| guesses(&drafter, it)).collect(),
            );
        }
    }
    let long = answers.iter().flat_map(|answer| &answer.text.tokens).copied().cycle().take(130_000);
    let text = History { tokens: long.collect(), prompt_len: 129_000 };
    let long = Answer { set: String::new(), sampling: Sampling::default(), text };
    report("lookup, after 129,000 tokens", guesses(&Drafter::lookup(&model), &long));
}

/// All prompts at both temperatures, in one batch.
fn answer_all(model: &Arc<Model>) -> Vec<Answer> {
    let prompts: Value = serde_json::from_str(include_str!("../../../scripts/draft-prompts.json")).unwrap();
    let mut answers = Vec::new();
    for (set, temperature) in [("tuning", 0.0), ("tuning", 0.8), ("held_out", 0.0), ("held_out", 0.8)] {
        for (seed, prompt) in (0..).zip(prompts[set].as_array().unwrap()) {
            let chat = json!({"messages": [{"role": "user", "content": prompt["text"]}]});
            let text = History::of_prompt(&Chat::deserialize(chat).unwrap().prompt(model).unwrap().0);
            answers.push(Answer {
                set: format!("{set} at {temperature}"),
                sampling: Sampling::new(seed, temperature),
                text,
            });
        }
    }
    let (mut blocks, all, width) = (Blocks::new(model.clone()), 0..model.info().blocks, model.info().width);
    blocks.hold(all.clone()).unwrap();
    let mut live =
        Vec::from_iter(answers.iter_mut().map(|it| (it, blocks.new_caches(all.clone()), Vec::new())));
    for _ in 0..ANSWER_TOKENS {
        let lanes = live.iter_mut().map(|(answer, caches, rows)| {
            let new = &answer.text.tokens[caches[0].positions() as usize..];
            *rows = model.embed_all(new.iter().copied());
            SpanLane { blocks: all.clone(), caches, rows }
        });
        blocks.forward(&mut Vec::from_iter(lanes)).unwrap();
        let draws = live.iter().map(|(it, caches, rows)| {
            (&rows[rows.len() - width..], &it.sampling, caches[0].positions() - 1, &it.text)
        });
        let mut tokens = model.sample_each(&Vec::from_iter(draws)).into_iter().flatten();
        live.retain_mut(|(answer, ..)| {
            let token = tokens.next().filter(|token| !model.info().end_tokens.contains(token));
            token.inspect(|&token| answer.text.tokens.push(token)).is_some()
        });
    }
    answers
}

/// For each token of the answer: the confidence of its guess, whether that hit, and how long it took.
fn guesses(drafter: &Drafter, Answer { sampling, text, .. }: &Answer) -> Vec<(f32, bool, Duration)> {
    let (prompt, answer) = text.tokens.split_at(text.prompt_len as usize);
    let mut drafts = drafter.open(prompt, sampling.clone(), 0);
    let guess = |(position, &truth)| {
        let began = Instant::now();
        let Draft { token, confidence } =
            drafts.guess(|| true).unwrap_or(Draft { token: u32::MAX, confidence: 0.0 });
        drafts.correct(position, &[truth]);
        (confidence, token == truth, began.elapsed())
    };
    (text.prompt_len..).zip(answer).map(guess).collect()
}

fn report(name: &str, mut guesses: Vec<(f32, bool, Duration)>) {
    let first = guesses[0].2;
    guesses.sort_by_key(|guess| guess.2);
    println!("{name}: the first guess took {first:.1?}, and the median {:.1?}", guesses[guesses.len() / 2].2);
    for range in [0.0..1.1, 0.0..0.1, 0.1..0.3, 0.3..0.5, 0.5..0.7, 0.7..0.9, 0.9..1.1] {
        let within = guesses.iter().filter(|guess| range.contains(&guess.0));
        let count = within.clone().count() as f32;
        let (expected, hits) =
            within.fold((0.0, 0.0), |sum, guess| (sum.0 + guess.0, sum.1 + f32::from(guess.1)));
        println!(
            "  confidence {range:?}: {count} tokens, expected {:.3}, hit {:.3}",
            expected / count,
            hits / count
        );
    }
}
