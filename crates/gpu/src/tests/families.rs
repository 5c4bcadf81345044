//! The tiny checkpoint of each family, as a peer passes it.

use super::gpu;
use crate::{Backend, Plan, Rig};
use relay_model::device::{Device, Room};
use relay_model::{Blocks, Model, PAGE_POSITIONS, SpanLane, question};
use std::path::Path;
use std::sync::Arc;

/// Two sessions, of which one has drafts taken back, and later forks at a page's end.
fn story(model: Arc<Model>) -> Vec<u32> {
    let (span, width) = (0..model.info().blocks, model.info().width);
    let mut blocks = Blocks::new(model);
    blocks.hold(span.clone()).unwrap();
    let (mut sessions, mut values) =
        ([(); 2].map(|()| blocks.new_caches(span.clone())), question(usize::MAX));
    let mut bits = Vec::new();
    for (turn, counts) in [[66, 2], [4, 1], [1, 1], [1, 3]].into_iter().enumerate() {
        match turn {
            2 => sessions[0].iter_mut().for_each(|cache| cache.truncate(67)),
            3 => {
                let cut = sessions[0].iter().map(|cache| cache.cut(PAGE_POSITIONS)).min().unwrap();
                sessions[1] = sessions[0].clone();
                sessions[1].iter_mut().for_each(|cache| cache.truncate(cut));
                bits.push(cut);
            }
            _ => {}
        }
        let mut rows = counts.map(|count| Vec::from_iter(values.by_ref().take(count * width)));
        let lanes = sessions.iter_mut().zip(&mut rows);
        let lanes = lanes.map(|(caches, rows)| SpanLane { blocks: span.clone(), caches, rows });
        blocks.forward(&mut Vec::from_iter(lanes)).unwrap();
        assert!(rows.iter().flatten().all(|value| value.is_finite()));
        bits.extend(rows.iter().flatten().map(|value| value.to_bits()));
    }
    bits
}

/// Every other block is split, if it has experts.
fn is_exact_and_all_on_the_gpu(family: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../model/tests/fixtures/families").join(family);
    let files = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let first_gguf = files.filter(|it| it.extension().is_some_and(|it| it == "gguf")).min().unwrap();
    for path in [folder.join("folder"), first_gguf] {
        let open = || Arc::new(Model::open(&path.to_str().unwrap().parse().unwrap()).unwrap());
        let (model, plan) = (open(), Plan::new(open().shape().unwrap()));
        assert_eq!(plan.refusals(), [""; 0], "{path:?}");
        let rig = Rig::new(vec![Backend::start(gpu(), plan).unwrap()]);
        rig.spread(&[Room { whole: 1, split: 1 }], 0);
        model.use_device(Box::new(rig));
        assert!(story(model) == story(open()), "the bits of {path:?} differ");
    }
}

#[test]
pub fn gemma_is_exact() {
    ["gemma3", "gemma4", "gemma4-moe"].into_iter().for_each(is_exact_and_all_on_the_gpu);
}

#[test]
pub fn qwen_3_5_is_exact() {
    ["qwen3.5", "qwen3.5-moe"].into_iter().for_each(is_exact_and_all_on_the_gpu);
}

#[test]
fn muse_glimmer_is_exact() {
    is_exact_and_all_on_the_gpu("muse-glimmer");
}
