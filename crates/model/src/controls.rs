//! Keeps the spelling of a control token from being taken for that token, so that a file which an agent reads cannot forge turns.
//!
//! Before the template runs, a *wedge* is put into each such spelling. The tokenizer looks for its added tokens, takes the wedges
//! out, and only then cuts the rest. So that rest has the tokens that it would have in any other text.

use tokenizers::{Model, OffsetType, PreTokenizer, Token, Tokenizer};

/// A template is searched for so many added tokens that are not special. Gemma 3 has some thousands.
const MOST_SEARCHED: usize = 1 << 14;

/// Spellings, sorted. None begins with another.
#[derive(Debug, Default)]
pub struct Controls(Vec<String>);

impl Controls {
    /// Of the `added` tokens, those that are special or that the `template` writes. Qwen's `<tool_response>` and DeepSeek's
    /// `<｜User｜>` are not special.
    pub fn new(added: &[(String, bool)], template: &str) -> Controls {
        let of_kind =
            |kind| added.iter().filter(move |(_, is_special)| *is_special == kind).map(|(it, _)| it);
        let written = of_kind(false).take(MOST_SEARCHED).filter(|it| template.contains(*it));
        let mut all = Vec::from_iter(of_kind(true).chain(written).filter(|it| can_be_parted(it)).cloned());
        all.sort_unstable();
        all.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        Controls(all)
    }

    /// Puts `wedge` after the first letter of each spelling in `text`.
    pub fn part(&self, text: &str, wedge: &str) -> String {
        let mut parted = String::with_capacity(text.len());
        for (at, letter) in text.char_indices() {
            let rest = &text[at..];
            let nearest = self.0[..self.0.partition_point(|it| it.as_str() <= rest)].last();
            parted.push(letter);
            parted.extend(nearest.filter(|it| rest.starts_with(*it)).map(|_| wedge));
        }
        parted
    }
}

fn can_be_parted(spelling: &str) -> bool {
    spelling.trim().chars().nth(1).is_some()
}

/// The steps of `Tokenizer::encode`, with no first or end token. It runs in the tokenizer's sandbox.
pub fn encode(tokenizer: &Tokenizer, text: &str, wedge: &str) -> tokenizers::Result<Vec<u32>> {
    let (added, model) = (tokenizer.get_added_vocabulary(), tokenizer.get_model());
    let mut pieces = added.extract_and_normalize(tokenizer.get_normalizer(), text);
    pieces.normalize(|piece| piece.replace(wedge, ""))?;
    tokenizer.get_pre_tokenizer().map_or(Ok(()), |step| step.pre_tokenize(&mut pieces))?;
    // Some vocabularies would make a special token of its letters after all.
    let as_text = |token: Token| match added.is_special_token(&token.value)
        && token.offsets.1 - token.offsets.0 == token.value.len()
    {
        true => token.value.chars().map(|letter| model.tokenize(&letter.to_string())).collect(),
        false => vec![Ok(vec![token])],
    };
    pieces.tokenize(|piece| {
        Ok(model
            .tokenize(piece.get())?
            .into_iter()
            .flat_map(as_text)
            .collect::<Result<Vec<_>, _>>()?
            .concat())
    })?;
    Ok(pieces.into_encoding(None, 0, OffsetType::None)?.get_ids().into())
}
