//! The grammar of a custom tool's input. Sampling follows it only where a plain regular expression can say it, so each input is checked too.

use fancy_regex::Regex;
use relay_chat::{LarkGrammar, with_plain_signs};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum InputGrammar {
    Regex(String),
    Lark(String),
}

impl InputGrammar {
    /// Whether all of `text` follows it, or why that cannot be told. This may take any time and memory, so call it in a sandbox.
    pub fn accepts(&self, text: &str) -> Result<bool, String> {
        match self {
            InputGrammar::Lark(lark) => LarkGrammar(lark).accepts(text),
            InputGrammar::Regex(regex) => {
                let regex = with_plain_signs(regex);
                // Alone first, since the group would mend `a)|(b`. Under the flag `x`, only a line break ends a last comment.
                let whole = |end| Regex::new(&format!(r"\A(?:{regex}{end})\z"));
                let whole = Regex::new(&regex).and_then(|_| whole("").or_else(|_| whole("\n")));
                whole.and_then(|whole| whole.is_match(text)).map_err(|error| error.to_string())
            }
        }
    }
}
