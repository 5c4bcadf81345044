//! A JSON answer that the caller has begun.

use super::{Grammar, GrammarError, error};

impl Grammar {
    /// Goes on after `json`, which is in the prompt.
    pub(super) fn after(mut self, json: &str) -> Result<Grammar, GrammarError> {
        if json.is_empty() {
            return Ok(self);
        }
        let tokens = self.spell(json.as_bytes())?;
        self.consume(&tokens).map_err(|_| {
            error("response_format", "no JSON that follows it begins as the assistant's last message does")
        })?;
        (self.begun, self.settled) = (tokens.len(), tokens.len());
        Ok(self)
    }
}
