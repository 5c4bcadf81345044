//! A checkpoint that gives a NaN ends in one error, wherever it runs.

use std::path::Path;

use relay_model::NotFinite;
use tempfile::tempdir;

use crate::harness::{Process, relay};
use crate::tiny::Gguf;

/// Two blocks, of which the first has a NaN among its weights.
fn damaged(dir: &Path) -> &'static str {
    let mut gguf = Gguf::tiny(2);
    gguf.tensors.get_mut("blk.0.attn_norm.weight").unwrap().bytes[..4].fill(0xff);
    gguf.write(dir, "damaged.gguf").display().to_string().leak()
}

#[test]
fn the_reference_gives_no_answer_of_any_kind() {
    let dir = tempdir().unwrap();
    let model = damaged(dir.path());
    for ask in [r#"3"#, r#"0,"logits":true"#, r#"0,"embedding":"last""#, r#"0,"hidden_states":[0]"#] {
        Process::start(&mut relay(&format!("reference --model {model}")))
            .fed(&format!(r#"{{"prompt":[1,2],"max_tokens":{ask}}}"#))
            .expect_error(1, &[&NotFinite.to_string()]);
    }
}
