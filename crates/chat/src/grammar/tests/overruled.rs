//! A model that wants a number which its schema forbids.

use super::*;

/// The number that a caller gets if the model wants `wish`, in `call` at the `@`. Denied a token, it prefers an exponent to all else.
fn outcome(family: &Family, call: &str, number: &Value, wish: &str) -> String {
    let request = with_tools(json!({"properties": {"n": number}, "required": ["n"]}));
    let ((grammar, format), model) = (family.compile(&request).unwrap(), &family.model);
    let (mut grammar, mut reader, mut parts) =
        (grammar.unwrap(), AnswerReader::new(format), Parts::default());
    let (before, after) = call.split_once('@').unwrap();
    let (wished, mut ending) = (model.encode_bare(&[before, wish].concat()), model.encode_bare(after));
    let mut wished = wished.into_iter();
    while !ending.is_empty() {
        let (mut allowed, mut token) = (grammar.allowed(256).unwrap(), wished.next().unwrap_or(ending[0]));
        if !allowed[token as usize] {
            if let Some(amendment) = grammar.overrule(token, &mut allowed).unwrap() {
                grammar.amend(&amendment).unwrap();
                reader.amend(&amendment);
            }
            let mut others = b"eE.9876543210".iter().map(|&byte| byte.into()).chain([ending[0]]);
            token = others.find(|&token| allowed[token as usize]).unwrap();
            wished.by_ref().for_each(drop);
        }
        if wished.len() == 0 && token == ending[0] {
            ending.remove(0);
        }
        grammar.advance(token).unwrap();
        parts.append(reader.push(model, token));
    }
    parts.append(reader.finish());
    let arguments = parts.whole_calls(|_| String::new()).remove(0).arguments;
    assert!(Parameters(&request["tools"][0]["parameters"]).allow(&serde_json::from_str(&arguments).unwrap()));
    arguments["{\"n\": ".len()..arguments.len() - 1].into()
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
            (&integer, "2.50", "2.0"),
            (&integer, "2.5e6", "2.5e6"),
            (&integer, "2.5e6x", "2.5e6"),
            (&share, "95", "1"),
            (&json!({"type": "number", "exclusiveMinimum": 0, "maximum": 0.5}), "7", "0.1"),
            (&json!({"type": "integer", "minimum": 1000}), "2", "2000"),
            (&json!({"enum": [2018, 2019]}), "2017", "2019"),
            (&json!({"type": "integer", "multipleOf": 100}), "1918", "191800"),
            (&json!({"type": "integer", "multipleOf": 100}), "1918.", "191800"),
            (&share, "3e-05", "3e-05"),
            (&share, "0.5%", "0.5"),
            (&json!({"type": "number"}), "1.12eV", "1.12"),
            (&json!({"type": "number"}), "5.97x10^24", "5.97"),
            (&json!({"type": "integer", "minimum": 1000}), "2.5", "2000"),
            (&json!({"enum": [25, 7]}), "2.5", "25"),
        ] {
            let got = outcome(&family, call, number, wish);
            assert_eq!(got.parse::<f64>(), given.parse(), "{call}");
            assert!(given.contains('e') || !got.contains(['e', 'E']), "{got} in {call}");
        }
    }
}

#[test]
fn a_drafter_follows_an_amended_number_and_can_go_back_into_it() {
    let (qwen, items) = (qwen3(), json!({"type": "integer"}));
    let request =
        json!({"response_format": {"type": "json_schema", "schema": {"type": "array", "items": items}}});
    let grammar = qwen.compile(&request).unwrap().0.unwrap();
    let (mut drafts, tokens) = (grammar.for_drafts(), |text| qwen.model.encode_bare(text));
    for (answer, valid) in
        [("[2.55,3.5,", "[2,3,"), ("[2.55,3.5", "[2,3.5"), ("[2.55e", "[2.55e"), ("[2.5,1", "[2,1")]
    {
        let expected = grammar.for_drafts().allowed_after(&tokens(valid), 256).unwrap();
        assert_eq!(drafts.allowed_after(&tokens(answer), 256).unwrap(), expected, "{answer}");
    }
}
