//! Reads an answer that is thoughts in tags, then text, then calls. Any of them may be missing.

use super::calls::CallReader;
use super::{CallPiece, Parts, Unread, unbound};
use crate::chat::{AnswerFormat, CallFormat, Start, ThoughtFormat};

#[derive(Clone, Debug)]
pub enum InlineReader {
    BeforeThoughts,
    /// In the line breaks that follow the opening tag.
    OpeningThoughts,
    Thoughts,
    /// In those that follow the closing tag.
    BeforeText,
    /// All the text so far may be calls in Python's syntax.
    FirstText,
    /// A call may yet begin. The text so far ends with these letters.
    Text([char; 2]),
    /// Bare calls may yet end the turn. They would begin with one of these.
    Words(Vec<String>),
    /// No call can begin any more.
    OnlyText,
    Calls(CallReader),
}

impl InlineReader {
    /// At the start of the text.
    pub const TEXT: InlineReader = InlineReader::Text([' '; 2]);

    pub fn new(format: &AnswerFormat) -> InlineReader {
        match format.start {
            _ if !format.begun_json.is_empty() => InlineReader::OnlyText,
            Start::BeforeThoughts => InlineReader::BeforeThoughts,
            Start::InThoughts => InlineReader::OpeningThoughts,
            Start::AfterThoughts => InlineReader::BeforeText,
            Start::InAnswer => InlineReader::FirstText,
        }
    }

    pub fn is_thinking(&self) -> bool {
        matches!(self, InlineReader::OpeningThoughts | InlineReader::Thoughts)
    }

    /// Reads up to the end of its state. `None` if that takes more text.
    pub fn step(&mut self, format: &AnswerFormat, unread: &mut Unread, parts: &mut Parts) -> Option<()> {
        *self = match (&mut *self, format.thoughts) {
            (Self::BeforeThoughts, ThoughtFormat::Tags(tags)) => {
                let (openings, waiver) = (tags.openings(), tags.waiver());
                if !unread.is_at(&openings)? {
                    waiver.map_or(Some(false), |it| unread.is_at(&[it]))?;
                    unread.skip(waiver.as_slice());
                    Self::BeforeText
                } else {
                    unread.skip(&openings).map(|_| Self::OpeningThoughts)?
                }
            }
            (Self::OpeningThoughts, _) => unread.skip_line_breaks().map(|()| Self::Thoughts)?,
            (Self::Thoughts, ThoughtFormat::Tags(tags)) => {
                Self::after_thoughts(format, tags.close(), unread, &mut parts.thoughts)?
            }
            (Self::BeforeText, _) => unread.skip_line_breaks().map(|()| Self::FirstText)?,
            (Self::FirstText, _) => (!may_be_python(format, unread)).then_some(Self::TEXT)?,
            (Self::Text(last), _) => Self::after_text(format, last, unread, parts)?,
            (Self::Words(heads), _) => {
                unread.move_short_of(&Vec::from_iter(heads.iter().map(String::as_str)), &mut parts.text);
                return None;
            }
            (Self::Calls(calls), _) => return calls.step(format, unread, parts),
            _ => {
                parts.text += &unread.take_all();
                return None;
            }
        };
        Some(())
    }

    /// What was still held back when the answer ended, after what was `given` out. `is_whole` says that the model ended it.
    pub fn finish(&self, format: &AnswerFormat, given: &Parts, rest: String, is_whole: bool) -> Parts {
        let calls = match self {
            Self::Thoughts if is_whole => unbound::after_thoughts(&given.thoughts, &rest, format),
            Self::FirstText if is_whole => unbound::in_python(&rest, format),
            Self::Words(heads) if is_whole => unbound::after_words(&given.text, &rest, heads, format),
            _ => None,
        };
        calls.unwrap_or_else(|| match self {
            Self::Thoughts => Parts { thoughts: rest, ..Parts::default() },
            Self::Calls(_) => Parts::default(),
            _ => Parts { text: rest, ..Parts::default() },
        })
    }

    fn after_thoughts(
        format: &AnswerFormat,
        close: &str,
        unread: &mut Unread,
        thoughts: &mut String,
    ) -> Option<InlineReader> {
        let openings = format.openings_in_thoughts();
        let ends = Vec::from_iter([close].into_iter().chain(openings.iter().map(String::as_str)));
        // A call among the thoughts is held back: it is only a draft, unless the turn ends with it.
        if !unread.has_any(&[close]) {
            unread.move_short_of(&ends, thoughts);
            return None;
        }
        unread.move_until_blank_and(&[close], thoughts)?;
        unread.skip(&[close]).map(|_| Self::BeforeText)
    }

    fn after_text(
        format: &AnswerFormat,
        last: &mut [char; 2],
        unread: &mut Unread,
        parts: &mut Parts,
    ) -> Option<InlineReader> {
        let Some(calls) = &format.calls else { return Some(Self::OnlyText) };
        let is_call = match calls.marker() {
            Some(_) if format.has_free_text => {
                let (markers, given) = (calls.markers(), parts.text.len());
                unread.move_short_of(&markers, &mut parts.text);
                parts.text[given..].chars().for_each(|letter| *last = [last[1], letter]);
                let opens_quotation = (last[0].is_whitespace() || last[0] == '(') && "`\"'".contains(last[1]);
                if opens_quotation && let Some(index) = unread.skip(&markers) {
                    parts.text += markers[index];
                    return Some(Self::Text(['>'; 2]));
                }
                unread.move_until_blank_and(&markers, &mut parts.text).map(|()| true)?
            }
            Some(_) => unread.is_at(&calls.markers())?,
            None => return Self::after_bare_head(format, calls, unread, parts),
        };
        Some(if is_call { Self::Calls(CallReader::default()) } else { Self::OnlyText })
    }

    fn after_bare_head(
        format: &AnswerFormat,
        calls: &CallFormat,
        unread: &mut Unread,
        parts: &mut Parts,
    ) -> Option<InlineReader> {
        let ([openings, middles], names) =
            (calls.around_bare_name(), Vec::from_iter(format.tool_names().map(String::from)));
        let Some(taken) = unread.skip_in_turn(&[&openings, &names, &middles])? else {
            let heads = names.iter().flat_map(|name| openings.iter().map(move |it| format!("{it}{name}\"")));
            return Some(Self::Words(
                heads.flat_map(|head| [format!("\n{head}"), format!(" {head}")]).collect(),
            ));
        };
        parts.calls.push(CallPiece::Begin(names[taken[1]].clone()));
        Some(Self::Calls(CallReader::after_head()))
    }
}

fn may_be_python(format: &AnswerFormat, unread: &Unread) -> bool {
    let heads =
        || Vec::from_iter(format.tool_names().flat_map(|name| [format!("[{name}("), format!("{name}(")]));
    format.calls.as_ref().is_some_and(|calls| {
        calls.is_pythonic && unread.is_at(&heads()) != Some(false) && !unread.has_any(&calls.markers())
    })
}
