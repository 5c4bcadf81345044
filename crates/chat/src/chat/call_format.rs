//! How a model writes tool calls. [`probe`](super::probe) learns it from the model's template.

use super::message::CallShape;
use super::{ChatMessage, Tool};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Calls are written as `open NAME middle ARGUMENTS (between NAME middle ARGUMENTS)* close`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallFormat {
    pub open: String,
    /// Whether each name is followed by a colon and the call's number, as Kimi's are.
    pub is_numbered: bool,
    pub middle: String,
    /// Whether an `"id"` may follow the arguments. Mistral's templates write one, and its models mostly do not.
    pub may_have_id: bool,
    /// With neither of these two, the arguments are a JSON object.
    pub tags: Option<ArgumentTags>,
    pub nesting: Option<Nesting>,
    /// `None` if a turn can hold only one call.
    pub between: Option<String>,
    pub close: String,
    pub support: Support,
    /// What the model's own calls begin with, if we could not learn the rest of them. It then stands for our marker too, so that a
    /// model which falls back on its training is led into a call that we can read.
    pub own_marker: Option<String>,
    /// Whether its own calls are Python's, such as `[f(a=1)]`, which need no marker.
    pub is_pythonic: bool,
}

/// A way other than JSON's to write values at any depth. Strings have no escapes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Nesting {
    /// As JSON, but this mark stands around each string, and keys need none. Gemma 4 writes so.
    Quoted(String),
    /// Each member is `<KEY>VALUE</KEY>` and each item `<item>VALUE</item>`, with this mark before every tag. MiniMax-M3 writes so.
    Elements(String),
}

impl Nesting {
    pub const ITEM: &str = "item";
    /// Gemma's template writes `null` as Python does.
    pub const QUOTED_NULL: &str = "None";

    pub fn mark(&self) -> &String {
        let (Nesting::Quoted(mark) | Nesting::Elements(mark)) = self;
        mark
    }
}

/// Each argument is written as `open KEY (before_string | before_json) VALUE close`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ArgumentTags {
    pub open: String,
    pub before_string: String,
    pub before_json: String,
    pub close: String,
    /// How the template writes `null`, `true` and `false`. Many write them as Python does.
    pub own_words: [String; 3],
    /// Whether it writes lists and objects as Python does too, as in `['a', None]`.
    pub has_python_lists: bool,
    /// What may stand before and after a string, and is no part of it. MiniCPM5 has XML's CDATA.
    pub wrapper: Option<[String; 2]>,
}

impl ArgumentTags {
    pub const JSON_WORDS: [&str; 3] = ["null", "true", "false"];

    /// Whether they say of each value if it is a string.
    pub fn mark_strings(&self) -> bool {
        self.before_string != self.before_json
    }

    /// The tag in `close`, if it has a line of its own.
    pub fn lone_close(&self) -> Option<&str> {
        self.close.strip_prefix('\n')?.strip_suffix('\n').filter(|tag| tag.trim() == *tag)
    }

    /// Each spelling of `null`, `true` and `false`, with its value.
    pub fn words(&self) -> impl Iterator<Item = (&str, Value)> {
        let spellings = Self::JSON_WORDS.into_iter().chain(self.own_words.iter().map(String::as_str));
        spellings.zip([Value::Null, true.into(), false.into()].into_iter().cycle())
    }
}

/// What a template does about tools.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Support {
    /// Nothing that we can read.
    None,
    /// It writes calls and their results, but does not tell the model of the tools. DeepSeek's are such.
    History(CallShape),
    Full(CallShape),
}

impl CallFormat {
    /// Llama 3.1 may put this before a call, though its template does not.
    pub const PYTHON_TAG: &str = "<|python_tag|>";

    /// The format of Hermes and Qwen, which we teach to models whose templates have none that we can read.
    pub fn generic() -> CallFormat {
        let (open, close) = ("<tool_call>\n{\"name\": \"", "}\n</tool_call>");
        CallFormat {
            open: open.into(),
            is_numbered: false,
            may_have_id: false,
            middle: "\", \"arguments\": ".into(),
            tags: None,
            nesting: None,
            between: Some(format!("{close}\n{open}")),
            close: close.into(),
            support: Support::None,
            own_marker: None,
            is_pythonic: false,
        }
    }

    /// The text with which the model announces a call, such as `<tool_call>`. `None` if a call is bare JSON: only
    /// an answer that starts with one of the [`bare_heads`](Self::bare_heads) is then a call.
    pub fn marker(&self) -> Option<&str> {
        if let Some(Nesting::Elements(mark)) = &self.nesting
            && self.open.starts_with(mark)
        {
            return self.open.split_inclusive('\n').next().map(str::trim_end);
        }
        let before_json = self.open.split('{').next().unwrap_or_default();
        let first_tag = before_json.split_inclusive('>').next().filter(|tag| tag.starts_with('<'));
        let marker = first_tag.unwrap_or(before_json);
        Some(marker.trim_end_matches(|letter: char| letter.is_whitespace() || letter == '['))
            .filter(|marker| !marker.is_empty())
    }

    /// The [`marker`](Self::marker), and the model's own.
    pub fn markers(&self) -> Vec<&str> {
        self.marker().into_iter().chain(self.own_marker.as_deref()).collect()
    }

    /// Whether a call begins in `text`. A marker that goes on otherwise than to arguments or one of these `names` is only mentioned.
    pub fn begins_in(&self, text: &str, names: &[&str]) -> bool {
        let before_name = self.open[self.marker().map_or(0, str::len)..].trim_start();
        let heads = if before_name.is_empty() { names } else { &[before_name] };
        let mut rests =
            self.markers().into_iter().flat_map(|marker| text.split(marker).skip(1)).map(str::trim_start);
        rests.any(|rest| {
            rest.trim_start_matches('[').starts_with('{')
                || heads.iter().any(|head| rest.starts_with(head) || head.starts_with(rest))
        })
    }

    /// Whether `text` has a call with no marker, to any tool and in any spacing, quotes or order. The key of its arguments gives it away,
    /// or a head with one of these `names`.
    pub fn has_bare_call(&self, text: &str, names: &[&str]) -> bool {
        let letters = |text: &str| String::from_iter(text.split_whitespace()).replace('\'', "\"");
        let (text, [openings, middles]) = (letters(text), self.around_bare_name());
        let heads = openings.iter().flat_map(|it| names.iter().map(move |name| format!("{it}{name}\"")));
        self.marker().is_none()
            && heads.chain(middles).any(|it| text.contains(letters(&it).trim_start_matches("\",")))
    }

    /// Whether a blank line may follow `middle`. DeepSeek's models write one if a call has no arguments, and only some templates for them do.
    pub fn may_have_blank_line(&self) -> bool {
        self.middle.ends_with('\n') && self.tags.as_ref().is_some_and(ArgumentTags::mark_strings)
    }

    /// What may follow a name. GLM-4.7 has no `middle`, but only the next tag.
    pub fn name_ends(&self) -> Vec<&str> {
        match &self.tags {
            Some(tags) if self.middle.is_empty() => {
                [&tags.open, &self.close].into_iter().chain(&self.between).map(String::as_str).collect()
            }
            _ if self.middle.is_empty() && matches!(self.nesting, Some(Nesting::Quoted(_))) => vec!["{"],
            _ => vec![&self.middle],
        }
    }

    /// What may stand before the first name. Llama 3 often gives a bare call the `type` that its tool was listed with.
    pub fn openings(&self) -> Vec<String> {
        let typed = self.open.strip_prefix('{').map(|rest| format!("{{\"type\": \"function\", {rest}"));
        let own =
            self.marker().zip(self.own_marker.as_ref()).map(|(ours, own)| self.open.replacen(ours, own, 1));
        [self.open.clone()].into_iter().chain(typed).chain(own).collect()
    }

    /// What may stand before the name of a call with no marker, and what between that and its arguments. Any less than all three could
    /// begin an ordinary JSON answer.
    pub fn around_bare_name(&self) -> [Vec<String>; 2] {
        let spacings = |json: String| {
            let indented =
                |by: &str| json.replace('{', &format!("{{\n{by}")).replace(", ", &format!(",\n{by}"));
            [json.replace(' ', ""), indented("  "), indented("    "), json]
        };
        let openings = self.openings().into_iter().flat_map(spacings);
        let middles = [self.middle.clone(), self.middle.replace("parameters", "arguments")];
        [
            openings.flat_map(|opening| [Self::PYTHON_TAG.to_owned() + &opening, opening]).collect(),
            middles.into_iter().flat_map(spacings).collect(),
        ]
    }

    /// Whether `text` is part of what stands around names and arguments.
    pub fn mentions(&self, text: &str) -> bool {
        let tags = self.tags.iter().flat_map(|it| [&it.open, &it.before_string, &it.before_json, &it.close]);
        [&self.open, &self.middle, &self.close]
            .into_iter()
            .chain(&self.between)
            .chain(&self.own_marker)
            .chain(tags)
            .chain(self.nesting.iter().map(Nesting::mark))
            .chain(self.tags.iter().flat_map(|it| it.wrapper.iter().flatten()))
            .any(|part| part.contains(text))
            || self.marker().is_none() && text == Self::PYTHON_TAG
    }

    /// Rewrites a conversation for a template that knows no tools. Calls become the assistant's text, and results
    /// become the user's.
    pub fn spell_out(&self, messages: Vec<ChatMessage>) -> Vec<ChatMessage> {
        let mut spelt: Vec<ChatMessage> = Vec::new();
        let mut follows_result = false;
        for ChatMessage { role, content, thoughts, tool_calls, name, .. } in messages {
            let is_result = role == "tool";
            let result = || format!("<tool_response>\n{content}\n</tool_response>");
            match spelt.last_mut() {
                Some(last) if is_result && follows_result => append(&mut last.content, "\n", &result()),
                _ if is_result => spelt.push(ChatMessage::new("user", result())),
                _ => {
                    let mut message = ChatMessage { thoughts, name, ..ChatMessage::new(role, content) };
                    for call in &tool_calls {
                        append(&mut message.content, "\n", &self.write(&call.name, &call.spaced_arguments()));
                    }
                    spelt.push(message);
                }
            }
            follows_result = is_result;
        }
        spelt
    }

    /// Tells the model of `tools` in the system message, for a template that would not.
    pub fn describe(&self, tools: &[Tool], is_spelt_out: bool, messages: &mut Vec<ChatMessage>) {
        if messages.first().is_none_or(|first| !matches!(first.role.as_str(), "system" | "developer")) {
            messages.insert(0, ChatMessage::new("system", ""));
        }
        let list: String = tools.iter().map(|tool| tool.definition() + "\n").collect();
        let arguments = match &self.tags {
            None => "{\"ARGUMENT\": VALUE}".into(),
            Some(tags) => [&tags.open, "ARGUMENT", &tags.before_string, "VALUE", &tags.close].concat(),
        };
        let example = self.write("NAME", &arguments);
        let result = if is_spelt_out { "Its result will come back in <tool_response> tags. " } else { "" };
        let instructions = format!(
            "You can call these functions:\n<tools>\n{list}</tools>\n\nTo call one, write:\n{example}\n\n\
             {result}If you need no function, just answer."
        );
        append(&mut messages[0].content, "\n\n", &instructions);
    }

    /// What a model is told when it may call nothing. A grammar is enough where a call begins with a token that the model was trained
    /// to mean it. Any other model has begun its call before a grammar can tell, and would only misspell it.
    pub fn plea_for_words(&self) -> Option<ChatMessage> {
        let plea = "Now answer the user directly, without a function.";
        (self.support == Support::None || self.marker().is_none()).then(|| ChatMessage::new("system", plea))
    }

    pub(super) fn write(&self, name: &str, arguments: &str) -> String {
        let number = if self.is_numbered { ":0" } else { "" };
        [self.open.as_str(), name, number, &self.middle, arguments, &self.close].concat()
    }
}

fn append(text: &mut String, separator: &str, more: &str) {
    text.extend([if text.is_empty() { "" } else { separator }, more]);
}
