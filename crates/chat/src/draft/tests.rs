use super::shelf::{Read, Shelf};
use super::*;
use crate::{Reference, random};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

fn open(name: &str) -> Model {
    Model::open(&name.parse().unwrap()).unwrap()
}

fn twin(name: &str) -> Drafter {
    Drafter::small_model(&open(name), open(name)).unwrap()
}

fn text(seed: u64, count: u64, vocabulary: u64) -> Vec<u32> {
    (0..count).map(|index| (random::bits(seed, index) % vocabulary) as u32).collect()
}

fn guess(drafts: &mut DraftSession) -> Option<Draft> {
    drafts.guess(|| true)
}

#[test]
fn a_model_drafts_its_own_answer_whatever_the_rules_and_however_it_was_led_astray() {
    let plain = Sampling::new(3, 0.8);
    let ruled = Sampling { logit_bias: vec![(7, 3.0)], frequency_penalty: 0.5, top_k: 20, ..plain.clone() };
    for (name, sampling) in [("seeded:2", plain), ("seeded:2", ruled), ("hashed:2", Sampling::default())] {
        let prompt = text(1, 70, 256);
        let answer = Reference::new(open(name).into()).unwrap().run(&prompt, &sampling, 90).tokens;
        let mut drafts = twin(name).open(&prompt, sampling, 0);
        for (position, &token) in (70..).zip(&answer) {
            assert_eq!(guess(&mut drafts).map(|draft| draft.token), Some(token), "{name} at {position}");
            if position % 3 == 0 {
                drafts.correct(position, &[token ^ 1]);
                (0..position % 40).for_each(|_| _ = guess(&mut drafts));
                drafts.correct(position, &[token]);
            }
        }
    }
}

#[test]
fn a_small_model_s_confidence_is_its_rate_of_hits_if_it_errs_as_assumed() {
    for temperature in [0.0, 0.8] {
        let (mut hits, mut expected) = ([0.0f32; 2], [0.0f32; 2]);
        for seed in 0..4000 {
            let small = Vec::from_iter((0..20).map(|token| 6.0 * random::unit(seed, token) as f32));
            let error = |token| crate::gumbel::Noise::new(!seed, 9).of(token) / small_model::SHARPNESS;
            let large = Vec::from_iter((0..).zip(&small).map(|(token, logit)| logit + error(token)));
            let (sampling, text) = (Sampling::new(seed, temperature), History::of_prompt(&[0]));
            let draft = small_model::draw(&small, &sampling, &text).unwrap();
            let bin = usize::from(draft.confidence > 0.3);
            hits[bin] += f32::from(draft.token == sampling.pick(&large, 0, &text));
            expected[bin] += draft.confidence;
        }
        let is_near = |bin: usize| (hits[bin] - expected[bin]).abs() < 4.0 * expected[bin].sqrt();
        assert!(is_near(0) && is_near(1), "{hits:?} against {expected:?}");
    }
}

#[test]
fn a_next_turn_reads_only_what_is_new_unless_it_is_another_user_s() {
    let (drafter, history) = (twin("seeded:1"), text(2, 700, 256));
    let first_guess = |drafter: &Drafter, length: usize, scope| {
        let chunks = AtomicU32::new(0);
        let mut drafts = drafter.open(&history[..length], Sampling::new(1, 0.8), scope);
        (drafts.guess(|| chunks.fetch_add(1, Relaxed) < u32::MAX).unwrap(), chunks.into_inner())
    };
    assert_eq!(first_guess(&drafter, 650, 1).1, 11);
    for length in [700, 300] {
        assert_eq!(first_guess(&drafter, length, 1), (first_guess(&twin("seeded:1"), length, 1).0, 1));
    }
    assert_eq!(first_guess(&drafter, 700, 2).1, 11);
}

#[test]
fn a_guess_that_is_not_wanted_ends_early_and_loses_nothing() {
    let [mut halted, mut straight] =
        [(); 2].map(|()| twin("seeded:1").open(&text(2, 200, 256), Sampling::default(), 0));
    let chunks = AtomicU32::new(0);
    assert_eq!(halted.guess(|| chunks.fetch_add(1, Relaxed) < 2), None);
    assert_eq!(guess(&mut halted), guess(&mut straight));
}

#[test]
fn a_text_beyond_the_model_s_context_is_looked_up() {
    let context = open("seeded:1").info().context as usize;
    let prompt = Vec::from_iter((0..=context as u32).map(|position| position % 100));
    let mut drafts = twin("seeded:1").open(&prompt, Sampling::default(), 0);
    assert_eq!(
        drafts.guess(|| panic!("it reads")).map(|draft| draft.token),
        Some((context as u32 + 1) % 100)
    );
}

#[test]
fn kept_turns_give_way_to_live_sessions_and_live_ones_to_nobody() {
    let (mut shelf, tokens) =
        (Shelf::new(crate::CacheRoom { capacity: 200, recurrence: None, upkeep: 0 }), text(0, 100, 9));
    assert!(shelf.take(128) && !shelf.take(128));
    shelf.give_back(128, 0, Some(Read { tokens: tokens.clone(), caches: Vec::new(), earliest: 0 }));
    assert!(shelf.take(64) && !shelf.take(192) && shelf.find(0, &tokens).is_some());
    assert!(shelf.take(136) && shelf.find(0, &tokens).is_none() && !shelf.take(1));
}

#[test]
fn another_vocabulary_is_refused_by_name() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/fixtures/families/qwen3/folder");
    let error = Drafter::small_model(&open("seeded:2"), open(folder)).err().unwrap().to_string();
    assert!(error.starts_with("`folder` cannot draft for `seeded:2`: their vocabularies differ"), "{error}");
}

fn lookup(prompt: &[u32], sampling: Sampling) -> DraftSession {
    Drafter::lookup(&open("hashed:1")).open(prompt, sampling, 0)
}

#[test]
fn lookup_copies_a_far_passage_with_growing_confidence() {
    let mut prompt = text(4, 130_000, 50);
    prompt.extend_from_within(1000..1008);
    let mut drafts = lookup(&prompt, Sampling::default());
    assert!(!drafts.is_quick());
    let copied = Vec::from_iter((0..30).map(|_| guess(&mut drafts).unwrap()));
    assert!(copied.iter().map(|draft| &draft.token).eq(&prompt[1008..1038]));
    assert!(copied[0].confidence < copied[29].confidence && drafts.is_quick());
    assert_eq!(guess(&mut lookup(&[1, 2, 3], Sampling::default())), None);
}

#[test]
fn a_corrected_lookup_guesses_as_a_new_one_does() {
    let truth = text(5, 600, 4);
    let mut drafts = lookup(&truth[..1], Sampling::default());
    for length in 2..truth.len() {
        drafts.correct(length as u32 - 1, &truth[length - 1..length]);
        let [corrected, new] = [&mut drafts, &mut lookup(&truth[..length], Sampling::default())].map(guess);
        // A table that grew for wrong guesses has other collisions.
        if length.next_power_of_two() - length > 8 {
            assert_eq!(corrected, new, "at {length}");
        }
        (0..length % 7).for_each(|_| _ = guess(&mut drafts));
    }
}

#[test]
fn lookup_obeys_biases_and_penalties() {
    let first = |sampling| {
        let mut drafts = lookup(&[1, 3, 0], sampling);
        drafts.correct(3, &[1, 2, 8, 1, 2, 9, 1]);
        guess(&mut drafts).map(|draft| draft.token)
    };
    let biased = |logit_bias| Sampling { logit_bias, ..Sampling::default() };
    assert_eq!(first(Sampling::default()), Some(2));
    assert_eq!(first(Sampling { frequency_penalty: 1.0, ..Sampling::default() }), Some(3));
    assert_eq!(first(biased(vec![(2, -100.0)])), Some(3));
    assert_eq!(first(biased(vec![(2, f32::NEG_INFINITY), (3, -100.0)])), None);
}
