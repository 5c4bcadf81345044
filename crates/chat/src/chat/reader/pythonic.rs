//! Reads calls in Python's syntax, whose arguments have names and are literals.

use serde_json::json;
use serde_json::value::RawValue;

const DEEPEST: usize = 64;

/// Each call's name, and its arguments as JSON. `None` unless all of `text` is one call, or a list of them.
pub fn calls(text: &str) -> Option<Vec<(&str, String)>> {
    let mut rest = Source(text);
    let calls = if rest.skip('[') { rest.list(']', Source::call)? } else { vec![rest.call()?] };
    rest.0.trim().is_empty().then_some(calls)
}

/// What is left to read.
struct Source<'a>(&'a str);

impl<'a> Source<'a> {
    fn call(&mut self) -> Option<(&'a str, String)> {
        let name = self.word();
        self.skip('(').then_some(())?;
        let arguments = self.list(')', |rest| {
            let key = json!(rest.word());
            rest.skip('=').then(|| Some(format!("{key}: {}", rest.value(DEEPEST)?)))?
        })?;
        Some((name, format!("{{{}}}", arguments.join(", "))))
    }

    fn value(&mut self, depth: usize) -> Option<String> {
        let depth = depth.checked_sub(1)?;
        if let Some((_, end)) = [('[', ']'), ('(', ')')].into_iter().find(|&(start, _)| self.skip(start)) {
            return Some(format!("[{}]", self.list(end, |rest| rest.value(depth))?.join(", ")));
        }
        if self.skip('{') {
            let members = self.list('}', |rest| {
                let key = rest.value(depth).filter(|key| key.starts_with('"'))?;
                rest.skip(':').then(|| Some(format!("{key}: {}", rest.value(depth)?)))?
            })?;
            return Some(format!("{{{}}}", members.join(", ")));
        }
        if let Some(quote) = ['"', '\''].into_iter().find(|&quote| self.skip(quote)) {
            return Some(json!(self.string(quote)?).to_string());
        }
        let json = match self.word() {
            "None" => "null",
            "True" => "true",
            "False" => "false",
            word => word,
        };
        serde_json::from_str::<&RawValue>(json).ok().map(ToString::to_string)
    }

    /// What follows an opening `quote`.
    fn string(&mut self, quote: char) -> Option<String> {
        let (mut letters, mut text) = (self.0.chars(), String::new());
        loop {
            let letter = letters.next()?;
            if letter == quote {
                self.0 = letters.as_str();
                return Some(text);
            }
            let escape = if letter == '\\' { letters.next() } else { None };
            let mut coded = |digits| {
                char::from_u32(
                    u32::from_str_radix(&String::from_iter(letters.by_ref().take(digits)), 16).ok()?,
                )
            };
            match escape {
                None => text.push(letter),
                Some('n') => text.push('\n'),
                Some('r') => text.push('\r'),
                Some('t') => text.push('\t'),
                Some('b') => text.push('\x08'),
                Some('f') => text.push('\x0C'),
                Some('x') => text.push(coded(2)?),
                Some('u') => text.push(coded(4)?),
                Some('U') => text.push(coded(8)?),
                Some(itself @ ('\\' | '"' | '\'')) => text.push(itself),
                // Python gives these a meaning too, but never writes them.
                Some('0'..='7' | 'a' | 'v' | 'N' | '\n') => return None,
                Some(other) => text.extend(['\\', other]),
            }
        }
    }

    /// Items between commas, and their `end`.
    fn list<T>(&mut self, end: char, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        while !self.skip(end) {
            items.push(item(self)?);
            if !self.skip(',') {
                return self.skip(end).then_some(items);
            }
        }
        Some(items)
    }

    /// A name or a number.
    fn word(&mut self) -> &'a str {
        let text = self.0.trim_start();
        self.0 =
            text.trim_start_matches(|letter: char| letter.is_alphanumeric() || "_-+.:/".contains(letter));
        &text[..text.len() - self.0.len()]
    }

    /// Whether `mark` came next.
    fn skip(&mut self, mark: char) -> bool {
        self.0.trim_start().strip_prefix(mark).map(|rest| self.0 = rest).is_some()
    }
}
