//! What a caller wants, whichever API it asked by.

use relay_chat::{AnswerFormat, Grammar, ThoughtBudget};
use relay_model::{Interventions, Sampling};

use crate::schema::Schemas;

/// What a caller wants, checked against the model.
#[derive(Default)]
pub struct Order {
    pub prompts: Vec<Vec<u32>>,
    /// Choices for each prompt. Their seeds count up from `sampling.seed`.
    pub n: usize,
    pub max_tokens: u32,
    /// Whether `max_tokens` is lowered to what the swarm's KV caches hold, where it would be refused.
    pub is_cut_to_fit: bool,
    pub sampling: Sampling,
    pub interventions: Interventions,
    pub ignore_eos: bool,
    pub format: AnswerFormat,
    pub grammar: Option<Grammar>,
    pub thought_budget: Option<ThoughtBudget>,
    pub schemas: Schemas,
    pub stops: Vec<String>,
    /// If set, each token comes with its log probability, and with so many alternatives.
    pub logprobs: Option<usize>,
    /// Whether the prompt comes back first. With `logprobs` it is scored.
    pub echo: bool,
    /// For an echo, each of the prompts that came as a text.
    pub texts: Vec<Option<String>>,
    /// Whether witnesses are to confirm each token, if the caller has said.
    pub verify: Option<bool>,
}

impl Order {
    /// How many choices the answer has. Those of the first prompt come first.
    pub fn choices(&self) -> usize {
        self.prompts.len() * self.n
    }

    pub(super) fn prompt_of(&self, choice: usize) -> &[u32] {
        &self.prompts[choice / self.n]
    }

    pub(super) fn text_of(&self, choice: usize) -> Option<&str> {
        self.texts.get(choice / self.n)?.as_deref()
    }

    pub(super) fn sampling_of(&self, choice: usize) -> Sampling {
        Sampling { seed: self.sampling.seed.wrapping_add((choice % self.n) as u64), ..self.sampling.clone() }
    }

    /// Whether each choice's text is kept, to be validated at its end.
    pub fn is_checked(&self) -> bool {
        self.schemas.answer.is_some()
            || !self.schemas.strict_tools.is_empty()
            || !self.schemas.inputs.is_empty()
    }

    pub fn scores_prompt(&self) -> bool {
        self.echo && self.logprobs.is_some()
    }
}
