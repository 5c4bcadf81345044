//! An answer as a list of items, which is how the Responses API and Anthropic's see it: thoughts, text and tool calls.

use std::mem::discriminant;

use relay_chat::{CallPiece, Parts, ToolCall};

use crate::generation::Piece;

#[derive(Clone)]
pub enum Item {
    Thoughts(String),
    Text(String),
    Call(ToolCall),
}

/// What happens to an answer's items. Each carries the index of its item.
pub enum Change {
    /// The item is still empty.
    Opened(usize, Item),
    MoreThoughts(usize, String),
    MoreText(usize, String),
    MoreArguments(usize, String),
    Closed(usize, Item),
}

/// The items of one choice so far.
pub struct Output {
    /// Begins the ids of its calls.
    call_prefix: String,
    pub items: Vec<Item>,
    /// Its tokens, and its end once that has come.
    pub whole: Piece,
}

impl Output {
    pub fn new(call_prefix: String) -> Output {
        Output { call_prefix, items: Vec::new(), whole: Piece::default() }
    }

    /// Takes the choice's next piece. The last one closes the last item; an answer has at least one.
    pub fn push(&mut self, Piece { parts, tokens, end }: Piece) -> Vec<Change> {
        let (Parts { thoughts, text, calls }, mut changes) = (parts, Vec::new());
        if !thoughts.is_empty() {
            let index = self.add_words(Item::Thoughts(String::new()), &thoughts, &mut changes);
            changes.push(Change::MoreThoughts(index, thoughts));
        }
        if !text.is_empty() {
            let index = self.add_words(Item::Text(String::new()), &text, &mut changes);
            changes.push(Change::MoreText(index, text));
        } else if self.items.is_empty() && calls.is_empty() && end.is_some() {
            self.open(Item::Text(String::new()), &mut changes);
        }
        for call in calls {
            let count = self.items.len();
            match (call, self.items.last_mut()) {
                (CallPiece::Begin(name), _) => {
                    let call = ToolCall {
                        id: format!("{}_{count}", self.call_prefix),
                        name,
                        arguments: String::new(),
                    };
                    self.open(Item::Call(call), &mut changes);
                }
                (CallPiece::Arguments(more), Some(Item::Call(call))) => {
                    call.arguments += &more;
                    changes.push(Change::MoreArguments(count - 1, more));
                }
                (CallPiece::Arguments(_), _) => unreachable!("a call begins before its arguments"),
            }
        }
        changes.extend(end.as_ref().and_then(|_| self.close()));
        self.whole.append(Piece { tokens, end, ..Piece::default() });
        changes
    }

    /// Adds nothing to the last item. If there is none yet, it opens the one that is likely to be first.
    pub fn add_nothing(&mut self, may_think: bool) -> Vec<Change> {
        let mut changes = Vec::new();
        if self.items.is_empty() {
            self.open(if may_think { Item::Thoughts } else { Item::Text }(String::new()), &mut changes);
        }
        let index = self.items.len() - 1;
        let more = match self.items[index] {
            Item::Thoughts(_) => Change::MoreThoughts,
            Item::Text(_) => Change::MoreText,
            Item::Call(_) => Change::MoreArguments,
        };
        changes.push(more(index, String::new()));
        changes
    }

    /// Adds `more` to the last item, after opening `empty` if that is of another kind. Gives the item's index.
    fn add_words(&mut self, empty: Item, more: &str, changes: &mut Vec<Change>) -> usize {
        if self.items.last().map(discriminant) != Some(discriminant(&empty)) {
            self.open(empty, changes);
        }
        if let Some(Item::Thoughts(words) | Item::Text(words)) = self.items.last_mut() {
            *words += more;
        }
        self.items.len() - 1
    }

    fn open(&mut self, item: Item, changes: &mut Vec<Change>) {
        changes.extend(self.close());
        changes.push(Change::Opened(self.items.len(), item.clone()));
        self.items.push(item);
    }

    fn close(&self) -> Option<Change> {
        Some(Change::Closed(self.items.len().checked_sub(1)?, self.items.last()?.clone()))
    }
}
