//! The keys of an object have no order.

use super::*;

fn json_call(arguments: impl std::fmt::Display) -> String {
    format!("<tool_call>\n{{\"name\": \"f\", \"arguments\": {arguments}}}\n</tool_call>")
}

fn tagged_call(arguments: &Value) -> String {
    let tags = arguments.as_object().unwrap().iter().map(|(key, value)| {
        format!("<parameter={key}>\n{}\n</parameter>\n", value.as_str().map_or(value.to_string(), Into::into))
    });
    format!("<tool_call>\n<function=f>\n{}</function>\n</tool_call>", String::from_iter(tags))
}

#[test]
fn arguments_come_in_any_order_in_every_format() {
    type Write = fn(&Value) -> String;
    let formats: [(Family, Write); 4] = [
        (qwen3(), |it| json_call(it)),
        (qwen3_coder(), tagged_call),
        (llama3(), |it| format!(r#"{{"name": "f", "parameters": {it}}}"#)),
        (gpt_oss(), |it| format!("<|channel|>commentary to=functions.f<|message|>{it}")),
    ];
    let range =
        json!({"type": "object", "properties": {"from": {}, "to": {}}, "additionalProperties": false});
    let mut request = with_tools(json!({"required": ["path"], "properties": {
        "path": {"type": "string"}, "line": {"type": "integer"}, "lines": {"type": "array", "items": range},
    }}));
    let all = [("path", json!("a")), ("line", json!(4)), ("lines", json!([{"to": 2, "from": 1}, {}]))];
    for ((family, write), strict) in formats.iter().flat_map(|format| [(format, true), (format, false)]) {
        request["tools"][0]["strict"] = strict.into();
        for order in [&[0, 1, 2][..], &[0, 2, 1], &[2, 1, 0], &[1, 0], &[0], &[2, 1], &[]] {
            let arguments = Value::from_iter(order.iter().map(|&index| all[index].clone()));
            let expected = called("", "", &[("f", arguments.clone())]).filter(|_| order.contains(&0));
            assert_eq!(family.read(&request, &write(&arguments)), expected, "{arguments}");
        }
    }
}

#[test]
fn an_object_is_free_in_its_order_and_nothing_else_wherever_a_schema_puts_it() {
    let pair = json!({"$ref": "#/$defs/pair"});
    let (open, qwen) = (json!({"properties": {"a": {"type": "integer"}, "b": {}}}), qwen3());
    let kind = |name: &str| json!({"type": "object", "required": ["k"], "properties": {"k": {"const": name}, name: pair}, "additionalProperties": false});
    // `@` stands for a pair that is written backwards.
    for (schema, right, wrong) in [
        (pair.clone(), "@", r#"{"a":1,"a":1} {"b":1,} {,"a":1} {"c":1} {"b":10} {"b":1,"a":1,} 1"#),
        (json!({"anyOf": [pair, {"type": "null"}]}), "@ null", "1 []"),
        (json!({"anyOf": [pair, {"type": "object"}]}), r#"@ {"a":"x"}"#, "1"),
        (json!({"allOf": [pair, {"required": ["a"]}]}), "@", r#"{"b":1} {}"#),
        (
            json!({"oneOf": [kind("p"), kind("q")]}),
            r#"{"q":@,"k":"q"} {"k":"p","p":@} {"k":"q"}"#,
            r#"{"q":@,"k":"p"}"#,
        ),
        (json!({"$ref": "#/$defs/pair", "minProperties": 1}), r#"@ {"b":1}"#, "{}"),
        (json!({"$ref": "#/$defs/pair", "maxProperties": 1}), r#"{} {"b":1}"#, "@"),
        (
            json!({"type": ["array", "null"], "items": pair, "minItems": 2, "maxItems": 3}),
            "[@,@] [@,@,@] null",
            "[] [@] [@,@,@,@] @",
        ),
        (
            json!({"type": "array", "prefixItems": [{"type": "string"}, pair], "items": false}),
            r#"[] ["a"] ["a",@]"#,
            r#"[@] ["a",@,@]"#,
        ),
        (json!({"type": "object", "additionalProperties": pair}), r#"{} {"y":@,"z":@}"#, r#"{"y":1}"#),
        (open, r#"@ {"c":[],"b":1,"ab":2,"a":1} 1.5 []"#, r#"{"b":1,"a":"x"}"#),
        (json!({"$ref": "#"}), r#"{"y":1,"x":{"y":2,"x":{}}}"#, "1"),
        (json!({"type": "object", "patternProperties": {"^p": pair}}), r#"{"p":{"a":1}}"#, r#"{"p":1}"#),
    ] {
        let properties = json!({"a": {"type": "integer"}, "b": {"type": "number", "maximum": 9}});
        let definitions =
            json!({"pair": {"type": "object", "properties": properties, "additionalProperties": false}});
        let request = with_tools(json!({"properties": {"x": schema, "y": {}}, "$defs": definitions}));
        for (values, is_right) in [(right, true), (wrong, false)] {
            for value in values.replace('@', r#"{"b":2,"a":1}"#).split(' ') {
                let answer = json_call(format!(r#"{{"y": 0, "x": {value}}}"#));
                assert_eq!(qwen.read(&request, &answer).is_some(), is_right, "{value} under {schema}");
            }
        }
    }
}

#[test]
fn a_tool_may_have_more_arguments_than_a_rule_has_bits() {
    let (qwen, keys) = (qwen3(), Vec::from_iter((0..70).map(|index| format!("k{index}"))));
    let each = |value: Value| Value::from_iter(keys.iter().map(|key| (key, value.clone())));
    let accepts = |required: &[String], arguments: Value| {
        let request =
            with_tools(json!({"properties": each(json!({"type": "integer"})), "required": required}));
        qwen.read(&request, &json_call(arguments)).is_some()
    };
    assert!(accepts(&keys[69..], json!({"k68": 1, "k69": 1, "k3": 1, "k0": 1})));
    assert!(!accepts(&keys[69..], json!({"k68": 1})));
    assert!(accepts(&keys, each(json!(1))));
    assert!(!accepts(&keys, Value::from_iter(keys[..69].iter().map(|key| (key, 1)))));
}

#[test]
fn an_answer_s_keys_come_in_any_order() {
    let schema =
        json!({"type": "object", "properties": {"note": {}, "why": {}, "so": {}}, "required": ["so", "why"]});
    let (qwen, request) = (qwen3(), json!({"response_format": {"type": "json_schema", "schema": schema}}));
    for answer in [
        r#"{"so": 2, "why": 1}"#,
        r#"{"why": 1, "so": 2, "note": 3}"#,
        r#"{"why": 1, "note": 3, "so": 2, "more": 4}"#,
    ] {
        assert_eq!(qwen.read(&request, answer), said("", answer));
    }
    assert_eq!(qwen.read(&request, r#"{"so": 2, "note": 1}"#), None);
}
