//! Plainer forms of what agents send, for templates that refuse it as it came.

use super::{ChatMessage, Tool};
use serde_json::Value;

/// The assistant and the user take turns: Gemma's template refuses two messages of one speaker, and Mistral's a user who
/// interrupts after a tool's result.
pub fn messages(given: &[ChatMessage]) -> Vec<ChatMessage> {
    let mut plain: Vec<ChatMessage> = Vec::new();
    for message in with_turns_joined(given, |_| true) {
        if message.role == "user"
            && plain.iter().rfind(|it| !it.is_system()).is_some_and(|it| it.role == "tool")
        {
            plain.push(ChatMessage::new("assistant", ""));
        }
        plain.push(message);
    }
    plain
}

/// Joins each message of the assistant's to the one before it, if that is the assistant's too and `goes_on`. The last message
/// stays apart, since the prompt may be cut after its text.
pub fn with_turns_joined(given: &[ChatMessage], goes_on: fn(&ChatMessage) -> bool) -> Vec<ChatMessage> {
    let mut joined: Vec<ChatMessage> = Vec::new();
    for (index, next) in given.iter().enumerate() {
        let may_join = next.role == "assistant" && index + 1 < given.len();
        let Some(turn) = joined
            .last_mut()
            .filter(|it| may_join && (&it.role, &it.name) == (&next.role, &next.name) && goes_on(it))
        else {
            joined.push(next.clone());
            continue;
        };
        for (text, more) in [(&mut turn.content, &next.content), (&mut turn.thoughts, &next.thoughts)] {
            text.extend([if text.is_empty() || more.is_empty() { "" } else { "\n\n" }, more]);
        }
        turn.tool_calls.extend_from_slice(&next.tool_calls);
    }
    joined
}

/// gpt-oss's template takes the default of an `enum` or a `oneOf` for text, and writes it without quotes.
pub fn tool(given: &Tool) -> Tool {
    let mut tool = given.clone();
    let properties = tool.parameters.get_mut("properties").and_then(Value::as_object_mut);
    for (_, schema) in properties.into_iter().flatten() {
        let is_choice = schema["enum"].is_array() || schema["oneOf"].is_array();
        if let Some(default) = schema.get_mut("default").filter(|it| is_choice && !it.is_string()) {
            *default = default.to_string().into();
        }
    }
    tool
}
