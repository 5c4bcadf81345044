//! Arguments that are valid, and that rare keywords or spellings could turn into others.

use super::*;

/// What a caller gets for the argument `x`, which is written in tags as `text`.
fn read_x(parameters: &Value, text: &str) -> Option<Value> {
    let call =
        format!("<tool_call>\n<function=f>\n<parameter=x>\n{text}\n</parameter>\n</function>\n</tool_call>");
    let (_, _, calls) =
        qwen3_coder().read(&json!({"tools": [{"name": "f", "parameters": parameters}]}), &call)?;
    Some(calls[0].1["x"].clone())
}

#[test]
fn a_text_stays_one_though_it_spells_json_that_cannot_be_held() {
    let optional = json!({"properties": {"x": {"type": ["string", "null"]}}});
    for text in ["8e41907", "[1e999]", r#"{"a": "\ud83d"}"#] {
        assert_eq!(read_x(&optional, text), Some(text.into()));
    }
    assert_eq!(read_x(&json!({"properties": {"x": {}}}), "8e41907"), Some("8e41907".into()));
}

#[test]
fn digits_stay_a_text_beside_a_branch_for_nothing_and_behind_an_encoded_reference() {
    for x in
        [json!({"anyOf": [{"not": {}}, {"type": "string"}]}), json!({"$ref": "#/definitions/Id%3CZip%3E"})]
    {
        let parameters = json!({"properties": {"x": x}, "definitions": {"Id<Zip>": {"type": "string"}}});
        assert_eq!(read_x(&parameters, "12345"), Some("12345".into()), "{x}");
    }
}

#[test]
fn an_argument_may_be_named_by_a_condition() {
    for (keyword, value) in [
        ("then", json!({"required": ["x"]})),
        ("else", json!({"required": ["x"]})),
        ("dependentSchemas", json!({"kind": {"required": ["x"]}})),
        ("dependentRequired", json!({"kind": ["x"]})),
        ("dependencies", json!({"kind": ["x"]})),
        ("unevaluatedProperties", json!({"type": "string"})),
        ("propertyNames", json!({"enum": ["kind", "x"]})),
    ] {
        assert_eq!(
            read_x(&json!({"properties": {"kind": {}}, keyword: value}), "a"),
            Some("a".into()),
            "{keyword}"
        );
    }
    assert_eq!(read_x(&json!({"properties": {"kind": {}}, "unevaluatedProperties": false}), "a"), None);
}

#[test]
fn the_greatest_and_the_least_float_pass_a_bound() {
    let read = |x: Value, text| read_x(&json!({"properties": {"x": x}}), text);
    let [positive, small] =
        [json!({"type": "number", "minimum": 0}), json!({"type": "number", "minimum": 1, "maximum": 9})];
    for (text, float) in [("1e+308", 1e308), ("1.7976931348623157e+308", f64::MAX), ("5e-324", 5e-324)] {
        assert_eq!(read(positive.clone(), text), Some(float.into()));
        assert_eq!(read(small.clone(), text), None);
    }
    assert_eq!(["1.8e+308", "2e-324"].map(|text| read(positive.clone(), text)), [None, None]);
}

#[test]
fn a_pattern_s_class_may_have_a_letter_twice() {
    for (pattern, text) in
        [("^[+--]+$", "+,-"), ("^[a-z&&]+$", "a&b"), ("^[a~~b]--$", "~--"), (r"^[\--/]$", ".")]
    {
        let parameters = json!({"properties": {"x": {"type": "string", "pattern": pattern}}});
        assert_eq!([text, "0"].map(|text| read_x(&parameters, text)), [Some(text.into()), None]);
    }
}

#[test]
fn an_argument_that_only_a_condition_names_has_that_condition_s_type() {
    let (text, named) = (json!({"type": "string"}), json!({"properties": {"x": {"type": "string"}}}));
    for (keyword, value) in
        [("dependentSchemas", json!({"kind": named})), ("then", named), ("unevaluatedProperties", text)]
    {
        assert_eq!(read_x(&json!({"properties": {"kind": {}}, keyword: value}), "1.10"), Some("1.10".into()));
    }
}
