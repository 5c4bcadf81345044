//! Checkpoints are exact, are known by their contents, and are refused with a reason.
//! `scripts/check-checkpoints.py` holds the same code to llama.cpp.

#[path = "../common/mod.rs"]
mod common;
mod exactness;
mod families;
mod folders;
mod multimodal;
mod not_finite;
mod recurrent;
mod refusals;
mod rows;
mod text;
mod tiny;

use relay_model::{Generated, Model, ModelSpec, Reference, Sampling};
use serde_json::Value;
use std::{fs, path::Path, sync::Arc};
use tempfile::{TempDir, tempdir};

fn open(path: &Path) -> Model {
    Model::open(&ModelSpec::Path(path.into())).unwrap()
}

/// A family's recorded folder, in a place where it may be changed.
fn copy_of(family: &str) -> TempDir {
    let (dir, families) =
        (tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/families"));
    for file in fs::read_dir(families.join(family).join("folder")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.path().join(file.file_name())).unwrap();
    }
    dir
}

fn configure(dir: &Path, setting: &str, value: impl Into<Value>) {
    let mut config: Value = serde_json::from_slice(&fs::read(dir.join("config.json")).unwrap()).unwrap();
    config[setting] = value.into();
    fs::write(dir.join("config.json"), config.to_string()).unwrap();
}

fn run(model: Model) -> Generated {
    let prompt: Vec<u32> = (0..70).map(|i| i * 7 % 256).collect();
    Reference::new(Arc::new(model)).unwrap().run(&prompt, &Sampling::new(7, 0.8), 20)
}
