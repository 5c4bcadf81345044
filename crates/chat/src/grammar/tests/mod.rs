//! Each family's markup, from its template to the parts of an answer. The templates here keep only the markup.

mod arguments;
mod call_formats;
mod drafts;
mod key_order;
mod newer_markup;
mod overruled;
mod quotations;
mod spellings;
mod turns;
mod wrappers;

use super::*;
use crate::{AnswerReader, ModelSpec, Parts, export};

const CONTROLS: [&str; 12] = [
    "<|eos|>",
    "<|start|>",
    "<|end|>",
    "<|channel|>",
    "<|message|>",
    "<|constrain|>",
    "<|stray|>",
    "<|calls|>",
    "<|call|>",
    "<|sep|>",
    "<think>",
    "</think>",
];
const FIRST_CONTROL: usize = 256 - CONTROLS.len();

/// A template that writes each of a turn's calls, `f`, with `call`.
fn template(tools: &str, call: &str, generation_prompt: &str) -> String {
    format!(
        "{tools}{{% for m in messages %}}[{{{{ m.role }}}}]{{{{ m.reasoning_content }}}}{{{{ m.content or '' }}}}\
         {{% for c in m.tool_calls %}}{{% set f = c.function %}}{call}{{% endfor %}}<|eos|>{{% endfor %}}\
         {{% if add_generation_prompt %}}[assistant]{generation_prompt}{{% endif %}}"
    )
}

const TOOLS: &str = "{{ tools | tojson if tools }}";
const NO_THOUGHTS: &str = "{% if enable_thinking is false %}<think></think>{% endif %}";

fn qwen3() -> Family {
    Family::new(&template(TOOLS, "{{ '\n<tool_call>\n' + f | tojson + '\n</tool_call>' }}", NO_THOUGHTS))
}

fn llama3() -> Family {
    let call = r#"{{ raise_exception('one only') if not loop.first }}{"name": "{{ f.name }}", "parameters": {{ f.arguments | tojson }}}"#;
    Family::new(&template(TOOLS, call, ""))
}

/// It opens the thoughts itself, lists no tools, and writes calls only for a turn with no content.
fn deepseek_r1() -> Family {
    let call = "{% if m.content is none %}{{ '<|calls|>' if loop.first else '\n' }}<|call|>function<|sep|>\
                {{ f.name + '\n```json\n' + f.arguments + '\n```' }}<|end|>{% endif %}";
    Family::new(&template("{# </think> #}", call, "<think>\n"))
}

fn in_tags(open: &str, argument: &str, close: &str, generation_prompt: &str) -> Family {
    let call = format!(
        "{{{{ {open} }}}}{{% for k, v in f.arguments | items %}}{{% set text = v if v is string else v | tojson %}}\
         {{{{ {argument} }}}}{{% endfor %}}{{{{ {close} }}}}"
    );
    Family::new(&template(TOOLS, &call, generation_prompt))
}

fn qwen3_coder() -> Family {
    let argument = "'<parameter=' + k + '>\n' + text + '\n</parameter>\n'";
    in_tags("'\n<tool_call>\n<function=' + f.name + '>\n'", argument, "'</function>\n</tool_call>'", "")
}

fn glm() -> Family {
    let argument = "'<arg_key>' + k + '</arg_key>\n<arg_value>' + text + '</arg_value>\n'";
    in_tags("'\n<tool_call>' + f.name + '\n'", argument, "'</tool_call>'", NO_THOUGHTS)
}

/// It says of each value whether it is a string.
fn deepseek_v32() -> Family {
    let argument = "'<arg ' + k + (' string>' if v is string else ' json>') + text + '</arg>\n'";
    in_tags("'<invoke ' + f.name + '>\n'", argument, "'</invoke>'", "")
}

fn gpt_oss() -> Family {
    Family::new(
        "{% for m in messages %}{{ raise_exception('not both') if m.thinking and m.content }}{% if m.thinking %}\
         <|channel|>analysis<|message|>{{ m.thinking }}<|end|>{% endif %}\
         {{ '<|start|>assistant<|channel|>final<|message|>' if m.role == 'assistant' and m.content }}\
         {{ m.content }}{% endfor %}<|start|>assistant",
    )
}

struct Family {
    model: Arc<Model>,
    grammars: GrammarCompiler,
    _folder: tempfile::TempDir,
}

/// Thoughts, text, and each call as its name and arguments.
type Read = (String, String, Vec<(String, Value)>);

impl Family {
    fn new(template: &str) -> Family {
        Family::with_controls(template, CONTROLS)
    }

    /// The first of the `controls` ends a turn.
    fn with_controls(template: &str, controls: [&str; CONTROLS.len()]) -> Family {
        let folder = tempfile::tempdir().unwrap();
        export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), folder.path()).unwrap();
        let names = (0..FIRST_CONTROL).map(|byte| format!("<0x{byte:02X}>")).chain(controls.map(Into::into));
        let vocabulary: Value = names.zip(0..256).collect();
        let added = controls.map(|text| {
            json!({
                "id": vocabulary[text], "content": text, "special": true,
                "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
            })
        });
        let bpe = json!({"type": "BPE", "vocab": vocabulary, "merges": [], "byte_fallback": true});
        for (name, content) in [
            ("tokenizer.json", json!({"model": bpe, "added_tokens": added})),
            ("tokenizer_config.json", json!({"chat_template": template})),
            ("generation_config.json", json!({"eos_token_id": FIRST_CONTROL})),
        ] {
            std::fs::write(folder.path().join(name), content.to_string()).unwrap();
        }
        let model = Arc::new(Model::open(&folder.path().to_str().unwrap().parse().unwrap()).unwrap());
        Family { grammars: GrammarCompiler::new(model.clone()), model, _folder: folder }
    }

    fn prompt(&self, request: &Value) -> String {
        let (prompt, _) = chat(request).prompt(&self.model).unwrap();
        String::from_utf8(prompt.iter().flat_map(|&token| self.model.token_spelling(token)).collect())
            .unwrap()
    }

    fn compile(&self, request: &Value) -> Result<(Option<Grammar>, AnswerFormat), GrammarError> {
        let (_, format) = chat(request).prompt(&self.model).unwrap();
        Ok((self.grammars.compile(&chat(request), &format)?, format))
    }

    /// `None` if the grammar does not let the model write `answer` and stop.
    fn read(&self, request: &Value, answer: &str) -> Option<Read> {
        let (grammar, format) = self.compile(request).unwrap();
        let parts = self.read_under(grammar, &format, answer)?;
        let text = answer.replace("<|stray|>", "");
        for size in 1..=text.len() {
            assert_eq!(AnswerReader::new(format.clone()).read_in_chunks(&text, size), parts, "{size}");
        }
        Some(parsed(parts))
    }

    fn read_under(&self, grammar: Option<Grammar>, format: &AnswerFormat, answer: &str) -> Option<Parts> {
        let tokens = self.model.encode_bare(&format!("{answer}<|eos|>"));
        if let Some(mut grammar) = grammar {
            for (place, &token) in tokens.iter().enumerate() {
                let mut allowed = grammar.allowed(256).expect(answer);
                (grammar.rule(token, &mut allowed).expect(answer) == 0 && allowed[token as usize])
                    .then_some(())?;
                if grammar.advance(token).unwrap() {
                    // Only the end token is left.
                    (place + 2 >= tokens.len()).then_some(())?;
                    break;
                }
            }
        }
        Some(AnswerReader::new(format.clone()).read_whole(&self.model, &tokens))
    }

    /// An answer of random `phrases` and letters, as far as the grammar allows each.
    fn babble(&self, request: &Value, phrases: &[&str], seed: u64) -> Read {
        let (Some(mut grammar), format) = self.compile(request).unwrap() else {
            panic!("there is no grammar")
        };
        let (mut tokens, mut planned) = (Vec::new(), Vec::new());
        for step in 0..20_000 {
            let draw = xxhash_rust::xxh3::xxh3_64_with_seed(&u64::to_le_bytes(step), seed) as usize;
            let allowed = grammar.allowed(256).unwrap();
            if planned.is_empty() && draw.is_multiple_of(3) {
                planned = self.model.encode_bare(phrases[draw / 3 % phrases.len()]);
                planned.reverse();
            }
            let token = planned.pop().filter(|&token| allowed[token as usize]).unwrap_or_else(|| {
                planned.clear();
                let choices: Vec<u32> = (0..256).filter(|&token| allowed[token as usize]).collect();
                choices[draw / 3 % choices.len()]
            });
            tokens.push(token);
            if grammar.advance(token).unwrap() {
                return parsed(AnswerReader::new(format).read_whole(&self.model, &tokens));
            }
        }
        panic!("the answer for seed {seed} has no end");
    }
}

fn chat(request: &Value) -> Chat {
    let mut request = request.clone();
    if request["messages"].is_null() {
        request["messages"] = json!([{"role": "user", "content": "Rain?"}]);
    }
    serde_json::from_value(request).unwrap()
}

fn parsed(parts: Parts) -> Read {
    let calls = parts.whole_calls(|_| String::new()).into_iter();
    let calls = calls.map(|call| (call.name, serde_json::from_str(&call.arguments).expect(&call.arguments)));
    (parts.thoughts, parts.text, calls.collect())
}

/// A request with the tools `f`, which has these parameters, and `g`, which has none.
fn with_tools(parameters: Value) -> Value {
    json!({"tools": [{"name": "f", "parameters": parameters, "strict": true}, {"name": "g"}]})
}

fn with_city() -> Value {
    with_tools(json!({"properties": {"city": {"type": "string"}}, "required": ["city"]}))
}

fn with_schema() -> Value {
    json!({"response_format": {"type": "json_schema", "schema": {"type": "array"}}})
}

fn said(thoughts: &str, text: &str) -> Option<Read> {
    Some((thoughts.into(), text.into(), Vec::new()))
}

fn called(thoughts: &str, text: &str, calls: &[(&str, Value)]) -> Option<Read> {
    Some((
        thoughts.into(),
        text.into(),
        calls.iter().map(|(name, it)| ((*name).into(), it.clone())).collect(),
    ))
}

fn oslo() -> (&'static str, Value) {
    ("f", json!({"city": "Oslo"}))
}

#[test]
fn braces_in_strings_and_nested_objects_end_no_call() {
    let arguments = json!({"a": {"b": "é}\"}\\"}});
    let request = with_tools(json!({"properties": {"a": {"type": "object"}}}));
    let answer = format!("<tool_call>\n{{\"name\": \"f\", \"arguments\": {arguments}}}\n</tool_call>");
    assert_eq!(qwen3().read(&request, &answer), called("", "", &[("f", arguments)]));
}

#[test]
fn thoughts_in_tags_come_apart_and_only_at_the_start() {
    let (qwen, plain) = (qwen3(), json!({}));
    assert_eq!(qwen.read(&plain, "<think>\nHm é.\n</think>\n\nYes<|stray|>."), said("Hm é.", "Yes."));
    assert_eq!(qwen.read(&plain, "<think>Hm </thi"), said("Hm </thi", ""));
    assert_eq!(qwen.read(&plain, "<thin ice"), said("", "<thin ice"));
    let tokens = qwen.model.encode_bare("Yes<think>, yes</think>.");
    let reader = AnswerReader::new(qwen.compile(&plain).unwrap().1);
    assert_eq!(Some(parsed(reader.read_whole(&qwen.model, &tokens))), said("", "Yes, yes."));
    assert_eq!(deepseek_r1().read(&plain, "Hm.\n</think>\n\nYes."), said("Hm.", "Yes."));
}

#[test]
fn a_schema_binds_the_answer_and_not_the_thoughts() {
    let (qwen, mut request) = (qwen3(), with_schema());
    assert_eq!(
        qwen.read(&request, "<think>\nHm.\n</think>\n\n[\"</think>\"]"),
        said("Hm.", "[\"</think>\"]")
    );
    assert_eq!(qwen.read(&request, "[]"), said("", "[]"));
    assert_eq!(qwen.read(&request, "<think>Hm.</think>Yes."), None);
    assert_eq!(qwen.read(&request, "<think>[]"), None);
    assert_eq!(deepseek_r1().read(&request, "Hm.</think>[]"), said("Hm.", "[]"));
    request["chat_template_kwargs"] = json!({"enable_thinking": false});
    assert_eq!(qwen.read(&request, "<think>Hm.</think>[]"), None);
}

#[test]
fn text_comes_before_calls_and_a_call_in_thoughts_is_none() {
    let arguments = json!({"city": "é}\"}\\"});
    let call = |name, arguments: &Value| {
        format!("<tool_call>\n{{\"name\": \"{name}\", \"arguments\": {arguments}}}\n</tool_call>")
    };
    let answer = format!(
        "<think>A <tool_call>?</think>a <tool é\n\n{}\n{}",
        call("f", &arguments),
        call("g", &json!({}))
    );
    let (qwen, calls) = (qwen3(), [("f", arguments), ("g", json!({}))]);
    assert_eq!(qwen.read(&with_city(), &answer), called("A <tool_call>?", "a <tool é", &calls));
    assert_eq!(qwen.read(&with_city(), " a \n<tool_"), said("", " a \n<tool_"));
}

#[test]
fn bare_json_is_a_call_only_at_the_start_and_may_have_a_type() {
    let (llama, rest) = (llama3(), r#""name": "f", "parameters": {"city": "Oslo"}}"#);
    for start in ["{", r#"{"type": "function", "#] {
        assert_eq!(llama.read(&with_city(), &format!("{start}{rest}")), called("", "", &[oslo()]));
        assert_eq!(llama.read(&with_city(), &format!(r#"{start}"name": "f", "parameters": {{}}}}"#)), None);
        // A tool that nobody offered is never called. Where words are allowed, these are words.
        let mut forced = with_city();
        forced["tool_choice"] = "required".into();
        for unknown in
            [format!(r#"{start}"name": "h""#), format!("{start}{}", rest.replace("\"f\"", "\"h\""))]
        {
            assert_eq!(llama.read(&with_city(), &unknown), said("", &unknown));
            assert_eq!(llama.read(&forced, &unknown), None);
        }
    }
    assert_eq!(llama.read(&with_city(), &format!("{{{{{rest}")), said("", &format!("{{{{{rest}")));
}

#[test]
fn a_template_that_lists_no_tools_keeps_its_own_calls() {
    let (deepseek, mut request) = (deepseek_r1(), with_city());
    let call = "<|calls|><|call|>function<|sep|>f\n```json\n{\"city\": \"Oslo\"}\n```<|end|>";
    assert_eq!(deepseek.read(&request, &format!("Hm.</think>\n\n{call}")), called("Hm.", "", &[oslo()]));

    let turn =
        json!({"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": oslo().1}}]});
    request["messages"] = json!([turn, {"role": "tool", "content": "Rain."}]);
    let prompt = deepseek.prompt(&request);
    assert!(prompt.contains(r#""name": "g""#) && prompt.contains("<|sep|>NAME\n"), "{prompt}");
    assert!(prompt.ends_with(&format!("[assistant]{call}<|eos|>[tool]Rain.<|eos|>[assistant]<think>\n")));
}

#[test]
fn arguments_in_tags_get_their_types_from_the_schema() {
    let request = with_tools(json!({"required": ["code"], "properties": {
        "code": {"type": "string"}, "count": {"type": "integer"}, "lines": {"type": "array"}, "any": {},
        "note": {"anyOf": [{"type": "string"}, {"type": "null"}]},
    }}));
    let call = |arguments: &[(&str, &str)]| {
        let tags = arguments.iter().map(|(key, value)| format!("<parameter={key}>\n{value}\n</parameter>\n"));
        format!("<tool_call>\n<function=f>\n{}</function>\n</tool_call>", String::from_iter(tags))
    };
    let (coder, code) = (qwen3_coder(), " if a < \"b\":\n\tpass\n");
    let read = |arguments: &[_]| Some(coder.read(&request, &call(arguments))?.2.remove(0).1);
    assert_eq!(
        read(&[
            ("code", code),
            ("count", "7"),
            ("lines", "[\"</parameter>\"]"),
            ("any", "[1]"),
            ("note", "null")
        ]),
        Some(json!({"code": code, "count": 7, "lines": ["</parameter>"], "any": [1], "note": null}))
    );
    assert_eq!(
        read(&[("code", "7"), ("any", "a"), ("note", "7")]),
        Some(json!({"code": "7", "any": "a", "note": "7"}))
    );
    assert_eq!(read(&[("count", "7")]), None);
    assert_eq!(read(&[("code", ""), ("count", "seven")]), None);

    let answer = "\n<think>Hm.</think>\n<tool_call>f\n<arg_key>city</arg_key>\n<arg_value>Oslo</arg_value>\n\
                  </tool_call>\n<tool_call>g\n</tool_call>";
    assert_eq!(glm().read(&with_city(), answer), called("Hm.", "", &[oslo(), ("g", json!({}))]));
    let answer =
        "<invoke f>\n<arg code string>7</arg>\n<arg any string>7</arg>\n<arg note json>null</arg>\n</invoke>";
    let arguments = json!({"code": "7", "any": "7", "note": null});
    assert_eq!(deepseek_v32().read(&request, answer), called("", "", &[("f", arguments)]));
}

#[test]
fn what_tags_cannot_enforce_is_refused_unless_the_tool_is_lax() {
    let coder = qwen3_coder();
    for schema in [json!({"type": "string", "pattern": "(?!a)"}), json!({"type": "array", "not": {}})] {
        let mut request = with_tools(json!({"properties": {"x": schema}}));
        assert!(
            coder.compile(&request).is_err_and(|error| error.problem.contains("cannot be enforced")),
            "{schema}"
        );
        request["tools"][0]["strict"] = false.into();
        assert!(coder.compile(&request).is_ok());
    }
}

#[test]
fn tags_enforce_a_pattern_and_a_reference_to_the_whole_schema() {
    let coder = qwen3_coder();
    for (schema, valid, value, invalid) in [
        (json!({"type": "string", "pattern": "a"}), "bab", json!("bab"), ["b", "", "7"]),
        (json!({"$ref": "#"}), r#"{"x": {}}"#, json!({"x": {}}), [r#"{"x": 1}"#, r#"{"x": {"x": []}}"#, "a"]),
    ] {
        let request = with_tools(json!({"properties": {"x": schema}}));
        let read = |text| {
            let call = format!(
                "<tool_call>\n<function=f>\n<parameter=x>\n{text}\n</parameter>\n</function>\n</tool_call>"
            );
            coder.read(&request, &call)
        };
        assert_eq!(read(valid), called("", "", &[("f", json!({"x": value}))]));
        assert_eq!(invalid.map(read), [None, None, None]);
    }
}

#[test]
fn harmonys_channels_are_thoughts_text_and_calls() {
    let (gpt, thoughts) = (gpt_oss(), "<|channel|>analysis<|message|>Hm.<|end|><|start|>assistant");
    for request in [json!({}), with_city()] {
        assert_eq!(
            gpt.read(&request, &format!("{thoughts}<|channel|>final<|message|>Yes.")),
            said("Hm.", "Yes.")
        );
    }
    assert_eq!(gpt.read(&json!({}), "No header."), said("", "No header."));
    for header in [
        "<|channel|>commentary to=functions.f <|constrain|>json",
        " to=functions.f<|channel|>commentary json",
    ] {
        let preamble = "<|channel|>commentary<|message|>Wait.<|end|><|start|>assistant";
        let answer = format!("{thoughts}{thoughts}{preamble}{header}<|message|>{}", oslo().1);
        assert_eq!(gpt.read(&with_city(), &answer), called("Hm.\n\nHm.", "Wait.", &[oslo()]));
        assert_eq!(gpt.read(&with_city(), &answer.replace(".f", ".h")), None);
    }
    let answer = |text| format!("{thoughts}<|channel|>final <|constrain|>json<|message|>{text}");
    assert_eq!(gpt.read(&with_schema(), &answer("[\"<|end|>\"]")), said("Hm.", "[\"<|end|>\"]"));
    assert_eq!(gpt.read(&with_schema(), &answer("Yes.")), None);
}

#[test]
fn thoughts_come_back_in_under_any_of_their_names() {
    for name in ["reasoning_content", "reasoning", "thinking"] {
        let call = json!({"function": {"name": "g"}});
        let request = json!({"messages": [{"role": "assistant", name: "Hm.", "content": "Wait.", "tool_calls": [call]}]});
        assert!(qwen3().prompt(&request).contains("[assistant]Hm.Wait."));
        let turn =
            "analysis<|message|>Hm.<|end|><|start|>assistant<|channel|>commentary<|message|>Wait.<|end|>";
        assert!(gpt_oss().prompt(&request).contains(turn));
    }
}

#[test]
fn a_turn_that_the_caller_has_begun_goes_on_in_its_thoughts_or_its_answer() {
    let begun = |field: &str, text| json!({"messages": [{"role": "assistant", field: text}], "continue_final_message": true});
    let (deepseek, gpt, answer) = (deepseek_r1(), gpt_oss(), begun("content", "Well,"));
    assert_eq!(deepseek.prompt(&answer), "[assistant]Well,");
    assert_eq!(gpt.prompt(&answer), "<|start|>assistant<|channel|>final<|message|>Well,");
    for family in [deepseek, gpt] {
        assert_eq!(family.read(&answer, "\nyes."), said("", "\nyes."));
    }
    for request in [begun("content", "<think>So"), begun("reasoning_content", "So")] {
        assert_eq!(qwen3().prompt(&request), "[assistant]<think>So");
        assert_eq!(qwen3().read(&request, " yes.</think>Yes."), said(" yes.", "Yes."));
    }
}

#[test]
fn whatever_a_grammar_allows_is_read_as_a_call_that_follows_its_schema() {
    let mut request = with_tools(json!({
        "properties": {
            "city": {"type": "string", "minLength": 2, "maxLength": 30}, "unit": {"$ref": "#/$defs/unit"},
            "days": {"type": "array", "items": {"$ref": "#/$defs/unit"}, "maxItems": 2},
        },
        "required": ["city", "unit"], "$defs": {"unit": {"enum": ["C", "F", null]}},
    }));
    request["tool_choice"] = "required".into();
    let phrases = [
        "<think>",
        "</think>",
        "\n</parameter>",
        "</arg_value>",
        "</arg>",
        "\n",
        "\"",
        "<tool_call>",
        "<|end|><|start|>assistant",
    ];
    for family in [qwen3(), llama3(), deepseek_r1(), qwen3_coder(), glm(), deepseek_v32(), gpt_oss()] {
        for seed in 0..25 {
            let (_, text, calls) = family.babble(&request, &phrases, seed);
            assert!(text.is_empty() && !calls.is_empty(), "{text}");
            for (_, arguments) in calls.iter().filter(|(name, _)| name == "f") {
                let days = arguments["days"].as_array().into_iter().flatten();
                let mut units = days.chain([arguments.get("unit").unwrap()]);
                assert!(units.all(|unit| unit == "C" || unit == "F" || unit.is_null()), "{arguments}");
                assert!(
                    (2..=30).contains(&arguments["city"].as_str().unwrap().chars().count()),
                    "{arguments}"
                );
            }
        }
    }
}

#[test]
fn an_argument_of_any_type_keeps_all_its_digits() {
    let (family, request) = (qwen3_coder(), with_tools(json!({"properties": {"any": {}}})));
    let (_, format) = family.compile(&request).unwrap();
    let value = "[94001118992231974228490,1e999]";
    let call = format!(
        "<tool_call>\n<function=f>\n<parameter=any>\n{value}\n</parameter>\n</function>\n</tool_call>"
    );
    let parts = AnswerReader::new(format).read_whole(&family.model, &family.model.encode_bare(&call));
    assert_eq!(parts.whole_calls(|_| String::new())[0].arguments, format!("{{\"any\": {value}}}"));
}
