//! Pictures, sounds and files in a conversation, which no model here can read.
//!
//! A question about one is refused. But a client sends its whole history at each turn, so to refuse one that a tool returned, or
//! that an earlier turn had, would end the conversation. In its place the model is told that it is missing.

use serde_json::{Map, Value, json};

use super::fields::says_nothing;
use crate::error::ApiError;

/// The types of such parts in all the APIs, by what they hold.
const KINDS: [(&str, &str); 4] = [
    ("image", "image image_url input_image"),
    ("file", "document file input_file"),
    ("audio", "audio audio_url input_audio"),
    ("video", "video video_url input_video"),
];
/// An unbroken run of base64 from this length on is taken for an attachment's data.
const LEAST_DATA_BYTES: usize = 256;

/// Replaces the attachments of a request by notes, and leaves a field behind that will be named as ignored.
pub fn replace(request: &mut Map<String, Value>) -> Result<(), ApiError> {
    for field in ["messages", "input"] {
        let Some(Value::Array(messages)) = request.get_mut(field) else { continue };
        let (question, mut has_any) = (question(messages), false);
        for (index, message) in messages.iter_mut().enumerate() {
            let kind = replace_in_parts(message).or(replace_ollama_images(message));
            if let Some(kind) = kind.filter(|_| question == Some(index)) {
                // On these first words, Claude Code drops the attachment from its history.
                let name = if kind == "file" { "PDF or other file" } else { kind };
                let problem = format!("Could not process {name}: the model reads only text; ask without it");
                return Err(ApiError::bad_field(field, problem));
            }
            has_any |= kind.is_some();
        }
        if has_any {
            request.insert(format!("{field}.attachment"), true.into());
        }
    }
    Ok(())
}

/// The index of the user's message that is to be answered. There is none after a tool's result: some agents pass what a tool
/// has returned on in the user's name.
fn question(messages: &[Value]) -> Option<usize> {
    let has = |it: &Value, kind: &str| {
        it["content"].as_array().into_iter().flatten().any(|part| part["type"] == kind)
    };
    let is_prefill =
        |it: &Value| it["role"] == "assistant" && says_nothing(&it["tool_calls"]) && !has(it, "tool_use");
    let last = messages
        .iter()
        .rposition(|it| it["role"] != "system" && it["role"] != "developer" && !is_prefill(it))?;
    let is_result = |it: &Value| {
        it["role"] == "tool"
            || has(it, "tool_result")
            || it["type"].as_str().is_some_and(|kind| kind.ends_with("call_output"))
    };
    let has_result = messages[last.saturating_sub(1)..=last].iter().any(is_result);
    (messages[last]["role"] == "user" && !has_result).then_some(last)
}

/// Says what kind it has replaced last.
fn replace_in_parts(holder: &mut Value) -> Option<&'static str> {
    let lists = holder.as_object_mut()?.iter_mut().filter(|(key, _)| *key == "content" || *key == "output");
    let parts = lists.filter_map(|(_, list)| list.as_array_mut()).flatten();
    let replace = |part: &mut Value| {
        let is_it = |types: &str| types.split(' ').any(|name| part["type"] == name);
        let Some(&(kind, _)) = KINDS.iter().find(|(_, types)| is_it(types)) else {
            return replace_in_parts(part);
        };
        // Anthropic's documents may be plain text.
        let text = part["source"]["data"].as_str().filter(|_| part["source"]["type"] == "text").map(|text| {
            let about = [&part["title"], &part["context"]].into_iter().filter_map(Value::as_str);
            Vec::from_iter(about.chain([text])).join("\n")
        });
        let replaced = text.is_none().then_some(kind);
        *part = json!({"type": "text", "text": text.unwrap_or_else(|| note(kind))});
        replaced
    };
    parts.filter_map(replace).fold(None, |_, kind| Some(kind))
}

fn replace_ollama_images(message: &mut Value) -> Option<&'static str> {
    let has_images = message["images"].as_array().is_some_and(|images| !images.is_empty());
    let is_shown = message["role"] == "user" || message["role"] == "tool";
    let text = message["content"].as_str().or(message["content"].is_null().then_some(""))?;
    let content = (has_images && is_shown).then(|| format!("{}\n{text}", note("image")))?;
    (message["content"], message["images"]) = (content.into(), Value::Null);
    Some("image")
}

fn note(kind: &str) -> String {
    format!("[{kind} left out: you can read only text]")
}

/// Counts the bytes of a body that cannot be the data of attachments, as they come.
#[derive(Default)]
pub struct OtherBytes {
    before_run: usize,
    run: usize,
}

impl OtherBytes {
    /// The count so far, with `piece`.
    pub fn add(&mut self, piece: &[u8]) -> usize {
        for byte in piece {
            if byte.is_ascii_alphanumeric() || br"+/\".contains(byte) {
                self.run += 1;
            } else {
                self.before_run += 1 + std::mem::take(&mut self.run).min(LEAST_DATA_BYTES);
            }
        }
        self.before_run
    }
}
