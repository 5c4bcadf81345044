//! Between text and tokens.

use crate::{ChatTemplate, Sampling, tokenizer};
use serde::{Deserialize, Serialize};
use tokenizers::Tokenizer;

/// How a checkpoint handles text, in Hugging Face's terms.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TextSettings {
    /// A `tokenizer.json`. Without one, tokens are bytes.
    pub tokenizer: Option<String>,
    pub chat_template: Option<String>,
    pub bos_token: String,
    pub eos_token: String,
    /// What its files recommend.
    pub sampling: Option<Sampling>,
}

/// The default has bytes for tokens, and no chat template.
#[derive(Debug, Default)]
pub struct Text {
    /// With the bytes of each token.
    tokenizer: Option<(Tokenizer, Vec<Box<[u8]>>)>,
    settings: TextSettings,
}

impl Text {
    pub fn new(mut settings: TextSettings, vocabulary: u32) -> Result<Text, tokenizers::Error> {
        let Some(json) = settings.tokenizer.take() else { return Ok(Text { tokenizer: None, settings }) };
        let mut tokenizer = tokenizer::parse(&json)?;
        // Leftovers from training would silently cut or pad a prompt.
        tokenizer.with_truncation(None)?.with_padding(None);

        let is_byte_level = serde_json::to_string(&tokenizer.get_decoder())?.contains("ByteLevel");
        let added = tokenizer.get_added_tokens_decoder();
        let bytes = |token| match (added.get(&token), tokenizer.id_to_token(token)) {
            (Some(added), _) if !added.special => added.content.as_bytes().into(),
            (None, Some(piece)) if is_byte_level => piece.chars().map(byte_of).collect(),
            (None, Some(piece)) => sentence_piece_bytes(&piece).into(),
            _ => Box::default(),
        };
        let pieces = (0..vocabulary).map(bytes).collect();
        Ok(Text { tokenizer: Some((tokenizer, pieces)), settings })
    }

    pub fn recommended_sampling(&self) -> Option<&Sampling> {
        self.settings.sampling.as_ref()
    }

    pub fn encode(&self, text: &str) -> Vec<u32> {
        self.tokens(text, true)
    }

    pub fn chat_template(&self, end_tokens: &[u32]) -> ChatTemplate {
        let TextSettings { chat_template, bos_token, eos_token, .. } = &self.settings;
        let ends =
            end_tokens.iter().map(|&token| String::from_utf8_lossy(&self.token_spelling(token)).into_owned());
        ChatTemplate::new(
            chat_template.as_deref(),
            bos_token,
            eos_token,
            ends.filter(|end| !end.is_empty()).collect(),
        )
    }

    pub fn token_bytes(&self, token: u32) -> Vec<u8> {
        match &self.tokenizer {
            Some((_, pieces)) => pieces.get(token as usize).map(|bytes| bytes.to_vec()).unwrap_or_default(),
            None => u8::try_from(token).into_iter().collect(),
        }
    }

    pub fn token_spelling(&self, token: u32) -> Vec<u8> {
        let bytes = self.token_bytes(token);
        let name = || self.tokenizer.as_ref()?.0.id_to_token(token);
        if bytes.is_empty() { name().unwrap_or_default().into() } else { bytes }
    }

    /// Text that the tokenizer cannot take gives no tokens, which no session accepts.
    pub fn tokens(&self, text: &str, with_start: bool) -> Vec<u32> {
        let Some((tokenizer, _)) = &self.tokenizer else { return text.bytes().map(u32::from).collect() };
        tokenizer
            .encode_fast(text, with_start)
            .map(|encoding| encoding.get_ids().to_vec())
            .unwrap_or_default()
    }
}

/// GPT-2 writes a printable byte as itself, and the others in order from U+0100 on.
fn byte_of(letter: char) -> u8 {
    let mut unprintable = (0..=0x20).chain(0x7f..=0xa0).chain([0xad]);
    u8::try_from(letter).ok().or_else(|| unprintable.nth(letter as usize - 0x100)).unwrap_or(b'?')
}

fn sentence_piece_bytes(piece: &str) -> Vec<u8> {
    let hex = piece.strip_prefix("<0x").and_then(|rest| rest.strip_suffix('>'));
    match hex.and_then(|hex| u8::from_str_radix(hex, 16).ok()) {
        Some(byte) => vec![byte],
        None => piece.replace('▁', " ").into(),
    }
}
