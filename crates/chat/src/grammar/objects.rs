//! The rules for JSON that follows a schema.
//!
//! They forbid only what is invalid or has no end. Wherever a valid spelling is forbidden, the model's next choice is taken, and that
//! is another value. The library's own rules forbid many: keys out of order, most escapes, and exponents within bounds.

use super::any_order::Members;
use super::lark::{library_json, literal};
use super::nested;
use super::numbers::{Numbers, Way};
use super::strings::Spelling;
use super::terminal::Terminal;
use crate::chat::{Nesting, PYTHON_WORDS};
use crate::schema::{Bounds, Choice, Schema, TooLarge};
use indexmap::{IndexMap, IndexSet};
use serde_json::Value;
use std::collections::HashMap;
use std::ptr;
use xxhash_rust::xxh3::xxh3_64;

/// What all rules for JSON need. Blank space is bounded, or a weak model might write nothing else.
pub const PUNCTUATION: &str = r#"BLANK: /[ \t]{1,32}|[ \t]{0,2}(\r?\n[ \t]{0,128}){1,2}/
COMMA: BLANK? "," BLANK?
COLON: BLANK? ":" BLANK?
OBJECT_START: "{" BLANK?
OBJECT_END: BLANK? "}"
ARRAY_START: "[" BLANK?
ARRAY_END: BLANK? "]"
"#;
/// How many keys that a schema does not name may come before a required one: if it speaks of such keys, and if it merely allows them.
const MOST_EARLY_IF_INVITED: u64 = 31;
const MOST_EARLY: u64 = 4;

/// Writes the rules for one schema.
pub struct Writer<'a> {
    pub schema: Schema<'a>,
    pub rules: String,
    /// Of the strings in lists and objects. With Python's, its words are allowed there too.
    pub spelling: Spelling,
    /// `None` for JSON.
    pub nesting: Option<&'a Nesting>,
    /// What the name of each rule begins with.
    stem: &'a str,
    is_strict: bool,
    /// How many levels of values the schema still binds. Those below are any JSON.
    levels: usize,
    /// The rules for values, finished or not, by the addresses of their schemas. This ends a recursive schema.
    by_schemas: IndexMap<Vec<*const Value>, Option<String>>,
    by_body: HashMap<String, String>,
    numbers: HashMap<(Bounds, Vec<&'a [Value]>), Forms>,
    count: usize,
}

/// `None` if no value follows the schemas.
pub type Lark = Result<Option<String>, TooLarge>;

/// Lark for the values of a choice that are not strings.
#[derive(Clone, Default)]
pub struct Forms {
    /// Those of `null`, `true` and `false` that it allows.
    pub words: Vec<Value>,
    pub terminals: Vec<String>,
    pub rules: Vec<String>,
}

/// How the members of an object are written.
pub trait Notation {
    const SEPARATOR: &str;

    /// Of the keys.
    fn spelling(&self) -> Spelling;

    /// All keys that can be written.
    fn any_key(&self) -> Terminal;

    /// Lark for one of `keys`, with a value that follows `schemas`. If the schema names the key, that is `name`.
    fn member<'a>(
        &self,
        writer: &mut Writer<'a>,
        keys: Terminal,
        name: Option<&str>,
        schemas: Vec<&'a Value>,
    ) -> Lark;
}

struct InBraces(Spelling);

impl Notation for InBraces {
    const SEPARATOR: &str = "COMMA";

    fn spelling(&self) -> Spelling {
        self.0
    }

    fn any_key(&self) -> Terminal {
        self.0.any_key()
    }

    fn member<'a>(
        &self,
        writer: &mut Writer<'a>,
        keys: Terminal,
        _: Option<&str>,
        schemas: Vec<&'a Value>,
    ) -> Lark {
        let Some(value) = writer.value(schemas)? else { return Ok(None) };
        Ok(Some(format!("{} COLON {value}", writer.terminal(&keys)?)))
    }
}

impl<'a> Writer<'a> {
    pub fn new(root: &'a Value, stem: &'a str, is_strict: bool, levels: usize) -> Writer<'a> {
        let (rules, by_schemas, by_body, numbers, count) = Default::default();
        Writer {
            schema: Schema::new(root),
            rules,
            spelling: Spelling::Json,
            nesting: None,
            stem,
            is_strict,
            levels,
            by_schemas,
            by_body,
            numbers,
            count,
        }
    }

    /// The name of a rule for a value that follows all `schemas`.
    pub fn value(&mut self, mut schemas: Vec<&'a Value>) -> Lark {
        let levels = self.levels;
        schemas.retain(|&schema| levels > 0 || schema == false);
        let key = Vec::from_iter(schemas.iter().map(|&schema| ptr::from_ref(schema)));
        if let Some(name) = self.by_schemas.get(&key) {
            return Ok(name.clone());
        }
        let (name, known) = (self.new_name(), self.by_schemas.len());
        self.by_schemas.insert(key.clone(), Some(name.clone()));
        self.levels = levels.saturating_sub(1);
        let mut ways = Vec::new();
        for choice in self.schema.choices(&schemas)? {
            if let Some(nesting) = self.nesting {
                ways.extend(nested::values(self, nesting, &choice)?);
                continue;
            }
            if let Some(strings) = self.spelling.strings(&choice) {
                ways.push(self.terminal(&strings)?);
            }
            let Forms { words, terminals, rules } = self.forms(&choice)?;
            for word in words.iter().map(Value::to_string) {
                let python =
                    PYTHON_WORDS.iter().filter(|it| it.1 == word && self.spelling == Spelling::Python);
                ways.extend(python.map(|it| it.0).chain([word.as_str()]).map(literal));
            }
            ways.extend(terminals.into_iter().chain(rules));
        }
        self.levels = levels;
        if ways.is_empty() {
            // The rules that were written meanwhile may lead back to this one.
            self.by_schemas.truncate(known);
            self.by_schemas.insert(key, None);
            return Ok(None);
        }
        self.write(&format!("{name}: {}\n", ways.join(" | ")))?;
        Ok(Some(name))
    }

    pub fn forms(&mut self, choice: &Choice<'a>) -> Result<Forms, TooLarge> {
        let types = choice.types();
        let has = |name| types.contains(&name);
        let mut forms = if has("number") || has("integer") { self.number(choice)? } else { Forms::default() };
        for (name, word) in [("null", Value::Null), ("boolean", true.into()), ("boolean", false.into())] {
            if has(name) && choice.lists().all(|listed| listed.contains(&word)) {
                forms.words.push(word);
            }
        }
        if let Some(nesting) = self.nesting.filter(|_| has("object")) {
            forms.rules.extend(nested::object(self, nesting, choice)?);
        } else if has("object") {
            let members = self.members(choice, choice.keys(), &InBraces(self.spelling))?;
            forms.rules.extend(members.map(|members| format!("OBJECT_START {members} OBJECT_END")));
        }
        if has("array") {
            let is_bare = matches!(self.nesting, Some(Nesting::Elements(_)));
            let whole = |items| if is_bare { items } else { format!("ARRAY_START {items} ARRAY_END") };
            forms.rules.extend(self.items(choice)?.map(whole));
        }
        Ok(forms)
    }

    /// The name of a rule for all members of an object. Each of `keys` gets a rule of its own.
    pub fn members<N: Notation>(
        &mut self,
        choice: &Choice<'a>,
        keys: IndexSet<&'a str>,
        notation: &N,
    ) -> Lark {
        let (fewest, most) = choice.counts("minProperties", "maxProperties");
        let invites =
            choice.all("additionalProperties").chain(choice.all("patternProperties")).next().is_some();
        let most_early = if invites { MOST_EARLY_IF_INVITED } else { MOST_EARLY };
        let mut members = Members { separator: N::SEPARATOR, fewest, most, most_early, ..Members::default() };
        let required = choice.required();
        for &key in &keys {
            let schemas = self.schema.of_key(choice, key)?;
            match (
                notation.member(self, notation.spelling().listed([key]), Some(key), schemas)?,
                required.contains(key),
            ) {
                (Some(member), true) => members.required.push(member),
                (None, true) => return Ok(None),
                (member, false) => members.optional.extend(member),
            }
        }

        // The other keys fall into classes, by the patterns that they match.
        let others = if keys.is_empty() {
            notation.any_key()
        } else {
            notation.any_key().but(notation.spelling().listed(keys))
        };
        let mut classes = vec![(others, HashMap::new())];
        for pattern in choice.key_patterns() {
            let Some(matching) = notation.spelling().matching(pattern) else { continue };
            for (keys, mut verdicts) in std::mem::take(&mut classes) {
                for (is_match, keys) in
                    [(true, keys.clone().and(matching.clone())), (false, keys.but(matching.clone()))]
                {
                    self.schema.spend(keys.to_string().len())?;
                    verdicts.insert(pattern, is_match);
                    classes.extend((!keys.is_empty()).then(|| (keys, verdicts.clone())));
                }
            }
        }
        for (keys, verdicts) in classes {
            members.others.extend(notation.member(self, keys, None, choice.of_member(None, &verdicts))?);
        }
        let name = self.new_name();
        members.define(&name).map(|rules| self.write(&rules).map(|()| name)).transpose()
    }

    fn items(&mut self, choice: &Choice<'a>) -> Lark {
        let (fewest, most) = choice.counts("minItems", "maxItems");
        let most = most.filter(|&most| most < i32::MAX as u64);
        if most.is_some_and(|most| fewest > most) {
            return Ok(None);
        }
        // The item at this place stands for all further ones.
        let rest = choice.tuple_length().max(1) as u64;
        let mut items = Vec::new();
        for place in (0..=rest).take_while(|&place| most.is_none_or(|most| place < most)) {
            let value = self.value(choice.of_item(place as usize))?;
            let (item, comma) = match self.nesting {
                Some(Nesting::Elements(mark)) => (value.map(|value| nested::item(mark, &value)), ""),
                _ => (value, "COMMA"),
            };
            items.push(match item {
                None if place < fewest => return Ok(None),
                None => break,
                Some(item) if place == 0 => item,
                Some(item) if place < rest => format!("{comma} {item}"),
                Some(item) => {
                    let most = most.map(|most| (most - rest).to_string()).unwrap_or_default();
                    format!("({comma} {item}){{{},{most}}}", fewest.saturating_sub(rest).max(1))
                }
            });
        }
        let mut tail = String::new();
        for (place, item) in items.iter().enumerate().rev() {
            tail = self.rule("", format!("{item} {tail}"))? + if (place as u64) < fewest { "" } else { "?" };
        }
        Ok(Some(tail))
    }

    /// A schema's numbers mostly have the same few bounds, whose terminals are long.
    fn number(&mut self, choice: &Choice<'a>) -> Result<Forms, TooLarge> {
        let key = (Bounds::of(choice), Vec::from_iter(choice.lists()));
        if let Some(forms) = self.numbers.get(&key) {
            return Ok(forms.clone());
        }
        let (Numbers { terminal, multiples }, mut forms) =
            (Numbers::of(choice, !self.is_strict), Forms::default());
        if let Some(terminal) = terminal {
            forms.terminals.push(self.terminal(&terminal)?);
        }
        if let Some((schema, ending)) = multiples {
            let lead = self.terminal(&Way::Library.lead())?;
            forms.rules.push(format!("{lead}? {} {ending}", self.rule("", library_json(schema))?));
        }
        self.numbers.insert(key, forms.clone());
        Ok(forms)
    }

    /// Defines a terminal, and gives its name. That is the same in each tool's rules, so a grammar needs the definition only once.
    pub fn terminal(&mut self, terminal: &Terminal) -> Result<String, TooLarge> {
        let body = format!(": {terminal}\n");
        self.define(format!("TEXTS_{:X}", xxh3_64(body.as_bytes())), body)
    }

    /// Defines a rule, and gives its name.
    pub fn rule(&mut self, attributes: &str, body: String) -> Result<String, TooLarge> {
        let name = self.new_name();
        self.define(name, format!("{attributes}: {body}\n"))
    }

    fn define(&mut self, name: String, body: String) -> Result<String, TooLarge> {
        if let Some(name) = self.by_body.get(&body) {
            return self.schema.spend(body.len() / 8).map(|()| name.clone());
        }
        self.write(&format!("{name}{body}"))?;
        self.by_body.insert(body, name.clone());
        Ok(name)
    }

    fn new_name(&mut self) -> String {
        self.count += 1;
        format!("{}_{}", self.stem, self.count)
    }

    fn write(&mut self, rules: &str) -> Result<(), TooLarge> {
        self.rules += rules;
        self.schema.spend(rules.len())
    }
}
