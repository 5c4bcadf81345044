//! From tokens to the text and the tool calls of an answer.

use std::ops::AddAssign;
use std::sync::Arc;

use relay_model::{CallParser, CallPiece, Digest, Grammar, Logprobs, Model, Pick, ToolCall, Utf8Stream};

use super::Order;
use super::stop::StopFilter;

/// Some of a choice. Its text and calls may lag behind its tokens.
#[derive(Default)]
pub struct Piece {
    pub text: String,
    /// No text comes after a call.
    pub calls: Vec<CallPiece>,
    pub tokens: Vec<Token>,
    /// Set on the last.
    pub end: Option<End>,
}

pub struct Token {
    pub id: u32,
    /// Where it starts in the text, in characters.
    pub offset: usize,
    pub logprobs: Option<Logprobs>,
}

pub struct End {
    pub finish: Finish,
    pub usage: Usage,
    /// With this seed, `relay reference` gives the same tokens and digest.
    pub seed: u64,
    pub digest: Digest,
}

/// Why a choice ended.
#[derive(PartialEq)]
pub enum Finish {
    /// The model gave an end token, or its grammar was complete.
    Complete,
    /// The same, after tool calls.
    Called,
    /// At this stop string.
    Stopped(String),
    /// At `max_tokens`.
    Length,
}

/// Counts of tokens.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub prompt: u32,
    /// Of the prompt's, those whose KV cache was reused.
    pub cached: u32,
    pub generated: u32,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        self.prompt += other.prompt;
        self.cached += other.cached;
        self.generated += other.generated;
    }
}

impl Piece {
    pub fn append(&mut self, next: Piece) {
        self.text += &next.text;
        self.calls.extend(next.calls);
        self.tokens.extend(next.tokens);
        self.end = next.end;
    }

    /// The calls of a piece that is a whole choice, each with the id that `id_of` gives for its number.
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
}

/// Writes one choice.
pub struct Writer {
    model: Arc<Model>,
    ignore_eos: bool,
    seed: u64,
    utf8: Utf8Stream,
    parser: Option<CallParser>,
    stop: StopFilter,
    /// Echoed prompt, which goes out with the next piece.
    echoed: Piece,
    /// The characters that the tokens so far have made.
    offset: usize,
    usage: Usage,
    has_calls: bool,
    is_complete: bool,
}

impl Writer {
    pub fn new(model: Arc<Model>, order: &Order, seed: u64) -> Writer {
        Writer {
            model,
            ignore_eos: order.ignore_eos,
            seed,
            utf8: Utf8Stream::default(),
            parser: order.grammar.as_ref().and_then(Grammar::call_parser),
            stop: StopFilter::new(order.stops.clone()),
            echoed: Piece::default(),
            offset: 0,
            usage: Usage::default(),
            has_calls: false,
            is_complete: false,
        }
    }

    pub fn count_prompt(&mut self, tokens: u32) {
        self.usage.prompt = tokens;
    }

    pub fn count_cached(&mut self, tokens: u32) {
        self.usage.cached = tokens.min(self.usage.prompt);
    }

    /// Adds a token of the prompt. Stop strings do not apply to it.
    pub fn echo(&mut self, id: u32, logprobs: Option<Logprobs>) {
        let (text, token) = self.spell(id, &self.model.token_bytes(id), logprobs);
        self.echoed.text += &text;
        self.echoed.tokens.push(token);
    }

    /// Adds a generated token, with the sampler's `pick` if the gateway chose it. `digest` is the session's so far.
    pub fn write(&mut self, id: u32, pick: Option<Pick>, digest: Digest) -> Piece {
        let is_end_token = self.model.info().end_tokens.contains(&id);
        let (logprobs, is_last) = pick.map_or((None, false), |pick| (pick.logprobs, pick.is_last));
        // Control tokens may be part of a call's format.
        let bytes = match self.parser.is_some() && !is_end_token {
            true => self.model.token_spelling(id),
            false => self.model.token_bytes(id),
        };
        let (text, token) = self.spell(id, &bytes, logprobs);
        self.usage.generated += 1;
        self.is_complete = is_last || is_end_token && !self.ignore_eos;

        let mut piece = self.split(&text);
        piece.tokens.push(token);
        if is_last || self.stop.found().is_some() {
            piece.append(self.finish(digest));
        }
        piece
    }

    /// The last piece, with all that was held back.
    pub fn finish(&mut self, digest: Digest) -> Piece {
        let rest = self.utf8.finish();
        let mut piece = self.split(&rest);
        let rest = self.parser.as_mut().map(CallParser::finish).unwrap_or_default();
        piece.text += &(self.stop.push(&rest) + &self.stop.finish());
        let finish = match self.stop.found() {
            Some(stop) => Finish::Stopped(stop.into()),
            None if !self.is_complete => Finish::Length,
            None if self.has_calls => Finish::Called,
            None => Finish::Complete,
        };
        Piece { end: Some(End { finish, usage: self.usage, seed: self.seed, digest }), ..piece }
    }

    fn spell(&mut self, id: u32, bytes: &[u8], logprobs: Option<Logprobs>) -> (String, Token) {
        let (text, offset) = (self.utf8.push(bytes), self.offset);
        self.offset += text.chars().count();
        (text, Token { id, offset, logprobs })
    }

    /// Parts generated text into calls, and text that is sure to come before any stop string.
    fn split(&mut self, text: &str) -> Piece {
        let (text, calls) = match &mut self.parser {
            Some(parser) => parser.push(text),
            None => (text.to_owned(), Vec::new()),
        };
        let mut piece = std::mem::take(&mut self.echoed);
        piece.text += &self.stop.push(&text);
        if !calls.is_empty() && self.stop.found().is_none() {
            piece.text += &self.stop.finish();
            (piece.calls, self.has_calls) = (calls, true);
        }
        piece
    }
}
