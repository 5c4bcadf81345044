//! Between text and tokens.

use crate::controls::Controls;
use crate::encoder::{Encoder, Reading};
use crate::{InputError, Sampling, recommended, tokenizer};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::mem::take;
use std::sync::OnceLock;
use tokenizers::{Encoding, Token, Tokenizer};

/// In bytes. The longest real ones have about a thousand, and each is copied wherever it is read or written.
const LONGEST_TOKEN: usize = 4096;
/// In bytes, with the first and the end token. Real ones have a few tens of thousands, and each rendering copies it.
const LONGEST_TEMPLATE: usize = 1 << 20;
/// Real models have a handful, and a template's text is searched for each.
const MOST_END_TOKENS: usize = 64;

/// Chat models end their turn with one of these, which their files often fail to say. The list is part of a GGUF
/// file's identity, so further ones go into the next, unless no file that has them has ever loaded.
pub const TURN_ENDS: [&str; 10] = [
    "<|eot_id|>",
    "<|eom_id|>",
    "<|im_end|>",
    "<|end_of_text|>",
    "<|endoftext|>",
    "<|return|>",
    "<|call|>",
    "<end_of_turn>",
    "<turn|>",
    // Gemma 4 hands over to its tools with this.
    "<|tool_response>",
];
const MORE_TURN_ENDS: [&str; 9] = [
    "</s>",
    "<|eot|>",
    "<|eom|>",
    "<|end_of_turn|>",
    "<|EOT|>",
    "<｜end▁of▁sentence｜>",
    "<|observation|>",
    "<|user|>",
    "[e~[",
];
/// The first of each pair ends a turn only in a template that has the second: gpt-oss's, and GLM's.
const AMBIGUOUS_ENDS: [(&str, &str); 2] = [("<|call|>", "<|return|>"), ("<|user|>", "<|observation|>")];
/// Muse Glimmer ends a message with this, and not its turn.
pub const ATEM_END: &str = "<|eom|>";
/// The header of its thoughts, by which its template is known.
pub const ATEM_THOUGHTS: &str = " to=self<|message|>";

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
    /// With the `usual` chat template, if it has none of its own.
    pub fn or_template(self, usual: Option<String>) -> TextSettings {
        TextSettings { chat_template: self.chat_template.or(usual), ..self }
    }

    /// The first chat token follows only if there is one, and five bytes about sampling only if those are not the
    /// [presumed](Self::presumed_rules) ones. So other checkpoints keep the identity that they had before these were known,
    /// and their fetched weights stay good.
    pub fn into_bytes(mut self) -> Vec<u8> {
        let take =
            |it: &mut Sampling| (take(&mut it.repetition_penalty_range), take(&mut it.temperature_last));
        let rules = self.sampling.as_mut().map(take).filter(|&rules| rules != self.presumed_rules());
        let mut bytes = postcard::to_stdvec(&self).expect("the settings are plain data");
        bytes.extend(self.first_chat_token.into_iter().flat_map(u32::to_le_bytes));
        if let Some((range, is_last)) = rules {
            bytes.extend(range.to_le_bytes().into_iter().chain([is_last.into()]));
        }
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> postcard::Result<TextSettings> {
        let (mut settings, rest): (TextSettings, _) = postcard::take_from_bytes(bytes)?;
        let (rest, rules) = match rest.split_last_chunk::<5>() {
            Some((rest, [range @ .., is_last])) => (rest, (u32::from_le_bytes(*range), *is_last != 0)),
            None => (rest, settings.presumed_rules()),
        };
        if let Some(sampling) = &mut settings.sampling {
            (sampling.repetition_penalty_range, sampling.temperature_last) = rules;
        }
        Ok(TextSettings { first_chat_token: rest.first_chunk().copied().map(u32::from_le_bytes), ..settings })
    }

    /// The penalty's range, and whether the temperature is last: llama.cpp's for a tokenizer that begins as those
    /// do which we make of GGUF files, and else transformers'.
    fn presumed_rules(&self) -> (u32, bool) {
        let is_gguf = self.tokenizer.as_ref().is_some_and(|json| json.starts_with(r#"{"normalizer":"#));
        let has_penalty = self.sampling.as_ref().is_some_and(|it| it.repetition_penalty != 1.0);
        (if is_gguf && has_penalty { recommended::LLAMA_CPP_RANGE } else { 0 }, is_gguf)
    }
}

/// Some models have a second template for conversations with tools. This makes one of both, which chooses as
/// transformers and llama.cpp do.
pub fn either_template(usual: Option<String>, for_tools: Option<String>) -> Option<String> {
    let (Some(usual), Some(for_tools)) = (&usual, &for_tools) else { return usual.or(for_tools) };
    // Jinja drops one line break at a template's end, and one after each of these tags.
    let [usual, for_tools] = [usual, for_tools]
        .map(|source| source.strip_suffix("\r\n").or(source.strip_suffix(['\n', '\r'])).unwrap_or(source));
    Some(format!("{{% if tools %}}\n{for_tools}{{%+ else %}}\n{usual}{{%+ endif %}}"))
}

/// The default has bytes for tokens, and no chat template.
#[derive(Debug, Default)]
pub struct Text {
    tokenizer: Option<(Encoder, Vocabulary)>,
    settings: TextSettings,
    controls: OnceLock<Controls>,
    markers: OnceLock<Controls>,
}

/// A chat template's text, and the tokens that it may write.
#[derive(Debug)]
pub struct TemplateSource<'a> {
    /// `None` if the checkpoint has no template.
    pub jinja: Option<&'a str>,
    /// The first token's spelling.
    pub bos_token: &'a str,
    /// The end token's.
    pub eos_token: &'a str,
    /// Those of all tokens that end a turn.
    pub ends: Vec<String>,
}

/// What is known of a tokenizer outside its sandbox.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vocabulary {
    spellings: Vec<Spelling>,
    /// What it puts before every text.
    opening: Vec<u32>,
    /// How many tokens it puts after every text.
    closing: usize,
    /// Whether it also puts a space there, as SentencePiece does.
    adds_space: bool,
    /// Its added tokens in the order of their ids, each with whether it is special.
    added: Vec<(String, bool)>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Spelling {
    bytes: Box<[u8]>,
    /// It stands for no text, and `bytes` is its name.
    is_control: bool,
}

impl Text {
    pub(crate) fn new(mut settings: TextSettings, vocabulary: u32) -> Result<Text, tokenizers::Error> {
        let TextSettings { chat_template, bos_token, eos_token, .. } = &settings;
        if chat_template.as_ref().map_or(0, String::len) + bos_token.len() + eos_token.len()
            > LONGEST_TEMPLATE
        {
            return Err(format!("its chat template has over {LONGEST_TEMPLATE} bytes").into());
        }
        let tokenizer = settings.tokenizer.take().map(|json| Encoder::load(json, vocabulary)).transpose()?;
        Ok(Text { tokenizer, settings, controls: OnceLock::new(), markers: OnceLock::new() })
    }

    /// The spellings that a message must not be able to forge.
    pub fn controls(&self) -> &Controls {
        let added = self.tokenizer.as_ref().map_or(&[][..], |(_, vocabulary)| &vocabulary.added);
        self.controls
            .get_or_init(|| Controls::new(added, self.settings.chat_template.as_deref().unwrap_or_default()))
    }

    /// The [`controls`](Self::controls) that can stand within an answer.
    pub fn markers(&self, end_tokens: &[u32]) -> &Controls {
        self.markers.get_or_init(|| {
            let ends = BTreeSet::from_iter(end_tokens.iter().map(|&token| self.token_spelling(token)));
            self.controls().only(|spelling| !ends.contains(spelling.as_bytes()))
        })
    }

    pub(crate) fn recommended_sampling(&self) -> Option<&Sampling> {
        self.settings.sampling.as_ref()
    }

    /// The tokens of what the chat template wrote. The model goes on from there, so no end token is added.
    pub fn encode_chat(&self, text: &str, wedge: &str, most: usize) -> Result<Vec<u32>, InputError> {
        let TextSettings { chat_template, first_chat_token, bos_token, .. } = &self.settings;
        let mut tokens = self.parted_tokens(text, wedge, most)?;
        let opening = match chat_template {
            Some(_) => Vec::from_iter(*first_chat_token),
            None => self.opening().into(),
        };
        if tokens.is_empty() || tokens.starts_with(&opening) {
            return Ok(tokens);
        }
        // The template may have spelt out a first token that the tokenizer takes for ordinary text.
        if let Some(rest) = text.strip_prefix(bos_token).filter(|_| !bos_token.is_empty()) {
            tokens = self.parted_tokens(rest, wedge, most)?;
        }
        Ok([opening, tokens].concat())
    }

    /// The ids that a manifest has `listed`, the tokenizer's own end token, and the usual ends of a turn that the template writes.
    pub fn end_tokens(&self, listed: &[u32]) -> Vec<u32> {
        let Some((_, Vocabulary { spellings, .. })) = &self.tokenizer else { return listed.into() };
        let template = self.settings.chat_template.as_deref().unwrap_or_default();
        let is_meant = |name: &str| {
            AMBIGUOUS_ENDS.iter().all(|&(end, sign)| end != name || template.contains(sign))
                && !(name == ATEM_END && template.contains(ATEM_THOUGHTS))
        };
        let written =
            TURN_ENDS.iter().chain(&MORE_TURN_ENDS).filter(|&name| template.contains(name) && is_meant(name));
        // An ordinary token may have the same spelling as a control token.
        let find = |name: &str| {
            let alike =
                (0..).zip(spellings).filter(|(_, it)| !name.is_empty() && *it.bytes == *name.as_bytes());
            alike.max_by_key(|(id, it)| (listed.binary_search(id).is_ok(), it.is_control))
        };
        let written = written.filter_map(|name| find(name)).filter(|(_, it)| it.is_control);
        let mut ends = listed.to_vec();
        ends.extend(written.chain(find(&self.settings.eos_token)).map(|(id, _)| id));
        ends.sort_unstable();
        ends.dedup();
        ends
    }

    pub(crate) fn template_source(&self, end_tokens: &[u32]) -> TemplateSource<'_> {
        let TextSettings { chat_template, bos_token, eos_token, .. } = &self.settings;
        let ends = end_tokens
            .iter()
            .take(MOST_END_TOKENS)
            .map(|&token| String::from_utf8_lossy(&self.token_spelling(token)).into_owned());
        let ends = ends.filter(|end| !end.is_empty()).collect();
        TemplateSource { jinja: chat_template.as_deref(), bos_token, eos_token, ends }
    }

    /// What the tokenizer puts before every text.
    pub fn opening(&self) -> &[u32] {
        self.tokenizer.as_ref().map_or(&[], |(_, vocabulary)| &vocabulary.opening)
    }

    /// Cuts the `tokens` of a whole text to at `most` so many. Those that the tokenizer has put after it stay.
    pub fn cut(&self, tokens: &mut Vec<u32>, most: usize) {
        let closing = self.tokenizer.as_ref().map_or(0, |(_, vocabulary)| vocabulary.closing).min(most);
        if tokens.len() > most {
            tokens.drain(most - closing..tokens.len() - closing);
        }
    }

    pub(crate) fn decode(&self, tokens: &[u32], with_controls: bool) -> Vec<u8> {
        let adds_space = self.tokenizer.as_ref().is_some_and(|(_, vocabulary)| vocabulary.adds_space);
        let mut bytes = tokens.iter().flat_map(|&token| self.spell(token, with_controls)).peekable();
        bytes.next_if(|&byte| adds_space && byte == b' ');
        bytes.collect()
    }

    pub(crate) fn token_bytes(&self, token: u32) -> Vec<u8> {
        self.spell(token, false)
    }

    pub(crate) fn token_spelling(&self, token: u32) -> Vec<u8> {
        self.spell(token, true)
    }

    fn spell(&self, token: u32, with_controls: bool) -> Vec<u8> {
        let Some((_, Vocabulary { spellings, .. })) = &self.tokenizer else {
            return u8::try_from(token).into_iter().collect();
        };
        let spelling = spellings.get(token as usize).filter(|it| with_controls || !it.is_control);
        spelling.map(|it| it.bytes.to_vec()).unwrap_or_default()
    }

    pub(crate) fn tokens(&self, text: &str, with_start: bool, most: usize) -> Result<Vec<u32>, InputError> {
        self.read(text, if with_start { Reading::Whole } else { Reading::Bare }, most)
    }

    /// For a text in which control tokens may have been [parted](Controls::part).
    pub fn parted_tokens(&self, text: &str, wedge: &str, most: usize) -> Result<Vec<u32>, InputError> {
        self.read(
            text,
            if text.contains(wedge) { Reading::Parted(wedge.into()) } else { Reading::Bare },
            most,
        )
    }

    fn read(&self, text: &str, reading: Reading, most: usize) -> Result<Vec<u32>, InputError> {
        match &self.tokenizer {
            Some((encoder, _)) => encoder.encode(text, reading, most),
            None if text.len() > most => Err(InputError::too_many_tokens(most)),
            None => Ok(text.bytes().map(u32::from).collect()),
        }
    }
}

/// Reads a `tokenizer.json`, and spells each token of the model's `vocabulary`. It runs in the [`Encoder`]'s sandbox.
pub fn load(json: &str, vocabulary: u32) -> Result<(Tokenizer, Vocabulary), tokenizers::Error> {
    let mut tokenizer = tokenizer::parse(json)?;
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
    let spelling = |token| {
        let bytes: Box<[u8]> = bytes(token);
        let is_control = bytes.is_empty();
        let name = || tokenizer.id_to_token(token).unwrap_or_default().into_bytes().into();
        let bytes = if is_control { name() } else { bytes };
        if bytes.len() > LONGEST_TOKEN {
            return Err(format!("its token {token} has over {LONGEST_TOKEN} bytes"));
        }
        Ok(Spelling { bytes, is_control })
    };
    let spellings = (0..vocabulary).map(spelling).collect::<Result<_, _>>()?;

    let text = Encoding::from_tokens(vec![Token::new(0, String::new(), (0, 0))], 0);
    let whole = tokenizer.post_process(text, None, true).unwrap_or_default();
    let count = whole.get_special_tokens_mask().iter().take_while(|&&is_added| is_added == 1).count();
    let opening = whole.get_ids().iter().copied().take(count).collect();
    let closing = whole.len().saturating_sub(count + 1);
    let steps = serde_json::to_string(&(tokenizer.get_normalizer(), tokenizer.get_pre_tokenizer()))?;
    let spacers = [r#""prepend":"▁""#, r#""▁","prepend_scheme":"first""#, r#""▁","prepend_scheme":"always""#];
    let adds_space = spacers.iter().any(|step| steps.contains(step));
    let added = BTreeMap::from_iter(added).into_values().map(|it| (it.content, it.special)).collect();
    Ok((tokenizer, Vocabulary { spellings, opening, closing, adds_space, added }))
}

/// GPT-2 writes a printable byte as itself, and the others in order from U+0100 on.
pub fn byte_of(letter: char) -> Option<u8> {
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
