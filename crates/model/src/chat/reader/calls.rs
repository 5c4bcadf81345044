//! Reads tool calls in a [`CallFormat`], and gives their arguments as JSON however they were written.

use super::json::JsonScanner;
use super::{Parts, Unread};
use crate::chat::json::Json;
use crate::chat::parameter::ValueKind;
use crate::chat::{AnswerFormat, ArgumentTags, CallFormat, CallPiece};
use serde_json::json;

#[derive(Clone, Debug, Default)]
pub struct CallReader {
    state: State,
    /// The tool of the latest call.
    tool: String,
    has_arguments: bool,
}

#[derive(Clone, Debug, Default)]
enum State {
    #[default]
    Opening,
    Name,
    Object(JsonScanner),
    /// The rest are for arguments in tags.
    BeforeKey,
    Key,
    Text,
    Json(JsonScanner),
    /// A value whose type shows only once it is whole.
    Undecided(ValueKind, String),
    AfterValue,
    AfterCall,
}

impl CallReader {
    /// Reads up to the end of its state. `None` if that takes more text.
    pub fn step(&mut self, format: &AnswerFormat, unread: &mut Unread, parts: &mut Parts) -> Option<()> {
        let calls: &CallFormat = format.calls.as_ref()?;
        let mut arguments = String::new();
        let next = match &mut self.state {
            State::Opening => unread.skip(&calls.openings()).map(|_| State::Name),
            State::Name => {
                (self.tool, self.has_arguments) = (unread.take_whole(&calls.name_ends())?, false);
                unread.skip(&[&calls.middle]);
                if let Some(colon) = self.tool.rfind(':').filter(|_| calls.is_numbered) {
                    self.tool.truncate(colon);
                }
                parts.calls.push(CallPiece::Begin(self.tool.clone()));
                Some(if calls.tags.is_some() {
                    State::BeforeKey
                } else {
                    State::Object(JsonScanner::default())
                })
            }
            State::Object(scanner) => unread
                .move_json(|more| scanner.end_of_object(more), &mut arguments)
                .map(|()| State::AfterCall),
            State::AfterCall => unread.skip(calls.between.as_slice()).map(|_| State::Name),
            _ => self.step_in_tags(format, calls.tags.as_ref()?, unread, &mut arguments),
        };
        parts.add_arguments(arguments);
        next.map(|next| self.state = next)
    }

    fn step_in_tags(
        &mut self,
        format: &AnswerFormat,
        tags: &ArgumentTags,
        unread: &mut Unread,
        json: &mut String,
    ) -> Option<State> {
        // Models sometimes leave out the line break before a value's closing tag.
        let value_ends = [tags.close.trim_end(), tags.close.trim()];
        Some(match &mut self.state {
            State::BeforeKey if unread.is_at(&[&tags.open])? => {
                unread.skip(&[&tags.open]).map(|_| State::Key)?
            }
            State::BeforeKey => {
                *json += if self.has_arguments { "}" } else { "{}" };
                State::AfterCall
            }
            State::Key => self.read_key(format, tags, unread, json)?,
            State::Text => {
                let mut text = String::new();
                let end = unread.move_until(&value_ends, &mut text);
                let quoted = json!(text).to_string();
                *json += &quoted[1..quoted.len() - usize::from(end.is_none())];
                end.map(|()| State::AfterValue)?
            }
            State::Json(scanner) => {
                unread.move_json(|more| scanner.end_of_value(more), json).map(|()| State::AfterValue)?
            }
            State::Undecided(kind, text) => {
                unread.move_until(&value_ends, text)?;
                let is_json = *kind == ValueKind::Any || text == "null";
                let value = Json::parse(text).filter(|_| is_json);
                *json += &value.map_or_else(|| json!(text).to_string(), |value| value.compact());
                State::AfterValue
            }
            _ => unread.skip(&[&tags.close, tags.close.trim_start()]).map(|_| State::BeforeKey)?,
        })
    }

    fn read_key(
        &mut self,
        format: &AnswerFormat,
        tags: &ArgumentTags,
        unread: &mut Unread,
        json: &mut String,
    ) -> Option<State> {
        let before_value = [tags.before_json.as_str(), &tags.before_string];
        let key = unread.take_whole(&before_value)?;
        let is_marked_as_string = unread.skip(&before_value) == Some(1);
        *json += if std::mem::replace(&mut self.has_arguments, true) { ", " } else { "{" };
        *json += &format!("{}: ", json!(key));
        Some(match if is_marked_as_string { ValueKind::Text } else { format.value_kind(&self.tool, &key) } {
            ValueKind::Text => {
                json.push('"');
                State::Text
            }
            ValueKind::Json => State::Json(JsonScanner::default()),
            kind => State::Undecided(kind, String::new()),
        })
    }
}
