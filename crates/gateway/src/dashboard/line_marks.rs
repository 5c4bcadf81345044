//! The signs at a line's start that Markdown takes for a list, a quotation, a heading or a rule. They are that only where they clearly
//! go with words. Any other gets a *shield* before it: a character that makes its line ordinary text, and is never shown.

use std::collections::BTreeSet;
use std::ops::Range;

use pulldown_cmark::{CodeBlockKind, Event, HeadingLevel, Tag, TagEnd};

use super::stress::has_word;

/// A character for private use that `text` lacks. No text that is formatted is long enough to have all.
pub fn shield_for(text: &str) -> char {
    let private = '\u{f0000}'..='\u{ffffd}';
    let taken = BTreeSet::from_iter(text.chars().filter(|it| private.contains(it)));
    private.into_iter().find(|it| !taken.contains(it)).expect("there are over 65,000")
}

/// `text` with a `shield` before each unclear mark among its `events`. `None` if it has no such mark.
pub fn shielded(text: &str, events: &[(Event<'_>, Range<usize>)], shield: char) -> Option<String> {
    let (mut unclear, mut lists) = (BTreeSet::new(), Vec::<Vec<usize>>::new());
    for (event, place) in events {
        let source = text[place.clone()].trim();
        let start = place.end - text[place.clone()].trim_start().len();
        let lines = || starts_of_lines(text, start..start + source.len());
        match event {
            Event::Start(Tag::List(_)) => lists.push(Vec::new()),
            Event::Start(Tag::Item) => lists.last_mut().into_iter().for_each(|items| items.push(start)),
            Event::End(TagEnd::List(is_numbered)) => {
                let items = lists.pop().unwrap_or_default();
                let is_clear = match is_numbered {
                    true => items
                        .iter()
                        .all(|&at| !text[at..].starts_with('0') || !begins_with_digit(&text[at + 1..])),
                    false => is_list(text, &items, place),
                };
                unclear.extend(items.into_iter().filter(|_| !is_clear));
            }
            Event::Start(Tag::BlockQuote(_)) => {
                let marks = || lines().filter(|&at| text[at..].starts_with('>'));
                let quoted = || marks().map(|at| line(&text[at + 1..]).trim()).filter(|it| !it.is_empty());
                if quoted().next().is_none() || !quoted().all(begins_with_word) {
                    unclear.extend(marks());
                }
            }
            Event::Start(Tag::Heading { level, .. }) => match lines().last().filter(|&last| last > start) {
                Some(underline) => {
                    let is_title = source.starts_with(char::is_uppercase) && has_word(source, 3);
                    let is_clear =
                        is_title && lines().count() == 2 && line(&text[underline..]).trim().len() >= 3;
                    let sign = underline + text[underline..].find(['-', '=']).unwrap_or(0);
                    unclear.extend((!is_clear).then_some(sign));
                }
                None => {
                    // One `#` also begins a comment.
                    let is_clear = source.contains(char::is_alphanumeric)
                        && !source.trim_end_matches('#').ends_with([' ', '\t'])
                        && (*level != HeadingLevel::H1 || stands_alone(text, start));
                    unclear.extend((!is_clear).then_some(start));
                }
            },
            Event::Rule if source != "---" || !stands_alone(text, start) => _ = unclear.insert(start),
            Event::Start(Tag::Table(_)) if !line(source).contains(char::is_alphanumeric) => {
                let second = lines().nth(1).unwrap_or(start);
                unclear.insert(second + text[second..].find(['|', '-', ':']).unwrap_or(0));
            }
            // As under a line of a traceback.
            Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(_)))
                if source.starts_with('~') && lines().skip(1).all(|at| !text[at..].starts_with("~~~")) =>
            {
                unclear.insert(start);
            }
            _ => {}
        }
    }
    let (mut with_shields, mut copied) = (String::new(), 0);
    for at in unclear {
        with_shields.extend([&text[copied..at], shield.encode_utf8(&mut [0; 4])]);
        copied = at;
    }
    (!with_shields.is_empty()).then(|| with_shields + &text[copied..])
}

/// Whether the signs at `items` are bullets, and not those of a sum, a diff or a drawing.
fn is_list(text: &str, items: &[usize], place: &Range<usize>) -> bool {
    let is_bullet =
        |&at: &usize| text[at..].starts_with(['-', '*']) && begins_with_word(line(&text[at + 1..]).trim());
    let source = text[place.clone()].trim_end();
    let line_before = text[..place.start].trim_end().lines().next_back().unwrap_or_default();
    let neighbours = [line_before, &text[place.start + source.len()..]];
    items.iter().all(is_bullet)
        && (items.len() > 1 || source.contains("\n ") || has_word(source, 2))
        && !source.lines().chain(neighbours).any(|it| it.trim_start().starts_with('+'))
}

/// Behind any further marks, such as those of bold words or of a list.
fn begins_with_word(text: &str) -> bool {
    let after_number = text.trim_start_matches(|it: char| it.is_ascii_digit());
    let item = after_number.strip_prefix(". ").or(text.strip_prefix("- ")).unwrap_or(text);
    let words = item.trim_start_matches(['*', '_', '"', '[', '`']);
    let is_marked_up = item.starts_with("**") || item.starts_with(['[', '`']);
    words.starts_with(|it: char| it.is_alphabetic() || !it.is_ascii() && !it.is_numeric())
        || is_marked_up && words.contains(char::is_alphanumeric)
}

fn begins_with_digit(text: &str) -> bool {
    text.starts_with(|it: char| it.is_ascii_digit())
}

/// Whether the line that goes on from `at` has none right above or below it.
fn stands_alone(text: &str, at: usize) -> bool {
    let (above, below) = (text[..at].rsplit('\n').nth(1), text[at..].split('\n').nth(1));
    [above, below].into_iter().flatten().all(|it| it.trim().is_empty())
}

/// Where each line of `place` has its first sign or letter.
fn starts_of_lines(text: &str, place: Range<usize>) -> impl Iterator<Item = usize> {
    let lines = text[place.clone()].split_inclusive(['\n', '\r']);
    let with_ends = lines.scan(place.start, |end, line| {
        *end += line.len();
        Some((*end, line.trim_start()))
    });
    with_ends.filter(|(_, rest)| !rest.is_empty()).map(|(end, rest)| end - rest.len())
}

fn line(text: &str) -> &str {
    text.split(['\n', '\r']).next().unwrap_or_default()
}
