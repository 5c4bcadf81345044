//! One answer's choices, for sessions whose client has to see each token's logits.

use crate::{
    Digest, ForbiddenNumber, Grammar, GrammarError, History, Logprobs, Model, NotFinite, Sampling,
    ThoughtBudget,
};

/// Picks the tokens of one answer in turn. The gateway and the reference run use the same one.
#[derive(Clone)]
pub struct Sampler {
    sampling: Sampling,
    history: History,
    grammar: Option<Grammar>,
    top_logprobs: Option<usize>,
    thought_budget: Option<ThoughtBudget>,
    digest: Digest,
    /// Those two as they were before each token that may yet be taken back.
    unsettled: Vec<(Option<ThoughtBudget>, Digest)>,
}

/// What a [`Sampler`] makes of an activation.
#[derive(Clone, Debug, PartialEq)]
pub enum Draw {
    /// The answer's next token.
    Token(Pick),
    /// So many of the latest tokens began a number that the grammar forbids, and are no part of the answer. The next activation
    /// must be the last of [what is left](Sampler::text).
    Back(usize),
}

/// A [`Sampler`]'s choice.
#[derive(Clone, Debug, PartialEq)]
pub struct Pick {
    /// The token.
    pub token: u32,
    /// If they were asked for.
    pub logprobs: Option<Logprobs>,
    /// The grammar allows nothing after this token.
    pub is_last: bool,
    /// The grammar forbade the token that the model would have picked without it.
    pub is_overruled: bool,
    /// How many of the latest tokens, this one among them, may yet be [taken back](Draw::Back). They must not be given out yet.
    pub unsettled: usize,
    /// The answer's, up to this token.
    pub digest: Digest,
}

/// Why a [`Sampler`] has no choice.
#[derive(Debug, thiserror::Error)]
pub enum PickError {
    /// The grammar cannot go on.
    #[error(transparent)]
    Grammar(#[from] GrammarError),
    /// The grammar could go on only by forcing an exponent.
    #[error(transparent)]
    Number(#[from] ForbiddenNumber),
    /// The logits are no numbers.
    #[error(transparent)]
    NotFinite(#[from] NotFinite),
}

impl Sampler {
    /// With `top_logprobs`, each pick comes with its log probability, and those of so many alternatives.
    pub fn new(
        prompt: &[u32],
        sampling: Sampling,
        grammar: Option<Grammar>,
        top_logprobs: Option<usize>,
    ) -> Sampler {
        let (history, (thought_budget, digest, unsettled)) = (History::of_prompt(prompt), Default::default());
        Sampler { sampling, history, grammar, top_logprobs, thought_budget, digest, unsettled }
    }

    /// The same, and it ends thoughts that have used up their budget.
    pub fn within(self, thought_budget: Option<ThoughtBudget>) -> Sampler {
        Sampler { thought_budget, ..self }
    }

    /// The prompt, and the answer so far.
    pub fn text(&self) -> &[u32] {
        &self.history.tokens
    }

    /// What may follow that.
    pub fn grammar(&self) -> Option<&Grammar> {
        self.grammar.as_ref()
    }

    /// Covers the activation that each of the answer's tokens was picked from.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Picks the next token from the last block's output for the token before it.
    pub fn pick(&mut self, model: &Model, activation: &[f32]) -> Result<Draw, PickError> {
        let (sampling, history) = (&self.sampling, &self.history);
        let position = history.tokens.len() as u32 - 1;
        let logits = model.logits(activation);
        NotFinite::check(&logits)?;
        let due = self.thought_budget.as_ref().and_then(ThoughtBudget::due);
        let mut is_overruled = false;
        let (token, is_last) = match (&mut self.grammar, due.filter(|&due| (due as usize) < logits.len())) {
            (None, Some(token)) => (token, false),
            (None, None) => (model.sample_from(activation, || &logits, sampling, position, history)?, false),
            (Some(grammar), due) => {
                let mut allowed = grammar.allowed(model.info().vocabulary)?;
                // Drawn with no mask, since top-k and top-p would keep other tokens under one, and so change a valid answer.
                let due = due.filter(|&due| allowed[due as usize]);
                let mut token = due.unwrap_or_else(|| sampling.pick(&logits, position, history));
                if let count @ 1.. = grammar.rule(token, &mut allowed)? {
                    (self.thought_budget, self.digest) =
                        self.unsettled.swap_remove(self.unsettled.len() - count);
                    self.unsettled.clear();
                    self.history.tokens.truncate(self.history.tokens.len() - count);
                    return Ok(Draw::Back(count));
                }
                is_overruled = !allowed[token as usize];
                self.thought_budget.iter().for_each(|budget| budget.forbid_more(model, &mut allowed));
                if !allowed[token as usize] {
                    let mut masked = logits.clone();
                    mask(&mut masked, &allowed);
                    token = sampling.pick(&masked, position, history);
                }
                if !allowed[token as usize] {
                    return Err(grammar.stuck("no token is allowed").into());
                }
                (token, grammar.advance(token)?)
            }
        };
        let unsettled = self.grammar.as_ref().filter(|_| !is_last).map_or(0, Grammar::unsettled);
        self.unsettled.extend((unsettled > 0).then(|| (self.thought_budget.clone(), self.digest)));
        self.unsettled.drain(..self.unsettled.len() - unsettled);
        self.digest.update(activation);
        self.history.tokens.push(token);
        self.thought_budget.iter_mut().for_each(|budget| budget.push(model, token));
        let logprobs = self.top_logprobs.map(|top| Logprobs::of(token, &logits, top));
        Ok(Draw::Token(Pick { token, logprobs, is_last, is_overruled, unsettled, digest: self.digest }))
    }
}

/// Bans each token that is not `allowed`.
pub(crate) fn mask(logits: &mut [f32], allowed: &[bool]) {
    for (logit, &is_allowed) in logits.iter_mut().zip(allowed) {
        *logit = if is_allowed { *logit } else { f32::NEG_INFINITY };
    }
}
