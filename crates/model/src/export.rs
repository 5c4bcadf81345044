//! Writes a model as a Hugging Face Llama folder, so that others can check it with their own code.

use crate::llama::Config;
use crate::model::Origin;
use crate::{Model, ModelError, seeded};
use safetensors::{Dtype, tensor::TensorView};
use serde_json::json;
use std::{fs, path::Path};

/// Writes `config.json` and `model.safetensors` into `dir`, creating it if need be.
pub fn export(model: &Model, dir: &Path) -> Result<(), ModelError> {
    let Origin::Seeded(ends) = &model.origin else {
        return Err(ModelError::NoWeights { name: model.info().name.clone() });
    };
    let blocks = model.info().blocks;
    let write = |name: &str, bytes: &[u8]| {
        let path = dir.join(name);
        fs::create_dir_all(dir)
            .and_then(|()| fs::write(&path, bytes))
            .map_err(|source| ModelError::Write { path, source })
    };
    write("config.json", config_json(&ends.config, blocks).as_bytes())?;
    write("model.safetensors", &safetensors(&ends.config, blocks))
}

fn config_json(config: &Config, blocks: u16) -> String {
    let json = json!({
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "torch_dtype": "float32",
        "num_hidden_layers": blocks,
        "hidden_size": config.width,
        "num_attention_heads": config.heads,
        "num_key_value_heads": config.kv_heads,
        "head_dim": config.head_width,
        "intermediate_size": config.feed_forward_width,
        "hidden_act": "silu",
        "vocab_size": config.vocabulary,
        "max_position_embeddings": config.context,
        "rms_norm_eps": config.norm_epsilon,
        "rope_theta": config.rope_theta,
        "tie_word_embeddings": false,
        "bos_token_id": null,
        "eos_token_id": null,
    });
    format!("{json:#}\n")
}

fn safetensors(config: &Config, blocks: u16) -> Vec<u8> {
    let tensors: Vec<_> = (0..blocks)
        .flat_map(|index| config.layer_tensors(index))
        .chain(config.end_tensors())
        .map(|tensor| (tensor.name.clone(), tensor.shape.clone(), seeded::weights(&tensor)))
        .collect();
    let views = tensors.iter().map(|(name, shape, weights)| {
        let view = TensorView::new(Dtype::F32, shape.clone(), bytemuck::cast_slice(weights));
        (name, view.expect("the weights fill their shape"))
    });
    let metadata = [("format".to_owned(), "pt".to_owned())].into();
    safetensors::serialize(views, Some(metadata)).expect("the tensors are well formed")
}
