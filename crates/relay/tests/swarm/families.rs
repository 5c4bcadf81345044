//! Every model family keeps its tokens and its digest through failovers, beyond its sliding window.

use std::path::Path;
use std::{fs, thread};

use relay_model::{Model, ModelSpec};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::harness::{FAMILIES, Swarm};

#[test]
fn every_family_outlives_the_loss_of_each_hop() {
    let families = Vec::from_iter(fs::read_dir(FAMILIES).unwrap().map(Result::unwrap));
    assert!(families.len() >= 8);
    // The swarms mostly wait, so they run side by side. A failure names its family as its thread.
    thread::scope(|scope| {
        for family in families {
            let thread = thread::Builder::new().name(family.file_name().to_string_lossy().into());
            thread.spawn_scoped(scope, move || kill_each_hop(&family.path().join("folder"))).unwrap();
        }
    });
}

fn kill_each_hop(checkpoint: &Path) {
    let model = without_end_token(checkpoint);
    let mut swarm = Swarm::of(model.path().display().to_string().leak(), "--step-ms 10");
    let blocks = Model::open(&ModelSpec::Path(checkpoint.into())).unwrap().info().blocks;
    let mut holders = ["0..1", &format!("1..{blocks}")].map(|span| swarm.pinned(&[span, span]));
    let mut session = swarm.generate(2, 300);
    for holders in &mut holders {
        // The windows are 24 positions long.
        session.take_tokens(30);
        let mut victim = session.take_hop(holders);
        victim.process.kill();
        session.until_rid_of(&victim);
    }
    session.finish();
}

/// A copy of a checkpoint whose answers last. With a vocabulary of 48, they would soon end by chance.
fn without_end_token(folder: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (name, mut bytes) = (entry.file_name(), fs::read(entry.path()).unwrap());
        if name.to_string_lossy().ends_with("config.json") {
            let mut json: Value = serde_json::from_slice(&bytes).unwrap();
            for pointer in ["", "/text_config"] {
                if let Some(fields) = json.pointer_mut(pointer).and_then(Value::as_object_mut) {
                    fields.retain(|key, _| !key.starts_with("eos_token"));
                    // Qwen4's n-grams need an end token, so they get one beyond the vocabulary.
                    if fields.get("ple_layer_ids").is_some_and(|blocks| !blocks[0].is_null()) {
                        fields.insert("eos_token_id".into(), fields["vocab_size"].clone());
                    }
                }
            }
            bytes = json.to_string().into();
        }
        fs::write(copy.path().join(name), bytes).unwrap();
    }
    copy
}
