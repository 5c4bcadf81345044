//! A drafter's guesses beyond a session's tokens: which to ask for next, and how far to believe them.

use std::collections::VecDeque;

use crate::activation_log::ActivationLog;
use crate::{Draft, DraftOrder, SessionId};

/// A drafter's record fades by this much with each token, so that one which is no longer asked gets another try.
const RECORD_MEMORY: f32 = 63.0 / 64.0;
/// It starts out as if so many of its guesses had proved right.
const PRIOR_HITS: f32 = 4.0;

pub(super) struct Guesses {
    /// They follow the session's tokens, whether or not they have been sent.
    made: VecDeque<Draft>,
    /// The drafter's text agrees with the tokens and those guesses before this position.
    agreed: u32,
    /// The position that the drafter is guessing at.
    ordered: Option<u32>,
    /// It had no guess, and is not asked again before the next token.
    is_at_a_loss: bool,
    /// How many guesses have lately proved right, and how many should have by their confidence.
    hits: f32,
    promised: f32,
}

impl Guesses {
    pub fn new(prompt_length: u32) -> Guesses {
        Guesses {
            made: VecDeque::new(),
            agreed: prompt_length,
            ordered: None,
            is_at_a_loss: false,
            hits: 0.0,
            promised: 0.0,
        }
    }

    pub fn len(&self) -> u32 {
        self.made.len() as u32
    }

    /// Each guess, and the chance that it and all before it are right.
    pub fn chances(&self) -> impl Iterator<Item = (u32, f32)> {
        let trust = self.trust();
        self.made.iter().scan(1.0, move |chance, draft| {
            *chance *= trust * draft.confidence;
            Some((draft.token, *chance))
        })
    }

    /// The share of its confidence that the drafter has earned.
    pub fn trust(&self) -> f32 {
        ((self.hits + PRIOR_HITS) / (self.promised + PRIOR_HITS)).min(1.0)
    }

    /// The order for the next guess, unless the drafter is busy or at a loss.
    pub fn order(&mut self, session: SessionId, tokens: &ActivationLog) -> Option<DraftOrder> {
        if self.ordered.is_some() || self.is_at_a_loss {
            return None;
        }
        let position = tokens.end() + self.len();
        let from = std::mem::replace(&mut self.agreed, position);
        self.ordered = Some(position);
        Some(DraftOrder { session, from, tokens: (from..position).map(|at| tokens.token_at(at)).collect() })
    }

    /// Takes the drafter's answer. Tokens may have come since the order, and made it useless.
    pub fn on_answer(&mut self, tokens: &ActivationLog, draft: Option<Draft>) {
        let Some(position) = self.ordered.take().filter(|&position| position == self.agreed) else { return };
        match draft {
            None => self.is_at_a_loss = position >= tokens.end(),
            Some(draft) if position < tokens.end() => {
                self.agreed += u32::from(tokens.token_at(position) == draft.token)
            }
            Some(draft) => {
                self.made.push_back(draft);
                self.agreed += 1;
            }
        }
    }

    /// Takes the session's true token at `position`.
    pub fn on_token(&mut self, position: u32, token: u32) {
        let guess = self.made.pop_front();
        let is_hit = guess.is_some_and(|it| it.token == token);
        self.hits = RECORD_MEMORY * self.hits + f32::from(is_hit);
        self.promised = RECORD_MEMORY * self.promised + guess.map_or(0.0, |it| it.confidence);
        self.is_at_a_loss = false;
        if !is_hit {
            self.forget_from(position);
        }
    }

    /// The drafter's text is wrong from `position` on.
    pub fn forget_from(&mut self, position: u32) {
        self.made.clear();
        self.agreed = self.agreed.min(position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::activation_log::tests::tokens;
    use crate::client::testing::SESSION;

    fn sure_of(token: u32) -> Option<Draft> {
        Some(Draft { token, confidence: 1.0 })
    }

    fn next_order(guesses: &mut Guesses, text: &[u32]) -> Option<(u32, Vec<u32>)> {
        guesses.order(SESSION, &tokens(text.iter().copied())).map(|order| (order.from, order.tokens))
    }

    #[test]
    fn a_drafter_goes_on_from_its_own_guesses_and_is_told_only_corrections() {
        let mut guesses = Guesses::new(1);
        for (position, token) in [(1, 2), (2, 3), (3, 4)] {
            assert_eq!(next_order(&mut guesses, &[1]), Some((position, vec![])));
            assert_eq!(next_order(&mut guesses, &[1]), None);
            guesses.on_answer(&tokens([1]), sure_of(token));
        }
        guesses.on_token(1, 2);
        guesses.on_token(2, 9);
        assert_eq!(next_order(&mut guesses, &[1, 2, 9]), Some((2, vec![9])));
    }

    #[test]
    fn an_answer_that_tokens_have_overtaken_is_never_a_guess() {
        for (late, expected) in [(2, (2, vec![3])), (7, (1, vec![2, 3]))] {
            let mut guesses = Guesses::new(1);
            next_order(&mut guesses, &[1]);
            guesses.on_token(1, 2);
            guesses.on_token(2, 3);
            guesses.on_answer(&tokens([1, 2, 3]), sure_of(late));
            assert_eq!((guesses.len(), next_order(&mut guesses, &[1, 2, 3])), (0, Some(expected)));
        }
    }

    #[test]
    fn a_drafter_that_is_sure_and_wrong_loses_its_trust_and_slowly_gets_it_back() {
        let (mut guesses, mut text) = (Guesses::new(1), tokens([1]));
        for position in 1..100 {
            guesses.order(SESSION, &text);
            guesses.on_answer(&text, sure_of(0));
            guesses.on_token(position, 1);
            text.push_token(1);
        }
        assert!(guesses.trust() < 0.1);
        (100..400).for_each(|position| guesses.on_token(position, 1));
        assert!(guesses.trust() > 0.8);
    }
}
