//! Between text and tokens.

use crate::{ChatTemplate, Sampling, tokenizer};
use serde::{Deserialize, Serialize};
use tokenizers::{Encoding, Token, Tokenizer};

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
    /// The token that begins a chat's prompt even if the template does not write it, as in llama.cpp.
    #[serde(skip)]
    pub first_chat_token: Option<u32>,
}

impl TextSettings {
    /// The first chat token follows only if there is one. So other checkpoints keep the identity that they had before
    /// it was known, and their fetched weights stay good.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("the settings are plain data");
        bytes.extend(self.first_chat_token.into_iter().flat_map(u32::to_le_bytes));
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> postcard::Result<TextSettings> {
        let (settings, rest) = postcard::take_from_bytes(bytes)?;
        Ok(TextSettings { first_chat_token: rest.first_chunk().copied().map(u32::from_le_bytes), ..settings })
    }
}

/// Some models have a second template for conversations with tools. This makes one of both, which chooses as
/// transformers and llama.cpp do.
pub fn either_template(usual: Option<String>, for_tools: Option<String>) -> Option<String> {
    let (Some(usual), Some(for_tools)) = (&usual, &for_tools) else { return usual.or(for_tools) };
    // Jinja drops one line break at a template's end, and one after each of these tags.
    let [usual, for_tools] = [usual, for_tools].map(|source| source.strip_suffix('\n').unwrap_or(source));
    Some(format!("{{% if tools %}}\n{for_tools}{{%+ else %}}\n{usual}{{%+ endif %}}"))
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

        let decoder = serde_json::to_string(&tokenizer.get_decoder())?;
        let is_byte_level = decoder.contains("ByteLevel");
        // A folder's decoder takes added tokens too, such as Gemma's runs of spaces. A GGUF file has them decoded.
        let decodes_added = !is_byte_level && decoder.contains('▁');
        let added = tokenizer.get_added_tokens_decoder();
        let bytes = |token| match (added.get(&token), tokenizer.id_to_token(token)) {
            (Some(added), _) if added.special => Box::default(),
            (Some(added), _) if decodes_added => sentence_piece_bytes(&added.content).into(),
            (Some(added), _) => added.content.as_bytes().into(),
            (None, Some(piece)) if is_byte_level => {
                piece.chars().map(byte_of).collect::<Option<_>>().unwrap_or_else(|| piece.as_bytes().into())
            }
            (None, Some(piece)) => sentence_piece_bytes(&piece).into(),
            (None, None) => Box::default(),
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

    /// The tokens of what the chat template wrote. The model goes on from there, so no end token is added.
    pub fn encode_chat(&self, text: &str) -> Vec<u32> {
        let TextSettings { chat_template, first_chat_token, bos_token, .. } = &self.settings;
        let mut tokens = self.tokens(text, false);
        let opening = match chat_template {
            Some(_) => Vec::from_iter(*first_chat_token),
            None => self.opening(),
        };
        if tokens.is_empty() || tokens.starts_with(&opening) {
            return tokens;
        }
        // The template may have spelt out a first token that the tokenizer takes for ordinary text.
        if let Some(rest) = text.strip_prefix(bos_token).filter(|_| !bos_token.is_empty()) {
            tokens = self.tokens(rest, false);
        }
        [opening, tokens].concat()
    }

    /// What the tokenizer puts before every text.
    fn opening(&self) -> Vec<u32> {
        let Some((tokenizer, _)) = &self.tokenizer else { return Vec::new() };
        let text = Encoding::from_tokens(vec![Token::new(0, String::new(), (0, 0))], 0);
        let whole = tokenizer.post_process(text, None, true).unwrap_or_default();
        let added = whole.get_special_tokens_mask().iter().take_while(|&&is_added| is_added == 1).count();
        whole.get_ids().iter().copied().take(added).collect()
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
fn byte_of(letter: char) -> Option<u8> {
    let mut unprintable = (0..=0x20).chain(0x7f..=0xa0).chain([0xad]);
    u8::try_from(letter).ok().or_else(|| unprintable.nth(letter as usize - 0x100))
}

fn sentence_piece_bytes(piece: &str) -> Vec<u8> {
    let hex = piece.strip_prefix("<0x").and_then(|rest| rest.strip_suffix('>'));
    match hex.filter(|hex| hex.len() == 2).and_then(|hex| u8::from_str_radix(hex, 16).ok()) {
        Some(byte) => vec![byte],
        None => piece.replace('▁', " ").into(),
    }
}
