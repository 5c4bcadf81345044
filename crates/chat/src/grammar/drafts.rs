//! A grammar as a drafter uses it: apart from the answer's own, and taking tokens back.

use super::{Compiled, Grammar};
use crate::PickError;
use crate::draft::shared_prefix;
use std::sync::Arc;

pub(crate) struct DraftGrammar {
    grammar: Grammar,
    answer: Vec<u32>,
    /// How many tokens the matcher had before each of the answer's. An amended number has others there.
    places: Vec<usize>,
}

impl Grammar {
    /// A copy with an account of its own, so that no draft can use up the answer's time, or make it fail. It is compiled at
    /// its first step.
    pub(crate) fn for_drafts(&self) -> DraftGrammar {
        let Compiled { model, tenant, lark, field, banned, end_tokens, .. } = &*self.compiled;
        let tenant = tenant.another();
        let (original, matcher) = (tenant.new_handle(), tenant.new_handle());
        let (model, lark, banned, end_tokens) =
            (model.clone(), lark.clone(), banned.clone(), end_tokens.clone());
        let compiled = Arc::new(Compiled { model, tenant, lark, original, field, banned, end_tokens });
        let grammar = Grammar {
            compiled,
            matcher,
            tokens: self.tokens[..self.begun].into(),
            begun: self.begun,
            thoughts: None,
        };
        DraftGrammar { grammar, answer: Vec::new(), places: Vec::new() }
    }
}

impl DraftGrammar {
    /// Whether each token may follow `answer`, however that differs from the last call's.
    pub fn allowed_after(&mut self, answer: &[u32], vocabulary: u32) -> Result<Vec<bool>, PickError> {
        let DraftGrammar { grammar, answer: known, places } = self;
        let mut kept = shared_prefix(known, answer);
        if kept < known.len() {
            kept -= known[..kept].iter().rev().take_while(|&&it| grammar.leaves_number_open(it)).count();
            grammar.rewind(places[kept])?;
            known.truncate(kept);
            places.truncate(kept);
        }
        let mut unread = Vec::new();
        for &token in &answer[kept..] {
            // Only an amendment ends a number where the rules do not.
            if known.last().is_some_and(|&last| grammar.leaves_number_open(last)) && grammar.is_ending(token)
            {
                grammar.consume(&std::mem::take(&mut unread))?;
                if !grammar.mask()?(token) {
                    let mut allowed = grammar.allowed(vocabulary)?;
                    grammar.overrule(token, &mut allowed)?.iter().try_for_each(|it| grammar.amend(it))?;
                }
            }
            places.push(grammar.tokens.len() + unread.len());
            known.push(token);
            unread.push(token);
        }
        grammar.consume(&unread)?;
        Ok(grammar.allowed(vocabulary)?)
    }

    /// Changes what was last `allowed`, as for a model that has `wanted` another token.
    pub fn overrule(&mut self, wanted: u32, allowed: &mut Vec<bool>) -> Result<(), PickError> {
        self.grammar.overrule(wanted, allowed).map(drop)
    }
}
