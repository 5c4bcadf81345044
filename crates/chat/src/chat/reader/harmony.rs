//! Reads an answer in [`harmony`](crate::chat::harmony), in [`atem`] or as [`inkling`] writes it. Each is a series of messages.

use super::calls::CallReader;
use super::json::JsonScanner;
use super::{Parts, Unread};
use crate::chat::harmony::{CHANNEL, CONTROLS, END, MESSAGE, RECIPIENT};
use crate::chat::{AnswerFormat, CallPiece, Start, ThoughtFormat, atem, inkling};

#[derive(Clone, Debug)]
pub struct HarmonyReader {
    state: State,
    /// Whether earlier messages had thoughts, and text. A blank line parts them from more.
    has_thoughts: bool,
    has_text: bool,
}

#[derive(Clone, Debug)]
enum State {
    BetweenMessages,
    Header,
    Thoughts,
    Text,
    /// An answer whose strings may spell out anything.
    Json,
    Arguments(JsonScanner),
    /// One of ATEM's or Inkling's, which another may follow.
    Call(Box<CallReader>),
    /// Nothing follows one of harmony's.
    Ended,
}

impl State {
    fn of_answer(format: &AnswerFormat) -> State {
        if format.has_free_text { State::Text } else { State::Json }
    }
}

impl HarmonyReader {
    pub fn new(format: &AnswerFormat) -> HarmonyReader {
        let state = match format.start {
            _ if !format.begun_json.is_empty() => State::Json,
            Start::InThoughts => State::Thoughts,
            Start::AfterThoughts | Start::InAnswer if format.has_free_text => State::Text,
            _ => State::BetweenMessages,
        };
        HarmonyReader { state, has_thoughts: false, has_text: false }
    }

    pub fn is_thinking(&self) -> bool {
        matches!(self.state, State::Thoughts)
    }

    /// Reads up to the end of its state. `None` if that takes more text.
    pub fn step(&mut self, format: &AnswerFormat, unread: &mut Unread, parts: &mut Parts) -> Option<()> {
        let (end, controls, recipient): (_, &[_], &[_]) = match format.thoughts {
            ThoughtFormat::Atem => (atem::END, &atem::CONTROLS, &[atem::RECIPIENT]),
            ThoughtFormat::Inkling => (inkling::END, &inkling::CONTROLS, &[]),
            _ => (END, &CONTROLS, &[atem::RECIPIENT]),
        };
        self.state = match &mut self.state {
            State::BetweenMessages if unread.skip(&[end]).is_some() => State::BetweenMessages,
            State::BetweenMessages if unread.is_at(&[controls, recipient].concat())? => State::Header,
            // With no grammar, nothing makes a model write a header.
            State::BetweenMessages => State::of_answer(format),
            State::Header if format.thoughts == ThoughtFormat::Inkling => {
                let kinds = [inkling::THINKING, inkling::TEXT, inkling::CALL];
                unread.take_whole(&kinds)?;
                match kinds[unread.skip(&kinds)?] {
                    inkling::CALL if format.may_call => State::Call(Box::default()),
                    kind => self.open_words(kind != inkling::TEXT, format, parts),
                }
            }
            State::Header => {
                let header = unread.take_whole(&[MESSAGE])?;
                unread.skip(&[MESSAGE]);
                self.open_message(&header, format, parts)
            }
            State::Thoughts => {
                unread.move_until(controls, &mut parts.thoughts).map(|()| State::BetweenMessages)?
            }
            State::Json => {
                parts.text += &unread.take_all();
                return None;
            }
            State::Text => unread.move_until(controls, &mut parts.text).map(|()| State::BetweenMessages)?,
            State::Arguments(scanner) => {
                let mut arguments = String::new();
                let end = unread.move_json(|more| scanner.end_of_value(more), &mut arguments);
                parts.add_arguments(arguments);
                end.map(|()| State::Ended)?
            }
            State::Call(call) if call.is_after_call() => {
                unread.take_whole(&[end]).map(|_| State::BetweenMessages)?
            }
            State::Call(call) => return call.step(format, unread, parts),
            State::Ended => return None,
        };
        Some(())
    }

    /// Gives out what was still held back when the answer ended.
    pub fn finish(&self, rest: &str, parts: &mut Parts) {
        match self.state {
            State::Thoughts => parts.thoughts += rest,
            State::Text => parts.text += rest,
            _ => {}
        }
    }

    fn open_message(&mut self, header: &str, format: &AnswerFormat, parts: &mut Parts) -> State {
        let is_atem = format.thoughts == ThoughtFormat::Atem;
        let recipient =
            header.split_once(atem::RECIPIENT).map(|(_, it)| it).filter(|&it| !(is_atem && it == "user"));
        if is_atem && format.tool_names().any(|name| recipient == Some(name) && name != "self") {
            return State::Call(Box::default());
        }
        if let Some((_, recipient)) = header.split_once(RECIPIENT).filter(|_| format.may_call && !is_atem) {
            parts.calls.push(CallPiece::Begin(recipient.split([' ', '<']).next().unwrap_or_default().into()));
            return State::Arguments(JsonScanner::default());
        }
        let channel = header.split_once(CHANNEL).map_or("", |(_, channel)| channel);
        // A message to a tool that nobody offered is not meant for the user either.
        self.open_words(channel.starts_with("analysis") || recipient.is_some(), format, parts)
    }

    fn open_words(&mut self, are_thoughts: bool, format: &AnswerFormat, parts: &mut Parts) -> State {
        let (state, has_earlier, words) = match are_thoughts {
            true => (State::Thoughts, &mut self.has_thoughts, &mut parts.thoughts),
            false => (State::of_answer(format), &mut self.has_text, &mut parts.text),
        };
        if std::mem::replace(has_earlier, true) {
            *words += "\n\n";
        }
        state
    }
}
