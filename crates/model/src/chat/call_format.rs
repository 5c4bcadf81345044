//! How a model writes tool calls.
//!
//! Every family has its own way, and its chat template is the only record of it that ships with a checkpoint. So we
//! have the template write out made-up calls, and read off what it puts around their names and arguments.

use super::template::dumps;
use super::{ChatMessage, ChatTemplate, Tool, ToolCall, number_calls, template_variables};
use serde_json::json;

/// The made-up calls. No template has these words in it.
const NAMES: [&str; 2] = ["zq_first", "zq_second"];
const DESCRIPTION: &str = "zq_description";
const ARGUMENTS: &str = r#"{"zq_key":"zq_value"}"#;
const ANSWER: &str = "Zq_Z";

/// Calls are written as `open NAME middle ARGUMENTS (between NAME middle ARGUMENTS)* close`, with the arguments in
/// JSON.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CallFormat {
    pub open: String,
    pub middle: String,
    /// `None` if a turn can hold only one call.
    pub between: Option<String>,
    pub close: String,
    /// Whether the template wants a call's arguments as text rather than as an object.
    pub has_string_arguments: bool,
}

impl CallFormat {
    /// The format of Hermes and Qwen, which we teach to models whose templates have none that we can read.
    pub fn generic() -> CallFormat {
        let (open, close) = ("<tool_call>\n{\"name\": \"", "}\n</tool_call>");
        CallFormat {
            open: open.into(),
            middle: "\", \"arguments\": ".into(),
            between: Some(format!("{close}\n{open}")),
            close: close.into(),
            has_string_arguments: false,
        }
    }

    /// `None` if the template does not describe tools, or does not write a call as a name and then JSON.
    pub fn of_template(template: &ChatTemplate) -> Option<CallFormat> {
        [false, true]
            .into_iter()
            .find_map(|has_string_arguments| Probe { template, has_string_arguments }.format())
    }

    /// The text with which the model announces a call, such as `<tool_call>`. `None` if a call is bare JSON: only
    /// an answer that starts with all of `open` is then a call.
    pub fn marker(&self) -> Option<&str> {
        let before_json = self.open.split('{').next().unwrap_or_default();
        Some(before_json.trim_end_matches(|letter: char| letter.is_whitespace() || letter == '['))
            .filter(|marker| !marker.is_empty())
    }

    /// Whether `text` is part of what stands around names and arguments.
    pub fn mentions(&self, text: &str) -> bool {
        [&self.open, &self.middle, &self.close]
            .into_iter()
            .chain(&self.between)
            .any(|part| part.contains(text))
    }

    /// Rewrites a conversation for a template that knows no tools. The system message describes the tools, calls become
    /// the assistant's text, and results become the user's.
    pub fn spell_out(&self, messages: Vec<ChatMessage>, tools: &[Tool]) -> Vec<ChatMessage> {
        let mut spelt: Vec<ChatMessage> = Vec::new();
        let mut follows_result = false;
        for ChatMessage { role, content, tool_calls, .. } in messages {
            let is_result = role == "tool";
            let result = || format!("<tool_response>\n{content}\n</tool_response>");
            match spelt.last_mut() {
                Some(last) if is_result && follows_result => append(&mut last.content, "\n", &result()),
                _ if is_result => spelt.push(ChatMessage::new("user", result())),
                _ => {
                    let mut message = ChatMessage::new(role, content);
                    for call in &tool_calls {
                        append(
                            &mut message.content,
                            "\n",
                            &self.write(&call.name, &dumps(&call.parsed_arguments())),
                        );
                    }
                    spelt.push(message);
                }
            }
            follows_result = is_result;
        }
        if !tools.is_empty() {
            if spelt.first().is_none_or(|first| !matches!(first.role.as_str(), "system" | "developer")) {
                spelt.insert(0, ChatMessage::new("system", ""));
            }
            append(&mut spelt[0].content, "\n\n", &self.instructions(tools));
        }
        spelt
    }

    fn instructions(&self, tools: &[Tool]) -> String {
        let list: String = tools.iter().map(|tool| dumps(&tool.to_json()) + "\n").collect();
        let example = self.write("NAME", "{\"ARGUMENT\": VALUE}");
        format!(
            "You can call these functions:\n<tools>\n{list}</tools>\n\nTo call one, write:\n{example}\n\n\
             Its result will come back in <tool_response> tags. If you need no function, just answer."
        )
    }

    fn write(&self, name: &str, arguments: &str) -> String {
        [&self.open, name, &self.middle, arguments, &self.close].concat()
    }
}

fn append(text: &mut String, separator: &str, more: &str) {
    text.extend([if text.is_empty() { "" } else { separator }, more]);
}

struct Probe<'a> {
    template: &'a ChatTemplate,
    has_string_arguments: bool,
}

impl Probe<'_> {
    fn format(&self) -> Option<CallFormat> {
        let (answered, called) = (self.render(ANSWER, 0)?, self.render("", 1)?);
        let (before_answer, after_answer) =
            answered.split_once(ANSWER).filter(|_| called.contains(DESCRIPTION))?;
        let start = common_prefix(before_answer, &called);
        let (open, rest) = called[start..].split_once(NAMES[0])?;
        let (middle, tail) = split_at_arguments(rest)?;

        // The model writes up to the token that ends its turn.
        let end = self.template.end_tokens.iter().filter_map(|token| tail.find(token)).min();
        let close = end.map(|end| &tail[..end]).or(tail.strip_suffix(after_answer))?.trim_end();
        let between = self.render("", 2).and_then(|twice| {
            let (_, rest) = split_at_arguments(twice.get(start..)?)?;
            let (between, _) = rest.split_once(NAMES[1])?;
            let ends_turn = self.template.end_tokens.iter().any(|token| between.contains(token));
            (!ends_turn && !between.is_empty() && !close.starts_with(between)).then(|| between.to_owned())
        });

        // A name must have an end, and the model cannot be made to repeat it or the question.
        let is_usable = !open.trim().is_empty()
            && middle.starts_with(|letter: char| !letter.is_alphanumeric() && !"_-.:/".contains(letter))
            && [open, middle, close].iter().all(|part| !part.contains("zq_"));
        is_usable.then(|| CallFormat {
            open: open.trim_start().into(),
            middle: middle.into(),
            between,
            close: close.into(),
            has_string_arguments: self.has_string_arguments,
        })
    }

    /// A question, and the assistant's turn with this `content` and so many calls.
    fn render(&self, content: &str, calls: usize) -> Option<String> {
        let parameters =
            json!({"type": "object", "properties": {"zq_key": {"type": "string", "description": ""}}});
        let tool = |name: &str| Tool {
            name: name.into(),
            description: DESCRIPTION.into(),
            parameters: parameters.clone(),
            strict: false,
        };
        let call =
            |name: &&str| ToolCall { id: String::new(), name: (*name).into(), arguments: ARGUMENTS.into() };
        let tool_calls = NAMES[..calls].iter().map(call).collect();
        let turn = ChatMessage { tool_calls, ..ChatMessage::new("assistant", content) };
        let messages = number_calls(&[ChatMessage::new("user", "zq_question"), turn]);
        let mut variables = template_variables(&messages, &NAMES.map(tool), self.has_string_arguments);
        variables.insert("add_generation_prompt".into(), false.into());
        self.template.render(variables, 0).ok()
    }
}

/// What comes before and after the made-up arguments, however they are spaced.
fn split_at_arguments(text: &str) -> Option<(&str, &str)> {
    let start = text[..text.find("\"zq_key\"")?].rfind('{')?;
    let end = start + text[start..].find('}')? + 1;
    let is_verbatim = text[start..end].split_whitespace().collect::<String>() == ARGUMENTS;
    is_verbatim.then(|| (&text[..start], &text[end..]))
}

/// The length of what both texts start with, short of a `<tag>` in which they part.
fn common_prefix(one: &str, other: &str) -> usize {
    let same = one.chars().zip(other.chars()).take_while(|(a, b)| a == b).map(|(a, _)| a.len_utf8()).sum();
    one[..same].rfind('<').filter(|&tag| !one[tag..same].contains('>')).unwrap_or(same)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The format of a template that lists the tools, and writes each turn's calls with `calls`.
    fn format_of(calls: &str) -> Option<CallFormat> {
        let source = format!(
            "{{{{ tools | tojson }}}}{{% for m in messages %}}<|{{{{ m.role }}}}|>{{% if m.tool_calls %}}{calls}\
             {{% else %}}<|text|>{{{{ m.content }}}}{{% endif %}}<|end|>\n{{% endfor %}}"
        );
        CallFormat::of_template(&ChatTemplate::new(Some(&source), "", "", vec!["<|end|>".into()]))
    }

    #[test]
    fn calls_in_tags_are_read_off_the_template() {
        let calls = "{% for c in m.tool_calls %}{{ '\\n<tool_call>\\n' + c.function | tojson + '\\n</tool_call>' }}\
                     {% endfor %}";
        assert_eq!(format_of(calls), Some(CallFormat::generic()));
        assert_eq!(CallFormat::generic().marker(), Some("<tool_call>"));
    }

    #[test]
    fn a_template_may_allow_one_bare_call() {
        let calls = "{% if m.tool_calls | length > 1 %}{{ raise_exception('one only') }}{% endif %}\
                     {{ m.tool_calls[0].function | tojson }}";
        let format = format_of(calls).unwrap();
        assert_eq!(
            (format.write("f", "{}").as_str(), &format.between),
            (r#"{"name": "f", "arguments": {}}"#, &None)
        );
        assert_eq!(format.marker(), None);
    }

    #[test]
    fn a_template_may_want_arguments_as_text() {
        let calls = "<|calls|>{% for c in m.tool_calls %}{{ c.function.name + '<|is|>' + c.function.arguments }};\
                     {% endfor %}";
        let format = format_of(calls).unwrap();
        assert_eq!(
            (format.write("f", "{}").as_str(), format.has_string_arguments),
            ("<|calls|>f<|is|>{};", true)
        );
    }

    #[test]
    fn arguments_that_are_not_json_are_no_format() {
        let calls = "{% for c in m.tool_calls %}<f={{ c.function.name }}>{% for k, v in c.function.arguments | items %}\
                     <p={{ k }}>{{ v }}{% endfor %}{% endfor %}";
        assert_eq!(format_of(calls), None);
        assert_eq!(CallFormat::of_template(&ChatTemplate::new(None, "", "", Vec::new())), None);
    }
}
