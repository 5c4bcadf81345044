//! What a reader makes of an answer.

use crate::ToolCall;

/// Some of an answer, without its markup.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parts {
    /// What the model thinks, which is not meant for the user.
    pub thoughts: String,
    /// What it says.
    pub text: String,
    /// Nothing but calls comes after a call.
    pub calls: Vec<CallPiece>,
}

/// The next part of a tool call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallPiece {
    /// A call of the tool with this name begins.
    Begin(String),
    /// More of the latest call's arguments, as JSON. Two of these never follow each other in one [`Parts`].
    Arguments(String),
}

impl Parts {
    /// Adds the parts that came next.
    pub fn append(&mut self, next: Parts) {
        self.thoughts += &next.thoughts;
        self.text += &next.text;
        for piece in next.calls {
            match piece {
                CallPiece::Arguments(more) => self.add_arguments(more),
                begin => self.calls.push(begin),
            }
        }
    }

    /// The calls of a whole answer, each with the id that `id_of` gives for its number.
    pub fn whole_calls(&self, id_of: impl Fn(usize) -> String) -> Vec<ToolCall> {
        let mut calls: Vec<ToolCall> = Vec::new();
        for piece in &self.calls {
            match piece {
                CallPiece::Begin(name) => {
                    calls.push(ToolCall {
                        id: id_of(calls.len()),
                        name: name.clone(),
                        arguments: String::new(),
                    });
                }
                CallPiece::Arguments(more) => {
                    calls.last_mut().expect("a call begins first").arguments += more
                }
            }
        }
        calls
    }

    pub(super) fn add_arguments(&mut self, more: String) {
        match self.calls.last_mut() {
            _ if more.is_empty() => {}
            Some(CallPiece::Arguments(arguments)) => *arguments += &more,
            _ => self.calls.push(CallPiece::Arguments(more)),
        }
    }
}
