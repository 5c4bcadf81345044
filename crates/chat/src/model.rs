//! What a model can do once this crate is there.

use crate::{AnswerFormat, Chat, ChatMessage, ChatTemplate};
use relay_model::{InputError, Model, TemplateSource};

/// A [`Model`] as a partner in a conversation.
pub trait ChatModel {
    /// The tokens after which the model gives the assistant's next turn, and how that turn is written.
    fn chat_prompt(&self, messages: &[ChatMessage]) -> Result<(Vec<u32>, AnswerFormat), InputError>;

    /// The checkpoint's chat template, or a plain one if it has none.
    fn chat_template(&self) -> ChatTemplate;
}

impl ChatModel for Model {
    fn chat_prompt(&self, messages: &[ChatMessage]) -> Result<(Vec<u32>, AnswerFormat), InputError> {
        Chat { messages: messages.to_vec(), ..Chat::default() }.prompt(self)
    }

    fn chat_template(&self) -> ChatTemplate {
        let TemplateSource { jinja, bos_token, eos_token, ends } = self.template_source();
        ChatTemplate::new(jinja, bos_token, eos_token, ends)
    }
}
