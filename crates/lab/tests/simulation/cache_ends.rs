//! Storms in which answers run to the end of unequal KV caches.

use relay_lab::fuzz::{self, Options, Symptom};
use relay_lab::history::{End, Route, Session};

use crate::storms::are_outlived;

fn options() -> Options {
    Options { cache_ends: true, ..Options::default() }
}

#[test]
fn answers_end_where_their_holders_caches_do() {
    are_outlived(0..40, &options());
    are_outlived(40..80, &Options { drafts: true, ..options() });
    are_outlived(80..100, &Options { liars: true, where_possible: true, drafts: true, ..options() });
}

#[test]
fn a_chain_that_has_outgrown_its_holders_gets_a_large_one_from_the_other_chain() {
    [96, 128, 200].into_iter().for_each(|seed| are_outlived(seed..seed + 1, &options()));
}

#[test]
fn a_long_session_whose_repair_passes_one_peer_twice_goes_on() {
    [14, 292, 402].into_iter().for_each(|seed| are_outlived(seed..seed + 1, &options()));
}

#[test]
fn a_verified_session_that_needs_a_peer_several_times_goes_on_or_is_told_that_it_is_too_long() {
    let options = Options { liars: true, where_possible: true, drafts: true, ..options() };
    [1074, 1285, 20397, 20462, 20571].into_iter().for_each(|seed| are_outlived(seed..seed + 1, &options));
}

#[test]
fn an_early_end_and_an_endless_replay_are_caught() {
    let trial = fuzz::trial(14, &options()).unwrap();
    let has = |symptom, words: &str, spoil: fn(&mut Session)| {
        let mut history = trial.history.clone();
        spoil(history.sessions.iter_mut().find(|it| it.end == End::Done).unwrap());
        let problems = fuzz::judge(&trial.scenario, &history, &options());
        problems.iter().any(|it| it.symptom == symptom && it.story.contains(words))
    };
    assert!(has(Symptom::WrongTokens, "was done after 5 tokens", |it| it.tokens.truncate(5)));
    assert!(has(Symptom::Stuck, "routes while it waited", |it| {
        let (route, last) = (it.routes[0].clone(), it.tokens.last_mut().unwrap());
        it.routes.extend((1..50).map(|nth| Route { ms: last.ms + 100 * nth, ..route.clone() }));
        last.ms += 5000;
        it.ended_ms = last.ms;
    }));
}
