//! Finds calls where no grammar has bound them: at the end of thoughts that were never closed, as bare JSON after words, and in Python's syntax.
//!
//! Until the turn ends, such a call may be a draft or an example, so a grammar must not lead the model into it. It counts only if the
//! turn ends with it, and if a grammar would have allowed its tool and its arguments. Half a plan is worse than none, so no call counts
//! if another would be left behind in the words, unless that is plainly an example.

use super::calls::CallReader;
use super::inline::InlineReader;
use super::{CallPiece, Parts, Unread, pythonic};
use crate::chat::AnswerFormat;
use std::collections::BTreeSet;

/// Each try reads to the end.
const MOST_TRIES: usize = 64;

/// Splits the `held` end of unclosed thoughts into the calls with which it ends, and what came before. `given` came before that.
pub fn after_thoughts(given: &str, held: &str, format: &AnswerFormat) -> Option<Parts> {
    let (thoughts, calls) = split(given, held, &format.openings_in_thoughts(), format)?;
    Some(Parts { thoughts, calls, ..Parts::default() })
}

/// The same for text. Each of `heads` is a blank and the start of a bare call.
pub fn after_words(given: &str, held: &str, heads: &[String], format: &AnswerFormat) -> Option<Parts> {
    let (text, calls) = split(given, held, heads, format)?;
    Some(Parts { text, calls, ..Parts::default() })
}

fn split(
    given: &str,
    held: &str,
    heads: &[String],
    format: &AnswerFormat,
) -> Option<(String, Vec<CallPiece>)> {
    let starts = BTreeSet::from_iter(heads.iter().flat_map(|it| held.match_indices(it)).map(|(at, _)| at));
    let (before, (parts, spellings)) = starts
        .into_iter()
        .take(MOST_TRIES)
        .find_map(|start| Some((&held[..start], only_calls(held[start..].trim_start(), format)?)))?;
    // A call that was drafted and then made is not left behind.
    let left = spellings
        .into_iter()
        .fold(without_examples(&[given, before].concat(), format)?, |left, call| left.replace(call, ""));
    let calls = format.calls.as_ref()?;
    let names = Vec::from_iter(format.tool_names());
    let is_left_behind = calls.begins_in(&left, &names) || calls.has_bare_call(&left, &names);
    (!is_left_behind && are_allowed(&parts, format)).then(|| (before.trim_end().into(), parts.calls))
}

/// The calls in `text`, and how they were spelt. `None` if there is more than calls, blank space, commas and semicolons.
fn only_calls<'t>(mut text: &'t str, format: &AnswerFormat) -> Option<(Parts, Vec<&'t str>)> {
    let (mut parts, mut spellings) = (Parts::default(), Vec::new());
    while !text.is_empty() {
        let (read, rest) = first_calls(text, format)?;
        spellings.push(&text[..text.len() - rest.len()]);
        parts.append(read);
        text = rest.trim_start_matches(|letter: char| letter.is_whitespace() || ",;".contains(letter));
    }
    Some((parts, spellings))
}

/// The calls in the template's own layout with which `text` begins, and what follows them.
fn first_calls<'t>(text: &'t str, format: &AnswerFormat) -> Option<(Parts, &'t str)> {
    let calls = format.calls.as_ref()?;
    let mut reader = match calls.marker() {
        Some(_) => InlineReader::Calls(CallReader::default()),
        None => InlineReader::TEXT,
    };
    let (mut unread, mut read) = (Unread::default(), Parts::default());
    unread.push(text);
    while reader.step(format, &mut unread, &mut read).is_some() {}
    let rest = &text[text.len() - unread.take_all().len()..];
    let rest = rest.trim_start().strip_prefix(calls.close.trim()).filter(|_| !read.calls.is_empty())?;
    Some((read, rest))
}

/// `words` without the calls that they only speak of: those in a code block, and those with words on both sides in their line.
fn without_examples(words: &str, format: &AnswerFormat) -> Option<String> {
    let calls = format.calls.as_ref()?;
    let [bare, _] = calls.around_bare_name();
    let openings = if calls.marker().is_some() { calls.openings() } else { bare };
    let starts =
        BTreeSet::from_iter(openings.iter().flat_map(|it| words.match_indices(it)).map(|(at, _)| at));
    let (mut left, mut done) = (String::new(), 0);
    for start in starts.into_iter().take(MOST_TRIES) {
        let Some((_, after)) = first_calls(&words[start..], format).filter(|_| start >= done) else {
            continue;
        };
        let before = &words[..start];
        let has_words = |line: Option<&str>| {
            line.is_some_and(|it| it.contains(|it: char| !it.is_whitespace() && !",;".contains(it)))
        };
        let is_in_sentence = has_words(before.split('\n').next_back()) && has_words(after.split('\n').next());
        if is_in_sentence || before.matches("```").count() % 2 == 1 && after.contains("```") {
            left += &words[done..start];
            done = words.len() - after.len();
        }
    }
    Some(left + &words[done..])
}

/// The calls of an answer that is nothing but `[f(a=1), g()]`.
pub fn in_python(text: &str, format: &AnswerFormat) -> Option<Parts> {
    let pieces =
        |(name, arguments): (&str, _)| [CallPiece::Begin(name.into()), CallPiece::Arguments(arguments)];
    let calls = pythonic::calls(text)?.into_iter().flat_map(pieces).collect();
    Some(Parts { calls, ..Parts::default() }).filter(|parts| are_allowed(parts, format))
}

fn are_allowed(parts: &Parts, format: &AnswerFormat) -> bool {
    let calls = parts.whole_calls(|_| String::new());
    (calls.len() == 1 || calls.len() > 1 && format.may_call_again)
        && calls.iter().all(|call| {
            format.tool_names().any(|name| name == call.name)
                && serde_json::from_str(&call.arguments)
                    .is_ok_and(|it| format.parameters(&call.name).allow(&it))
        })
}
