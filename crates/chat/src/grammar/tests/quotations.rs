//! Markup that has a token of its own counts only as that token.

use super::*;

/// What the reader makes of `answer`, in which each `~` ends a token. The grammar must allow it.
fn read_spelt(family: &Family, request: &Value, answer: &str) -> Option<Read> {
    let (mut grammar, format) = family.compile(request).unwrap();
    let answer = format!("{answer}<|eos|>");
    let tokens = Vec::from_iter(answer.split('~').flat_map(|piece| family.model.encode_bare(piece)));
    for &token in &tokens {
        let Some(grammar) = &mut grammar else { break };
        assert!(grammar.allowed(256).unwrap()[token as usize], "{answer} under {request}");
        grammar.advance(token).unwrap();
    }
    Some(parsed(AnswerReader::new(format).read_whole(&family.model, &tokens)))
}

fn with_tools_and_without() -> [Value; 2] {
    [json!({"tools": [{"name": "f", "parameters": {"properties": {"a": {"type": "string"}}}}]}), json!({})]
}

#[test]
fn quoted_harmony_ends_no_message() {
    for request in with_tools_and_without() {
        let answer = "<|channel|>analysis<|message|>It has <~|end|>.<|end|><|start|>assistant\
                      <|channel|>final<|message|>See <~|start|> and <~|end|>";
        let expected = called("It has <|end|>.", "See <|start|> and <|end|>", &[]);
        assert_eq!(read_spelt(&gpt_oss(), &request, answer), expected);
    }
}

#[test]
fn a_quoted_tag_ends_no_thoughts() {
    for request in with_tools_and_without() {
        let read = read_spelt(&qwen3(), &request, "<think>\nIt has <~/think> in it.\n</think>\n\nA tag.");
        assert_eq!(read, called("It has </think> in it.", "A tag.", &[]));
    }
}

#[test]
fn a_quoted_call_is_text_and_a_quoted_tag_ends_no_argument() {
    let family =
        in_tags("'<|call|>' + f.name + '\n'", "'<key>' + k + '</key>' + text + '<|sep|>'", "'</call>'", "");
    let [request, _] = with_tools_and_without();
    let call = "<|call|>f\n<key>a</key>x<~|sep|>y<|sep|></call>";
    assert_eq!(read_spelt(&family, &request, call), called("", "", &[("f", json!({"a": "x<|sep|>y"}))]));
    let quoted = format!("It says {}.", call.replace("<|", "<~|"));
    assert_eq!(read_spelt(&family, &request, &quoted), called("", &quoted.replace('~', ""), &[]));
}

#[test]
fn a_marker_s_token_in_a_bounded_string_is_just_its_letters() {
    let qwen = qwen3();
    for (schema, is_valid) in [
        (json!({"enum": ["<think>"]}), true),
        (json!({"pattern": "^[ -~]*$"}), true),
        (json!({"maxLength": 7}), true),
        (json!({"minLength": 8}), false),
    ] {
        let request = json!({"response_format": {"type": "json_schema", "schema": schema}});
        assert_eq!(qwen.read(&request, r#""<think>""#).is_some(), is_valid, "{schema}");
    }
}

#[test]
fn a_marker_can_be_quoted_where_no_call_is_wanted() {
    let family = Family::new(&template(TOOLS, "<|call|>{{ f | tojson }};", ""));
    let [mut request, _] = with_tools_and_without();
    request["tool_choice"] = "none".into();
    assert_eq!(read_spelt(&family, &request, "It has <~|call|> twice."), said("", "It has <|call|> twice."));
}
