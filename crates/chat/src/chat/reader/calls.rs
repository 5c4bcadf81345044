//! Reads tool calls in a [`CallFormat`], and gives their arguments as JSON however they were written.

use super::arguments::Arguments;
use super::elements::ElementReader;
use super::json::JsonScanner;
use super::quoted::QuotedReader;
use super::{Parts, Unread};
use crate::chat::parameter::ValueKind;
use crate::chat::{AnswerFormat, ArgumentTags, CallFormat, CallPiece, Nesting};
use serde_json::json;

#[derive(Clone, Debug, Default)]
pub struct CallReader {
    state: State,
    /// The tool of the latest call.
    tool: String,
    arguments: Arguments,
}

#[derive(Clone, Debug, Default)]
enum State {
    #[default]
    Opening,
    Name,
    Object(JsonScanner),
    Quoted(QuotedReader),
    Elements(ElementReader),
    /// The rest are for arguments in tags.
    BeforeKey,
    Key,
    /// After this key, whose value may begin with the format's wrapper.
    BeforeValue(String, ValueKind),
    Text,
    WrappedText,
    /// After this key, whose value is JSON or one of the template's words.
    BeforeJson(String),
    Json(JsonScanner),
    /// A list or an object that may be Python's, which is given once it is whole.
    Python(JsonScanner, String),
    /// A value whose type shows only once it is whole.
    Undecided {
        key: String,
        text: String,
    },
    AfterValue,
    AfterCall,
}

impl CallReader {
    /// For a call whose name has been read, and whose arguments are JSON.
    pub fn after_head() -> CallReader {
        CallReader { state: State::Object(JsonScanner::default()), ..CallReader::default() }
    }

    /// Whether the latest call's arguments are whole.
    pub fn is_after_call(&self) -> bool {
        matches!(self.state, State::AfterCall)
    }

    /// Reads up to the end of its state. `None` if that takes more text.
    pub fn step(&mut self, format: &AnswerFormat, unread: &mut Unread, parts: &mut Parts) -> Option<()> {
        let calls: &CallFormat = format.calls.as_ref()?;
        let mut arguments = String::new();
        let next = match &mut self.state {
            State::Opening => unread.skip(&calls.openings()).map(|_| State::Name),
            State::Name => {
                self.tool = unread.take_whole(&calls.name_ends())?;
                unread.skip(&[&calls.middle]);
                if let Some(colon) = self.tool.rfind(':').filter(|_| calls.is_numbered) {
                    self.tool.truncate(colon);
                }
                parts.calls.push(CallPiece::Begin(self.tool.clone()));
                Some(match calls.nesting {
                    Some(Nesting::Quoted(_)) => State::Quoted(QuotedReader::default()),
                    Some(Nesting::Elements(_)) => State::Elements(ElementReader::default()),
                    None if calls.tags.is_some() => State::BeforeKey,
                    None => State::Object(JsonScanner::default()),
                })
            }
            State::Quoted(reader) => {
                reader.read(calls.nesting.as_ref()?.mark(), unread, &mut arguments).map(|()| State::AfterCall)
            }
            State::Elements(reader) => {
                arguments =
                    reader.read(calls.nesting.as_ref()?.mark(), format.parameters(&self.tool), unread)?;
                Some(State::AfterCall)
            }
            State::Object(scanner) => {
                unread.move_json(|more| scanner.end_of_value(more), &mut arguments).map(|()| State::AfterCall)
            }
            State::AfterCall => {
                if calls.may_have_id {
                    unread.take_whole(&["}"])?;
                }
                unread.skip(calls.between.as_slice()).map(|_| State::Name)
            }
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
        if matches!(self.state, State::BeforeKey) && format.calls.as_ref()?.may_have_blank_line() {
            unread.skip_line_breaks()?;
        }
        // Models sometimes leave out the line break before a value's closing tag. With none after it either, it is part of the value.
        let hasty = if tags.lone_close().is_some() { tags.close.trim_start() } else { tags.close.trim() };
        let value_ends = [tags.close.trim_end(), hasty];
        Some(match &mut self.state {
            State::BeforeKey if unread.is_at(&[&tags.open])? => {
                unread.skip(&[&tags.open]).map(|_| State::Key)?
            }
            State::BeforeKey => {
                *json += &std::mem::take(&mut self.arguments).end(format.parameters(&self.tool));
                State::AfterCall
            }
            State::Key => self.read_key(format, tags, unread)?,
            State::BeforeValue(key, kind) => {
                let start = Vec::from_iter(tags.wrapper.iter().map(|[start, _]| start));
                let is_wrapped = unread.is_at(&start)?;
                unread.skip(&start);
                match kind {
                    ValueKind::Json if !is_wrapped => State::BeforeJson(std::mem::take(key)),
                    ValueKind::Either if !is_wrapped => {
                        State::Undecided { key: std::mem::take(key), text: String::new() }
                    }
                    _ => {
                        *json += &(self.arguments.begin(key) + &self.arguments.more("\"".into()));
                        if is_wrapped { State::WrappedText } else { State::Text }
                    }
                }
            }
            State::Text => self.read_text(&value_ends, unread, json).map(|()| State::AfterValue)?,
            State::WrappedText => {
                let [_, end] = tags.wrapper.as_ref()?;
                self.read_text(&[&[end, value_ends[0]].concat()], unread, json)?;
                unread.skip(&[end]).map(|_| State::AfterValue)?
            }
            State::BeforeJson(key) if unread.is_at(&["{", "[", "\""])? => {
                *json += &self.arguments.begin(key);
                match tags.has_python_lists {
                    true => State::Python(JsonScanner::default(), String::new()),
                    false => State::Json(JsonScanner::default()),
                }
            }
            State::BeforeJson(key) => State::Undecided { key: std::mem::take(key), text: String::new() },
            State::Json(scanner) => {
                let mut more = String::new();
                let end = unread.move_json(|more| scanner.end_of_value(more), &mut more);
                *json += &self.arguments.more(more);
                end.map(|()| State::AfterValue)?
            }
            State::Python(scanner, text) => {
                unread.move_json(|more| scanner.end_of_value(more), text)?;
                *json += &self.arguments.more(JsonScanner::without_python(text));
                State::AfterValue
            }
            State::Undecided { key, text } => {
                unread.move_until(&value_ends, text)?;
                // A string in a list or an object may have the closing tag in it. A bare one may not.
                while JsonScanner::is_in_inner_string(text)
                    && !format.parameters(&self.tool).may_be_text(key, text)
                {
                    *text += value_ends[unread.skip(&value_ends)?];
                    unread.move_until(&value_ends, text)?;
                }
                *json += &self.arguments.whole(key, text, tags, format.parameters(&self.tool));
                State::AfterValue
            }
            _ => unread.skip(&[&tags.close, tags.close.trim_start()]).map(|_| State::BeforeKey)?,
        })
    }

    /// Reads a string's letters. `None` until one of its `ends` is next.
    fn read_text(&mut self, ends: &[&str], unread: &mut Unread, json: &mut String) -> Option<()> {
        let mut text = String::new();
        let end = unread.move_until(ends, &mut text);
        let quoted = json!(text).to_string();
        *json += &self.arguments.more(quoted[1..quoted.len() - usize::from(end.is_none())].into());
        end
    }

    fn read_key(&self, format: &AnswerFormat, tags: &ArgumentTags, unread: &mut Unread) -> Option<State> {
        let before_value = [tags.before_json.as_str(), &tags.before_string];
        let key = unread.take_whole(&before_value)?;
        let is_marked_as_string = unread.skip(&before_value) == Some(1);
        let kind = match tags.mark_strings() {
            true if is_marked_as_string => ValueKind::Text,
            true => ValueKind::Json,
            false => format.parameters(&self.tool).kind(&key),
        };
        Some(State::BeforeValue(key, kind))
    }
}
