//! Where a turn may end, and what counts as a call in it.

use super::*;

const CALL: &str = "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"city\": \"Oslo\"}}\n</tool_call>";
const BARE_CALL: &str = r#"{"name": "f", "parameters": {"city": "Oslo"}}"#;
const HARMONY_CALL: &str = r#"<|channel|>commentary to=functions.f<|message|>{"city": "Oslo"}"#;

fn with(mut request: Value, field: &str, value: impl Into<Value>) -> Value {
    request[field] = value.into();
    request
}

#[test]
fn json_that_only_begins_as_a_bare_call_does_is_text() {
    let llama = llama3();
    for text in [r#"{"name": "Ada", "age": 36}"#, r#"{"name": "f", "age": 36}"#, r#"{"name": "f"}"#] {
        assert_eq!(llama.read(&with_city(), text), said("", text));
    }
    assert_eq!(llama.read(&with_city(), &BARE_CALL.replace(' ', "")), called("", "", &[oslo()]));
}

#[test]
fn no_call_can_be_written_when_no_tool_may_be_called() {
    let answer = "<|channel|>final<|message|>Yes.";
    for request in
        [with(with_city(), "tool_choice", "none"), with(with_city(), "removed_tools", json!(["f", "g"]))]
    {
        for (family, call, words) in
            [(qwen3(), CALL, "Yes."), (llama3(), BARE_CALL, "Yes."), (gpt_oss(), HARMONY_CALL, answer)]
        {
            assert_eq!(family.read(&request, call), None);
            assert_eq!(family.read(&request, words), said("", "Yes."));
        }
        assert_eq!(qwen3().read(&request, "<think>Hm.</think>Yes."), said("Hm.", "Yes."));
    }
}

#[test]
fn a_model_with_no_token_for_calls_is_also_asked_for_words_at_the_prompt_s_end() {
    let untrained = Family::new(&template("", "", ""));
    for (family, is_asked) in [(untrained, true), (llama3(), true), (qwen3(), false)] {
        let (auto, none) =
            (family.prompt(&with_city()), family.prompt(&with(with_city(), "tool_choice", "none")));
        let more = none.strip_prefix(auto.strip_suffix("[assistant]").unwrap()).unwrap();
        assert_eq!(more.contains("without a function"), is_asked);
    }
}

#[test]
fn a_removed_tool_stays_in_the_prompt_and_cannot_be_called() {
    let (qwen, request) = (qwen3(), with(with_city(), "removed_tools", json!(["f"])));
    assert_eq!(qwen.prompt(&request), qwen.prompt(&with_city()));
    assert_eq!(qwen.read(&request, CALL), None);
}

#[test]
fn a_call_in_thoughts_counts_only_if_the_turn_ends_with_it() {
    let (qwen, request) = (qwen3(), with_city());
    assert_eq!(qwen.read(&request, "<think>Hm."), said("Hm.", ""));
    assert_eq!(
        qwen.read(&request, &format!("<think>Hm.\n{CALL}\n{CALL}\n")),
        called("Hm.", "", &[oslo(), oslo()])
    );
    let in_tags =
        "<think>Hm.\n<tool_call>f\n<arg_key>city</arg_key>\n<arg_value>Oslo</arg_value>\n</tool_call>";
    assert_eq!(glm().read(&request, in_tags), called("Hm.", "", &[oslo()]));

    let draft = format!("Hm. {CALL} No.");
    assert_eq!(qwen.read(&request, &format!("<think>{draft}</think>Yes.")), said(&draft, "Yes."));
    assert_eq!(qwen.read(&request, &format!("<think>{draft}{CALL}")), called(&draft, "", &[oslo()]));
    for thoughts in [
        draft,
        CALL.replace("\"f\"", "\"h\""),
        CALL.replace("\"Oslo\"", "1"),
        CALL.replace("</tool_call>", ""),
    ] {
        assert_eq!(qwen.read(&request, &format!("<think>{thoughts}")), said(&thoughts, ""));
    }
    let cut = qwen.model.encode_bare(&format!("<think>{CALL}"));
    assert!(
        AnswerReader::new(qwen.compile(&request).unwrap().1).read_whole(&qwen.model, &cut).calls.is_empty()
    );
}

#[test]
fn a_call_that_is_demanded_may_end_unclosed_thoughts_and_a_draft_is_none() {
    let qwen = qwen3();
    for request in [
        with(with_city(), "tool_choice", "required"),
        with(with_schema(), "tools", with_city()["tools"].clone()),
    ] {
        assert_eq!(qwen.read(&request, "<think>Hm."), None);
        for end in ["\n", "</think>"] {
            assert_eq!(qwen.read(&request, &format!("<think>Hm.{end}{CALL}")), called("Hm.", "", &[oslo()]));
        }
        for draft in
            [CALL.replace("Oslo", "Rome"), CALL.replace("\"Oslo\"", "1"), "<tool_call>\n{\"name\": \"".into()]
        {
            let thoughts = format!("Maybe {draft} No.");
            let answer = format!("<think>{thoughts}</think>{CALL}");
            assert_eq!(qwen.read(&request, &answer), called(&thoughts, "", &[oslo()]));
            assert_eq!(qwen.read(&request, &format!("<think>{thoughts}")), None);
        }
    }
    let named = with(with_city(), "tool_choice", json!({"name": "f"}));
    assert_eq!(qwen.read(&named, &format!("<think>Hm.{CALL}\n{CALL}")), None);
    let dated = with_tools(json!({"properties": {"city": {"type": "string", "format": "date"}}}));
    assert_eq!(qwen.read(&with(dated, "tool_choice", "required"), &format!("<think>Hm.{CALL}")), None);
}

#[test]
fn a_turn_in_harmony_may_end_in_any_channel_and_has_many_headers() {
    let gpt = gpt_oss();
    assert_eq!(gpt.read(&with_city(), "<|channel|>commentary<|message|>Wait."), said("", "Wait."));
    assert_eq!(gpt.read(&with_city(), "<|channel|>analysis<|message|>Hm."), said("Hm.", ""));
    assert_eq!(gpt.read(&with_schema(), "<|channel|>analysis<|message|>Hm."), None);
    for more in [" code", " <|constrain|> json", "<|channel|>commentary json"] {
        let call = HARMONY_CALL.replace(".f", &format!(".f{more}"));
        assert_eq!(gpt.read(&with_city(), &call), called("", "", &[oslo()]));
    }
}

#[test]
fn a_model_that_was_trained_on_python_s_calls_may_write_them() {
    let call = "[{{ f.name }}({% for k, v in f.arguments | items %}{{ k }}={{ v | tojson }},{% endfor %})]";
    let family = Family::new(&template(TOOLS, call, ""));
    assert_eq!(
        family.read(&with_city(), "[f(city='Oslo'), g()]"),
        called("", "", &[oslo(), ("g", json!({}))])
    );
    assert_eq!(family.read(&with_city(), &format!("f(x) {CALL}")), called("", "f(x)", &[oslo()]));
    // Python's `repr` of these arguments.
    let (any, written) = (
        json!([null, true, -2.5e-5, {"it's": "é\n\\\x01"}]),
        r#"[None, True, -2.5e-05, {"it's": 'é\n\\\x01'}]"#,
    );
    let request = with_tools(json!({"properties": {"any": {}}}));
    assert_eq!(
        family.read(&request, &format!("f(any={written})")),
        called("", "", &[("f", json!({"any": any}))])
    );
    for text in ["[f(city='Oslo')] is a call.", "[h()]", "[f(city=1)]", "[f(city=x)]", "[]", "fine"] {
        assert_eq!(family.read(&with_city(), text), said("", text));
    }
    assert_eq!(qwen3().read(&with_city(), "[g()]"), said("", "[g()]"));
}

#[test]
fn json_goes_on_from_where_the_caller_has_left_it() {
    let begun = |text: &str| {
        let request = with(with_schema(), "messages", json!([{"role": "assistant", "content": text}]));
        with(request, "continue_final_message", true)
    };
    for family in [qwen3(), deepseek_r1(), gpt_oss()] {
        for (start, rest, wrong) in [
            ("[\"é", "\"]", "[]"),
            ("See [1]:\n```json\n[1,", " 2]", "[]"),
            ("Here:", "[]", "1]"),
            ("[]", "", "[]"),
        ] {
            assert_eq!(family.read(&begun(start), rest), said("", rest));
            assert_eq!(family.read(&begun(start), wrong), None);
        }
        assert!(family.compile(&begun("{\"a\":")).is_err_and(|error| error.field == "response_format"));
        let mut own = family.compile(&begun("[tr")).unwrap().0.unwrap();
        assert_eq!(own.for_drafts().allowed_after(&[], 256).unwrap(), own.allowed(256).unwrap());
    }
}

#[test]
fn a_forced_bare_call_has_all_the_spellings_of_a_free_one() {
    let llama = llama3();
    let indented = "{\n    \"name\": \"f\",\n    \"parameters\": {\n        \"city\": \"Oslo\"\n    }\n}";
    let tagged = format!("<|python_tag|>{BARE_CALL}");
    for choice in [json!("auto"), json!("required"), json!({"name": "f"})] {
        let request = with(with_city(), "tool_choice", choice.clone());
        for call in
            [indented, &tagged, &BARE_CALL.replace(' ', ""), &BARE_CALL.replace("parameters", "arguments")]
        {
            assert_eq!(llama.read(&request, call), called("", "", &[oslo()]), "{choice} {call}");
        }
        assert_eq!(llama.read(&request, "Yes.").is_some(), choice == "auto");
    }
}

#[test]
fn a_bare_call_after_words_counts_only_if_the_turn_ends_with_it() {
    let llama = llama3();
    assert_eq!(llama.read(&with_city(), &format!("Sure.\n\n{BARE_CALL}")), called("", "Sure.", &[oslo()]));
    let example = format!("As in\n{BARE_CALL}\nor so.");
    assert_eq!(
        llama.read(&with_city(), &format!("{example}\n{BARE_CALL}\n")),
        called("", &example, &[oslo()])
    );
    for text in [
        example,
        format!("```\n{BARE_CALL}\n```"),
        format!("So\n{}", BARE_CALL.replace("\"Oslo\"", "1")),
        "So \n".into(),
    ] {
        assert_eq!(llama.read(&with_city(), &text), said("", &text));
    }
}

#[test]
fn all_the_calls_that_end_a_turn_are_returned_however_they_are_parted() {
    let parallel = Family::new(&template(
        TOOLS,
        r#"{{ '\n' if not loop.first }}{"name": "{{ f.name }}", "parameters": {{ f.arguments | tojson }}}"#,
        "",
    ));
    let both = [oslo(), ("f", json!({"city": "Rome"}))];
    for gap in ["\n", "\n\n", "", " ", "; ", ",\n"] {
        let two = |call: &str| [call, gap, &call.replace("Oslo", "Rome")].concat();
        for (llama, words) in [(&parallel, "Sure.\n"), (&parallel, "Sure. "), (&llama3(), "Sure.\n")] {
            let answer = format!("{words}{}", two(BARE_CALL));
            assert_eq!(llama.read(&with_city(), &answer), called("", "Sure.", &both), "{answer}");
        }
        let answer = format!("<think>Hm.\n{}", two(CALL));
        assert_eq!(qwen3().read(&with_city(), &answer), called("Hm.", "", &both), "{answer}");
    }
}

#[test]
fn no_call_is_returned_if_another_would_be_left_in_the_words() {
    let (llama, qwen) = (llama3(), qwen3());
    let firsts = |call: &str| {
        let rome = call.replace("Oslo", "Rome");
        [
            format!("{rome}\nAnd then:"),
            call.replace("\"Oslo\"", "1"),
            rome.replace("\"f\"", "\"h\""),
            rome.replace("\"}", "}"),
            rome.replace("\":", "\" :"),
            rome.replace('"', "'"),
        ]
    };
    let broken_off = (r#"{"name": "f""#.len()..BARE_CALL.len()).map(|end| BARE_CALL[..end].to_owned());
    for first in firsts(BARE_CALL).into_iter().chain(broken_off) {
        let text = format!("Sure.\n{first}\n{BARE_CALL}");
        assert_eq!(llama.read(&with_city(), &text), said("", &text));
    }
    for first in firsts(CALL) {
        let thoughts = format!("Hm.\n{first}\n{CALL}");
        assert_eq!(qwen.read(&with_city(), &format!("<think>{thoughts}")), said(&thoughts, ""));
    }
    let text = format!("Sure.\n{BARE_CALL}\n{BARE_CALL}");
    assert_eq!(llama.read(&with(with_city(), "parallel_tool_calls", false), &text), said("", &text));
}

#[test]
fn a_call_within_a_sentence_or_a_code_block_is_an_example_and_keeps_no_other_back() {
    for (family, start, call) in [(llama3(), "", BARE_CALL), (qwen3(), "<think>", CALL)] {
        let example = call.replace("Oslo", "Rome");
        for words in [
            format!("A call looks like {example}. For you:"),
            format!("Not `{example}`, and not {example} either."),
            format!("As in\n```json\n{example}\n```\nFor you:"),
        ] {
            let (thoughts, text) = if start.is_empty() { ("", &words[..]) } else { (&words[..], "") };
            assert_eq!(
                family.read(&with_city(), &format!("{start}{words}\n{call}")),
                called(thoughts, text, &[oslo()])
            );
        }
        let plan = format!("{start}First: {example}\nAnd then:\n{call}");
        assert_eq!(family.read(&with_city(), &plan).unwrap().2, []);
    }
}

#[test]
fn a_marker_that_opens_a_quotation_begins_no_call() {
    let qwen = qwen3();
    for text in ["Use `<tool_call>` tags.", "\"<tool_call>\" is one ('<tool_call>')."] {
        assert_eq!(qwen.read(&with_city(), text), said("", text));
        assert_eq!(qwen.read(&with_city(), &format!("{text}\n{CALL}")), called("", text, &[oslo()]));
    }
    for (text, gap) in [("Run `ls`", ""), ("```", ""), ("A `", " "), ("", "")] {
        assert_eq!(qwen.read(&with_city(), &format!("{text}{gap}{CALL}")), called("", text, &[oslo()]));
        assert_eq!(qwen.read(&with_city(), &format!("{text}{gap}<tool_call>` tags.")), None);
    }
}
