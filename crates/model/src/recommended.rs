//! The sampling settings that a checkpoint's own files recommend.

use crate::Sampling;
use crate::family::unsupported;
use serde_json::{Value, json};

/// What else changes the tokens that transformers picks, each with the number that turns it off.
#[rustfmt::skip]
const UNSUPPORTED_FIELDS: &[(&str, Option<f64>)] = &[
    ("suppress_tokens", None), ("begin_suppress_tokens", None), ("bad_words_ids", None), ("sequence_bias", None),
    ("forced_bos_token_id", None), ("forced_eos_token_id", None), ("force_words_ids", None), ("constraints", None),
    ("stop_strings", None), ("exponential_decay_length_penalty", None), ("watermarking_config", None),
    ("token_healing", None), ("dola_layers", None), ("top_h", None),
    ("min_length", Some(0.0)), ("min_new_tokens", Some(0.0)), ("penalty_alpha", Some(0.0)),
    ("no_repeat_ngram_size", Some(0.0)), ("encoder_no_repeat_ngram_size", Some(0.0)),
    ("epsilon_cutoff", Some(0.0)), ("eta_cutoff", Some(0.0)),
    ("typical_p", Some(1.0)), ("num_beams", Some(1.0)), ("guidance_scale", Some(1.0)),
    ("encoder_repetition_penalty", Some(1.0)),
];

/// The same for llama.cpp.
const UNSUPPORTED_KEYS: &[(&str, Option<f64>)] =
    &[("general.sampling.mirostat", Some(0.0)), ("general.sampling.xtc_probability", Some(0.0))];

/// Refuses a `generation_config.json` that asks for a way of picking tokens that we lack.
pub fn check_generation_config(json: &Value) -> Result<(), String> {
    check(json, UNSUPPORTED_FIELDS)
}

/// The same for a GGUF file.
pub fn check_gguf(metadata: &Value) -> Result<(), String> {
    check(metadata, UNSUPPORTED_KEYS)
}

fn check(json: &Value, settings: &[(&str, Option<f64>)]) -> Result<(), String> {
    let is_on = |value: &Value, off: Option<f64>| {
        ![Value::Null, json!(false), json!([])].contains(value) && (off.is_none() || value.as_f64() != off)
    };
    match settings.iter().find(|&&(name, off)| is_on(&json[name], off)) {
        Some((name, _)) => {
            Err(format!("{}; remove it to pick tokens without it", unsupported(name, &json[name])))
        }
        None => Ok(()),
    }
}

/// Those of a `generation_config.json`, if it has any.
pub fn in_generation_config(json: &Value) -> Option<Sampling> {
    let names = ["temperature", "top_k", "top_p", "min_p", "repetition_penalty"];
    let mut found = names.map(|name| json[name].as_f64());
    if json["do_sample"] == false {
        found[0] = Some(0.0);
    }
    found.iter().any(Option::is_some).then(|| overlay(found, Sampling::new(0, 1.0)))
}

/// Those of a GGUF file. Its publisher tried it with llama.cpp, so what it leaves out has llama.cpp's default.
pub fn in_gguf(metadata: &Value) -> Sampling {
    let names = ["temp", "top_k", "top_p", "min_p", "penalty_repeat"];
    let found = names.map(|name| metadata[format!("general.sampling.{name}")].as_f64());
    overlay(found, Sampling { top_k: 40, top_p: 0.95, min_p: 0.05, ..Sampling::new(0, 0.8) })
}

/// A value that no request could name is passed over.
fn overlay([temperature, top_k, top_p, min_p, penalty]: [Option<f64>; 5], usual: Sampling) -> Sampling {
    let pick = |value: Option<f64>, least, most, usual| {
        value.map(|value| value as f32).filter(|value| (least..=most).contains(value)).unwrap_or(usual)
    };
    Sampling {
        temperature: pick(temperature, 0.0, 2.0, usual.temperature),
        // A negative number turns it off, as 0 does.
        top_k: top_k.map_or(usual.top_k, |count| count as u32),
        top_p: pick(top_p, 0.0, 1.0, usual.top_p),
        min_p: pick(min_p, 0.0, 1.0, usual.min_p),
        repetition_penalty: pick(penalty, 0.01, 100.0, usual.repetition_penalty),
        ..usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_s_settings_go_before_the_usual_ones_unless_they_make_no_sense() {
        let qwen = json!({"temperature": 0.6, "top_k": 20, "top_p": 7});
        assert_eq!(in_generation_config(&qwen), Some(Sampling { top_k: 20, ..Sampling::new(0, 0.6) }));
        assert_eq!(in_generation_config(&json!({"eos_token_id": 2})), None);
        let gemma = in_gguf(&json!({"general.sampling.top_k": 64}));
        assert_eq!((gemma.temperature, gemma.top_k, gemma.min_p), (0.8, 64, 0.05));
    }
}
