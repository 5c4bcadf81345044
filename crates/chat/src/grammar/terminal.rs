//! Sets of texts that the lexer takes in one piece: regular expressions, with intersection and complement.

use llguidance::derivre::{RegexAst, RegexBuilder};
use std::fmt;
use std::ops::RangeInclusive;

/// For finding out whether a set is empty. The library spends as much on a schema's string.
const MOST_FUEL: u64 = 10_000;

/// It is displayed as Lark.
#[derive(Clone, PartialEq)]
pub enum Terminal {
    /// Any slash in it is escaped.
    Regex(String),
    Sequence(Vec<Terminal>),
    AnyOf(Vec<Terminal>),
    AllOf(Vec<Terminal>),
    Not(Box<Terminal>),
}

impl Terminal {
    pub fn regex(regex: impl Into<String>) -> Terminal {
        Terminal::Regex(regex.into())
    }

    pub fn exactly(text: &str) -> Terminal {
        Terminal::Regex(text.chars().map(escaped).collect())
    }

    pub fn any_text() -> Terminal {
        Terminal::regex("(?s:.*)")
    }

    pub fn then(self, next: Terminal) -> Terminal {
        Terminal::Sequence(vec![self, next])
    }

    pub fn and(self, other: Terminal) -> Terminal {
        Terminal::AllOf(vec![self, other])
    }

    pub fn but(self, other: Terminal) -> Terminal {
        self.and(Terminal::Not(other.into()))
    }

    /// Whether it surely has no text. A rule that led to it would leave the model with no token.
    pub fn is_empty(&self) -> bool {
        let mut builder = RegexBuilder::new();
        let regex = builder.mk(&self.ast()).and_then(|root| builder.to_regex_limited(root, MOST_FUEL));
        regex.is_ok_and(|mut regex| regex.always_empty())
    }

    fn ast(&self) -> RegexAst {
        let each = |parts: &[Terminal]| parts.iter().map(Terminal::ast).collect();
        match self {
            Terminal::Regex(regex) => RegexAst::Regex(regex.clone()),
            Terminal::Sequence(parts) => RegexAst::Concat(each(parts)),
            Terminal::AnyOf(parts) => RegexAst::Or(each(parts)),
            Terminal::AllOf(parts) => RegexAst::And(each(parts)),
            Terminal::Not(inner) => RegexAst::Not(inner.ast().into()),
        }
    }
}

impl fmt::Display for Terminal {
    fn fmt(&self, lark: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (parts, between) = match self {
            Terminal::Regex(regex) => return write!(lark, "/(?:{regex})/"),
            Terminal::Not(inner) => return write!(lark, "~({inner})"),
            Terminal::AnyOf(parts) if parts.is_empty() => return write!(lark, "/{}/", either([])),
            Terminal::Sequence(parts) => (parts, " "),
            Terminal::AnyOf(parts) => (parts, " | "),
            Terminal::AllOf(parts) => (parts, " & "),
        };
        write!(lark, "({})", Vec::from_iter(parts.iter().map(Terminal::to_string)).join(between))
    }
}

/// A regular expression for any one of these.
pub fn either(regexes: impl IntoIterator<Item = String>) -> String {
    let regexes = Vec::from_iter(regexes);
    if regexes.is_empty() { r"[^\s\S]".into() } else { format!("(?:{})", regexes.join("|")) }
}

/// A regular expression for one letter, which may also stand in a class.
pub fn escaped(letter: char) -> String {
    match letter.is_ascii_alphanumeric() || " _".contains(letter) {
        true => letter.into(),
        false => format!(r"\x{{{:x}}}", u32::from(letter)),
    }
}

/// A regular expression for the numbers in `range`, each with `width` digits.
pub fn numerals(range: RangeInclusive<u32>, width: u32, radix: u32) -> String {
    let class = |digits: RangeInclusive<u32>| {
        let lower = String::from_iter(digits.filter_map(|digit| char::from_digit(digit, radix)));
        format!("[{lower}{}]", lower.trim_start_matches(char::is_numeric).to_uppercase())
    };
    let any = if radix == 10 { "[0-9]" } else { "[0-9a-fA-F]" };
    let (mut next, end, mut ways) = (*range.start(), radix.pow(width).min(range.end() + 1), Vec::new());
    while next < end {
        // The most digits at the end that are free, and how far the one before them may run.
        let fits = |free: &u32| next.is_multiple_of(radix.pow(*free)) && next + radix.pow(*free) <= end;
        let free = (0..width).rev().find(fits).unwrap_or(0);
        let digit = |place: u32| next / radix.pow(place) % radix;
        let count = ((end - next) / radix.pow(free)).min(radix - digit(free));
        let fixed =
            String::from_iter((free + 1..width).rev().map(|place| class(digit(place)..=digit(place))));
        ways.push(fixed + &class(digit(free)..=digit(free) + count - 1) + &any.repeat(free as usize));
        next += count * radix.pow(free);
    }
    either(ways)
}
