//! The markup of gpt-oss, which OpenAI calls harmony.
//!
//! A turn is a series of messages. Each has a header, which names its channel and perhaps a function as its recipient.
//! The template cannot teach us this, since the model writes headers in more ways than the template does.

use super::call_format::Support;
use super::message::CallShape;
use super::{CallFormat, ChatMessage};

pub const START: &str = "<|start|>";
pub const CHANNEL: &str = "<|channel|>";
pub const MESSAGE: &str = "<|message|>";
pub const END: &str = "<|end|>";
pub const CONTROLS: [&str; 5] = [END, START, CHANNEL, MESSAGE, "<|constrain|>"];
pub const NEXT_MESSAGE: &str = "<|end|><|start|>assistant";

/// The header of thoughts.
pub const THOUGHTS: &str = "<|channel|>analysis<|message|>";
/// The header of what the model tells the user before a call.
pub const PREAMBLE: &str = "<|channel|>commentary<|message|>";
/// The headers of an answer. The second is for JSON.
pub const ANSWERS: [&str; 2] =
    ["<|channel|>final<|message|>", "<|channel|>final <|constrain|>json<|message|>"];

/// A call's header has this and the function's name, before or after one of these channels, and then one of these ends.
pub const RECIPIENT: &str = " to=functions.";
pub const CALL_CHANNELS: [&str; 2] = ["<|channel|>commentary", "<|channel|>analysis"];
pub const CALL_HEADER_ENDS: [&str; 6] = [
    " <|constrain|>json<|message|>",
    "<|constrain|>json<|message|>",
    " <|constrain|> json<|message|>",
    " json<|message|>",
    " code<|message|>",
    MESSAGE,
];

/// The template refuses a call that has both thoughts and a preamble, and writes either one as thoughts. So the thoughts go on
/// with the markup of a preamble.
pub(super) fn merge_preamble(message: &mut ChatMessage) {
    if !message.tool_calls.is_empty() && !message.thoughts.is_empty() && !message.content.is_empty() {
        message.thoughts =
            format!("{}{NEXT_MESSAGE}{PREAMBLE}{}", message.thoughts, std::mem::take(&mut message.content));
    }
}

/// The template has no way to write a preamble. So it is given one as an answer that begins with [`PREAMBLE`].
pub(super) fn restore_preambles(prompt: &str) -> String {
    prompt.replace(&[ANSWERS[0], PREAMBLE].concat(), PREAMBLE)
}

/// How we write calls ourselves, where a template turns out not to.
pub(super) fn call_format() -> CallFormat {
    let (open, middle) = ([CALL_CHANNELS[0], RECIPIENT].concat(), CALL_HEADER_ENDS[0].into());
    let support = Support::Full(CallShape::default());
    CallFormat {
        open,
        is_numbered: false,
        may_have_id: false,
        middle,
        tags: None,
        nesting: None,
        between: None,
        close: String::new(),
        support,
        own_marker: None,
        is_pythonic: false,
    }
}

/// For a call that will be written as text: its thoughts become a message before it.
pub(super) fn with_thoughts_apart(mut message: ChatMessage) -> impl Iterator<Item = ChatMessage> {
    let thoughts = (!message.tool_calls.is_empty() && !message.thoughts.is_empty()).then(|| ChatMessage {
        thoughts: std::mem::take(&mut message.thoughts),
        ..ChatMessage::new(&message.role, "")
    });
    thoughts.into_iter().chain([message])
}
