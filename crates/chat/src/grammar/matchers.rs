//! All that calls `llguidance`. It runs in a sandbox, since one step of a matcher can take any time and memory.

use super::first_line;
use crate::Model;
use crate::controls::FLAG;
use crate::sandbox::Service;
use llguidance::api::TopLevelGrammar;
use llguidance::toktrie::{ApproximateTokEnv, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;

/// The trie of tokens cannot hold longer ones.
const LONGEST_TOKEN: usize = 255;
/// A matcher gets new fuel only with a mask, so a replay computes one after so many tokens.
const TOKENS_PER_REFUEL: usize = 16;
/// The ways in which an answer may go on at one place. Each object of a union takes several.
const MOST_ITEMS_IN_ROW: usize = 20_000;
/// The library's own would not do for some hundreds of bounded numbers. The sandbox bounds the time.
const FUEL_TO_COMPILE: u64 = 20_000_000;

/// The compiled grammars, and a copy of one for each answer that is being written. Each has an id.
#[derive(Default)]
pub struct Matchers {
    factory: Option<ParserFactory>,
    by_id: HashMap<u64, Matcher>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// The bytes of each token. One with none is never allowed.
    Vocabulary(Vec<Vec<u8>>),
    /// With no id, it is only tried.
    Compile(Option<u64>, String),
    Copy {
        from: u64,
        to: u64,
    },
    /// Asks for any tokens that spell a text.
    Spell(Vec<u8>),
    /// Asks what could follow a text, and does not take it.
    Probe(u64, Vec<u8>),
    Mask(u64),
    Consume(u64, Vec<u32>),
    /// Takes back so many tokens.
    Rollback(u64, usize),
    Forget(Vec<u64>),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// No matcher has that id.
    Unknown,
    /// A bit for each token, and one more for the end, and for each that no model has.
    Mask(Vec<u32>),
    Tokens(Vec<u32>),
    /// `None` if the text itself may not come.
    Probed(Option<Next>),
    Consumed {
        is_complete: bool,
    },
}

/// What may follow a text.
#[derive(Serialize, Deserialize)]
pub struct Next {
    /// Those of ASCII.
    pub letters: Vec<u8>,
    /// Whether the answer may end.
    pub is_end: bool,
}

impl Service for Matchers {
    const NAME: &str = "grammars";
    type Request = Request;
    type Reply = Result<Reply, String>;

    fn handle(&mut self, request: Request) -> Result<Reply, String> {
        match request {
            Request::Vocabulary(words) => self.factory = Some(factory(words)),
            Request::Compile(id, lark) => {
                let factory = self.factory.as_ref().expect("the vocabulary comes first");
                let parser = factory.create_parser(TopLevelGrammar::from_lark(lark)).map_err(first_line)?;
                let mut matcher = Matcher::new(Ok(parser));
                // Some faults show only now, as in a schema that nothing satisfies.
                matcher.compute_mask().map_err(first_line)?;
                self.by_id.extend(id.map(|id| (id, matcher)));
            }
            Request::Copy { from, to } => {
                let Some(matcher) = self.by_id.get(&from) else { return Ok(Reply::Unknown) };
                // The two share no budget of states.
                self.by_id.insert(to, matcher.deep_clone());
            }
            Request::Spell(text) => {
                let trie = self.factory.as_ref().expect("the vocabulary comes first").tok_env().tok_trie();
                return Ok(Reply::Tokens(trie.greedy_tokenize(&text)));
            }
            Request::Probe(id, text) => {
                let Some(matcher) = self.by_id.get_mut(&id) else { return Ok(Reply::Unknown) };
                let trie = self.factory.as_ref().expect("the vocabulary comes first").tok_env().tok_trie();
                return probe(matcher, trie, &text).map(Reply::Probed);
            }
            Request::Mask(id) => {
                let Some(matcher) = self.by_id.get_mut(&id) else { return Ok(Reply::Unknown) };
                return Ok(Reply::Mask(matcher.compute_mask_or_eos().map_err(first_line)?.as_slice().into()));
            }
            Request::Consume(id, tokens) => {
                let Some(matcher) = self.by_id.get_mut(&id) else { return Ok(Reply::Unknown) };
                for (index, &token) in tokens.iter().enumerate() {
                    if index % TOKENS_PER_REFUEL == 1 {
                        matcher.invalidate_bias_cache();
                        matcher.compute_mask().map_err(first_line)?;
                    }
                    matcher.consume_token(token).map_err(first_line)?;
                }
                return Ok(Reply::Consumed { is_complete: matcher.is_stopped() });
            }
            Request::Rollback(id, count) => {
                let Some(matcher) = self.by_id.get_mut(&id) else { return Ok(Reply::Unknown) };
                matcher.rollback(count).map_err(first_line)?;
                // It would take the tokens that come in their place for the same.
                matcher.invalidate_bias_cache();
            }
            Request::Forget(ids) => ids.iter().for_each(|id| drop(self.by_id.remove(id))),
        }
        Ok(Reply::Done)
    }
}

fn probe(matcher: &mut Matcher, trie: &TokTrie, text: &[u8]) -> Result<Option<Next>, String> {
    let spelt = trie.greedy_tokenize(text);
    let mut takes = |next: Option<u32>| {
        let tokens = Vec::from_iter(spelt.iter().copied().chain(next));
        matcher.validate_tokens(&tokens).map(|count| count == tokens.len()).map_err(first_line)
    };
    if spelt.iter().map(|&token| trie.token(token).len()).sum::<usize>() < text.len() || !takes(None)? {
        return Ok(None);
    }
    let mut letters = Vec::new();
    for (letter, token) in (0..0x80).filter_map(|letter| Some((letter, trie.token_id(&[letter])?))) {
        letters.extend(takes(Some(token))?.then_some(letter));
    }
    Ok(Some(Next { letters, is_end: takes(Some(trie.eos_token()))? }))
}

/// What the matcher takes a `token` of the model's for.
pub fn word(model: &Model, token: u32) -> Vec<u8> {
    match String::from_utf8(model.token_spelling(token)) {
        Ok(text) => model.markers().flagged(&text).into_bytes(),
        Err(error) => error.into_bytes(),
    }
}

fn factory(mut words: Vec<Vec<u8>>) -> ParserFactory {
    let is_unfit = |word: &[u8]| word.len() > LONGEST_TOKEN || word.contains(&TokTrie::SPECIAL_TOKEN_MARKER);
    words.iter_mut().filter(|word| is_unfit(word)).for_each(Vec::clear);
    // The matcher gets an end token of its own, after the model's tokens, because a model may have none or several.
    let end = words.len() as u32;
    words.push([&[TokTrie::SPECIAL_TOKEN_MARKER][..], b"end"].concat());
    // No token of the model's is a flag alone, so only we can lead it into one way to write a number.
    words.push(FLAG.to_string().into());
    words.push(super::early_keys::leave());
    let tokens: TokEnv =
        Arc::new(ApproximateTokEnv::new(TokTrie::from(&TokRxInfo::new(end + 3, end), &words)));
    let mut factory = ParserFactory::new_simple(&tokens).expect("the library's own patterns compile");
    factory.quiet().limits_mut().verbose_errors = false;
    factory.limits_mut().max_items_in_row = MOST_ITEMS_IN_ROW;
    factory.limits_mut().initial_lexer_fuel = FUEL_TO_COMPILE;
    factory
}
