//! Templates whose calls are hard to learn.

use super::*;

#[test]
fn a_name_may_end_at_the_next_tag_as_with_glm_4_7() {
    let argument = "'<arg_key>' + k + '</arg_key><arg_value>' + text + '</arg_value>'";
    let glm = in_tags("'<tool_call>' + f.name", argument, "'</tool_call>'", NO_THOUGHTS);
    let (f, g) = (
        "<tool_call>f<arg_key>city</arg_key><arg_value>Oslo</arg_value></tool_call>",
        "<tool_call>g</tool_call>",
    );
    let calls = [("g", json!({})), oslo(), ("g", json!({}))];
    assert_eq!(
        glm.read(&with_city(), &format!("<think>Hm.</think>Wait.{g}{f}{g}")),
        called("Hm.", "Wait.", &calls)
    );
    assert!(!glm.prompt(&with_city()).contains("You can call"));
}

#[test]
fn a_call_that_begins_in_a_format_that_was_not_learnt_is_never_text() {
    for (marker, rest) in
        [("<|calls|>", "<|call|>"), ("[CALLS]", ""), ("<start_call>", "call:"), ("```tool_code", "\n")]
    {
        let call = "{{ f.name }}({% for k, v in f.arguments | items %}{{ k }}={{ v }},{% endfor %})";
        let family = Family::new(&template(TOOLS, &[marker, rest, call].concat(), ""));
        let mut request = with_city();
        assert_eq!(family.read(&request, &format!("Wait.{marker}{rest}f(city=Oslo,)")), None);
        for (choice, text) in [("auto", "Wait."), ("required", "")] {
            request["tool_choice"] = choice.into();
            for marker in [marker, "<tool_call>"] {
                let answer =
                    format!("{text}{marker}\n{{\"name\": \"f\", \"arguments\": {}}}\n</tool_call>", oslo().1);
                assert_eq!(family.read(&request, &answer), called("", text, &[oslo()]));
            }
        }
    }
}

#[test]
fn minimax_s_calls_share_one_pair_of_tags() {
    let argument = r#"'<parameter name="' + k + '">' + text + '</parameter>
'"#;
    let open = r#"('
<m:tool_call>
' if loop.first else '') + '<invoke name="' + f.name + '">
'"#;
    let minimax = in_tags(
        open,
        argument,
        "'</invoke>\n' + ('</m:tool_call>' if loop.last else '')",
        "<think>\n{# </think> #}",
    );
    let answer = "Hm.\n</think>\n\nWait.\n<m:tool_call>\n<invoke name=\"f\">\n<parameter name=\"city\">Oslo</parameter>\n\
                  </invoke>\n<invoke name=\"g\">\n</invoke>\n</m:tool_call>";
    assert_eq!(minimax.read(&with_city(), answer), called("Hm.", "Wait.", &[oslo(), ("g", json!({}))]));
}

/// Moonshot's templates write the ids that they are given. Others' make them up, and keep them in a queue for the results.
fn kimis() -> [Family; 2] {
    let queued = "{% set id = 'functions.' + c.function.name + ':' ~ calls.count %}{% set calls.count = calls.count + 1 %}\
                  {% set _ = calls.ids.append(id) %}{{ id }}";
    [("{{ c.id }}", "m.tool_call_id"), (queued, "calls.ids.pop(0)")].map(|(id, result_id)| {
        Family::new(&format!(
            "{TOOLS}{{% set calls = namespace(ids=[], count=0) %}}{{% for m in messages %}}[{{{{ m.role }}}}]\
             {{% if m.role == 'tool' %}}Return of {{{{ {result_id} }}}}:{{% endif %}}{{{{ m.content }}}}\
             {{% for c in m.tool_calls %}}{{{{ '<|calls|>' if loop.first }}}}<|call|>{id}<|sep|>\
             {{{{ c.function.arguments | tojson }}}}<|end|>{{% endfor %}}<|eos|>{{% endfor %}}\
             {{% if add_generation_prompt %}}[assistant]<think>{{# </think> #}}{{% endif %}}"
        ))
    })
}

#[test]
fn kimi_names_a_call_only_in_its_id() {
    for kimi in kimis() {
        let mut request = with_city();
        request["tools"].as_array_mut().unwrap().push(json!({"name": "g:1"}));
        let call = |id: &str, arguments: &str| format!("<|call|>functions.{id}<|sep|>{arguments}<|end|>");
        let calls = [call("f:0", r#"{"city": "Oslo"}"#), call("g:1", "{}"), call("g:1:12", "{}")];
        assert_eq!(
            kimi.read(&request, &format!("Hm.</think>Wait.<|calls|>{}", calls.concat())),
            called("Hm.", "Wait.", &[oslo(), ("g", json!({})), ("g:1", json!({}))])
        );
        assert_eq!(kimi.read(&request, &format!("</think><|calls|>{}", call("h:0", "{}"))), None);

        let asked =
            |id, name, arguments| json!({"id": id, "function": {"name": name, "arguments": arguments}});
        request["messages"] = json!([
            {"role": "user", "content": "Rain?"},
            {"role": "assistant", "tool_calls": [asked("x", "f", r#"{"city":"Oslo"}"#), asked("y", "g", "{}")]},
            {"role": "tool", "tool_call_id": "x", "content": "Yes."},
            {"role": "tool", "tool_call_id": "y", "content": "No."},
        ]);
        let history = format!(
            "[assistant]<|calls|>{}<|eos|>[tool]Return of functions.f:0:Yes.<|eos|>[tool]Return of functions.g:1:No.",
            calls[..2].concat()
        );
        let prompt = kimi.prompt(&request);
        assert!(prompt.contains(&history), "{prompt}");
    }
}
