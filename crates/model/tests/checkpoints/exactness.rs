use crate::common::{self, embed, forward, step};
use crate::tiny::{Gguf, Tensor};
use crate::{open, run};
use relay_kernels::{Format, Linear, Rows};
use relay_model::{
    Checkpoint, History, Kernels, Lane, Model, ModelError, Part, Sampling, ShortFloat, export,
};
use serde_json::json;
use std::fs;
use tempfile::tempdir;

#[test]
fn every_instruction_set_and_number_of_threads_gives_the_same_bits() {
    let dir = tempdir().unwrap();
    let path = Gguf::tiny(2).write(dir.path(), "tiny.gguf");
    for (kernels, threads) in Kernels::available().into_iter().zip([1, 2, 3, 5, 8]) {
        let model = common::open(path.to_str().unwrap(), kernels);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        assert_eq!(pool.install(|| run(model)).digest.to_string(), "681c9c0fd411ab6c", "{kernels:?}");
    }
}

/// The same weights in F32, where nothing is rounded.
fn widened(mut gguf: Gguf) -> Gguf {
    use Format::*;
    let formats = [(1, F16), (2, Q4_0), (3, Q4_1), (8, Q8_0), (12, Q4_K), (14, Q6_K)];
    for Tensor { kind, shape, bytes } in gguf.tensors.values_mut() {
        let Some(&(_, format)) = formats.iter().find(|(number, _)| number == kind) else { continue };
        let inputs = shape[0] as usize;
        let rows = bytes.chunks(format.row_bytes(inputs).unwrap()).collect();
        let (linear, mut weights) =
            (Linear::new(&[Rows { format, rows }], inputs), vec![0.0; inputs * shape[1] as usize]);
        weights.chunks_mut(inputs).enumerate().for_each(|(output, row)| linear.row(output, row));
        (*kind, *bytes) = (0, weights.into_iter().flat_map(f32::to_le_bytes).collect());
    }
    gguf
}

#[test]
fn logits_agree_with_llama_cpp() {
    let theirs: Vec<f32> = serde_json::from_str(include_str!("../fixtures/llama-cpp.json")).unwrap();
    // The fixture is of widened weights. Most of the quantised model's difference is its values' 8 bits.
    for (gguf, name, tolerance) in
        [(Gguf::tiny(2), "tiny.gguf", 0.15), (widened(Gguf::tiny(2)), "widened.gguf", 1e-3)]
    {
        // The script that records the fixture finds the file there.
        let model = open(&gguf.write(env!("CARGO_TARGET_TMPDIR").as_ref(), name));
        let outputs = forward(&model, embed(&model, &Vec::from_iter((0..70).map(|i| i * 7 % 256))));
        let ours = model.logits(&outputs[69 * 256..]);
        assert_eq!(ours.len(), theirs.len());
        for (ours, theirs) in ours.iter().zip(&theirs) {
            assert!((ours - theirs).abs() < tolerance, "{ours} against {theirs} in {name}");
        }
    }
}

#[test]
fn neither_chunks_nor_neighbours_in_a_batch_change_a_bit() {
    let dir = tempdir().unwrap();
    let model = open(&Gguf::tiny(1).write(dir.path(), "tiny.gguf"));
    let (block, inputs) = (model.load_block(0).unwrap(), embed(&model, &Vec::from_iter(0..200)));
    let (mut alone, mut cache) = (inputs.clone(), block.new_cache());
    alone.chunks_mut(256).for_each(|row| step(&block, &mut cache, row));

    let (mut batched, mut cache) = (inputs, block.new_cache());
    for rows in batched.chunks_mut(131 * 256) {
        let mut hostile = [f32::NAN, f32::INFINITY, f32::MAX, 1e-44].repeat(3 * 64);
        let mut outputs = rows.to_vec();
        block.forward(&mut [
            Lane { cache: &mut block.new_cache(), rows: &mut hostile },
            Lane { cache: &mut block.new_cache(), rows: &mut Vec::new() },
            Lane { cache: &mut cache, rows: &mut outputs },
        ]);
        rows.copy_from_slice(&outputs);
    }
    assert_eq!(alone, batched);
}

#[test]
fn an_exported_folder_computes_the_bits_of_the_seeded_model() {
    let (dir, seeded) = (tempdir().unwrap(), common::open("seeded:5", Kernels::best()));
    export(&seeded, dir.path()).unwrap();
    let expected = run(seeded);
    assert_eq!(run(open(dir.path())), expected);

    // The same as a set of files, which must be found through their index.
    fs::rename(dir.path().join("model.safetensors"), dir.path().join("one.safetensors")).unwrap();
    let index = json!({"weight_map": {"lm_head.weight": "one.safetensors"}});
    fs::write(dir.path().join("model.safetensors.index.json"), index.to_string()).unwrap();
    assert_eq!(run(open(dir.path())), expected);
}

#[test]
fn a_missing_head_is_the_embedding() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    let mut head = gguf.tensors.remove("output.weight").unwrap();
    let tied = gguf.write(dir.path(), "tied.gguf");
    let embedding = &gguf.tensors["token_embd.weight"];
    (head.kind, head.bytes) = (embedding.kind, embedding.bytes.clone());
    gguf.tensors.insert("output.weight".into(), head);
    assert_eq!(run(open(&tied)), run(open(&gguf.write(dir.path(), "copied.gguf"))));
}

#[test]
fn a_checkpoint_is_known_by_every_bit_and_not_by_its_name() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(2));
    let id = |gguf: &Gguf, name| open(&gguf.write(dir.path(), name)).info().id;
    let first = id(&gguf, "a.gguf");
    assert_eq!(id(&gguf, "b.gguf"), first);
    *gguf.tensors.get_mut("blk.1.ffn_down.weight").unwrap().bytes.last_mut().unwrap() ^= 1;
    assert_ne!(id(&gguf, "a.gguf"), first);
}

#[test]
fn a_copy_takes_only_the_right_chunks_and_needs_only_its_own_blocks() {
    let dir = tempdir().unwrap();
    let whole = open(&Gguf::tiny(3).write(dir.path(), "tiny.gguf"));
    let source = whole.checkpoint().unwrap();
    let fetched = |bytes: &[u8]| Checkpoint::fetched("tiny", source.hash(), bytes.into(), dir.path());
    assert!(matches!(fetched(&source.manifest_bytes()[1..]), Err(ModelError::BadManifest { .. })));
    let model = Model::from(fetched(source.manifest_bytes()).unwrap());
    assert_eq!(model.info(), whole.info());

    let copy = model.checkpoint().unwrap();
    let [first, second] = copy.lacking(Part::Block(1))[..] else { panic!("a block has two chunks") };
    let wrong = copy.write_chunk(first, &source.read_chunk(second).unwrap());
    assert!(matches!(wrong, Err(ModelError::WrongChunk { .. })));
    copy.write_chunk(second, &source.read_chunk(second).unwrap()).unwrap();
    assert_eq!(copy.lacking(Part::Block(1)), [first]);
    assert!(matches!(model.load_block(1), Err(ModelError::Damaged { part: Part::Block(1), .. })));

    copy.write_chunk(first, &source.read_chunk(first).unwrap()).unwrap();
    let [ours, theirs] = [&model, &whole].map(|model| {
        let (block, mut rows) = (model.load_block(1).unwrap(), embed(&whole, &[1, 2, 3]));
        step(&block, &mut block.new_cache(), &mut rows);
        rows
    });
    assert_eq!(ours, theirs);
}

#[test]
fn a_file_that_changes_after_it_was_opened_is_not_computed_with() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(3));
    let model = open(&gguf.write(dir.path(), "tiny.gguf"));
    gguf.tensors.get_mut("blk.1.attn_q.weight").unwrap().bytes[99] ^= 1;
    gguf.write(dir.path(), "tiny.gguf");
    assert!(model.load_block(0).is_ok());
    assert!(matches!(model.load_block(1), Err(ModelError::Damaged { .. })));
}

/// llama.cpp's `Q4_K_M` of a 70B stores some value projections so.
#[test]
fn a_checkpoint_with_q5_k_among_its_formats_runs() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    let as_q4_k = run(open(&gguf.write(dir.path(), "q4.gguf")));
    // With fifth bits of zero, the weights are the same.
    let query = gguf.tensors.get_mut("blk.0.attn_q.weight").unwrap();
    query.bytes =
        query.bytes.chunks(144).flat_map(|unit| [&unit[..16], &[0; 32], &unit[16..]].concat()).collect();
    query.kind = 13;
    assert_eq!(run(open(&gguf.write(dir.path(), "q5.gguf"))), as_q4_k);
}

#[test]
fn a_quantised_model_caches_integers_and_sends_sixteen_bits_a_value() {
    let dir = tempdir().unwrap();
    let model = open(&Gguf::tiny(1).write(dir.path(), "tiny.gguf"));
    // Two heads of 64, with two bytes for a key, one for a value, and two scales.
    assert_eq!((model.footprint().position(), model.info().activation_bytes()), (2 * (3 * 64 + 8), 256 * 2));
    let outputs = forward(&model, embed(&model, &[1, 2, 3]));
    assert!(outputs.into_iter().all(|output| ShortFloat::exactly(output).is_some()));
}

#[test]
fn tokens_that_are_sampled_together_are_those_sampled_alone() {
    let dir = tempdir().unwrap();
    let model = open(&Gguf::tiny(1).write(dir.path(), "tiny.gguf"));
    let (outputs, history) = (forward(&model, embed(&model, &Vec::from_iter(0..11))), History::default());
    let samplings = Vec::from_iter((0..11).map(|seed| Sampling::new(seed, seed as f32 / 4.0)));
    let draws = outputs.chunks(256).zip(&samplings).zip(0..).map(|((row, how), at)| (row, how, at, &history));
    let alone =
        Vec::from_iter(draws.clone().map(|(row, how, at, history)| model.sample(row, how, at, history)));
    assert_eq!(model.sample_each(&Vec::from_iter(draws)), alone);
}

#[test]
fn damage_to_any_tensor_is_noticed_however_it_lies_across_chunks() {
    let dir = tempdir().unwrap();
    let model = Gguf::tiny(1).write(dir.path(), "tiny.gguf");
    for name in Gguf::tiny(1).tensors.keys() {
        for is_last_byte in [false, true] {
            let mut gguf = Gguf::tiny(1);
            gguf.write(dir.path(), "tiny.gguf");
            let (model, bytes) = (open(&model), &mut gguf.tensors.get_mut(name).unwrap().bytes);
            let at = if is_last_byte { bytes.len() - 1 } else { 0 };
            bytes[at] ^= 1;
            gguf.write(dir.path(), "tiny.gguf");
            assert!(matches!(model.load_block(0), Err(ModelError::Damaged { .. })), "{name}");
        }
    }
}

#[test]
fn a_file_with_fused_queries_keys_and_values_is_the_same_model() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    // A fused tensor has one format, so all three become rows of one that is large enough.
    let mut fused = gguf.tensors["blk.0.ffn_down.weight"].clone();
    let row_bytes = 256 / 32 * 34;
    (fused.shape, fused.bytes) = (vec![256, 512], fused.bytes[..512 * row_bytes].into());
    let parts = [("q", 0..256), ("k", 256..384), ("v", 384..512)];
    for (letter, rows) in parts {
        let (shape, bytes) =
            (vec![256, rows.len() as u64], fused.bytes[rows.start * row_bytes..rows.end * row_bytes].into());
        gguf.tensors.insert(format!("blk.0.attn_{letter}.weight"), Tensor { kind: fused.kind, shape, bytes });
    }
    let apart = open(&gguf.write(dir.path(), "apart.gguf"));
    gguf.tensors.retain(|name, _| !["attn_q.", "attn_k.", "attn_v."].iter().any(|stem| name.contains(stem)));
    gguf.tensors.insert("blk.0.attn_qkv.weight".into(), fused);
    assert_eq!(open(&gguf.write(dir.path(), "fused.gguf")).info().id, apart.info().id);
}
