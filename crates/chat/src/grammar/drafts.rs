//! A grammar as a drafter uses it: apart from the answer's own, and taking tokens back.
//!
//! It fails once the answer has a token that was only pardoned, and the session then goes on without drafts.

use super::{Compiled, Grammar};
use crate::PickError;
use crate::draft::shared_prefix;
use std::sync::Arc;

pub(crate) struct DraftGrammar(Grammar);

impl Grammar {
    /// A copy for the rest of the answer, with an account of its own, so that no draft can use up the answer's time, or make it
    /// fail. It is compiled at its first step.
    pub(crate) fn for_drafts(&self) -> DraftGrammar {
        let Compiled { model, tenant, lark, field, banned, end_tokens, may_call, .. } = &*self.compiled;
        let tenant = tenant.another();
        let original = tenant.new_handle();
        let (model, lark, banned, end_tokens) =
            (model.clone(), lark.clone(), banned.clone(), end_tokens.clone());
        let compiled = Arc::new(Compiled {
            model,
            tenant,
            lark,
            original,
            field,
            banned,
            end_tokens,
            may_call: *may_call,
            lone_tag: None,
            steps: Vec::new(),
        });
        DraftGrammar(Grammar { was_overruled: true, ..Grammar::new(compiled, self.tokens.clone()) })
    }
}

impl DraftGrammar {
    /// Whether each token may follow `answer`, however that differs from the last call's.
    pub fn allowed_after(&mut self, answer: &[u32], vocabulary: u32) -> Result<Vec<bool>, PickError> {
        let DraftGrammar(grammar) = self;
        let kept = shared_prefix(&grammar.tokens[grammar.begun..], answer);
        grammar.rewind(grammar.begun + kept)?;
        grammar.consume(&answer[kept..])?;
        Ok(grammar.allowed(vocabulary)?)
    }

    /// Changes what was last `allowed`, as for a model that has `wanted` another token. Nothing is, if the answer would go back.
    pub fn overrule(&mut self, wanted: u32, allowed: &mut Vec<bool>) -> Result<(), PickError> {
        let DraftGrammar(grammar) = self;
        if grammar.rule(wanted, allowed)? > 0 || grammar.pardon.is_some() {
            allowed.fill(false);
        }
        grammar.redraw = None;
        Ok(())
    }
}
