//! Which of a folder's files and tensors are the model.

use crate::refusals::assert_refused;
use crate::tiny::{Gguf, number};
use crate::{configure, open, run};
use relay_model::{Model, ModelSpec, export};
use serde_json::json;
use std::{fs, path::Path};
use tempfile::{TempDir, tempdir};

const SINGLE: &str = "model.safetensors";

fn exported(blocks: u16) -> TempDir {
    let dir = tempdir().unwrap();
    export(&Model::open(&ModelSpec::Seeded(blocks)).unwrap(), dir.path()).unwrap();
    dir
}

fn write_index(dir: &Path, files: &[&str]) {
    let map = serde_json::Value::from_iter(files.iter().map(|&file| (file, file)));
    fs::write(dir.join("model.safetensors.index.json"), json!({"weight_map": map}).to_string()).unwrap();
}

#[test]
fn a_folder_s_own_head_is_used_although_its_settings_tie_it() {
    let dir = exported(1);
    let untied = run(open(dir.path()));
    configure(dir.path(), "tie_word_embeddings", true);
    assert_eq!(run(open(dir.path())), untied);
    configure(dir.path(), "tie_word_embeddings", "yes");
    assert_refused(dir.path(), "`tie_word_embeddings`");
}

#[test]
fn a_single_file_goes_before_the_shards_of_an_earlier_upload() {
    let (dir, earlier) = (exported(1), exported(2));
    let id = open(dir.path()).info().id;
    write_index(dir.path(), &["shard.safetensors"]);
    assert_eq!(open(dir.path()).info().id, id, "with the shard gone");
    fs::copy(earlier.path().join(SINGLE), dir.path().join("shard.safetensors")).unwrap();
    assert_eq!(open(dir.path()).info().id, id);
    write_index(dir.path(), &[SINGLE, "shard.safetensors"]);
    assert_refused(dir.path(), "twice");
}

#[test]
fn an_index_names_only_files_within_its_folder() {
    let (dir, private) = (exported(1), exported(1));
    fs::create_dir(dir.path().join("sub")).unwrap();
    fs::rename(dir.path().join(SINGLE), dir.path().join("sub/part (1).safetensors")).unwrap();
    write_index(dir.path(), &["./sub/part (1).safetensors"]);
    open(dir.path());

    let beside = format!("{}/{SINGLE}", private.path().file_name().unwrap().display());
    let ways = ["../", "sub/../../", "%2e%2e/", ".\t./", ".. /", "..\\", "a?/", "a#/", "C:", "//host/"];
    let absolute = private.path().join(SINGLE).display().to_string();
    for name in ways.map(|way| format!("{way}{beside}")).into_iter().chain([absolute]) {
        write_index(dir.path(), &[&name]);
        assert_refused(dir.path(), "no plain path");
    }
}

#[cfg(unix)]
#[test]
fn a_link_leaves_a_folder_only_for_the_blobs_of_hugging_face_s_cache() {
    use std::os::unix::fs::symlink;
    let (cache, private) = (tempdir().unwrap(), exported(1));
    let [blobs, dir] = ["blobs", "snapshots/main"].map(|it| cache.path().join("models--a--b").join(it));
    [&blobs, &dir].into_iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
    for name in ["config.json", SINGLE] {
        fs::copy(private.path().join(name), blobs.join(name)).unwrap();
        symlink(format!("../../blobs/{name}"), dir.join(name)).unwrap();
    }
    open(&dir);

    fs::remove_file(blobs.join(SINGLE)).unwrap();
    symlink(private.path().join(SINGLE), blobs.join(SINGLE)).unwrap();
    assert_refused(&dir, "outside it");
    // Any text at all would be published as a template.
    let dir = exported(1);
    symlink(private.path().join("config.json"), dir.path().join("chat_template.jinja")).unwrap();
    assert_refused(dir.path(), "outside it");
}

#[cfg(unix)]
#[test]
fn the_other_files_of_a_split_gguf_lie_beside_the_one_that_is_named() {
    use std::os::unix::fs::symlink;
    let elsewhere = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/families/gpt-oss-mxfp4");
    let (dir, names) = (tempdir().unwrap(), [1, 2, 3].map(|it| format!("model-0000{it}-of-00003.gguf")));
    names.iter().for_each(|name| symlink(elsewhere.join(name), dir.path().join(name)).unwrap());
    let named = dir.path().join(&names[0]);
    open(&named);

    fs::remove_file(&named).unwrap();
    fs::copy(elsewhere.join(&names[0]), &named).unwrap();
    assert_refused(&named, "outside it");
}

#[cfg(target_os = "linux")]
#[test]
fn a_link_that_is_changed_while_the_folder_is_read_leads_nowhere_else() {
    let (dir, private) = (exported(1), tempdir().unwrap());
    let [own, secret, link, draft] =
        [(&dir, "own"), (&private, "secret"), (&dir, "config.json"), (&dir, "draft")]
            .map(|(dir, name)| dir.path().join(name));
    fs::write(&own, r#"{"model_type": "own"}"#).unwrap();
    fs::write(&secret, r#"{"model_type": "leaked"}"#).unwrap();
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let read = |_| relay_model::Outline::read(&ModelSpec::Path(dir.path().into())).err();
            (0..5000).filter_map(read).map(|error| error.to_string()).find(|error| error.contains("leaked"))
        });
        for target in [&own, &secret].into_iter().cycle().take_while(|_| !reader.is_finished()) {
            std::os::unix::fs::symlink(target, &draft).unwrap();
            fs::rename(&draft, &link).unwrap();
        }
        assert_eq!(reader.join().unwrap(), None);
    });
}

#[cfg(unix)]
#[test]
fn a_pipe_or_a_huge_file_in_the_place_of_a_small_one_is_refused() {
    let dir = exported(1);
    let template = dir.path().join("chat_template.jinja");
    fs::File::create(&template).unwrap().set_len(128 << 20).unwrap();
    assert_refused(dir.path(), "too large");
    fs::remove_file(&template).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&template).status().unwrap().success());
    assert_refused(dir.path(), "no ordinary file");
}

#[test]
fn an_adapter_beside_the_weights_is_refused() {
    let dir = exported(1);
    // Merging leaves this behind.
    fs::write(dir.path().join("adapter_config.json"), "{}").unwrap();
    open(dir.path());
    fs::write(dir.path().join("adapter_model.safetensors"), "").unwrap();
    assert_refused(dir.path(), "adapter_config.json");
}

#[test]
fn a_way_of_picking_tokens_is_obeyed_or_refused_by_its_name() {
    let dir = exported(1);
    let generation = dir.path().join("generation_config.json");
    let temperature = || open(dir.path()).recommended_sampling().map(|sampling| sampling.temperature);
    let unsupported = json!({
        "suppress_tokens": [3], "begin_suppress_tokens": [3], "bad_words_ids": [[3, 4]], "forced_bos_token_id": 0,
        "no_repeat_ngram_size": 3, "min_new_tokens": 5, "typical_p": 0.9,
    });
    for (name, value) in unsupported.as_object().unwrap() {
        fs::write(&generation, json!({name: value}).to_string()).unwrap();
        assert_refused(dir.path(), &format!("`{name}`"));
    }
    let usual = json!({
        "suppress_tokens": [], "bad_words_ids": null, "num_beams": 1, "typical_p": 1.0, "min_length": 0,
        "token_healing": false, "max_new_tokens": 2048, "do_sample": false, "temperature": 0.5,
    });
    fs::write(&generation, usual.to_string()).unwrap();
    configure(dir.path(), "temperature", 0.25);
    assert_eq!(temperature(), Some(0.0));

    fs::remove_file(&generation).unwrap();
    assert_eq!(temperature(), Some(0.25));
    configure(dir.path(), "suppress_tokens", json!([3]));
    assert_refused(dir.path(), "`suppress_tokens`");

    let mut gguf = Gguf::tiny(1);
    gguf.metadata.insert("general.sampling.mirostat", number(2));
    assert_refused(&gguf.write(dir.path(), "tiny.gguf"), "`general.sampling.mirostat`");
}

#[test]
fn a_tokenizer_that_is_to_spell_out_special_tokens_is_refused() {
    let dir = exported(1);
    fs::write(dir.path().join("tokenizer_config.json"), r#"{"split_special_tokens": true}"#).unwrap();
    assert_refused(dir.path(), "`split_special_tokens`");
}

#[test]
fn a_folder_that_mlx_has_converted_is_refused_by_that_name() {
    for family in ["qwen3.5", "qwen3.5-moe", "qwen4"] {
        let dir = crate::copy_of(family);
        let files = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
        for path in files.filter(|path| path.extension().is_some_and(|it| it == "safetensors")) {
            let bytes = fs::read(&path).unwrap();
            let (length, rest) = bytes.split_first_chunk().unwrap();
            let (header, weights) = rest.split_at(u64::from_le_bytes(*length) as usize);
            let mut header: serde_json::Map<_, _> = serde_json::from_slice(header).unwrap();
            for (_, tensor) in header.iter_mut().filter(|(name, _)| name.contains("conv1d")) {
                tensor["shape"].as_array_mut().unwrap().swap(1, 2);
            }
            let header = serde_json::to_vec(&header).unwrap();
            fs::write(path, [&(header.len() as u64).to_le_bytes()[..], &header, weights].concat()).unwrap();
        }
        assert_refused(dir.path(), "as MLX saves");
    }
    let dir = exported(1);
    configure(dir.path(), "quantization", json!({"group_size": 64, "bits": 4}));
    assert_refused(dir.path(), "is MLX's");
}

#[test]
fn the_settings_of_deepseek_s_own_drafter_change_nothing() {
    let dir = crate::copy_of("deepseek-v4-fp4");
    let id = open(dir.path()).info().id;
    configure(dir.path(), "dspark_block_size", 5);
    configure(dir.path(), "dspark_target_layer_ids", json!([0, 1, 2]));
    assert_eq!(open(dir.path()).info().id, id);
}
