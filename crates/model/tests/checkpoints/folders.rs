//! Which of a folder's files and tensors are the model.

use crate::refusals::assert_refused;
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
