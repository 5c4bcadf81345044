//! A prompt that comes back before its answer, and where its tokens lie in it.

use relay_model::{Model, Utf8Stream};

#[derive(Default)]
pub struct Echo {
    text: String,
    utf8: Utf8Stream,
    /// How far the tokens so far reach, in bytes and in characters.
    bytes: usize,
    offset: usize,
}

impl Echo {
    /// For a `prompt` that was `given` as this text, or else as ids. A character that those leave unfinished belongs to the answer.
    pub fn new(model: &Model, prompt: &[u32], given: Option<&str>) -> Echo {
        let own = prompt.strip_prefix(model.start_tokens()).unwrap_or(prompt);
        let text = given.map_or_else(|| Utf8Stream::default().push(&model.spell_text(own, true)), Into::into);
        Echo { text, ..Echo::default() }
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// Where the prompt's next token starts, in characters. The text lacks the spaces and control tokens that a tokenizer adds.
    pub fn place(&mut self, model: &Model, token: u32) -> usize {
        let (rest, spelling) = (&self.text[self.bytes..], self.utf8.push(&model.token_spelling(token)));
        let written = match spelling.strip_prefix(' ') {
            _ if rest.starts_with(&spelling) => &spelling,
            _ if model.token_bytes(token).is_empty() => "",
            bare => bare.unwrap_or(&spelling),
        };
        let start = self.offset;
        for letter in rest.chars().take(written.chars().count()) {
            self.bytes += letter.len_utf8();
            self.offset += 1;
        }
        start
    }
}
