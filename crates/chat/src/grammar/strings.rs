//! The ways to write the strings that a schema allows.

use super::terminal::{Terminal, either, escaped, numerals};
use crate::controls::{FLAG, STAND_IN};
use crate::schema::{Choice, formats, in_rust};
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, HirKind, Look};
use serde_json::Value;
use std::slice;

/// An escaped letter of a JSON string. Half of a surrogate pair is none.
const ANY_ESCAPE: &str = concat!(
    r#"(?:\\["\\\x2Fbfnrt]|\\u(?:[0-9a-cefA-CEF][0-9a-fA-F]{3}|[dD][0-7][0-9a-fA-F]{2}"#,
    r"|[dD][89abAB][0-9a-fA-F]{2}\\u[dD][c-fC-F][0-9a-fA-F]{2}))"
);
/// Those that Python's `repr` has besides.
const ANY_OF_PYTHON: &str = r"\\x[0-9a-fA-F]{2}|\\U00(?:0[1-9a-fA-F]|10)[0-9a-fA-F]{4}";
const SHORT_ESCAPES: [(char, char); 8] = [
    ('"', '"'),
    ('\\', '\\'),
    ('/', '/'),
    ('\x08', 'b'),
    ('\x0C', 'f'),
    ('\n', 'n'),
    ('\r', 'r'),
    ('\t', 't'),
];
/// The printable ASCII that Go, Gson, .NET or PHP write with `\u`. No encoder does so with the rest, and a model that is held to
/// a name or a pattern would be offered a backslash at every letter.
const ESCAPED_PUNCTUATION: &str = "\"&'+/<=>\\`";

#[derive(Clone, Copy, PartialEq)]
pub enum Spelling {
    /// As it is, between tags.
    Bare,
    /// In quotes, with escapes.
    Json,
    /// The same with Python's escapes too, in double quotes and in single ones.
    Double,
    Single,
    /// Either of the last two.
    Python,
}

/// What lies to one side of a part of a pattern.
#[derive(Clone, Copy, PartialEq)]
enum Side {
    AnyLetters,
    /// Only an anchor, which the part may repeat.
    Anchor,
    Pattern,
}

impl Side {
    /// For a part that has `count` others between it and this side.
    fn past(self, count: usize, outermost_is_anchor: bool) -> Side {
        match count {
            0 => self,
            1 if outermost_is_anchor => Side::Anchor,
            _ => Side::Pattern,
        }
    }
}

impl Spelling {
    /// The strings that follow `choice`. `None` if none does.
    pub fn strings(self, choice: &Choice<'_>) -> Option<Terminal> {
        choice.types().contains(&"string").then_some(())?;
        let listed = choice.lists().map(|values| self.listed(values.iter().filter_map(Value::as_str)));
        let formats = choice.all("format").filter_map(Value::as_str).filter_map(formats::pattern);
        let patterns = choice.all("pattern").filter_map(Value::as_str).map(String::from).chain(formats);
        let mut all = Vec::from_iter(listed.chain(patterns.filter_map(|pattern| self.matching(&pattern))));
        match choice.counts("minLength", "maxLength") {
            (fewest, Some(most)) if fewest > most => return None,
            (0, None) if !all.is_empty() => {}
            (fewest, most) => all.push(self.of_length(fewest, most)),
        }
        if all.len() == 1 { all.pop() } else { Some(Terminal::AllOf(all)).filter(|all| !all.is_empty()) }
    }

    pub fn listed<'t>(self, texts: impl IntoIterator<Item = &'t str>) -> Terminal {
        let texts = Vec::from_iter(texts);
        self.whole(|it| either(texts.iter().map(|text| it.text(text))))
    }

    /// The strings in which `pattern` is found. `None` if it is malformed, or looks ahead or around.
    pub fn matching(self, pattern: &str) -> Option<Terminal> {
        let pattern = regex_syntax::parse(&in_rust(pattern)).ok()?;
        let search = |it: Spelling| it.search(&pattern, Side::AnyLetters, Side::AnyLetters);
        let ways = self.each().iter().map(|&it| Some(it.quoted(search(it)?)));
        ways.collect::<Option<_>>().map(|ways: Vec<_>| Terminal::Regex(ways.join("|")))
    }

    /// Any string, with only the escapes that a listed one may have. So it cannot spell a listed key unnoticed.
    pub fn any_key(self) -> Terminal {
        self.whole(Spelling::any_letters)
    }

    fn of_length(self, fewest: u64, most: Option<u64>) -> Terminal {
        let most = most.filter(|&most| most < u32::MAX.into());
        if (self, fewest, most) == (Spelling::Bare, 0, None) {
            return Terminal::any_text();
        }
        let times = format!("{{{fewest},{}}}", most.map(|most| most.to_string()).unwrap_or_default());
        let escape =
            if self == Spelling::Json { ANY_ESCAPE.into() } else { format!("{ANY_ESCAPE}|{ANY_OF_PYTHON}") };
        self.whole(|it| match (it.quote(), fewest, most) {
            (None, ..) => format!(r"(?:\x7F?[^\x7F]){times}"),
            (Some(quote), 0, None) => format!(r"(?:[^{quote}\\\x00-\x1F]|\\{quote}|{escape})*"),
            (Some(quote), ..) => format!(r"(?:\x7F?[^{quote}\\\x00-\x1F\x7F]|\\{quote}|{escape}){times}"),
        })
    }

    /// The strings that have these `letters` in one of its spellings.
    fn whole(self, letters: impl Fn(Spelling) -> String) -> Terminal {
        Terminal::Regex(Vec::from_iter(self.each().iter().map(|&it| it.quoted(letters(it)))).join("|"))
    }

    fn each(&self) -> &[Spelling] {
        if *self == Spelling::Python { &[Spelling::Double, Spelling::Single] } else { slice::from_ref(self) }
    }

    fn quoted(self, letters: String) -> String {
        let quote = String::from_iter(self.quote());
        format!("{quote}{letters}{quote}")
    }

    fn quote(self) -> Option<char> {
        match self {
            Spelling::Bare => None,
            Spelling::Json | Spelling::Double | Spelling::Python => Some('"'),
            Spelling::Single => Some('\''),
        }
    }

    /// Spells a part of a pattern, given what lies `before` and `after` it.
    fn search(self, pattern: &Hir, before: Side, after: Side) -> Option<String> {
        let free = |side| if side == Side::AnyLetters { self.any_letters() } else { String::new() };
        let inner = match pattern.kind() {
            HirKind::Look(Look::Start) if before != Side::Pattern => return Some(free(after)),
            HirKind::Look(Look::End) if after != Side::Pattern => return Some(free(before)),
            HirKind::Look(_) => return None,
            HirKind::Capture(group) => return self.search(&group.sub, before, after),
            HirKind::Alternation(ways) => {
                let ways = ways.iter().map(|way| self.search(way, before, after));
                return ways.collect::<Option<Vec<_>>>().map(either);
            }
            HirKind::Concat(parts) => {
                let (first, last) = (&parts[0], &parts[parts.len() - 1]);
                let part = |(at, part)| {
                    let before = before.past(at, *first.kind() == HirKind::Look(Look::Start));
                    self.search(
                        part,
                        before,
                        after.past(parts.len() - 1 - at, *last.kind() == HirKind::Look(Look::End)),
                    )
                };
                return parts.iter().enumerate().map(part).collect();
            }
            HirKind::Empty => String::new(),
            HirKind::Literal(text) => self.text(str::from_utf8(&text.0).ok()?),
            HirKind::Class(Class::Unicode(letters)) => self.class(letters),
            HirKind::Class(Class::Bytes(bytes)) => self.class(&bytes.to_unicode_class()?),
            HirKind::Repetition(repeated) => {
                let most = repeated.max.map(|most| most.to_string()).unwrap_or_default();
                format!(
                    "(?:{}){{{},{most}}}",
                    self.search(&repeated.sub, Side::Pattern, Side::Pattern)?,
                    repeated.min
                )
            }
        };
        Some(free(before) + &inner + &free(after))
    }

    fn any_letters(self) -> String {
        self.class(&letters([('\0', char::MAX)])) + "*"
    }

    fn text(self, text: &str) -> String {
        let is_plain = |letter: char| {
            letter.is_ascii_alphanumeric() || self == Spelling::Bare && letter.is_alphanumeric()
        };
        text.chars()
            .map(|it| if is_plain(it) { escaped(it) } else { self.class(&letters([(it, it)])) })
            .collect()
    }

    /// Any one letter of `class`.
    fn class(self, class: &ClassUnicode) -> String {
        let (mut plain, mut ways) = (class.clone(), Vec::new());
        let has = |letter| class.iter().any(|range| (range.start()..=range.end()).contains(&letter));
        // A marker's token may stand in a string, and its flag is no letter.
        let flag = if "<[\u{FF5C}".chars().any(has) { r"\x7F?" } else { "" };
        if has(FLAG) {
            plain.difference(&letters([(FLAG, FLAG)]));
            ways.push(escaped(FLAG) + &escaped(STAND_IN));
        }
        if let Some(quote) = self.quote() {
            plain.difference(&letters([('\0', '\x1F'), (quote, quote), ('\\', '\\')]));
            let mut escapes = escapes(class);
            escapes.extend(python_escapes(class).into_iter().filter(|_| self != Spelling::Json));
            escapes.extend((quote == '\'' && has(quote)).then(|| escaped(quote)));
            ways.extend((!escapes.is_empty()).then(|| format!(r"\\{}", either(escapes))));
        }
        let ranges = plain.iter().map(|range| format!("{}-{}", escaped(range.start()), escaped(range.end())));
        let ranges = String::from_iter(ranges);
        ways.extend((!ranges.is_empty()).then(|| format!("{flag}[{ranges}]")));
        either(ways)
    }
}

/// What may follow a backslash, to spell a letter of `class`.
fn escapes(class: &ClassUnicode) -> Vec<String> {
    let has = |letter| class.iter().any(|range| (range.start()..=range.end()).contains(&letter));
    let mut ways = Vec::from_iter(SHORT_ESCAPES.iter().filter(|it| has(it.0)).map(|it| escaped(it.1)));
    let punctuation = ESCAPED_PUNCTUATION.chars().map(|letter| (letter, letter));
    let mut coded = letters(punctuation.chain([('\0', '\x1F'), ('\x7F', char::MAX)]));
    coded.intersect(class);
    let units = |first, last| format!("u{}", numerals(first..=last, 4, 16));
    for range in coded.iter() {
        let (first, last) = (u32::from(range.start()), u32::from(range.end()));
        let single = [(first, last.min(0xD7FF)), (first.max(0xE000), last.min(0xFFFF))];
        ways.extend(single.iter().filter(|(first, last)| first <= last).map(|it| units(it.0, it.1)));
        let Some(last) = last.checked_sub(0x10000) else { continue };
        // Each first half of a surrogate pair stands for a row of 1,024 letters.
        let mut next = first.saturating_sub(0x10000);
        while next <= last {
            let rows = if next.is_multiple_of(1024) { (last + 1 - next) / 1024 } else { 0 };
            let end = if rows > 0 { next + rows * 1024 - 1 } else { last.min(next | 1023) };
            let high = units(0xD800 + next / 1024, 0xD800 + end / 1024);
            ways.push(format!(r"{high}\\{}", units(0xDC00 + next % 1024, 0xDC00 + end % 1024)));
            next = end + 1;
        }
    }
    ways
}

/// The same in Python's `repr`, which has no use for them in printable ASCII.
fn python_escapes(class: &ClassUnicode) -> Vec<String> {
    let mut ways = Vec::new();
    for (lead, width, coded) in
        [("x", 2, ('\0', '\x1F')), ("x", 2, ('\x7F', '\u{FF}')), ("U00", 6, ('\u{10000}', char::MAX))]
    {
        let mut coded = letters([coded]);
        coded.intersect(class);
        ways.extend(
            coded
                .iter()
                .map(|it| format!("{lead}{}", numerals(it.start().into()..=it.end().into(), width, 16))),
        );
    }
    ways
}

fn letters(ranges: impl IntoIterator<Item = (char, char)>) -> ClassUnicode {
    ClassUnicode::new(ranges.into_iter().map(|(first, last)| ClassUnicodeRange::new(first, last)))
}
