//! What a folder's `quantization_config` says of how its matrices are stored.

use crate::family::unsupported;
use serde::Deserialize;
use serde_json::{Value, json};

/// What the tensors' names and types leave open.
#[derive(Clone, Copy, Default)]
pub struct Quantisation {
    /// The outputs and inputs that share a scale, if matrices are in FP8.
    pub fp8_tile: Option<[u16; 2]>,
    /// The inputs that share a scale, if matrices are in 4-bit integers.
    pub int4_group: Option<u16>,
}

impl Quantisation {
    pub fn read(config: &Value) -> Result<Quantisation, String> {
        let fp8_tile = Deserialize::deserialize(&config["weight_block_size"]).ok();
        let int4_group = match config["quant_method"].as_str() {
            None | Some("fp8" | "mxfp4") => None,
            Some("compressed-tensors") => {
                Some(int4_group(config).map_err(|problem| problem + "; use the original, or a GGUF file")?)
            }
            Some(other) => {
                return Err(format!("its `quant_method` is `{other}`; use the original, or a GGUF file"));
            }
        };
        Ok(Quantisation { fp8_tile: fp8_tile.filter(|tile: &[u16; 2]| !tile.contains(&0)), int4_group })
    }
}

/// Of all that `compressed-tensors` can describe, we take symmetric 4-bit weights in groups, with nothing else rounded.
fn int4_group(config: &Value) -> Result<u16, String> {
    expect(config, "format", &[json!("pack-quantized")])?;
    for key in ["kv_cache_scheme", "transform_config", "sparsity_config"] {
        expect(config, key, &[Value::Null, json!({})])?;
    }
    let schemes = Vec::from_iter(config["config_groups"].as_object().into_iter().flat_map(|it| it.values()));
    let first = schemes.first().ok_or("it lacks the setting `config_groups`")?;
    let group = &first["weights"]["group_size"];
    for scheme in schemes.iter() {
        expect(scheme, "format", &[Value::Null, json!("pack-quantized")])?;
        for key in ["input_activations", "output_activations"] {
            expect(scheme, key, &[Value::Null])?;
        }
        let weights = json!({"type": "int", "num_bits": 4, "symmetric": true, "strategy": "group", "group_size": group});
        for (key, only) in weights.as_object().into_iter().flatten() {
            expect(&scheme["weights"], key, std::slice::from_ref(only))?;
        }
    }
    let is_whole = |inputs: &u16| *inputs > 0 && inputs.is_multiple_of(32);
    u16::deserialize(group).ok().filter(is_whole).ok_or_else(|| unsupported("group_size", group))
}

fn expect(object: &Value, key: &str, allowed: &[Value]) -> Result<(), String> {
    if allowed.contains(&object[key]) { Ok(()) } else { Err(unsupported(key, &object[key])) }
}
