//! What models write around a call's arguments, where that is not what their templates write.

use super::*;

fn mistral(call: &str) -> Family {
    Family::new(&template(TOOLS, call, ""))
}

#[test]
fn a_call_may_have_any_id_after_its_arguments_or_none() {
    let family = mistral(
        r#"{{ '<|calls|>[' if loop.first }}{{ (f | tojson)[:-1] }}, "id": "{{ c.id }}"}{{ ']' if loop.last else ', ' }}"#,
    );
    for id in ["", r#", "id": "a1B2c3D4e""#, r#","id":"call00001""#] {
        let call = format!(r#"{{"name": "f", "arguments": {{"city": "Oslo"}}{id}}}"#);
        assert_eq!(family.read(&with_city(), &format!("<|calls|>[{call}]")), called("", "", &[oslo()]));
        let twice = family.read(&with_city(), &format!("<|calls|>[{call}, {call}]"));
        assert_eq!(twice, called("", "", &[oslo(), oslo()]));
    }
}

#[test]
fn a_call_needs_no_id_before_its_arguments() {
    let family = mistral("<|calls|>{{ f.name }}[CALL_ID]{{ c.id }}[ARGS]{{ f.arguments | tojson }}");
    assert_eq!(family.read(&with_city(), r#"<|calls|>f[ARGS]{"city": "Oslo"}"#), called("", "", &[oslo()]));
}

#[test]
fn a_bare_call_may_be_indented_or_tagged_and_name_its_arguments_either_way() {
    let llama = llama3();
    for key in ["parameters", "arguments"] {
        for call in
            [json!({"name": "f", key: oslo().1}), json!({"type": "function", "name": "f", key: oslo().1})]
        {
            for text in [format!("{call}"), format!("{call:#}"), format!("{call:#}").replace("  ", "    ")] {
                for text in [format!("<|python_tag|>{text}"), text] {
                    assert_eq!(llama.read(&with_city(), &text), called("", "", &[oslo()]), "{text}");
                }
            }
        }
    }
    let person = format!("{:#}", json!({"name": "f", "age": 3}));
    assert_eq!(llama.read(&with_city(), &person), said("", &person));
}

#[test]
fn a_call_that_the_caller_has_begun_is_refused() {
    let mut request = with_city();
    request["messages"] =
        json!([{"role": "user", "content": "?"}, {"role": "assistant", "content": "<tool_call>"}]);
    request["continue_final_message"] = true.into();
    assert!(chat(&request).prompt(&qwen3().model).unwrap_err().to_string().contains("tool_choice"));
}

#[test]
fn any_string_in_tags_may_lack_the_line_break_before_its_closing_tag() {
    let call = |text| {
        format!("<tool_call>\n<function=f>\n<parameter=city>\n{text}</parameter>\n</function>\n</tool_call>")
    };
    let coder = qwen3_coder();
    for bounds in [json!({"type": "string", "minLength": 4}), json!({"enum": ["Oslo", "Oslo S"]})] {
        let request = with_tools(json!({"properties": {"city": bounds}}));
        assert_eq!(coder.read(&request, &call("Oslo")), called("", "", &[oslo()]));
        assert_eq!(coder.read(&request, &call("Osl\n")), None);
    }
}

#[test]
fn a_line_break_after_a_call_forces_no_other() {
    let json = "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"city\": \"Oslo\"}}\n</tool_call>\n";
    let tags = "<tool_call>\n<function=f>\n<parameter=city>\nOslo\n</parameter>\n</function>\n</tool_call>\n";
    for (family, call) in [(qwen3(), json), (qwen3_coder(), tags)] {
        assert_eq!(family.read(&with_city(), call), called("", "", &[oslo()]));
        assert_eq!(family.read(&with_city(), &call.repeat(2)), called("", "", &[oslo(), oslo()]));
    }
}
