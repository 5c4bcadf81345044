//! Keeps the spelling of a control token from being taken for that token, so that a file in a chat cannot forge turns.
//!
//! Before the template runs, a *wedge* is put into each such spelling. The tokenizer looks for its added tokens, takes the wedges
//! out, and only then cuts the rest. So that rest has the tokens that it would have in any other text.

use tokenizers::{Model, OffsetType, PreTokenizer, Token, Tokenizer};

/// A template is searched for so many added tokens that are not special. Gemma 3 has some thousands.
const MOST_SEARCHED: usize = 1 << 14;
const ROLES: [&str; 4] = ["system", "user", "assistant", "tool"];
/// One byte that JSON's strings allow. In a token, a letter that Unicode never assigns is put after it, so that no token can forge it.
pub const FLAG: char = '\x7F';
/// That letter.
pub const STAND_IN: char = '\u{FDD0}';

/// Spellings, sorted. None begins with another.
#[derive(Debug, Default)]
pub struct Controls(Vec<String>);

impl Controls {
    /// Of the `added` tokens, those that are special or that the `template` writes. Qwen's `<tool_response>` and DeepSeek's
    /// `<｜User｜>` are not special.
    pub fn new(added: &[(String, bool)], template: &str) -> Controls {
        let of_kind =
            |kind| added.iter().filter(move |(_, is_special)| *is_special == kind).map(|(it, _)| it);
        let written = of_kind(false).take(MOST_SEARCHED).filter(|it| writes(template, it));
        let mut all = Vec::from_iter(of_kind(true).chain(written).filter(|it| can_be_parted(it)).cloned());
        all.sort_unstable();
        all.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        Controls(all)
    }

    /// Those that `keep` takes.
    pub fn only(&self, keep: impl Fn(&str) -> bool) -> Controls {
        Controls(self.0.iter().filter(|it| keep(it)).cloned().collect())
    }

    /// Each spelling in `text`, and where it begins.
    pub fn find_in(&self, text: &str) -> impl Iterator<Item = (usize, &str)> {
        text.char_indices().filter_map(move |(at, _)| {
            let rest = &text[at..];
            let nearest = self.0[..self.0.partition_point(|it| it.as_str() <= rest)].last()?;
            rest.starts_with(nearest).then_some((at, nearest.as_str()))
        })
    }

    /// From where on `text` is the start of some spelling.
    pub fn first_unfinished(&self, text: &str) -> usize {
        let is_start = |rest: &str| {
            self.0
                .get(self.0.partition_point(|it| it.as_str() <= rest))
                .is_some_and(|it| it.starts_with(rest))
        };
        text.char_indices().map(|(at, _)| at).find(|&at| is_start(&text[at..])).unwrap_or(text.len())
    }

    /// Puts `wedge` after the first letter of each spelling in `text` that `is_quoted`.
    pub fn part(&self, text: &str, wedge: &str, is_quoted: impl Fn(&str) -> bool) -> String {
        let starts = self.find_in(text).filter(|(_, spelling)| is_quoted(spelling));
        insert(text, wedge, starts.map(|(at, _)| text.ceil_char_boundary(at + 1)))
    }

    /// Puts a flag before each spelling in `text`. A grammar has flags in its markup and in its tokens, and so is not deceived by
    /// tokens that only add up to a spelling.
    pub fn flagged(&self, text: &str) -> String {
        let text = text.replace(FLAG, &String::from_iter([FLAG, STAND_IN]));
        insert(&text, &FLAG.to_string(), self.find_in(&text).map(|(at, _)| at))
    }
}

/// Many templates put a turn's token together, as in `'<|' + role + '|>'`.
fn writes(template: &str, spelling: &str) -> bool {
    let has =
        |piece: &str| piece.starts_with(|it: char| it.is_ascii_punctuation()) && template.contains(piece);
    let mut halves = ROLES.iter().filter_map(|role| spelling.split_once(role));
    template.contains(spelling) || halves.any(|(before, after)| has(before) && has(after))
}

fn insert(text: &str, mark: &str, places: impl Iterator<Item = usize>) -> String {
    let (mut marked, mut done) = (String::with_capacity(text.len()), 0);
    for at in places {
        marked.extend([&text[done..at], mark]);
        done = at;
    }
    marked + &text[done..]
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
