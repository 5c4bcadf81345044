//! Writes a model as a Hugging Face Llama folder, so that others can check it with their own code.

use crate::decoder::Config;
use crate::model::Origin;
use crate::seeded::{self, Seeded};
use crate::{Model, ModelError};
use relay_disk::{Draft, Readers};
use safetensors::{Dtype, tensor::TensorView};
use serde_json::json;
use std::path::{Path, PathBuf};

const WEIGHTS_ENDINGS: [&str; 10] =
    [".safetensors", ".index.json", ".gguf", ".bin", ".pt", ".pth", ".ckpt", ".h5", ".msgpack", ".onnx"];

/// Writes `config.json` and `model.safetensors` into `dir`, creating it if need be. It replaces no file.
pub fn export(model: &Model, dir: &Path) -> Result<(), ModelError> {
    let Origin::Seeded(config) = &model.origin else {
        return Err(ModelError::NoWeights { name: model.info().name.clone() });
    };
    let files = [("model.safetensors", safetensors(config)), ("config.json", config_json(config).into())];
    let mut files = Vec::from(files.map(|(name, bytes)| (dir.join(name), bytes)));
    files.retain(|(path, bytes)| !relay_disk::holds(path, bytes));
    // A model in several files, or in another format, would be spoilt by ours beside it.
    let is_other = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        !path.ends_with("model.safetensors") && WEIGHTS_ENDINGS.iter().any(|ending| name.ends_with(ending))
    };
    let others = Vec::from_iter(
        dir.read_dir().into_iter().flatten().flatten().map(|file| file.path()).filter(is_other),
    );
    let mut names = files.iter().map(|(path, _)| path).chain(&others);
    if let Some(path) = names.find(|path| path.symlink_metadata().is_ok()) {
        return Err(ModelError::InTheWay { path: path.clone() });
    }
    let failed = |path: &Path, source| ModelError::Write { path: path.into(), source };
    relay_disk::create_folder(dir, Readers::Usual).map_err(|source| failed(dir, source))?;
    // Both are written before either is named, so that a full disk leaves no half of a model.
    let mut drafts = Vec::new();
    for (path, bytes) in &files {
        drafts.push((path, Draft::of(path, bytes, Readers::Usual).map_err(|source| failed(path, source))?));
    }
    drafts.into_iter().try_for_each(|(path, draft)| draft.create().map_err(|source| failed(path, source)))
}

fn config_json(config: &Config) -> String {
    let json = json!({
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "torch_dtype": "float32",
        "num_hidden_layers": config.blocks(),
        "hidden_size": config.width,
        "num_attention_heads": seeded::HEADS,
        "num_key_value_heads": seeded::GROUPED.kv_heads,
        "head_dim": seeded::GROUPED.head_width,
        "intermediate_size": seeded::FEED_FORWARD_WIDTH,
        "hidden_act": "silu",
        "vocab_size": config.vocabulary,
        "max_position_embeddings": config.context,
        "rms_norm_eps": config.norm_epsilon,
        "rope_theta": seeded::ROPE_THETA,
        "tie_word_embeddings": false,
        "bos_token_id": null,
        "eos_token_id": null,
    });
    format!("{json:#}\n")
}

fn safetensors(config: &Config) -> Vec<u8> {
    let mut tensors = Vec::new();
    for part in (0..config.blocks()).map(|index| Seeded::block(config, index)).chain([Seeded::ends(config)]) {
        tensors.extend(
            part.tensors.iter().map(|tensor| (part.name(tensor), tensor.shape.clone(), part.weights(tensor))),
        );
    }
    let views = tensors.iter().map(|(name, shape, weights)| {
        let view = TensorView::new(Dtype::F32, shape.clone(), bytemuck::cast_slice(weights));
        (name, view.expect("the weights fill their shape"))
    });
    let metadata = [("format".to_owned(), "pt".to_owned())].into();
    safetensors::serialize(views, Some(metadata)).expect("the tensors are well formed")
}
