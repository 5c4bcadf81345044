//! From tokens to the thoughts, the text and the tool calls of an answer.

use std::ops::AddAssign;
use std::sync::Arc;

use relay_chat::{AnswerReader, Parts, Pick};
use relay_model::{Digest, Logprobs, Model, Utf8Stream};

use super::echo::Echo;
use super::order::Order;
use super::stop::StopFilter;
use crate::unverified::Unverified;

/// Some of a choice. Its parts may lag behind its tokens.
#[derive(Default)]
pub struct Piece {
    pub parts: Parts,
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
    pub unverified: Unverified,
    /// The places among the generated tokens at which a grammar forbade the model's own choice.
    pub overruled: Vec<u32>,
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
    /// Of those generated, the ones in thoughts.
    pub thought: u32,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Usage) {
        self.prompt += other.prompt;
        self.cached += other.cached;
        self.generated += other.generated;
        self.thought += other.thought;
    }
}

impl Piece {
    /// Its tokens, and their alternatives.
    pub fn spelt_tokens(&self) -> impl Iterator<Item = u32> {
        let alternatives =
            self.tokens.iter().flat_map(|token| &token.logprobs).flat_map(|scores| &scores.top);
        self.tokens.iter().map(|token| token.id).chain(alternatives.map(|&(id, _)| id))
    }

    pub fn append(&mut self, next: Piece) {
        self.parts.append(next.parts);
        self.tokens.extend(next.tokens);
        self.end = next.end;
    }
}

/// Writes one choice.
pub struct Writer {
    model: Arc<Model>,
    ignore_eos: bool,
    seed: u64,
    unverified: Unverified,
    overruled: Vec<u32>,
    /// Counts characters for the offsets.
    utf8: Utf8Stream,
    reader: AnswerReader,
    stop: StopFilter,
    echo: Echo,
    /// Echoed prompt, which goes out with the next piece.
    echoed: Piece,
    /// The characters that the tokens so far have made.
    offset: usize,
    usage: Usage,
    has_prefilled: bool,
    has_calls: bool,
    is_complete: bool,
}

impl Writer {
    pub fn new(model: Arc<Model>, order: &Order, seed: u64, unverified: Unverified) -> Writer {
        Writer {
            model,
            ignore_eos: order.ignore_eos,
            seed,
            unverified,
            overruled: Vec::new(),
            utf8: Utf8Stream::default(),
            reader: AnswerReader::new(order.format.clone()),
            stop: StopFilter::new(order.stops.clone()),
            echo: Echo::default(),
            echoed: Piece::default(),
            offset: 0,
            usage: Usage::default(),
            has_prefilled: false,
            has_calls: false,
            is_complete: false,
        }
    }

    pub fn count_prompt(&mut self, tokens: u32) {
        self.usage.prompt = tokens;
    }

    pub fn count_cached(&mut self, tokens: u32) {
        if !self.has_prefilled {
            self.usage.cached = tokens.min(self.usage.prompt);
        }
    }

    /// What its later sessions reuse is the choice's own work, and does not count as cached.
    pub fn settle_cached(&mut self) {
        self.has_prefilled = true;
    }

    /// Adds the prompt's text. Stop strings do not apply to it.
    pub fn begin_with(&mut self, echo: Echo) {
        self.offset = echo.text().chars().count();
        self.echoed.parts.text = echo.text().into();
        self.echo = echo;
    }

    /// Adds a token of that prompt.
    pub fn echo(&mut self, id: u32, logprobs: Option<Logprobs>) {
        // The answer may finish a character that the prompt has begun.
        self.utf8.push(&self.model.token_bytes(id));
        self.reader.push(&self.model, id);
        self.echoed.tokens.push(Token { id, offset: self.echo.place(&self.model, id), logprobs });
    }

    /// Adds a generated token, with the sampler's `pick` if the gateway chose it. `digest` is the session's so far.
    pub fn write(&mut self, id: u32, pick: Option<Pick>, digest: Digest) -> Piece {
        let is_end_token = self.model.info().end_tokens.contains(&id);
        if pick.as_ref().is_some_and(|pick| pick.is_overruled) {
            self.overruled.push(self.usage.generated);
        }
        let (logprobs, is_last) = pick.map_or((None, false), |pick| (pick.logprobs, pick.is_last));
        let (token, was_thinking) = (self.place(id, logprobs), self.reader.is_thinking());
        let is_unread = self.reader.passes_over(&self.model, id);
        let parts = self.reader.push(&self.model, id);
        self.usage.thought += u32::from(was_thinking || self.reader.is_thinking());
        self.usage.generated += 1;
        self.is_complete = is_last || is_end_token && !self.ignore_eos;

        let mut piece = self.until_stop(parts);
        // An answer that ends by itself keeps that reason, though its end token is among the stop strings.
        if is_unread && !was_thinking && !self.is_complete && !self.has_calls {
            piece.parts.text +=
                &self.stop.push_control(&String::from_utf8_lossy(&self.model.token_spelling(id)));
        }
        piece.tokens.push(token);
        if is_last || self.stop.found().is_some() {
            piece.append(self.finish(digest));
        }
        piece
    }

    /// The last piece, with all that was held back.
    pub fn finish(&mut self, digest: Digest) -> Piece {
        let rest = self.reader.finish();
        let mut piece = self.until_stop(rest);
        piece.parts.text += &self.stop.finish();
        let finish = match self.stop.found() {
            Some(stop) => Finish::Stopped(stop.into()),
            None if !self.is_complete => Finish::Length,
            None if self.has_calls => Finish::Called,
            None => Finish::Complete,
        };
        let (unverified, overruled) = (self.unverified.clone(), self.overruled.clone());
        let end = End { finish, usage: self.usage, seed: self.seed, digest, unverified, overruled };
        Piece { end: Some(end), ..piece }
    }

    fn place(&mut self, id: u32, logprobs: Option<Logprobs>) -> Token {
        let offset = self.offset;
        self.offset += self.utf8.push(&self.model.token_bytes(id)).chars().count();
        Token { id, offset, logprobs }
    }

    /// What is sure to come before any stop string. Those apply to the text alone.
    fn until_stop(&mut self, Parts { thoughts, text, mut calls }: Parts) -> Piece {
        let mut text = self.stop.push(&text);
        if self.stop.found().is_some() {
            calls.clear();
        } else if !calls.is_empty() {
            text += &self.stop.finish();
            self.has_calls = true;
        }
        let mut piece = std::mem::take(&mut self.echoed);
        piece.parts.append(Parts { thoughts, text, calls });
        piece
    }
}
