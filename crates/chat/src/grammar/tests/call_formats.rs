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

#[test]
fn olmo_s_marker_opens_a_call_though_its_instructions_name_it() {
    let call = "<function_calls>{{ f.name }}({% for k, v in f.arguments | items %}{{ k }}={{ v | tojson }}{% endfor %})</function_calls>";
    let olmo = Family::new(&template(&format!("Call within <function_calls> tags.{TOOLS}"), call, ""));
    assert_eq!(olmo.read(&with_city(), r#"<function_calls>f(city="Oslo")</function_calls>"#), None);
    let led = format!("<function_calls>\n{{\"name\": \"f\", \"arguments\": {}}}\n</tool_call>", oslo().1);
    assert_eq!(olmo.read(&with_city(), &led), called("", "", &[oslo()]));
}

#[test]
fn minicpm_s_cdata_is_no_part_of_a_string() {
    let argument = "'<param name=\"' + k + '\">' + ('<![CDATA[' + v + ']]>' if v is string and '<' in v else text) + '</param>'";
    let minicpm = in_tags("'<function name=\"' + f.name + '\">'", argument, "'</function>'", "");
    let read = |schema: &Value, written: &str| {
        let request = with_tools(json!({"properties": {"x": schema, "n": {"type": "integer"}}}));
        let call = format!(
            r#"<function name="f"><param name="x">{written}</param><param name="n">1</param></function>"#
        );
        minicpm.read(&request, &call)
    };
    let with_x = |x: Value| called("", "", &[("f", json!({"x": x, "n": 1}))]);
    let texts = ["a < b\n", "</param>", "a[b[0]]>1]", "7", ""];
    for schema in [json!({"type": "string"}), json!({}), json!({"maxLength": 10}), json!({"enum": texts})] {
        for text in texts {
            assert_eq!(read(&schema, &format!("<![CDATA[{text}]]>")), with_x(text.into()), "{schema}");
        }
        assert_eq!(read(&schema, texts[2]), with_x(texts[2].into()));
        assert_eq!(read(&schema, ""), with_x("".into()));
        assert_eq!(read(&schema, "<![CDATA[7"), None);
    }
    assert_eq!(read(&json!({}), "7"), with_x(7.into()));
    for schema in [json!({"type": "integer"}), json!({"enum": ["a"]})] {
        assert_eq!(read(&schema, "<![CDATA[7]]>"), None);
    }
}

#[test]
fn a_list_may_be_written_as_python_does_if_the_template_writes_it_so() {
    let minicpm =
        in_tags("'<function ' + f.name + '>'", "'<param ' ~ k ~ '>' ~ v ~ '</param>'", "'</function>'", "");
    let request = with_tools(json!({"properties": {"x": {"type": "array"}}}));
    assert_eq!(
        minicpm.read(&request, "<function f><param x>['a']</param></function>"),
        called("", "", &[("f", json!({"x": ["a"]}))])
    );
    let read = |family: &Family, schema: &Value, written: &str| {
        let request = with_tools(json!({"properties": {"x": schema}}));
        family.read(&request, &format!("<function f><param x>{written}</param></function>"))
    };
    let members = json!({"unit": {"enum": ["C", "it's"]}, "on": {"type": "boolean"}, "code": {"type": "string", "pattern": "^a"}});
    let object =
        json!({"type": "object", "properties": members, "required": ["unit"], "additionalProperties": false});
    for (schema, written, value) in [
        (&object, "{'on': True, 'unit': 'C', 'code': 'a]'}", json!({"on": true, "unit": "C", "code": "a]"})),
        (&object, r#"{"unit": "it's", "on": false}"#, json!({"unit": "it's", "on": false})),
        (&object, r"{'unit': 'it\'s'}", json!({"unit": "it's"})),
        (
            &json!({"type": "array"}),
            r#"[None, 'None "é"\n\\', '</param>']"#,
            json!([null, "None \"é\"\n\\", "</param>"]),
        ),
        (&json!({}), "[{'a': False}]", json!([{"a": false}])),
        (&json!({"type": "string"}), "['a']", json!("['a']")),
    ] {
        assert_eq!(read(&minicpm, schema, written), called("", "", &[("f", json!({"x": value}))]));
    }
    for wrong in [
        "{'unit': 'F'}",
        "{'on': True}",
        "{'unit': 'C', 'on': None}",
        "{'unit': 'C', 'code': 'b'}",
        "{'unit\": 'C'}",
    ] {
        assert_eq!(read(&minicpm, &object, wrong), None, "{wrong}");
    }
    let other = in_tags(
        "'<function ' + f.name + '>'",
        "'<param ' + k + '>' + text + '</param>'",
        "'</function>'",
        "",
    );
    assert_eq!(read(&other, &object, "{'unit': 'C'}"), None);
}

#[test]
fn deepseek_may_write_a_blank_line_in_a_call_without_arguments() {
    let argument = r#"'<parameter name="' + k + '" string="' + (v is string) | string | lower + '">' + text + '</parameter>\n'"#;
    let with_city_call =
        "<invoke name=\"f\">\n<parameter name=\"city\" string=\"true\">Oslo</parameter>\n</invoke>";
    for close in ["'</invoke>'", "('' if f.arguments else '\n') + '</invoke>'"] {
        let deepseek = in_tags(r#"'<invoke name="' + f.name + '">\n'"#, argument, close, "");
        for blank in ["", "\n"] {
            let answer = format!("<invoke name=\"g\">\n{blank}</invoke>{with_city_call}");
            assert_eq!(deepseek.read(&with_city(), &answer), called("", "", &[("g", json!({})), oslo()]));
        }
    }
}
