//! The rules for a call's arguments, where each is written in tags and a string has no quotes.

use super::lark::literal;
use super::objects::{Forms, Lark, Notation, Writer};
use super::strings::Spelling;
use super::terminal::Terminal;
use crate::chat::ArgumentTags;
use crate::chat::parameter::{Parameters, ValueKind};
use crate::schema::Choice;
use serde_json::Value;

/// A key that the schema does not name. It has no part of a tag.
const ANY_KEY: &str = r#"[^<>"\x00-\x1F]+"#;

/// It matches only the empty text. The library cannot compile a rule that changes its parameter and has nothing else.
pub const NO_SEPARATOR: &str = r"/[^\s\S]/?";

/// Lark for all arguments of one tool.
pub fn arguments(writer: &mut Writer<'_>, tags: &ArgumentTags) -> Lark {
    if tags.has_python_lists {
        writer.spelling = Spelling::Python;
    }
    let (choices, mut ways) = (writer.schema.choices(&[writer.schema.root])?, Vec::new());
    for choice in choices.iter().filter(|choice| choice.types().contains(&"object")) {
        // A key that any choice names is named in all, so that its value is lexed alike in all.
        let keys = choices.iter().flat_map(Choice::keys).collect();
        ways.extend(writer.members(choice, keys, &InTags { tags, is_union: choices.len() > 1 })?);
    }
    Ok((!ways.is_empty()).then(|| ways.join(" | ")))
}

struct InTags<'t> {
    tags: &'t ArgumentTags,
    /// Whether the arguments as a whole have several choices.
    is_union: bool,
}

impl Notation for InTags<'_> {
    const SEPARATOR: &'static str = NO_SEPARATOR;

    fn spelling(&self) -> Spelling {
        Spelling::Bare
    }

    fn any_key(&self) -> Terminal {
        let ends = [&self.tags.before_string, &self.tags.before_json];
        Terminal::regex(ANY_KEY).but(Terminal::AnyOf(ends.map(|end| containing(end)).into()))
    }

    fn member<'a>(
        &self,
        writer: &mut Writer<'a>,
        keys: Terminal,
        name: Option<&str>,
        schemas: Vec<&'a Value>,
    ) -> Lark {
        if name.is_some_and(|name| !self.is_whole_key(name)) {
            return Ok(None);
        }
        let (mut strings, mut others) = (Vec::new(), Forms::default());
        for choice in writer.schema.choices(&schemas)? {
            strings.extend(Spelling::Bare.strings(&choice));
            let Forms { words, terminals, rules } = writer.forms(&choice)?;
            others.words.extend(words);
            others.terminals.extend(terminals);
            others.rules.extend(rules);
        }
        let ArgumentTags { open, before_string, before_json, .. } = self.tags;
        let mut wrapped = Vec::from_iter(strings.iter().filter_map(|strings| self.wrapped(strings)));
        let values = if self.tags.mark_strings() {
            // Under the other mark, a string has its quotes.
            let rules = Vec::from_iter(writer.value(schemas)?);
            let json = Forms { words: others.words, terminals: Vec::new(), rules };
            vec![(before_string, strings, Forms::default()), (before_json, Vec::new(), json)]
        } else {
            let is_text_elsewhere = self.is_union
                && name.is_none_or(|name| Parameters(writer.schema.root).kind(name) != ValueKind::Json);
            Self::take_json_as_text(&mut strings, &mut others, is_text_elsewhere);
            vec![(before_string, strings, others)]
        };
        let mut ways = Vec::new();
        for (before, strings, others) in values {
            if let Some(value) = self.value(writer, strings, std::mem::take(&mut wrapped), others)? {
                let head = Terminal::exactly(open).then(keys.clone()).then(Terminal::exactly(before));
                ways.push(format!("{} ({value})", writer.terminal(&head)?));
            }
        }
        (!ways.is_empty()).then(|| writer.rule("", ways.join(" | "))).transpose()
    }
}

impl InTags<'_> {
    /// The lexer never goes back. So where a string may begin as a list or an object does, the rules for those are never reached, and
    /// they must pass for strings. The reader tells them apart once they are whole.
    fn take_json_as_text(strings: &mut Vec<Terminal>, others: &mut Forms, is_text_elsewhere: bool) {
        let in_brackets = Terminal::regex(r"[\[{](?s:.*)");
        let begins_alike = |strings: &Terminal| !strings.clone().and(in_brackets.clone()).is_empty();
        if strings.contains(&Terminal::any_text()) {
            (*strings, *others) = (vec![Terminal::any_text()], Forms::default());
        } else if !others.rules.is_empty() && (is_text_elsewhere || strings.iter().any(begins_alike)) {
            strings.push(in_brackets.then(Terminal::regex(r"[\]}]")));
        }
    }

    /// These `strings` in the format's wrapper, if it has one, and their closing tag.
    fn wrapped(&self, strings: &Terminal) -> Option<Terminal> {
        let [start, end] = self.tags.wrapper.as_ref()?;
        let end = [end, self.tags.close.trim_end()].concat();
        let whole = Terminal::exactly(start)
            .then(strings.clone().but(containing(&end)))
            .then(Terminal::exactly(&end));
        (!whole.is_empty()).then_some(whole)
    }

    /// Lark for a value and its closing tag.
    fn value(
        &self,
        writer: &mut Writer<'_>,
        strings: Vec<Terminal>,
        wrapped: Vec<Terminal>,
        others: Forms,
    ) -> Lark {
        let close = &self.tags.close;
        let (end, space) = close.split_at(close.trim_end().len());
        let mut texts = wrapped.iter().map(|it| writer.terminal(it)).collect::<Result<Vec<_>, _>>()?;
        for strings in strings {
            // Models sometimes leave out the line break before the tag.
            let ended = match strings == Terminal::any_text() {
                true => strings.then(Terminal::exactly(close.trim())),
                false => {
                    let strings = strings.but(containing(close.trim()));
                    // The reader takes a last line break for the tag's.
                    let blank = Terminal::exactly(&end[..end.len() - close.trim().len()]);
                    let unbroken = strings.clone().but(Terminal::any_text().then(blank));
                    let hasty = (end != close.trim()).then(|| unbroken.then(Terminal::exactly(close.trim())));
                    Terminal::AnyOf([strings.then(Terminal::exactly(end))].into_iter().chain(hasty).collect())
                }
            };
            let ended = match &self.tags.wrapper {
                Some([start, _]) => ended.but(Terminal::exactly(start).then(Terminal::any_text())),
                None => ended,
            };
            if !ended.is_empty() {
                texts.push(writer.terminal(&ended)?);
            }
        }
        let words = self.tags.words().filter(|(_, word)| others.words.contains(word));
        let scalars = words.map(|(spelling, _)| literal(spelling)).chain(others.terminals);
        texts.extend(scalars.map(|scalar| format!("{scalar} {}", literal(end))));
        let mut ways = Vec::from_iter(others.rules.iter().map(|rule| format!("{rule} {}", literal(close))));
        if !texts.is_empty() {
            ways.push(format!("{} {}", writer.rule("[lazy]", texts.join(" | "))?, literal(space)));
        }
        Ok((!ways.is_empty()).then(|| ways.join(" | ")))
    }

    /// Whether a reader would take all of `key` for the key.
    fn is_whole_key(&self, key: &str) -> bool {
        [&self.tags.before_string, &self.tags.before_json]
            .iter()
            .all(|end| format!("{key}{end}").find(*end) == Some(key.len()))
    }
}

pub fn containing(text: &str) -> Terminal {
    Terminal::any_text().then(Terminal::exactly(text)).then(Terminal::any_text())
}
