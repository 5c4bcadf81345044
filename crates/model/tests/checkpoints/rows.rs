//! Rows that carry integers, and the table that one of those is looked up in.

use crate::common::{embed, pass};
use crate::{copy_of, open};
use relay_model::{Block, Blocks, Checkpoint, Model, ModelError, Part, Reference, SpanLane};
use safetensors::SafeTensors;
use std::{fs, path::Path, sync::Arc};

fn tokens() -> Vec<u32> {
    Vec::from_iter((0..40).map(|at| (at * at + at / 7) % 48))
}

/// The positions for which block 1 gives NaN, after one row's integers were changed.
fn spoilt_by(family: &str, position: usize, change: impl Fn(&mut [f32])) -> Vec<usize> {
    let dir = copy_of(family);
    let model = open(dir.path());
    let ([first, second], shape): ([Block; 2], _) =
        ([0, 1].map(|it| model.load_block(it).unwrap()), model.info().row(1));
    let mut rows = pass(&first, &mut first.new_cache(), &embed(&model, &tokens()));
    change(&mut rows[position * shape.len()..][shape.floats..shape.len()]);
    let outputs = pass(&second, &mut second.new_cache(), &rows);
    let rows = outputs.chunks(model.info().row(2).len()).enumerate();
    rows.filter(|(_, row)| row.iter().all(|value| value.is_nan())).map(|(position, _)| position).collect()
}

#[test]
fn a_token_id_that_is_none_spoils_its_row_and_all_later_ones() {
    for family in ["qwen4-moe", "deepseek-v4"] {
        assert_eq!(spoilt_by(family, 30, |integers| integers[0] = 47.0), [0; 0]);
        for id in [48.0, -1.0, 2.5, f32::NAN, f32::INFINITY] {
            assert_eq!(
                spoilt_by(family, 30, |integers| integers[0] = id),
                Vec::from_iter(30..40),
                "{id} in {family}"
            );
        }
    }
}

#[test]
fn so_do_picks_that_no_indexer_can_have_made() {
    // Its rows see all of the first 24 positions.
    assert_eq!(spoilt_by("glm-5.2", 30, |picks| picks[23] = 30.0), [0; 0]);
    for (position, nth, pick) in
        [(30, 23, 31.0), (30, 23, 0.0), (30, 0, 0.5), (30, 0, -1.0), (30, 5, f32::NAN), (9, 1, 1.0)]
    {
        let spoilt = spoilt_by("glm-5.2", position, |picks| picks[nth] = pick);
        assert_eq!(spoilt, Vec::from_iter(position..40), "{pick} at {position}");
    }
}

/// Changes every number in the table of n-grams, and nothing else.
fn flip_table(folder: &Path) {
    let files = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    for path in files.filter(|path| path.extension().unwrap() == "safetensors") {
        let mut bytes = fs::read(&path).unwrap();
        let (header_bytes, header) = SafeTensors::read_metadata(&bytes).unwrap();
        for (_, tensor) in header.tensors().into_iter().filter(|(name, _)| name.contains("ngram_embedding")) {
            let (start, end) = tensor.data_offsets;
            bytes[8 + header_bytes..][start..end].iter_mut().step_by(2).for_each(|byte| *byte ^= 1);
        }
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn a_table_that_changes_on_disk_is_not_computed_with() {
    let dir = copy_of("qwen4-moe");
    let model = Arc::new(open(dir.path()));
    let reference = Reference::new(model.clone()).unwrap();
    reference.try_activations(&tokens(), 3).unwrap();
    flip_table(dir.path());
    assert!(matches!(
        reference.try_activations(&tokens(), 3),
        Err(ModelError::Damaged { part: Part::Block(1), .. })
    ));
    assert!(matches!(model.load_block(1), Err(ModelError::Damaged { .. })));
}

#[test]
fn a_volunteer_reads_the_table_from_the_part_that_it_fetched() {
    let (dir, store) = (copy_of("qwen4-moe"), tempfile::tempdir().unwrap());
    let whole = Arc::new(open(dir.path()));
    let source = whole.checkpoint().unwrap();
    let copy =
        Checkpoint::fetched("copy", source.hash(), source.manifest_bytes().into(), store.path()).unwrap();
    for chunk in copy.lacking(Part::Block(1)) {
        copy.write_chunk(chunk, &source.read_chunk(chunk).unwrap()).unwrap();
    }
    let (reference, mut blocks) = (Reference::new(whole).unwrap(), Blocks::new(Arc::new(Model::from(copy))));
    blocks.hold(1..2).unwrap();
    let mut rows = reference.activations(&tokens(), 1);
    blocks
        .forward(&mut [SpanLane { blocks: 1..2, caches: &mut blocks.new_caches(1..2), rows: &mut rows }])
        .unwrap();
    assert_eq!(rows, reference.activations(&tokens(), 2));
}

#[test]
fn the_block_that_merges_a_model_s_streams_takes_no_intervention() {
    for (family, merges) in [("qwen4", true), ("deepseek-v4", true), ("inkling2", true), ("glm-5.2", false)] {
        let dir = crate::copy_of(family);
        let info = crate::open(dir.path()).info().clone();
        let refusal = |block: u16| {
            let items = serde_json::json!([{"block": block, "add": vec![1.0; info.width]}]);
            relay_model::Interventions::read(serde_json::from_value(items).unwrap(), &info, 1).err()
        };
        assert_eq!(refusal(info.blocks - 2), None);
        assert_eq!(refusal(info.blocks - 1).is_some_and(|it| it.to_string().contains("merges")), merges);
    }
}
