//! The markup of Muse Glimmer, which its template calls ATEM.
//!
//! As in [harmony](super::harmony), a turn is a series of messages. Each header names a recipient: the model itself, the user or a tool.
//! A message to a tool names it again, and has each argument in tags.

use super::call_format::Support;
use super::harmony::{MESSAGE, START};
use super::message::CallShape;
use super::{ArgumentTags, CallFormat};
use serde_json::Value;

/// Ends a message, and not the turn.
pub const END: &str = relay_model::ATEM_END;
pub const CONTROLS: [&str; 3] = [END, START, MESSAGE];
pub const NEXT_MESSAGE: &str = "<|eom|><|start|>assistant";

pub const RECIPIENT: &str = " to=";
/// The headers of thoughts, and of words for the user.
pub const THOUGHTS: &str = relay_model::ATEM_THOUGHTS;
pub const ANSWERS: [&str; 2] = [" to=user<|message|>", MESSAGE];

/// What follows the header of a message to a tool.
pub(super) fn call_format() -> CallFormat {
    CallFormat {
        open: "<atem:function_calls>\n<atem:invoke name=\"".into(),
        middle: "\">\n".into(),
        tags: Some(ArgumentTags {
            open: "<atem:parameter name=\"".into(),
            before_string: "\">".into(),
            before_json: "\">".into(),
            close: "</atem:parameter>\n".into(),
            own_words: ArgumentTags::JSON_WORDS.map(Into::into),
            has_python_lists: false,
            wrapper: None,
        }),
        between: None,
        close: "</atem:invoke>\n</atem:function_calls>".into(),
        support: Support::Full(CallShape::default()),
        ..CallFormat::generic()
    }
}

/// The template drops the words before a call, so it is given them as a message of their own. That one must not end the turn.
pub(super) fn keep_turns_open(messages: &mut Value) {
    let messages = messages.as_array_mut().map_or(&mut [][..], Vec::as_mut_slice);
    for next in 1..messages.len() {
        if messages[next - 1]["role"] == "assistant" && messages[next]["tool_calls"].is_array() {
            messages[next - 1]["end_turn"] = false.into();
        }
    }
}
