//! From a conversation to the text of a prompt.

use serde::{Deserialize, Serialize};

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatMessage {
    /// Who speaks: usually `system`, `user` or `assistant`.
    pub role: String,
    /// What they say.
    pub content: String,
}

/// For models without a template: a script whose next line is the assistant's.
pub fn plain(messages: &[ChatMessage]) -> String {
    let turns = messages.iter().map(|ChatMessage { role, content }| format!("{role}: {content}\n"));
    turns.chain(["assistant:".to_owned()]).collect()
}
