use super::*;
use crate::{Drafter, Sampling};

#[test]
fn a_drafter_s_grammar_allows_the_same_after_any_wrong_guesses() {
    for (family, answer) in [
        (
            qwen3(),
            "<think>Hm</think>So\n<tool_call>\n{\"name\": \"f\", \"arguments\": {\"city\": \"Oslo\"}}\n</tool_call>",
        ),
        (
            qwen3_coder(),
            "<tool_call>\n<function=f>\n<parameter=city>\nOslo\n</parameter>\n</function>\n</tool_call>",
        ),
    ] {
        let mut own = family.compile(&with_city()).unwrap().0.unwrap();
        let (mut drafts, answer) = (own.for_drafts(), family.model.encode_bare(answer));
        for (position, &token) in answer.iter().enumerate() {
            // It runs ahead through the ends of thoughts and calls, and then astray.
            let mut guessed = answer[..answer.len().min(position + 9)].to_vec();
            let allowed = drafts.allowed_after(&guessed, 256).unwrap();
            guessed.extend((0..128).rev().find(|&token| allowed[token as usize]));
            drafts.allowed_after(&guessed, 256).unwrap();
            assert_eq!(
                drafts.allowed_after(&answer[..position], 256).unwrap(),
                own.allowed(256).unwrap(),
                "{position}"
            );
            own.advance(token).unwrap();
        }
    }
}

#[test]
fn both_kinds_of_drafter_guess_only_what_the_grammar_allows() {
    let family = llama3();
    let (model, grammar) = (&family.model, family.compile(&with_schema()).unwrap().0);
    let twin = Model::open(&family._folder.path().to_str().unwrap().parse().unwrap()).unwrap();
    let prompt = model.encode_bare("[x] [x] [7] ");
    let guess = |drafter: &Drafter, grammar| {
        let mut drafts = drafter.open(&prompt, Sampling::new(1, 0.8), 0).within(grammar);
        drafts.guess(|| true).map(|first| (first.token as u8, drafts.guess(|| true).map(|it| it.token as u8)))
    };
    let lookup = Drafter::lookup(model);
    assert_eq!(guess(&lookup, None), Some((b'[', Some(b'x'))));
    assert_eq!(guess(&lookup, grammar.as_ref()), Some((b'[', Some(b'7'))));
    let small = Drafter::small_model(model, twin).unwrap();
    assert!(!b" \n[".contains(&guess(&small, None).unwrap().0));
    assert!(b" \n[".contains(&guess(&small, grammar.as_ref()).unwrap().0));
}
