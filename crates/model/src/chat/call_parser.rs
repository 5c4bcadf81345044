//! Splits an answer, as it streams, into text and tool calls.
//!
//! The answer was sampled under a [`Grammar`](crate::Grammar), so a call that has begun is well formed, and only
//! calls follow it. Nothing that the parser has given out is ever taken back.

use super::CallFormat;

/// The next part of a tool call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallPiece {
    /// A call of the tool with this name begins.
    Begin(String),
    /// More of the latest call's arguments.
    Arguments(String),
}

/// Reads one answer.
#[derive(Clone, Debug)]
pub struct CallParser {
    format: CallFormat,
    /// What announces the first call.
    trigger: String,
    /// Whether text may come before the trigger.
    allows_preamble: bool,
    state: State,
    /// What has been read and cannot be given out yet.
    held: String,
}

#[derive(Clone, Debug)]
enum State {
    /// A call may yet begin.
    Text,
    /// No call can begin any more.
    OnlyText,
    /// `held` starts with this text, which leads to a name.
    BeforeName(String),
    Arguments(JsonScanner),
    /// Nothing but the closing text is left.
    Closing,
}

impl CallParser {
    pub(crate) fn new(format: CallFormat, allows_preamble: bool) -> CallParser {
        let trigger = format.marker().unwrap_or(&format.open).to_owned();
        CallParser { format, trigger, allows_preamble, state: State::Text, held: String::new() }
    }

    /// Takes more of the answer. Returns the text that is now sure to be no call, and what follows it of calls.
    pub fn push(&mut self, more: &str) -> (String, Vec<CallPiece>) {
        self.held.push_str(more);
        let text = self.take_text();
        (text, std::iter::from_fn(|| self.take_call_piece()).collect())
    }

    /// The text that was still held back when the answer ended.
    pub fn finish(&mut self) -> String {
        let held = std::mem::take(&mut self.held);
        if matches!(self.state, State::Text) { held } else { String::new() }
    }

    fn take_text(&mut self) -> String {
        let held = &self.held;
        let may_be_call =
            |&at: &usize| held[at..].starts_with(&self.trigger) || self.trigger.starts_with(&held[at..]);
        let start = match self.state {
            State::Text if self.allows_preamble => {
                held.char_indices().map(|(at, _)| at).find(may_be_call).unwrap_or(held.len())
            }
            State::Text if may_be_call(&0) => 0,
            State::Text | State::OnlyText => {
                self.state = State::OnlyText;
                return std::mem::take(&mut self.held);
            }
            _ => return String::new(),
        };
        // The blank space before a call is part of its format.
        let end = held[..start].trim_end().len();
        let is_call = held[start..].starts_with(&self.trigger);
        let text = held[..end].to_owned();
        self.held.drain(..if is_call { start } else { end });
        if is_call {
            self.state = State::BeforeName(self.format.open.clone());
        }
        text
    }

    fn take_call_piece(&mut self) -> Option<CallPiece> {
        match &mut self.state {
            State::BeforeName(lead) => {
                let (name, rest) = self.held.strip_prefix(lead.as_str())?.split_once(&self.format.middle)?;
                let name = name.to_owned();
                (self.held, self.state) = (rest.to_owned(), State::Arguments(JsonScanner::default()));
                Some(CallPiece::Begin(name))
            }
            State::Arguments(scanner) if !self.held.is_empty() => {
                let end = self.held.bytes().position(|byte| scanner.is_last(byte));
                if end.is_some() {
                    self.state = self.format.between.clone().map_or(State::Closing, State::BeforeName);
                }
                Some(CallPiece::Arguments(
                    self.held.drain(..end.map_or(self.held.len(), |at| at + 1)).collect(),
                ))
            }
            _ => None,
        }
    }
}

/// Finds the end of a JSON object.
#[derive(Clone, Debug, Default)]
struct JsonScanner {
    depth: i32,
    in_string: bool,
    is_escaped: bool,
}

impl JsonScanner {
    /// Takes the object's next byte, and says whether it was the last.
    fn is_last(&mut self, byte: u8) -> bool {
        match byte {
            _ if std::mem::take(&mut self.is_escaped) => {}
            b'\\' => self.is_escaped = true,
            b'"' => self.in_string = !self.in_string,
            b'{' if !self.in_string => self.depth += 1,
            b'}' if !self.in_string => self.depth -= 1,
            _ => {}
        }
        self.depth == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The text and the calls, which must be the same wherever the answer is cut into tokens.
    fn parse(format: &CallFormat, answer: &str) -> (String, Vec<(String, String)>) {
        let letters: Vec<char> = answer.chars().collect();
        let in_chunks_of = |size| {
            let mut parser = CallParser::new(format.clone(), format.marker().is_some());
            let (mut text, mut calls) = (String::new(), Vec::<(String, String)>::new());
            for chunk in letters.chunks(size) {
                let (more, pieces) = parser.push(&String::from_iter(chunk));
                text += &more;
                for piece in pieces {
                    match piece {
                        CallPiece::Begin(name) => calls.push((name, String::new())),
                        CallPiece::Arguments(more) => calls.last_mut().unwrap().1 += &more,
                    }
                }
            }
            (text + &parser.finish(), calls)
        };
        (2..=letters.len()).for_each(|size| assert_eq!(in_chunks_of(size), in_chunks_of(1)));
        in_chunks_of(1)
    }

    #[test]
    fn text_comes_before_calls_and_braces_in_strings_end_nothing() {
        let arguments = r#"{"a": {"b": "é}\"}\\"}}"#;
        let call =
            |name| format!("<tool_call>\n{{\"name\": \"{name}\", \"arguments\": {arguments}}}\n</tool_call>");
        let (text, calls) =
            parse(&CallFormat::generic(), &format!("a <tool é\n\n{}\n{}", call("f"), call("g")));
        assert_eq!(text, "a <tool é");
        assert_eq!(calls, ["f", "g"].map(|name| (name.to_owned(), arguments.to_owned())));
    }

    #[test]
    fn what_only_looked_like_a_call_is_not_lost() {
        assert_eq!(parse(&CallFormat::generic(), " a \n<tool_"), (" a \n<tool_".to_owned(), Vec::new()));
    }

    #[test]
    fn bare_json_is_a_call_only_at_the_start() {
        let bare = CallFormat {
            open: "{\"name\": \"".into(),
            between: None,
            close: "}".into(),
            ..CallFormat::generic()
        };
        let call = r#"{"name": "f", "arguments": {}}"#;
        assert_eq!(parse(&bare, call), (String::new(), vec![("f".to_owned(), "{}".to_owned())]));
        assert_eq!(parse(&bare, &format!("{{{call}")), (format!("{{{call}"), Vec::new()));
    }
}
