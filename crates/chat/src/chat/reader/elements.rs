//! Makes JSON of arguments that are [elements](crate::chat::Nesting::Elements).
//!
//! Only the schema tells the number 7 from the text "7", or an empty list from an empty text, and it may do so by a later argument. So
//! nothing is given out until all have come.

use super::Unread;
use crate::chat::Nesting;
use crate::chat::parameter::Parameters;
use crate::schema::{Choice, Schema};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

/// It bounds the stack. Tags that lie deeper are kept as text.
const MOST_DEPTH: usize = 100;

#[derive(Clone, Debug, Default)]
pub struct ElementReader {
    /// The one that holds all arguments, and those within it that are open.
    root: Element,
    open: Vec<Element>,
    /// How many more are open as text.
    too_deep: usize,
    /// A mark and the start of a tag have been read.
    is_in_tag: bool,
}

#[derive(Clone, Debug, Default)]
struct Element {
    name: String,
    text: String,
    children: Vec<Element>,
}

impl ElementReader {
    /// All arguments, once a tag is next that closes none of them.
    pub fn read(&mut self, mark: &str, parameters: Parameters<'_>, unread: &mut Unread) -> Option<String> {
        loop {
            if !self.is_in_tag {
                unread.move_until(&[mark], &mut self.open.last_mut().unwrap_or(&mut self.root).text)?;
                if self.open.is_empty() && unread.is_at(&[format!("{mark}</")])? {
                    let closed = &parameters.closed();
                    return Some(self.root.json(&mut Schema::new(closed), &[closed], &["object"]));
                }
                unread.skip(&[format!("{mark}<")])?;
                self.is_in_tag = true;
            }
            let name = unread.take_whole(&[">"])?;
            unread.skip(&[">"]);
            self.is_in_tag = false;
            self.take_tag(mark, name)?;
        }
    }

    fn take_tag(&mut self, mark: &str, name: String) -> Option<()> {
        let closes = name.starts_with('/');
        if self.too_deep > 0 || !closes && self.open.len() == MOST_DEPTH {
            self.too_deep = if closes { self.too_deep - 1 } else { self.too_deep + 1 };
            self.open.last_mut()?.text += &format!("{mark}<{name}>");
        } else if closes {
            let whole = self.open.pop()?;
            self.open.last_mut().unwrap_or(&mut self.root).children.push(whole);
        } else {
            self.open.push(Element { name, ..Element::default() });
        }
        Some(())
    }
}

impl Element {
    /// The first way to read it that follows all `schemas`, or else the likeliest of these `types`.
    fn json<'a>(&self, schema: &mut Schema<'a>, schemas: &[&'a Value], types: &[&'static str]) -> String {
        let choices = schema.choices(schemas).unwrap_or_default();
        let (mut ways, mut types) = (Vec::new(), types.to_vec());
        if self.text.is_empty() && self.children.is_empty() {
            types.sort_by_key(|kind| !choices.iter().any(|choice| choice.has_example_of(kind)));
        }
        for &kind in &types {
            ways.extend(choices.iter().filter(|choice| allows(choice, kind)).map(|choice| (kind, choice)));
        }
        let mut first = None;
        for &(kind, choice) in &ways {
            let json = self.read_as(kind, schema, Some(choice));
            let mut follows = |value: Value| schema.follows(&value, schemas).unwrap_or(true);
            if ways.len() == 1 || schemas.is_empty() || serde_json::from_str(&json).is_ok_and(&mut follows) {
                return json;
            }
            first.get_or_insert(json);
        }
        first.unwrap_or_else(|| self.read_as(types[0], schema, None))
    }

    /// The types that it may have, the likeliest first.
    fn types(&self) -> &'static [&'static str] {
        let is_number = self.text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
            && self.text.ends_with(|last: char| last.is_ascii_digit())
            && serde_json::from_str::<IgnoredAny>(&self.text).is_ok();
        match &self.text[..] {
            _ if self.children.iter().any(|child| child.name != Nesting::ITEM) => &["object"],
            _ if !self.children.is_empty() => &["array", "object"],
            "" => &["string", "array", "object"],
            "null" => &["null", "string"],
            "true" | "false" => &["boolean", "string"],
            _ if is_number => &["number", "string"],
            _ => &["string"],
        }
    }

    fn read_as<'a>(&self, kind: &str, schema: &mut Schema<'a>, choice: Option<&Choice<'a>>) -> String {
        let children = self.children.iter().enumerate();
        match kind {
            "array" => {
                let item = |(place, child): (usize, &Element)| {
                    child.json(schema, &choice.map(|it| it.of_item(place)).unwrap_or_default(), child.types())
                };
                format!("[{}]", Vec::from_iter(children.map(item)).join(", "))
            }
            "object" => {
                let member = |(_, child): (usize, &Element)| {
                    let schemas =
                        choice.and_then(|it| schema.of_key(it, &child.name).ok()).unwrap_or_default();
                    format!("{}: {}", json!(child.name), child.json(schema, &schemas, child.types()))
                };
                format!("{{{}}}", Vec::from_iter(children.map(member)).join(", "))
            }
            "string" => json!(self.text).to_string(),
            _ => self.text.clone(),
        }
    }
}

fn allows(choice: &Choice<'_>, kind: &str) -> bool {
    choice.types().into_iter().any(|allowed| allowed == kind || (kind, allowed) == ("number", "integer"))
}
