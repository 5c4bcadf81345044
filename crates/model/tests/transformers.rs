//! The seeded model is a real Llama. `scripts/check-transformers.py` records the fixture.

mod common;

use common::{embed, forward, open};
use relay_model::{Kernels, export};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Deserialize)]
struct Session {
    model: String,
    tokens: Vec<u32>,
}

#[derive(Deserialize)]
struct Row {
    position: usize,
    logits: Vec<f32>,
}

#[test]
fn logits_agree_with_hugging_face_transformers() {
    let (session, rows) = include_str!("fixtures/transformers.jsonl").split_once('\n').unwrap();
    let session: Session = serde_json::from_str(session).unwrap();
    let model = open(&session.model, Kernels::best());
    let (outputs, width) = (forward(&model, embed(&model, &session.tokens)), model.info().width);
    assert!(!rows.is_empty());
    for row in rows.lines() {
        let Row { position, logits: theirs } = serde_json::from_str(row).unwrap();
        let ours = model.logits(&outputs[position * width..][..width]);
        assert_eq!(ours.len(), theirs.len());
        for (ours, theirs) in ours.iter().zip(theirs) {
            assert!((ours - theirs).abs() < 2e-4, "{ours} against {theirs} at position {position}");
        }
    }
}

/// If this changes on purpose, run the script again.
#[test]
fn the_export_is_the_folder_that_transformers_checked() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("new");
    export(&open("seeded:96", Kernels::best()), &folder).unwrap();
    let read = |name| std::fs::read(folder.join(name)).unwrap();
    assert_eq!(format!("{:016x}", xxh3_64(&read("model.safetensors"))), "41653f0bf7aa94d3");
    let config: serde_json::Value = serde_json::from_slice(&read("config.json")).unwrap();
    assert_eq!(
        config,
        serde_json::from_str::<serde_json::Value>(include_str!("fixtures/config.json")).unwrap()
    );
}
