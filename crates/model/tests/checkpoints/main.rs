//! Checkpoints are exact, are known by their contents, and are refused with a reason.
//! `scripts/check-checkpoints.py` holds the same code to llama.cpp.

#[path = "../common/mod.rs"]
mod common;
mod exactness;
mod families;
mod not_finite;
mod refusals;
mod text;
mod tiny;

use relay_model::{Generated, Model, ModelSpec, Reference, Sampling};
use std::{path::Path, sync::Arc};

fn open(path: &Path) -> Model {
    Model::open(&ModelSpec::Path(path.into())).unwrap()
}

fn run(model: Model) -> Generated {
    let prompt: Vec<u32> = (0..70).map(|i| i * 7 % 256).collect();
    Reference::new(Arc::new(model)).unwrap().run(&prompt, &Sampling::new(7, 0.8), 20)
}
