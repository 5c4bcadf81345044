//! Gemma 4, MiniMax-M3, Muse Glimmer and Inkling 2, none of which writes a call as earlier families do.

use super::*;
use crate::chat::inkling;

fn family(template: &str, own: &[&'static str]) -> Family {
    let spare = ["<|a|>", "<|b|>", "<|c|>", "<|d|>", "<|e|>", "<|f|>", "<|g|>", "<|h|>", "<|i|>"];
    let controls = [&["<|eos|>", "<|stray|>"], own, &spare].concat();
    Family::with_controls(template, *controls.first_chunk().unwrap())
}

/// A turn goes on through its calls' results, and only then has its words.
fn gemma() -> Family {
    let template = include_str!("../../../tests/fixtures/templates/gemma4.jinja");
    let own = [
        "<|channel>",
        "<channel|>",
        "<|tool_call>",
        "<tool_call|>",
        "<|tool_response>",
        "<tool_response|>",
        "<|\"|>",
    ];
    family(template, &own)
}

const MARK: &str = "]<]minimax[>[";

fn minimax() -> Family {
    let template = include_str!("../../../tests/fixtures/templates/minimax_m3.jinja");
    family(template, &[MARK, "<tool_call>", "</tool_call>", "<mm:think>", "</mm:think>"])
}

fn muse() -> Family {
    let template = include_str!("../../../tests/fixtures/templates/muse_glimmer.jinja");
    family(template, &["<|start|>", "<|message|>", "<|eom|>"])
}

fn inkling() -> Family {
    family(include_str!("../../../tests/fixtures/templates/inkling2.jinja"), &inkling::CONTROLS)
}

fn in_inkling(name: &str, arguments: &str) -> String {
    let header = format!("<|message_model|>{name}<|content_invoke_tool_json|>");
    format!("{header}{{\"name\":\"{name}\",\"args\":{arguments}}}<|end_message|>")
}

const INKLING_THINKS: &str = "<|message_model|><|content_thinking|>Hm.<|end_message|>";
const INKLING_SAYS: &str = "<|message_model|><|content_text|>";

fn in_gemma(name: &str, arguments: &str) -> String {
    format!("<|tool_call>call:{name}{}<tool_call|>", arguments.replace('~', "<|\"|>"))
}

fn in_minimax(calls: &[(&str, &str)]) -> String {
    let calls =
        calls.iter().map(|(name, arguments)| format!("~<invoke name=\"{name}\">{arguments}~</invoke>\n"));
    format!("~<tool_call>\n{}~</tool_call>", String::from_iter(calls)).replace('~', MARK)
}

fn in_muse(name: &str, arguments: &str) -> String {
    let body = format!("<atem:invoke name=\"{name}\">\n{arguments}</atem:invoke>");
    format!(" to={name}<|message|><atem:function_calls>\n{body}\n</atem:function_calls>")
}

const NEXT: &str = "<|eom|><|start|>assistant";
const OSLO_IN_MUSE: &str = "<atem:parameter name=\"city\">Oslo</atem:parameter>\n";

/// Parameters of every type, within each other.
fn nested_schema() -> Value {
    let stop = json!({
        "type": "object", "required": ["at"], "additionalProperties": false,
        "properties": {"at": {"type": "string"}, "hours": {"type": "number", "minimum": 0}, "at:home": {"type": "boolean"}},
    });
    json!({
        "required": ["stops"],
        "properties": {
            "stops": {"type": "array", "items": stop, "maxItems": 3}, "pace": {"enum": ["slow", "7"]},
            "note": {"type": ["string", "null"], "maxLength": 40}, "more": {"type": "object"},
        },
    })
}

fn after_a_result() -> Value {
    let mut request = with_city();
    let call = json!({"id": "x", "function": {"name": "f", "arguments": r#"{"city":"Oslo"}"#}});
    request["messages"] = json!([
        {"role": "user", "content": "Rain?"},
        {"role": "assistant", "reasoning_content": "Hm.", "content": "Wait.", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "x", "content": "Yes."},
    ]);
    request
}

#[test]
fn each_thinks_speaks_and_calls_twice() {
    let answers = [
        (
            gemma(),
            format!(
                "<|channel>thought\nHm.\n<channel|>Wait.{}{}",
                in_gemma("f", "{city:~Oslo~}"),
                in_gemma("g", "{}")
            ),
        ),
        (
            minimax(),
            format!(
                "<mm:think>Hm.</mm:think>Wait.{}",
                in_minimax(&[("f", "~<city>Oslo~</city>"), ("g", "")])
            ),
        ),
        (
            muse(),
            [
                " to=self<|message|>Hm.",
                " to=user<|message|>Wait.",
                &in_muse("f", OSLO_IN_MUSE),
                &in_muse("g", ""),
            ]
            .join(NEXT),
        ),
        (
            inkling(),
            format!(
                "{INKLING_THINKS}{INKLING_SAYS}Wait.<|end_message|>{}{}",
                in_inkling("f", r#"{"city":"Oslo"}"#),
                in_inkling("g", "{}")
            ),
        ),
    ];
    for (family, answer) in answers {
        let request = with_city();
        assert_eq!(family.read(&request, &answer), called("Hm.", "Wait.", &[oslo(), ("g", json!({}))]));
        assert!(!family.prompt(&request).contains("You can call"));
        assert_eq!(family.read(&request, &answer.replace("city", "town")), None);
        for (field, value) in [("parallel_tool_calls", json!(false)), ("tool_choice", json!("required"))] {
            let mut request = with_city();
            request[field] = value;
            assert_eq!(family.read(&request, &answer), None, "{field}");
        }
    }
}

#[test]
fn each_thinks_before_words_and_before_json() {
    for (family, thoughts, no_thoughts) in [
        (gemma(), "<|channel>thought\nHm.<channel|>".to_owned(), ""),
        (minimax(), "<mm:think>Hm.</mm:think>".into(), "</mm:think>"),
        (muse(), format!(" to=self<|message|>Hm.{NEXT} to=user<|message|>"), " to=user<|message|>"),
        (inkling(), [INKLING_THINKS, INKLING_SAYS].concat(), INKLING_SAYS),
    ] {
        for request in [json!({}), with_city(), with_schema()] {
            assert_eq!(family.read(&request, &format!("{thoughts}[1]")), said("Hm.", "[1]"));
            assert_eq!(family.read(&request, &format!("{no_thoughts}[1]")), said("", "[1]"));
        }
        assert_eq!(family.read(&with_schema(), &format!("{thoughts}Yes.")), None);
    }
}

#[test]
fn gemma_s_values_are_json_s_with_a_mark_for_quotes() {
    let (gemma, request) = (gemma(), with_tools(nested_schema()));
    let read = |arguments: &str| gemma.read(&request, &in_gemma("f", arguments));
    let expected = json!({
        "stops": [{"at": "a \"b\",\n{c:\\}", "hours": 2.5}, {"at": "", "at:home": true}], "pace": "7", "note": null,
        "more": {"x y": [1, [], {}], "z": "é"},
    });
    let written = "{stops:[{at:~a \"b\",\n{c:\\}~,hours:2.5},{~at:home~:true, at: ~~}],pace:~7~,note:None,more:{x y:[1,[],{}],z:~é~}}";
    assert_eq!(read(written), called("", "", &[("f", expected)]));
    for wrong in [
        "{}",
        "{stops:[{}]}",
        "{stops:[],pace:7}",
        "{stops:[{at:\"a\"}]}",
        "{stops:[{at:~a~,hours:-1}]}",
        "{stops:[],stops:[]}",
    ] {
        assert_eq!(read(wrong), None, "{wrong}");
    }
}

#[test]
fn minimax_s_elements_get_their_types_from_the_schema() {
    let (minimax, request) = (minimax(), with_tools(nested_schema()));
    let read = |arguments: &str| minimax.read(&request, &in_minimax(&[("f", arguments)]));
    let expected = json!({
        "stops": [{"at": "12", "hours": 12}, {"at": "", "at:home": true}], "pace": "7", "note": " </note>\n",
        "more": {"invoke": [1, "a"]},
    });
    let written = "~<stops>~<item>~<at>12~</at>~<hours>12~</hours>~</item>~<item>~<at>~</at>~<at:home>true~</at:home>~</item>~</stops>\
                   ~<pace>7~</pace>~<note> </note>\n~</note>~<more>~<invoke>~<item>1~</item>~<item>a~</item>~</invoke>~</more>";
    assert_eq!(read(written), called("", "", &[("f", expected)]));
    assert_eq!(
        read("~<stops>~</stops>~<more>~</more>~<note>null~</note>"),
        called("", "", &[("f", json!({"stops": [], "more": {}, "note": null}))])
    );
    for wrong in ["", "~<stops>[]~</stops>", "~<stops>~</pace>", "~<stops>~<item>~</item>~</stops>"] {
        assert_eq!(read(wrong), None, "{wrong}");
    }
}

#[test]
fn an_empty_element_has_the_type_of_its_default_or_its_examples() {
    let minimax = minimax();
    for (schema, value) in [
        (json!({"default": []}), json!([])),
        (json!({"type": ["string", "array"], "examples": [["a"]]}), json!([])),
        (json!({"anyOf": [{"examples": [{"a": 1}]}, {"type": "null"}], "default": null}), json!({})),
        (json!({"type": "string", "default": []}), json!("")),
        (json!({}), json!("")),
    ] {
        let request = with_tools(json!({"properties": {"a": schema}}));
        assert_eq!(
            minimax.read(&request, &in_minimax(&[("f", "~<a>~</a>")])),
            called("", "", &[("f", json!({"a": value}))])
        );
    }
}

#[test]
fn whatever_either_writes_under_its_grammar_follows_the_schema() {
    // The test's own parser holds no number of any size.
    let mut schema = nested_schema();
    schema["properties"]["stops"]["items"]["properties"]["hours"]["maximum"] = 24.into();
    schema["properties"]["more"]["additionalProperties"] =
        json!({"type": ["string", "array"], "items": {"type": "boolean"}});
    let mut request = with_tools(schema.clone());
    request["tool_choice"] = json!({"type": "function", "function": {"name": "f"}});
    request["chat_template_kwargs"] = json!({"enable_thinking": false});
    let marked = [format!("{MARK}</"), format!("{MARK}<")];
    for (family, phrases) in
        [(gemma(), ["<|\"|>", "}", "]", ":", "7"]), (minimax(), [&marked[0], &marked[1], ">", "item>", "7"])]
    {
        for seed in 0..20 {
            let (.., calls) = family.babble(&request, &phrases, seed);
            assert!(Parameters(&schema).allow(&calls[0].1), "{seed}: {calls:?}");
        }
    }
}

#[test]
fn the_words_before_a_call_stay_before_it_and_the_turn_stays_open() {
    let prompt = gemma().prompt(&after_a_result());
    let turn =
        format!("[assistant]<|channel>thought\nHm.\n<channel|>Wait.{}", in_gemma("f", "{city:~Oslo~}"));
    assert!(
        prompt.ends_with(&format!(
            "{turn}<|tool_response>response:f{{value:<|\"|>Yes.<|\"|>}}<tool_response|>"
        )),
        "{prompt}"
    );
    let prompt = muse().prompt(&after_a_result());
    let turn = [" to=self<|message|>Hm.", " to=user<|message|>Wait.", &in_muse("f", OSLO_IN_MUSE)].join(NEXT);
    assert!(
        prompt.ends_with(&format!("{turn}<|eos|><|start|>tool<|message|>Yes.<|eos|><|start|>assistant")),
        "{prompt}"
    );
}

#[test]
fn a_wish_about_thoughts_reaches_each_template_by_its_own_name() {
    let wishing = |variables: Value| json!({"chat_template_kwargs": variables});
    let minimax = minimax();
    for (is_wanted, ending, answer, thoughts) in
        [(true, "]<mm:think>", "Hm.</mm:think>Yes.", "Hm."), (false, "]</mm:think>", "Yes.", "")]
    {
        let request = wishing(json!({"enable_thinking": is_wanted}));
        assert!(minimax.prompt(&request).ends_with(ending));
        assert_eq!(minimax.read(&request, answer), said(thoughts, "Yes."));
    }
    assert!(muse().prompt(&wishing(json!({"reasoning_effort": "low"}))).starts_with("Strength: low."));
    let thinks = |variables| gemma().prompt(&wishing(variables)).starts_with("<|think|>");
    let overruled = json!({"reasoning_effort": "high", "enable_thinking": false});
    assert_eq!([json!({}), json!({"reasoning_effort": "high"}), overruled].map(thinks), [false, true, false]);
}

#[test]
fn inkling_ends_even_its_last_message_and_is_told_an_effort() {
    let inkling = inkling();
    for request in [json!({}), with_city()] {
        let answer = format!("{INKLING_THINKS}{INKLING_SAYS}Yes.<|end_message|>");
        assert_eq!(inkling.read(&request, &answer), said("Hm.", "Yes."));
    }
    let crossed = in_inkling("g", "{}").replacen('g', "f", 2).replace("messafe", "message");
    assert_eq!(inkling.read(&with_city(), &crossed), None, "the header names another tool than the call");
    let call = in_inkling("f", r#"{"city":"Oslo"}"#);
    let turn = format!("{INKLING_THINKS}{INKLING_SAYS}Wait.<|end_message|>{call}");
    assert!(inkling.prompt(&after_a_result()).contains(&turn));
    let told = |variables| inkling.prompt(&json!({"chat_template_kwargs": variables}));
    assert!(told(json!({"enable_thinking": false})).contains("Effort: none."));
    assert!(told(json!({"enable_thinking": true})).contains("Effort: high."));
}

#[test]
fn inkling_s_spent_thoughts_are_ended_and_cannot_begin_again() {
    let model = &inkling().model;
    let (_, format) = inkling().compile(&with_city()).unwrap();
    let mut budget = crate::ThoughtBudget::new(model, &format, 3).unwrap().unwrap();
    model.encode_bare(inkling::THOUGHTS).into_iter().chain([72]).for_each(|token| budget.push(model, token));
    assert_eq!(Vec::from_iter(budget.due()), model.encode_bare(inkling::END));
    let mut allowed = vec![true; model.info().vocabulary as usize];
    budget.forbid_more(model, &mut allowed);
    let kinds = [inkling::THINKING, inkling::TEXT, inkling::CALL];
    assert_eq!(kinds.map(|kind| allowed[model.encode_bare(kind)[0] as usize]), [false, true, true]);
}

#[test]
fn muse_s_spent_thoughts_are_ended_and_cannot_begin_again() {
    let muse = muse();
    let (_, format) = muse.compile(&with_city()).unwrap();
    let mut budget = crate::ThoughtBudget::new(&muse.model, &format, 3).unwrap().unwrap();
    let mut tokens = muse.model.encode_bare(" to=self<|message|>");
    tokens.iter().for_each(|&token| budget.push(&muse.model, token));
    while let Some(token) = budget.due() {
        budget.push(&muse.model, token);
        tokens.push(token);
    }
    assert_eq!(tokens, muse.model.encode_bare(&format!(" to=self<|message|>{NEXT}")));
    muse.model.encode_bare(" to=").into_iter().for_each(|token| budget.push(&muse.model, token));
    let mut allowed = [true; 256];
    budget.forbid_more(&muse.model, &mut allowed);
    assert_eq!(b"suf".map(|letter| allowed[usize::from(letter)]), [false, true, true]);
}

#[test]
fn muse_refuses_a_tool_whose_calls_would_be_taken_for_words() {
    for name in ["user", "self"] {
        let request = json!({"tools": [{"name": name}]});
        assert!(
            muse()
                .compile(&request)
                .is_err_and(|error| error.field == "tools" && error.problem.contains(name))
        );
        assert!(gemma().compile(&request).is_ok());
    }
}
