use crate::open;
use crate::tiny::{Gguf, flag, list, number, string, text};
use relay_chat::{Chat, ChatMessage, ChatModel, Draw, Sampler, ThoughtBudget};
use relay_model::{InputError, Model, ModelSpec, Sampling, export};
use serde_json::json;
use std::collections::BTreeMap;
use std::{fs, path::Path};
use tempfile::tempdir;

fn decode(model: &Model, tokens: &[u32]) -> String {
    String::from_utf8(tokens.iter().flat_map(|&token| model.token_bytes(token)).collect()).unwrap()
}

fn chat(model: &Model, role: &str) -> Result<Vec<u32>, InputError> {
    model.chat_prompt(&[ChatMessage::new(role, " hi ")]).map(|(prompt, _)| prompt)
}

/// For a template that writes no message.
fn empty_chat(model: &Model) -> Vec<u32> {
    model.chat_prompt(&[ChatMessage::new("user", "")]).unwrap().0
}

fn gguf_with(keys: impl IntoIterator<Item = (&'static str, Vec<u8>)>) -> Model {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    gguf.metadata.extend(keys);
    let model = open(&gguf.write(dir.path(), "tiny.gguf"));
    model.load_ends().unwrap();
    model
}

fn folder_with(files: &[(&str, serde_json::Value)]) -> Model {
    let dir = tempdir().unwrap();
    export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), dir.path()).unwrap();
    files.iter().for_each(|(name, json)| fs::write(dir.path().join(name), json.to_string()).unwrap());
    let model = open(dir.path());
    model.load_ends().unwrap();
    model
}

fn added_token(id: u32, content: &str, special: bool) -> serde_json::Value {
    json!({
        "id": id, "content": content, "special": special,
        "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
    })
}

#[test]
fn a_gguf_file_s_chat_has_its_first_token_once_whoever_writes_it() {
    let prompt = |template, adds_first, first| {
        let model = gguf_with([
            ("tokenizer.chat_template", text(template)),
            ("tokenizer.ggml.add_bos_token", flag(adds_first)),
            ("tokenizer.ggml.bos_token_id", number(first)),
        ]);
        empty_chat(&model)
    };
    assert_eq!(prompt("!", true, 258), [258, 33]);
    assert_eq!(prompt("{{ bos_token }}!", true, 258), [258, 33]);
    assert_eq!(prompt("!", false, 258), [33]);
    // This first token is spelt `Ġhi`, and is no control token.
    assert_eq!(prompt("{{ bos_token }}!", true, 257), [257, 33]);
}

#[test]
fn thoughts_that_are_cut_short_end_without_a_chat_s_first_token() {
    let model = gguf_with([
        ("tokenizer.chat_template", text("{# </think> #}<think>")),
        ("tokenizer.ggml.add_bos_token", flag(true)),
        ("tokenizer.ggml.bos_token_id", number(258)),
    ]);
    let (prompt, format) = model.chat_prompt(&[ChatMessage::new("user", "")]).unwrap();
    assert_eq!(prompt[0], 258);
    let budget = ThoughtBudget::new(&model, &format, 0).unwrap();
    let mut sampler = Sampler::new(&prompt, Sampling::new(0, 1.0), None, None).within(budget);
    let Ok(Draw::Token(pick)) = sampler.pick(&model, &vec![1.0; model.info().width]) else {
        panic!("it picks none")
    };
    assert_eq!(model.token_spelling(pick.token), b"<");
}

#[test]
fn a_folder_s_chat_has_only_what_its_template_writes() {
    let model = json!({"type": "BPE", "vocab": {"h": 0}, "merges": []});
    let model = folder_with(&[
        ("tokenizer.json", json!({"added_tokens": [added_token(1, "<s>", true)], "model": model})),
        ("tokenizer_config.json", json!({"add_bos_token": true, "bos_token": "<s>", "chat_template": "h"})),
    ]);
    assert_eq!((model.encode("h"), empty_chat(&model)), (vec![1, 0], vec![0]));
}

#[test]
fn a_gguf_file_may_ask_for_an_end_token_after_each_text_but_a_chat_s() {
    let ending = ("tokenizer.ggml.add_eos_token", flag(true));
    assert_eq!(
        gguf_with([ending.clone(), ("tokenizer.ggml.add_bos_token", flag(false))]).encode("hi"),
        [256, 259]
    );
    let model = gguf_with([ending.clone()]);
    assert_eq!((model.encode("hi"), model.encode_bare("hi")), (vec![258, 256, 259], vec![256]));
    assert_eq!(chat(&model, "u").unwrap().last(), Some(&b'>'.into()));

    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    gguf.metadata.extend([ending]);
    gguf.metadata.remove("tokenizer.chat_template");
    let plain = chat(&open(&gguf.write(dir.path(), "plain.gguf")), "u").unwrap();
    assert_eq!((plain[0], plain.last()), (258, Some(&b':'.into())));
}

#[test]
fn added_tokens_are_decoded_as_the_tokenizer_s_decoder_says() {
    let spelt = |decoder| {
        let added = [added_token(1, "▁▁", false), added_token(2, "<s>", true)];
        let model = json!({"type": "BPE", "vocab": {"語": 0}, "merges": []});
        let tokenizer = json!({"added_tokens": added, "model": model, "decoder": decoder});
        decode(&folder_with(&[("tokenizer.json", tokenizer)]), &[0, 1, 2])
    };
    let replace = json!({"type": "Replace", "pattern": {"String": "▁"}, "content": " "});
    assert_eq!(spelt(json!({"type": "Sequence", "decoders": [replace, {"type": "ByteFallback"}]})), "語  ");
    assert_eq!(spelt(json!({"type": "Metaspace", "replacement": "▁"})), "語  ");
    assert_eq!(spelt(json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false})), "語▁▁");
}

#[test]
fn the_dropout_of_a_tokenizer_s_training_is_not_used() {
    let model = json!({"type": "BPE", "vocab": {"h": 0, "i": 1, "hi": 2}, "merges": ["h i"], "dropout": 1.0});
    assert_eq!(folder_with(&[("tokenizer.json", json!({"model": model}))]).encode(&"hi".repeat(99)), [2; 99]);
}

#[test]
fn byte_level_tokens_merge_and_come_back_as_the_text() {
    let dir = tempdir().unwrap();
    let model = open(&Gguf::tiny(1).write(dir.path(), "tiny.gguf"));
    assert_eq!(model.encode("hi hi!</s>"), [258, 256, 257, 33, 259]);
    assert_eq!(model.info().end_tokens, [259]);
    assert_eq!(decode(&model, &model.encode("né\n🐟\u{ad} hi\x7f")), "né\n🐟\u{ad} hi\x7f");
}

#[test]
fn sentence_piece_tokens_merge_by_score_and_fall_back_to_bytes() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    let pieces = ["<s>", "▁", "a", "b", "▁a", "ab"];
    let tokens: Vec<_> =
        (0..254).map(|byte| format!("<0x{byte:02X}>")).chain(pieces.map(Into::into)).collect();
    let kind = |id: u32| [6u32, 3, 1][(id.max(253) - 253).min(2) as usize].to_le_bytes().into();
    gguf.metadata.extend([
        ("tokenizer.ggml.model", text("llama")),
        ("tokenizer.ggml.tokens", list(8, tokens.iter().map(|token| string(token)))),
        ("tokenizer.ggml.token_type", list(5, (0..260).map(kind))),
        ("tokenizer.ggml.scores", list(6, (0..260).map(|id| (id as f32).to_le_bytes().into()))),
        ("tokenizer.ggml.bos_token_id", number(254)),
    ]);
    let model = open(&gguf.write(dir.path(), "tiny.gguf"));
    let tokens = model.encode("ab aé");
    assert_eq!(tokens, [254, 255, 259, 258, 0xc3, 0xa9]);
    assert_eq!(decode(&model, &tokens), " ab aé");
}

#[test]
fn a_chat_follows_the_template_and_hears_its_objections() {
    let dir = tempdir().unwrap();
    let model = open(&Gguf::tiny(1).write(dir.path(), "tiny.gguf"));
    assert_eq!(chat(&model, "u").unwrap(), [258, b'U'.into(), 257, 259, b'>'.into()]);
    assert_eq!(chat(&model, "tool"), Err(InputError::Chat { reason: "no tools here".into() }));
    assert!(model.chat_prompt(&[]).is_err());
}

#[test]
fn a_folder_has_its_own_tokenizer_and_template_or_else_plain_ones() {
    let dir = tempdir().unwrap();
    export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), dir.path()).unwrap();
    let model = open(dir.path());
    assert_eq!(decode(&model, &chat(&model, "user").unwrap()), "user:  hi \nassistant:");

    let write = |name, json: serde_json::Value| fs::write(dir.path().join(name), json.to_string()).unwrap();
    let vocabulary = json!({"h": 0, "i": 1, "hi": 2, "$": 3});
    write("tokenizer.json", json!({"model": {"type": "BPE", "vocab": vocabulary, "merges": ["h i"]}}));
    let template = "{{ messages[0].content | trim }}{{ eos_token }}";
    write("tokenizer_config.json", json!({"chat_template": template, "eos_token": {"content": "$"}}));
    write("generation_config.json", json!({"eos_token_id": [3, 1]}));
    let model = open(dir.path());
    assert_eq!(chat(&model, "user").unwrap(), [2, 3]);
    assert_eq!(model.info().end_tokens, [1, 3]);
}

#[test]
fn a_folder_s_settings_may_ask_for_a_first_token() {
    let dir = tempdir().unwrap();
    export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), dir.path()).unwrap();
    let write = |name, json: serde_json::Value| fs::write(dir.path().join(name), json.to_string()).unwrap();
    let added = json!([{
        "id": 1, "content": "<s>", "special": true,
        "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
    }]);
    write(
        "tokenizer.json",
        json!({"added_tokens": added, "model": {"type": "BPE", "vocab": {"h": 0}, "merges": []}}),
    );
    for (is_wanted, ids) in [(false, &[0][..]), (true, &[1, 0])] {
        write("tokenizer_config.json", json!({"add_bos_token": is_wanted, "bos_token": "<s>"}));
        assert_eq!(open(dir.path()).encode("h"), ids);
    }
}

/// `scripts/check-tokenizers.py` records the part of each real vocabulary that a text needs, and the original's ids.
#[test]
fn each_family_s_tokenizer_cuts_a_hard_text_as_the_original_does() {
    for name in
        ["llama-bpe", "mistral", "tekken", "qwen2", "qwen35", "gpt-4o", "deepseek-v3", "glm4", "kimi-k2"]
    {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/tokenizers").join(name);
        let model = open(&path.with_extension("gguf"));
        let answers: BTreeMap<String, Vec<u32>> =
            serde_json::from_slice(&fs::read(path.with_extension("json")).unwrap()).unwrap();
        let (text, ids) = answers.first_key_value().unwrap();
        assert_eq!(&model.encode(text), ids, "{name}");
        assert_eq!(decode(&model, ids).trim_start(), text.trim_start(), "{name}");
    }
}

#[test]
fn an_agent_s_instructions_are_joined_for_a_template_that_wants_users_and_assistants_in_turn() {
    let dir = tempdir().unwrap();
    export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), dir.path()).unwrap();
    let template = "{% for m in messages %}{% if m.role != ['user', 'assistant'][loop.index0 % 2] %}\
                    {{ raise_exception('out of turn') }}{% endif %}[{{ m.content }}]{% endfor %}";
    fs::write(dir.path().join("chat_template.jinja"), template).unwrap();
    let turns = [
        ("developer", "a"),
        ("developer", "b"),
        ("user", "c"),
        ("user", "d"),
        ("assistant", "e"),
        ("user", "f"),
    ];
    let model = open(dir.path());
    let (prompt, _) = model.chat_prompt(&turns.map(|(role, text)| ChatMessage::new(role, text))).unwrap();
    assert_eq!(decode(&model, &prompt), "[a\n\nb\n\nc\n\nd][e][f]");
}

#[test]
fn a_run_of_over_a_million_spaces_leaves_its_last_to_the_next_word() {
    let bytes = |cuts| json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": cuts});
    let pattern = json!({"Regex": r" ?\p{L}+|\s+(?!\S)|\s+"});
    let split = json!({"type": "Split", "pattern": pattern, "behavior": "Isolated", "invert": false});
    let vocabulary = json!({"a": 0, "Ġ": 1, "ĠĠ": 2, "Ġa": 3});
    let model = json!({"type": "BPE", "vocab": vocabulary, "merges": ["Ġ Ġ", "Ġ a"]});
    for steps in [json!({"type": "Sequence", "pretokenizers": [split, bytes(false)]}), bytes(true)] {
        let model = folder_with(&[("tokenizer.json", json!({"pre_tokenizer": steps, "model": model}))]);
        for spaces in [1, 2, 255, 256, 257, 258, 259, 514, 1_000_100] {
            let run = [vec![2; (spaces - 1) / 2], vec![1; (spaces - 1) % 2]].concat();
            let tokens = model.encode_bare(&format!("a{}a", " ".repeat(spaces)));
            assert!(tokens == [vec![0], run, vec![3]].concat(), "{spaces} by {steps}");
        }
    }
}

#[test]
fn a_gguf_file_s_tokenizer_keys_are_obeyed() {
    let (nfc, pre) = ("tokenizer.ggml.normalizer.nfc", "tokenizer.ggml.pre");
    assert_eq!(gguf_with([(nfc, flag(true))]).encode_bare("e\u{301}"), [0xc3, 0xa9]);
    assert_eq!(
        gguf_with([(nfc, flag(false)), (pre, text("qwen2"))]).encode_bare("e\u{301}"),
        [101, 0xcc, 0x81]
    );
    let ends = list(4, [7u32.to_le_bytes().into()].into_iter());
    assert_eq!(gguf_with([("tokenizer.ggml.eos_token_ids", ends)]).info().end_tokens, [7, 259]);

    let tokens = ["▁", "a"].map(String::from).into_iter().chain((2..260).map(|id| format!("<{id}>")));
    let tokens = list(8, Vec::from_iter(tokens).iter().map(|token| string(token)));
    let scores = list(6, (0..260).map(|_| vec![0; 4]));
    for (scheme, ids) in
        [("always", &[0, 1, 259, 0, 1][..]), ("first", &[0, 1, 259, 1]), ("never", &[1, 259, 1])]
    {
        let model = gguf_with([
            ("tokenizer.ggml.model", text("llama")),
            ("tokenizer.ggml.tokens", tokens.clone()),
            ("tokenizer.ggml.scores", scores.clone()),
            ("tokenizer.ggml.metaspace.prepend_scheme", text(scheme)),
        ]);
        assert_eq!(model.encode_bare("a<259>a"), ids, "{scheme}");
    }
}

#[test]
fn a_conversation_with_tools_takes_the_template_for_tools() {
    let usual = " usual {{ messages[0].content }} \n";
    let for_tools = "{% macro show(call) %}<tool_call>{{ call.function | tojson }}</tool_call>{% endmacro %}\
                     with {{ tools | tojson }}{% for m in messages %}[{{ m.content }}\
                     {% for call in m.tool_calls %}{{ show(call) }}{% endfor %}{{ eos_token }}{% endfor %}[";
    let named = json!([{"name": "tool_use", "template": for_tools}, {"name": "default", "template": usual}]);
    let keys =
        [("tokenizer.chat_template", text(usual)), ("tokenizer.chat_template.tool_use", text(for_tools))];
    for model in [gguf_with(keys), folder_with(&[("tokenizer_config.json", json!({"chat_template": named}))])]
    {
        let prompt = |tools| {
            let chat = json!({"messages": [{"role": "user", "content": "hi"}], "tools": tools});
            decode(&model, &serde_json::from_value::<Chat>(chat).unwrap().prompt(&model).unwrap().0)
        };
        assert_eq!(prompt(json!([])), " usual hi ");
        let with_tools = prompt(json!([{"name": "fish"}]));
        assert!(with_tools.starts_with("with [") && with_tools.contains("fish"), "{with_tools}");
    }
}

/// The ids are transformers'.
#[test]
fn a_folder_s_other_files_add_tokens_to_its_tokenizer() {
    let model = json!({"type": "BPE", "vocab": {"a": 0, "b": 1, " ": 2}, "merges": []});
    let tokenizer =
        ("tokenizer.json", json!({"added_tokens": [added_token(3, "<s>", true)], "model": model}));
    let tokens = |name, json| folder_with(&[tokenizer.clone(), (name, json)]).encode("ab<s> b");
    let config = |json| tokens("tokenizer_config.json", json);
    assert_eq!(config(json!({})), [0, 1, 3, 2, 1]);
    assert_eq!(config(json!({"added_tokens_decoder": {"4": added_token(4, "ab", false)}})), [4, 3, 2, 1]);
    assert_eq!(
        config(json!({"added_tokens_decoder": {"3": {"content": "<s>", "rstrip": true}}})),
        [0, 1, 3, 1]
    );
    assert_eq!(config(json!({"pad_token": " b", "additional_special_tokens": ["ab"]})), [5, 3, 4]);
    assert_eq!(tokens("added_tokens.json", json!({" b": 5, "ab": 4})), [4, 3, 5]);
    assert_eq!(tokens("special_tokens_map.json", json!({"eos_token": {"content": "ab"}})), [4, 3, 2, 1]);
}

#[test]
fn a_special_token_that_is_a_piece_of_a_full_unigram_vocabulary_is_cut_out() {
    let pieces = [json!(["a", -1]), json!(["b", -1]), json!(["ab", -9])].into_iter();
    let pieces = Vec::from_iter(pieces.chain((3..256).map(|id| json!([format!("<{id}>"), -1]))));
    let tokenizer = ("tokenizer.json", json!({"model": {"type": "Unigram", "vocab": pieces}}));
    let tokens = |config| folder_with(&[tokenizer.clone(), ("tokenizer_config.json", config)]).encode("abb");
    assert_eq!(tokens(json!({})), [0, 1, 1]);
    assert_eq!(tokens(json!({"eos_token": "ab"})), [2, 1]);
}

#[test]
fn a_template_knows_each_special_token_by_its_role_in_either_file() {
    let template = "\n{{ bos_token }}{{ pad_token }}{{ messages[0].content }}{{ image_token }}";
    let model = folder_with(&[
        (
            "tokenizer_config.json",
            json!({"chat_template": template, "extra_special_tokens": {"image_token": "\"\\"}}),
        ),
        ("special_tokens_map.json", json!({"bos_token": "<s>", "pad_token": {"content": "<p>"}})),
    ]);
    assert_eq!(decode(&model, &chat(&model, "user").unwrap()), "\n<s><p> hi \"\\");
}

#[test]
fn a_long_run_of_spaces_is_cut_alike_after_an_added_space_and_by_any_branch_of_a_pattern() {
    let bytes = |cuts| json!({"type": "ByteLevel", "add_prefix_space": cuts, "trim_offsets": false, "use_regex": cuts});
    let pattern = json!({"Regex": r"\s+(?!\S)| ?\p{L}+|\s+"});
    let split = json!({"type": "Split", "pattern": pattern, "behavior": "Isolated", "invert": false});
    let model =
        json!({"type": "BPE", "vocab": {"a": 0, "Ġ": 1, "ĠĠ": 2, "Ġa": 3, "1": 4}, "merges": ["Ġ Ġ", "Ġ a"]});
    for (steps, first) in
        [(json!({"type": "Sequence", "pretokenizers": [split, bytes(false)]}), 0), (bytes(true), 3)]
    {
        let model = folder_with(&[("tokenizer.json", json!({"pre_tokenizer": steps, "model": model}))]);
        let tokens = model.encode_bare(&format!("a1{}a", " ".repeat(1_000_100)));
        assert!(tokens == [vec![first, 4], vec![2; 500_049], vec![1, 3]].concat(), "{steps}");
    }
}

#[test]
fn an_end_token_counts_wherever_a_folder_names_it() {
    let added = [
        added_token(2, "<|im_end|>", true),
        added_token(3, "<|eot_id|>", true),
        added_token(4, "<stop>", false),
    ];
    let model = json!({"type": "BPE", "vocab": {"a": 0, "$": 1}, "merges": []});
    for (file, settings, end) in [
        ("tokenizer_config.json", json!({"eos_token": "<|im_end|>"}), 2),
        ("tokenizer_config.json", json!({"eos_token": {"__type": "AddedToken", "content": "<stop>"}}), 4),
        ("tokenizer_config.json", json!({"eos_token": "$"}), 1),
        (
            "tokenizer_config.json",
            json!({"eos_token": "<new>", "added_tokens_decoder": {"5": {"content": "<new>"}}}),
            5,
        ),
        ("special_tokens_map.json", json!({"eos_token": {"content": "<|im_end|>"}}), 2),
        ("tokenizer_config.json", json!({"chat_template": "{{ messages[0].content }}<|eot_id|>"}), 3),
    ] {
        let model = folder_with(&[
            ("tokenizer.json", json!({"model": model, "added_tokens": added})),
            ("generation_config.json", json!({"eos_token_id": 0})),
            (file, settings.clone()),
        ]);
        assert_eq!(model.info().end_tokens, [0, end], "{settings}");
    }
}
