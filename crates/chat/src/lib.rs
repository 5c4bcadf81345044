//! What a client does with a model's text: chat templates, grammars and schemas, and the sampler and the drafter that obey them.
//! No peer and no simulation needs any of it.
//!
//! ```
//! use relay_chat::{ChatMessage, ChatModel};
//!
//! let model = relay_model::Model::open(&"seeded:1".parse()?)?;
//! let (prompt, _) = model.chat_prompt(&[ChatMessage::new("user", "Hello")])?;
//! assert!(String::from_utf8(model.spell_text(&prompt, true))?.contains("Hello"));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod chat;
mod decimal;
mod draft;
mod grammar;
mod model;
mod sampler;
mod schema;

pub use chat::{
    AnswerFormat, AnswerReader, CallPiece, Chat, ChatMessage, ChatTemplate, Parts, ResponseFormat,
    ThoughtBudget, Tool, ToolCall, ToolChoice, drop_kept_text, keep_numbers, unquote_arguments,
};
pub use decimal::Decimal;
pub use draft::{DraftSession, Drafter};
pub use grammar::{ForbiddenNumber, Grammar, GrammarCompiler, GrammarError, LarkGrammar};
pub use model::ChatModel;
pub use sampler::{Draw, Pick, PickError, Sampler};
pub use schema::{in_common_terms, with_plain_signs};

use relay_model::sandbox::{Service, serve};
use relay_model::*;

/// The child's side of the service `name`, of this crate or of the model.
pub fn sandbox_main(name: &str) -> std::io::Result<()> {
    match name {
        chat::Jinja::NAME => serve::<chat::Jinja>(),
        grammar::Matchers::NAME => serve::<grammar::Matchers>(),
        _ => sandbox::main(name),
    }
}
