//! Finds calls where no grammar has bound them: at the end of thoughts that were never closed, as bare JSON after words, and in Python's syntax.
//!
//! Until the turn ends, such a call may be a draft or an example, so a grammar must not lead the model into it. It counts only if the
//! turn ends with it, and if a grammar would have allowed its tool and its arguments.

use super::calls::CallReader;
use super::inline::InlineReader;
use super::{CallPiece, Parts, Unread, pythonic};
use crate::chat::AnswerFormat;

/// Each try reads to the end.
const MOST_TRIES: usize = 64;

/// Splits unclosed thoughts into the calls with which they end, and what came before.
pub fn after_thoughts(thoughts: &str, format: &AnswerFormat) -> Option<Parts> {
    let calls = format.calls.as_ref()?;
    let openings = calls.openings();
    let mut starts =
        Vec::from_iter(openings.iter().flat_map(|it| thoughts.match_indices(it)).map(|(at, _)| at));
    starts.sort_unstable();
    starts
        .into_iter()
        .take(MOST_TRIES)
        .find_map(|start| {
            let (mut reader, mut unread) = (CallReader::default(), Unread::default());
            let mut parts = Parts { thoughts: thoughts[..start].trim_end().into(), ..Parts::default() };
            unread.push(&thoughts[start..]);
            while reader.step(format, &mut unread, &mut parts).is_some() {}
            (unread.take_all().trim_end() == calls.close).then_some(parts)
        })
        .filter(|parts| are_allowed(parts, format))
}

/// Splits `text` into the bare call with which it ends, and what came before. Each of `heads` is a line break and a call's start.
pub fn after_words(text: &str, heads: &[String], format: &AnswerFormat) -> Option<Parts> {
    let close = &format.calls.as_ref()?.close;
    heads.iter().flat_map(|head| text.rmatch_indices(head)).take(MOST_TRIES).find_map(|(start, _)| {
        let (mut reader, mut unread) = (InlineReader::Text, Unread::default());
        let mut parts = Parts { text: text[..start].trim_end().into(), ..Parts::default() };
        unread.push(&text[start + 1..]);
        while reader.step(format, &mut unread, &mut parts).is_some() {}
        (unread.take_all().trim() == close && are_allowed(&parts, format)).then_some(parts)
    })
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
