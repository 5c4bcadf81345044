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
