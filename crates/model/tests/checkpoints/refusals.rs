use crate::tiny::{Gguf, Tensor, flag, list, number, text};
use relay_model::{Model, ModelSpec, export};
use std::{fs, path::Path};
use tempfile::tempdir;

#[track_caller]
pub fn assert_refused(path: &Path, words: &str) {
    let error = Model::open(&ModelSpec::Path(path.into())).unwrap_err().to_string();
    assert!(error.contains(words) && error.contains(path.to_str().unwrap()), "{error}");
}

#[test]
fn an_unsupported_gguf_says_what_is_wrong() {
    let dir = tempdir().unwrap();
    let check = |words, change: fn(&mut Gguf)| {
        let mut gguf = Gguf::tiny(1);
        change(&mut gguf);
        assert_refused(&gguf.write(dir.path(), "bad.gguf"), words);
    };
    check("architecture is `gemma`", |gguf| gguf.metadata.extend([("general.architecture", text("gemma"))]));
    check("`longrope`", |gguf| gguf.metadata.extend([("llama.rope.scaling.type", text("longrope"))]));
    check("`falcon`", |gguf| gguf.metadata.extend([("tokenizer.ggml.pre", text("falcon"))]));
    check("key-value heads is 0", |gguf| {
        gguf.metadata.extend([("llama.attention.head_count_kv", number(0))])
    });
    check("make it [512, 256]", |gguf| gguf.metadata.extend([("llama.feed_forward_length", number(512))]));
    check("lacks the tensor `blk.1.", |gguf| gguf.metadata.extend([("llama.block_count", number(2))]));
    check("stored as TQ1_0", |gguf| gguf.tensors.get_mut("blk.0.ffn_down.weight").unwrap().kind = 34);
    check("`blk.0.attn_q.bias`", |gguf| {
        gguf.tensors
            .insert("blk.0.attn_q.bias".into(), Tensor { kind: 0, shape: vec![256], bytes: vec![0; 1024] });
    });
}

#[test]
fn a_gguf_file_with_two_of_one_name_is_refused() {
    let dir = tempdir().unwrap();
    let path = Gguf::tiny(1).write(dir.path(), "tiny.gguf");
    let whole = fs::read(&path).unwrap();
    for (old, new, words) in [("eos_token_id", "bos_token_id", "two values"), ("attn_v.", "attn_k.", "twice")]
    {
        let at = whole.windows(old.len()).position(|bytes| bytes == old.as_bytes()).unwrap();
        fs::write(&path, [&whole[..at], new.as_bytes(), &whole[at + new.len()..]].concat()).unwrap();
        assert_refused(&path, words);
    }
}

#[test]
fn a_truncated_or_foreign_file_is_called_so() {
    let dir = tempdir().unwrap();
    let path = Gguf::tiny(1).write(dir.path(), "tiny.gguf");
    let whole = fs::read(&path).unwrap();
    for length in [0, 10, 500, 3000, whole.len() / 2, whole.len() - 40] {
        fs::write(&path, &whole[..length]).unwrap();
        assert_refused(&path, "cut short");
    }
    fs::write(&path, "<html>Please log in to download this model.</html>").unwrap();
    assert_refused(&path, "no GGUF file");
    assert_refused(&dir.path().join("absent.gguf"), "cannot read");
}

#[test]
fn a_download_that_has_its_length_and_not_all_its_bytes_is_refused() {
    let (dir, folder) = (tempdir().unwrap(), tempdir().unwrap());
    export(&Model::open(&ModelSpec::Seeded(8)).unwrap(), folder.path()).unwrap();
    let (gguf, shard) =
        (Gguf::tiny(2).write(dir.path(), "tiny.gguf"), folder.path().join("model.safetensors"));
    for (model, file) in [(gguf.as_path(), &gguf), (folder.path(), &shard)] {
        let whole = fs::read(file).unwrap();
        let at = |tenth: usize| whole.len() * tenth / 10;
        for hole in (2..10).flat_map(|tenth| [at(tenth)..at(tenth + 1), at(tenth)..whole.len()]) {
            let mut bytes = whole.clone();
            bytes[hole].fill(0);
            fs::write(file, bytes).unwrap();
            assert_refused(model, "unfinished download");
        }
    }
}

#[test]
fn padding_dead_neurons_and_untrained_matrices_are_no_holes() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    for (name, rows) in [
        ("token_embd", 100..260),
        ("output", 100..260),
        ("blk.0.ffn_gate", 100..700),
        ("blk.0.ffn_up", 0..300),
        ("blk.0.ffn_down", 0..256),
        ("blk.0.attn_output", 0..256),
    ] {
        let Tensor { shape, bytes, .. } = gguf.tensors.get_mut(&format!("{name}.weight")).unwrap();
        let row = bytes.len() / shape[1] as usize;
        bytes[rows.start * row..rows.end * row].fill(0);
    }
    crate::open(&gguf.write(dir.path(), "zeros.gguf"));
}

#[test]
fn zeros_that_keep_to_rows_and_columns_are_no_hole_where_tensors_meet() {
    // In this file ffn_down, ffn_gate, ffn_norm and ffn_up follow each other. Each case has rows, and columns in eighths.
    let cases = [
        vec![("ffn_down", 255..256, 0..8), ("ffn_gate", 0..4, 0..8)],
        vec![("ffn_down", 0..256, 0..8), ("ffn_gate", 0..1, 0..8)],
        vec![("ffn_down", 0..256, 7..8), ("ffn_gate", 0..4, 0..8)],
        vec![("ffn_down", 252..256, 0..8), ("ffn_gate", 0..768, 0..1)],
        vec![("ffn_gate", 500..768, 0..8), ("ffn_gate", 0..768, 6..8)],
        vec![("attn_v", 0..128, 0..8), ("ffn_down", 0..256, 0..8), ("ffn_gate", 0..768, 0..8)],
    ];
    for case in cases {
        let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(2));
        for (name, rows, eighths) in case {
            let Tensor { shape, bytes, .. } = gguf.tensors.get_mut(&format!("blk.1.{name}.weight")).unwrap();
            let length = bytes.len() / shape[1] as usize;
            for row in bytes.chunks_mut(length).take(rows.end).skip(rows.start) {
                row[length * eighths.start / 8..length * eighths.end / 8].fill(0);
            }
        }
        crate::open(&gguf.write(dir.path(), "zeros.gguf"));
    }
}

#[test]
fn a_broken_folder_says_what_is_wrong() {
    let dir = tempdir().unwrap();
    assert_refused(dir.path(), "no config.json");
    export(&Model::open(&ModelSpec::Seeded(2)).unwrap(), dir.path()).unwrap();
    let (weights, config) = (dir.path().join("model.safetensors"), dir.path().join("config.json"));
    let whole = fs::read(&weights).unwrap();
    for length in [3, 100, whole.len() - 1] {
        fs::write(&weights, &whole[..length]).unwrap();
        assert_refused(dir.path(), "cut short");
    }
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("\"llama\"", "\"gemma\"")).unwrap();
    assert_refused(dir.path(), "architecture is `gemma`");
}

#[test]
fn a_tokenizer_s_setting_that_is_not_obeyed_is_refused_by_its_name() {
    let dir = tempdir().unwrap();
    let one_number = list(5, [vec![1, 0, 0, 0]].into_iter());
    for (key, value) in [
        ("tokenizer.ggml.normalizer.lowercase", flag(true)),
        ("tokenizer.ggml.remove_extra_whitespaces", flag(true)),
        ("tokenizer.ggml.suppress_tokens", one_number.clone()),
        ("tokenizer.ggml.token_type", one_number),
        ("tokenizer.ggml.add_bos_token", number(0)),
        ("tokenizer.ggml.invented_next_year", number(1)),
    ] {
        let mut gguf = Gguf::tiny(1);
        gguf.metadata.insert(key, value);
        assert_refused(&gguf.write(dir.path(), "bad.gguf"), key);
    }

    let dir = tempdir().unwrap();
    export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), dir.path()).unwrap();
    let tokenizer = r#"{"model": {"type": "BPE", "vocab": {}, "merges": []}, "decoder": {"type": "BPEDecoder", "suffix": "</w>"}}"#;
    fs::write(dir.path().join("tokenizer.json"), tokenizer).unwrap();
    assert!(crate::open(dir.path()).load_ends().unwrap_err().to_string().contains("BPEDecoder"));
}

#[test]
fn a_note_may_be_arrays_within_arrays_but_not_without_end() {
    let dir = tempdir().unwrap();
    let write = |depth| {
        let (mut gguf, innermost) = (Gguf::tiny(1), list(4, [vec![7, 0, 0, 0]].into_iter()));
        // An item has no type of its own before it.
        let nested = (0..depth).fold(innermost, |inner, _| list(9, [inner[4..].to_vec()].into_iter()));
        gguf.metadata.insert("general.tables", nested);
        gguf.write(dir.path(), "nested.gguf")
    };
    let hash = |depth| crate::open(&write(depth)).checkpoint().unwrap().hash();
    assert_eq!(hash(0), hash(3));
    assert_refused(&write(5000), "nested too deeply");
}
