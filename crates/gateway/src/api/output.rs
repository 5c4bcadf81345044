//! An answer as a list of items, which is how the Responses API and Anthropic's see it: text, and then tool calls.

use relay_model::{CallPiece, ToolCall};

use crate::generation::Piece;

#[derive(Clone)]
pub enum Item {
    Text(String),
    Call(ToolCall),
}

/// What happens to an answer's items. Each carries the index of its item.
pub enum Change {
    /// The item is still empty.
    Opened(usize, Item),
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
    pub fn push(&mut self, Piece { text, calls, tokens, end }: Piece) -> Vec<Change> {
        let mut changes = Vec::new();
        if self.items.is_empty() && (!text.is_empty() || calls.is_empty() && end.is_some()) {
            self.open(Item::Text(String::new()), &mut changes);
        }
        if let Some(Item::Text(whole)) = self.items.first_mut().filter(|_| !text.is_empty()) {
            *whole += &text;
            changes.push(Change::MoreText(0, text));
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

    fn open(&mut self, item: Item, changes: &mut Vec<Change>) {
        changes.extend(self.close());
        changes.push(Change::Opened(self.items.len(), item.clone()));
        self.items.push(item);
    }

    fn close(&self) -> Option<Change> {
        Some(Change::Closed(self.items.len().checked_sub(1)?, self.items.last()?.clone()))
    }
}
