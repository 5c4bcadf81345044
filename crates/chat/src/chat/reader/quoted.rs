//! Makes JSON of arguments that are [quoted by a mark](crate::chat::Nesting::Quoted), as they stream.

use super::Unread;
use crate::chat::Nesting;
use serde_json::json;

const BLANKS: [&str; 4] = [" ", "\t", "\r", "\n"];
const PUNCTUATION: [&str; 6] = [",", "}", "]", "{", "[", ":"];

#[derive(Clone, Debug, Default)]
pub struct QuotedReader {
    /// For each open bracket, whether it is an object's.
    open: Vec<bool>,
    is_at_key: bool,
    is_in_string: bool,
}

impl QuotedReader {
    /// Moves what it can into `json`. `None` until the outermost object has ended.
    pub fn read(&mut self, mark: &str, unread: &mut Unread, json: &mut String) -> Option<()> {
        loop {
            if self.is_in_string {
                let mut text = String::new();
                let end = unread.move_until(&[mark], &mut text);
                let quoted = json!(text).to_string();
                *json += &quoted[1..quoted.len() - 1];
                end?;
            }
            if unread.is_at(&[mark])? {
                unread.skip(&[mark]);
                json.push('"');
                self.is_in_string = !self.is_in_string;
            } else if let Some(index) = unread.skip(&PUNCTUATION) {
                if self.punctuate(PUNCTUATION[index], json) {
                    return Some(());
                }
            } else if unread.skip(&BLANKS).is_some() {
                continue;
            } else if self.is_at_key {
                *json += &json!(unread.take_whole(&[":"])?).to_string();
            } else {
                let word = unread.take_whole(&[&PUNCTUATION[..], &BLANKS].concat())?;
                *json += if word == Nesting::QUOTED_NULL { "null" } else { &word };
            }
        }
    }

    /// Says whether no bracket is open any more.
    fn punctuate(&mut self, sign: &str, json: &mut String) -> bool {
        match sign {
            "{" | "[" => self.open.push(sign == "{"),
            "}" | "]" => drop(self.open.pop()),
            _ => {}
        }
        self.is_at_key = matches!(sign, "{" | ",") && self.open.last() == Some(&true);
        json.extend([sign, if matches!(sign, "," | ":") { " " } else { "" }]);
        self.open.is_empty()
    }
}
