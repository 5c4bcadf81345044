//! Learns how a model writes tool calls.
//!
//! Every family has its own way, and its chat template is the only record of it that ships with a checkpoint. So we
//! have the template write out made-up calls, and read off what it puts around their names and arguments.

use super::call_format::{ArgumentTags, Nesting, Support};
use super::message::CallShape;
use super::{
    CallFormat, ChatMessage, ChatTemplate, ThoughtFormat, Tool, ToolCall, number_calls, template_variables,
};
use serde_json::json;

/// The made-up calls. No template has these words in it.
const NAMES: [&str; 2] = ["zq_first", "zq_second"];
const DESCRIPTION: &str = "zq_description";
const ARGUMENTS: &str = r#"{"zq_key":"zq_value"}"#;
const TWO_ARGUMENTS: &str = r#"{"zq_key":"zq_value","zq_count":7315}"#;
const LIST: &str = r#"{"zq_key":["zq_value"]}"#;
const NESTED: &str = r#"{"zq_key":[{"zq_count":7315}]}"#;
const WORDS: &str = r#"{"zq_null":null,"zq_true":true,"zq_false":false}"#;
/// A string that XML would have to escape.
const MARKUP: &str = "zq_<&\nzq_";
const ANSWER: &str = "Zq_Z";
/// Real templates write a few kilobytes for them. What is read off is searched for at each token of an answer.
const LONGEST_TEXT: usize = 64 << 10;

/// `None` unless the template writes a call as a name, and then JSON, a pair of tags for each argument, or a [`Nesting`].
pub(super) fn call_format(template: &ChatTemplate) -> Option<CallFormat> {
    let ends_name =
        |text: &&str| text.starts_with(|letter: char| !letter.is_alphanumeric() && !"_-.:/".contains(letter));
    let has_name_ends = |format: &CallFormat| format.name_ends().iter().all(ends_name);
    probes(template).find_map(|probe| {
        let with_json = probe.format(ARGUMENTS, split_at_arguments).filter(has_name_ends);
        with_json
            .or_else(|| probe.format_with_tags().filter(has_name_ends))
            .or_else(|| probe.format_with_nesting().filter(has_name_ends))
    })
}

/// The format for a model whose own could not be learnt.
pub(super) fn taught_format(template: &ChatTemplate) -> CallFormat {
    let generic = CallFormat::generic();
    let own_marker = probes(template).find_map(|probe| probe.marker());
    let call = probes(template)
        .filter_map(|probe| probe.render("", &[ARGUMENTS]))
        .find(|it| it.contains("zq_value"));
    let is_pythonic = call.is_some_and(|call| call.contains("zq_first(zq_key="));
    CallFormat { own_marker: own_marker.filter(|own| generic.marker() != Some(own)), is_pythonic, ..generic }
}

fn probes(template: &ChatTemplate) -> impl Iterator<Item = Probe<'_>> {
    let plain = [(false, false), (true, false), (false, true), (true, true)].map(
        |(has_string_arguments, has_null_content)| CallShape {
            has_string_arguments,
            has_null_content,
            has_named_ids: false,
        },
    );
    let named = CallShape { has_named_ids: true, ..CallShape::default() };
    plain.into_iter().chain([named]).map(move |shape| Probe { template, shape })
}

struct Probe<'a> {
    template: &'a ChatTemplate,
    shape: CallShape,
}

impl Probe<'_> {
    /// `split` parts the text after a name into what comes before and after these `arguments`.
    fn format(&self, arguments: &str, split: impl Fn(&str) -> Option<(&str, &str)>) -> Option<CallFormat> {
        let (answered, called) = (self.render(ANSWER, &[])?, self.render("", &[arguments])?);
        let (before_answer, after_answer) = answered.split_once(ANSWER)?;
        let start = common_prefix(before_answer, &called);
        let (open, rest) = called[start..].split_once(NAMES[0])?;
        let (middle, tail) = split(rest)?;
        let (open, after_number) = (self.after_thoughts(open), middle.strip_prefix(":0"));
        let after_number = after_number.filter(|_| self.shape.has_named_ids);

        let twice = self.render("", &[arguments; 2]);
        let around_second = twice
            .as_ref()
            .and_then(|twice| split(twice.get(start..)?.split_once(NAMES[0])?.1)?.1.split_once(NAMES[1]));

        // The model writes up to the token that ends its turn. DeepSeek R1's template has that only after a second call.
        let close_of =
            |tail| self.turn_ends(tail).min().map(|end| &tail[..end]).or(tail.strip_suffix(after_answer));
        let close = close_of(tail).or_else(|| close_of(split(around_second?.1)?.1))?.trim_end();
        let between = around_second.map(|(between, _)| between).filter(|between| {
            self.turn_ends(between).next().is_none() && !between.is_empty() && !close.starts_with(between)
        });

        // The model cannot be made to repeat a name or the question. Some templates take an
        // empty content for a turn of its own.
        let is_usable = !open.trim().is_empty()
            && [open, middle, close].iter().all(|part| !part.contains("zq_"))
            && self.turn_ends(tail).count() <= self.turn_ends(after_answer).count().max(1);
        let support = if called.contains(DESCRIPTION) { Support::Full } else { Support::History };
        is_usable.then(|| CallFormat {
            open: open.trim_start().into(),
            is_numbered: after_number.is_some(),
            middle: without_id(after_number.unwrap_or(middle)).into(),
            may_have_id: without_id(close) != close,
            tags: None,
            nesting: None,
            between: between.map(|it| without_id(it).into()),
            close: without_id(close).into(),
            support: support(self.shape),
            own_marker: None,
            is_pythonic: false,
        })
    }

    /// Compares a call that has a string and a number with a call that has no arguments.
    fn format_with_tags(&self) -> Option<CallFormat> {
        let (bare, full) = (self.render("", &["{}"])?, self.render("", &[TWO_ARGUMENTS])?);
        let (bare, full) = (bare.rsplit_once(NAMES[0])?.1, full.rsplit_once(NAMES[0])?.1);
        let (middle, tail) = bare.split_at(common_prefix(bare, full));
        let (open, rest) = full[middle.len()..].split_once("zq_key")?;
        let (before_string, rest) = rest.split_once("zq_value")?;
        let (between, rest) = rest.split_once("zq_count")?;
        let (before_json, rest) = rest.split_once("7315")?;
        // DeepSeek writes a blank line in the place of no arguments.
        let ends_alike = |rest: &str| rest == tail || tail.strip_prefix('\n') == Some(rest);
        let close =
            between.strip_suffix(open).filter(|&close| rest.strip_prefix(close).is_some_and(ends_alike))?;

        let value = format!("zq_value{close}");
        let format =
            self.format(ARGUMENTS, |rest| Some((rest.get(..middle.len())?, rest.split_once(&value)?.1)))?;
        // A value must end with a tag, and with a letter that JSON does not have outside its strings.
        let is_usable = close.trim_start_matches('\n').starts_with('<')
            && [open, before_string, before_json, &format.close].iter().all(|part| !part.is_empty());
        let with_words = self.render("", &[WORDS]).unwrap_or_default();
        let own_words = ArgumentTags::JSON_WORDS.map(|word| {
            let after_key = with_words.split_once(&format!("zq_{word}{before_json}"));
            let own = after_key.and_then(|(_, rest)| Some(rest.split_once(close)?.0));
            own.filter(|own| !own.is_empty() && own.chars().all(char::is_alphabetic)).unwrap_or(word).into()
        });
        let has_python_lists = before_string == before_json
            && self.render("", &[LIST]).is_some_and(|it| it.contains("['zq_value']"));
        let wrapper = self.wrapper(before_string, close);
        let [open, before_string, before_json, close] =
            [open, before_string, before_json, close].map(Into::into);
        is_usable.then_some(CallFormat {
            tags: Some(ArgumentTags {
                open,
                before_string,
                before_json,
                close,
                own_words,
                has_python_lists,
                wrapper,
            }),
            ..format
        })
    }

    /// Reads the mark off a call with one string, and makes sure that a list of objects is written as we then expect.
    fn format_with_nesting(&self) -> Option<CallFormat> {
        let called = self.render("", &[ARGUMENTS])?;
        let (before, after) = called.split_once("zq_value")?;
        let (nesting, flat, nested) = if let Some((mark, _)) = after.split_once("</zq_key>") {
            let element = |name: &str, value: &str| format!("{mark}<{name}>{value}{mark}</{name}>");
            let item = element(Nesting::ITEM, &element("zq_count", "7315"));
            (Nesting::Elements(mark.into()), element("zq_key", "zq_value"), element("zq_key", &item))
        } else {
            let (_, mark) = before.rsplit_once("{zq_key:").filter(|(_, mark)| mark.starts_with('<'))?;
            let flat = format!("{{zq_key:{mark}zq_value{mark}}}");
            (Nesting::Quoted(mark.into()), flat, "{zq_key:[{zq_count:7315}]}".into())
        };
        let is_usable = !nesting.mark().trim().is_empty() && self.render("", &[NESTED])?.contains(&nested);
        let format = self.format(ARGUMENTS, |text| text.split_once(&flat)).filter(|_| is_usable)?;
        Some(CallFormat { nesting: Some(nesting), ..format })
    }

    /// What the template puts around a string with markup in it, within these tags.
    fn wrapper(&self, before: &str, close: &str) -> Option<[String; 2]> {
        let called = self.render("", &[&json!({"zq_key": MARKUP}).to_string()])?;
        let (_, value) = called.rsplit_once(&format!("zq_key{before}"))?;
        let (start, end) = value.split_once(close)?.0.split_once(MARKUP)?;
        (start.starts_with('<') && !end.is_empty()).then(|| [start.into(), end.into()])
    }

    /// The tag or the fence with which a call begins, and which an answer does not have.
    fn marker(&self) -> Option<String> {
        let called = self.render("", &[ARGUMENTS])?;
        let (before_value, answered) = (called.split_once("zq_value")?.0, self.render(ANSWER, &[])?);
        let start = common_prefix(answered.split_once(ANSWER)?.0, before_value);
        let open = self.after_thoughts(&before_value[start..]).trim_start();
        let (_, end) =
            [("<", '>'), ("[", ']'), ("```tool", '\n')].into_iter().find(|(it, _)| open.starts_with(it))?;
        let marker = open.split_inclusive(end).next()?.split("zq_").next()?.trim_end();
        // Instructions before the question may name the marker, as OLMo 3's do.
        let answered = answered.rsplit("zq_question").next()?;
        // A bare bracket begins ordinary text too.
        let is_telling =
            marker.contains(char::is_alphabetic) && !marker.contains('{') && !answered.contains(marker);
        is_telling.then(|| marker.into())
    }

    fn after_thoughts<'t>(&self, text: &'t str) -> &'t str {
        match ThoughtFormat::of_template(self.template) {
            ThoughtFormat::Tags(tags) => text.rsplit(tags.close()).next().unwrap_or(text),
            _ => text,
        }
    }

    /// Where `text` has tokens that end a turn.
    fn turn_ends(&self, text: &str) -> impl Iterator<Item = usize> {
        self.template.end_tokens.iter().flat_map(move |token| text.match_indices(token).map(|(at, _)| at))
    }

    /// A question, and the assistant's turn with this `content` and a call for each of these `arguments`.
    fn render(&self, content: &str, arguments: &[&str]) -> Option<String> {
        let parameters =
            json!({"type": "object", "properties": {"zq_key": {"type": "string", "description": ""}}});
        let tool = |name: &str| Tool {
            name: name.into(),
            description: DESCRIPTION.into(),
            parameters: parameters.clone(),
            strict: false,
        };
        let call = |(name, &arguments): (&str, &&str)| ToolCall {
            id: String::new(),
            name: name.into(),
            arguments: arguments.into(),
        };
        let tool_calls = NAMES.into_iter().zip(arguments).map(call).collect();
        let turn = ChatMessage { tool_calls, ..ChatMessage::new("assistant", content) };
        let messages = number_calls(&[ChatMessage::new("user", "zq_question"), turn]);
        let mut variables = template_variables(&messages, &NAMES.map(tool), self.shape);
        variables.insert("add_generation_prompt".into(), false.into());
        self.template.render(variables, self.shape, 0).ok().filter(|text| text.len() <= LONGEST_TEXT)
    }
}

/// What follows the id with which `text` begins, if it does. The ids are ours, so no model knows them.
fn without_id(text: &str) -> &str {
    let after_key = text.strip_prefix(r#", "id": "call0"#).and_then(|rest| Some(rest.split_once('"')?.1));
    let after_tag = text.strip_prefix("[CALL_ID]call0").map(|rest| rest.trim_start_matches(char::is_numeric));
    after_key.or(after_tag).unwrap_or(text)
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
        call_format(&ChatTemplate::new(Some(&source), "", "", vec!["<|end|>".into()]))
    }

    #[test]
    fn calls_in_tags_are_read_off_the_template() {
        let calls = "{% for c in m.tool_calls %}{{ '\\n<tool_call>\\n' + c.function | tojson + '\\n</tool_call>' }}\
                     {% endfor %}";
        let support = Support::Full(CallShape::default());
        assert_eq!(format_of(calls), Some(CallFormat { support, ..CallFormat::generic() }));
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
            (format.write("f", "{}").as_str(), format.support),
            (
                "<|calls|>f<|is|>{};",
                Support::Full(CallShape { has_string_arguments: true, ..CallShape::default() })
            )
        );
    }

    #[test]
    fn a_template_may_end_the_turn_only_after_a_second_call() {
        let source = "{% for m in messages %}{% for c in m.tool_calls %}<c>{{ c.function.name }} \
                      {{ c.function.arguments | tojson }}</c>{{ '.<|end|>' if not loop.first }}\
                      {% else %}{{ m.content }}<|end|>{% endfor %}{% endfor %}";
        let format = call_format(&ChatTemplate::new(Some(source), "", "", vec!["<|end|>".into()])).unwrap();
        assert_eq!(
            (format.write("f", "{}").as_str(), format.between.as_deref()),
            ("<c>f {}</c>.", Some("</c><c>"))
        );
    }

    #[test]
    fn arguments_whose_values_have_no_end_are_no_format() {
        let calls = "{% for c in m.tool_calls %}<f={{ c.function.name }}>{% for k, v in c.function.arguments | items %}\
                     <p={{ k }}>{{ v }}{% endfor %}{% endfor %}";
        assert_eq!(format_of(calls), None);
        assert_eq!(call_format(&ChatTemplate::new(None, "", "", Vec::new())), None);
    }
}
