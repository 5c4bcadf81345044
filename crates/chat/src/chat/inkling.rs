//! The markup of Inkling 2.
//!
//! As in [harmony](super::harmony), a turn is a series of messages. Each header ends with the kind of its content: thoughts, text or a call.
//! The model writes even the first header, and ends even the last message.

use super::CallFormat;
use super::call_format::Support;
use super::message::CallShape;

pub const START: &str = "<|message_model|>";
pub const END: &str = "<|end_message|>";
pub const THINKING: &str = "<|content_thinking|>";
pub const TEXT: &str = "<|content_text|>";
/// The tool's name stands before this, and again after it.
pub const CALL: &str = "<|content_invoke_tool_json|>";
pub const CONTROLS: [&str; 5] = [END, START, THINKING, TEXT, CALL];

/// The headers of thoughts, and of words for the user.
pub const THOUGHTS: &str = "<|message_model|><|content_thinking|>";
pub const ANSWER: &str = "<|message_model|><|content_text|>";

/// What follows the header of a call.
pub(super) fn call_format() -> CallFormat {
    CallFormat {
        open: "{\"name\":\"".into(),
        middle: "\",\"args\":".into(),
        between: None,
        close: "}".into(),
        support: Support::Full(CallShape::default()),
        ..CallFormat::generic()
    }
}
