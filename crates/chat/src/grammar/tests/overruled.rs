//! A model that wants a number which its schema forbids.

use super::*;

/// The number that a caller gets if the model wants `wish`, in `call` at the `@`. Denied a token, it prefers an exponent to all else.
fn outcome(family: &Family, call: &str, number: &Value, wish: &str) -> String {
    let request = with_tools(json!({"properties": {"n": number}, "required": ["n"]}));
    let ((grammar, format), model) = (family.compile(&request).unwrap(), &family.model);
    let (mut grammar, mut tokens) = (grammar.unwrap(), Vec::new());
    let (before, after) = call.split_once('@').unwrap();
    let (wished, mut ending) = (model.encode_bare(&[before, wish].concat()), model.encode_bare(after));
    let mut given = 0;
    while !ending.is_empty() {
        let own = wished.get(tokens.len()).filter(|_| wished.starts_with(&tokens));
        let (mut allowed, mut token) = (grammar.allowed(256).unwrap(), *own.unwrap_or(&ending[0]));
        if let count @ 1.. = grammar.rule(token, &mut allowed).unwrap() {
            tokens.truncate(tokens.len() - count);
            assert!(tokens.len() >= given, "a token that was settled is taken back");
            continue;
        }
        if !allowed[token as usize] {
            let mut others = b"eE.9876543210".iter().map(|&byte| byte.into()).chain([ending[0]]);
            token = others.find(|&token| allowed[token as usize]).unwrap();
        }
        if own != Some(&token) && token == ending[0] {
            ending.remove(0);
        }
        grammar.advance(token).unwrap();
        tokens.push(token);
        given = given.max(tokens.len() - grammar.unsettled());
    }
    let parts = AnswerReader::new(format).read_whole(model, &tokens);
    let arguments = parts.whole_calls(|_| String::new()).remove(0).arguments;
    assert!(Parameters(&request["tools"][0]["parameters"]).allow(&serde_json::from_str(&arguments).unwrap()));
    let spelt = String::from_utf8(tokens.iter().flat_map(|&it| model.token_spelling(it)).collect()).unwrap();
    let number = &spelt[before.len()..spelt.len() - after.len()];
    assert_eq!(arguments["{\"n\": ".len()..arguments.len() - 1].parse::<f64>(), number.parse());
    number.into()
}

#[test]
fn it_gets_a_valid_one_with_no_exponent_in_every_format() {
    let (integer, share) =
        (json!({"type": "integer"}), json!({"type": "number", "minimum": 0, "maximum": 1}));
    for (family, call) in [
        (qwen3(), "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"n\": @}}\n</tool_call>"),
        (llama3(), r#"{"name": "f", "parameters": {"n": @}}"#),
        (gpt_oss(), r#"<|channel|>commentary to=functions.f<|message|>{"n": @}"#),
        (
            qwen3_coder(),
            "<tool_call>\n<function=f>\n<parameter=n>\n@\n</parameter>\n</function>\n</tool_call>",
        ),
        (glm(), "<tool_call>f\n<arg_key>n</arg_key>\n<arg_value>@</arg_value>\n</tool_call>"),
        (deepseek_v32(), "<invoke f>\n<arg n json>@</arg>\n</invoke>"),
    ] {
        for (number, wish, given) in [
            (&integer, "2.50", "2"),
            (&integer, "2.5e6", "2.5e6"),
            (&integer, "2.5e6x", "2.5e6"),
            (&share, "95", "1"),
            (&json!({"type": "number", "exclusiveMinimum": 0, "maximum": 0.5}), "7", "0.5"),
            (&json!({"type": "integer", "minimum": 1000}), "2", "2009"),
            (&json!({"enum": [2018, 2019]}), "2017", "2019"),
            (&json!({"type": "integer", "multipleOf": 100}), "1918", "1900"),
            (&json!({"type": "integer", "multipleOf": 100}), "1918.", "1900"),
            (&json!({"type": "integer", "multipleOf": 2}), "19185", "19188"),
            (&json!({"type": "integer", "multipleOf": 15}), "20", "15"),
            (&json!({"type": "integer", "multipleOf": 1024}), "2000", "2048"),
            (&json!({"type": "integer", "multipleOf": 1024}), "2000eV", "2048"),
            (&json!({"type": "integer", "multipleOf": 9999, "minimum": 1}), "-5", "9999"),
            (&json!({"type": "integer", "multipleOf": 9999, "minimum": 1}), "20", "9999"),
            (&json!({"type": "integer", "multipleOf": 9999, "minimum": 1}), "1234567890123456789012", "9999"),
            (&json!({"type": "integer", "minimum": 10, "maximum": 99}), "7", "79"),
            (&json!({"type": "integer", "minimum": 0, "maximum": 10}), "85", "8"),
            (&json!({"type": "integer", "minimum": 0, "maximum": 1000}), "1918", "1000"),
            (&json!({"type": "integer", "minimum": 0}), "-5", "9"),
            (&json!({"type": "number", "multipleOf": 0.01}), "2.555", "2.55"),
            (&json!({"type": "number", "maximum": 1e7}), "1500e3", "1500e3"),
            (&json!({"type": "number", "maximum": 1e7}), "1500e3%", "1500e3"),
            (&json!({"type": "number", "maximum": 1e7}), "1500e4", "1500"),
            (&json!({"type": "number", "maximum": 1}), "12345e-100", "12345e-100"),
            (&json!({"type": "integer", "maximum": 10}), "80e-1", "80e-1"),
            (&json!({"type": "integer", "multipleOf": 2}), "1.918e3", "1.918e3"),
            (&json!({"type": "number", "multipleOf": 0.5}), "6.5536e4", "6.5536e4"),
            (&json!({"type": "number", "multipleOf": 0.5}), "1234.50", "1234.50"),
            (&share, "3e-05", "3e-05"),
            (&share, "0.5%", "0.5"),
            (&json!({"type": "number"}), "1.12eV", "1.12"),
            (&json!({"type": "number"}), "5.97x10^24", "5.97"),
            (&json!({"type": "integer", "minimum": 1000}), "2.5", "2009"),
            (&json!({"enum": [25, 7]}), "2.5", "25"),
        ] {
            let got = outcome(&family, call, number, wish);
            assert_eq!(got, given, "{wish} in {call}");
        }
    }
}

#[test]
fn a_drafter_goes_on_from_where_the_answer_went_back_to() {
    let (qwen, items) = (qwen3(), json!({"type": "integer"}));
    let request =
        json!({"response_format": {"type": "json_schema", "schema": {"type": "array", "items": items}}});
    let (mut grammar, tokens) =
        (qwen.compile(&request).unwrap().0.unwrap(), |text| qwen.model.encode_bare(text));
    let mut from_the_start = grammar.for_drafts();
    tokens("[2.55").into_iter().for_each(|token| assert!(!grammar.advance(token).unwrap()));
    assert_eq!(grammar.rule(b','.into(), &mut grammar.clone().allowed(256).unwrap()).unwrap(), 3);
    let mut drafts = grammar.for_drafts();
    for (rest, whole) in [(",3,", "[2,3,"), (",3.5", "[2,3.5"), ("", "[2"), (",1", "[2,1")] {
        let expected = from_the_start.allowed_after(&tokens(whole), 256).unwrap();
        assert_eq!(drafts.allowed_after(&tokens(rest), 256).unwrap(), expected, "{whole}");
    }
}

#[test]
fn a_string_of_digits_is_never_respelt_as_a_number() {
    let either = json!({"anyOf": [{"type": "string", "maxLength": 3}, {"type": "number", "minimum": 1000}]});
    let request = with_tools(json!({"properties": {"n": either}}));
    let in_tags =
        |text| format!("<tool_call>f\n<arg_key>n</arg_key>\n<arg_value>{text}</arg_value>\n</tool_call>");
    assert_eq!(glm().read(&request, &in_tags("1.500")), None);
    assert_eq!(glm().read(&request, &in_tags("15000e-1")), called("", "", &[("f", json!({"n": 1500.0}))]));
    assert_eq!(llama3().read(&request, r#"{"name": "f", "parameters": {"n": "1.500"}}"#), None);
}

#[test]
fn a_rare_spelling_leaves_each_choice_of_a_union_open() {
    let with = |number, key| json!({"type": "object", "properties": {"n": number}, "required": ["n", key]});
    let schema = json!({"anyOf": [with(json!({"multipleOf": 2}), "even"), with(json!({}), "any")]});
    let request = json!({"response_format": {"type": "json_schema", "schema": schema}});
    for (text, is_valid) in [
        (r#"{"n": 1.918e3, "even": 1}"#, true),
        (r#"{"n": 1.918e3, "any": 1}"#, true),
        (r#"{"n": 1.917e3, "even": 1}"#, false),
    ] {
        assert_eq!(qwen3().read(&request, text).is_some(), is_valid, "{text}");
    }
}
