//! A grammar allows each usual spelling of a valid value, and the reader gives that value back. `tests/spellings.py` draws the cases.

use super::*;
use crate::chat::parameter::ValueKind;

const CASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/grammar/tests/spellings.jsonl");

/// Python holds 1 and 1.0 equal.
fn in_floats(value: &Value) -> Value {
    match value {
        Value::Number(number) => number.as_f64().into(),
        Value::Array(items) => items.iter().map(in_floats).collect(),
        Value::Object(members) => members.iter().map(|(key, member)| (key, in_floats(member))).collect(),
        _ => value.clone(),
    }
}

/// As Qwen3-Coder's own template does, it writes `None`, `True` and `False`.
fn pythonic() -> Family {
    let text = "('None' if v is none else 'True' if v is true else 'False' if v is false else text)";
    let argument = format!("'<parameter=' + k + '>\n' + {text} + '\n</parameter>\n'");
    in_tags("'\n<tool_call>\n<function=' + f.name + '>\n'", &argument, "'</function>\n</tool_call>'", "")
}

/// `write` takes a key, its text, and whether that is a string.
fn each_tag(case: &Value, write: impl Fn(&str, &str, bool) -> String) -> Option<String> {
    let tag = |tag: &Value| write(tag[0].as_str().unwrap(), tag[1].as_str().unwrap(), tag[2] == true);
    Some(case["tags"].as_array()?.iter().map(tag).collect())
}

fn as_format(schema: &Value) -> Value {
    json!({"response_format": {"type": "json_schema", "schema": schema}})
}

fn as_tool(strict: bool) -> impl Fn(&Value) -> Value {
    move |schema| json!({"tools": [{"name": "f", "parameters": schema, "strict": strict}]})
}

fn check(family: Family, request: impl Fn(&Value) -> Value, write: impl Fn(&Value) -> Option<String>) {
    let cases = std::fs::read_to_string(std::env::var("SPELLINGS").unwrap_or(CASES.into())).unwrap();
    let (mut counts, mut faults) = ([0, 0], Vec::new());
    for line in cases.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        let schema = &line["schema"];
        let (grammar, format) = match family.compile(&request(schema)) {
            // Only a tool that is not strict may count its optional keys.
            Err(error) if error.problem.contains("min/maxProperties only") => continue,
            compiled => compiled.unwrap_or_else(|error| panic!("{error}: {schema}")),
        };
        for case in line["values"].as_array().unwrap() {
            let Some(answer) = write(case) else { continue };
            let got = family.read_under(grammar.clone(), &format, &answer).map(parsed);
            let got = got.map(|(_, text, mut calls)| {
                in_floats(&calls.pop().map_or_else(|| serde_json::from_str(&text).unwrap(), |call| call.1))
            });
            let expected = (case["is_valid"] == true).then(|| in_floats(&case["value"]));
            counts[usize::from(expected.is_some())] += 1;
            // Beside a string that may begin with a bracket, what a bare list holds is left to the validator.
            let is_bare = format.calls.iter().flat_map(|calls| &calls.tags).any(|tags| !tags.mark_strings());
            let is_left = |(key, value): (&String, &Value)| {
                (value.is_array() || value.is_object() || value == "[1]" || value == "{a}")
                    && Parameters(schema).kind(key) == ValueKind::Either
            };
            let is_excused =
                expected.is_none() && is_bare && case["value"].as_object().unwrap().iter().any(is_left);
            if got != expected && !is_excused {
                faults.push(format!("{answer:?} gave {} under {schema}", json!(got)));
            }
        }
    }
    faults.sort_by_key(String::len);
    assert!(faults.is_empty(), "{} faults:\n{}", faults.len(), faults[..faults.len().min(5)].join("\n"));
    assert!(counts.iter().all(|&count| count > 100), "{counts:?}");
}

#[test]
fn in_a_json_answer() {
    check(qwen3(), as_format, |case| case["json"].as_str().map(Into::into));
}

#[test]
fn in_a_call_as_json() {
    check(llama3(), as_tool(false), |case| {
        Some(format!(r#"{{"name": "f", "parameters": {}}}"#, case["json"].as_str()?))
    });
}

#[test]
fn in_harmony() {
    check(gpt_oss(), as_tool(true), |case| {
        Some(format!("<|channel|>commentary to=functions.f<|message|>{}", case["json"].as_str()?))
    });
}

#[test]
fn in_tags_with_python_s_words() {
    check(pythonic(), as_tool(true), |case| {
        let tags = each_tag(case, |key, text, is_string| {
            let words = [("null", "None"), ("true", "True"), ("false", "False")];
            let text = words.iter().find(|word| word.0 == text && !is_string).map_or(text, |word| word.1);
            format!("<parameter={key}>\n{text}\n</parameter>\n")
        });
        Some(format!("<tool_call>\n<function=f>\n{}</function>\n</tool_call>", tags?))
    });
}

#[test]
fn in_glm_s_tags() {
    check(glm(), as_tool(false), |case| {
        let tags = each_tag(case, |key, text, _| {
            format!("<arg_key>{key}</arg_key>\n<arg_value>{text}</arg_value>\n")
        });
        Some(format!("<tool_call>f\n{}</tool_call>", tags?))
    });
}

#[test]
fn in_tags_that_mark_strings() {
    check(deepseek_v32(), as_tool(false), |case| {
        let mark = |is_string| if is_string { "string" } else { "json" };
        let tags =
            each_tag(case, |key, text, is_string| format!("<arg {key} {}>{text}</arg>\n", mark(is_string)));
        Some(format!("<invoke f>\n{}</invoke>", tags?))
    });
}

#[test]
fn at_the_edges_of_bounds_and_formats() {
    let qwen = qwen3();
    let string = |format| json!({"type": "string", "format": format, "minLength": 1, "maxLength": 2083});
    for (schema, right, wrong) in [
        (
            json!({"exclusiveMinimum": 0, "maximum": 0.5}),
            "0.50 5e-1 25e-6 1e-300",
            "0 0.0 -0 0.51 5.1e-1 1e-999",
        ),
        (json!({"minimum": 0}), "0 -0.0 2.5e-05 6.02e23 12345E2", "-1e-7 -1"),
        (json!({"exclusiveMinimum": 1, "maximum": 1.5, "multipleOf": 0.25}), "1.25 1.50", "1 1.0 1.3 1.75"),
        (json!({"multipleOf": 0.01}), "19.99 19.990 1e-2 1.999e1", "19.999 1e-3"),
        (json!({"type": "integer"}), "5 5.0 2.5e6 1e+16 -0.0", "5.5 2.55e1 1e-1"),
        (
            string("date"),
            r#""2024-02-29" "2000-02-29""#,
            r#""2023-02-29" "1900-02-29" "2024-04-31" "0000-01-01""#,
        ),
        (string("date-time"), r#""2024-12-31T23:59:59.5\u002B01:00""#, r#""2023-02-29T00:00:00Z""#),
        (string("duration"), r#""PT1H30S" "P1Y2D" "P3W""#, r#""P" "PT" "P1H""#),
        (
            string("ipv6"),
            r#""::ffff:1.2.3.4" "::" "1::" "1:2:3:4:5:6:7:8" "1:2::7:8""#,
            r#""1:2" "1::2::3" "1:2:3:4::5:6:7:8""#,
        ),
        (
            string("uri"),
            r#""https:\/\/a.org\/b?c=1\u0026d#e" "mailto:a@b.c" "http://[::1]:80""#,
            r#""a.org" "http://a/%z""#,
        ),
        (json!({"pattern": r"^\p{L}+$", "maxLength": 50}), r#""Z\u00fcrich" "東\u4eac""#, r#""a1" "\u00d7""#),
        (string("hostname"), r#""a-b.example.org""#, r#""a..b" "-a""#),
        (string("email"), r#""a.b+c@d-e.org""#, r#""a..b@c" "a""#),
        (
            json!({"anyOf": [{"type": "string", "pattern": "^aa$", "maxLength": 1}, {"required": ["a", "b"], "type": "object"}]}),
            r#"{"b":1,"a":2}"#,
            r#""aa""#,
        ),
    ] {
        for (texts, is_right) in [(right, true), (wrong, false)] {
            for text in texts.split(' ') {
                assert_eq!(qwen.read(&as_format(&schema), text).is_some(), is_right, "{text} under {schema}");
            }
        }
    }
}

#[test]
fn a_list_in_tags_may_quote_the_closing_tag_under_any_key() {
    let list = json!({"anyOf": [{"const": "all"}, {"type": "array"}]});
    let request = as_tool(true)(&json!({"properties": {"a": list}, "additionalProperties": list}));
    for key in ["a", "b"] {
        let value = json!(["x</arg_value>y"]);
        let call =
            format!("<tool_call>f\n<arg_key>{key}</arg_key>\n<arg_value>{value}</arg_value>\n</tool_call>");
        assert_eq!(glm().read(&request, &call), called("", "", &[("f", json!({key: value}))]));
    }
}

#[test]
fn blank_space_has_an_end_and_so_have_early_keys_once_the_model_was_overruled() {
    let (qwen, request) = (qwen3(), as_format(&json!({"required": ["a"]})));
    for (filler, most) in [("\n", 2), (" ", 32), ("\"b\":1,", 4)] {
        let is_allowed = |count| {
            let (mut grammar, format) =
                qwen.compile(&request).map(|(it, format)| (it.unwrap(), format)).unwrap();
            grammar.rule(b'x'.into(), &mut grammar.clone().allowed(256).unwrap()).unwrap();
            qwen.read_under(Some(grammar), &format, &format!(" {{{}\"a\":1}}", filler.repeat(count)))
                .is_some()
        };
        assert!(is_allowed(most) && !is_allowed(most + 1), "{filler:?}");
    }
}

#[test]
fn any_number_of_keys_may_come_before_a_required_one() {
    let schema = json!({"required": ["key"], "properties": {"key": {"type": "null"}}, "additionalProperties": {"type": "integer"}});
    let keys = Vec::from_iter((0..40).map(|index| format!("key-{index}")));
    let value =
        Value::from_iter(keys.iter().map(|key| (key.as_str(), json!(1))).chain([("key", Value::Null)]));
    let in_tags = String::from_iter(
        value
            .as_object()
            .unwrap()
            .iter()
            .map(|(key, it)| format!("<arg_key>{key}</arg_key>\n<arg_value>{it}</arg_value>\n")),
    );
    for (family, call) in [
        (llama3(), format!(r#"{{"name": "f", "parameters": {value:#}}}"#)),
        (glm(), format!("<tool_call>f\n{in_tags}</tool_call>")),
    ] {
        let read = |call: &str| {
            let (grammar, format) = family.compile(&as_tool(true)(&schema)).unwrap();
            family.read_under(grammar, &format, call).map(parsed)
        };
        assert_eq!(read(&call), called("", "", &[("f", value.clone())]));
        assert_eq!(read(&call.replace("key-39", "key")), None);
        assert_eq!(read(&call.replace("null", "1")), None);
    }
}

#[test]
fn a_keyword_that_cannot_be_enforced_leaves_the_others_in_force() {
    let llama = llama3();
    for other in [
        json!({"type": "string", "pattern": r"^(?!\.)[a-z.]+$"}),
        json!({"type": "integer", "maximum": i64::MAX}),
        json!({"multipleOf": 0.123456789}),
        json!({"$ref": "http://example.invalid/schema"}),
        json!({"type": "dict", "required": true}),
    ] {
        let modes = json!({"modes": {"$anchor": "mode", "enum": ["read", "write"]}});
        let request = as_tool(false)(
            &json!({"properties": {"mode": {"$ref": "#mode"}, "other": other}, "$defs": modes}),
        );
        let call =
            |mode| llama.read(&request, &format!(r#"{{"name": "f", "parameters": {{"mode": "{mode}"}}}}"#));
        assert!(call("read").is_some() && call("erase").is_none(), "{other}");
    }
}

#[test]
fn a_list_as_python_writes_it_has_python_s_escapes() {
    let argument = "'<parameter=' + k + '>\n' + v | string + '\n</parameter>\n'";
    let family =
        in_tags("'<tool_call>\n<function=' + f.name + '>\n'", argument, "'</function>\n</tool_call>'", "");
    // Python's `repr` of the value.
    let (value, written) = (
        json!(["\x1b[0m\u{a0}", "it's\0", "\\x41\u{e0001}"]),
        r#"['\x1b[0m\xa0', "it's\x00", '\\x41\U000e0001']"#,
    );
    let call = format!(
        "<tool_call>\n<function=f>\n<parameter=a>\n{written}\n</parameter>\n</function>\n</tool_call>"
    );
    for (items, is_valid) in [
        (json!({"type": "string"}), true),
        (json!({"maxLength": 5}), true),
        (json!({"enum": value}), true),
        (json!({"maxLength": 4}), false),
        (json!({"pattern": "^[^\\x1b]*$"}), false),
    ] {
        let request = as_tool(true)(&json!({"properties": {"a": {"type": "array", "items": items}}}));
        assert_eq!(
            family.read(&request, &call),
            called("", "", &[("f", json!({"a": value}))]).filter(|_| is_valid),
            "{items}"
        );
    }
}

#[test]
fn no_other_letter_passes_for_a_delete() {
    for schema in [json!({"const": "a\x7F"}), json!({"pattern": "^a[\x7F]$", "maxLength": 2})] {
        let is_allowed = |text| qwen3().read(&as_format(&schema), text).is_some();
        assert_eq!(
            ["\"a\x7F\"", r#""a\u007f""#, "\"a\u{FDD0}\""].map(is_allowed),
            [true, true, false],
            "{schema}"
        );
    }
}

#[test]
fn a_closing_tag_in_the_middle_of_a_line_is_part_of_a_string() {
    let read = |schema: Value, value: &str| {
        let call = format!("<tool_call>\n<function=f>\n<parameter=a>\n{value}</function>\n</tool_call>");
        Some(qwen3_coder().read(&as_tool(true)(&json!({"properties": {"a": schema}})), &call)?.2.remove(0).1)
    };
    let text = "end = '</parameter>' or </parameter>.";
    for schema in [json!({"type": "string"}), json!({})] {
        for close in ["\n</parameter>\n", "</parameter>\n"] {
            assert_eq!(read(schema.clone(), &format!("{text}{close}")), Some(json!({"a": text})));
        }
        assert_eq!(read(schema, "a</parameter>"), None);
    }
    assert_eq!(
        read(json!({"type": "string", "pattern": "^[^>]*$"}), &format!("{text}\n</parameter>\n")),
        None
    );
}
