//! A caller's own Lark grammar, for the text that a tool takes.
//!
//! A model writes that text as a JSON string, and a lexer that never goes back cannot follow terminals through its escapes. It can follow
//! one regular expression, so a grammar that does not recur is made into one.

use super::matchers::{Matchers, Reply, Request};
use crate::sandbox::Service;
use regex::Regex;
use std::collections::HashMap;
use std::sync::LazyLock;

/// A rule that refers to itself ends at one of these.
const DEEPEST: usize = 48;
const LONGEST_REGEX: usize = 8 << 10;
/// Of what `%import common.NAME` defines.
const COMMON: [(&str, &str); 10] = [
    ("LF", r"/\n/"),
    ("CR", r"/\r/"),
    ("NEWLINE", r"/(\r?\n)+/"),
    ("WS", r"/[ \t\f\r\n]+/"),
    ("WS_INLINE", r"/[ \t]+/"),
    ("DIGIT", "/[0-9]/"),
    ("INT", "/[0-9]+/"),
    ("LETTER", "/[A-Za-z]/"),
    ("WORD", "/[A-Za-z]+/"),
    ("CNAME", "/[A-Za-z_][A-Za-z_0-9]*/"),
];
/// Comments and aliases are matched, and not captured.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"//.*|#.*|-> *\w+|("(?:[^"\\]|\\.)*"i?|/(?:[^/\\]|\\.)+/[is]*|\w+|\S)"#)
        .expect("it is well formed")
});

/// The text of a grammar.
pub struct LarkGrammar<'a>(pub &'a str);

/// The words of each rule and terminal.
struct Rules<'a>(HashMap<&'a str, Vec<&'a str>>);

impl LarkGrammar<'_> {
    /// A regular expression that matches the same texts whole. `None` if it recurs, is long, or has a directive such as `%ignore`.
    pub fn as_regex(&self) -> Option<String> {
        Rules::read(self.0)?.expand(&mut &["start"][..], None, DEEPEST)
    }

    /// Whether `text` follows it. An error says why the grammar cannot be read. This may take any time and memory, so call it in a sandbox.
    pub fn accepts(&self, text: &str) -> Result<bool, String> {
        if let Some(regex) = self.as_regex().and_then(|regex| Regex::new(&format!("^{regex}$")).ok()) {
            return Ok(regex.is_match(text));
        }
        let mut matchers = Matchers::default();
        matchers.handle(Request::Vocabulary((0..=u8::MAX).map(|byte| vec![byte]).collect()))?;
        matchers.handle(Request::Compile(Some(0), self.0.into()))?;
        // Lark also ignores what comes before the first terminal and after the last, and the library does not.
        let texts = [text, text.trim(), text.trim_start(), text.trim_end()];
        Ok(texts[..if self.0.contains("%ignore") { 4 } else { 1 }].iter().any(|text| {
            let steps = [
                Request::Copy { from: 0, to: 1 },
                Request::Consume(1, text.bytes().map(u32::from).collect()),
                Request::Mask(1),
            ];
            let last = steps.into_iter().try_fold(Reply::Done, |_, step| matchers.handle(step));
            // The end's bit comes after those of the bytes.
            matches!(last, Ok(Reply::Mask(mask)) if mask[256 / 32] & 1 == 1)
        }))
    }
}

impl<'a> Rules<'a> {
    fn read(lark: &'a str) -> Option<Rules<'a>> {
        let (mut rules, mut latest) = (HashMap::<_, Vec<_>>::new(), "");
        for line in lark.lines() {
            let words = Vec::from_iter(WORD.captures_iter(line).filter_map(|it| Some(it.get(1)?.as_str())));
            match words[..] {
                [] => {}
                ["%", "import", "common", ".", name] if !line.contains("->") => {
                    rules.insert(name, vec![COMMON.iter().find(|(common, _)| *common == name)?.1]);
                }
                ["?" | "!", name, ":", ref body @ ..] | [name, ":", ref body @ ..] => {
                    latest = name;
                    rules.insert(name, body.to_vec());
                }
                ["|", ..] => rules.get_mut(latest)?.extend(words),
                _ => return None,
            }
        }
        Some(Rules(rules))
    }

    /// A group for the `words` up to their closing bracket, if any.
    fn expand(&self, words: &mut &[&str], closing: Option<&str>, depth: usize) -> Option<String> {
        let (mut regex, depth) = (String::new(), depth.checked_sub(1)?);
        while regex.len() <= LONGEST_REGEX {
            let word = words.split_off_first().copied();
            if word == closing {
                return Some(format!("(?:{regex})"));
            }
            regex += &match word? {
                "(" => self.expand(words, Some(")"), depth)?,
                "[" => format!("(?:{}?)", self.expand(words, Some("]"), depth)?),
                mark @ ("|" | "?" | "*" | "+") => mark.into(),
                word if word.starts_with('/') => {
                    let (inner, flags) = word[1..].rsplit_once('/')?;
                    // Rust would take these for the ends of a word.
                    let parts = inner.split(r"\\").map(|part| part.replace(r"\<", "<").replace(r"\>", ">"));
                    format!("(?{flags}:{})", Vec::from_iter(parts).join(r"\\"))
                }
                word if word.starts_with('"') => {
                    let (quoted, flags) = word.split_at(word.trim_end_matches('i').len());
                    format!("(?{flags}:{})", regex::escape(&serde_json::from_str::<String>(quoted).ok()?))
                }
                name => self.expand(&mut self.0.get(name)?.as_slice(), None, depth)?,
            };
        }
        None
    }
}
