//! The prefixes that several choices of one request share, each of which is prefilled once.
//!
//! The first choice that needs such a *stem* runs it as a session of its own, while the others wait. All then start from its KV cache.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use crate::error::ApiError;

/// A stem costs one more trip through the chain, so it must spare each choice this many positions.
const SHORTEST_STEM: usize = 16;

/// A tree of a request's stems.
pub struct Stems {
    /// Each with the index of the stem that it continues.
    all: Vec<(Stem, Option<usize>)>,
    /// For each prompt, the index of its longest.
    longest: Vec<Option<usize>>,
}

#[derive(Clone)]
pub struct Stem {
    /// All shared tokens but the last, whose output each choice needs for itself.
    positions: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
enum State {
    #[default]
    Wanted,
    Prefilled,
    Failed(ApiError, Instant),
}

/// The duty to prefill a stem. If it is dropped, it passes to another choice.
pub struct Duty {
    pub positions: usize,
    state: OwnedMutexGuard<State>,
}

impl Stems {
    /// For `n` choices of each of `prompts`.
    pub fn of(prompts: &[Vec<u32>], n: usize) -> Stems {
        let mut stems = Stems { all: Vec::new(), longest: vec![None; prompts.len()] };
        let mut sorted = Vec::from_iter(0..prompts.len());
        sorted.sort_by_key(|&index| &prompts[index]);
        let mut groups = vec![(&sorted[..], None)];
        while let Some((group, mut parent)) = groups.pop() {
            let (first, last) = (&prompts[group[0]], &prompts[group[group.len() - 1]]);
            let shared = common_length(first, last);
            let known = parent.map_or(0, |index: usize| stems.all[index].0.positions);
            if group.len() * n > 1 && shared > known + SHORTEST_STEM {
                stems.all.push((Stem { positions: shared - 1, state: Arc::default() }, parent));
                parent = Some(stems.all.len() - 1);
            }
            if first == last {
                group.iter().for_each(|&index| stems.longest[index] = parent);
            } else {
                let branches = group.chunk_by(|&a, &b| prompts[a].get(shared) == prompts[b].get(shared));
                groups.extend(branches.map(|branch| (branch, parent)));
            }
        }
        stems
    }

    /// Those of one prompt, longest first.
    pub fn of_prompt(&self, prompt: usize) -> Vec<Stem> {
        let indices = std::iter::successors(self.longest[prompt], |&index| self.all[index].1);
        indices.map(|index| self.all[index].0.clone()).collect()
    }
}

impl Stem {
    /// Returns once it is prefilled, or with the duty to do that. Choices that have waited for a failed try share its error.
    pub async fn wait(self) -> Result<Option<Duty>, ApiError> {
        let since = Instant::now();
        let state = self.state.lock_owned().await;
        match &*state {
            State::Prefilled => Ok(None),
            State::Failed(error, at) if *at > since => Err(error.clone()),
            State::Wanted | State::Failed(..) => Ok(Some(Duty { positions: self.positions, state })),
        }
    }
}

impl Duty {
    pub fn end(mut self, outcome: Result<(), ApiError>) {
        *self.state =
            outcome.map_or_else(|error| State::Failed(error, Instant::now()), |()| State::Prefilled);
    }
}

pub fn common_length(a: &[u32], b: &[u32]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn lengths(prompts: &[Vec<u32>], n: usize) -> Vec<Vec<usize>> {
        let stems = Stems::of(prompts, n);
        (0..prompts.len()).map(|it| stems.of_prompt(it).iter().map(|stem| stem.positions).collect()).collect()
    }

    #[test]
    fn examples_and_questions_are_each_a_stem_and_a_lone_prompt_is_one_only_for_several_choices() {
        let prompt = |question, ending| [vec![1; 100], vec![question; 30], vec![ending; 3]].concat();
        let prompts = [prompt(2, 8), prompt(3, 8), prompt(2, 9), vec![5; 40]];
        assert_eq!(lengths(&prompts, 1), [vec![129, 99], vec![99], vec![129, 99], vec![]]);
        assert_eq!(lengths(&prompts, 2), [vec![129, 99], vec![132, 99], vec![129, 99], vec![39]]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_reaches_those_who_waited_and_a_later_choice_tries_again() {
        let stem = Stems::of(&[vec![1; 40]], 3).of_prompt(0).remove(0);
        let duty = stem.clone().wait().await.unwrap().unwrap();
        let waiter = tokio::spawn(stem.clone().wait());
        tokio::time::sleep(Duration::from_secs(1)).await;
        duty.end(Err(ApiError::unavailable("busy", "")));
        assert_eq!(waiter.await.unwrap().err().unwrap().code, "busy");
        stem.clone().wait().await.unwrap().unwrap().end(Ok(()));
        assert!(stem.wait().await.unwrap().is_none());
    }
}
