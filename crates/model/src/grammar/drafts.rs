//! A grammar as a drafter uses it: apart from the answer's own, and taking tokens back.

use super::matchers::Request;
use super::{Compiled, Grammar, GrammarError, Intent};
use crate::draft::shared_prefix;
use std::sync::Arc;

impl Grammar {
    /// A copy with an account of its own, so that no draft can use up the answer's time, or make it fail. It is compiled at
    /// its first step.
    pub(crate) fn for_drafts(&self) -> Grammar {
        let Compiled { tenant, lark, field, banned, end_tokens, .. } = &*self.compiled;
        let tenant = tenant.another();
        let (original, matcher) = (tenant.new_handle(), tenant.new_handle());
        let (lark, banned, end_tokens) = (lark.clone(), banned.clone(), end_tokens.clone());
        let compiled = Arc::new(Compiled { tenant, lark, original, field, banned, end_tokens });
        Grammar {
            compiled,
            matcher,
            tokens: self.tokens[..self.begun].into(),
            begun: self.begun,
            intent: Intent::default(),
        }
    }

    /// Whether each token may follow `answer`, however that differs from the last call's.
    pub(crate) fn allowed_after(
        &mut self,
        answer: &[u32],
        vocabulary: u32,
    ) -> Result<Vec<bool>, GrammarError> {
        let shared = shared_prefix(&self.tokens[self.begun..], answer);
        let kept = self.begun + shared;
        if kept < self.tokens.len() {
            self.step(|id| Request::Rollback(id, self.tokens.len() - kept))?;
            self.tokens.truncate(kept);
        }
        self.consume(&answer[shared..])?;
        self.allowed(vocabulary)
    }
}
