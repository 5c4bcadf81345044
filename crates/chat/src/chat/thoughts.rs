//! How a model sets its thoughts apart from its answer.

use super::{ChatMessage, ChatTemplate, atem, harmony, inkling};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum ThoughtFormat {
    /// The model does not think aloud.
    #[default]
    None,
    /// At most once, before all else.
    Tags(ThoughtTags),
    /// In a channel of their own: see [`harmony`].
    Harmony,
    /// In messages to itself: see [`atem`].
    Atem,
    /// In messages of their own kind: see [`inkling`].
    Inkling,
}

/// A model thinks between such a pair of tags if its template knows the closing one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ThoughtTags {
    Angled,
    /// Mistral's.
    Square,
    /// Gemma 4's.
    Channel,
    /// MiniMax-M3's.
    Prefixed,
}

impl ThoughtTags {
    const ALL: [ThoughtTags; 4] = [Self::Angled, Self::Square, Self::Channel, Self::Prefixed];

    pub fn open(self) -> &'static str {
        match self {
            ThoughtTags::Angled => "<think>",
            ThoughtTags::Square => "[THINK]",
            ThoughtTags::Channel => "<|channel>thought\n",
            ThoughtTags::Prefixed => "<mm:think>",
        }
    }

    pub fn close(self) -> &'static str {
        match self {
            ThoughtTags::Angled => "</think>",
            ThoughtTags::Square => "[/THINK]",
            ThoughtTags::Channel => "<channel|>",
            ThoughtTags::Prefixed => "</mm:think>",
        }
    }

    /// The spellings of the two tokens in them.
    pub fn controls(self) -> [&'static str; 2] {
        [self.open().trim_end_matches("thought\n"), self.close()]
    }

    /// What a model may write where thoughts could begin, to say that it has none.
    pub fn waiver(self) -> Option<&'static str> {
        (self == ThoughtTags::Prefixed).then(|| self.close())
    }

    /// The ways in which thoughts begin. GLM's have a line of their own.
    pub fn openings(self) -> [String; 2] {
        ["", "\n"].map(|before| [before, self.open().trim_end()].concat())
    }
}

/// Whether some model's thoughts begin or end with `spelling`.
pub(super) fn is_tag(spelling: &str) -> bool {
    ThoughtTags::ALL.iter().any(|tags| tags.controls().contains(&spelling))
}

/// Where in the assistant's turn a prompt ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Start {
    /// The model decides whether to think.
    BeforeThoughts,
    InThoughts,
    /// Templates turn thinking off by writing empty thoughts.
    AfterThoughts,
    #[default]
    InAnswer,
}

impl ChatTemplate {
    /// Whether its model thinks aloud before it answers.
    pub fn has_thoughts(&self) -> bool {
        ThoughtFormat::of_template(self) != ThoughtFormat::None
    }

    /// What the model is told where a conversation changes its effort. The template would write that at the prompt's start.
    pub fn change_of_effort(&self, effort: &str) -> ChatMessage {
        let thoughts = ThoughtFormat::of_template(self);
        let end = if thoughts == ThoughtFormat::Atem { "." } else { "" };
        ChatMessage::new("system", format!("{} {effort}{end}", thoughts.effort_label()))
    }
}

impl ThoughtFormat {
    pub fn of_template(template: &ChatTemplate) -> ThoughtFormat {
        if template.source.contains(harmony::THOUGHTS) {
            return ThoughtFormat::Harmony;
        }
        if template.source.contains(atem::THOUGHTS) {
            return ThoughtFormat::Atem;
        }
        if template.source.contains(inkling::THINKING) {
            return ThoughtFormat::Inkling;
        }
        let tags = ThoughtTags::ALL.into_iter().find(|tags| template.source.contains(tags.close()));
        tags.map_or(ThoughtFormat::None, ThoughtFormat::Tags)
    }

    /// What stands before an effort. Models that have no words of their own get gpt-oss's.
    pub fn effort_label(self) -> &'static str {
        if self == ThoughtFormat::Atem { "Reasoning strength:" } else { "Reasoning:" }
    }

    /// Whether a turn is a series of messages, each with a header.
    pub fn has_messages(self) -> bool {
        matches!(self, ThoughtFormat::Harmony | ThoughtFormat::Atem | ThoughtFormat::Inkling)
    }

    /// Adds to a template's `variables` what its family calls them, unless the caller has.
    pub fn translate(self, variables: &mut Map<String, Value>) {
        let (name, value) = match self {
            ThoughtFormat::Tags(ThoughtTags::Prefixed) => {
                let is_wanted = variables.get("enable_thinking").and_then(Value::as_bool);
                ("thinking_mode", is_wanted.map(|it| if it { "enabled" } else { "disabled" }.into()))
            }
            ThoughtFormat::Atem => {
                atem::keep_turns_open(&mut variables["messages"]);
                ("reasoning_strength", variables.get("reasoning_effort").cloned())
            }
            _ => return,
        };
        if let Some(value) = value {
            variables.entry(name).or_insert(value);
        }
    }

    /// Where `prompt` ends, which is a template's text up to the assistant's turn.
    pub fn start_after(self, prompt: &str) -> Start {
        match self {
            ThoughtFormat::None => Start::InAnswer,
            ThoughtFormat::Tags(tags) if prompt.trim_end().ends_with(tags.open().trim_end()) => {
                Start::InThoughts
            }
            ThoughtFormat::Tags(tags) if prompt.trim_end().ends_with(tags.close()) => Start::AfterThoughts,
            _ => Start::BeforeThoughts,
        }
    }

    /// Adds the turn that the caller has `begun` to such a `prompt`, and says where it then ends.
    pub fn resume(self, prompt: &mut String, begun: &ChatMessage) -> Start {
        let (open, close, answer) = match self {
            ThoughtFormat::None => ("", "", ""),
            ThoughtFormat::Tags(tags) => (tags.open(), tags.close(), "\n\n"),
            ThoughtFormat::Harmony => (harmony::THOUGHTS, harmony::NEXT_MESSAGE, harmony::ANSWERS[0]),
            ThoughtFormat::Atem => (atem::THOUGHTS, atem::NEXT_MESSAGE, atem::ANSWERS[0]),
            ThoughtFormat::Inkling => (inkling::THOUGHTS, inkling::END, inkling::ANSWER),
        };
        let (thoughts, content) = self.split(begun);
        let mut start = self.start_after(prompt);
        if let (Some(thoughts), Start::BeforeThoughts | Start::InThoughts) = (thoughts, start) {
            prompt.extend([if start == Start::BeforeThoughts { open } else { "" }, thoughts]);
            start = Start::InThoughts;
        }
        let Some(content) = content else { return start };
        if start == Start::InThoughts {
            prompt.extend([close, answer]);
        } else if self.has_messages() {
            *prompt += answer;
        }
        *prompt += content;
        if content.is_empty() { Start::AfterThoughts } else { Start::InAnswer }
    }

    /// Puts `wedge` into each closing tag that an `answer` only mentions. Templates take all text before such a tag for thoughts,
    /// and drop it. Real thoughts open the text, or end on a line of their own if the prompt had opened them.
    pub fn hide_mentions(self, answer: &mut String, wedge: &str) {
        let ThoughtFormat::Tags(tags) = self else { return };
        let (open, close) = (tags.open(), tags.close());
        let Some((before, after)) = answer.split_once(close) else { return };
        let has_thoughts = before.trim_start().starts_with(open)
            || !before.contains(open) && before.ends_with('\n') && after.starts_with("\n\n");
        let (thoughts, text) = answer.split_at(if has_thoughts { answer.len() - after.len() } else { 0 });
        *answer = [thoughts, &text.replace(close, &[&close[..1], wedge, &close[1..]].concat())].concat();
    }

    /// The thoughts and the answer that a message has begun. Some callers write the tags into its content.
    pub fn split(self, message: &ChatMessage) -> (Option<&str>, Option<&str>) {
        if let ThoughtFormat::Tags(tags) = self
            && let Some(rest) = message.content.strip_prefix(tags.open())
        {
            return match rest.split_once(tags.close()) {
                Some((thoughts, content)) => (Some(thoughts), Some(content.trim_start_matches('\n'))),
                None => (Some(rest), None),
            };
        }
        let [thoughts, content] =
            [&message.thoughts, &message.content].map(|text| (!text.is_empty()).then_some(text.as_str()));
        (thoughts, content)
    }
}
