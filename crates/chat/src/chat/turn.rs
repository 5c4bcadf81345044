//! How a prompt ends: at the start of the assistant's turn, or within one that the caller has begun.

use super::layout::Renderer;
use super::template::PLAIN;
use super::{ChatMessage, Start, ThoughtFormat};
use crate::InputError;

/// Follows the text of a begun turn, with a space after it that shows whether the template trims that text.
const CUT: &str = "19283746556473829108";

impl Renderer<'_> {
    /// The prompt for the turn after `messages`, and where in that turn it ends.
    pub fn open_turn(&self, messages: &[ChatMessage]) -> Result<(String, Start), InputError> {
        let text = self.render(messages, true)?;
        let start = self.thoughts.start_after(&text);
        Ok((text, start))
    }

    /// The same for a turn that has been `begun`. As in transformers, the template writes that turn too. We add it
    /// ourselves if it ends within thoughts, if the model has no template, or if that would refuse it or drop some of its text.
    pub fn resume(
        &self,
        messages: &[ChatMessage],
        begun: &ChatMessage,
    ) -> Result<(String, Start), InputError> {
        let (thoughts, answer) = self.thoughts.split(begun);
        if (thoughts.is_none() || answer.is_some()) && self.template.source != PLAIN {
            let marked = ChatMessage { content: format!("{}{CUT} ", begun.content), ..begun.clone() };
            let whole = match self.render(&[messages, &[marked]].concat(), false) {
                Err(InputError::Chat { .. }) => String::new(),
                whole => whole?,
            };
            if let Some(text) = cut(&whole, &begun.content) {
                let start = match self.thoughts {
                    ThoughtFormat::Tags(_) if answer.is_none_or(str::is_empty) => {
                        self.thoughts.start_after(text)
                    }
                    _ => Start::InAnswer,
                };
                return Ok((text.into(), start));
            }
        }
        let mut text = self.render(messages, true)?;
        let start = self.thoughts.resume(&mut text, begun);
        Ok((text, start))
    }
}

/// What precedes the mark, if that ends with all of `content`. Templates space the tags of thoughts in their own way.
fn cut<'t>(whole: &'t str, content: &str) -> Option<&'t str> {
    let (text, rest) = whole.rsplit_once(CUT)?;
    let letters = |text: &str| String::from_iter(text.split_whitespace());
    letters(text)
        .ends_with(&letters(content))
        .then(|| if rest.starts_with(' ') { text } else { text.trim_end() })
}
