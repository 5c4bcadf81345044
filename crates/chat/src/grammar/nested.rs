//! The rules for values in a [`Nesting`]. Its mark is in no string, so that needs no escapes.

use super::lark::literal;
use super::objects::{Forms, Lark, Notation, Writer};
use super::strings::Spelling;
use super::tagged::containing;
use super::terminal::Terminal;
use crate::chat::Nesting;
use crate::schema::{Choice, TooLarge};
use serde_json::Value;

/// A key that needs no mark: it ends at its first colon, and begins as nothing else does.
const UNQUOTED_KEY: &str = r#"[^ {}\[\],:<"\x00-\x1F\x7F][^:\x00-\x1F\x7F]*"#;
const ELEMENT_NAME: &str = r"[^\x2F<>\x00-\x1F\x7F][^<>\x00-\x1F\x7F]*";

/// Lark for each way to write a value of `choice`. In elements it goes up to the name in the closing tag, so that the lexer sees where it ends.
pub fn values<'a>(
    writer: &mut Writer<'a>,
    nesting: &Nesting,
    choice: &Choice<'a>,
) -> Result<Vec<String>, TooLarge> {
    let strings = Spelling::Bare.strings(choice).map(|strings| strings.but(containing(nesting.mark())));
    let strings = strings.filter(|strings| !strings.is_empty());
    let Forms { words, terminals, rules } = writer.forms(choice)?;
    let scalars = words.iter().map(|word| literal(&word.to_string())).chain(terminals);
    match nesting {
        Nesting::Quoted(mark) => {
            let strings =
                strings.map(|strings| writer.terminal(&between(mark, strings, mark))).transpose()?;
            let none = words.contains(&Value::Null).then(|| literal(Nesting::QUOTED_NULL));
            Ok(strings.into_iter().chain(scalars).chain(none).chain(rules).collect())
        }
        Nesting::Elements(mark) => {
            let end = format!("{mark}</");
            let strings =
                strings.map(|strings| writer.terminal(&strings.then(Terminal::exactly(&end)))).transpose()?;
            let ended = |value: String| format!("{value} {}", literal(&end));
            let texts = Vec::from_iter(strings.into_iter().chain(scalars.map(ended)));
            let texts = (!texts.is_empty()).then(|| writer.rule("[lazy]", texts.join(" | "))).transpose()?;
            Ok(texts.into_iter().chain(rules.into_iter().map(ended)).collect())
        }
    }
}

/// Lark for all arguments of one tool.
pub fn arguments(writer: &mut Writer<'_>, nesting: &Nesting) -> Lark {
    let (root, mut ways) = (writer.schema.root, Vec::new());
    for choice in writer.schema.choices(&[root])?.iter().filter(|choice| choice.types().contains(&"object")) {
        ways.extend(object(writer, nesting, choice)?);
    }
    Ok((!ways.is_empty()).then(|| ways.join(" | ")))
}

pub fn object<'a>(writer: &mut Writer<'a>, nesting: &Nesting, choice: &Choice<'a>) -> Lark {
    match nesting {
        Nesting::Quoted(mark) => {
            let members = writer.members(choice, choice.keys(), &Quoted(mark))?;
            Ok(members.map(|members| format!("OBJECT_START {members} OBJECT_END")))
        }
        Nesting::Elements(mark) => writer.members(choice, choice.keys(), &Elements(mark)),
    }
}

/// Lark for one item of a list in elements.
pub fn item(mark: &str, value: &str) -> String {
    let tag = format!("{}>", Nesting::ITEM);
    format!("{} {value} {}", literal(&format!("{mark}<{tag}")), literal(&tag))
}

struct Quoted<'m>(&'m str);

impl Notation for Quoted<'_> {
    const SEPARATOR: &'static str = "COMMA";

    fn spelling(&self) -> Spelling {
        Spelling::Bare
    }

    fn any_key(&self) -> Terminal {
        Terminal::regex(r"[^<{}\x00-\x1F\x7F]*")
    }

    fn member<'a>(
        &self,
        writer: &mut Writer<'a>,
        keys: Terminal,
        _: Option<&str>,
        schemas: Vec<&'a Value>,
    ) -> Lark {
        let Quoted(mark) = self;
        let quoted = between(mark, keys.clone().but(containing(mark)), mark);
        let head = Terminal::AnyOf(vec![keys.and(Terminal::regex(UNQUOTED_KEY)), quoted])
            .then(Terminal::regex(": ?"));
        let Some(value) = writer.value(schemas)?.filter(|_| !head.is_empty()) else { return Ok(None) };
        Ok(Some(format!("{} {value}", writer.terminal(&head)?)))
    }
}

struct Elements<'m>(&'m str);

impl Notation for Elements<'_> {
    const SEPARATOR: &'static str = super::tagged::NO_SEPARATOR;

    fn spelling(&self) -> Spelling {
        Spelling::Bare
    }

    fn any_key(&self) -> Terminal {
        Terminal::regex(ELEMENT_NAME)
    }

    /// No grammar can make a key that the schema does not name come twice, so its closing tag may have any such key.
    fn member<'a>(
        &self,
        writer: &mut Writer<'a>,
        keys: Terminal,
        _: Option<&str>,
        schemas: Vec<&'a Value>,
    ) -> Lark {
        let keys = keys.and(self.any_key());
        let Some(value) = writer.value(schemas)?.filter(|_| !keys.is_empty()) else { return Ok(None) };
        let open = writer.terminal(&between(&format!("{}<", self.0), keys.clone(), ">"))?;
        Ok(Some(format!("{open} {value} {}", writer.terminal(&keys.then(Terminal::exactly(">")))?)))
    }
}

fn between(before: &str, texts: Terminal, after: &str) -> Terminal {
    Terminal::exactly(before).then(texts).then(Terminal::exactly(after))
}
