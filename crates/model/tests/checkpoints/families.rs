//! Tiny checkpoints of each family, as transformers saved them and as llama.cpp's converter wrote them, in several
//! files each. `scripts/check-families.py` records them with transformers' logits.

use crate::common::{self, embed, forward, pass};
use crate::{configure, copy_of, open};
use half::bf16;
use relay_model::{Block, CacheCost, Checkpoint, Kernels, KvFormat, Lane, Model, PAGE_POSITIONS, Recurrence};
use safetensors::{Dtype, SafeTensors, tensor::TensorView};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, thread};

/// The logits' deviation is about 1. Ours differ by the rounding of the KV cache and of activations to 16 bits.
const TOLERANCE: f32 = 0.02;
/// A quantised model's values have only 8.
const TOLERANCE_IN_INTEGERS: f32 = 0.04;

#[derive(Deserialize)]
struct Record {
    tokens: Vec<u32>,
    positions: Vec<usize>,
    /// For each file or folder, at each position.
    logits: BTreeMap<String, Vec<Vec<f32>>>,
}

struct Case {
    path: PathBuf,
    tokens: Vec<u32>,
    logits: Vec<(usize, Vec<f32>)>,
}

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/families")
}

fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for family in fs::read_dir(fixtures()).unwrap().map(|entry| entry.unwrap().path()) {
        let Record { tokens, positions, logits } =
            serde_json::from_slice(&fs::read(family.join("logits.json")).unwrap()).unwrap();
        cases.extend(logits.into_iter().map(|(file, rows)| Case {
            path: family.join(file),
            tokens: tokens.clone(),
            logits: positions.iter().copied().zip(rows).collect(),
        }));
    }
    assert_eq!(cases.len(), 64);
    cases
}

impl Case {
    fn open(&self, kernels: Kernels) -> Model {
        common::open(self.path.to_str().unwrap(), kernels)
    }
}

fn bits(floats: &[f32]) -> Vec<u32> {
    floats.iter().map(|float| float.to_bits()).collect()
}

/// The checkpoint and the position of the known issue below.
const STRAY: (&str, usize) = ("deepseek-v4-fp4/folder", 255);
/// How far the known issue says that it strays.
const TOLERANCE_OF_STRAY: f32 = 0.15;

/// `excuses` gives the positions that may stray.
fn expect_logits(case: &Case, excuses: impl Fn(usize) -> bool) {
    let model = case.open(Kernels::best());
    let (outputs, width) = (forward(&model, embed(&model, &case.tokens)), model.info().width);
    let has_integers = model.shape().unwrap().kv_format == KvFormat::Integers;
    let tolerance = if has_integers { TOLERANCE_IN_INTEGERS } else { TOLERANCE };
    for (position, theirs) in &case.logits {
        let tolerance = if excuses(*position) { TOLERANCE_OF_STRAY } else { tolerance };
        let ours = model.logits(&outputs[position * width..][..width]);
        assert_eq!(ours.len(), theirs.len());
        for (ours, theirs) in ours.iter().zip(theirs) {
            assert!(
                (ours - theirs).abs() < tolerance,
                "{ours} against {theirs} at {position} of {:?}",
                case.path
            );
        }
    }
}

#[test]
fn every_family_gives_the_logits_of_transformers_from_both_kinds_of_file() {
    for case in cases() {
        expect_logits(&case, |position| case.path.ends_with(STRAY.0) && position == STRAY.1);
    }
}

// Known issue: journal/bugs/deepseek-v4-a-logit-strays-in-integers.md
#[test]
#[should_panic(expected = "at 255 of")]
fn a_quantised_deepseek_v4_gives_the_logits_of_transformers_at_every_position() {
    let case = cases().into_iter().find(|case| case.path.ends_with(STRAY.0)).unwrap();
    expect_logits(&case, |_| false);
}

// Known issue: journal/bugs/checkpoints-a-gguf-file-lacks-its-window.md
#[test]
#[should_panic(expected = "at 24 of")]
fn a_converted_mistral_with_a_window_of_its_own_gives_the_logits_of_its_folder() {
    let case = cases().into_iter().find(|case| case.path.ends_with("mistral/folder")).unwrap();
    expect_logits(&Case { path: case.path.with_file_name("model-00001-of-00002.gguf"), ..case }, |_| false);
}

/// Each block, with the length of the rows that it takes.
fn blocks(model: &Model) -> impl Iterator<Item = (Block, usize)> {
    (0..model.info().blocks).map(|index| (model.load_block(index).unwrap(), model.info().input(index).len()))
}

#[test]
fn no_family_s_bits_depend_on_the_batch_the_chunks_the_threads_or_the_cpu() {
    for case in cases() {
        let model = case.open(Kernels::best());
        let inputs = embed(&model, &case.tokens);
        let mut alone = inputs.clone();
        for (block, length) in blocks(&model) {
            let mut cache = block.new_cache();
            alone = alone.chunks(length).flat_map(|row| pass(&block, &mut cache, row)).collect();
        }

        for (kernels, (threads, chunk)) in
            Kernels::available().into_iter().zip([(1, 150), (2, 7), (3, 64), (5, 23), (8, 41)])
        {
            let (model, mut batched) = (case.open(kernels), inputs.clone());
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            for (block, length) in blocks(&model) {
                let mut cache = block.new_cache();
                for mut rows in std::mem::take(&mut batched).chunks(chunk * length).map(<[f32]>::to_vec) {
                    // Copies of a row crowd its experts, which must not push it out.
                    let mut rivals = rows[..length].repeat(9);
                    let hostile = [f32::NAN, f32::INFINITY, f32::MAX, 1e-44].into_iter().cycle();
                    let mut hostile = hostile.take(2 * length).collect();
                    pool.install(|| {
                        block.forward(&mut [
                            Lane { cache: &mut block.new_cache(), rows: &mut rivals },
                            Lane { cache: &mut block.new_cache(), rows: &mut hostile },
                            Lane { cache: &mut cache, rows: &mut rows },
                        ])
                    });
                    batched.extend(rows);
                }
            }
            assert!(bits(&alone) == bits(&batched), "{:?} with {kernels:?}", case.path);
        }
    }
}

#[test]
fn every_family_takes_drafts_back_without_a_trace() {
    for case in cases() {
        let model = case.open(Kernels::best());
        let mut rows = embed(&model, &case.tokens);
        let straight = forward(&model, rows.clone());
        for (block, length) in blocks(&model) {
            let (mut cache, inputs) = (block.new_cache(), std::mem::take(&mut rows));
            for chunk in inputs.chunks(21 * length) {
                let committed = cache.positions();
                pass(&block, &mut cache, &inputs[3 * length..35 * length]);
                cache.truncate(committed);
                rows.extend(pass(&block, &mut cache, chunk));
            }
        }
        assert!(bits(&rows) == bits(&straight), "{:?}", case.path);
    }
}

/// A follow-up starts from a clone that is cut back, while the original may go on. `recurrent.rs` has longer sessions.
#[test]
fn a_clone_of_any_family_s_cache_goes_on_from_any_page() {
    for case in cases() {
        let model = case.open(Kernels::best());
        // Past a kept state, and past the fold after it.
        let positions = if model.info().recurrence.is_some() { 1360 } else { case.tokens.len() };
        let tokens = Vec::from_iter(case.tokens.iter().copied().cycle().take(positions));
        let mut inputs = embed(&model, &tokens);
        for (index, (block, length)) in blocks(&model).enumerate() {
            let mut whole = block.new_cache();
            let outputs = pass(&block, &mut whole, &inputs);
            let is_recurrent = matches!(model.footprint().caches[index], CacheCost::Recurrent(_));
            // Keys and values alone can be cut anywhere.
            let can_reach = |cut: u32| match is_recurrent {
                true => Recurrence::cut(cut, whole.positions()) == cut,
                false => model.info().upkeep == 0 || cut.is_multiple_of(PAGE_POSITIONS),
            };
            for cut in (0..whole.positions()).step_by(PAGE_POSITIONS as usize).filter(|&cut| can_reach(cut)) {
                let mut clone = whole.clone();
                for start in [cut, cut / 2].into_iter().filter(|&start| can_reach(start)) {
                    let mut astray = whole.clone();
                    astray.truncate(start);
                    pass(&block, &mut astray, &inputs[..9 * length]);
                }
                clone.truncate(cut);
                let rest = pass(&block, &mut clone, &inputs[cut as usize * length..]);
                let straight = &outputs[outputs.len() / positions * cut as usize..];
                assert!(bits(&rest) == bits(straight), "{:?} from {cut}", case.path);
            }
            inputs = outputs;
        }
    }
}

#[test]
fn a_split_gguf_opens_by_any_of_its_files_and_names_one_that_is_missing() {
    let dir = tempfile::tempdir().unwrap();
    let [first, second] = [1, 2].map(|number| format!("model-0000{number}-of-00002.gguf"));
    let open = |path: PathBuf| Model::open(&path.to_str().unwrap().parse().unwrap());
    let [by_first, by_second] =
        [&first, &second].map(|name| open(fixtures().join("llama-3").join(name)).unwrap());
    assert_eq!((by_first.info(), by_first.info().name.as_str()), (by_second.info(), "model"));

    fs::copy(fixtures().join("llama-3").join(&first), dir.path().join(&first)).unwrap();
    assert!(
        open(dir.path().join(&first)).unwrap_err().to_string().contains(&format!("cannot read {second}"))
    );
    fs::copy(dir.path().join(&first), dir.path().join(&second)).unwrap();
    assert!(open(dir.path().join(&first)).unwrap_err().to_string().contains("is not file 2 of 2"));
}

/// A volunteer times itself on zeros in the shape that the founder's manifest gives, before any weight has come.
#[test]
fn no_change_to_one_byte_of_a_manifest_makes_a_volunteer_panic() {
    let names = [
        "qwen3/folder",
        "gpt-oss/folder",
        "gpt-oss-mxfp4/folder",
        "deepseek-v3-fp8/folder",
        "glm-4.5/folder",
        "kimi-k2.5-int4/folder",
        "glm-5/folder",
        "qwen3.5-moe/folder",
        "gemma4-moe/folder",
        "muse-glimmer/folder",
        "minimax-m3/folder",
        "qwen4-moe/folder",
        "deepseek-v4-fp4/folder",
        "glm-5.2/folder",
        "inkling2-mxfp8/folder",
    ];
    let accepted: usize = thread::scope(|scope| {
        let counts =
            names.map(|name| [0, 1, 3, 32, 127].map(|byte| scope.spawn(move || try_everywhere(name, byte))));
        counts.into_iter().flatten().map(|count| count.join().unwrap()).sum()
    });
    assert!(accepted > 0);
}

/// Puts `byte` at each place of a manifest in turn, and times the model if that is accepted. Returns how often it was.
fn try_everywhere(name: &str, byte: u8) -> usize {
    let model = common::open(fixtures().join(name).to_str().unwrap(), Kernels::best());
    let manifest = model.checkpoint().unwrap().manifest_bytes();
    let mut accepted = 0;
    for at in 0..manifest.len() {
        let mut changed = manifest.to_vec();
        changed[at] = byte;
        if let Ok(checkpoint) =
            Checkpoint::fetched(name, blake3::hash(&changed).into(), changed, Path::new(""))
        {
            Model::from(checkpoint).measure(1).unwrap();
            accepted += 1;
        }
    }
    accepted
}

/// With its residual stream 1,024 times as large, and its norms' epsilon to match, a model is the same function. The latents
/// are as large as before, so their norms must not take that epsilon.
#[test]
fn deepseek_s_latent_norms_keep_their_own_epsilon() {
    let dir = copy_of("deepseek-v3");
    let logits = || {
        let model = open(dir.path());
        model.logits(&forward(&model, embed(&model, &[1, 5, 9])))
    };
    configure(dir.path(), "rms_norm_eps", 1e-6);
    let before = logits();
    configure(dir.path(), "rms_norm_eps", 1e-6 * 1024.0 * 1024.0);
    for shard in 1..=2 {
        let path = dir.path().join(format!("model-0000{shard}-of-00002.safetensors"));
        let mut bytes = fs::read(&path).unwrap();
        let (header_bytes, header) = SafeTensors::read_metadata(&bytes).unwrap();
        for (name, tensor) in header.tensors() {
            if ["embed_tokens", "o_proj", "down_proj"].iter().any(|stem| name.contains(stem)) {
                assert_eq!(tensor.dtype, Dtype::BF16);
                let (start, end) = tensor.data_offsets;
                for weight in bytes[8 + header_bytes..][start..end].as_chunks_mut().0 {
                    *weight = (bf16::from_le_bytes(*weight) * bf16::from_f32(1024.0)).to_le_bytes();
                }
            }
        }
        fs::write(path, bytes).unwrap();
    }
    assert!(logits().iter().zip(before).all(|(after, before)| (after - before).abs() < TOLERANCE));
}

#[test]
fn fp8_scales_may_be_bf16() {
    let source = fixtures().join("deepseek-v3-fp8/folder");
    // Both copies keep only the upper half of each scale.
    let outputs = [Dtype::F32, Dtype::BF16].map(|dtype| {
        let copy = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(&source).unwrap().map(Result::unwrap) {
            let (name, bytes) = (entry.file_name(), fs::read(entry.path()).unwrap());
            let is_weights = name.to_string_lossy().ends_with(".safetensors");
            fs::write(
                copy.path().join(name),
                if is_weights { with_short_scales(&bytes, dtype) } else { bytes },
            )
            .unwrap();
        }
        let model = crate::open(copy.path());
        forward(&model, embed(&model, &[1, 2, 3]))
    });
    assert_eq!(outputs[0], outputs[1]);
}

fn with_short_scales(file: &[u8], dtype: Dtype) -> Vec<u8> {
    let tensors = SafeTensors::deserialize(file).unwrap().tensors();
    let shorten = |scale: &[u8]| [0, 0, scale[2], scale[3]].into_iter().skip(4 - dtype.bitsize() / 8);
    let stored = Vec::from_iter(tensors.iter().map(|(name, view)| match name.ends_with("_scale_inv") {
        true => (dtype, view.data().chunks(4).flat_map(shorten).collect()),
        false => (view.dtype(), view.data().to_vec()),
    }));
    let views = tensors.iter().zip(&stored).map(|((name, view), (dtype, bytes))| {
        (name, TensorView::new(*dtype, view.shape().into(), bytes).unwrap())
    });
    safetensors::serialize(views, None).unwrap()
}
