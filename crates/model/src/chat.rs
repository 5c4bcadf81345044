//! From a conversation to the text of a prompt.

use crate::InputError;
use minijinja::{Environment, ErrorKind, context, syntax::SyntaxConfig, value::Serde};
use serde::{Deserialize, Serialize};

/// A template is a stranger's program, so it is not let run for ever. Real ones take dozens of steps a turn.
const MOST_STEPS: u64 = 5_000_000;

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatMessage {
    /// Who speaks: usually `system`, `user` or `assistant`.
    pub role: String,
    /// What they say.
    pub content: String,
}

impl ChatMessage {
    /// A turn that is only text.
    pub fn new(role: impl Into<String>, content: impl Into<String>) -> ChatMessage {
        ChatMessage { role: role.into(), content: content.into() }
    }
}

/// For models without a template: a script whose next line is the assistant's.
pub fn plain(messages: &[ChatMessage]) -> String {
    let turns = messages.iter().map(|ChatMessage { role, content }| format!("{role}: {content}\n"));
    turns.chain(["assistant:".to_owned()]).collect()
}

/// Runs a checkpoint's Jinja template as Hugging Face's transformers does.
pub fn render(template: &str, bos: &str, eos: &str, messages: &[ChatMessage]) -> Result<String, InputError> {
    let run = || {
        let mut jinja = Environment::new();
        jinja.set_syntax(SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?);
        jinja.set_fuel(Some(MOST_STEPS));
        jinja.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        jinja.add_function("raise_exception", |reason: String| {
            Err::<(), _>(minijinja::Error::new(ErrorKind::InvalidOperation, reason))
        });
        let values = context! {
            messages => Serde(messages), add_generation_prompt => true, bos_token => bos, eos_token => eos
        };
        jinja.render_str(template, values)
    };
    run().map_err(|error| InputError::Chat { reason: error.detail().map_or(error.to_string(), Into::into) })
}
