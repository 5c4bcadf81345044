//! A checkpoint that gives a NaN ends in one error, wherever it runs.

use std::path::Path;

use relay_model::NotFinite;
use serde_json::json;
use tempfile::tempdir;

use crate::harness::{Process, Swarm, relay};
use crate::tiny::Gguf;

/// Two blocks, with a NaN among the weights of one norm.
fn damaged(dir: &Path, norm: &str) -> &'static str {
    let mut gguf = Gguf::tiny(2);
    gguf.tensors.get_mut(norm).unwrap().bytes[..4].fill(0xff);
    gguf.write(dir, "damaged.gguf").display().to_string().leak()
}

#[test]
fn the_reference_gives_no_answer_of_any_kind() {
    let dir = tempdir().unwrap();
    let model = damaged(dir.path(), "blk.0.attn_norm.weight");
    for ask in [r#"3"#, r#"0,"logits":true"#, r#"0,"embedding":"last""#, r#"0,"hidden_states":[0]"#] {
        Process::start(&mut relay(&format!("reference --model {model}")))
            .fed(&format!(r#"{{"prompt":[1,2],"max_tokens":{ask}}}"#))
            .expect_error(1, &[&NotFinite.to_string()]);
    }
}

#[test]
fn a_swarm_ends_with_the_error_of_the_reference() {
    for norm in ["blk.0.attn_norm.weight", "output_norm.weight"] {
        let dir = tempdir().unwrap();
        let mut swarm = Swarm::of(damaged(dir.path(), norm), "");
        let _peers = swarm.pinned(&["0..1", "0..1", "1..2", "1..2"]);
        for flags in ["", "--verify"] {
            swarm.generate_with(flags, 5, 5).process.expect_error(1, &[&NotFinite.to_string()]);
        }
    }
}

#[test]
fn the_reference_and_a_swarm_give_the_same_tokens_before_the_error() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    let ask = |model: &str| {
        let line = r#"{"prompt":[1],"seed":1,"temperature":0.8,"max_tokens":9}"#;
        Process::start(&mut relay(&format!("reference --model {model}"))).fed(line)
    };
    let sound = gguf.write(dir.path(), "sound.gguf");
    let tokens =
        ask(sound.to_str().unwrap()).expect_exit(0)[0].json["tokens"].as_array().unwrap()[..3].to_vec();
    // The third token's embedding gets a NaN for a scale.
    let (third, row_bytes) = (tokens[2].as_u64().unwrap() as usize, 256 / 32 * 34);
    gguf.tensors.get_mut("token_embd.weight").unwrap().bytes[third * row_bytes..][..2]
        .copy_from_slice(&[0xff, 0x7f]);
    let model = gguf.write(dir.path(), "damaged.gguf").display().to_string().leak();

    let answer = ask(model).expect_exit(1)[0].json.clone();
    assert_eq!((&answer["tokens"], &answer["error"]), (&json!(tokens), &json!(NotFinite.to_string())));
    let mut swarm = Swarm::of(model, "");
    let _peer = swarm.pinned(&["0..1"]);
    let mut session = swarm.generate(1, 9);
    let lines = session.process.expect_exit(1);
    assert_eq!(
        Vec::from_iter(lines.iter().filter(|line| line.is("token")).map(|line| line.json["id"].clone())),
        tokens
    );
    let doubt = "Or the only holder of blocks 0..1 is at fault: `relay reference`, or a second holder, will show which";
    assert_eq!(lines[lines.len() - 1].json["message"], format!("{NotFinite}. {doubt}"));
}
